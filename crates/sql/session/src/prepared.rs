//! A session's prepared statements, by name. The empty name is that of the unnamed one.

use std::rc::Rc;

use tidepool_base::KeyMap;
use tidepool_types::{Result, bail, sql_error};

use crate::statement::Prepared;

#[derive(Default)]
pub(crate) struct PreparedStatements {
    pub unnamed: Option<Rc<Prepared>>,
    pub named: KeyMap<Rc<Prepared>>,
}

impl PreparedStatements {
    pub fn add(&mut self, name: &str, prepared: Rc<Prepared>) -> Result<()> {
        if self.named.get(name.as_bytes()).is_some() {
            bail!(DUPLICATE_PREPARED_STATEMENT, "prepared statement \"{name}\" already exists");
        }
        self.named.get_or_insert_with(&name.as_bytes().into(), || prepared);
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<&Rc<Prepared>> {
        let found = match name {
            "" => self.unnamed.as_ref(),
            _ => self.named.get(name.as_bytes()),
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
