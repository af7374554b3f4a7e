//! [`Outcome`]: all that a cell's clients can see.

use std::io;

use crate::client::{Answer, Client, Protocol};
use crate::describe;

const TABLES: &str = "SELECT relname FROM pg_class WHERE relkind = 'r'
    AND relnamespace IN (current_schema()::regnamespace, pg_my_temp_schema()) ORDER BY 1";

/// The answers of the write and of the DDL, and then each table's rows, by name.
pub struct Outcome(Vec<(String, Answer)>);

impl Outcome {
    pub fn read(write: Answer, ddl: Answer, reader: &mut Client) -> io::Result<Outcome> {
        let mut parts = vec![("the write".into(), write), ("the DDL".into(), ddl)];
        parts.push(("the tables".into(), reader.ask(TABLES, Protocol::Simple)?));
        for table in reader.rows(TABLES)?.concat() {
            let rows = format!("SELECT left(it::text, 60), md5(it::text) FROM {table} it");
            parts.push((table, reader.ask(&rows, Protocol::Simple)?));
        }
        parts.iter_mut().flat_map(|it| &mut it.1.results).for_each(|table| table.rows.sort());
        Ok(Outcome(parts))
    }

    pub fn has_failed(&self) -> bool {
        self.0[0].1.sqlstate.is_some()
    }

    /// The first difference from PostgreSQL's.
    pub fn difference(&self, theirs: &Outcome) -> Option<String> {
        let ((name, ours), (_, theirs)) =
            self.0.iter().zip(&theirs.0).find(|(ours, theirs)| !ours.1.agrees_with(&theirs.1))?;
        let (left, right) = (describe(theirs, ours), describe(ours, theirs));
        Some(format!("\n  postgres, {name}: {left}\n  tidepool, {name}: {right}"))
    }
}
