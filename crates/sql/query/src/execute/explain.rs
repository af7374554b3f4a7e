//! EXPLAIN, and with ANALYZE, what each operator gave and where its rows came from.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pg_query::{NodeEnum, protobuf as ast};
use rustc_hash::FxHashMap;
use tidepool_txn::View;
use tidepool_types::{Comparison, Context, Result, Type, Value, bail, quote_literal};

use super::counter::Counter;
use super::document::{Field, Fields};
use super::instance::Operators;
use crate::bind::syntax::{each, optional};
use crate::expr::{Deferred, Expr, Operation};
use crate::node::{
    Action, Computed, Estimate, JoinKind, JoinMethod, KeyTerm, Kind, Node, Phase, Program, Route,
    Scan, SortKey,
};
use crate::parse::with_room;
use crate::plan::Shortcut;
use crate::{Host, OutputColumn};

#[derive(Clone, Debug)]
pub struct ExplainOptions {
    pub analyze: bool,
    /// The work done for hidden rows would tell how many of them meet a condition, so none is shown.
    pub hides_rows: bool,
    costs: bool,
    shows_constants: bool,
    summary: bool,
    timing: bool,
    format: Format,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Format {
    Text,
    Json,
    Yaml,
    Xml,
}

/// By the address of each node.
#[derive(Default)]
pub struct Profile(FxHashMap<usize, Counts>);

#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Counts {
    /// Of a gather: how many have made its rows.
    pub workers: usize,
    pub loops: u64,
    pub rows: u64,
    pub pushed_down: bool,
    pub writers: usize,
    /// Over all loops, and with the inputs: until the first row, and in all.
    pub startup: Duration,
    pub total: Duration,
    /// Whether the present loop has yet to give a row.
    pub is_starting: bool,
    /// When it was asked for the row that it is working on.
    #[serde(skip)]
    pub asked: Option<Instant>,
}

impl Counts {
    /// Takes in a worker's.
    pub fn add(&mut self, other: Counts) {
        (self.loops, self.rows) = (self.loops + other.loops, self.rows + other.rows);
        (self.startup, self.total) = (self.startup + other.startup, self.total + other.total);
    }

    pub fn note_answer(&mut self, is_row: bool) {
        let taken = self.asked.take().map_or(Duration::ZERO, |asked| asked.elapsed());
        (self.rows, self.total) = (self.rows + u64::from(is_row), self.total + taken);
        if std::mem::take(&mut self.is_starting) {
            self.startup += taken;
        }
    }

    /// For each loop, as PostgreSQL gives them.
    fn milliseconds(&self) -> [f64; 2] {
        [self.startup, self.total].map(|time| time.as_secs_f64() * 1e3 / self.loops.max(1) as f64)
    }
}

impl Profile {
    pub fn of(&mut self, node: &Node) -> &mut Counts {
        self.0.entry(std::ptr::from_ref(node).addr()).or_default()
    }
}

impl ExplainOptions {
    pub fn read(options: &[ast::Node]) -> Result<ExplainOptions> {
        let mut read = ExplainOptions {
            analyze: false,
            hides_rows: false,
            costs: true,
            shows_constants: true,
            summary: true,
            timing: true,
            format: Format::Text,
        };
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
                "timing" => read.timing = is_on()?,
                "verbose" | "buffers" | "settings" | "wal" => _ = is_on()?,
                "format" => {
                    read.format = match word.as_str() {
                        "text" => Format::Text,
                        "json" => Format::Json,
                        "yaml" => Format::Yaml,
                        "xml" => Format::Xml,
                        _ => bail!(
                            INVALID_PARAMETER_VALUE,
                            "unrecognized value for EXPLAIN option \"format\": \"{word}\""
                        ),
                    }
                }
                newer @ ("generic_plan" | "memory" | "serialize") => {
                    bail!(FEATURE_NOT_SUPPORTED, "the EXPLAIN option {newer} is not supported")
                }
                other => bail!(SYNTAX_ERROR, "unrecognized EXPLAIN option \"{other}\""),
            }
        }
        Ok(read)
    }

    pub fn column(&self) -> OutputColumn {
        let data_type = if self.format == Format::Json { Type::Json } else { Type::Text };
        OutputColumn {
            name: "QUERY PLAN".into(),
            data_type,
            origin: None,
            domain: None,
            collation: None,
            has_two_collations: false,
        }
    }
}

