//! A function in SQL that returns a set, and is called in a select list.
//!
//! PostgreSQL asks its last query for one row at a time, so a LIMIT or a cursor stops that query's
//! effects too. One without effects can't tell, and makes all its rows at once.

use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::Function;
use tidepool_query::{SetRows, SuspendedCall};
use tidepool_types::{Result, Value};

use super::machine::ResultRows;
use super::program::Routine;
use crate::Session;

pub(crate) struct Suspended {
    function: Arc<Function>,
    routine: Rc<Routine>,
    rows: ResultRows,
}

impl SuspendedCall for Suspended {
    fn size_bytes(&self) -> usize {
        self.rows.cursor.size_bytes()
    }
}

impl Session {
    /// Runs the function as far as its last query.
    pub(crate) async fn start_set(
        &mut self,
        function: &Arc<Function>,
        arguments: Vec<Value>,
    ) -> Result<SetRows> {
        self.audit_call(function).await?;
        self.in_scope_of(function, async |session| {
            let routine = session.routine(function, None)?;
            let (made, rows) = session
                .with_machine(&routine, arguments, false, async |machine| {
                    machine.may_suspend = true;
                    Ok((machine.run().await?, machine.suspended.take()))
                })
                .await?;
            Ok(match rows {
                Some(rows) => SetRows::Suspended(Box::new(Suspended {
                    function: function.clone(),
                    routine,
                    rows: *rows,
                })),
                None => SetRows::Made(session.as_bound(function, &routine, made, true)?),
            })
        })
        .await
    }

    pub(crate) async fn next_of_set(&mut self, call: &mut Suspended) -> Result<Option<Value>> {
        let Suspended { function, routine, rows } = call;
        self.in_scope_of(function, async |session| {
            let next = session
                .with_machine(routine, Vec::new(), false, async |machine| {
                    machine.resume(rows).await
                })
                .await?;
            next.map(|row| session.as_bound(function, routine, row, false)).transpose()
        })
        .await
    }
}
