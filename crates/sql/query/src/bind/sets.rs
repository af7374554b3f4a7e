//! Queries made of other queries: VALUES, set operations and WITH.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, SetOperation};
use tidepool_types::{Result, SqlError, Text, Type, bail, common_type, sql_error};

use super::coerce::require_comparable;
use super::scope::{Column, Item, Level};
use super::select::Output;
use super::syntax::{self, each, inner, required};
use super::{Binder, Clause, Derivation, Query};
use crate::expr::{Expr, Slot};
use crate::node::{Cte, Kind, Node};

#[derive(Clone)]
pub struct NamedCte {
    name: Text,
    /// Or else why it can't be read here.
    state: Result<Readable>,
    /// If it is NOT MATERIALIZED, each reader gets a copy of this.
    repeated: Option<std::rc::Rc<ast::CommonTableExpr>>,
}

#[derive(Clone)]
struct Readable {
    id: usize,
    columns: Vec<Column>,
    outer: Vec<Slot>,
}

impl Binder<'_> {
    pub(super) fn values(&mut self, select: &ast::SelectStmt) -> Result<Query> {
        if !select.locking_clause.is_empty() {
            bail!(FEATURE_NOT_SUPPORTED, "FOR UPDATE cannot be applied to VALUES");
        }
        let mut by_column: Vec<Vec<_>> = Vec::new();
        let mut domains = Vec::new();
        for (index, row) in select.values_lists.iter().enumerate() {
            let items = syntax::list_items(inner(row)?)?;
            let row = self.in_clause(Clause::Plain("VALUES"), |binder| binder.row_items(items))?;
            // A star makes several values of one item.
            let domain_at = |at: usize| {
                self.domain_of_node(
                    items.get(at).filter(|_| items.len() == row.len())?.node.as_ref()?,
                )
            };
            if index == 0 {
                by_column.resize(row.len(), Vec::new());
                domains.extend((0..row.len()).map(domain_at));
            } else if row.len() != by_column.len() {
                bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
            }
            for (at, shared) in domains.iter_mut().enumerate() {
                *shared = shared.filter(|it| domain_at(at) == Some(*it));
            }
            by_column.iter_mut().zip(row).for_each(|(column, value)| column.push(value));
        }
        let mut rows = vec![Vec::new(); select.values_lists.len()];
        let mut columns = Vec::new();
        for (values, domain) in by_column.into_iter().zip(domains) {
            let collation = values
                .iter()
                .map(|value| value.collation)
                .try_fold(Derivation::Default, Derivation::merged)?;
            let (values, common) = self.unify("VALUES", values)?;
            rows.iter_mut().zip(values).for_each(|(row, value)| row.push(value));
            let mut column = self.new_column(&format!("column{}", columns.len() + 1), common);
            (column.value.collation, column.domain) = (collation, domain);
            columns.push(column);
        }
        let node = Kind::Values { rows, outputs: slots_of(&columns) }.over([]);
        self.sort_and_limit(select, Query { node, columns }, true)
    }

    pub(super) fn new_column(&mut self, name: &str, data_type: Type) -> Column {
        Column::new(name, Expr::Slot(self.new_slot(name)).typed(data_type))
    }

    fn sort_and_limit(
        &mut self,
        select: &ast::SelectStmt,
        query: Query,
        by_any: bool,
    ) -> Result<Query> {
        self.add_item(Item::new("", query.columns.clone()))?;
        let mut output = Output::new(query.columns);
        self.in_clause(Clause::Plain("ORDER BY"), |it| {
            it.order_by(&select.sort_clause, &mut output)
        })?;
        if output.has_hidden_keys() && !by_any {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "invalid UNION/INTERSECT/EXCEPT ORDER BY clause"
            )
            .with_detail("Only result column names can be used, not expressions or functions."));
        }
        self.finish_query(select, query.node, output, None)
    }

    pub(super) fn set_operation(&mut self, select: &ast::SelectStmt) -> Result<Query> {
        self.refuse_locking("UNION/INTERSECT/EXCEPT")?;
        let (left, right) = arms(select)?;
        let (left, right) = (self.query(left, None)?, self.query(right, None)?);
        let combined = self.combine(select, left, right)?;
        self.sort_and_limit(select, combined, false)
    }

    fn combine(&mut self, select: &ast::SelectStmt, left: Query, right: Query) -> Result<Query> {
        let types = common_types(select, &left, &right)?;
        let collations = common_collations(&left, &right)?;
        let compares = !select.all || select.op() != SetOperation::SetopUnion;
        if compares && collations.contains(&Derivation::Indeterminate) {
            bail!(COLLATION_MISMATCH, "collation mismatch between implicit collations");
        }
        let domains = Vec::from_iter(
            left.columns
                .iter()
                .zip(&right.columns)
                .map(|(left, right)| self.shared_domain(left, right)),
        );
        // A chain of UNIONs becomes one node, so that it is no deeper for being long.
        let extends = select.op() == SetOperation::SetopUnion
            && select.larg.as_deref().is_some_and(|it| is_bare_union(it) && it.all == select.all)
            && left.columns.iter().map(|column| &column.value.data_type).eq(&types);
        let (mut columns, mut inputs) = if extends {
            let mut node = left.node;
            let append = if select.all { node } else { node.inputs.remove(0) };
            (left.columns, append.inputs)
        } else {
            let names = left.columns.iter().map(|column| &column.name);
            let columns: Vec<_> =
                names.zip(types).map(|(name, of)| self.new_column(name, of)).collect();
            let left = self.fill(left, &columns)?;
            (columns, vec![left])
        };
        inputs.push(self.fill(right, &columns)?);
        columns.iter_mut().zip(collations).for_each(|(column, it)| column.value.collation = it);
        columns.iter_mut().zip(domains).for_each(|(column, it)| column.domain = it);
        let (all, slots) = (select.all, slots_of(&columns));
        let node = match select.op() {
            SetOperation::SetopUnion if all => Kind::Append.over(inputs),
            SetOperation::SetopUnion => self.deduplicated(Kind::Append.over(inputs), &mut columns),
            other => {
                let intersect = other == SetOperation::SetopIntersect;
                Kind::SetOperation { intersect, all, columns: slots }.over(inputs)
            }
        };
        Ok(Query { node, columns })
    }

    /// Makes an arm of a set operation put its rows in the slots that all arms share.
    fn fill(&mut self, arm: Query, columns: &[Column]) -> Result<Node> {
        let mut projection = Vec::new();
        for ((own, shared), slot) in arm.columns.into_iter().zip(columns).zip(slots_of(columns)) {
            projection.push((slot, self.coerce(own.value, &shared.value.data_type)?));
        }
        Ok(arm.node.projected(projection))
    }

    /// Binds a statement in a level of its own, in which the clause's queries have their names.
    pub(super) fn with(
        &mut self,
        clause: Option<&ast::WithClause>,
        body: impl FnOnce(&mut Self) -> Result<Query>,
    ) -> Result<Query> {
        self.in_level(|binder| {
            binder.level().kept_calls = Some(Vec::new());
            let Query { node, columns } = binder.with_in_level(clause, body)?;
            let kept = binder.level().kept_calls.take().unwrap_or_default();
            Ok(Query { node: if kept.is_empty() { node } else { with_calls(kept, node) }, columns })
        })
    }

    fn with_in_level(
        &mut self,
        clause: Option<&ast::WithClause>,
        body: impl FnOnce(&mut Self) -> Result<Query>,
    ) -> Result<Query> {
        let Some(clause) = clause else { return body(self) };
        let definitions: Vec<_> = each!(clause.ctes, CommonTableExpr).collect();
        for (index, definition) in definitions.iter().enumerate() {
            tidepool_types::check_interrupt()?;
            let name = &definition.ctename;
            if definitions[..index].iter().any(|earlier| earlier.ctename == *name) {
                bail!(DUPLICATE_ALIAS, "WITH query name \"{name}\" specified more than once");
            }
            if clause.recursive {
                self.name_cte(name, Err(SqlError::unsupported("reading a later WITH query")));
            }
        }
        let ids = definitions.iter().map(|definition| self.cte(definition, clause.recursive));
        let ids = ids.collect::<Result<Vec<_>>>()?;
        let is_volatile = ids.iter().any(|&id| self.ctes[id].node.is_volatile());
        let Query { node, columns } = body(self)?;
        Ok(Query { node: Kind::With { ids, is_volatile }.over([node]), columns })
    }

    fn name_cte(&mut self, name: &str, state: Result<Readable>) {
        let ctes = &mut self.level().ctes;
        ctes.retain(|known| known.name != name);
        ctes.push(NamedCte { name: name.into(), state, repeated: None });
    }

    fn cte(&mut self, definition: &ast::CommonTableExpr, recursive: bool) -> Result<usize> {
        let (name, statement) = (&definition.ctename, required(&definition.ctequery)?);
        if definition.search_clause.is_some() || definition.cycle_clause.is_some() {
            return Err(SqlError::unsupported("a SEARCH or CYCLE clause"));
        }
        let writes = !matches!(statement, NodeEnum::SelectStmt(_));
        if writes && self.levels.len() > 1 {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "WITH clause containing a data-modifying statement must be at the top level"
            );
        }
        if recursive {
            let error = sql_error!(
                INVALID_RECURSION,
                "recursive query \"{name}\" does not have the form non-recursive-term UNION [ALL] recursive-term"
            );
            self.name_cte(name, Err(error));
        }
        let mut query = match statement {
            NodeEnum::SelectStmt(select) if recursive && is_bare_union(select) => {
                self.recursive_union(definition, select)?
            }
            NodeEnum::SelectStmt(select)
                if recursive && select.op() == SetOperation::SetopUnion =>
            {
                let feature = "ORDER BY, LIMIT or WITH in a recursive query";
                self.name_cte(name, Err(SqlError::unsupported(feature)));
                self.query(select, None)?
            }
            other => self.statement(other)?.1,
        };
        let outputs = self.finish_columns(&mut query)?;
        let Query { node, columns } = query;
        let (id, outer) = (self.ctes.len(), Vec::from_iter(node.outer_slots()));
        let correlated = !outer.is_empty();
        let state = if writes && columns.is_empty() {
            Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "WITH query \"{name}\" does not have a RETURNING clause"
            ))
        } else {
            Ok(Readable { id, columns: renamed(definition, columns)?, outer })
        };
        self.name_cte(name, state);
        let may_inline = definition.ctematerialized() != ast::CteMaterialize::Always
            && !matches!(node.kind, Kind::Recursive { .. })
            && !node.is_volatile()
            && !node.must_run();
        if definition.ctematerialized() == ast::CteMaterialize::Never
            && may_inline
            && !recursive
            && !self.is_shallow()
            && !correlated
            && let Some(named) = self.level().ctes.last_mut()
        {
            named.repeated = Some(definition.clone().into());
        }
        self.ctes.push(Cte {
            name: name.into(),
            node,
            outputs,
            readers: 0,
            may_inline,
            correlated,
            writes,
        });
        Ok(id)
    }

    /// A UNION under WITH RECURSIVE, which may yet turn out not to read itself.
    fn recursive_union(
        &mut self,
        definition: &ast::CommonTableExpr,
        select: &ast::SelectStmt,
    ) -> Result<Query> {
        let (name, (left, right)) = (&definition.ctename, arms(select)?);
        let mut seed = self.query(left, None)?;
        self.finish_columns(&mut seed)?;
        let (working, round) = (self.ctes.len(), self.new_slot("round"));
        self.ctes.push(Cte { name: name.into(), ..Cte::default() });
        let columns = renamed(definition, seed.columns.clone())?;
        self.name_cte(name, Ok(Readable { id: working, columns, outer: vec![round] }));
        let step = self.query(right, None)?;
        if self.ctes[working].readers == 0 {
            return self.combine(select, seed, step);
        }
        check_recursive_term(name, &step.node, working, self.ctes[working].readers)?;

        let types = common_types(select, &seed, &step)?;
        for (number, (own, overall)) in (1..).zip(seed.columns.iter().zip(&types)) {
            if tidepool_types::with_shared_domains(&own.value.data_type, overall).is_none() {
                let (own, overall) = (own.value.data_type.to_sql(), overall.to_sql());
                return Err(sql_error!(
                    DATATYPE_MISMATCH,
                    "recursive query \"{name}\" column {number} has type {own} in non-recursive term but type {overall} overall"
                )
                .with_hint("Cast the output of the non-recursive term to the correct type."));
            }
        }
        let collations = common_collations(&seed, &step)?;
        for (number, (own, overall)) in (1..).zip(seed.columns.iter().zip(&collations)) {
            if own.value.collation.oid() != overall.oid() {
                bail!(
                    COLLATION_MISMATCH,
                    "recursive query \"{name}\" column {number} has another collation in its non-recursive term than overall"
                );
            }
        }
        let names = seed.columns.iter().map(|column| &column.name);
        let mut columns: Vec<_> =
            names.zip(types).map(|(name, of)| self.new_column(name, of)).collect();
        columns.iter_mut().zip(collations).for_each(|(column, it)| column.value.collation = it);
        for ((column, first), later) in columns.iter_mut().zip(&seed.columns).zip(&step.columns) {
            column.domain = self.shared_domain(first, later);
        }
        let inputs = [self.fill(seed, &columns)?, self.fill(step, &columns)?];
        let recursive =
            Kind::Recursive { working, round, all: select.all, columns: slots_of(&columns) };
        Ok(Query { node: recursive.over(inputs), columns })
    }

    /// Binds a CTE's query once more, with just the names in sight that it had the first time.
    fn copy_cte(&mut self, definition: &ast::CommonTableExpr) -> Result<Query> {
        let position_in =
            |level: &Level| level.ctes.iter().position(|it| it.name == definition.ctename);
        let mut levels = self.levels.iter().enumerate().rev();
        let (depth, position) = levels
            .find_map(|(depth, it)| Some((depth, position_in(it)?)))
            .ok_or_else(syntax::malformed)?;
        let (hidden, resolution) = (self.levels.split_off(depth), self.needs.resolution.clone());
        let ctes = hidden[0].ctes[..position].to_vec();
        self.levels.push(Level { ctes, depth: hidden[0].depth, ..Level::default() });
        let query = syntax::select_of(&definition.ctequery).and_then(|select| {
            let mut query = self.query(select, None)?;
            self.finish_columns(&mut query).map(|_| query)
        });
        self.levels.splice(depth.., hidden);
        self.needs.resolution = resolution;
        let Query { node, columns } = query?;
        // The reader's own level must be the one that shows them.
        let (mut columns, mut copies) = (renamed(definition, columns)?, Vec::new());
        columns.iter_mut().for_each(|column| _ = self.compute(column, &mut copies));
        Ok(Query { node: node.projected(copies), columns })
    }

    /// Has a volatile function in FROM run again only for a new row of a query that its arguments read.
    pub(super) fn kept_for_outer_rows(&mut self, name: &str, query: Query) -> Query {
        let outer = Vec::from_iter(query.node.outer_slots());
        let first = outer.iter().map(|it| self.slot_levels[it.0] + 1).max().unwrap_or(0);
        let (id, own) = (self.ctes.len(), self.levels.len() - 1);
        let between = self.levels.get_mut(first..own).unwrap_or_default();
        let may_repeat = between.iter().any(|it| !it.items.is_empty() || !it.ctes.is_empty());
        if !may_repeat || !query.node.is_volatile() {
            return query;
        }
        let correlated = !outer.is_empty();
        if correlated {
            let Some(kept) = &mut between[0].kept_calls else { return query };
            kept.push(id);
        }
        let Query { node, mut columns } = query;
        let (name, outputs) = (name.into(), slots_of(&columns));
        self.ctes.push(Cte { name, node, outputs, readers: 1, correlated, ..Cte::default() });
        for column in &mut columns {
            column.value.expr = Expr::Slot(self.new_slot(&column.name));
        }
        let node = Kind::ReadCte { id, outputs: slots_of(&columns), outer }.over([]);
        Query { node: if correlated { node } else { with_calls(vec![id], node) }, columns }
    }

    /// Reads the CTE of this name, if there is one.
    pub(super) fn read_cte(&mut self, name: &str) -> Result<Option<Query>> {
        let found = self.visible_levels().flat_map(|level| &level.ctes).find(|it| it.name == name);
        let Some(found) = found else { return Ok(None) };
        let Readable { id, mut columns, outer } = found.state.clone()?;
        if let Some(definition) = found.repeated.clone().filter(|_| self.ctes[id].readers > 0) {
            return self.copy_cte(&definition).map(Some);
        }
        self.ctes[id].readers += 1;
        for column in &mut columns {
            column.value.expr = Expr::Slot(self.new_slot(&column.name));
        }
        let node = Kind::ReadCte { id, outputs: slots_of(&columns), outer }.over([]);
        Ok(Some(Query { node, columns }))
    }
}