pub async fn explain(
    program: &Program,
    options: &ExplainOptions,
    parameters: &[Value],
    view: Option<View>,
    host: &mut dyn Host,
) -> Result<Vec<Value>> {
    let (mut profile, mut totals, mut summary) = (None, None, Vec::new());
    if options.analyze {
        // A write that is only assumed would cost nothing until the commit.
        host.transaction().observe(tidepool_txn::Source::Anything).await?;
        let now = |host: &dyn Host| host.context().clock.map_or(0, |clock| clock());
        let (started, before) = (now(host), host.transaction().cost());
        let hiding_runs = host.runs_over_hidden_rows();
        let mut operators = Operators::new(program, host);
        operators.run.parameters = parameters.to_vec();
        operators.run.shares_view = view.is_some();
        operators.run.profile = Some(Profile::default());
        operators.begin(view.unwrap_or_else(|| host.transaction().view()), host).await?;
        let _current = operators.run.view().make_current();
        operators.drive(host, |_, _| Ok(true)).await?;
        operators.run.finish_writes(host).await?;
        let after = host.transaction().cost();
        profile = operators.run.profile.take();
        totals = profile.take_if(|_| options.hides_rows).map(|mut it| *it.of(&program.root));
        if options.summary && !options.hides_rows && hiding_runs == host.runs_over_hidden_rows() {
            summary = vec![
                ("Local Hits", (after.local_hits - before.local_hits).to_string(), ""),
                (
                    "Remote Operations",
                    (after.remote_operations - before.remote_operations).to_string(),
                    "",
                ),
                ("Page Transfers", (after.page_transfers - before.page_transfers).to_string(), ""),
                ("Store Reads", (after.store_reads - before.store_reads).to_string(), ""),
                ("Round Trips", (after.round_trips - before.round_trips).to_string(), ""),
                (
                    "Contended Locks",
                    (after.contended_locks - before.contended_locks).to_string(),
                    "",
                ),
                (
                    "Waiting Time",
                    format!("{:.3}", (after.waited - before.waited).as_secs_f64() * 1000.0),
                    " ms",
                ),
            ];
        }
        if options.summary {
            let milliseconds = (now(host) - started) as f64 / 1000.0;
            summary.push(("Execution Time", format!("{milliseconds:.3}"), " ms"));
        }
    } else {
        program.check_unfit_partitions(parameters, host)?;
    }
    let mut printer =
        Printer { program, options, context: host.context(), profile, shown: BTreeSet::new() };
    let mut plan = printer.step(&program.root);
    plan.counts = plan.counts.or(totals);
    if options.format != Format::Text {
        let figures = summary.into_iter().map(|(label, figure, _)| (label, Field::Number(figure)));
        let query =
            Fields([("Plan", Field::One(plan.fields()))].into_iter().chain(figures).collect());
        return Ok(vec![match options.format {
            Format::Json => Value::Json(format!("[{}]", query.to_json()).into()),
            Format::Yaml => query.to_yaml().join("\n").into(),
            _ => format!(
                "<explain xmlns=\"http://www.postgresql.org/2009/explain\">\n{}</explain>",
                query.to_xml("Query")
            )
            .into(),
        }]);
    }
    let mut lines = Vec::new();
    plan.write(0, &mut lines);
    lines.extend(summary.iter().map(|(label, figure, unit)| format!("{label}: {figure}{unit}")));
    Ok(lines.into_iter().map(Value::from).collect())
}

/// For a log, which must have no one's values.
pub fn outline(program: &Program) -> String {
    const MOST_LINES: usize = 200;
    let defaults = ExplainOptions::read(&[]).expect("there is no option to be wrong");
    let (options, context) =
        (&ExplainOptions { shows_constants: false, ..defaults }, &Context::default());
    let mut printer = Printer { program, options, context, profile: None, shown: BTreeSet::new() };
    let mut lines = Vec::new();
    with_room(|| printer.step(&program.root).write(0, &mut lines));
    lines.truncate(MOST_LINES);
    lines.join("\n")
}

