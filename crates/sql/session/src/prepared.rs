//! A session's prepared statements, by name. The empty name is that of the unnamed one.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tidepool_txn::Verified;
use tidepool_types::{Result, bail, sql_error};

use crate::restore::Restore;
use crate::statement::Prepared;

#[derive(Default)]
pub(crate) struct PreparedStatements {
    pub unnamed: Option<Rc<Prepared>>,
    /// No rollback brings one back or takes one away, so only what is final may.
    named: FxHashMap<Box<str>, Named>,
}

pub(crate) struct Named {
    pub prepared: Rc<Prepared>,
    /// As a `timestamptz` holds it.
    pub prepared_at: i64,
    /// By PREPARE, and not by the protocol.
    pub is_from_sql: bool,
}

impl PreparedStatements {
    pub fn named(&self) -> &FxHashMap<Box<str>, Named> {
        &self.named
    }

    pub fn add(
        &mut self,
        name: &str,
        prepared: Rc<Prepared>,
        is_from_sql: bool,
        _: &Verified,
    ) -> Result<()> {
        if self.named.contains_key(name) {
            bail!(DUPLICATE_PREPARED_STATEMENT, "prepared statement \"{name}\" already exists");
        }
        self.named
            .insert(name.into(), Named { prepared, prepared_at: crate::clock::now(), is_from_sql });
        Ok(())
    }

    pub fn remove(&mut self, name: &str, _: &Verified) {
        self.named.remove(name);
    }

    pub fn remove_named(&mut self, _: &Verified) {
        self.named = FxHashMap::default();
    }

    /// For the same statement, bound again.
    pub fn renew(&mut self, name: &str, fresh: Rc<Prepared>) {
        match self.named.get_mut(name) {
            Some(named) => named.prepared = fresh,
            None => self.unnamed = Some(fresh),
        }
    }

    pub fn get(&self, name: &str) -> Result<&Rc<Prepared>> {
        let found = match name {
            "" => self.unnamed.as_ref(),
            _ => self.named.get(name).map(|it| &it.prepared),
        };
        found.ok_or_else(|| match name {
            "" => {
                sql_error!(INVALID_SQL_STATEMENT_NAME, "unnamed prepared statement does not exist")
            }
            _ => sql_error!(
                INVALID_SQL_STATEMENT_NAME,
                "prepared statement \"{name}\" does not exist"
            ),
        })
    }
}

impl Restore for PreparedStatements {
    type Mark = Option<Rc<Prepared>>;

    fn mark(&mut self) -> Self::Mark {
        self.unnamed.clone()
    }

    async fn restore(&mut self, mark: &Self::Mark) {
        let PreparedStatements { unnamed, named: _ } = self;
        unnamed.clone_from(mark);
    }
}
