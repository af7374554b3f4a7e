//! `UPDATE ... WHERE id IN (a, b)` as an increment of each of those rows, if one of them is crowded.
//!
//! They are parts of one statement: see `txn/src/transaction/parts.rs`.

use std::collections::BTreeMap;

use tidepool_base::{Key, TreeId, mark};
use tidepool_txn::RowKey;
use tidepool_types::{Comparison, KeyOrder, Result, Value};

use super::increment::is_fixed;
use super::keys::listed_values;
use super::shortcut::{Shortcut, skip_snapshot, unprojected};
use crate::Host;
use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation};
use crate::node::{Action, KeyTerm, Kind, Node, Program};

/// A longer list is a batch's.
const MOST_KEYS: usize = 8;

#[derive(Debug)]
pub struct ListedIncrements {
    tree: TreeId,
    list: Expr,
    /// The statement for one key, which is one more parameter.
    each: Shortcut,
    parameters: usize,
}

impl ListedIncrements {
    pub fn find(program: &Program) -> Option<ListedIncrements> {
        let (_, root) = unprojected(&program.root, &program.outputs)?;
        let Kind::Modify(modify) = &root.kind else { return None };
        let [Node { kind: Kind::Lock(_), inputs, .. }] = &root.inputs[..] else {
            return None;
        };
        let Kind::Scan(scan) = &inputs[0].kind else { return None };
        let (table, [KeyTerm::AnyOf(list)]) = (&scan.of.table, &scan.access.equal[..]) else {
            return None;
        };
        let &[column] = table.key_columns() else { return None };
        let key = Expr::Slot(scan.of.column(column));
        let is_list = |it: &Expr| listed_values(it, &key) == Some(list);
        let is_plain = matches!(modify.action, Action::Update(_))
            && scan.is_by_key()
            && scan.access.choices.is_empty()
            && is_fixed(list)
            && table.column(column).data_type.survives_key()
            && program.outputs.is_empty()
            && program.subqueries.is_empty()
            && program.ctes.is_empty()
            && !program.calls_functions;
        is_plain.then_some(())?;

        let (mut root, mut parameters) = (root.clone(), 0);
        root.for_each(&mut |node| {
            node.kind.each_expr(&mut |it| parameters = parameters.max(it.parameters_used()))
        });
        let one = Expr::Parameter(parameters);
        let name_key =
            |expr: &mut Expr| expr.replace(&mut |part| (*part == key).then(|| one.clone()));
        let Kind::Modify(modify) = &mut root.kind else { return None };
        let Action::Update(assignments) = &mut modify.action else { return None };
        assignments.iter_mut().for_each(|it| name_key(&mut it.1));
        let Kind::Scan(scan) = &mut root.inputs[0].inputs[0].kind else { return None };
        scan.filter.retain(|it| !is_list(it));
        scan.filter.iter_mut().for_each(name_key);
        scan.filter.push(Operation::Compare(Comparison::Equal).of([key.clone(), one.clone()]));
        scan.access.equal = vec![KeyTerm::Value(one.clone())];
        skip_snapshot(&mut root, true);
        let each = Shortcut::find(&Program { root, ..Program::default() })?;
        Some(ListedIncrements { tree: table.tree, list: list.clone(), each, parameters })
    }

    /// Returns how many rows it has added to. With `None` it has done nothing, and the operators must.
    pub async fn run(&self, host: &mut dyn Host, given: &[Value]) -> Result<Option<u64>> {
        let Some(rows) = self.rows(host, given) else { return Ok(None) };
        let (transaction, context) = (host.transaction(), host.context());
        let is_sure = |(row, parameters): (&RowKey, &Vec<Value>)| {
            transaction.may_be_part(row) && self.each.is_sure(parameters, context)
        };
        if !rows.keys().any(|row| transaction.is_crowded(row)) || !rows.iter().all(is_sure) {
            return Ok(None);
        }
        let view = transaction.view();
        if !view.may_assume_parts() {
            return Ok(None);
        }
        for (number, parameters) in rows.values().enumerate() {
            let mut outputs = Vec::new();
            match view.make_part(Vec::new(), self.each.run(host, parameters, &mut outputs)).await? {
                Some(_) => {}
                None if number == 0 => return Ok(None),
                None => return Err(view.give_up_parts().into()),
            }
        }
        mark!(listed_rows_are_incremented);
        Ok(Some(rows.len() as u64))
    }

    /// Each with its parameters, in the order in which they would be locked.
    fn rows(&self, host: &dyn Host, given: &[Value]) -> Option<BTreeMap<RowKey, Vec<Value>>> {
        let list = Inputs::new(&[], given, host.context()).value(&self.list).ok()?;
        let values = &list.as_array().ok()?.elements;
        let row_of = |value: &Value| {
            let mut key = Key::new();
            value.write_key(KeyOrder::ASCENDING, &mut key);
            let parameters = given[..self.parameters].iter().chain([value]).cloned().collect();
            (key.len() <= Key::MAX_BYTES).then_some((RowKey { tree: self.tree, key }, parameters))
        };
        (values.len() <= MOST_KEYS).then_some(())?;
        values.iter().filter(|it| !it.is_null()).map(row_of).collect()
    }
}
