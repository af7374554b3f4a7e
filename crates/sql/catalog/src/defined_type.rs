//! The types that a database defines: enums, ranges, domains and composite types.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::TreeId;
use tidepool_types::{DefinedRange, EnumType, RangeType, RecordType, Type};

use crate::{Access, Catalog, Check, Collation, Column, ObjectId, StoredSql, Table};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enum {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    /// Columns and parameters of this type hold copies, which ALTER TYPE brings up to date.
    pub definition: Arc<EnumType>,
    pub access: Access,
    pub comment: Option<String>,
}

impl Enum {
    pub fn data_type(&self) -> Type {
        Type::Enum(self.definition.clone())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Composite {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    /// It is copied, as an enum's is.
    pub definition: Arc<RecordType>,
    pub field_comments: Vec<Option<String>>,
    pub access: Access,
    pub comment: Option<String>,
}

impl Composite {
    pub fn data_type(&self) -> Type {
        Type::Record(Some(self.definition.clone()))
    }

    pub fn columns(&self) -> Vec<Column> {
        let fields = self.definition.fields.iter().zip(self.field_comments.clone());
        fields
            .map(|((name, of), comment)| Column {
                comment,
                ..Column::new(name.to_string(), of.clone())
            })
            .collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    /// It is copied, as an enum's is.
    pub definition: Arc<DefinedRange>,
    /// The built-in function of `subtype_diff`. It changes no result, and is kept for dumps.
    pub difference: Option<String>,
    pub access: Access,
    pub comment: Option<String>,
}

impl Range {
    pub fn data_type(&self) -> Type {
        Type::Range(RangeType::Defined(self.definition.clone()))
    }

    pub fn multirange(&self) -> Type {
        Type::Multirange(RangeType::Defined(self.definition.clone()))
    }
}

impl Catalog {
    /// [`Self::definition_of`], or else the table or view whose row it is.
    pub fn source_of(&self, data_type: &Type) -> Option<ObjectId> {
        let id = ObjectId(data_type.element().unwrap_or(data_type).oid());
        self.definition_of(data_type)
            .or(self.relation(id).filter(|_| id >= ObjectId::FIRST_UNRESERVED).map(|_| id))
    }

    /// The object without which there would be no such type, or no such element of an array.
    pub fn definition_of(&self, data_type: &Type) -> Option<ObjectId> {
        match data_type.element().unwrap_or(data_type) {
            Type::Enum(definition) => Some(ObjectId(definition.oid)),
            Type::Record(Some(definition)) if definition.is_composite() => {
                Some(ObjectId(definition.oid))
            }
            of if let Some(RangeType::Defined(defined)) = of.range_type() => {
                Some(ObjectId(defined.range.oid))
            }
            of => Some(self.extension_named(of.extension()?)?.id),
        }
    }
}

/// A domain is no [`Type`]. Its values are of its base type, and whatever is declared with it (a
/// column, a parameter, a variable or a cast) names it besides, and checks what it is given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Domain {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    pub base: Type,
    pub not_null: bool,
    pub collation: Option<Collation>,
    pub default: Option<StoredSql>,
    /// Over [`Self::as_table`], in order of name.
    pub checks: Vec<Check>,
    pub access: Access,
    pub comment: Option<String>,
}

impl Domain {
    /// A table whose only column is the `VALUE` of the checks.
    pub fn as_table(&self) -> Table {
        let (name, access) = (self.name.clone(), self.access.clone());
        let mut table = Table::new(self.id, self.schema, name, TreeId::default(), access);
        table.columns.push(Column::new("value".to_owned(), self.base.clone()));
        table.checks = self.checks.clone();
        table
    }
}

impl crate::Catalog {
    pub fn columns_of_row(&self, relation: ObjectId) -> &[crate::Column] {
        match self.relation(relation) {
            Some(crate::Relation::Table(table)) => &table.columns,
            Some(crate::Relation::View(view)) => &view.columns,
            _ => &[],
        }
    }

    /// Given a table or a view, and a column's position.
    pub fn domain_of_column(&self, (relation, position): (ObjectId, u16)) -> Option<ObjectId> {
        self.columns_of_row(relation).get(usize::from(position))?.domain
    }

    /// For each field of a table's or a view's row type, its domain. Empty if none has one.
    pub fn domains_of_row(&self, relation: ObjectId) -> Vec<Option<ObjectId>> {
        let domains =
            self.columns_of_row(relation).iter().filter(|it| !it.dropped).map(|it| it.domain);
        if domains.clone().any(|it| it.is_some()) { domains.collect() } else { Vec::new() }
    }
}
