//! SQL that the node runs for an operator, who has shown the cluster's secret and needs no login.

use std::cell::RefCell;
use std::net::IpAddr;
use std::rc::Rc;

use tidepool_catalog::{DATABASE, ObjectId, Role, Verifier};
use tidepool_logins::Applicant;
use tidepool_query::{OutputColumn, Pending};
use tidepool_session::{Client, Formats, Identity, Session};
use tidepool_types::{Context, Result, Value};

use crate::Worker;
use crate::confirmation::Proof;
use crate::demands::Demand;
use crate::server::random_bytes;

/// What a database sets for its applications must not bind an operator's tool.
const SETTINGS: [(&str, &str); 5] = [
    ("statement_timeout", "0"),
    ("transaction_timeout", "0"),
    ("lock_timeout", "0"),
    ("default_transaction_isolation", "read committed"),
    ("role", "none"),
];

impl Worker {
    /// `None` unless the role may log in to the first database from there with its stored password alone, and may
    /// watch what all others do.
    pub async fn verifier_of(
        &self,
        user: &str,
        address: IpAddr,
        is_encrypted: bool,
    ) -> Result<Option<Verifier>> {
        let confirmation = self.confirmation();
        let catalog = self.sessions.catalog_for_login().await?;
        confirmation.wait(Proof::AllSoFar).await?;
        let database = catalog.database(ObjectId::FIRST_DATABASE).map_or(DATABASE, |it| &it.name);
        let demand = self.server.demand_of(
            &catalog,
            Applicant { user, database, address, is_encrypted },
            false,
        );
        let role = catalog
            .role_named(user)
            .filter(|role| role.can_login && demand == Ok(Demand::Password));
        let role = role.filter(|role| self.sessions.may_monitor(role));
        Ok(role.and_then(|role| self.server.verifier_of(role)))
    }

    /// Runs one statement as the first role, rolls it back, and returns the texts in its rows that
    /// are not null.
    #[inline(never)]
    pub fn query<'a>(&'a self, database: ObjectId, sql: &'a str) -> Pending<'a, Vec<String>> {
        // With an empty search path, no role's function can stand in for one of the system's.
        Box::pin(self.run_query(database, sql, &[("search_path", "")], None))
    }

    /// The functions in the table's indexes get the search path that its owner's sessions have.
    #[inline(never)]
    pub fn check_table(&self, database: ObjectId, table: ObjectId) -> Pending<'_, Vec<String>> {
        let sql = format!("SELECT pg_catalog.tidepool_check_table({}::pg_catalog.oid)", table.0);
        Box::pin(async move { self.run_query(database, &sql, &[], Some(table)).await })
    }

    async fn run_query(
        &self,
        database: ObjectId,
        sql: &str,
        settings: &[(&str, &str)],
        checked: Option<ObjectId>,
    ) -> Result<Vec<String>> {
        let (texts, confirmation) = (Rc::<Texts>::default(), self.confirmation());
        let settings = SETTINGS.iter().chain(settings);
        let settings =
            Vec::from_iter(settings.map(|&(name, value)| (name.to_owned(), value.to_owned())));
        let identity = Identity { database, ..first_role(random_bytes()) };
        let mut session =
            Session::start(&self.sessions, texts.clone(), identity, &settings).await?;
        Box::pin(session.upgrade_tables()).await;
        checked.into_iter().for_each(|table| session.take_owners_settings(table));
        let running = async {
            let script = session.script(sql).await?;
            session.run(&script, 0).await
        };
        let outcome = running.await;
        confirmation.wait(Proof::AllSoFar).await?;
        outcome.map(|_| texts.0.take())
    }
}

pub(crate) fn first_role(seed: [u8; 32]) -> Identity {
    let role = Role { superuser: true, ..Role::new(ObjectId::FIRST_ROLE, DATABASE.to_owned()) };
    Identity {
        role: role.into(),
        database: ObjectId::FIRST_DATABASE,
        address: None,
        cancel_secret: random_bytes::<32>().into(),
        seed,
    }
}

#[derive(Default)]
struct Texts(RefCell<Vec<String>>);

impl Client for Texts {
    fn row(&self, values: &[Value], _: &[OutputColumn], _: &Formats, _: &Context) -> Result<()> {
        for value in values.iter().filter(|value| !value.is_null()) {
            self.0.borrow_mut().push(value.as_str()?.to_owned());
        }
        Ok(())
    }
}
