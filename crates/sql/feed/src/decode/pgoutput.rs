//! The `pgoutput` plugin: PostgreSQL's "Logical Replication Message Formats".

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidepool_base::Fields;
use tidepool_catalog::{ObjectId, ReplicaIdentity, Truncation};
use tidepool_types::{Context, Encoding, Result, Value};

use super::shown::Shown;
use super::{Format, Messages, Options, RowChange, Transaction};

pub(super) struct PgOutput {
    is_binary: bool,
    encoding: Encoding,
    /// What the consumer was last told of each table.
    described: FxHashMap<ObjectId, Arc<Shown>>,
    value: Value,
}

impl PgOutput {
    pub fn new(options: &Options, encoding: Encoding) -> PgOutput {
        PgOutput {
            is_binary: options.is_binary,
            encoding,
            described: FxHashMap::default(),
            value: Value::Null,
        }
    }

    fn describe(&mut self, out: &mut Messages, table: &Arc<Shown>) -> Result<()> {
        let id = table.shown_name().id;
        if self.described.get(&id).is_some_and(|known| Arc::ptr_eq(known, table)) {
            return Ok(());
        }
        let message = table
            .description
            .get_or_init(|| self.relation_message(table))
            .as_ref()
            .map_err(Clone::clone)?;
        // Partitions that appear as their root take turns here.
        let known = self.described.insert(id, table.clone());
        if known.is_some_and(
            |known| matches!(known.description.get(), Some(Ok(known)) if known == message),
        ) {
            return Ok(());
        }
        for (attribute, _) in table.relation.columns.iter().zip(&table.is_sent).filter(|it| *it.1) {
            let Some(schema) = &attribute.type_schema else { continue };
            out.add_preamble(|body| {
                body.push(b'Y');
                body.extend(attribute.type_id.to_be_bytes());
                self.put_string(body, schema)?;
                self.put_string(body, &attribute.column.data_type.name())
            })?;
        }
        out.add_preamble(|body| {
            body.extend_from_slice(message);
            Ok(())
        })
    }

    fn relation_message(&self, table: &Shown) -> Result<Vec<u8>> {
        let (name, mut body) = (table.shown_name(), vec![b'R']);
        body.extend(name.id.0.to_be_bytes());
        self.put_string(&mut body, &name.schema)?;
        self.put_string(&mut body, &name.name)?;
        body.push(match name.identity {
            ReplicaIdentity::Default => b'd',
            ReplicaIdentity::Nothing => b'n',
            ReplicaIdentity::Full => b'f',
            ReplicaIdentity::Index(_) => b'i',
        });
        body.extend(column_count(table));
        for (at, attribute) in
            (0..).zip(&table.relation.columns).filter(|it| table.is_sent[usize::from(it.0)])
        {
            body.push(name.identity_columns.contains(&at).into());
            self.put_string(&mut body, &attribute.column.name)?;
            let of = &attribute.column.data_type;
            body.extend(attribute.type_id.to_be_bytes());
            body.extend(
                if attribute.type_id == of.oid() { of.typmod().0 } else { -1 }.to_be_bytes(),
            );
        }
        Ok(body)
    }

    fn put_string(&self, body: &mut Vec<u8>, text: &str) -> Result<()> {
        let start = body.len();
        body.extend_from_slice(text.as_bytes());
        self.encoding.encode_from(start, body).map(|()| body.push(0))
    }

    /// Of an old row, all but the replica identity is sent as null.
    fn put_row(
        &mut self,
        body: &mut Vec<u8>,
        table: &Shown,
        row: &[u8],
        is_old: bool,
        context: &Context,
    ) -> Result<()> {
        body.push(match table.shown_name().identity {
            _ if !is_old => b'N',
            ReplicaIdentity::Full => b'O',
            _ => b'K',
        });
        body.extend(column_count(table));
        let mut fields = Fields::of(row);
        for ((at, attribute), is_sent) in (0..).zip(&table.relation.columns).zip(&table.is_sent) {
            let field = fields.next();
            if !is_sent {
                continue;
            }
            table.decode(&attribute.column, field, &mut self.value)?;
            if self.value.is_null() || is_old && !table.own_name().identity_columns.contains(&at) {
                body.push(b'n');
                continue;
            }
            body.extend_from_slice(if self.is_binary { b"b\0\0\0\0" } else { b"t\0\0\0\0" });
            let start = body.len();
            if self.is_binary {
                self.value.write_binary(&attribute.column.data_type, self.encoding, body)?;
            } else {
                self.value.write_text(body, context);
                self.encoding.encode_from(start, body)?;
            }
            let length = (body.len() - start) as u32;
            body[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
        Ok(())
    }
}

fn column_count(table: &Shown) -> [u8; 2] {
    (table.is_sent.iter().filter(|it| **it).count() as u16).to_be_bytes()
}

impl Format for PgOutput {
    fn begin(&mut self, out: &mut Messages, transaction: &Transaction) -> Result<()> {
        out.add(|body| {
            body.push(b'B');
            body.extend(transaction.commit.0.to_be_bytes());
            body.extend(transaction.time.to_be_bytes());
            body.extend(transaction.id.to_be_bytes());
            Ok(())
        })
    }

    fn change(
        &mut self,
        out: &mut Messages,
        table: &Arc<Shown>,
        change: RowChange<'_>,
        context: &Context,
    ) -> Result<()> {
        self.describe(out, table)?;
        let (kind, old, new) = match change {
            RowChange::Insert(new) => (b'I', None, Some(new)),
            RowChange::Update { old, new } => (b'U', old, Some(new)),
            RowChange::Delete(old) => (b'D', Some(old), None),
        };
        out.add(|body| {
            body.push(kind);
            body.extend(table.shown_name().id.0.to_be_bytes());
            old.map_or(Ok(()), |old| self.put_row(body, table, old, true, context))?;
            new.map_or(Ok(()), |new| self.put_row(body, table, new, false, context))
        })
    }

    fn truncate(
        &mut self,
        out: &mut Messages,
        tables: &[&Arc<Shown>],
        how: Truncation,
    ) -> Result<()> {
        tables.iter().try_for_each(|table| self.describe(out, table))?;
        out.add(|body| {
            body.push(b'T');
            body.extend((tables.len() as u32).to_be_bytes());
            body.push(u8::from(how.cascades) | u8::from(how.restarts_sequences) << 1);
            body.extend(tables.iter().flat_map(|table| table.shown_name().id.0.to_be_bytes()));
            Ok(())
        })
    }

    fn message(
        &mut self,
        out: &mut Messages,
        is_transactional: bool,
        prefix: &str,
        content: &[u8],
    ) -> Result<()> {
        let position = out.position;
        out.add(|body| {
            body.extend([b'M', is_transactional.into()]);
            body.extend(position.0.to_be_bytes());
            self.put_string(body, prefix)?;
            body.extend((content.len() as u32).to_be_bytes());
            body.extend_from_slice(content);
            Ok(())
        })
    }

    fn commit(&mut self, out: &mut Messages, transaction: &Transaction, _: &Context) -> Result<()> {
        out.add(|body| {
            body.extend(b"C\0");
            let numbers = [transaction.commit.0, transaction.end().0, transaction.time as u64];
            body.extend_from_slice(numbers.map(u64::to_be_bytes).as_flattened());
            Ok(())
        })
    }
}