/// One operator, in words.
struct Step {
    title: String,
    details: Vec<(&'static str, String)>,
    estimate: Option<Estimate>,
    counts: Option<Counts>,
    is_timed: bool,
    /// Each with a heading, if it is a CTE or a subquery.
    below: Vec<(Option<String>, Step)>,
}

impl Step {
    fn write(&self, indent: usize, lines: &mut Vec<String>) {
        let mut line =
            format!("{:indent$}{}{}", "", if indent > 0 { "->  " } else { "" }, self.title);
        if let Some(Estimate { cost, rows, .. }) = self.estimate {
            line += &format!("  (cost={cost:.0} rows={rows:.0})");
        }
        line += &match self.counts {
            None => String::new(),
            Some(Counts { pushed_down: true, .. }) => {
                " (aggregated at the pages' owners)".to_owned()
            }
            Some(Counts { loops: 0, .. }) => " (never executed)".to_owned(),
            Some(counts @ Counts { loops, rows, .. }) => {
                let [startup, total] = counts.milliseconds();
                let time = self.is_timed.then(|| format!("time={startup:.3}..{total:.3} "));
                let (time, rows) = (time.unwrap_or_default(), rows.div_ceil(loops));
                format!(" (actual {time}rows={rows} loops={loops})")
            }
        };
        lines.push(line);
        let inner = if indent > 0 { indent + 6 } else { 2 };
        lines.extend(
            self.details.iter().map(|(label, text)| format!("{:inner$}{label}: {text}", "")),
        );
        for (heading, step) in &self.below {
            lines.extend(heading.iter().map(|heading| format!("{:inner$}{heading}", "")));
            with_room(|| step.write(if heading.is_some() { inner + 2 } else { inner }, lines));
        }
    }

    /// With the members that tools look for in PostgreSQL's plans.
    fn fields(&self) -> Fields {
        let (rest, relation) = self.title.split_once(" on ").unwrap_or((&self.title, ""));
        let (kind, index) = rest.split_once(" using ").unwrap_or((rest, ""));
        let (relation, alias) = relation.split_once(' ').unwrap_or((relation, relation));
        let names = [
            ("Node Type", kind),
            ("Index Name", index),
            ("Relation Name", relation),
            ("Alias", alias),
        ];
        let texts = names.into_iter().chain(self.details.iter().map(|it| (it.0, it.1.as_str())));
        let texts = texts
            .filter(|it| !it.1.is_empty())
            .map(|(label, text)| (label, Field::Text(text.to_owned())));
        let mut members = Vec::new();
        if let Some(Estimate { cost, rows, .. }) = self.estimate {
            members.extend([
                ("Total Cost", format!("{:.2}", cost.min(f64::MAX))),
                ("Plan Rows", format!("{:.0}", rows.min(f64::MAX))),
            ]);
        }
        if let Some(counts) = self.counts.filter(|_| self.is_timed) {
            let times = counts.milliseconds().map(|time| format!("{time:.3}"));
            members.extend(["Actual Startup Time", "Actual Total Time"].into_iter().zip(times));
        }
        if let Some(Counts { loops, rows, .. }) = self.counts {
            members.extend([
                ("Actual Rows", rows.div_ceil(loops.max(1)).to_string()),
                ("Actual Loops", loops.to_string()),
            ]);
        }
        let numbers = members.into_iter().map(|(label, number)| (label, Field::Number(number)));
        let plans: Vec<_> =
            self.below.iter().map(|(_, step)| with_room(|| step.fields())).collect();
        let plans = (!plans.is_empty()).then_some(("Plans", Field::List(plans)));
        Fields(texts.chain(numbers).chain(plans).collect())
    }
}

struct Printer<'a> {
    program: &'a Program,
    options: &'a ExplainOptions,
    context: &'a Context,
    profile: Option<Profile>,
    /// The subqueries that have been printed.
    shown: BTreeSet<usize>,
}

