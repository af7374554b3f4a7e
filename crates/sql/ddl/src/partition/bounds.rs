//! Reading PARTITION BY and FOR VALUES.

use tidepool_base::Row;
use tidepool_catalog::{
    ColumnDefault, ObjectId, OnCommit, PartitionBound, Partitioning, RangeEdge, Strategy, Table,
};
use tidepool_query::{Expression, NodeEnum, Purpose, ast};
use tidepool_types::{Result, Type, bail, is_hashable_for_partitions};

use crate::context::Ddl;
use crate::syntax::{each, refuse, required, strings};

const MAX_PARTS: usize = 32;

impl Ddl<'_> {
    /// PARTITION BY, for a new table that has its columns.
    pub async fn partition_by(&mut self, id: ObjectId, written: &ast::PartitionSpec) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        refuse(table.on_commit != OnCommit::PreserveRows, "ON COMMIT for a partitioned table")?;
        let strategy = match written.strategy() {
            ast::PartitionStrategy::List => Strategy::List,
            ast::PartitionStrategy::Hash => Strategy::Hash,
            _ => Strategy::Range,
        };
        if strategy == Strategy::List && written.part_params.len() > 1 {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "cannot use \"list\" partition strategy with more than one column"
            );
        } else if written.part_params.len() > MAX_PARTS {
            bail!(TOO_MANY_COLUMNS, "cannot partition using more than {MAX_PARTS} columns");
        }
        let (mut key, mut reads) = (Vec::new(), Vec::new());
        for element in each!(written.part_params, PartitionElem) {
            let ast::PartitionElem { name, expr, collation, opclass, .. } = (**element).clone();
            if expr.is_none() && table.column_named(&name).is_none() {
                bail!(UNDEFINED_COLUMN, "column \"{name}\" named in partition key does not exist");
            }
            let (element, known) = (
                ast::IndexElem { name, expr, collation, opclass, ..Default::default() },
                reads.len(),
            );
            let part = self
                .index_part(&table, tidepool_catalog::IndexMethod::Btree, &element, &mut reads)
                .await?;
            if let Some(of_class) = part.type_of_class() {
                let what = "a partition key with an operator class of another type";
                let hint = format!("Partition by its cast to {of_class}.");
                return Err(tidepool_types::SqlError::unsupported(what).with_hint(hint));
            }
            let of_columns = reads[known..].iter().filter_map(|&at| table.column(at).collation);
            let mut collations =
                of_columns.chain(part.collation).chain([self.catalog().default_collation()]);
            let is_ordered = strategy == Strategy::Range && part.data_type.is_string();
            crate::syntax::refuse(
                is_ordered && collations.any(|it| self.catalog().locale_of(it).is_some()),
                "partitioning by ranges of text with an ICU collation",
            )?;
            crate::syntax::refuse(
                strategy == Strategy::Range
                    && part.data_type == tidepool_types::Type::Jsonb
                    && self.catalog().default_collation().locale().is_some(),
                "partitioning by ranges of jsonb in a database with an ICU collation",
            )?;
            if reads.len() == known {
                bail!(INVALID_OBJECT_DEFINITION, "cannot use constant expression as partition key");
            }
            refuse(
                strategy == Strategy::Hash && !is_hashable_for_partitions(&part.data_type),
                format_args!("hash partitioning by type {}", part.data_type),
            )?;
            key.push(part);
        }
        let is_generated =
            |&at: &u16| matches!(table.column(at).default, Some(ColumnDefault::Generated(_)));
        if reads.iter().any(is_generated) {
            bail!(INVALID_OBJECT_DEFINITION, "cannot use generated column in partition key");
        }
        table.partitioning = Some(Partitioning { strategy, key, reads });
        self.session.put(table);
        Ok(())
    }

    pub(super) async fn partition_bound(
        &mut self,
        of: &Partitioning,
        written: &ast::PartitionBoundSpec,
    ) -> Result<PartitionBound> {
        let strategy = of.strategy.name();
        match of.strategy {
            Strategy::Hash if written.is_default => bail!(
                INVALID_TABLE_DEFINITION,
                "a hash-partitioned table may not have a default partition"
            ),
            _ if written.is_default => Ok(PartitionBound::Default),
            _ if !strategy.starts_with(&written.strategy) => bail!(
                INVALID_TABLE_DEFINITION,
                "invalid bound specification for a {strategy} partition"
            ),
            Strategy::Hash => match (written.modulus, written.remainder) {
                (..=0, _) => bail!(
                    INVALID_TABLE_DEFINITION,
                    "modulus for hash partition must be an integer value greater than zero"
                ),
                (modulus, remainder) if !(0..modulus).contains(&remainder) => bail!(
                    INVALID_TABLE_DEFINITION,
                    "remainder for hash partition must be less than modulus"
                ),
                (modulus, remainder) => Ok(PartitionBound::Hash {
                    modulus: modulus as u32,
                    remainder: remainder as u32,
                }),
            },
            Strategy::List => {
                let mut values = Vec::new();
                for node in &written.listdatums {
                    let value =
                        self.bound_value(required(&node.node)?, &of.key[0].data_type).await?;
                    if !values.contains(&value) {
                        values.push(value);
                    }
                }
                Ok(PartitionBound::List(values))
            }
            Strategy::Range => Ok(PartitionBound::Range {
                from: self.range_edges(of, &written.lowerdatums, "FROM").await?,
                to: self.range_edges(of, &written.upperdatums, "TO").await?,
            }),
        }
    }

    async fn range_edges(
        &mut self,
        of: &Partitioning,
        written: &[ast::Node],
        clause: &str,
    ) -> Result<Vec<RangeEdge>> {
        if written.len() != of.key.len() {
            bail!(
                INVALID_TABLE_DEFINITION,
                "{clause} must specify exactly one value per partitioning column"
            );
        }
        let mut edges = Vec::new();
        for (node, part) in written.iter().zip(&of.key) {
            let edge = match required(&node.node)? {
                NodeEnum::ColumnRef(word) if strings(&word.fields) == ["minvalue"] => {
                    RangeEdge::Min
                }
                NodeEnum::ColumnRef(word) if strings(&word.fields) == ["maxvalue"] => {
                    RangeEdge::Max
                }
                node => RangeEdge::Value(self.bound_value(node, &part.data_type).await?),
            };
            match (edges.last(), &edge) {
                (_, RangeEdge::Value(it))
                    if it.fields().next() == Some(tidepool_base::Field::Null) =>
                {
                    bail!(INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound")
                }
                (Some(last @ (RangeEdge::Min | RangeEdge::Max)), _) if *last != edge => {
                    let word = if *last == RangeEdge::Min { "MINVALUE" } else { "MAXVALUE" };
                    bail!(DATATYPE_MISMATCH, "every bound following {word} must also be {word}")
                }
                _ => edges.push(edge),
            }
        }
        Ok(edges)
    }

    /// As a default may, a bound's expression can use anything but columns and subqueries.
    async fn bound_value(&mut self, node: &NodeEnum, of: &Type) -> Result<Row> {
        let access = tidepool_catalog::Grantable::Table.first_access(self.role);
        let blank = Table::new(ObjectId(0), ObjectId(0), String::new(), Default::default(), access);
        let bound =
            Expression::for_table(node, &self.environment(), &blank, Purpose::Default, Some(of))?;
        let mut stored = Row::new();
        bound.evaluate(self.host, &[]).await?.write_field(&mut stored);
        Ok(stored)
    }
}
