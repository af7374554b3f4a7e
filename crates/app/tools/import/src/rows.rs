//! Copying tables in parallel pieces, and reading them back.

use std::io::{self, BufRead, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use indicatif::ProgressBar;
use postgres::{Client, GenericClient};
use ring::digest;

use crate::Error;
use crate::address::Address;

/// 16 MiB of the source's heap.
const BLOCKS_PER_PIECE: i64 = 2048;

const REWRITTEN: &str = "SELECT oid FROM pg_class
    WHERE relkind = 'r' AND relfilenode <> 0 AND relfilenode IS DISTINCT FROM pg_relation_filenode(oid)";

pub(crate) struct Table {
    /// The source's oid.
    pub relation: u32,
    pub quoted_name: String,
    /// Quoted, and without generated columns.
    pub columns: String,
    /// The generated ones, which the target computes for itself. None if they can't be read.
    generated: Option<String>,
    /// Whether it has some that can't: only a query gives them, and only the code of checks can be kept out of one.
    pub hides_generated: bool,
    pub blocks: i64,
    /// Whether an index, a check or the like calls a function that a role wrote. To plan a query,
    /// the source runs those that have constant arguments, and does so as the reader. So such a table
    /// is only ever copied whole, by a COPY that has no query.
    pub has_code: bool,
}

impl Table {
    /// The first block of each piece. The size was read after the snapshot was taken, so no row that
    /// it sees lies beyond them.
    pub fn pieces(&self) -> impl Iterator<Item = i64> + use<> {
        let end = if self.has_code { self.blocks.min(1) } else { self.blocks };
        (0..end).step_by(BLOCKS_PER_PIECE as usize)
    }

    /// Whether [`copy`] reads all that is needed of it, and so notices any rewrite that matters.
    pub fn is_read_only_in_pieces(&self) -> bool {
        self.blocks > 0 && self.generated.is_none()
    }

    /// Gives the rows of a piece of the source's table, or all rows on either side.
    pub fn copy_out(&self, start: Option<i64>) -> String {
        let Table { quoted_name, columns, .. } = self;
        match start.filter(|_| !self.has_code) {
            Some(start) => format!("COPY (SELECT {columns} FROM {}) TO STDOUT", self.piece(start)),
            None if columns.is_empty() => format!("COPY {quoted_name} TO STDOUT"),
            None => format!("COPY {quoted_name} ({columns}) TO STDOUT"),
        }
    }

    /// The same, with the generated columns too.
    fn copy_out_all(&self, start: Option<i64>) -> String {
        let Some(generated) = &self.generated else { return self.copy_out(start) };
        let start = start.filter(|_| !self.has_code);
        let from = start.map_or(format!("ONLY {}", self.quoted_name), |start| self.piece(start));
        let comma = if self.columns.is_empty() { "" } else { ", " };
        format!("COPY (SELECT {}{comma}{generated} FROM {from}) TO STDOUT", self.columns)
    }

    /// Takes what a SELECT of its columns gives.
    pub fn copy_in(&self) -> String {
        match &*self.columns {
            "" => format!("COPY {} FROM STDIN", self.quoted_name),
            columns => format!("COPY {} ({columns}) FROM STDIN", self.quoted_name),
        }
    }

    /// For after FROM, on the source.
    pub fn piece(&self, start: i64) -> String {
        let (name, end) = (&self.quoted_name, start + BLOCKS_PER_PIECE);
        format!("ONLY {name} WHERE ctid >= '({start},0)' AND ctid < '({end},0)'")
    }
}

/// A connection that sees an exported snapshot.
pub(crate) fn reader(source: &Address, snapshot: &str) -> Result<Client, Error> {
    let mut reader = source.connect()?;
    reader.batch_execute(&format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{snapshot}'"
    ))?;
    Ok(reader)
}

