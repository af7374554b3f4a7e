//! Adding columns, and changing their defaults and types.

use tidepool_base::planted;
use tidepool_catalog::{
    Check, Collation, Column, ColumnDefault, Index, IndexSource, ObjectId, Relation, Table,
};
use tidepool_query::ast::ConstrType;
use tidepool_query::{Expression, NodeEnum, Purpose, TableLayout, ast};
use tidepool_types::{
    Cast, CastContext, Category, Result, Type, Unchanged, Value, Volatility, bail,
    quote_identifier, sql_error,
};

use super::position_of;
use crate::bulk::Conversion;
use crate::context::Ddl;
use crate::drop::Part;
use crate::syntax::{constant_text, each, inner, refuse, required, strings};
use crate::trigger::pending_triggers;

const MAX_COLUMNS: usize = 1600;
const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"];

/// For a name that is no column of the table's own.
pub(crate) fn refuse_system_column(name: &str) -> Result<()> {
    refuse(SYSTEM_COLUMNS.contains(&name), format_args!("the system column {name} in this place"))
}

pub(crate) fn refuse_system_name(name: &str) -> Result<()> {
    if SYSTEM_COLUMNS.contains(&name) {
        bail!(DUPLICATE_COLUMN, "column name \"{name}\" conflicts with a system column name");
    }
    Ok(())
}

