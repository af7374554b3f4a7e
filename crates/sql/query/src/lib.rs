//! SQL: from text to rows.
//!
//! ```text
//! parse      text -> PostgreSQL's syntax tree
//! bind/      names, types and privileges -> a tree of operators that is correct as it stands
//! plan/      -> a cheaper tree, and flat programs and increments for statements on one row
//! execute/   the operators, which hand over a row at a time and can be suspended between rows
//! write/     one row into a table: constraints, indexes, triggers
//! workers/   tasks on other shards, and what passes between them
//! pushdown   filters and partial aggregates, at the owners of the pages
//! ```
//!
//! A connection makes a [`Plan`] once, and runs it with [`Plan::run`] or as an [`Execution`],
//! lending itself as the [`Host`]. README.md argues why the answers are PostgreSQL's.

mod bind;
mod bloom;
mod deparse;
mod evaluate;
mod execute;
mod expr;
mod expression;
mod host;
mod later_keyword;
mod lists;
mod moments;
mod node;
mod outline;
mod parse;
mod partitions;
mod plan;
mod pushdown;
mod reading;
mod redo;
mod statement;
mod statistic;
pub mod workers;
mod write;

pub use bind::meaning;
pub use bind::{
    ArgumentCasts, Confinement, Resolution, ResolvedCall, confined_role, is_built_in,
    resolve_declared_type, resolve_type, row_type, row_type_of, sealed,
};
pub use bind::{Reach, RelationUse};
pub use deparse::{deparse, deparse_expression};
pub use execute::{
    Budget, Execution, Extent, IdleRuns, Inserter, Spool, WorkSpace, run_fragment, write_pieces,
};
pub use expression::{Expression, Purpose};
pub use host::{
    Acting, CURRENT_OF, Clearance, CopyProgress, Environment, Host, HostFunction, INSTEAD_OF,
    IndexProgress, Pending, Precedence, SetRows, SuspendedCall, TriggerCall, Variables, as_code_of,
    transition_variable,
};
pub use moments::with_local_moments;
pub use outline::{Outliner, TriggerOutline, TriggerStep};
pub use parse::{
    Statement, bounded_tokens, check_stack_depth, parse, parse_as, parse_expression,
    parse_type_name, scan_tokens, with_deep_stack,
};
pub use pg_query::{NodeEnum, ParserOptions, protobuf as ast};
pub use plan::Preferences;
pub use pushdown::SqlPushdown;
pub use reading::Reading;
pub use statement::{Command, OutputColumn, Plan};
pub use tidepool_catalog::Event;
pub use write::{Duty, Recomputer, TableLayout, TableWriter, work_off_deferred};