pub(crate) fn list_tables(source: &mut Client) -> Result<Vec<Table>, Error> {
    let sql = "
        WITH callers AS (
            SELECT classid, objid FROM pg_depend
            LEFT JOIN pg_operator o ON (refclassid, refobjid) = (o.tableoid, o.oid)
            JOIN pg_proc p ON p.oid = coalesce(oprcode::oid, refobjid) AND refclassid IN (p.tableoid, o.tableoid)
            JOIN pg_language l ON l.oid = prolang AND lanname NOT IN ('c', 'internal')
        ), with_planned_code AS (
            SELECT indrelid FROM pg_index WHERE ('pg_class'::regclass, indexrelid) IN (TABLE callers)
            UNION SELECT conrelid FROM pg_constraint WHERE (tableoid, oid) IN (TABLE callers) AND contype <> 'c'
            UNION SELECT stxrelid FROM pg_statistic_ext WHERE (tableoid, oid) IN (TABLE callers)
            UNION SELECT relid FROM pg_partitioned_table, pg_partition_tree(partrelid)
            WHERE ('pg_class'::regclass, partrelid) IN (TABLE callers)
        ), with_code AS (
            TABLE with_planned_code UNION SELECT conrelid FROM pg_constraint WHERE (tableoid, oid) IN (TABLE callers)
        )
        SELECT c.oid, format('%I.%I', nspname, relname),
               coalesce(string_agg(quote_ident(attname), ', ' ORDER BY attnum) FILTER (WHERE attgenerated = ''), ''),
               coalesce(pg_relation_size(c.oid), 0) / current_setting('block_size')::bigint,
               c.oid IN (SELECT * FROM with_code),
               string_agg(quote_ident(attname), ', ' ORDER BY attnum) FILTER (WHERE attgenerated = 's'),
               c.oid IN (TABLE with_planned_code)
        FROM pg_class c
        JOIN pg_namespace n ON n.oid = relnamespace
        LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        WHERE relkind = 'r' AND nspname !~ '^pg_' AND nspname <> 'information_schema'
        GROUP BY c.oid, nspname, relname ORDER BY nspname, relname";
    let table = |row: postgres::Row| Table {
        relation: row.get(0),
        quoted_name: row.get(1),
        columns: row.get(2),
        generated: row.get::<_, Option<String>>(5).filter(|_| !row.get::<_, bool>(6)),
        hides_generated: row.get::<_, Option<&str>>(5).is_some() && row.get(6),
        blocks: row.get(3),
        has_code: row.get(4),
    };
    Ok(source.query(sql, &[])?.into_iter().map(table).collect())
}

/// Those whose file has changed or gone since the snapshot that `anchor` is at. TRUNCATE empties a table for
/// older snapshots too, and other rewrites move its rows between the pieces.
pub(crate) fn rewritten_tables(anchor: &mut Client) -> Result<Vec<u32>, Error> {
    Ok(anchor.query(REWRITTEN, &[])?.iter().map(|row| row.get(0)).collect())
}

/// This comes after a query of the table, whose lock still holds its file.
fn check_file(reader: &mut Client, table: &Table) -> Result<(), Error> {
    match reader.query(&format!("{REWRITTEN} AND oid = $1"), &[&table.relation])?.is_empty() {
        true => Ok(()),
        false => Err(Error::Unfit("the source rewrote it meanwhile".into())),
    }
}

/// A query finds its table and columns by the names of now, whatever its snapshot. This comes after one, whose lock still holds them.
fn check_names(reader: &mut Client, table: &Table) -> Result<(), Error> {
    let sql = "SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        JOIN pg_attribute ON attrelid = c.oid AND NOT attisdropped
        WHERE c.oid = $1 AND ARRAY[nspname, relname, attname]::text[]
            IS DISTINCT FROM (pg_identify_object_as_address(c.tableoid, c.oid, attnum)).object_names";
    match reader.query(sql, &[&table.relation])?.is_empty() {
        true => Ok(()),
        false => {
            Err(Error::Unfit("the source has replaced it or one of its columns meanwhile".into()))
        }
    }
}

/// Stands for a set of rows, in whatever order they come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Checksum {
    pub rows: u64,
    sum: u128,
}

impl Checksum {
    pub fn add(&mut self, other: Checksum) {
        *self = Checksum { rows: self.rows + other.rows, sum: self.sum.wrapping_add(other.sum) };
    }

    /// Of the piece at `start`, or of all rows.
    pub fn read(
        client: &mut impl GenericClient,
        table: &Table,
        start: Option<i64>,
    ) -> Result<Checksum, Error> {
        Checksum::of(client.copy_out(&table.copy_out_all(start))?, &mut io::sink())
    }

    /// From that of what was sent, that of what the target must have. A stored value may differ from
    /// what its expression gives now, if a function has been replaced since.
    pub fn with_generated(self, source: &mut Client, table: &Table) -> Result<Checksum, Error> {
        if table.generated.is_some() { Checksum::read(source, table, None) } else { Ok(self) }
    }

