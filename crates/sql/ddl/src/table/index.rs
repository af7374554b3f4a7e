//! CREATE INDEX and REINDEX.

use tidepool_base::TreeId;
use tidepool_catalog::{
    Answers, Excluded, Index, IndexMethod, IndexPart, IndexSource, ObjectId, Table, Upkeep,
    type_compared_by, value_list,
};
use tidepool_query::{Execution, NodeEnum, Plan, Purpose, ast};
use tidepool_types::{Result, SqlError, Type, bail, quote_identifier, sql_error};

use super::duplicate_constraint;
use crate::context::{ANY_RELATION, Ddl, Found};
use crate::syntax::{self, each, inner, refuse, required, strings};

const MAX_PARTS: usize = 32;

impl Ddl<'_> {
    /// `is_alone` says that the statement is a whole transaction. Only CONCURRENTLY commits in steps.
    pub async fn create_index(&mut self, statement: &ast::IndexStmt, is_alone: bool) -> Result<()> {
        if statement.concurrent && !is_alone {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "CREATE INDEX CONCURRENTLY cannot run inside a transaction block"
            );
        }
        let name = NodeEnum::RangeVar(required(&statement.relation)?.clone());
        let found = self.find(ANY_RELATION, &name)?;
        self.require_owner(found)?;
        let is_shared = !self.object(found.holder)?.is_temporary();
        let is_partitioned =
            self.catalog().table(found.holder).is_some_and(|table| table.partitioning.is_some());
        refuse(is_partitioned && statement.concurrent, "CONCURRENTLY on a partitioned table")?;
        if is_shared && statement.concurrent {
            return self.create_index_online(found.holder, statement).await;
        }
        if !is_partitioned || required(&statement.relation)?.inh {
            self.excluded = Excluded::Writers;
        }
        match self.describe_index(statement).await? {
            Some((table, index)) => {
                let before = self.table(table)?;
                self.add_index(table, index).await?;
                self.pass_down(&before, !required(&statement.relation)?.inh).await
            }
            None => Ok(()),
        }
    }

    /// Locks the table, and returns the index that the statement asks for.
    pub async fn describe_index(
        &mut self,
        statement: &ast::IndexStmt,
    ) -> Result<Option<(ObjectId, Index)>> {
        let written = &statement.access_method;
        let method =
            IndexMethod::named(written).filter(|it| *it == IndexMethod::Btree || !statement.unique);
        let method = method
            .ok_or_else(|| SqlError::unsupported(format_args!("index method \"{written}\"")))?;
        refuse(!["", "pg_default"].contains(&statement.table_space.as_str()), "a tablespace")?;
        let options = syntax::storage_parameters(&statement.options)?;
        let found = self.close_relation(&statement.relation).await?;
        // While it waited, the name may have passed to a table that has rows.
        if !statement.concurrent
            && self.catalog().table(found.id).is_some_and(|it| it.partitioning.is_none())
        {
            self.lock_table(found.id, Excluded::Writers).await?;
        }
        let Some(table) = self.catalog().table(found.id).cloned() else {
            bail!(
                WRONG_OBJECT_TYPE,
                "cannot create index on relation \"{}\"",
                required(&statement.relation)?.relname
            );
        };
        let catalog = self.catalog();
        let mut family = [&table].into_iter().chain(catalog.descendants_of(table.id));
        if let Some(busy) = family.find(|it| self.session.has_events_on(it.id)) {
            return Err(crate::trigger::pending_triggers("CREATE INDEX", &busy.name));
        }
        let name = &statement.idxname;
        if !name.is_empty() && !self.take_name(table.schema, name, statement.if_not_exists).await? {
            return Ok(None);
        }
        let mut index = Index { method, options, ..index_over(&table, &[])? };
        (index.name, index.unique, index.nulls_distinct) =
            (name.clone(), statement.unique, !statement.nulls_not_distinct);
        for element in each!(statement.index_params, IndexElem) {
            let mut part = self.index_part(&table, method, element, &mut index.reads).await?;
            if index.unique {
                part.adopt_type_of_class(&table);
            }
            index.parts.push(part);
        }
        for element in each!(statement.index_including_params, IndexElem) {
            refuse(
                ![IndexMethod::Btree, IndexMethod::Gist].contains(&method),
                format_args!("INCLUDE in a {written} index"),
            )?;
            refuse(element.expr.is_some(), "an expression in INCLUDE")?;
            index.included.push(indexed_column(&table, &element.name)?);
        }
        if let Some(predicate) = inner(&statement.where_clause) {
            let (test, text) =
                self.admit_expression(&table, predicate, Purpose::Index, Some(&Type::Bool)).await?;
            index.reads.extend(test.reads());
            index.predicate = Some(text);
        }
        index.reads.sort_unstable();
        index.reads.dedup();
        Ok(Some((table.id, index)))
    }

    pub async fn index_part(
        &self,
        table: &Table,
        method: IndexMethod,
        element: &ast::IndexElem,
        reads: &mut Vec<u16>,
    ) -> Result<IndexPart> {
        refuse(!element.opclassopts.is_empty(), "an operator class with options")?;
        let class = strings(&element.opclass).pop();
        let (source, data_type) = match inner(&element.expr) {
            Some(node) if !matches!(node, NodeEnum::ColumnRef(column) if strings(&column.fields).len() == 1) =>
            {
                let (expression, text) =
                    self.admit_expression(table, node, Purpose::Index, None).await?;
                if matches!(expression.data_type().category(), tidepool_types::Category::Pseudo) {
                    bail!(
                        INVALID_TABLE_DEFINITION,
                        "an index's column has pseudo-type {}",
                        expression.data_type()
                    );
                }
                reads.extend(expression.reads());
                (IndexSource::Expression(text), expression.data_type().clone())
            }
            node => {
                let name = match node {
                    Some(NodeEnum::ColumnRef(column)) => strings(&column.fields)[0],
                    _ => &element.name,
                };
                let position = indexed_column(table, name)?;
                reads.push(position);
                (IndexSource::Column(position), table.column(position).data_type.clone())
            }
        };
        let is_of_another_type = match (method, class) {
            (IndexMethod::Gin | IndexMethod::Gist, _) => {
                self.check_class(method, element, &data_type).await.map(|()| false)?
            }
            (_, Some(class)) => {
                let of_class = type_compared_by(class, &data_type)?;
                check_key_type(&data_type).map(|()| of_class.is_some())?
            }
            (_, None) => check_key_type(&data_type).map(|()| false)?,
        };
        let descending = element.ordering() == ast::SortByDir::SortbyDesc;
        let nulls_first = match element.nulls_ordering() {
            ast::SortByNulls::SortbyNullsFirst => true,
            ast::SortByNulls::SortbyNullsLast => false,
            _ => descending,
        };
        let inherited = match source {
            IndexSource::Column(position) => table.column(position).collation,
            IndexSource::Expression(_) => None,
        };
        let inherited = inherited.unwrap_or(tidepool_catalog::Collation::DEFAULT);
        let collation = self
            .collation_named(&element.collation, &data_type)
            .await?
            .filter(|named| *named != inherited);
        let operator_class = class
            .filter(|it| {
                is_of_another_type
                    || it.ends_with("_pattern_ops")
                    || it.ends_with("_trgm_ops")
                    || *it == "jsonb_path_ops"
            })
            .map(str::to_owned);
        Ok(IndexPart { source, data_type, descending, nulls_first, collation, operator_class })
    }

    /// Fails unless a GIN or GiST index can take this part.
    async fn check_class(
        &self,
        method: IndexMethod,
        element: &ast::IndexElem,
        of: &Type,
    ) -> Result<()> {
        refuse(
            element.ordering() != ast::SortByDir::SortbyDefault
                || element.nulls_ordering() != ast::SortByNulls::SortbyNullsDefault,
            format_args!("an order in a {} index", method.name()),
        )?;
        let (catalog, name, is_gin) = (self.catalog(), method.name(), method == IndexMethod::Gin);
        let class = strings(&element.opclass).pop();
        let is_text = matches!(of, Type::Text | Type::Varchar(_));
        let fits = match (class, is_gin) {
            (Some("jsonb_ops" | "jsonb_path_ops"), true) => *of == Type::Jsonb,
            (Some("tsvector_ops"), _) => *of == Type::TsVector,
            (Some("gist_ltree_ops"), false) => *of == Type::Ltree,
            (Some("array_ops"), true) => matches!(of, Type::Array(_)),
            (Some("range_ops" | "multirange_ops"), false) => of.range_type().is_some(),
            (Some("inet_ops"), false) => matches!(of, Type::Inet | Type::Cidr),
            (Some(class), _) if class == format!("{name}_hstore_ops") => *of == Type::Hstore,
            (Some(class), _)
                if class == format!("{name}_trgm_ops")
                    && let Some(extension) = catalog.extension_named("pg_trgm") =>
            {
                self.rely_on(&[extension.id]).await?;
                is_text
            }
            (Some(class), _) => bail!(
                UNDEFINED_OBJECT,
                "operator class \"{class}\" does not exist for access method \"{name}\""
            ),
            (None, _) => match of {
                Type::Hstore | Type::TsVector => true,
                Type::TsQuery | Type::Ltree => !is_gin,
                Type::Jsonb | Type::Array(_) => is_gin,
                Type::Range(_) | Type::Multirange(_) | Type::Shape(_) => !is_gin,
                _ => {
                    of.is_comparable()
                        && catalog.extension_named(&format!("btree_{name}")).is_some()
                }
            },
        };
        match class {
            _ if fits => of.element().map_or(Ok(()), check_key_type),
            Some(class) => bail!(
                DATATYPE_MISMATCH,
                "operator class \"{class}\" does not accept data type {of}"
            ),
            None => bail!(
                UNDEFINED_OBJECT,
                "data type {of} has no default operator class for access method \"{name}\""
            ),
        }
    }

    /// Gives an index its id, its tree and, if it has none, its name.
    pub async fn christen_index(&mut self, table: &Table, index: &mut Index) -> Result<()> {
        if index.parts.len() + index.included.len() > MAX_PARTS {
            bail!(TOO_MANY_COLUMNS, "cannot use more than {MAX_PARTS} columns in an index");
        }
        if index.name.is_empty() {
            let suffix = if index.is_constraint { "key" } else { "idx" };
            index.name =
                self.invent_name(table, &index.column_names(table).join("_"), suffix).await?;
        } else {
            self.take_name(table.schema, &index.name, false).await?;
            if index.is_constraint && table.has_constraint(&index.name) {
                return Err(duplicate_constraint(table, &index.name));
            }
        }
        index.id = self.session.new_id().await?;
        self.give_trees(table, index)
    }

    fn give_trees(&self, table: &Table, index: &mut Index) -> Result<()> {
        let is_needed = crate::bulk::needs_reverse_tree(&self.catalog(), table, index);
        index.reverse_tree = is_needed.then(|| self.session.new_tree()).transpose()?;
        index.tree = self.session.new_tree()?;
        Ok(())
    }

    /// Builds an index while the table's writers are kept out.
    pub async fn add_index(&mut self, id: ObjectId, mut index: Index) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        self.christen_index(&table, &mut index).await?;
        if index.deferrable.is_some() {
            self.check_distinct(&table, &index).await?;
        }
        let built = [index.id];
        table.indexes.push(Index { ready: true, upkeep: Upkeep::Full, ..index });
        self.fill_indexes(table, &built).await
    }

    /// The index of a deferrable constraint would take duplicates without a word.
    pub(super) async fn check_distinct(&mut self, table: &Table, index: &Index) -> Result<()> {
        if self.session.is_blank_tree(&self.transaction, table.tree) {
            return Ok(());
        }
        let (schema, name) = (
            quote_identifier(self.catalog().name_of(table.schema)).into_owned(),
            quote_identifier(&table.name),
        );
        let columns = index.part_texts(table);
        let filter = if index.nulls_distinct {
            format!("WHERE ROW({columns}) IS NOT NULL")
        } else {
            String::new()
        };
        // A constraint covers partitions, but no children that merely inherit.
        let only = if table.partitioning.is_none() { "ONLY" } else { "" };
        let query = format!(
            "SELECT {columns} FROM {only} {schema}.{name} {filter} GROUP BY {columns} HAVING count(*) > 1"
        );
        let plan = Plan::new(
            &tidepool_query::parse(&query)?[0].node,
            &self.trusted_environment(),
            &[],
            None,
        )?;
        let mut duplicates =
            Execution::new(plan, Vec::new()).with_view(self.transaction.latest_view());
        let Some(key) = duplicates.next(self.host).await? else { return Ok(()) };
        let error =
            sql_error!(UNIQUE_VIOLATION, "could not create unique index \"{}\"", index.name);
        let detail =
            format!("Key ({columns})=({}) is duplicated.", value_list(key, self.host.context()));
        Err(error.with_detail(detail).with_constraint(&index.name))
    }

    pub async fn reindex(&mut self, statement: &ast::ReindexStmt, is_alone: bool) -> Result<()> {
        if !is_alone && is_concurrent_reindex(statement) {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "REINDEX CONCURRENTLY cannot run inside a transaction block"
            );
        }
        refuse(
            each!(statement.params, DefElem).any(|it| it.defname == "tablespace"),
            "a tablespace",
        )?;
        refuse(statement.relation.is_none(), "REINDEX of a schema or database")?;
        let kind = match statement.kind() {
            ast::ReindexObjectType::ReindexObjectIndex => ast::ObjectType::ObjectIndex,
            _ => ast::ObjectType::ObjectTable,
        };
        let name = NodeEnum::RangeVar(required(&statement.relation)?.clone());
        let is_materialized = kind == ast::ObjectType::ObjectTable
            && self.find(ast::ObjectType::ObjectMatview, &name).is_ok();
        let kind = if is_materialized { ast::ObjectType::ObjectMatview } else { kind };
        if is_concurrent_reindex(statement) {
            let found = self.find(kind, &name)?;
            self.require_owner(found)?;
            if !self.object(found.holder)?.is_temporary() {
                return self.reindex_online(found).await;
            }
        }
        let found = self.close_named(kind, &name).await?;
        if !is_alone && self.table(found.holder)?.partitioning.is_some() {
            let kind = crate::syntax::kind_name(kind);
            bail!(ACTIVE_SQL_TRANSACTION, "REINDEX {kind} cannot run inside a transaction block");
        }
        self.rebuild_indexes(found).await
    }

    /// One index of a table, or all, and the same of its partitions.
    pub async fn rebuild_indexes(&mut self, found: Found) -> Result<()> {
        for holder in self.close_partitions(found.holder).await? {
            let heir = self.table(holder)?.heir_of(found.id);
            if let Some(id) = if found.id == found.holder { Some(holder) } else { heir } {
                Box::pin(self.rebuild_indexes(Found { id, holder })).await?;
            }
        }
        let mut table = Table::clone(&*self.table(found.holder)?);
        if let Answers::Stuck(_) = table.answers {
            // The next connection tries again.
            table.answers = Answers::Old;
        }
        let all = table.indexes.iter().map(|index| index.id);
        let built = Vec::from_iter(all.filter(|&id| found.id == found.holder || found.id == id));
        self.build_again(table, &built).await
    }

    /// Stores a definition, with some of its indexes filled anew.
    pub async fn build_again(&mut self, mut table: Table, built: &[ObjectId]) -> Result<()> {
        if built.is_empty() {
            self.session.put(table);
            return Ok(());
        }
        let (old, catalog) = (table.clone(), self.catalog());
        self.retype_indexes(&mut table, |index| {
            built.contains(&index.id) && catalog.may_have_old_types(index)
        })?;
        for index in table.indexes.iter_mut().filter(|index| built.contains(&index.id)) {
            self.give_trees(&old, index)?;
            (index.ready, index.upkeep) = (true, Upkeep::Full);
        }
        built.iter().for_each(|&id| table.trust_index(id));
        self.fill_indexes(table, built).await
    }
}