impl Printer<'_> {
    fn step(&mut self, mut node: &Node) -> Step {
        // As in PostgreSQL, computing columns is not a step of its own.
        let mut subqueries = Vec::new();
        loop {
            node.kind.each_expr(&mut |expr| {
                expr.for_each(&mut |part| subqueries.extend(part.subquery()))
            });
            let Kind::Project(_) = node.kind else { break };
            node = &node.inputs[0];
        }
        let (program, mut below) = (self.program, Vec::new());
        for id in if let Kind::With { ids, .. } = &node.kind { &ids[..] } else { &[] } {
            let cte = &program.ctes[*id];
            below.push((Some(format!("CTE {}", cte.name)), with_room(|| self.step(&cte.node))));
        }
        let launched = self.profile.as_mut().map(|profile| profile.of(node).workers);
        match &node.kind {
            Kind::Gather(gather) if launched != Some(0) => below = self.fragment(&gather.fragment),
            _ => {
                below.extend(node.inputs.iter().map(|input| (None, with_room(|| self.step(input)))))
            }
        }
        for id in subqueries {
            if self.shown.insert(id) {
                below.push((
                    Some(format!("SubPlan {}", id + 1)),
                    with_room(|| self.step(&program.subqueries[id].node)),
                ));
            }
        }
        let (title, mut details) = self.describe(node);
        if let (Kind::Gather(_), Some(count)) = (&node.kind, launched) {
            details.push(("Workers Launched", count.to_string()));
        }
        details.retain(|detail| !detail.1.is_empty());
        let counts = self.profile.as_mut().map(|profile| *profile.of(node));
        details.extend(
            counts
                .filter(|it| it.writers > 0)
                .map(|it| ("Writers Launched", it.writers.to_string())),
        );
        Step {
            title,
            details,
            estimate: self.options.costs.then_some(node.estimate),
            counts,
            is_timed: self.options.timing,
            below,
        }
    }

    fn fragment(&mut self, program: &Program) -> Vec<(Option<String>, Step)> {
        let (profile, shown) = (self.profile.take(), BTreeSet::new());
        let (mut printer, mut steps) = (Printer { program, profile, shown, ..*self }, Vec::new());
        for cte in program.ctes.iter().filter(|cte| cte.readers > 0) {
            steps.push((Some(format!("CTE {}", cte.name)), printer.step(&cte.node)));
        }
        steps.push((None, printer.step(&program.root.inputs[0])));
        self.profile = printer.profile;
        steps
    }

    fn describe(&self, node: &Node) -> (String, Vec<(&'static str, String)>) {
        let (title, details) = match &node.kind {
            Kind::Scan(scan) => return self.describe_scan(scan),
            Kind::Join(join) => {
                let (method, keys) = match &join.method {
                    JoinMethod::Nested if node.read_ahead.is_empty() => ("Nested Loop", &[][..]),
                    JoinMethod::Lookup => ("Batched Lookup", &[][..]),
                    JoinMethod::Nested => ("Batched Range", &[][..]),
                    JoinMethod::Hash { keys, filters_left: true, .. } => {
                        ("Filtering Hash", &keys[..])
                    }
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
                    Computed::Virtual(table, _) => &table.name,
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
                let is_increment = match &modify.action {
                    Action::Insert { conflict: Some(conflict), .. } => {
                        Counter::find(node, conflict, &modify.layout, &conflict.arbiters).is_some()
                    }
                    _ => Shortcut::find(self.program).is_some(),
                };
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
                match aggregate.phase {
                    Phase::Whole => "Aggregate",
                    Phase::Partial(_) => "Partial Aggregate",
                    Phase::Final(_) => "Finalize Aggregate",
                },
                Some(("Group Key", self.list(aggregate.keys.iter().map(|it| &it.1), ", "))),
            ),
            Kind::Window(_) => ("WindowAgg", None),
            Kind::Sort { keys, keep } => (
                if keep.is_empty() { "Sort" } else { "Top-N Sort" },
                Some(("Sort Key", self.sort_keys(keys))),
            ),
            Kind::Distinct(_) => ("Unique", None),
            Kind::Limit { .. } => ("Limit", None),
            Kind::FirstGroups { .. } => ("Limit of Groups", None),
            Kind::Partitions(scan) if !scan.order.is_empty() => ("Merge Append", None),
            Kind::Append | Kind::Partitions(_) => ("Append", None),
            Kind::Repeated(_) => ("Scan, or Hash if Repeated", None),
            Kind::SetOperation { intersect: true, .. } => ("Intersect", None),
            Kind::SetOperation { .. } => ("Except", None),
            Kind::Recursive { .. } => ("Recursive Union", None),
            Kind::With { .. } => ("With", None),
            Kind::Barrier | Kind::Presorted(_) => ("Barrier", None),
            Kind::Fallback { .. } => ("First to Finish", None),
            Kind::Solo => ("First Worker Only", None),
            Kind::Gather(gather) => {
                let is_merge = matches!(&gather.fragment.root.kind, Kind::Exchange(it) if !it.order.is_empty());
                let planned = Some(("Workers Planned", gather.workers.to_string()));
                (if is_merge { "Gather Merge" } else { "Gather" }, planned)
            }
            Kind::Exchange(exchange) => {
                let (title, keys) = match &exchange.route {
                    Route::Hash(keys) => ("Redistribute", &keys[..]),
                    Route::InTurn => ("Redistribute", &[][..]),
                    Route::Everyone => ("Broadcast", &[][..]),
                    Route::First | Route::Leader => ("Collect", &[][..]),
                };
                let details = vec![
                    ("Hash Key", self.list(keys, ", ")),
                    ("Merge Key", self.sort_keys(&exchange.order)),
                    ("Filter Key", self.list(exchange.filters.iter().map(|it| &it.key), ", ")),
                ];
                return (title.to_owned(), details);
            }
            Kind::Lock(lock) if lock.only_row.is_some() => ("LockRows by Key", None),
            Kind::Lock(_) => ("LockRows", None),
        };
        (title.to_owned(), details.into_iter().collect())
    }

    fn keys(&self, access: &crate::node::Access) -> String {
        if access.skips {
            return "under each value of the first column".to_owned();
        } else if !access.choices.is_empty() {
            let choices = access.choices.iter().map(|choice| format!("({})", self.keys(choice)));
            return choices.collect::<Vec<_>>().join(" OR ");
        }
        let mut bounds: Vec<String> = (access.equal.iter())
            .map(|term| match term {
                KeyTerm::Value(value) => format!("= {}", self.expr(value)),
                KeyTerm::Null => "IS NULL".to_owned(),
                KeyTerm::AnyOf(array) => format!("= ANY ({})", self.expr(array)),
                KeyTerm::AnyOfSubquery { id, .. } => format!("= ANY (SubPlan {})", id + 1),
            })
            .collect();
        for (sign, bound) in [(">", &access.lower), ("<", &access.upper)] {
            let show = |(value, inclusive): &(Expr, bool)| {
                format!("{sign}{} {}", if *inclusive { "=" } else { "" }, self.expr(value))
            };
            bounds.extend(bound.as_ref().map(show));
        }
        bounds.extend(access.like.iter().map(|pattern| format!("LIKE {}", self.expr(pattern))));
        bounds.extend(
            access.searches.iter().map(|it| format!("{} {}", it.operator, self.expr(&it.value))),
        );
        bounds.join(", ")
    }

    fn describe_scan(&self, scan: &Scan) -> (String, Vec<(&'static str, String)>) {
        let (table, access) = (&scan.of.table, &scan.access);
        let only =
            if access.index.is_some_and(|index| scan.is_covered_by(index)) { " Only" } else { "" };
        let index = match access.index.or(access.searches.first().and_then(|search| search.index)) {
            Some(index) => Some(&table.indexes[index].name),
            None if !access.is_keyed() && !access.reverse => None,
            None => table.primary_key.as_ref().map(|key| &key.name),
        };
        let backward = if access.reverse { " Backward" } else { "" };
        let method = index.map_or("Seq Scan".to_owned(), |name| {
            format!("Index{only} Scan{backward} using {name}")
        });
        let alias =
            if scan.alias == table.name { String::new() } else { format!(" {}", scan.alias) };
        let details =
            vec![("Key", self.keys(access)), ("Filter", self.list(&scan.filter, " AND "))];
        let shared = if scan.share.is_some() { "Parallel " } else { "" };
        (format!("{shared}{method} on {}{alias}", table.name), details)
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
            Expr::Constant(_) if !self.options.shows_constants => return "?".to_owned(),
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
        with_room(|| match (operation, &arguments[..]) {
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
        Operation::Deferred(Deferred::Sequence(name, _)) => name,
        Operation::Deferred(Deferred::Fold(fold)) => &fold.name,
        Operation::Narrow(to, _) => return format!("{to}_bound"),
        other => return format!("{other:?}").to_uppercase(),
    };
    name.to_owned()
}
