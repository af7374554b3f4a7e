//! Taking in the partitions that the source has gained since the import began, and the tables that it has rewritten.

use postgres::Client;

use super::replica::Replica;
use super::rows::Point;
use super::stream::Stream;
use super::{Import, schema_at};
use crate::rows::compare;
use crate::rows::{Checksum, Table, copy_piece, list_tables, rewritten_tables};
use crate::schema::{Schema, Stage};
use crate::{Error, News};

impl Import<'_> {
    /// The target is brought to a point of the log that is later than their publication. One
    /// transaction then creates them with their rows as of that point, and stores the new schema's
    /// fingerprint. So they have every change before the point and, from the log, every one after it.
    /// The new fingerprint knows no doubts, so the tables in doubt are compared at that point first.
    ///
    /// If it succeeds, this attempt's schema is out of date.
    pub(super) fn adopt(&mut self, stream: &mut Stream<'_>, new: &[u32]) -> Result<(), Error> {
        let tables = |source: &mut Client| -> Result<Vec<Table>, Error> {
            Ok(list_tables(source)?.into_iter().filter(|it| new.contains(&it.relation)).collect())
        };
        for table in tables(&mut self.reader)? {
            let Replica { table, .. } = Replica::describe(&mut self.reader, table)?;
            let (name, sql) = (
                &self.progress.name,
                "SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
                 WHERE pubname = $1 AND prrelid = $2",
            );
            if self.reader.query(sql, &[name, &table.relation])?.is_empty() {
                let table = &table.quoted_name;
                let add = format!("ALTER PUBLICATION {name} ADD TABLE ONLY {table}");
                self.reader.batch_execute(&add)?;
            }
        }
        let mut point = Point::take(self.source)?;
        let old = schema_at(self.source, &mut point.anchor, &point.snapshot, Some(&self.progress))?;
        if old.new_partitions != new {
            return Err(Error::NotTakenIn);
        }
        let mut schema = Schema::dump(self.source, &mut point.anchor, &point.snapshot, true, None)?;
        stream.apply_until(point.position, None, &mut self.keeper, &mut self.progress)?;
        let mut in_doubt = old.in_doubt;
        in_doubt.retain(|it| self.replicas.contains_key(it));
        if !in_doubt.is_empty() {
            let equal = stream.keep_alive(self.progress.applied, || {
                super::rows::verify(self.source, self.target, &mut point, &in_doubt, self.jobs())
            })?;
            if equal.len() < in_doubt.len() {
                return Err(Error::NotTakenIn);
            }
        }

        schema.omit_like(self.schema);
        let gained = |stage| schema.gained_over(self.schema, stage);
        // To attach a partition gives it its parent's indexes, unless it has their like already.
        let (attachments, before_rows): (Vec<_>, Vec<_>) =
            gained(Stage::BeforeRows).into_iter().partition(|it| it.is_attachment);
        let (index_attachments, after_rows): (Vec<_>, Vec<_>) =
            gained(Stage::AfterRows).into_iter().partition(|it| it.is_attachment);
        let mut transaction = self.keeper.transaction()?;
        // Their rows may refer to each other, so all are attached while they are empty. A replica checks no foreign key.
        for object in [before_rows, after_rows, attachments, index_attachments].concat() {
            object.create(&mut transaction)?;
        }
        transaction.batch_execute("SET LOCAL session_replication_role = replica")?;
        let mut names = Vec::new();
        for table in tables(&mut point.anchor)? {
            let mut sent = Checksum::default();
            for start in table.pieces() {
                sent.add(copy_piece(&mut point.anchor, &mut transaction, &table, start)?);
            }
            let sent = sent.with_generated(&mut point.anchor, &table)?;
            compare(&table, sent, Checksum::read(&mut transaction, &table, None)?)?;
            names.push(table.quoted_name);
        }
        if rewritten_tables(&mut point.anchor)?.iter().any(|it| new.contains(it)) {
            return Err(Error::NotTakenIn);
        }
        super::Progress::store_schema(&schema, &mut transaction)?;
        transaction.commit()?;
        for name in names {
            (self.tell)(News::Progress(&format!("Copied the new partition {name}.")));
        }
        Ok(())
    }
}
