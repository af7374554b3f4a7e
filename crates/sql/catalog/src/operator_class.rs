//! The operator classes of B-trees.
//!
//! A class is for one type, and also takes those that PostgreSQL stores alike. With another string type's class, values
//! compare as that type's do: `bpchar_ops` ignores trailing spaces, and `text_ops` tells the cases of a `citext` apart.

use tidepool_types::{Result, SqlError, Type, bail, quote_identifier};

use crate::{Index, IndexPart, IndexSource, StoredSql, Table};

/// The type that a class is for. An index sorts text by its bytes, so the pattern classes order as the default ones do.
fn type_of(class: &str) -> Option<Type> {
    let name = match class.strip_suffix("_ops")? {
        "text_pattern" | "varchar_pattern" | "varchar" => "text",
        "bpchar_pattern" => "bpchar",
        "citext" => return Some(Type::Citext),
        other => other,
    };
    Type::from_name(name).ok().flatten()
}

/// The type as which a class compares values of another. Fails if it does not take them.
pub fn type_compared_by(class: &str, of: &Type) -> Result<Option<Type>> {
    use Type::*;
    let Some(own) = type_of(class) else {
        return Err(SqlError::unsupported(format_args!("operator class \"{class}\"")));
    };
    Ok(match (&own, of) {
        (Text, Citext) | (Bpchar(_), Text | Varchar(_)) | (Oid, Int4) => Some(own),
        (Text, Varchar(_))
        | (Inet | Cidr, Inet | Cidr)
        | (Bit(_) | VarBit(_), Bit(_) | VarBit(_))
        | (Record(_), Record(_)) => None,
        _ if own.same_as(of) || own == Oid && of.is_object_name() => None,
        _ => bail!(DATATYPE_MISMATCH, "operator class \"{class}\" does not accept data type {of}"),
    })
}

impl IndexPart {
    /// The type of its operator class, if that compares otherwise than the part's own.
    pub fn type_of_class(&self) -> Option<Type> {
        type_compared_by(self.operator_class.as_ref()?, &self.data_type).ok().flatten()
    }

    /// Gives it the type of its class. A column becomes an expression, since only those are cast to their part's type.
    pub fn adopt_type_of_class(&mut self, table: &Table) {
        let Some(of_class) = self.type_of_class() else { return };
        if let Some(position) = self.column() {
            let name = quote_identifier(&table.column(position).name);
            self.source = IndexSource::Expression(StoredSql::plain(name));
        }
        self.data_type = of_class;
    }

    /// The column that it is written as, whatever it is cast to.
    pub fn written_column(&self, table: &Table) -> Option<u16> {
        match &self.source {
            IndexSource::Column(position) => Some(*position),
            IndexSource::Expression(text) => {
                let mut columns = table.live_columns().filter(|_| self.operator_class.is_some());
                columns.find(|it| quote_identifier(&it.1.name) == text.text).map(|it| it.0)
            }
        }
    }

    /// Whether it has this class, or one of the same family.
    pub fn has_class(&self, class: &str) -> bool {
        let is_for_patterns = |class: &str| class.ends_with("_pattern_ops");
        matches!(type_compared_by(class, &self.data_type), Ok(None))
            && is_for_patterns(class) == self.operator_class.as_deref().is_some_and(is_for_patterns)
    }
}

impl Index {
    /// [`Index::plain_columns`], for uses to which it is no matter how they compare.
    pub fn written_columns(&self, table: &Table) -> Option<Vec<u16>> {
        self.parts.iter().map(|part| part.written_column(table)).collect()
    }

    /// Whether it lets other rows collide than its classes say, as an earlier release's may. An index that is not
    /// unique gives the same results under any class, and keeps its columns' types.
    pub fn ignores_a_class(&self) -> bool {
        self.unique && self.parts.iter().any(|part| part.type_of_class().is_some())
    }
}
