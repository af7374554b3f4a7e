//! The shapes of statement that are worth running without operators, or without a snapshot.

use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_types::{Result, Value};

use super::increment::IncrementPlan;
use crate::execute::evaluate_alone;
use crate::expr::Expr;
use crate::node::{Action, Kind, Node, Program};
use crate::{Host, TableLayout, TableWriter};

/// A whole statement that writes one row and returns nothing.
#[derive(Debug)]
pub enum Shortcut {
    Insert { layout: Rc<TableLayout>, values: Vec<Expr> },
    Increment(IncrementPlan),
}

impl Shortcut {
    pub fn find(program: &Program) -> Option<Shortcut> {
        let (Kind::Modify(modify), [input]) = (&program.root.kind, &program.root.inputs[..]) else {
            return None;
        };
        let triggers = || modify.of.table.triggers.iter().filter(|trigger| trigger.enabled);
        if modify.layout.leaves.values().any(|leaf| !leaf.table.triggers.is_empty()) {
            return None;
        }
        match (&modify.action, &input.kind) {
            (Action::Insert { values, conflict: None }, Kind::Unit)
                if !triggers().any(|trigger| trigger.on_insert)
                    && !values.iter().any(Expr::has_subquery) =>
            {
                Some(Shortcut::Insert { layout: modify.layout.clone(), values: values.clone() })
            }
            (Action::Update(assignments), Kind::Lock(lock))
                if !triggers().any(|it| it.on_update) =>
            {
                IncrementPlan::find(modify, assignments, lock).map(Shortcut::Increment)
            }
            _ => None,
        }
    }

    /// Returns true if it wrote the row. If false it has done nothing, and the operators must.
    pub async fn run(&self, host: &mut dyn Host, parameters: &[Value]) -> Result<bool> {
        match self {
            Shortcut::Increment(plan) => {
                let transaction = host.transaction();
                if !transaction.may_escrow() {
                    return Ok(false);
                }
                match plan.prepare(parameters, host.context()) {
                    Some((row, increment)) => Ok(transaction.increment(&row, increment).await?),
                    None => Ok(false),
                }
            }
            Shortcut::Insert { layout, values } => {
                let mut row = SmallVec::<[Value; 8]>::with_capacity(values.len());
                for expr in values {
                    row.push(match expr {
                        Expr::Parameter(index) => parameters[*index].clone(),
                        _ => evaluate_alone(expr, &[], parameters, host).await?,
                    });
                }
                let mut writer = TableWriter::new(layout.clone());
                writer.insert(host, &mut row).await?;
                writer.finish(host).await.map(|()| true)
            }
        }
    }
}

/// For a statement with no subqueries: if all that it reads is one row by its primary key, then
/// reading or locking that row's newest version is as good as any snapshot.
pub(super) fn skip_snapshot(node: &mut Node) {
    match (&mut node.kind, &mut node.inputs[..]) {
        (Kind::Scan(scan), _) => scan.alone = scan.only_key().is_some(),
        (Kind::Lock(lock), [Node { kind: Kind::Scan(scan), .. }]) => {
            if let Some(key) = scan.only_key() {
                lock.only_key = Some(key.into_iter().cloned().collect());
                lock.recheck = scan.filter.clone();
            }
        }
        (Kind::Lock(_), _) => {}
        (_, [only]) => skip_snapshot(only),
        _ => {}
    }
}