impl Ddl<'_> {
    /// Adds a column's name and type.
    pub(super) async fn declare_column(
        &mut self,
        id: ObjectId,
        written: &ast::ColumnDef,
    ) -> Result<()> {
        let type_name = required(&written.type_name)?;
        let (data_type, domain) = match serial_type(type_name)? {
            Some(data_type) => (data_type, None),
            None => self.resolve_type(type_name).await?,
        };
        if type_name.setof {
            bail!(
                INVALID_TABLE_DEFINITION,
                "column \"{}\" cannot be declared SETOF",
                written.colname
            );
        }
        check_column_type(&written.colname, &data_type)?;
        super::annotate::check_compression(&written.compression, &data_type)?;
        let collation = self.column_collation(written, &data_type, domain).await?;
        let (table, _) = self.append_column(
            id,
            Column { domain, collation, ..Column::new(written.colname.clone(), data_type) },
        )?;
        self.session.put(table);
        Ok(())
    }

    async fn column_collation(
        &self,
        written: &ast::ColumnDef,
        of: &Type,
        domain: Option<ObjectId>,
    ) -> Result<Option<Collation>> {
        let inherited = domain.and_then(|id| self.catalog().domain(id)?.collation);
        Ok(self.collation_of(&written.coll_clause, of).await?.or(inherited))
    }

    pub(super) fn append_column(&self, id: ObjectId, column: Column) -> Result<(Table, u16)> {
        let mut table = Table::clone(&*self.table(id)?);
        let name = &column.name;
        if table.column_named(name).is_some() {
            bail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
        }
        refuse_system_name(name)?;
        if table.columns.len() == MAX_COLUMNS {
            bail!(TOO_MANY_COLUMNS, "tables can have at most {MAX_COLUMNS} columns");
        }
        self.require_usage(&column.data_type, column.domain)?;
        table.columns.push(column);
        let position = table.columns.len() as u16 - 1;
        Ok((table, position))
    }

    /// Gives a declared column its default and its NOT NULL, without a look at the rows.
    pub(super) async fn define_column(
        &mut self,
        id: ObjectId,
        written: &ast::ColumnDef,
    ) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        let position = position_of(&table, &written.colname)?;
        let place = format!("column \"{}\" of table \"{}\"", written.colname, table.name);
        let mut defaults = Vec::new();
        let mut nullabilities = Vec::new();
        // A partition's column has no type of its own, and adds to what it has from its parent.
        if written.type_name.as_ref().map(serial_type).transpose()?.flatten().is_some() {
            defaults.push(ColumnDefault::Sequence(
                self.create_owned_sequence(&table, position, &[]).await?,
            ));
            nullabilities.push(true);
        }
        for constraint in each!(written.constraints, Constraint) {
            let expression = inner(&constraint.raw_expr);
            match constraint.contype() {
                ConstrType::ConstrNull => nullabilities.push(false),
                ConstrType::ConstrNotnull => nullabilities.push(true),
                ConstrType::ConstrDefault => {
                    defaults
                        .extend(self.default_from(&table, position, required(&expression)?).await?);
                }
                ConstrType::ConstrIdentity => {
                    defaults.push(self.identity_from(&table, position, constraint).await?);
                    nullabilities.push(true);
                }
                ConstrType::ConstrGenerated => {
                    table.columns[usize::from(position)].is_virtual =
                        constraint.generated_kind == "v" || self.was_dumped_as_virtual(constraint);
                    defaults.push(
                        self.generation_from(&table, position, required(&expression)?).await?,
                    );
                }
                _ => {}
            }
        }
        if defaults.len() > 1 {
            bail!(SYNTAX_ERROR, "multiple default values specified for {place}");
        }
        if nullabilities.contains(&true) && nullabilities.contains(&false) {
            bail!(SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations for {place}");
        }
        let column = &mut table.columns[usize::from(position)];
        column.default = defaults.pop().or(column.default.take());
        column.not_null |= nullabilities.contains(&true);
        self.check_generation(&table)?;
        self.session.put(table);
        Ok(())
    }

    pub(super) async fn default_from(
        &self,
        table: &Table,
        position: u16,
        node: &NodeEnum,
    ) -> Result<Option<ColumnDefault>> {
        let data_type = &table.column(position).data_type;
        let (default, text) =
            self.admit_expression(table, node, Purpose::Default, Some(data_type)).await?;
        let is_built_in = default.resolution().calls.is_empty();
        if let Some(name) =
            sequence_drawn_by(node).filter(|_| is_built_in && data_type.is_integer())
            && let Relation::Sequence(sequence) =
                self.catalog().resolve_relation_text(&self.path, &name)?
        {
            self.rely_on(&[sequence.id]).await?;
            return Ok(Some(ColumnDefault::Sequence(sequence.id)));
        }
        Ok((text.text != "NULL" || table.column(position).domain.is_some())
            .then_some(ColumnDefault::Expression(text)))
    }

    pub(super) async fn identity_from(
        &mut self,
        table: &Table,
        position: u16,
        constraint: &ast::Constraint,
    ) -> Result<ColumnDefault> {
        if !table.column(position).data_type.is_integer() || table.column(position).domain.is_some()
        {
            bail!(
                INVALID_PARAMETER_VALUE,
                "identity column type must be smallint, integer, or bigint"
            );
        }
        let sequence = self.create_owned_sequence(table, position, &constraint.options).await?;
        Ok(ColumnDefault::Identity { sequence, always: constraint.generated_when == "a" })
    }

    fn was_dumped_as_virtual(&self, generation: &ast::Constraint) -> bool {
        let clause =
            self.text.get(generation.location as usize..).and_then(|it| it.split_once('('));
        clause.is_some_and(|(_, expression)| expression.starts_with(Column::VIRTUAL_MARK))
    }

    async fn generation_from(
        &self,
        table: &Table,
        position: u16,
        node: &NodeEnum,
    ) -> Result<ColumnDefault> {
        let data_type = &table.column(position).data_type;
        let (_, text) =
            self.admit_expression(table, node, Purpose::Generated, Some(data_type)).await?;
        Ok(ColumnDefault::Generated(text))
    }

    fn check_generation(&self, table: &Table) -> Result<()> {
        let generated = self.dependencies().generated_columns(table)?;
        let is_read = |position: &u16| generated.iter().any(|(_, reads)| reads.contains(position));
        match generated.iter().map(|column| column.0).find(is_read) {
            Some(position) => bail!(
                INVALID_OBJECT_DEFINITION,
                "cannot use generated column \"{}\" in column generation expression",
                table.column(position).name
            ),
            None => Ok(()),
        }
    }

    /// ALTER TABLE ADD COLUMN. Old rows stay as they are unless each needs a value of its own.
    pub(super) async fn add_column(
        &mut self,
        id: ObjectId,
        written: &ast::ColumnDef,
        is_excused: bool,
    ) -> Result<()> {
        let old = self.table(id)?;
        if old.column_named(&written.colname).is_some() {
            let (column, table) = (&written.colname, &old.name);
            let error = sql_error!(
                DUPLICATE_COLUMN,
                "column \"{column}\" of relation \"{table}\" already exists"
            );
            return self.fail_unless(is_excused, error);
        }
        self.declare_column(id, written).await?;
        self.define_column(id, written).await?;
        let mut table = Table::clone(&*self.table(id)?);
        let position = position_of(&table, &written.colname)?;
        let not_null = std::mem::take(&mut table.columns[usize::from(position)].not_null);
        if let Some(value) = self.common_value(&table, position).await? {
            let column = &mut table.columns[usize::from(position)];
            if column.default.is_some() || column.domain.is_some() {
                value.write_field(&mut column.missing);
            }
        }
        self.fill_new_column(&old, table).await?;
        if not_null {
            self.set_not_null(id, position).await?;
        }
        for constraint in constraints_of(written)? {
            self.add_constraint(id, &constraint).await?;
        }
        Ok(())
    }

    /// What a new column is in all old rows, unless each needs a value, or an error, of its own.
    async fn common_value(&mut self, table: &Table, position: u16) -> Result<Option<Value>> {
        let (catalog, column) = (self.catalog(), table.column(position));
        let domain = column.domain.and_then(|id| catalog.domain(id));
        let text = match &column.default {
            Some(ColumnDefault::Expression(text)) => Some((text, table.access.owner)),
            Some(_) => return Ok(None),
            None => domain.and_then(|it| Some((it.default.as_ref()?, it.access.owner))),
        };
        let mut value = Value::Null;
        if let Some((text, owner)) = text {
            let default = self.compile_to_run(table, text, Purpose::Default, &column.data_type)?;
            if default.volatility() == Volatility::Volatile {
                return Ok(None);
            }
            value = default.evaluate_for(owner, self.host).await?;
        }
        let Some(domain) = domain else { return Ok(Some(value)) };
        for check in &domain.checks {
            let test = self.compile(
                &domain.as_table(),
                &check.expression,
                Purpose::Check,
                Some(&Type::Bool),
            )?;
            // An empty table takes a default that its domain refuses.
            let outcome = test.evaluate_now(std::slice::from_ref(&value), self.host.context());
            if test.volatility() == Volatility::Volatile
                || !matches!(outcome, Ok(Some(Value::Bool(true) | Value::Null)))
            {
                return Ok(None);
            }
        }
        Ok((!domain.not_null || !value.is_null()).then_some(value))
    }

    /// Stores a definition that has one column more than `old`.
    pub async fn fill_new_column(&mut self, old: &Table, table: Table) -> Result<()> {
        let position = old.columns.len() as u16;
        let column = table.column(position);
        if column.missing.is_empty() && (column.default.is_some() || column.domain.is_some()) {
            return self.rewrite(old, table, Conversion::Default(position)).await;
        }
        self.unfilled.push((table.tree, position));
        self.session.put(table);
        Ok(())
    }

    pub async fn set_not_null(&mut self, id: ObjectId, position: u16) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        let is_known = table.column(position).not_null
            || self.value_in_all_rows(&table, position).is_some_and(|it| !it.is_null())
            || self.checks_rule_out_null(&table, position)?;
        if !is_known {
            self.audit_columns(&table, &[position]).await?;
            let mut rows = self.rows_of(&table);
            while let Some(values) = rows.next_combination(&[position]).await? {
                if values[usize::from(position)].is_null() {
                    return Err(crate::bulk::contains_nulls(&table, position));
                }
            }
        }
        table.columns[usize::from(position)].not_null = true;
        self.session.put(table);
        Ok(())
    }

    fn checks_rule_out_null(&self, table: &Table, position: u16) -> Result<bool> {
        let alone = Table { partition: None, partitioning: None, ..table.clone() };
        let layout = TableLayout::for_own_query(&self.trusted_environment(), &alone.into())?;
        Ok(layout.proves_not_null(position))
    }

    /// If the column is so new that no row can have a field for it yet.
    pub(super) fn value_in_all_rows(&self, table: &Table, position: u16) -> Option<Value> {
        let committed = self.session.cache().last_seen();
        let is_untouched = committed.table(table.id).is_some_and(|old| {
            usize::from(position) >= old.columns.len()
                && table.tree == old.tree
                && !self.transaction.has_touched(old.tree)
        });
        let is_new = is_untouched || self.unfilled.contains(&(table.tree, position));
        is_new.then(|| table.column(position).decode(None).ok())?
    }

    /// ALTER COLUMN TYPE, for all of a statement's columns at once. Each USING reads the row as it
    /// was in `original`, before the statement.
    /// Returns whether the columns' keys have changed. The caller checks the foreign keys.
    pub(super) async fn change_types(
        &mut self,
        original: &Table,
        changes: &[(&str, &ast::ColumnDef)],
    ) -> Result<bool> {
        let old = self.table(original.id)?;
        // Dropping the primary key has moved the rows, and left out the columns dropped with it.
        let source = if old.tree == original.tree { original } else { &old };
        let (mut table, mut conversions, mut kept) = (Table::clone(&old), Vec::new(), Vec::new());
        for &(name, written) in changes {
            let position = position_of(&old, name)?;
            let (data_type, domain) = self.resolve_type(required(&written.type_name)?).await?;
            check_column_type(name, &data_type)?;
            table.columns[usize::from(position)].collation =
                self.column_collation(written, &data_type, domain).await?;
            refuse(
                conversions.iter().any(|(other, _)| *other == position),
                "altering the type of a column twice",
            )?;
            self.refuse_if_type_matters(&old, position).await?;
            let using = inner(&written.raw_default);
            if let (Some(_), Some(ColumnDefault::Generated(_))) =
                (using, &old.column(position).default)
            {
                bail!(
                    INVALID_COLUMN_DEFINITION,
                    "cannot specify USING when altering type of generated column"
                );
            }
            let conversion = self.conversion(source, position, using, &data_type)?;
            let column = &mut table.columns[usize::from(position)];
            (column.data_type, column.domain) = (data_type, domain);
            kept.push((position, self.left_unchanged(&old, position, column, &conversion)));
            conversions.push((position, conversion));
        }
        for &(position, _) in &kept {
            self.retype_default(&table, position).await?;
            self.retype_indexes(&mut table, |index| index.reads.contains(&position))?;
            if table.key_columns().contains(&position) {
                super::index::check_key_type(&table.column(position).data_type)?;
            }
        }
        for check in &table.checks {
            self.compile(&table, &check.expression, Purpose::Check, Some(&Type::Bool))?;
        }
        let keeps = |wanted, columns: &[u16]| {
            kept.iter().all(|it| it.1 >= wanted || !columns.contains(&it.0))
        };
        if self.session.has_deferred_on(old.id, |column| !keeps(Unchanged::Key, &[column])) {
            return Err(pending_triggers("ALTER TABLE", &old.name));
        }
        let positions = Vec::from_iter(kept.iter().map(|it| it.0));
        let keeps_rows =
            keeps(Unchanged::Field, &positions) && keeps(Unchanged::Key, table.key_columns());
        let is_kept = |index: &Index| {
            let is_plain = index.texts().next().is_none() && !index.is_inverted();
            keeps_rows
                && keeps(if is_plain { Unchanged::Key } else { Unchanged::Meaning }, &index.reads)
        };
        let rebuilt =
            Vec::from_iter(table.indexes.iter().filter(|it| !is_kept(it)).map(|it| it.id));
        if keeps_rows {
            let is_in_doubt = |it: &&Check| it.validated && !keeps(Unchanged::Meaning, &it.reads);
            for check in table.checks.iter().filter(is_in_doubt) {
                self.validate_check(&table, check).await?;
            }
            self.build_again(table, &rebuilt).await?;
        } else {
            positions.iter().for_each(|&at| table.columns[usize::from(at)].missing.clear());
            self.rewrite(source, table, Conversion::Expressions(conversions)).await?;
        }
        let table = self.table(old.id)?;
        for index in table.indexes.iter().filter(|it| rebuilt.contains(&it.id)) {
            if index.deferrable.is_some() && !planted!(sql_duplicates_after_alter_type) {
                self.check_distinct(&table, index).await?;
            }
        }
        if rebuilt.iter().any(|&index| table.exclusion(index).is_some()) {
            self.check_exclusions(old.id).await?;
        }
        Ok(!keeps(Unchanged::Key, &positions))
    }

    /// What becomes of a column's stored values when it is made `new`.
    fn left_unchanged(
        &self,
        table: &Table,
        position: u16,
        new: &Column,
        conversion: &Expression,
    ) -> Unchanged {
        let (old, catalog) = (table.column(position), self.catalog());
        let domain =
            new.domain.filter(|_| new.domain != old.domain).and_then(|id| catalog.domain(id));
        let is_unchecked =
            domain.is_none_or(|it| it.checks.is_empty() && (old.not_null || !it.not_null));
        let Some(casts) = conversion.casts_of(position).filter(|_| is_unchecked) else {
            return Unchanged::Nothing;
        };
        // A cast that does nothing is left out, but what an expression does may still hang on the type.
        let is_text = |of: &Type| matches!(of, Type::Text | Type::Varchar(_));
        let [from, to] = [old, new].map(|it| it.data_type.element().unwrap_or(&it.data_type));
        let is_alike =
            (from.same_as(to) || is_text(from) && is_text(to)) && old.collation == new.collation;
        let each = casts.iter().map(|cast| cast.leaves_unchanged(self.host.context()));
        each.fold(if is_alike { Unchanged::Meaning } else { Unchanged::Key }, Ord::min)
    }

    async fn refuse_if_type_matters(&self, table: &Table, position: u16) -> Result<()> {
        let (own, column) = (self.dependencies(), Part::Column(table.id, position));
        let user = if let Some(reader) = own.readers_of((table.id, position))?.first() {
            reader.describe(&self.catalog())
        } else if let Some((reader, _)) = self.needs_of_others(&[column]).await?.pop() {
            reader
        } else if own.generated_columns(table)?.iter().any(|(_, reads)| reads.contains(&position)) {
            "a generated column".to_owned()
        } else if table.triggers.iter().any(|it| it.update_columns.contains(&position)) {
            "a trigger".to_owned()
        } else {
            return Ok(());
        };
        refuse(true, format_args!("altering the type of a column used by {user}"))
    }

    fn conversion(
        &self,
        table: &Table,
        position: u16,
        using: Option<&NodeEnum>,
        to: &Type,
    ) -> Result<Expression> {
        let name = &table.column(position).name;
        if let Column { is_virtual: true, default: Some(ColumnDefault::Generated(text)), .. } =
            table.column(position)
        {
            return self.compile_to_run(table, text, Purpose::Transform, to);
        }
        let itself = tidepool_query::parse_expression(&quote_identifier(name))?;
        let bind = |wanted| {
            Expression::for_table(
                using.unwrap_or(&itself),
                &self.environment(),
                table,
                Purpose::Transform,
                wanted,
            )
        };
        // A bare literal has no type of its own.
        if matches!(using, Some(NodeEnum::AConst(_)))
            && let Ok(literal) = bind(Some(to))
        {
            return Ok(literal);
        }
        if Cast::find(bind(None)?.data_type(), to, CastContext::Assignment).is_some() {
            return bind(Some(to));
        }
        let subject = if using.is_some() { "result of USING clause for column" } else { "column" };
        Err(sql_error!(
            DATATYPE_MISMATCH,
            "{subject} \"{name}\" cannot be cast automatically to type {to}"
        )
        .with_hint(format!("You might need to specify \"USING {name}::{}\".", to.to_sql())))
    }

    async fn retype_default(&mut self, table: &Table, position: u16) -> Result<()> {
        let Column { name, data_type, default, .. } = table.column(position);
        let fits = match default {
            None => true,
            Some(ColumnDefault::Expression(text)) => {
                self.compile(table, text, Purpose::Default, Some(data_type)).is_ok()
            }
            Some(ColumnDefault::Generated(text)) => {
                self.compile(table, text, Purpose::Generated, Some(data_type)).is_ok()
            }
            Some(ColumnDefault::Sequence(_)) => {
                Cast::find(&Type::Int8, data_type, CastContext::Assignment).is_some()
            }
            Some(ColumnDefault::Identity { sequence, .. }) => {
                let Some(NodeEnum::AlterSeqStmt(change)) =
                    tidepool_query::parse(&format!("ALTER SEQUENCE s AS {data_type}"))?
                        .pop()
                        .map(|it| it.node)
                else {
                    return Ok(());
                };
                return self.reconfigure_sequence(*sequence, &change.options).await;
            }
        };
        if !fits {
            bail!(
                DATATYPE_MISMATCH,
                "default for column \"{name}\" cannot be cast automatically to type {data_type}"
            );
        }
        Ok(())
    }

    /// Gives the parts of some indexes the types that they have now. Their entries must then be made anew.
    pub fn retype_indexes(
        &self,
        table: &mut Table,
        is_meant: impl Fn(&Index) -> bool,
    ) -> Result<()> {
        let mut indexes = table.indexes.clone();
        for index in indexes.iter_mut().filter(|index| is_meant(index)) {
            if let Some(predicate) = &index.predicate {
                self.compile(table, predicate, Purpose::Index, Some(&Type::Bool))?;
            }
            let is_inverted = index.is_inverted();
            for part in &mut index.parts {
                // Its operator class may now be of its own type.
                if let Some(position) = part.written_column(table) {
                    part.source = IndexSource::Column(position);
                }
                part.data_type = match &part.source {
                    IndexSource::Column(column) => table.column(*column).data_type.clone(),
                    IndexSource::Expression(text) => {
                        self.compile(table, text, Purpose::Index, None)?.data_type().clone()
                    }
                };
                super::index::check_key_type(&part.data_type)?;
                if let Some(class) = part.operator_class.as_ref().filter(|_| !is_inverted) {
                    tidepool_catalog::type_compared_by(class, &part.data_type)?;
                }
            }
            if index.ignores_a_class() {
                if self.catalog().references_to(table.id).any(|it| it.1.parent_index == index.id) {
                    return Err(super::index::no_key_for_references(index));
                }
                index.parts.iter_mut().for_each(|part| part.adopt_type_of_class(table));
            }
        }
        table.indexes = indexes;
        Ok(())
    }
}

