//! Adding columns, and changing their defaults and types.

use tidepool_base::planted;
use tidepool_catalog::{
    Check, Collation, Column, ColumnDefault, IndexSource, ObjectId, Relation, Table,
};
use tidepool_query::ast::ConstrType;
use tidepool_query::{Expression, NodeEnum, Purpose, ast};
use tidepool_types::{
    Cast, CastContext, Category, Result, Type, Volatility, bail, quote_identifier, sql_error,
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
                    refuse(constraint.generated_kind != "s", "a virtual generated column")?;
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
        let column = table.column(position);
        let is_constant = match &column.default {
            // Its checks, and perhaps its default, apply to each row.
            _ if column.domain.is_some() => false,
            Some(ColumnDefault::Expression(text)) => {
                let default =
                    self.compile_to_run(&table, text, Purpose::Default, &column.data_type)?;
                let is_constant = default.volatility() != Volatility::Volatile;
                if is_constant {
                    let value = default.evaluate(self.host, &[]).await?;
                    value.write_field(&mut table.columns[usize::from(position)].missing);
                }
                is_constant
            }
            default => default.is_none(),
        };
        match is_constant {
            true => self.session.put(table.clone()),
            false => self.rewrite(&old, table.clone(), Conversion::Default(position)).await?,
        }
        if not_null {
            self.set_not_null(id, position).await?;
        }
        for constraint in constraints_of(written)? {
            self.add_constraint(id, &constraint).await?;
        }
        Ok(())
    }

    pub async fn set_not_null(&mut self, id: ObjectId, position: u16) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        let column = table.column(position);
        let is_filled = column.missing.fields().any(|field| field != tidepool_base::Field::Null);
        let is_untouched = is_filled && self.is_new_column(id, position);
        if !column.not_null && !is_untouched {
            let mut rows = self.rows_of(&table);
            while let Some((_, values)) = rows.next().await? {
                if values[usize::from(position)].is_null() {
                    return Err(crate::bulk::contains_nulls(&table, position));
                }
            }
        }
        table.columns[usize::from(position)].not_null = true;
        self.session.put(table);
        Ok(())
    }

    /// Whether no row can have a field for the column yet.
    fn is_new_column(&self, id: ObjectId, position: u16) -> bool {
        let committed = self.session.cache().last_seen();
        committed.table(id).is_some_and(|old| {
            let is_same_tree = self.table(id).is_ok_and(|now| now.tree == old.tree);
            usize::from(position) >= old.columns.len()
                && is_same_tree
                && !self.transaction.has_touched(old.tree)
        })
    }

    /// ALTER COLUMN TYPE, for all of a statement's columns at once. Each USING reads the row as it
    /// was in `original`, before the statement.
    /// Returns whether the rows have new values. The caller checks the foreign keys.
    pub(super) async fn change_types(
        &mut self,
        original: &Table,
        changes: &[(&str, &ast::ColumnDef)],
    ) -> Result<bool> {
        let old = self.table(original.id)?;
        if self.session.has_deferred_on(old.id) {
            return Err(pending_triggers("ALTER TABLE", &old.name));
        }
        // Dropping the primary key has moved the rows, and left out the columns dropped with it.
        let source = if old.tree == original.tree { original } else { &old };
        let (mut table, mut conversions, mut keeps_rows) = (Table::clone(&old), Vec::new(), true);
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
            conversions.push((position, self.conversion(source, position, using, &data_type)?));
            let cast =
                Cast::find(&old.column(position).data_type, &data_type, CastContext::Assignment);
            keeps_rows &=
                using.is_none() && domain.is_none() && cast.is_some_and(|cast| cast.is_identity());
            table.columns[usize::from(position)].data_type = data_type;
            table.columns[usize::from(position)].domain = domain;
        }
        let positions: Vec<u16> = conversions.iter().map(|conversion| conversion.0).collect();
        for &position in &positions {
            self.retype_default(&table, position).await?;
            keeps_rows &= !self.retype_indexes(&mut table, position)?;
        }
        for check in &table.checks {
            self.compile(&table, &check.expression, Purpose::Check, Some(&Type::Bool))?;
        }
        if keeps_rows {
            // The same values may mean something else, as under another collation.
            let reads_one = |check: &&Check| check.reads.iter().any(|at| positions.contains(at));
            for check in table.checks.iter().filter(|it| it.validated).filter(reads_one) {
                self.validate_check(&table, check).await?;
            }
            self.session.put(table);
        } else {
            positions
                .iter()
                .for_each(|&position| table.columns[usize::from(position)].missing.clear());
            self.rewrite(source, table, Conversion::Expressions(conversions)).await?;
            let table = self.table(old.id)?;
            for index in table.indexes.iter().filter(|index| index.deferrable.is_some()) {
                if !planted!(sql_duplicates_after_alter_type) {
                    self.check_distinct(&table, index).await?;
                }
            }
            self.check_exclusions(old.id).await?;
        }
        Ok(!keeps_rows)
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

    /// Returns whether an expression or predicate of some index reads the column.
    fn retype_indexes(&self, table: &mut Table, position: u16) -> Result<bool> {
        let mut indexes = table.indexes.clone();
        let mut has_expression = false;
        for index in indexes.iter_mut().filter(|index| index.reads.contains(&position)) {
            has_expression |= index.predicate.is_some() || index.plain_columns().is_none();
            if let Some(predicate) = &index.predicate {
                self.compile(table, predicate, Purpose::Index, Some(&Type::Bool))?;
            }
            for part in &mut index.parts {
                part.data_type = match &part.source {
                    IndexSource::Column(column) => table.column(*column).data_type.clone(),
                    IndexSource::Expression(text) => {
                        self.compile(table, text, Purpose::Index, None)?.data_type().clone()
                    }
                };
                super::index::check_key_type(&part.data_type)?;
            }
        }
        table.indexes = indexes;
        if table.key_columns().contains(&position) {
            super::index::check_key_type(&table.column(position).data_type)?;
        }
        Ok(has_expression)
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
