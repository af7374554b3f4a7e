//! Readying a thread for sessions, with the views and functions that this crate adds.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::{CatalogCache, NodeCatalog, VirtualSource};
use tidepool_txn::Engine;

use crate::cluster::Courier;
use crate::shared::{NodeSessions, ThreadSessions};
use crate::statistics;

impl ThreadSessions {
    /// Call this, and run the sessions, within a [`tokio::task::LocalSet`].
    pub fn new(
        node: Arc<NodeSessions>,
        engine: Rc<dyn Engine>,
        catalog: Arc<NodeCatalog>,
        mut views: Vec<VirtualSource>,
        courier: Option<Rc<dyn Courier>>,
    ) -> Rc<ThreadSessions> {
        views.extend(crate::views::declare());
        views.extend(tidepool_feed::views(&engine));
        views.push(crate::monitoring::statements_view(node.clone(), courier.clone()));
        views.push(crate::settings::login_rules_view());
        views.push(crate::monitoring::relations_view(node.clone(), courier.clone()));
        views.push(crate::two_phase::prepared_view(engine.clone()));
        let statistics = Arc::<statistics::Table>::default();
        node.statistics.lock().push(statistics.clone());
        let spawner = Box::new(|task| drop(tokio::task::spawn_local(task)));
        let own_functions =
            crate::functions::DECLARED.iter().chain(crate::replication::DECLARED).copied();
        let office = tidepool_query::workers::PostOffice::new(engine.clone());
        let thread = Rc::new(ThreadSessions {
            office: office.clone(),
            catalog: CatalogCache::new(engine, catalog, Some(spawner), views),
            work_space: Arc::new((*node.work_space).clone()),
            node,
            host_functions: own_functions.chain(tidepool_ddl::catalog_functions()).collect(),
            statements: RefCell::default(),
            other_catalogs: RefCell::default(),
            listeners: Default::default(),
            routines: RefCell::default(),
            courier,
            statistics,
            purges: Default::default(),
            idle_runs: Default::default(),
            scopes: RefCell::default(),
        });
        tokio::task::spawn_local(crate::assist::keep_starting_workers(
            office,
            Rc::downgrade(&thread),
        ));
        thread
    }
}