/// The constraints written after a column, as they would be written for the table.
pub(super) fn constraints_of(column: &ast::ColumnDef) -> Result<Vec<ast::Constraint>> {
    let itself = || {
        vec![ast::Node {
            node: Some(NodeEnum::String(ast::String { sval: column.colname.clone() })),
        }]
    };
    let mut constraints: Vec<ast::Constraint> = Vec::new();
    for written in each!(column.constraints, Constraint) {
        let written = ast::Constraint::clone(written);
        match (written.contype(), constraints.last_mut()) {
            (ConstrType::ConstrPrimary | ConstrType::ConstrUnique, _) => {
                constraints.push(ast::Constraint { keys: itself(), ..written });
            }
            (ConstrType::ConstrForeign, _) => {
                constraints.push(ast::Constraint { fk_attrs: itself(), ..written })
            }
            (ConstrType::ConstrCheck, _) => constraints.push(written),
            (ConstrType::ConstrAttrDeferrable, Some(last)) => last.deferrable = true,
            (ConstrType::ConstrAttrDeferred, Some(last)) => {
                (last.deferrable, last.initdeferred) = (true, true)
            }
            (ConstrType::ConstrAttrDeferrable | ConstrType::ConstrAttrDeferred, None) => {
                bail!(SYNTAX_ERROR, "misplaced DEFERRABLE clause");
            }
            (ConstrType::ConstrAttrNotEnforced, _) => refuse(true, "NOT ENFORCED")?,
            _ => {}
        }
    }
    Ok(constraints)
}

