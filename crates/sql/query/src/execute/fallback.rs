//! Giving up a plan that is going badly for another: see `plan/fallback.rs`.
//!
//! Once a plan has spent its allowance, its first scan pretends to have ended. It then ends with some of its rows, which are dropped.
//!
//! **Invariant.** No row is passed on before it is known that no scan of its plan was cut off.

use tidepool_types::Value;

use super::operator::{Cursor, Operator};
use super::rows::Rows;
use super::run::Run;
use super::wait::Step;
use crate::Host;
use crate::expr::Expr;
use crate::node::{Kind, Node, Scan};
use crate::plan::MOST_FALLBACK_ROWS;

pub struct Cutoff<'p> {
    source: &'p Node,
    /// In [`Run::page_operations`].
    limit: u64,
    is_reached: bool,
}

pub struct Fallback<'p> {
    node: &'p Node,
    count: &'p Expr,
    allowances: &'p [u64],
    /// The number of the input that is open.
    plan: usize,
    input: Cursor<'p>,
    held: Rows,
    stage: Stage,
}

enum Stage {
    Unopened,
    Trying {
        count: usize,
    },
    Giving {
        position: usize,
    },
    /// The last plan's rows are not held.
    Passing,
}

impl<'p> Fallback<'p> {
    pub fn new(node: &'p Node, count: &'p Expr, allowances: &'p [u64], run: &Run<'p>) -> Self {
        let (input, held) = (Cursor::below(node), Rows::new(node.carried.len(), run.reservation()));
        Fallback { node, count, allowances, plan: 0, input, held, stage: Stage::Unopened }
    }

    fn begin(&mut self, plan: usize, count: Option<usize>, run: &mut Run<'p>) {
        let tree = &self.node.inputs[plan];
        if std::mem::replace(&mut self.plan, plan) != plan {
            self.input = Cursor::new(tree);
        }
        self.held.clear();
        self.input.open(run);
        count.into_iter().for_each(|count| self.input.expect_rows(count));
        self.stage = match (count, self.allowances.get(plan)) {
            (Some(count @ ..=MOST_FALLBACK_ROWS), Some(allowance)) => {
                let (source, limit) = (tree.first_source(), run.page_operations() + allowance);
                run.cutoffs.push(Cutoff { source, limit, is_reached: false });
                Stage::Trying { count }
            }
            _ => Stage::Passing,
        };
    }
}

impl<'p> Operator<'p> for Fallback<'p> {
    fn open(&mut self, _: &mut Run<'p>) {
        self.stage = Stage::Unopened;
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        loop {
            match self.stage {
                Stage::Unopened => {
                    let count = match run.inputs(host).value(self.count) {
                        Ok(Value::Int(count)) => usize::try_from(count).ok(),
                        _ => None,
                    };
                    self.begin(0, count, run);
                }
                Stage::Trying { count } => {
                    while self.held.len() < count && self.input.next(run, host)? {
                        self.held.push(run.read(&self.node.carried))?;
                    }
                    self.input.close();
                    match run.cutoffs.pop().expect("it has set one").is_reached {
                        true => self.begin(self.plan + 1, Some(count), run),
                        false => self.stage = Stage::Giving { position: 0 },
                    }
                }
                Stage::Giving { position } if position == self.held.len() => return Ok(false),
                Stage::Giving { position } => {
                    run.write(&self.node.carried, self.held.row(position));
                    self.stage = Stage::Giving { position: position + 1 };
                    return Ok(true);
                }
                Stage::Passing => return self.input.next(run, host),
            }
        }
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.held.recycle();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}

impl Run<'_> {
    fn page_operations(&self) -> u64 {
        let cost = self.view().transaction().cost();
        cost.local_hits + cost.remote_operations
    }

    /// For a scan that is about to read on, and knows that this takes at least `more` operations. If so, it must end.
    pub fn cuts_off(&mut self, scan: &Scan, more: usize) -> bool {
        let is_it = |node: &Node| matches!(&node.kind, Kind::Scan(it) if std::ptr::eq(&**it, scan));
        let Some(at) = (self.cutoffs.iter())
            .position(|it| is_it(it.source) || it.source.inputs.iter().any(is_it))
        else {
            return false;
        };
        let (spent, cutoff) = (self.page_operations() + more as u64, &mut self.cutoffs[at]);
        cutoff.is_reached |= spent > cutoff.limit;
        cutoff.is_reached
    }
}
