//! The queries of WITH clauses.

use tidepool_types::{Result, Value};

use super::distinct::DistinctRows;
use super::operator::{Cursor, Operator};
use super::run::Run;
use super::shelf::Shelf;
use super::wait::Step;
use crate::Host;
use crate::expr::Slot;
use crate::node::Node;

/// The rows that a CTE has made so far. Only as many are made as some reader asks for.
pub struct CteRows<'p> {
    rows: Shelf,
    source: Cursor<'p>,
    has_begun: bool,
}

impl CteRows<'_> {
    pub fn held_bytes(&self) -> usize {
        self.source.held_bytes()
    }

    pub fn forget(&mut self) {
        self.source.close();
        self.rows.recycle();
        self.has_begun = false;
    }
}

impl<'p> Run<'p> {
    fn take_cte(&mut self, id: usize) -> Box<CteRows<'p>> {
        self.ctes[id].take().unwrap_or_else(|| {
            let cte = &self.program.ctes[id];
            let rows = Shelf::new(cte.outputs.len(), self.reservation());
            Box::new(CteRows { rows, source: Cursor::new(&cte.node), has_begun: false })
        })
    }

    /// Makes one more row of a CTE, if it has one. `is_waiting` is the caller's note of a halt.
    fn extend_cte(&mut self, host: &dyn Host, id: usize, is_waiting: &mut bool) -> Step {
        let mut cte = self.take_cte(id);
        // If it has halted for another reader, it has failed, and that one has made light of it.
        if !cte.has_begun || cte.source.is_halted() && !*is_waiting {
            cte.forget();
            cte.source.open(self);
            cte.has_begun = true;
        }
        let mut outcome = cte.source.next(self, host);
        if let Ok(true) = outcome {
            let pushed = cte.rows.push(self.read(&self.program.ctes[id].outputs));
            outcome = pushed.map(|()| true).map_err(Into::into);
        }
        (self.ctes[id], *is_waiting) = (Some(cte), outcome.is_err());
        outcome
    }

    pub async fn exhaust_cte(&mut self, host: &mut dyn Host, id: usize) -> Result<()> {
        let mut is_waiting = false;
        while self.complete(host, |run, host| run.extend_cte(host, id, &mut is_waiting)).await? {}
        Ok(())
    }
}

/// Starts afresh the CTEs that read an outer row.
pub struct With<'p> {
    pub ids: &'p [usize],
    pub input: Cursor<'p>,
}

impl<'p> Operator<'p> for With<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        for &id in self.ids.iter().filter(|&&id| run.program.ctes[id].correlated) {
            run.ctes[id].iter_mut().for_each(|cte| cte.forget());
        }
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        self.input.next(run, host)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }

    fn expect_rows(&mut self, count: usize) {
        self.input.expect_rows(count);
    }
}

pub struct ReadCte<'p> {
    id: usize,
    outputs: &'p [Slot],
    position: usize,
    is_waiting: bool,
}

impl<'p> ReadCte<'p> {
    pub fn new(id: usize, outputs: &'p [Slot]) -> Self {
        ReadCte { id, outputs, position: 0, is_waiting: false }
    }
}

impl<'p> Operator<'p> for ReadCte<'p> {
    fn open(&mut self, _: &mut Run<'p>) {
        self.position = 0;
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        loop {
            if let Some(cte) = run.ctes[self.id].as_ref().filter(|it| self.position < it.rows.len())
            {
                for (slot, value) in self.outputs.iter().zip(cte.rows.row(self.position)?.iter()) {
                    run.slots[slot.0].set(value.copied());
                }
                self.position += 1;
                return Ok(true);
            }
            if !run.extend_cte(host, self.id, &mut self.is_waiting)? {
                return Ok(false);
            }
        }
    }

    fn close(&mut self) -> bool {
        true
    }

    fn held_bytes(&self) -> usize {
        0
    }
}

pub struct Recursive<'p> {
    working: usize,
    columns: &'p [Slot],
    /// The first round's, and that of all later ones.
    inputs: [Cursor<'p>; 2],
    is_later_round: bool,
    row: Vec<Value>,
    /// This round's rows, which the next one will read.
    made: Shelf,
    /// For UNION without ALL.
    seen: Option<DistinctRows>,
}

impl<'p> Recursive<'p> {
    pub fn new(
        node: &'p Node,
        working: usize,
        all: bool,
        columns: &'p [Slot],
        run: &Run<'p>,
    ) -> Self {
        Recursive {
            working,
            columns,
            inputs: [0, 1].map(|input| Cursor::new(&node.inputs[input])),
            is_later_round: false,
            row: Vec::new(),
            made: Shelf::new(columns.len(), run.reservation()),
            seen: (!all).then(|| DistinctRows::new(columns.len(), run.reservation())),
        }
    }
}

impl<'p> Operator<'p> for Recursive<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.inputs[0].open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        self.seen.iter_mut().try_for_each(|seen| seen.make_room(run))?;
        loop {
            let input = &mut self.inputs[usize::from(self.is_later_round)];
            while input.peek(run, host)? {
                self.row.clear();
                self.row.extend(run.read(self.columns));
                let is_seen = self.seen.as_ref().map_or(Ok(false), |seen| seen.has(&self.row))?;
                input.consume();
                if !is_seen {
                    self.seen.iter_mut().try_for_each(|seen| seen.insert(&self.row))?;
                    self.made.push(self.row.drain(..))?;
                    return Ok(true);
                }
            }
            if self.made.len() == 0 {
                return Ok(false);
            }
            let (mut working, fresh) =
                (run.take_cte(self.working), Shelf::new(self.columns.len(), run.reservation()));
            (working.rows, working.has_begun) = (std::mem::replace(&mut self.made, fresh), true);
            (run.ctes[self.working], self.is_later_round) = (Some(working), true);
            self.inputs[1].open(run);
        }
    }

    fn held_bytes(&self) -> usize {
        self.inputs.iter().map(Cursor::held_bytes).sum()
    }
}