    /// Of rows in COPY's text format, which are passed on to `sink`.
    fn of(mut rows: impl BufRead, sink: &mut impl Write) -> Result<Checksum, Error> {
        let (mut checksum, mut line) = (Checksum::default(), Vec::new());
        while rows.read_until(b'\n', &mut line)? > 0 {
            crate::interruption::check()?;
            let hash = digest::digest(&digest::SHA256, &line);
            let sum = u128::from_le_bytes(*hash.as_ref().first_chunk().expect("32 bytes"));
            checksum.add(Checksum { rows: 1, sum });
            sink.write_all(&line)?;
            line.clear();
        }
        Ok(checksum)
    }
}

/// Returns the checksum of what was sent for each table.
pub(crate) fn copy(
    source: &Address,
    snapshot: &str,
    target: &Address,
    tables: &[Table],
    jobs: usize,
    progress: &ProgressBar,
) -> Result<Vec<Checksum>, Error> {
    let pieces: Vec<_> = (tables.iter().enumerate())
        .flat_map(|(index, table)| table.pieces().map(move |start| (index, start)))
        .collect();
    let connect = || Ok((reader(source, snapshot)?, target.connect()?));
    let copied = in_parallel(&pieces, jobs, progress, connect, |(from, to), &(index, start)| {
        let table = &tables[index];
        let failed =
            |error| Error::Copy { table: table.quoted_name.clone(), source: Box::new(error) };
        let checksum = copy_piece(from, to, table, start).map_err(failed)?;
        check_file(from, table).map_err(failed)?;
        Ok((index, checksum))
    })?;
    let mut checksums = vec![Checksum::default(); tables.len()];
    for (index, checksum) in copied {
        checksums[index].add(checksum);
    }
    Ok(checksums)
}

pub(crate) fn copy_piece(
    from: &mut Client,
    to: &mut impl GenericClient,
    table: &Table,
    start: i64,
) -> Result<Checksum, Error> {
    let rows = from.copy_out(&table.copy_out(Some(start)))?;
    let mut sink = to.copy_in(&table.copy_in())?;
    let checksum = Checksum::of(rows, &mut sink)?;
    check_names(from, table)?;
    sink.finish()?;
    Ok(checksum)
}

pub(crate) fn verify(
    target: &Address,
    tables: &[Table],
    sent: &[Checksum],
    jobs: usize,
    progress: &ProgressBar,
) -> Result<(), Error> {
    let expected: Vec<_> = tables.iter().zip(sent).collect();
    let connect = || target.connect();
    in_parallel(&expected, jobs, progress, connect, |client, &(table, sent)| {
        let quoted_name = &table.quoted_name;
        match Checksum::read(client, table, None)? {
            stored if stored == *sent => Ok(()),
            stored => Err(Error::Mismatch {
                table: quoted_name.clone(),
                sent: sent.rows,
                stored: stored.rows,
            }),
        }
    })?;
    Ok(())
}

/// Does `work` on every item, in any order, until one fails. Each thread has its own connections.
pub(crate) fn in_parallel<Item: Sync, Connections, Output: Send>(
    items: &[Item],
    jobs: usize,
    progress: &ProgressBar,
    connect: impl Fn() -> Result<Connections, Error> + Sync,
    work: impl Fn(&mut Connections, &Item) -> Result<Output, Error> + Sync,
) -> Result<Vec<Output>, Error> {
    progress.set_length(items.len() as u64);
    let next = AtomicUsize::new(0);
    let job = || {
        let (mut connections, mut outputs) = (connect()?, Vec::new());
        while let Some(item) = items.get(next.fetch_add(1, Relaxed)) {
            let output = work(&mut connections, item);
            outputs.push(output.inspect_err(|_| next.store(items.len(), Relaxed))?);
            progress.inc(1);
        }
        Ok(outputs)
    };
    let outputs: Result<Vec<_>, Error> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..jobs.min(items.len())).map(|_| scope.spawn(job)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a job panicked")).collect()
    });
    progress.abandon();
    Ok(outputs?.into_iter().flatten().collect())
}

pub(crate) fn compare(table: &Table, sent: Checksum, stored: Checksum) -> Result<u64, Error> {
    let table = table.quoted_name.clone();
    (sent == stored).then_some(sent.rows).ok_or(Error::Mismatch {
        table,
        sent: sent.rows,
        stored: stored.rows,
    })
}
