//! The nodes that take rows together: aggregates, sorts and windows.

use serde::{Deserialize, Serialize};
use tidepool_types::{Function, KeyOrder};

use crate::expr::{Expr, Slot};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Aggregate {
    pub keys: Vec<(Slot, Expr)>,
    pub calls: Vec<AggregateCall>,
    /// The grouping sets, as positions in `keys`. A plain GROUP BY has one, of all keys.
    pub sets: Vec<Vec<usize>>,
    /// Each GROUPING(...), with the positions of its arguments in `keys`.
    pub groupings: Vec<(Slot, Vec<usize>)>,
    /// An operator above it fills its input's slots too. So the input must end before a group is given.
    pub shares_input_slots: bool,
    pub phase: super::Phase,
}

impl Aggregate {
    /// Whether it can give each group as soon as that has ended, however little memory it has.
    pub fn can_stream(&self) -> bool {
        let holds_nothing_back = |call: &AggregateCall| {
            let is_mergeable = call.function.accumulator().is_some_and(|it| it.is_mergeable());
            is_mergeable && !call.distinct && call.order.is_empty()
        };
        matches!(&self.sets[..], [only] if (0..self.keys.len()).all(|key| only.contains(&key)))
            && !self.shares_input_slots
            && self.calls.iter().all(holds_nothing_back)
    }
}

impl super::Kind {
    /// Whether an aggregate that [can stream](Aggregate::can_stream) its rows must keep their order. No sort follows.
    pub fn orders_groups(&self) -> bool {
        matches!(self, Self::FirstGroups { count, .. } if *count == Expr::NULL)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregateCall {
    pub output: Slot,
    pub function: Function,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
    pub distinct: bool,
    pub order: Vec<SortKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    pub expr: Expr,
    pub order: KeyOrder,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowCall {
    pub output: Slot,
    pub function: WindowFunction,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
    pub frame: Frame,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Function),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: FrameEdge,
    pub end: FrameEdge,
    pub excludes_current: bool,
    pub excludes_peers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FrameEdge {
    Unbounded,
    Current,
    /// So many rows or groups away.
    Offset {
        offset: Expr,
        preceding: bool,
    },
    /// Where `key`, which is the window's order, reaches the current row's `boundary`.
    /// `is_valid` says whether the offset is at least zero.
    Value {
        is_valid: Expr,
        key: Expr,
        boundary: Expr,
    },
}

impl Window {
    /// The order that its input must have.
    pub fn sort_keys(&self) -> Vec<SortKey> {
        let order = tidepool_types::KeyOrder::ASCENDING;
        let partition = self.partition.iter().map(|expr| SortKey { expr: expr.clone(), order });
        partition.chain(self.order.iter().cloned()).collect()
    }
}