fn with_calls(ids: Vec<usize>, node: Node) -> Node {
    Kind::With { ids, is_volatile: true }.over([node])
}

/// Of columns that are all slots.
pub fn slots_of(columns: &[Column]) -> Vec<Slot> {
    columns.iter().filter_map(|column| column.value.expr.as_slot()).collect()
}

fn arms(select: &ast::SelectStmt) -> Result<(&ast::SelectStmt, &ast::SelectStmt)> {
    select.larg.as_deref().zip(select.rarg.as_deref()).ok_or_else(syntax::malformed)
}

fn is_bare_union(select: &ast::SelectStmt) -> bool {
    select.op() == SetOperation::SetopUnion && is_bare(select)
}

pub fn is_bare(select: &ast::SelectStmt) -> bool {
    select.with_clause.is_none()
        && select.sort_clause.is_empty()
        && select.locking_clause.is_empty()
        && select.limit_count.is_none()
        && select.limit_offset.is_none()
}

fn common_types(select: &ast::SelectStmt, left: &Query, right: &Query) -> Result<Vec<Type>> {
    let name = match select.op() {
        SetOperation::SetopUnion => "UNION",
        SetOperation::SetopIntersect => "INTERSECT",
        _ => "EXCEPT",
    };
    if left.columns.len() != right.columns.len() {
        bail!(SYNTAX_ERROR, "each {name} query must have the same number of columns");
    }
    let common = |(left, right): (&Column, &Column)| {
        let common = common_type(name, [&left.value.data_type, &right.value.data_type])?;
        if name != "UNION" || !select.all {
            require_comparable(&common, false)?;
        }
        Ok(common)
    };
    left.columns.iter().zip(&right.columns).map(common).collect()
}

