//! EXPLAIN, and with ANALYZE, what each operator gave and where its rows came from.

use std::collections::BTreeSet;

use pg_query::{NodeEnum, protobuf as ast};
use rustc_hash::FxHashMap;
use tidepool_types::{Comparison, Context, Result, SqlError, Type, Value, bail, quote_literal};

use super::Operators;
use super::run::Run;
use crate::bind::syntax::{each, optional};
use crate::expr::{Deferred, Expr, Operation};
use crate::node::{
    Action, Computed, JoinKind, JoinMethod, KeyTerm, Kind, Node, Program, Scan, SortKey,
};
use crate::{Host, OutputColumn};

#[derive(Debug)]
pub struct ExplainOptions {
    pub analyze: bool,
    costs: bool,
    summary: bool,
}

/// By the address of each node.
#[derive(Default)]
pub struct Profile(FxHashMap<usize, Counts>);

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub loops: u64,
    pub rows: u64,
    pub pushed_down: bool,
}

impl Profile {
    pub fn of(&mut self, node: &Node) -> &mut Counts {
        self.0.entry(std::ptr::from_ref(node).addr()).or_default()
    }
}

impl ExplainOptions {
    pub fn read(options: &[ast::Node]) -> Result<ExplainOptions> {
        let mut read = ExplainOptions { analyze: false, costs: true, summary: true };
        for option in each!(options, DefElem) {
            let word = match optional(&option.arg) {
                Some(NodeEnum::String(word)) => word.sval.to_ascii_lowercase(),
                Some(NodeEnum::Integer(number)) => number.ival.to_string(),
                _ => "true".to_owned(),
            };
            let is_on = || Value::parse(&word, &Type::Bool, &Context::default())?.as_bool();
            match option.defname.as_str() {
                "analyze" => read.analyze = is_on()?,
                "costs" => read.costs = is_on()?,
                "summary" => read.summary = is_on()?,
                "verbose" | "buffers" | "timing" | "settings" | "wal" => _ = is_on()?,
                "format" if word == "text" => {}
                "format" => {
                    return Err(SqlError::unsupported(format_args!("EXPLAIN format {word}")));
                }
                other => bail!(SYNTAX_ERROR, "unrecognized EXPLAIN option \"{other}\""),
            }
        }
        Ok(read)
    }

    pub fn column(&self) -> OutputColumn {
        OutputColumn { name: "QUERY PLAN".into(), data_type: Type::Text, origin: None }
    }
}

pub async fn explain(
    program: &Program,
    options: &ExplainOptions,
    parameters: Vec<Value>,
    host: &mut dyn Host,
) -> Result<Vec<Vec<Value>>> {
    let (mut profile, mut summary) = (None, Vec::new());
    if options.analyze {
        // A write that is only assumed would cost nothing until the commit.
        host.transaction().stop_speculating().await?;
        let now = |host: &dyn Host| host.context().clock.map_or(0, |clock| clock());
        let (started, before) = (now(host), host.transaction().cost());
        let mut run = Run::new(program, parameters, None, host);
        run.profile = Some(Profile::default());
        let mut operators = Operators::open(run);
        while operators.next_into(host, &mut Vec::new()).await? {}
        operators.run.finish_writes(host).await?;
        let after = host.transaction().cost();
        profile = operators.run.profile;
        if options.summary {
            summary = vec![
                format!("Local Hits: {}", after.local_hits - before.local_hits),
                format!(
                    "Remote Operations: {}",
                    after.remote_operations - before.remote_operations
                ),
                format!("Page Transfers: {}", after.page_transfers - before.page_transfers),
                format!("Store Reads: {}", after.store_reads - before.store_reads),
                format!("Execution Time: {:.3} ms", (now(host) - started) as f64 / 1000.0),
            ];
        }
    }
    let context = host.context();
    let mut printer =
        Printer { program, options, context, profile, lines: Vec::new(), shown: BTreeSet::new() };
    printer.node(&program.root, 0);
    Ok(printer.lines.into_iter().chain(summary).map(|line| vec![line.into()]).collect())
}

struct Printer<'a> {
    program: &'a Program,
    options: &'a ExplainOptions,
    context: &'a Context,
    profile: Option<Profile>,
    lines: Vec<String>,
    /// The subqueries that have been printed.
    shown: BTreeSet<usize>,
}

