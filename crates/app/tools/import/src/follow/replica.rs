//! One table that is kept up to date, and the statements that change it on the target.

use std::io::Write;

use postgres::{Client, GenericClient, SimpleQueryMessage};

use super::pgoutput::{Field, Relation, Tuple};
use super::walsender::Lsn;
use crate::Error;
use crate::rows::Table;

const KEYS_PER_DELETE: usize = 1000;

pub(super) struct Replica {
    pub table: Table,
    pub relation: Relation,
    /// Changes when the source rewrites the table, which moves its rows.
    pub file: u32,
    pub columns: Vec<Column>,
    /// The positions of the primary key's columns. Empty if there is none.
    pub key: Vec<usize>,
    /// Without a key: where in the log its rows were copied.
    pub copied_at: Lsn,
}

pub(super) struct Column {
    pub name: String,
    quoted_name: String,
    data_type: String,
}

impl Replica {
    /// The source's search path must be empty, so that types have their schemas.
    pub fn describe(source: &mut Client, table: Table) -> Result<Replica, Error> {
        let sql = "
            SELECT c.oid, pg_relation_filenode(c.oid), relreplident::text, relpersistence = 'p', attname::text,
                   quote_ident(attname), format_type(atttypid, atttypmod), coalesce(attnum = ANY (conkey), false),
                   coalesce(cardinality(conkey), 0)
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
            LEFT JOIN pg_constraint ON conrelid = c.oid AND contype = 'p' AND NOT condeferrable
            WHERE c.oid = $1::text::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
            ORDER BY attnum";
        let (rows, name) = (source.query(sql, &[&table.quoted_name])?, &table.quoted_name);
        let key: Vec<_> = (0..rows.len()).filter(|&position| rows[position].get(7)).collect();
        let (identity, is_logged): (&str, bool) = (rows[0].get(2), rows[0].get(3));
        if !is_logged {
            return Err(Error::Unfit(format!(
                "{name} is not in the source's log; run ALTER TABLE {name} SET LOGGED"
            )));
        } else if key.len() as i32 != rows[0].get::<_, i32>(8) {
            return Err(Error::Unfit(format!(
                "the primary key of {name} has a generated column, which is not logged"
            )));
        } else if identity != "f" && (identity != "d" || key.is_empty()) {
            // Once it is published, the source would refuse to update it.
            return Err(Error::Unfit(format!(
                "the source does not log which rows of {name} change; run ALTER TABLE {name} REPLICA IDENTITY FULL"
            )));
        }
        let column = |row: &postgres::Row| Column {
            name: row.get(4),
            quoted_name: row.get(5),
            data_type: row.get(6),
        };
        let (relation, file, columns) =
            (rows[0].get(0), rows[0].get(1), rows.iter().map(column).collect());
        Ok(Replica { table, relation, file, columns, key, copied_at: 0 })
    }

    pub fn key_of(&self, row: &Tuple) -> Tuple {
        self.key.iter().map(|&position| row[position].clone()).collect()
    }

    /// The keys of the source's rows that come after FROM.
    pub fn read_keys(&self, source: &mut Client, from: &str) -> Result<Vec<Tuple>, Error> {
        let names: Vec<_> = self.key.iter().map(|&at| &*self.columns[at].quoted_name).collect();
        select(source, &format!("SELECT {} FROM {from}", names.join(", ")))
    }

    /// Those rows with these keys that the source has now.
    pub fn read_rows(&self, source: &mut Client, keys: &[Tuple]) -> Result<Vec<Tuple>, Error> {
        let Table { quoted_name, columns, .. } = &self.table;
        select(
            source,
            &format!("SELECT {columns} FROM ONLY {quoted_name} WHERE {}", self.has_key_among(keys)),
        )
    }

    pub fn delete(&self, target: &mut Client, keys: &[Tuple]) -> Result<(), Error> {
        for keys in keys.chunks(KEYS_PER_DELETE) {
            let (name, condition) = (&self.table.quoted_name, self.has_key_among(keys));
            target.batch_execute(&format!("DELETE FROM ONLY {name} WHERE {condition}"))?;
        }
        Ok(())
    }

    fn has_key_among(&self, keys: &[Tuple]) -> String {
        let columns = || self.key.iter().map(|&position| &self.columns[position]);
        let list = |items: Vec<String>| format!("({})", items.join(", "));
        let values = |key: &Tuple| {
            list(columns().zip(key).map(|(column, field)| column.literal(field)).collect())
        };
        let names = list(columns().map(|column| column.quoted_name.clone()).collect());
        format!("{names} IN (VALUES {})", keys.iter().map(values).collect::<Vec<_>>().join(", "))
    }

    /// For a table without a key. Nothing tells equal rows apart, so all go and the others come back.
    pub fn delete_one(&self, target: &mut impl GenericClient, row: &Tuple) -> Result<(), Error> {
        let is_equal = |(column, field): (&Column, _)| {
            format!(
                "{}::text IS NOT DISTINCT FROM {}::text",
                column.quoted_name,
                column.literal(field)
            )
        };
        let conditions: Vec<_> = self.columns.iter().zip(row).map(is_equal).collect();
        let sql = format!(
            "DELETE FROM ONLY {} WHERE {}",
            self.table.quoted_name,
            conditions.join(" AND ")
        );
        match target.execute(&sql, &[])? {
            0 => Err(Error::Unfit(format!(
                "the target lacks a row of {} that the source changed",
                self.table.quoted_name
            ))),
            count => self.insert(target, &vec![row.clone(); count as usize - 1]),
        }
    }

    pub fn insert(&self, target: &mut impl GenericClient, rows: &[Tuple]) -> Result<(), Error> {
        if rows.is_empty() {
            return Ok(());
        }
        let Table { quoted_name, columns, .. } = &self.table;
        let mut sink = target.copy_in(&format!("COPY {quoted_name} ({columns}) FROM STDIN"))?;
        for row in rows {
            let fields: Vec<_> = row.iter().map(copy_text).collect();
            writeln!(sink, "{}", fields.join("\t"))?;
        }
        Ok(sink.finish().map(drop)?)
    }
}

impl Column {
    fn literal(&self, field: &Field) -> String {
        match field {
            Field::Text(text) => format!("'{}'::{}", text.replace('\'', "''"), self.data_type),
            Field::Null | Field::Unchanged => "NULL".to_owned(),
        }
    }
}

fn copy_text(field: &Field) -> String {
    match field {
        Field::Text(text) => text
            .replace('\\', "\\\\")
            .replace('\t', "\\t")
            .replace('\n', "\\n")
            .replace('\r', "\\r"),
        Field::Null => "\\N".to_owned(),
        Field::Unchanged => unreachable!("such a row is read from the source"),
    }
}

fn select(client: &mut Client, sql: &str) -> Result<Vec<Tuple>, Error> {
    let rows = client.simple_query(sql)?.into_iter().filter_map(|message| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        let field =
            |position| row.get(position).map_or(Field::Null, |text| Field::Text(text.to_owned()));
        Some((0..row.len()).map(field).collect())
    });
    Ok(rows.collect())
}