fn renamed(definition: &ast::CommonTableExpr, columns: Vec<Column>) -> Result<Vec<Column>> {
    let alias = ast::Alias {
        aliasname: definition.ctename.clone(),
        colnames: definition.aliascolnames.clone(),
    };
    Ok(Item::new("", columns).aliased(Some(&alias))?.columns)
}

/// Each round sees only the last round's rows, which is the whole answer only for these forms.
fn check_recursive_term(name: &str, step: &Node, working: usize, readers: usize) -> Result<()> {
    use crate::node::JoinKind::{Full, Left};
    let reads = |node: &Node| {
        let mut found = false;
        node.for_each(&mut |it| {
            found |= matches!(it.kind, Kind::ReadCte { id, .. } if id == working)
        });
        found
    };
    let mut place = match readers {
        1 if reads(step) => None,
        1 => return Err(SqlError::unsupported("a recursive reference within a subquery or WITH")),
        _ => Some("more than once"),
    };
    step.for_each(&mut |node| {
        place = place.or(match &node.kind {
            Kind::Aggregate(it) if !it.calls.is_empty() && reads(node) => {
                Some("under an aggregate")
            }
            Kind::Join(join) if join.kind == Full && reads(node) => Some("within an outer join"),
            Kind::Join(join) if join.kind == Left && reads(&node.inputs[1]) => {
                Some("within an outer join")
            }
            _ => None,
        });
    });
    match place {
        Some(place) => {
            bail!(
                INVALID_RECURSION,
                "recursive reference to query \"{name}\" must not appear {place}"
            )
        }
        None => Ok(()),
    }
}

fn common_collations(left: &Query, right: &Query) -> Result<Vec<Derivation>> {
    let pairs = left.columns.iter().zip(&right.columns);
    pairs.map(|(left, right)| left.value.collation.merged(right.value.collation)).collect()
}
