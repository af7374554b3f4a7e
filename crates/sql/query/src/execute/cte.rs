//! The queries of WITH clauses.

use tidepool_types::Result;

use super::budget::Reservation;
use super::operator::{Cursor, Operator};
use super::rows::KeyTable;
use super::run::Run;
use super::shelf::Shelf;
use crate::Host;
use crate::expr::Slot;
use crate::node::Node;

/// The rows that a CTE has made so far. Only as many are made as some reader asks for.
#[derive(Default)]
pub struct CteRows<'p> {
    /// `None` until it is first read.
    rows: Option<Shelf>,
    source: Option<Cursor<'p>>,
}

impl CteRows<'_> {
    pub fn held_bytes(&self) -> usize {
        self.source.as_ref().map_or(0, Cursor::held_bytes)
    }
}

impl Run<'_> {
    /// Makes one more row of a CTE, if it has one.
    pub async fn extend_cte(&mut self, host: &mut dyn Host, id: usize) -> Result<bool> {
        let cte = &self.program.ctes[id];
        let (mut rows, mut source) = match std::mem::take(&mut self.ctes[id]) {
            CteRows { rows: Some(rows), source } => (rows, source),
            _ => (
                Shelf::new(cte.outputs.len(), self.reservation()),
                Some(Cursor::open(&cte.node, self)),
            ),
        };
        let found = match &mut source {
            Some(source) => source.next(self, host).await?,
            None => false,
        };
        if found {
            rows.push(self.read(&cte.outputs)).await?;
        }
        self.ctes[id] = CteRows { rows: Some(rows), source };
        Ok(found)
    }
}

pub struct ReadCte<'p> {
    pub id: usize,
    pub outputs: &'p [Slot],
    pub position: usize,
}

impl<'p> Operator<'p> for ReadCte<'p> {
    fn held_bytes(&self) -> usize {
        0
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        loop {
            if let Some(rows) =
                run.ctes[self.id].rows.as_ref().filter(|it| self.position < it.len())
            {
                for (slot, value) in self.outputs.iter().zip(rows.row(self.position).await?.iter())
                {
                    run.slots[slot.0] = value.clone();
                }
                self.position += 1;
                return Ok(true);
            }
            if !run.extend_cte(host, self.id).await? {
                return Ok(false);
            }
        }
    }
}

pub struct Recursive<'p> {
    step: &'p Node,
    working: usize,
    columns: &'p [Slot],
    input: Cursor<'p>,
    /// This round's rows, which the next one will read.
    made: Shelf,
    /// For UNION without ALL.
    seen: Option<(KeyTable, Reservation)>,
}

impl<'p> Recursive<'p> {
    pub fn new(
        node: &'p Node,
        working: usize,
        all: bool,
        columns: &'p [Slot],
        run: &mut Run<'p>,
    ) -> Self {
        Recursive {
            step: &node.inputs[1],
            working,
            columns,
            input: Cursor::below(node, run),
            made: Shelf::new(columns.len(), run.reservation()),
            seen: (!all).then(|| (KeyTable::new(columns.len()), run.reservation())),
        }
    }
}

impl<'p> Operator<'p> for Recursive<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        loop {
            while self.input.next(run, host).await? {
                let row: Vec<_> = run.read(self.columns).collect();
                if let Some((seen, memory)) = &mut self.seen
                    && !seen.intern_within(&row, memory)?.1
                {
                    continue;
                }
                return self.made.push(row).await.map(|()| true);
            }
            if self.made.len() == 0 {
                return Ok(false);
            }
            let made = std::mem::replace(
                &mut self.made,
                Shelf::new(self.columns.len(), run.reservation()),
            );
            run.ctes[self.working] = CteRows { rows: Some(made), source: None };
            self.input = Cursor::open(self.step, run);
        }
    }
}