impl Printer<'_> {
    fn node(&mut self, node: &Node, indent: usize) {
        // As in PostgreSQL, computing columns is not a step of its own.
        let mut subqueries = Vec::new();
        let mut node = node;
        loop {
            node.kind.each_expr(&mut |expr| {
                expr.for_each(&mut |part| subqueries.extend(part.subquery()))
            });
            let Kind::Project(_) = node.kind else { break };
            node = &node.inputs[0];
        }
        let (title, details) = self.describe(node);
        let mut line = format!("{:indent$}{}{title}", "", if indent > 0 { "->  " } else { "" });
        if self.options.costs {
            line += &format!("  (cost={:.0} rows={:.0})", node.estimate.cost, node.estimate.rows);
        }
        line += &match self.profile.as_mut().map(|profile| *profile.of(node)) {
            None => String::new(),
            Some(Counts { pushed_down: true, .. }) => {
                " (aggregated at the pages' owners)".to_owned()
            }
            Some(Counts { loops: 0, .. }) => " (never executed)".to_owned(),
            Some(Counts { loops, rows, .. }) => {
                format!(" (actual rows={} loops={loops})", rows.div_ceil(loops))
            }
        };
        self.lines.push(line);
        let inner = if indent > 0 { indent + 6 } else { 2 };
        for (label, text) in details.into_iter().filter(|detail| !detail.1.is_empty()) {
            self.lines.push(format!("{:inner$}{label}: {text}", ""));
        }
        let program = self.program;
        for id in if let Kind::With(ids) = &node.kind { &ids[..] } else { &[] } {
            self.lines.push(format!("{:inner$}CTE {}", "", program.ctes[*id].name));
            crate::parse::with_room(|| self.node(&program.ctes[*id].node, inner + 2));
        }
        for input in &node.inputs {
            crate::parse::with_room(|| self.node(input, inner));
        }
        for id in subqueries {
            if self.shown.insert(id) {
                self.lines.push(format!("{:inner$}SubPlan {}", "", id + 1));
                crate::parse::with_room(|| self.node(&program.subqueries[id].node, inner + 2));
            }
        }
    }

    fn describe(&self, node: &Node) -> (String, Vec<(&'static str, String)>) {
        let (title, details) = match &node.kind {
            Kind::Scan(scan) => return self.describe_scan(scan),
            Kind::Join(join) => {
                let (method, keys) = match &join.method {
                    JoinMethod::Nested => ("Nested Loop", &[][..]),
                    JoinMethod::Lookup => ("Batched Lookup", &[][..]),
                    JoinMethod::Hash { keys, .. } => ("Hash", &keys[..]),
                };
                let kind = if join.kind == JoinKind::Inner {
                    String::new()
                } else {
                    format!(" {:?}", join.kind)
                };
                let equal = |(left, right): &(Expr, Expr)| {
                    format!("({} = {})", self.expr(left), self.expr(right))
                };
                let keys = keys.iter().map(equal).collect::<Vec<_>>().join(" AND ");
                let details = vec![
                    ("Hash Cond", keys),
                    ("Join Filter", self.list(&join.conditions, " AND ")),
                ];
                return (format!("{method}{kind} Join"), details);
            }
            Kind::Computed { source, .. } => {
                let name = match source {
                    Computed::Virtual(table) => &table.name,
                    Computed::Sequence(sequence) => &sequence.name,
                };
                return (format!("Virtual Scan on {name}"), Vec::new());
            }
            Kind::ReadCte { id, .. } => {
                return (format!("CTE Scan on {}", self.program.ctes[*id].name), Vec::new());
            }
            Kind::Modify(modify) => {
                let verb = match modify.action {
                    Action::Insert { .. } => "Insert",
                    Action::Update(_) => "Update",
                    Action::Delete => "Delete",
                    Action::Merge(_) => "Merge",
                };
                let is_increment = matches!(
                    crate::plan::Shortcut::find(self.program),
                    Some(crate::plan::Shortcut::Increment(_))
                );
                let note = if is_increment { "eligible for escrow" } else { "" };
                return (
                    format!("{verb} on {}", modify.of.table.name),
                    vec![("Increment", note.to_owned())],
                );
            }
            Kind::Unit | Kind::Project(_) => ("Result", None),
            Kind::Values { .. } => ("Values Scan", None),
            Kind::Functions { calls, .. } => (
                "Function Scan",
                Some(("Function Call", self.list(calls.iter().map(|it| &it.call), ", "))),
            ),
            Kind::Filter(conditions) => {
                ("Filter", Some(("Filter", self.list(conditions, " AND "))))
            }
            Kind::Aggregate(aggregate) => (
                "Aggregate",
                Some(("Group Key", self.list(aggregate.keys.iter().map(|it| &it.1), ", "))),
            ),
            Kind::Window(_) => ("WindowAgg", None),
            Kind::Sort { keys, keep } => (
                if keep.is_empty() { "Sort" } else { "Top-N Sort" },
                Some(("Sort Key", self.sort_keys(keys))),
            ),
            Kind::Distinct(_) => ("Unique", None),
            Kind::Limit { .. } => ("Limit", None),
            Kind::Append => ("Append", None),
            Kind::SetOperation { intersect: true, .. } => ("Intersect", None),
            Kind::SetOperation { .. } => ("Except", None),
            Kind::Recursive { .. } => ("Recursive Union", None),
            Kind::With(_) => ("With", None),
            Kind::Lock(lock) if lock.only_key.is_some() => ("LockRows by Key", None),
            Kind::Lock(_) => ("LockRows", None),
        };
        (title.to_owned(), details.into_iter().collect())
    }

    fn describe_scan(&self, scan: &Scan) -> (String, Vec<(&'static str, String)>) {
        let (table, access) = (&scan.of.table, &scan.access);
        let mut bounds: Vec<String> = (access.equal.iter())
            .map(|term| match term {
                KeyTerm::Value(value) => format!("= {}", self.expr(value)),
                KeyTerm::Null => "IS NULL".to_owned(),
                KeyTerm::AnyOf(array) => format!("= ANY ({})", self.expr(array)),
                KeyTerm::AnyOfSubquery(id) => format!("= ANY (SubPlan {})", id + 1),
            })
            .collect();
        for (sign, bound) in [(">", &access.lower), ("<", &access.upper)] {
            let show = |(value, inclusive): &(Expr, bool)| {
                format!("{sign}{} {}", if *inclusive { "=" } else { "" }, self.expr(value))
            };
            bounds.extend(bound.as_ref().map(show));
        }
        bounds.extend(access.like.iter().map(|pattern| format!("LIKE {}", self.expr(pattern))));
        let index = match access.index {
            Some(index) => Some(&table.indexes[index].name),
            None if bounds.is_empty() && !access.reverse => None,
            None => table.primary_key.as_ref().map(|key| &key.name),
        };
        let backward = if access.reverse { " Backward" } else { "" };
        let method = index
            .map_or("Seq Scan".to_owned(), |name| format!("Index Scan{backward} using {name}"));
        let alias =
            if scan.alias == table.name { String::new() } else { format!(" {}", scan.alias) };
        let details =
            vec![("Key", bounds.join(", ")), ("Filter", self.list(&scan.filter, " AND "))];
        (format!("{method} on {}{alias}", table.name), details)
    }

    fn sort_keys(&self, keys: &[SortKey]) -> String {
        let show =
            |key: &SortKey| self.expr(&key.expr) + if key.order.descending { " DESC" } else { "" };
        keys.iter().map(show).collect::<Vec<_>>().join(", ")
    }

    fn list<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>, separator: &str) -> String {
        exprs.into_iter().map(|expr| self.expr(expr)).collect::<Vec<_>>().join(separator)
    }

    fn expr(&self, expr: &Expr) -> String {
        let (operation, arguments) = match expr {
            Expr::Constant(Value::Null) => return "NULL".to_owned(),
            Expr::Constant(Value::Bool(truth)) => return truth.to_string(),
            Expr::Constant(value @ (Value::Int(_) | Value::Numeric(_))) => {
                return value.to_text(self.context);
            }
            Expr::Constant(value) => return quote_literal(&value.to_text(self.context)),
            Expr::Slot(slot) => return self.program.labels[slot.0].to_string(),
            Expr::Parameter(index) => return format!("${}", index + 1),
            Expr::Operand => return "VALUE".to_owned(),
            Expr::Apply(operation, arguments) => (operation, arguments),
        };
        let name = name_of(operation);
        crate::parse::with_room(|| match (operation, &arguments[..]) {
            (Operation::Cast(cast), [value]) => {
                format!("{}::{}", self.expr(value), cast.to.to_sql())
            }
            (Operation::IsNull, [value]) => format!("({} IS NULL)", self.expr(value)),
            (Operation::Compare(_) | Operation::And | Operation::Or, _) => {
                format!("({})", self.list(arguments, &format!(" {name} ")))
            }
            (_, [left, right]) if !name.starts_with(char::is_alphabetic) => {
                format!("({} {name} {})", self.expr(left), self.expr(right))
            }
            _ => format!("{name}({})", self.list(arguments, ", ")),
        })
    }
}

fn name_of(operation: &Operation) -> String {
    let name = match operation {
        Operation::Function(function) | Operation::Integer(_, function) => function.name,
        Operation::Compare(Comparison::Equal) => "=",
        Operation::Compare(Comparison::NotEqual) => "<>",
        Operation::Compare(Comparison::Less) => "<",
        Operation::Compare(Comparison::LessOrEqual) => "<=",
        Operation::Compare(Comparison::Greater) => ">",
        Operation::Compare(Comparison::GreaterOrEqual) => ">=",
        Operation::Quantified { test, all } => {
            return format!("{} {}", name_of(test), if *all { "ALL" } else { "ANY" });
        }
        Operation::InSorted => "= ANY",
        Operation::Same(_) => "SAME",
        Operation::Row(_) => "ROW",
        Operation::Deferred(Deferred::Subquery { id, .. }) => return format!("SubPlan {}", id + 1),
        Operation::Deferred(Deferred::Function(function)) => &function.name,
        Operation::Deferred(Deferred::Host(function)) => function.name,
        Operation::Deferred(Deferred::NextValue(_)) => "nextval",
        Operation::Deferred(Deferred::Sequence(name)) => name,
        other => return format!("{other:?}").to_uppercase(),
    };
    name.to_owned()
}
