//! One table that is kept up to date, and the statements that change it on the target.

use std::borrow::Borrow;
use std::collections::HashSet;
use std::io::{BufRead, Write};

use postgres::{Client, GenericClient, SimpleQueryMessage};
use postgres_protocol::escape::escape_literal;

use super::pgoutput::{Field, Tuple};
use super::walsender::Lsn;
use crate::Error;
use crate::rows::Table;

const KEYS_PER_STATEMENT: usize = 1000;
const MESSAGE_BYTES: usize = 64 << 10;

/// To spell such a key would run the domain's checks as the importing role, on both sides.
const HAS_DOMAIN_WITHIN_KEY: &str = "
    WITH RECURSIVE within(type, is_inner) AS (
        SELECT atttypid, false FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
        WHERE indrelid = $1 AND indisprimary
        UNION
        SELECT part, true FROM within JOIN pg_type t ON t.oid = type, LATERAL (
            VALUES (typelem), (typbasetype)
            UNION SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
            UNION SELECT rngsubtype FROM pg_range r WHERE type::text IN (rngtypid::text, to_jsonb(r)->>'rngmultitypid')
        ) parts(part)
    )
    SELECT EXISTS (SELECT FROM within JOIN pg_constraint ON contypid = type AND is_inner AND type <> 0)";

pub(super) struct Replica {
    pub table: Table,
    /// Changes when the source rewrites the table, which moves its rows.
    pub file: u32,
    pub columns: Vec<Column>,
    /// The positions of the primary key's columns. Empty if there is none.
    pub key: Vec<usize>,
    /// Where the log has generated columns among the others, in descending order.
    generated: Vec<usize>,
    /// Without a key: where in the log its rows were copied.
    pub copied_at: Lsn,
}

pub(super) struct Column {
    pub name: String,
    quoted_name: String,
    /// Not a domain, since a cast to one would run its checks as the importing role.
    data_type: String,
    /// In the key, if it is compared by an extension's operator: that operator's schema.
    operator_schema: Option<String>,
}

