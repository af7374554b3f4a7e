//! Finding the scans that would read the same rows again for each outer row.
//!
//! `(SELECT sum(amount) FROM history h WHERE h.account = a.id)`, with no index on `account`, reads all
//! of `history` for each account. See `execute/repeated.rs` for what is done instead.

use tidepool_types::Comparison;

use crate::expr::Expr;
use crate::node::{Kind, Node, Repeated, Scan};
use crate::parse::with_room;

pub(super) fn hash_repeated_scans(node: &mut Node) {
    match &node.kind {
        Kind::Scan(scan) => {
            let Some((repeated, shared)) = split(scan) else { return };
            let (estimate, shared) = (node.estimate, Kind::Scan(Box::new(shared)).over([]));
            let inputs = [std::mem::take(node), Node { estimate, ..shared }];
            *node = Node { estimate, ..Kind::Repeated(repeated).over(inputs) };
        }
        Kind::Lock(_) | Kind::Partitions(_) => {}
        _ => node.inputs.iter_mut().for_each(|input| with_room(|| hash_repeated_scans(input))),
    }
}

/// The conditions that depend on the outer row, and the scan without them.
fn split(scan: &Scan) -> Option<(Repeated, Scan)> {
    let is_outer = |expr: &Expr| expr.reads(|slot| !scan.of.contains(slot));

    // One bound that depends on the outer row leaves about half of the rows, which is as bad as none.
    let mut access = scan.access.clone();
    let take = |bound: &mut Option<(Expr, bool)>| bound.take_if(|it| is_outer(&it.0)).is_some();
    let is_between = take(&mut access.lower) & take(&mut access.upper);
    let mut is_aimed = is_between || scan.reads_whole_keys() || access.has_subquery();
    access.each_expr(&mut |expr| is_aimed |= is_outer(expr) || !expr.is_plain());
    if is_aimed || !scan.filter.iter().any(is_outer) {
        return None;
    }
    let (repeated, filter) = split_filter(scan);
    (!repeated.keys.is_empty()).then(|| (repeated, Scan { access, filter, ..scan.clone() }))
}

/// The conditions that depend on the outer row or may wait, and the others.
pub(super) fn split_filter(scan: &Scan) -> (Repeated, Vec<Expr>) {
    let is_outer = |expr: &Expr| expr.reads(|slot| !scan.of.contains(slot));
    let is_own = |expr: &Expr| expr.reads(|slot| scan.of.contains(slot));
    let (mut repeated, mut filter) = (Repeated::default(), Vec::new());
    for condition in &scan.filter {
        let is_key = |&(own, test, outer): &(&Expr, _, &Expr)| {
            test == Comparison::Equal
                && !is_outer(own)
                && is_own(own)
                && is_outer(outer)
                && !is_own(outer)
        };
        match condition.comparisons().find(is_key) {
            _ if !condition.is_plain() => repeated.conditions.push(condition.clone()),
            Some((own, _, outer)) => repeated.keys.push((own.clone(), outer.clone())),
            None if is_outer(condition) => repeated.conditions.push(condition.clone()),
            None => filter.push(condition.clone()),
        }
    }
    (repeated, filter)
}
