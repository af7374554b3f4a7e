//! Taking the advisory locks of many rows in one round trip, as `SELECT pg_advisory_xact_lock(id) FROM unnest($1) id` asks.
//!
//! This sits below the operator that calls the function. The calls are still made, and find their locks held.

use tidepool_types::{Result, Value};

use super::ahead::ReadAhead;
use super::join::MAX_SAVED_BYTES;
use super::operator::{Cursor, Operator};
use super::rows::Rows;
use super::run::Run;
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::node::Node;
use crate::plan::advisory_lock_of;

const BATCH_ROWS: usize = 512;
/// Fewer locks may be hot, and are taken in the usual way.
const LEAST_ROWS: usize = 4;

pub struct LocksAhead<'p> {
    node: &'p Node,
    input: Cursor<'p>,
    saved: Rows,
    /// The next of `saved` to give. `None` while they are gathered.
    position: Option<usize>,
}

impl<'p> LocksAhead<'p> {
    pub fn new(node: &'p Node, run: &Run<'p>) -> Self {
        let saved = Rows::new(node.inputs[0].carried.len(), run.reservation());
        LocksAhead { node, input: ReadAhead::for_scans(node), saved, position: None }
    }

    pub async fn lock(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let (function, arguments) = advisory_lock_of(self.node).expect("it was marked");
        let mut calls = Vec::with_capacity(self.saved.len());
        for row in 0..self.saved.len() {
            run.write(&self.node.inputs[0].carried, self.saved.row(row));
            let inputs = run.inputs(host);
            // An error is left for its row's turn.
            let Ok(values) =
                arguments.iter().map(|it| inputs.value(it)).collect::<Result<Vec<_>>>()
            else {
                break;
            };
            calls.extend((!values.iter().any(Value::is_null)).then_some(values));
        }
        run.prepare_to_wait().await?;
        host.lock_advisory_ahead(function, calls).await
    }
}

impl<'p> Operator<'p> for LocksAhead<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.position = None;
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if run.is_read_in_part {
            return self.input.next(run, host);
        }
        let carried = &self.node.inputs[0].carried;
        if self.position.take_if(|position| *position == self.saved.len()).is_some() {
            self.saved.clear();
        }
        if self.position.is_none() {
            while self.saved.len() < BATCH_ROWS
                && self.saved.size_bytes() < MAX_SAVED_BYTES
                && self.input.next(run, host)?
            {
                self.saved.push(run.read(carried))?;
            }
            self.position = Some(0);
            match self.saved.len() {
                0 => return Ok(false),
                LEAST_ROWS.. => return Err(Halt::Errand),
                _ => {}
            }
        }
        let position = self.position.as_mut().expect("they are gathered");
        run.write(carried, self.saved.row(*position));
        *position += 1;
        Ok(true)
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::LocksAhead(self)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.saved.recycle();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