impl Replica {
    pub fn describe(source: &mut Client, table: Table) -> Result<Replica, Error> {
        let sql = "
            SELECT pg_relation_filenode(c.oid), relreplident::text, relpersistence = 'p', coalesce(indnkeyatts, 0),
                   EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND attgenerated = 'v')
            FROM pg_class c LEFT JOIN pg_index ON indrelid = c.oid AND indisprimary AND indimmediate
            WHERE c.oid = $1";
        let (about, name) = (source.query_one(sql, &[&table.relation])?, &table.quoted_name);
        let sql = "
            SELECT attname::text, quote_ident(attname), 
                   CASE typtype WHEN 'd' THEN format_type(typbasetype, typtypmod) ELSE format_type(atttypid, atttypmod) END,
                   nullif(opcnamespace::regnamespace::text, 'pg_catalog'), o.oid IS NOT NULL
            FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
            LEFT JOIN pg_index ON indrelid = attrelid AND indisprimary AND indimmediate
            LEFT JOIN pg_opclass o ON o.oid = indclass[array_position(indkey::int2[], attnum)]
            WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
            ORDER BY attnum";
        let rows = source.query(sql, &[&table.relation])?;
        let key: Vec<_> = (0..rows.len()).filter(|&position| rows[position].get(4)).collect();
        let (identity, is_logged): (&str, bool) = (about.get(1), about.get(2));
        if !is_logged {
            return Err(Error::Unfit(format!(
                "{name} is not in the source's log; run ALTER TABLE {name} SET LOGGED"
            )));
        } else if key.len() as i32 != about.get::<_, i32>(3) {
            return Err(Error::Unfit(format!(
                "the primary key of {name} has a generated column, which is not logged"
            )));
        } else if source.query_one(HAS_DOMAIN_WITHIN_KEY, &[&table.relation])?.get(0) {
            return Err(Error::Unfit(format!(
                "the primary key of {name} has a row, an array or a range of a domain, which can't be followed"
            )));
        } else if identity == "f" && about.get(4) {
            // It can't be published, so the source would refuse to update the table.
            return Err(Error::Unfit(format!("{name} has a virtual column, which is not logged")));
        } else if identity != "f" && (identity != "d" || key.is_empty()) {
            // Once it is published, the source would refuse to update it.
            return Err(Error::Unfit(format!(
                "the source does not log which rows of {name} change; run ALTER TABLE {name} REPLICA IDENTITY FULL"
            )));
        }
        let column = |row: &postgres::Row| Column {
            name: row.get(0),
            quoted_name: row.get(1),
            data_type: row.get(2),
            operator_schema: row.get(3),
        };
        let (file, columns) = (about.get(0), rows.iter().map(column).collect());
        let sql = "
            SELECT position::int - 1 FROM (
                SELECT attgenerated, rank() OVER (ORDER BY attnum) AS position FROM pg_attribute
                WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
            ) logged WHERE attgenerated = 's' ORDER BY 1 DESC";
        let generated = match publishes_generated(source)? {
            true => source.query(sql, &[&table.relation])?,
            false => Vec::new(),
        };
        let generated = generated.iter().map(|row| row.get::<_, i32>(0) as usize).collect();
        Ok(Replica { table, file, columns, key, generated, copied_at: 0 })
    }

    /// Of what the log has for each column, keeps what the target does not compute for itself.
    pub fn without_generated<T>(&self, mut logged: Vec<T>) -> Vec<T> {
        for &position in &self.generated {
            if position < logged.len() {
                logged.remove(position);
            }
        }
        logged
    }

    /// Whether a row can be found by the columns for which `identity` is true.
    pub fn is_identified_by(&self, identity: &[bool]) -> bool {
        match self.key.is_empty() {
            true => !identity.contains(&false),
            false => self.key.iter().all(|&position| identity[position]),
        }
    }

    pub fn key_of(&self, row: &Tuple) -> Tuple {
        self.key.iter().map(|&position| row[position].clone()).collect()
    }

    /// The keys of the source's rows that come after FROM.
    pub fn read_keys(&self, source: &mut Client, from: &str) -> Result<Vec<Tuple>, Error> {
        let names: Vec<_> = self.key.iter().map(|&at| &*self.columns[at].quoted_name).collect();
        select(source, &format!("SELECT {} FROM {from}", names.join(", ")))
    }

    /// The source's rows with these keys.
    pub fn read_source(&self, source: &mut Client, keys: &[Tuple]) -> Result<Vec<Tuple>, Error> {
        if !self.table.has_code || keys.is_empty() {
            return self.read_rows(source, keys);
        }
        let (keys, mut rows) = (keys.iter().collect::<HashSet<_>>(), Vec::new());
        for line in source.copy_out(&self.table.copy_out(None))?.lines() {
            let row: Tuple = line?.split('\t').map(copied_field).collect();
            if keys.contains(&self.key_of(&row)) {
                rows.push(row);
            }
        }
        Ok(rows)
    }

    /// The rows with these keys.
    pub fn read_rows(
        &self,
        client: &mut impl GenericClient,
        keys: &[Tuple],
    ) -> Result<Vec<Tuple>, Error> {
        let (Table { quoted_name, columns, .. }, mut rows) = (&self.table, Vec::new());
        for condition in self.conditions(keys) {
            let sql = format!("SELECT {columns} FROM ONLY {quoted_name} WHERE {condition}");
            rows.extend(select(client, &sql)?);
        }
        Ok(rows)
    }

    pub fn delete(
        &self,
        target: &mut impl GenericClient,
        keys: &[impl Borrow<Tuple>],
    ) -> Result<(), Error> {
        let name = &self.table.quoted_name;
        for condition in self.conditions(keys) {
            target.batch_execute(&format!("DELETE FROM ONLY {name} WHERE {condition}"))?;
        }
        Ok(())
    }

    /// Between them, they hold for the rows with these keys.
    fn conditions(&self, keys: &[impl Borrow<Tuple>]) -> Vec<String> {
        let keys: Vec<&Tuple> = keys.iter().map(Borrow::borrow).collect();
        let columns = || self.key.iter().map(|&position| &self.columns[position]);
        // IN finds its operators by the search path, which is empty.
        if columns().any(|column| column.operator_schema.is_some()) {
            let is_equal = |(column, field): (&Column, _)| {
                let schema = column.operator_schema.as_deref().unwrap_or("pg_catalog");
                // Only for exactly these types can no role's operator be a better match.
                let Column { quoted_name, data_type, .. } = column;
                format!("{quoted_name}::{data_type} OPERATOR({schema}.=) {}", column.literal(field))
            };
            let has_key = |key| Vec::from_iter(columns().zip(key).map(is_equal)).join(" AND ");
            return keys.into_iter().map(has_key).collect();
        }
        let list = |items: Vec<String>| format!("({})", items.join(", "));
        let values = |key: &Tuple| {
            list(columns().zip(key).map(|(column, field)| column.literal(field)).collect())
        };
        let names = list(columns().map(|column| column.quoted_name.clone()).collect());
        let has_key_among = |keys: &[&Tuple]| {
            format!(
                "{names} IN (VALUES {})",
                Vec::from_iter(keys.iter().copied().map(values)).join(", ")
            )
        };
        keys.chunks(KEYS_PER_STATEMENT).map(has_key_among).collect()
    }

    /// For a table without a key. Returns whether there was such a row.
    pub fn delete_one(&self, target: &mut impl GenericClient, row: &Tuple) -> Result<bool, Error> {
        // Values that are equal may differ, as 1.0 and 1.00 do. So this compares how they print.
        let is_same = |(column, field): (&Column, &Field)| {
            let (name, text) = (&column.quoted_name, quote(field));
            format!(" AND format('%L', {name}) COLLATE \"C\" = quote_nullable({text}::text)")
        };
        let conditions: String = self.columns.iter().zip(row).map(is_same).collect();
        let from = format!("FROM ONLY {}", self.table.quoted_name);
        let sql = format!(
            "DELETE {from} WHERE ctid IN (SELECT ctid {from} WHERE true{conditions} LIMIT 1)"
        );
        Ok(target.execute(&sql, &[])? == 1)
    }

    pub fn insert(&self, target: &mut impl GenericClient, rows: &[&Tuple]) -> Result<(), Error> {
        if rows.is_empty() {
            return Ok(());
        }
        let (mut sink, mut text) = (target.copy_in(&self.table.copy_in())?, Vec::new());
        for row in rows {
            spell_for_copy(row, &mut text);
            if text.len() >= MESSAGE_BYTES {
                sink.write_all(text.drain(..).as_slice())?;
            }
        }
        sink.write_all(&text)?;
        Ok(sink.finish().map(drop)?)
    }
}

