//! [`Inserter`]: rows that come from outside any plan, inserted many at a time as by one large INSERT.

use std::sync::Arc;

use tidepool_types::{Result, Value};

use super::delegating::{suits_tables, with_present_partitions};
use super::operator::Cursor;
use super::rows::weigh;
use super::run::Run;
use crate::expr::{Expr, Slot};
use crate::node::{Action, Kind, Modify, Node, Program, TableSlots};
use crate::{Host, TableLayout, TableWriter};

/// Each part has a team of workers of its own.
const PART_BYTES: usize = 12 << 20;

pub struct Inserter {
    modify: Box<Modify>,
    rows: Vec<Vec<Expr>>,
    bytes: usize,
}

impl Inserter {
    /// `None` if anything could tell that a row is inserted only after later ones have been made.
    pub fn new(layout: &Arc<TableLayout>) -> Option<Inserter> {
        let width = layout.table.columns.len();
        let modify = Box::new(Modify {
            of: TableSlots { table: layout.table.clone(), first: Slot(width), partitions: None },
            layout: layout.clone(),
            action: Action::Insert {
                values: (0..width).map(|it| Expr::Slot(Slot(it))).collect(),
                conflict: None,
            },
            may_read_ahead: true,
            draws_in_turn: false,
            policies: Default::default(),
            aftermath: None,
        });
        let is_unseen =
            !layout.calls_functions() && !layout.minds_earlier_rows() && suits_tables(&modify);
        is_unseen.then_some(Inserter { modify, rows: Vec::new(), bytes: 0 })
    }

    /// Takes a row that has its defaults. Returns whether it is time to [`Self::flush`].
    pub fn push(&mut self, row: &mut [Value]) -> bool {
        self.bytes += weigh(row) + (row.len() + 1) * size_of::<Expr>();
        self.rows.push(row.iter_mut().map(|it| Expr::Constant(std::mem::take(it))).collect());
        self.bytes >= PART_BYTES
    }

    /// Inserts the rows, and checks their foreign keys. Counts them in `inserted`, which so tells which has failed.
    ///
    /// Once DDL has given a partition something that waits for the statement's end, all that is left to its `writer`.
    pub async fn flush(
        &mut self,
        host: &mut dyn Host,
        writer: &TableWriter,
        inserted: &mut usize,
    ) -> Result<()> {
        let (rows, outputs) =
            (std::mem::take(&mut self.rows), Vec::from_iter((0..self.modify.of.first.0).map(Slot)));
        self.bytes = 0;
        let source = Node { carried: outputs.clone(), ..Kind::Values { rows, outputs }.over([]) };
        let (root, labels) = (
            Kind::Modify(self.modify.clone()).over([source]),
            vec![Default::default(); self.modify.of.key().0 + 1],
        );
        let program = Program { root, labels, ..Program::default() };
        let (mut run, mut write) = (Run::new(&program, host), Cursor::new(&program.root));
        run.begin(host.transaction().view(), host);
        run.agenda = Some(writer.agenda.clone());
        write.open(&mut run);
        while run.complete(host, |run, host| write.next(run, host)).await? {
            *inserted += 1;
        }
        if let Some(present) = with_present_partitions(&self.modify, host).await? {
            *self.modify = present;
            writer.agenda.check_all(host).await?;
        }
        Ok(())
    }
}
