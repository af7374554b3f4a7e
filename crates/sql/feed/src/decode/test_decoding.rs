//! The `test_decoding` plugin: a line of text for each change of any table.

use std::sync::Arc;

use tidepool_base::Fields;
use tidepool_catalog::{FeedAttribute, FeedName, Truncation};
use tidepool_types::{Context, Result, Type, Value, quote_identifier};

use super::shown::Shown;
use super::{Format, Messages, Options, RowChange, Transaction};

pub(super) struct TestDecoding {
    shows_ids: bool,
    shows_times: bool,
}

impl TestDecoding {
    pub fn new(options: &Options) -> TestDecoding {
        TestDecoding { shows_ids: options.shows_ids, shows_times: options.shows_times }
    }

    fn with_id(&self, word: &str, transaction: &Transaction) -> String {
        if self.shows_ids { format!("{word} {}", transaction.id) } else { word.to_owned() }
    }
}

fn add(out: &mut Messages, line: impl AsRef<[u8]>) -> Result<()> {
    out.add(|body| {
        body.extend_from_slice(line.as_ref());
        Ok(())
    })
}

fn name_of(table: &Shown) -> String {
    let FeedName { schema, name, .. } = table.own_name();
    format!("{}.{}", quote_identifier(schema), quote_identifier(name))
}

fn row_text(table: &Shown, row: &[u8], is_old: bool, context: &Context) -> Result<String> {
    let (mut fields, mut text) = (Fields::of(row), String::new());
    for (at, FeedAttribute { column, type_id, type_name, .. }) in (0..).zip(&table.relation.columns)
    {
        let mut value = Value::Null;
        table.decode(column, fields.next(), &mut value)?;
        if column.dropped
            || is_old && (value.is_null() || !table.own_name().identity_columns.contains(&at))
        {
            continue;
        }
        let plain = || value.to_text(context);
        let literal = match Type::from_oid(*type_id) {
            _ if value.is_null() => "null".to_owned(),
            Some(
                Type::Int2
                | Type::Int4
                | Type::Int8
                | Type::Oid
                | Type::Float4
                | Type::Float8
                | Type::Numeric(_),
            ) => plain(),
            Some(Type::Bit(_) | Type::VarBit(_)) => format!("B'{}'", plain()),
            Some(Type::Bool) => value.is_true().to_string(),
            _ => format!("'{}'", plain().replace('\'', "''")),
        };
        text += &format!(" {}[{type_name}]:{literal}", quote_identifier(&column.name));
    }
    Ok(text)
}

impl Format for TestDecoding {
    fn begin(&mut self, out: &mut Messages, transaction: &Transaction) -> Result<()> {
        add(out, self.with_id("BEGIN", transaction))
    }

    fn change(
        &mut self,
        out: &mut Messages,
        table: &Arc<Shown>,
        change: RowChange<'_>,
        context: &Context,
    ) -> Result<()> {
        let text = |row, is_old| row_text(table, row, is_old, context);
        let what = match change {
            RowChange::Insert(new) => format!("INSERT:{}", text(new, false)?),
            RowChange::Update { old: None, new } => format!("UPDATE:{}", text(new, false)?),
            RowChange::Update { old: Some(old), new } => {
                format!("UPDATE: old-key:{} new-tuple:{}", text(old, true)?, text(new, false)?)
            }
            RowChange::Delete(_) if table.own_name().identity_columns.is_empty() => {
                "DELETE: (no-tuple-data)".to_owned()
            }
            RowChange::Delete(old) => format!("DELETE:{}", text(old, true)?),
        };
        add(out, format!("table {}: {what}", name_of(table)))
    }

    fn truncate(
        &mut self,
        out: &mut Messages,
        tables: &[&Arc<Shown>],
        how: Truncation,
    ) -> Result<()> {
        let flags = match (how.restarts_sequences, how.cascades) {
            (true, true) => "restart_seqs cascade",
            (true, false) => "restart_seqs",
            (false, true) => "cascade",
            (false, false) => "(no-flags)",
        };
        let names = Vec::from_iter(tables.iter().map(|table| name_of(table))).join(", ");
        add(out, format!("table {names}: TRUNCATE: {flags}"))
    }

    fn message(
        &mut self,
        out: &mut Messages,
        is_transactional: bool,
        prefix: &str,
        content: &[u8],
    ) -> Result<()> {
        let (flag, size) = (u8::from(is_transactional), content.len());
        let head = format!("message: transactional: {flag} prefix: {prefix}, sz: {size} content:");
        add(out, [head.as_bytes(), content].concat())
    }

    fn commit(
        &mut self,
        out: &mut Messages,
        transaction: &Transaction,
        context: &Context,
    ) -> Result<()> {
        let mut line = self.with_id("COMMIT", transaction);
        if self.shows_times {
            line += &format!(" (at {})", Value::TimestampTz(transaction.time).to_text(context));
        }
        add(out, line)
    }
}
