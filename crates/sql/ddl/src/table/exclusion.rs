//! Adding an exclusion constraint.

use tidepool_catalog::{Exclusion, Index, IndexMethod, ObjectId, Table};
use tidepool_query::{NodeEnum, Purpose, TableLayout, ast};
use tidepool_types::{Function, Result, SqlError, Type, bail};

use super::index::index_over;
use super::positions_of;
use crate::context::Ddl;
use crate::syntax::{self, each, inner, refuse, strings};

impl Ddl<'_> {
    pub(super) async fn add_exclusion(
        &mut self,
        table: &Table,
        written: &ast::Constraint,
    ) -> Result<()> {
        refuse(written.deferrable, "a deferrable exclusion constraint")?;
        refuse(table.partitioning.is_some(), "an exclusion constraint on a partitioned table")?;
        let method = IndexMethod::named(&written.access_method)
            .filter(|it| !matches!(it, IndexMethod::Gin | IndexMethod::Brin));
        let method = method.ok_or_else(|| {
            SqlError::unsupported(format_args!(
                "an exclusion constraint using {}",
                written.access_method
            ))
        })?;
        let mut index = Index { method, is_constraint: true, ..index_over(table, &[])? };
        index.options = syntax::storage_parameters(&written.options)?;
        index.included = positions_of(table, &written.including, " named in key")?;
        let mut operators = Vec::new();
        for pair in each!(written.exclusions, List) {
            let parts: Vec<_> = pair.items.iter().filter_map(|it| it.node.as_ref()).collect();
            let [NodeEnum::IndexElem(element), NodeEnum::List(operator)] = parts[..] else {
                return Err(SqlError::internal("an exclusion has no operator"));
            };
            let part = self.index_part(table, method, element, &mut index.reads).await?;
            let (symbol, of) =
                (strings(&operator.items).pop().unwrap_or_default(), &part.data_type);
            Function::operator(symbol, Some(of), of)?;
            // The operator is the part's own type's, and so not in another type's class.
            if part.type_of_class().is_some()
                || !(symbol == "="
                    || method == IndexMethod::Gist && ["<>", "&&", "-|-"].contains(&symbol))
            {
                bail!(
                    WRONG_OBJECT_TYPE,
                    "operator {symbol} can't be used in this exclusion constraint"
                );
            }
            operators.push(symbol.to_owned());
            index.parts.push(part);
        }
        refuse(index.is_inverted(), "an exclusion constraint on this type")?;
        if let Some(predicate) = inner(&written.where_clause) {
            let (test, text) =
                self.admit_expression(table, predicate, Purpose::Index, Some(&Type::Bool)).await?;
            index.reads.extend(test.reads());
            index.predicate = Some(text);
        }
        index.reads.sort_unstable();
        index.reads.dedup();
        index.name.clone_from(&written.conname);
        self.add_exclusion_index(table.id, index, operators).await
    }

    pub(super) async fn add_exclusion_index(
        &mut self,
        id: ObjectId,
        mut index: Index,
        operators: Vec<String>,
    ) -> Result<()> {
        let table = self.table(id)?;
        if index.name.is_empty() {
            index.name =
                self.invent_name(&table, &index.column_names(&table).join("_"), "excl").await?;
        }
        self.add_index(id, index).await?;
        let mut table = Table::clone(&*self.table(id)?);
        table
            .exclusions
            .extend(table.indexes.last().map(|it| Exclusion { index: it.id, operators }));
        self.session.put(table);
        self.check_exclusions(id).await
    }

    pub(super) async fn check_exclusions(&mut self, id: ObjectId) -> Result<()> {
        let table = self.table(id)?;
        for (position, index) in
            table.indexes.iter().enumerate().filter(|it| table.exclusion(it.1.id).is_some())
        {
            let all: Vec<u16> = table.live_columns().map(|column| column.0).collect();
            let (layout, mut rows) =
                (TableLayout::new(&self.environment(), &table, &all)?, self.rows_of(&table));
            while let Some((_, values)) = rows.next().await? {
                layout.check_exclusion(self.host, position, values).await.map_err(
                    |mut error| {
                        if error.constraint.is_some() {
                            error.message =
                                format!("could not create exclusion constraint \"{}\"", index.name);
                        }
                        error
                    },
                )?;
            }
        }
        Ok(())
    }
}
