//! The first copy of the rows, which can be resumed, and comparing the two sides at one point.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use postgres::Client;

use super::batch::Replicas;
use super::lanes::connect_writer;
use super::progress::Piece;
use super::replica::Replica;
use super::walsender::{Lsn, WalSender};
use crate::address::Address;
use crate::comparison::{EqualTables, checksums};
use crate::rows::{self, compare, copy_piece, in_parallel, list_tables};
use crate::{Error, progress};

/// A snapshot of the source that sees exactly what committed before `position`.
pub(super) struct Point {
    pub position: Lsn,
    /// In a transaction at the snapshot, which lasts as long as this does.
    pub anchor: Client,
    pub snapshot: String,
}

impl Point {
    pub fn take(source: &Address) -> Result<Point, Error> {
        Point::take_within(source, Duration::ZERO)
    }

    /// Fails once it has waited for `limit` for one open transaction. Zero is no limit.
    pub fn take_within(source: &Address, limit: Duration) -> Result<Point, Error> {
        let mut sender = WalSender::connect(source)?;
        sender.limit_lock_waits(limit)?;
        let (position, snapshot) = sender.create_slot(&super::new_name(), true)?;
        let mut anchor = rows::reader(source, &snapshot)?;
        let snapshot = anchor.query_one("SELECT pg_export_snapshot()", &[])?.get(0);
        Ok(Point { position, anchor, snapshot })
    }

    /// Each table with the first block of each of its pieces, for its size as it is now.
    fn pieces<'a>(
        &mut self,
        replicas: &'a Replicas,
    ) -> Result<Vec<(&'a Replica, Vec<i64>)>, Error> {
        let tables = list_tables(&mut self.anchor)?.into_iter();
        let starts = tables.map(|table| (table.relation, table.pieces().collect()));
        let mut starts: BTreeMap<_, _> = starts.collect();
        Ok(replicas
            .values()
            .map(|it| (it, starts.remove(&it.table.relation).unwrap_or_default()))
            .collect())
    }
}

/// Copies what earlier runs have not.
pub(super) fn copy(
    source: &Address,
    target: &Address,
    keeper: &mut Client,
    replicas: &Replicas,
    jobs: usize,
) -> Result<(), Error> {
    let mut point = Point::take(source)?;
    let (stored, mut left, mut unfinished) = (Piece::load_all(keeper)?, Vec::new(), Vec::new());
    for (replica, starts) in point.pieces(replicas)? {
        let (relation, file) = (replica.table.relation, replica.file);
        let mut earlier: Vec<_> = stored.iter().filter(|it| it.relation == relation).collect();
        if earlier.iter().any(|it| it.start == Piece::WHOLE) {
            continue;
        }
        // Pieces from several snapshots fit together only by keys, and only if no unchanged row has moved.
        // A table with code is one piece, though an earlier release cut it into several.
        let is_whole = replica.key.is_empty() || replica.table.has_code;
        if is_whole || earlier.iter().all(|it| it.file != file) {
            keeper.batch_execute(&format!("TRUNCATE ONLY {}", replica.table.quoted_name))?;
            Piece::forget_all_of(relation, keeper)?;
            earlier.clear();
        }
        let piece = |start| Piece { relation, file, start, copied_at: point.position };
        let missing =
            starts.into_iter().filter(|&start| earlier.iter().all(|it| it.start != start));
        left.extend(missing.map(|start| (replica, piece(start), !earlier.is_empty())));
        unfinished.push(piece(Piece::WHOLE));
    }
    let runner = Mutex::new(&mut *keeper);
    let connect = || {
        let copier = connect_writer(target, &mut **runner.lock().expect("no job panics"))?;
        Ok((rows::reader(source, &point.snapshot)?, copier))
    };
    in_parallel(
        &left,
        jobs,
        &progress("Copying"),
        connect,
        |(from, to), &(replica, piece, may_overlap)| {
            if may_overlap {
                replica.delete(to, &replica.read_keys(from, &replica.table.piece(piece.start))?)?;
            }
            copy_piece(from, to, &replica.table, piece.start)?;
            piece.store(to)
        },
    )?;
    unfinished.into_iter().try_for_each(|piece| piece.store(keeper))
}

/// The target must be at the point. A table that the source rewrites meanwhile can't be compared.
pub(super) fn verify(
    source: &Address,
    target: &Address,
    point: &mut Point,
    relations: &BTreeSet<u32>,
    jobs: usize,
) -> Result<EqualTables, Error> {
    let all = list_tables(&mut point.anchor)?;
    let tables = Vec::from_iter(all.iter().filter(|table| relations.contains(&table.relation)));
    let sums = checksums(&tables, || rows::reader(source, &point.snapshot), target, jobs)?;
    let rewritten = rows::rewritten_tables(&mut point.anchor)?;
    let sums = sums.into_iter().filter(|(table, _)| !rewritten.contains(&table.relation));
    sums.map(|(table, [sent, stored])| Ok((table.relation, compare(table, sent, stored)?)))
        .collect()
}