pub fn check_column_type(name: &str, data_type: &Type) -> Result<()> {
    let element = data_type.element().unwrap_or(data_type);
    if matches!(element.category(), Category::Pseudo | Category::Unknown) {
        bail!(INVALID_TABLE_DEFINITION, "column \"{name}\" has pseudo-type {data_type}");
    }
    refuse(*element == Type::Tid, "a column of type tid")?;
    refuse(
        matches!(element, Type::Record(Some(row)) if !row.is_composite()),
        "a column of a table's row type",
    )
}

fn serial_type(name: &ast::TypeName) -> Result<Option<Type>> {
    let data_type = match strings(&name.names)[..] {
        ["smallserial" | "serial2"] => Type::Int2,
        ["serial" | "serial4"] => Type::Int4,
        ["bigserial" | "serial8"] => Type::Int8,
        _ => return Ok(None),
    };
    refuse(!name.array_bounds.is_empty(), "an array of serial")?;
    Ok(Some(data_type))
}

/// The name in `nextval('name')` or `nextval('name'::regclass)`.
fn sequence_drawn_by(node: &NodeEnum) -> Option<String> {
    let NodeEnum::FuncCall(call) = node else { return None };
    let (["nextval"] | ["pg_catalog", "nextval"], [argument]) =
        (&strings(&call.funcname)[..], &call.args[..])
    else {
        return None;
    };
    match argument.node.as_ref()? {
        // A name that is cast to text is looked up at each call.
        NodeEnum::TypeCast(cast)
            if strings(&cast.type_name.as_ref()?.names).pop() != Some("regclass") =>
        {
            None
        }
        NodeEnum::TypeCast(cast) => constant_text(inner(&cast.arg)?),
        constant => constant_text(constant),
    }
}