/// A nameless, ascending index with no id or tree yet.
pub(super) fn index_over(table: &Table, columns: &[u16]) -> Result<Index> {
    let part = |&position: &u16| {
        let data_type = table.column(position).data_type.clone();
        check_key_type(&data_type)?;
        Ok(IndexPart::ascending(IndexSource::Column(position), data_type))
    };
    Ok(Index {
        id: ObjectId::default(),
        name: String::new(),
        tree: TreeId::default(),
        parts: columns.iter().map(part).collect::<Result<_>>()?,
        included: Vec::new(),
        method: IndexMethod::Btree,
        options: Vec::new(),
        unique: false,
        deferrable: None,
        nulls_distinct: true,
        is_constraint: false,
        predicate: None,
        reads: columns.to_vec(),
        ready: false,
        comment: None,
        reverse_tree: None,
        upkeep: Upkeep::Full,
    })
}

/// A parent would be found by one equality, and its children by another.
pub(super) fn no_key_for_references(index: &Index) -> SqlError {
    let name = &index.name;
    SqlError::unsupported(format_args!(
        "a foreign key to index \"{name}\", whose operator class is of another type,"
    ))
    .with_hint("Make the foreign key refer to a unique index that names no operator class.")
}

pub fn check_key_type(data_type: &Type) -> Result<()> {
    if !data_type.is_comparable() {
        bail!(
            UNDEFINED_OBJECT,
            "data type {data_type} has no default operator class for access method \"btree\""
        );
    }
    Ok(())
}

fn indexed_column(table: &Table, name: &str) -> Result<u16> {
    super::column::refuse_system_column(name)?;
    match table.column_named(name) {
        Some((position, _)) => Ok(position),
        None => bail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
    }
}

pub fn is_concurrent_reindex(statement: &ast::ReindexStmt) -> bool {
    each!(statement.params, DefElem).any(|it| it.defname == "concurrently")
}
