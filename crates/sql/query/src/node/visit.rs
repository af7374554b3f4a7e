//! What each kind of node fills, reads and evaluates.

use super::*;
use crate::partitions::KeyTest;
use crate::redo::Redo;

impl Kind {
    pub fn over(self, inputs: impl Into<Vec<Node>>) -> Node {
        Node { kind: self, inputs: inputs.into(), ..Node::default() }
    }

    /// The slots that the operator itself fills.
    pub fn add_filled_to(&self, slots: &mut Slots) {
        match self {
            Kind::Values { outputs, .. }
            | Kind::Computed { outputs, .. }
            | Kind::ReadCte { outputs, .. } => slots.extend(outputs),
            Kind::Scan(scan) => slots.extend(scan.of.all()),
            Kind::Partitions(scan) => slots.extend(scan.of.all()),
            Kind::Functions { calls, ordinality } => {
                slots.extend(calls.iter().flat_map(|call| &call.outputs).chain(ordinality));
            }
            Kind::Project(columns) => slots.extend(columns.iter().map(|column| column.0)),
            Kind::Aggregate(Aggregate { keys, calls, groupings, phase, .. }) => {
                if let Phase::Partial(set) = phase {
                    slots.insert(*set);
                }
                slots.extend(keys.iter().map(|key| key.0));
                slots.extend(calls.iter().map(|call| call.output));
                slots.extend(groupings.iter().map(|grouping| grouping.0));
            }
            Kind::Window(window) => slots.extend(window.calls.iter().map(|call| call.output)),
            Kind::Recursive { round, .. } => _ = slots.insert(*round),
            Kind::Modify(modify) => {
                slots.extend(modify.of.all());
                if let Some(Aftermath { old, old_partition, is_kept, action, shape: _ }) =
                    &modify.aftermath
                {
                    slots.extend([old, old_partition, is_kept, action]);
                }
                match &modify.action {
                    Action::Insert {
                        conflict: Some(Conflict { update: Some(update), .. }),
                        ..
                    } => {
                        slots.extend(update.excluded.all());
                        slots.extend(update.shared.iter().map(|it| it.0));
                    }
                    Action::Merge(merge) => {
                        slots.extend(merge.clauses.iter().flat_map(|it| &it.shared).map(|it| it.0));
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    /// The subqueries that the operator itself runs.
    pub fn subqueries(&self) -> Vec<usize> {
        fn of_access(access: &Access, ids: &mut Vec<usize>) {
            for term in &access.equal {
                if let KeyTerm::AnyOfSubquery { id, .. } = term {
                    ids.push(*id);
                }
            }
            access.choices.iter().for_each(|choice| of_access(choice, ids));
        }
        let mut ids = Vec::new();
        self.each_expr(&mut |expr| expr.for_each(&mut |part| ids.extend(part.subquery())));
        if let Kind::Scan(scan) = self {
            of_access(&scan.access, &mut ids);
        }
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// The slots that the operator itself reads.
    pub fn add_read_to(&self, slots: &mut Slots) {
        self.each_expr(&mut |expr| expr.add_slots_to(slots));
        match self {
            Kind::ReadCte { outer: columns, .. }
            | Kind::SetOperation { columns, .. }
            | Kind::Recursive { columns, .. } => slots.extend(columns),
            Kind::Aggregate(Aggregate { phase: Phase::Final(set), .. }) => _ = slots.insert(*set),
            Kind::Lock(lock) => {
                slots.extend(lock.targets.iter().flat_map(|target| target.of.address()));
                lock.redo.iter().for_each(|step| step.add_kept_to(slots));
            }
            Kind::Modify(modify) if matches!(modify.action, Action::Merge(_)) => {
                slots.extend(modify.of.address())
            }
            _ => {}
        }
    }
}

/// Defines a visit of every expression of an operator, by shared or by mutable reference.
macro_rules! each_expr {
    ($name:ident, $iter:ident $(, $mutable:tt)?) => {
        impl Action {
            fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Expr)) {
                match self {
                    Action::Insert { values, conflict } => {
                        values.$iter().for_each(&mut *visit);
                        if let Some(Conflict { update: Some(update), .. }) = conflict {
                            let ConflictUpdate { shared, assignments, condition, .. } = update;
                            shared.$iter().for_each(|(_, expr)| visit(expr));
                            let assigned = assignments.$iter().map(|(_, expr)| expr);
                            assigned.chain(condition).for_each(visit);
                        }
                    }
                    Action::Update(assignments) => {
                        assignments.$iter().for_each(|(_, expr)| visit(expr));
                    }
                    Action::Delete => {}
                    Action::Merge(Merge { on, clauses }) => {
                        on.$iter().for_each(&mut *visit);
                        for MergeClause { conditions, shared, action, .. } in clauses {
                            shared.$iter().for_each(|(_, expr)| visit(expr));
                            conditions.$iter().for_each(&mut *visit);
                            action.$iter().for_each(|action| action.$name(visit));
                        }
                    }
                }
            }
        }

        impl Aggregate {
            pub fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Expr)) {
                let Aggregate { keys, calls, .. } = self;
                keys.$iter().for_each(|(_, expr)| visit(expr));
                for AggregateCall { arguments, filter, order, .. } in calls {
                    arguments.$iter().chain(filter).for_each(&mut *visit);
                    order.$iter().for_each(|SortKey { expr, .. }| visit(expr));
                }
            }
        }

        impl Access {
            pub fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Expr)) {
                let Access { equal, lower, upper, like, searches, choices, .. } = self;
                searches.$iter().for_each(|TermSearch { value, .. }| visit(value));
                for term in equal {
                    if let KeyTerm::Value(expr) | KeyTerm::AnyOf(expr) = term {
                        visit(expr);
                    }
                }
                lower.$iter().chain(upper).map(|(bound, _)| bound).chain(like).for_each(&mut *visit);
                choices.$iter().for_each(|choice| choice.$name(visit));
            }
        }

        impl Kind {
            pub fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Expr)) {
                match self {
                    Kind::Values { rows, .. } => rows.$iter().flatten().for_each(visit),
                    Kind::Filter(exprs) | Kind::Distinct(exprs) => exprs.$iter().for_each(visit),
                    Kind::Scan(scan) => {
                        let Scan { filter, access, .. } = &$($mutable)? **scan;
                        filter.$iter().for_each(&mut *visit);
                        access.$name(visit);
                    }
                    Kind::Repeated(Repeated { keys, conditions }) => {
                        keys.$iter().flat_map(|(own, outer)| [own, outer]).chain(conditions).for_each(visit);
                    }
                    Kind::Partitions(scan) => {
                        let PartitionScan { tests, order, .. } = &$($mutable)? **scan;
                        tests.$iter().for_each(|KeyTest { value, .. }| visit(value));
                        order.$iter().for_each(|SortKey { expr, .. }| visit(expr));
                    }
                    Kind::Functions { calls, .. } => {
                        calls.$iter().for_each(|SetCall { call, .. }| visit(call));
                    }
                    Kind::Project(columns) => columns.$iter().for_each(|(_, expr)| visit(expr)),
                    Kind::Join(Join { method, conditions, .. }) => {
                        conditions.$iter().for_each(&mut *visit);
                        if let JoinMethod::Hash { keys, .. } = method {
                            keys.$iter().flat_map(|(left, right)| [left, right]).for_each(visit);
                        }
                    }
                    Kind::Aggregate(aggregate) => aggregate.$name(visit),
                    Kind::Window(window) => {
                        let Window { partition, order, calls } = &$($mutable)? **window;
                        partition.$iter().for_each(&mut *visit);
                        order.$iter().for_each(|SortKey { expr, .. }| visit(expr));
                        for WindowCall { arguments, filter, frame, .. } in calls {
                            arguments.$iter().chain(filter).for_each(&mut *visit);
                            let Frame { start, end, .. } = frame;
                            for edge in [start, end] {
                                match edge {
                                    FrameEdge::Offset { offset, .. } => visit(offset),
                                    FrameEdge::Value { is_valid, key, boundary } => {
                                        [is_valid, key, boundary].into_iter().for_each(&mut *visit);
                                    }
                                    FrameEdge::Unbounded | FrameEdge::Current => {}
                                }
                            }
                        }
                    }
                    Kind::Sort { keys, keep } => {
                        keys.$iter().map(|SortKey { expr, .. }| expr).chain(keep).for_each(visit);
                    }
                    Kind::Limit { count, offset, ties } => {
                        [count, offset].into_iter().chain(ties).for_each(visit);
                    }
                    Kind::FirstGroups { count, keys } => [count].into_iter().chain(keys).for_each(visit),
                    Kind::Fallback { count, .. } => visit(count),
                    Kind::Lock(lock) => {
                        lock.recheck.$iter().for_each(&mut *visit);
                        Redo::$name(&$($mutable)? lock.redo, visit);
                    }
                    Kind::Modify(modify) => {
                        modify.action.$name(visit);
                        let NewRowPolicies { inserted, updated } = &$($mutable)? modify.policies;
                        inserted.$iter().chain(updated).for_each(visit);
                    }
                    Kind::Unit | Kind::Computed { .. } | Kind::ReadCte { .. } | Kind::Append => {}
                    Kind::SetOperation { .. } | Kind::Recursive { .. } | Kind::With { .. } => {}
                    Kind::Barrier | Kind::Solo | Kind::Gather(_) => {}
                    Kind::Presorted(keys) => keys.$iter().for_each(|SortKey { expr, .. }| visit(expr)),
                    Kind::Exchange(exchange) => {
                        let Exchange { route, order, filters, .. } = &$($mutable)? **exchange;
                        order.$iter().for_each(|SortKey { expr, .. }| visit(expr));
                        filters.$iter().for_each(|KeyFilter { key, .. }| visit(key));
                        if let Route::Hash(keys) = route {
                            keys.$iter().for_each(visit);
                        }
                    }
                }
            }
        }
    };
}

each_expr!(each_expr, iter);
each_expr!(each_expr_mut, iter_mut, mut);