/// From 18 on, the source refuses to update a table whose replica identity has a generated column
/// that is not published.
pub(super) fn publishes_generated(source: &mut Client) -> Result<bool, Error> {
    Ok(source.query_one("SELECT current_setting('server_version_num')::int >= 180000", &[])?.get(0))
}

impl Column {
    fn literal(&self, field: &Field) -> String {
        format!("{}::{}", quote(field), self.data_type)
    }
}

fn quote(field: &Field) -> String {
    match field {
        Field::Text(text) => escape_literal(text),
        Field::Null | Field::Unchanged => "NULL".to_owned(),
    }
}

fn spell_for_copy(row: &Tuple, line: &mut Vec<u8>) {
    for (position, field) in row.iter().enumerate() {
        line.extend((position > 0).then_some(b'\t'));
        match field {
            Field::Text(text) => text.bytes().for_each(|byte| match byte {
                b'\\' => line.extend(b"\\\\"),
                b'\t' => line.extend(b"\\t"),
                b'\n' => line.extend(b"\\n"),
                b'\r' => line.extend(b"\\r"),
                _ => line.push(byte),
            }),
            Field::Null => line.extend(b"\\N"),
            Field::Unchanged => unreachable!("such a row is completed first"),
        }
    }
    line.push(b'\n');
}

/// As COPY TO spells it.
fn copied_field(spelling: &str) -> Field {
    if spelling == "\\N" {
        return Field::Null;
    }
    let (mut text, mut characters) = (String::new(), spelling.chars());
    while let Some(character) = characters.next() {
        text.push(match (character == '\\').then(|| characters.next()).flatten() {
            Some('b') => '\x08',
            Some('f') => '\x0c',
            Some('n') => '\n',
            Some('r') => '\r',
            Some('t') => '\t',
            Some('v') => '\x0b',
            escaped => escaped.unwrap_or(character),
        });
    }
    Field::Text(text)
}

fn select(client: &mut impl GenericClient, sql: &str) -> Result<Vec<Tuple>, Error> {
    let rows = client.simple_query(sql)?.into_iter().filter_map(|message| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        let field =
            |position| row.get(position).map_or(Field::Null, |text| Field::Text(text.to_owned()));
        Some((0..row.len()).map(field).collect())
    });
    Ok(rows.collect())
}
