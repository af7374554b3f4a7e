//! What one consumer sees of a table: all the publications that it has named, taken together.

use std::rc::Rc;
use std::sync::OnceLock;

use tidepool_base::Field;
use tidepool_catalog::{Access, Column, Event, FeedName, FeedRelation, FeedRoute, Table, Viewer};
use tidepool_query::{Environment, Expression, Purpose};
use tidepool_types::{Context, Result, Type, Value, bail};

use super::{Options, RowChange};
use crate::Plugin;

pub(super) struct Shown {
    pub relation: FeedRelation,
    /// Which of its line it appears as.
    height: usize,
    /// By column.
    pub is_sent: Vec<bool>,
    /// By [`Event`]: for each publication that has it, which rows.
    filters: [Vec<Option<Expression>>; 4],
    /// The message in which the plugin describes it.
    pub description: OnceLock<Result<Vec<u8>>>,
    /// Only for the filters.
    table: Table,
    /// If its rows name objects.
    viewer: Option<Viewer>,
}

impl Shown {
    pub fn new(
        relation: FeedRelation,
        options: &Options,
        viewer: &Viewer,
    ) -> Result<Option<Shown>> {
        if relation.database != viewer.catalog.own_database() {
            return Ok(None);
        }
        let (own, access) = (&relation.line[0], Access { owner: viewer.role, grants: Vec::new() });
        let mut table =
            Table::new(own.id, Default::default(), own.name.clone(), Default::default(), access);
        table.columns.extend(relation.columns.iter().map(|it| it.column.clone()));
        let namer = table.names_objects().then(|| viewer.clone());
        if options.plugin == Plugin::TestDecoding {
            let (is_sent, filters) = (
                table.columns.iter().map(|it| !it.dropped).collect(),
                [(); 4].map(|()| vec![None]),
            );
            return Ok(Some(Shown {
                relation,
                height: 0,
                is_sent,
                filters,
                description: OnceLock::new(),
                table,
                viewer: namer,
            }));
        }

        let routes =
            || relation.routes.iter().filter(|it| options.publications.contains(&it.publication));
        let Some(height) = routes().map(|route| route.height).max() else { return Ok(None) };
        let topmost = || routes().filter(|route| route.height == height);
        let mut lists = Vec::from_iter(topmost().map(|route| sent_columns(&relation, route)));
        lists.dedup();
        let Ok([is_sent]) = <[_; 1]>::try_from(lists) else {
            let FeedName { schema, name, .. } = &relation.line[height];
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot use different column lists for table \"{schema}.{name}\" in different publications"
            );
        };
        let environment = Environment {
            viewer: viewer.clone(),
            host_functions: Rc::new([]),
            reading: None,
            confinement: Default::default(),
            outliner: None,
        };
        let bind = |text| {
            Expression::for_stored(text, &environment, &table, Purpose::Check, Some(&Type::Bool))
        };
        let mut filters: [Vec<_>; 4] = Default::default();
        for (event, filters) in filters.iter_mut().enumerate() {
            for route in topmost().filter(|route| route.publishes[event]) {
                filters.push(route.filter.as_ref().map(bind).transpose()?);
            }
            if filters.is_empty() && routes().any(|route| route.publishes[event]) {
                filters.push(None);
            }
        }
        Ok(Some(Shown {
            relation,
            height,
            is_sent,
            filters,
            description: OnceLock::new(),
            table,
            viewer: namer,
        }))
    }

    pub fn decode(
        &self,
        column: &Column,
        field: Option<Field<'_>>,
        value: &mut Value,
    ) -> Result<()> {
        column.decode_into(field, value)?;
        if let Some(viewer) = &self.viewer {
            viewer.shorten_names(value, &column.data_type);
        }
        Ok(())
    }

    pub fn own_name(&self) -> &FeedName {
        &self.relation.line[0]
    }

    pub fn shown_name(&self) -> &FeedName {
        &self.relation.line[self.height]
    }

    pub fn is_shown_as_ancestor(&self) -> bool {
        self.height > 0
    }

    pub fn publishes(&self, event: Event) -> bool {
        !self.filters[event as usize].is_empty()
    }

    /// An update that takes a row across the filter becomes an insert or a deletion.
    pub fn filtered<'a>(
        &self,
        change: RowChange<'a>,
        context: &Context,
    ) -> Result<Option<RowChange<'a>>> {
        Ok(match change {
            RowChange::Insert(new) => self.admits(Event::Insert, new, context)?.then_some(change),
            RowChange::Delete(old) => self.admits(Event::Delete, old, context)?.then_some(change),
            RowChange::Update { old: None, new } => {
                self.admits(Event::Update, new, context)?.then_some(change)
            }
            RowChange::Update { old: Some(old), new } => {
                match (
                    self.admits(Event::Update, old, context)?,
                    self.admits(Event::Update, new, context)?,
                ) {
                    (true, true) => Some(change),
                    (true, false) => Some(RowChange::Delete(old)),
                    (false, true) => Some(RowChange::Insert(new)),
                    (false, false) => None,
                }
            }
        })
    }

    fn admits(&self, event: Event, row: &[u8], context: &Context) -> Result<bool> {
        let (filters, mut values) = (&self.filters[event as usize], Vec::new());
        if filters.iter().any(Option::is_none) {
            return Ok(true);
        }
        self.table.decode_row(row, &mut values)?;
        for filter in filters.iter().flatten() {
            if filter.evaluate_now(&values, context)?.is_some_and(|it| it.is_true()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn sent_columns(relation: &FeedRelation, route: &FeedRoute) -> Vec<bool> {
    let is_listed = |at: u16| route.columns.as_ref().is_none_or(|list| list.contains(&at));
    (0..)
        .zip(&relation.columns)
        .map(|(at, it)| !it.column.dropped && !it.is_generated && is_listed(at))
        .collect()
}

/// A filter may be as deep as any expression, and a decoding thread has far less stack than a session's.
pub(crate) fn with_room_for_filters<T>(work: impl FnOnce() -> T) -> T {
    const STACK_BYTES: usize = 128 << 20;
    stacker::maybe_grow(STACK_BYTES / 2, STACK_BYTES, work)
}

/// The decoding thread drops it if the consumer has gone meanwhile.
impl Drop for Shown {
    fn drop(&mut self) {
        with_room_for_filters(|| self.filters = Default::default());
    }
}
