//! From chunks to a plugin's messages. It does no I/O, and says what it needs next.

mod merge;
mod messages;
mod options;
mod pgoutput;
mod playback;
mod shown;
mod test_decoding;

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidepool_base::{KeyRange, Row, TreeId};
use tidepool_catalog::{Event, Truncation, Viewer};
use tidepool_txn::RowKey;
use tidepool_types::{Context, Encoding, Result, Styles, TimeZone, bail};

use self::merge::Merge;
pub use self::messages::{Message, Messages};
pub use self::options::Options;
use self::playback::{Playback, Played};
use self::shown::Shown;
pub(crate) use self::shown::with_room_for_filters;
use crate::record::{Bytes, Chunk, LEAST_WIDTH, Record, Unpacked, damaged};
use crate::{Lsn, Plugin};

/// Each batch waits for a round of the session's thread.
const MOST_MESSAGE_BYTES: usize = 4 << 20;
const MOST_KNOWN_TABLES: usize = 4096;
/// PostgreSQL reserves the ids below this.
const FIRST_TRANSACTION_ID: u32 = 3;

/// How the consumer's session has values written.
pub struct Presentation {
    /// Its catalog is shared with no other thread.
    pub viewer: Viewer,
    pub time_zone: TimeZone,
    pub styles: Styles,
    pub encoding: Encoding,
    pub clock: fn() -> i64,
}

pub(crate) enum Need {
    /// The stream's next.
    Chunks,
    Rows(Vec<RowKey>),
    /// The first rows of a range.
    Blocks(TreeId, KeyRange),
    /// Only for the messages to be taken.
    Room,
    /// It has reached a limit.
    Nothing,
}

#[derive(Clone, Copy)]
struct Transaction {
    id: u32,
    time: i64,
    commit: Lsn,
    /// One that shows no change is not sent at all.
    is_announced: bool,
}

impl Transaction {
    fn end(&self) -> Lsn {
        Lsn(self.commit.0 + LEAST_WIDTH)
    }
}

#[derive(Clone, Copy)]
enum RowChange<'a> {
    Insert(&'a [u8]),
    Update { old: Option<&'a [u8]>, new: &'a [u8] },
    Delete(&'a [u8]),
}

/// An output plugin.
trait Format: Send {
    fn begin(&mut self, out: &mut Messages, transaction: &Transaction) -> Result<()>;
    fn change(
        &mut self,
        out: &mut Messages,
        table: &Arc<Shown>,
        change: RowChange<'_>,
        context: &Context,
    ) -> Result<()>;
    fn truncate(
        &mut self,
        out: &mut Messages,
        tables: &[&Arc<Shown>],
        how: Truncation,
    ) -> Result<()>;
    fn message(
        &mut self,
        out: &mut Messages,
        is_transactional: bool,
        prefix: &str,
        content: &[u8],
    ) -> Result<()>;
    fn commit(
        &mut self,
        out: &mut Messages,
        transaction: &Transaction,
        context: &Context,
    ) -> Result<()>;
}

/// Hands a plugin the transactions that have something to show.
struct Emitter {
    format: Box<dyn Format>,
    /// `None` also within one that the consumer has already.
    transaction: Option<Transaction>,
    out: Messages,
}

impl Emitter {
    /// Comes before each message of a transaction.
    fn go_to(&mut self, position: Lsn) -> Result<()> {
        let transaction = self.transaction.as_mut().ok_or_else(damaged)?;
        (self.out.position, self.out.transaction_id) = (position, transaction.id);
        if std::mem::replace(&mut transaction.is_announced, true) {
            return Ok(());
        }
        self.format.begin(&mut self.out, transaction)
    }

    fn change(
        &mut self,
        position: Lsn,
        table: &Arc<Shown>,
        change: RowChange<'_>,
        context: &Context,
    ) -> Result<()> {
        let Some(change) = table.filtered(change, context)? else { return Ok(()) };
        self.go_to(position)?;
        self.format.change(&mut self.out, table, change, context)
    }
}

pub(crate) struct Decoder {
    options: Options,
    presentation: Presentation,
    emitter: Emitter,
    /// By their descriptions. `None` for one that the consumer has not asked for.
    known_tables: FxHashMap<Vec<u8>, Option<Arc<Shown>>>,
    chunks: VecDeque<Row>,
    records: Unpacked,
    /// The present chunk's. One that can't be shown fails only the transactions that need it.
    tables: Vec<Result<Option<Arc<Shown>>>>,
    /// Of the next record.
    position: Lsn,
    finished: Lsn,
    pub last_commit_time: i64,
    merge: Option<Merge>,
    playback: Option<Playback>,
    earlier_messages: u64,
}

impl Decoder {
    pub fn new(start: Lsn, options: Options, presentation: Presentation) -> Decoder {
        let format: Box<dyn Format> = match options.plugin {
            Plugin::PgOutput => Box::new(pgoutput::PgOutput::new(&options, presentation.encoding)),
            Plugin::TestDecoding => Box::new(test_decoding::TestDecoding::new(&options)),
        };
        Decoder {
            options,
            presentation,
            emitter: Emitter { format, transaction: None, out: Messages::default() },
            known_tables: FxHashMap::default(),
            chunks: VecDeque::new(),
            records: Unpacked::default(),
            tables: Vec::new(),
            position: start,
            finished: start,
            last_commit_time: 0,
            merge: None,
            playback: None,
            earlier_messages: 0,
        }
    }

    /// Every transaction that commits before this has been decoded.
    pub fn finished(&self) -> Lsn {
        self.finished
    }

    /// Goes on, given what it last needed.
    pub fn run(&mut self, rows: Vec<Row>) -> Result<(Messages, Need)> {
        match (&mut self.merge, &mut self.playback) {
            (Some(merge), _) => merge.supply(rows)?,
            (_, Some(playback)) if playback.is_starved() => playback.supply(rows),
            _ => self.chunks.extend(rows),
        }
        let Presentation { ref time_zone, styles, encoding, clock, .. } = self.presentation;
        let context = Context {
            time_zone: time_zone.clone(),
            styles,
            client_encoding: encoding,
            ..Context::default()
        };
        self.emitter.out.time = clock();
        let need = loop {
            if self.emitter.out.size_bytes() >= MOST_MESSAGE_BYTES {
                break Need::Room;
            } else if let Some(need) = self.advance(&context)? {
                break need;
            }
        };
        self.earlier_messages += self.emitter.out.count();
        Ok((std::mem::take(&mut self.emitter.out), need))
    }

    fn advance(&mut self, context: &Context) -> Result<Option<Need>> {
        if let Some(merge) = &mut self.merge {
            if let Some(keys) = merge.wanted() {
                return Ok(Some(Need::Rows(keys)));
            } else if !merge.advance(&mut self.emitter, context)? {
                self.merge = None;
            }
            Ok(None)
        } else if let Some(played) = self.playback.as_mut().map_or(Ok(None), Playback::next)? {
            let (position, event) = match played {
                Played::Event(position, event) => (position, event),
                Played::Starved(need) => return Ok(Some(need)),
            };
            let record = event.to_record()?.map_tables(|description| self.shown(description));
            self.take_record(record, position, context)
        } else if !self.records.is_used_up() {
            let (mut records, position) = (std::mem::take(&mut self.records), self.position);
            let shown = |number: u32| self.tables.get(number as usize).ok_or_else(damaged)?.clone();
            let record = records.take::<Record<'_>>()?.map_tables(shown);
            self.position.0 += record.width();
            let need = self.take_record(record, position, context);
            self.records = records;
            need
        } else if let Some(row) = self.chunks.pop_front() {
            self.open(Chunk::from_row(&row)?).map(|()| None)
        } else {
            Ok(Some(Need::Chunks))
        }
    }

    fn open(&mut self, chunk: Chunk<'_>) -> Result<()> {
        let mut records = Unpacked::new(chunk.compressed)?;
        self.tables.clear();
        for Bytes(description) in records.take::<Vec<_>>()? {
            let shown = self.shown(description);
            self.tables.push(shown);
        }
        (self.records, self.position) = (records, chunk.start);
        Ok(())
    }

    fn shown(&mut self, description: &[u8]) -> Result<Option<Arc<Shown>>> {
        if let Some(known) = self.known_tables.get(description) {
            return Ok(known.clone());
        } else if self.known_tables.len() > MOST_KNOWN_TABLES {
            self.known_tables.clear();
        }
        let relation = postcard::from_bytes(description).map_err(|_| damaged())?;
        let shown = Shown::new(relation, &self.options, &self.presentation.viewer)?.map(Arc::new);
        self.known_tables.insert(description.to_vec(), shown.clone());
        Ok(shown)
    }

    fn take_record(
        &mut self,
        record: Record<'_, Result<Option<Arc<Shown>>>>,
        position: Lsn,
        context: &Context,
    ) -> Result<Option<Need>> {
        let emitter = &mut self.emitter;
        match (record, emitter.transaction) {
            (Record::Begin(begin), _) => {
                let commit = Lsn(position.0 + begin.width);
                if self.options.until.is_some_and(|until| commit >= until.max(self.finished)) {
                    return Ok(Some(Need::Nothing));
                }
                let id = FIRST_TRANSACTION_ID
                    + (begin.timestamp.0 % u64::from(u32::MAX - FIRST_TRANSACTION_ID)) as u32;
                let transaction = Transaction { id, time: begin.time, commit, is_announced: false };
                emitter.transaction = (commit >= self.finished).then_some(transaction);
            }
            (_, None) => {}
            (Record::Change { table, is_update, old, new }, _) => {
                let change = match (old.map(|it| it.0), new) {
                    (old, Some(Bytes(new))) if is_update => RowChange::Update { old, new },
                    (_, Some(Bytes(new))) => RowChange::Insert(new),
                    (old, None) => RowChange::Delete(old.ok_or_else(damaged)?),
                };
                table?.map_or(Ok(()), |table| emitter.change(position, &table, change, context))?;
            }
            (Record::Truncate(all, how), _) => {
                let all = all.into_iter().collect::<Result<Vec<_>>>()?;
                let mut tables = Vec::from_iter(all.iter().flatten());
                tables.retain(|table| {
                    table.publishes(Event::Truncate) && !table.is_shown_as_ancestor()
                });
                if !tables.is_empty() {
                    emitter.go_to(position)?;
                    emitter.format.truncate(&mut emitter.out, &tables, how)?;
                }
            }
            (Record::Message { database, is_transactional, prefix, content }, _) => {
                if self.options.has_messages
                    && database == self.presentation.viewer.catalog.own_database()
                {
                    match is_transactional {
                        true => emitter.go_to(position)?,
                        false => {
                            (emitter.out.position, emitter.out.transaction_id) =
                                (Lsn(self.position.0 + LEAST_WIDTH), 0)
                        }
                    }
                    emitter.format.message(
                        &mut emitter.out,
                        is_transactional,
                        prefix,
                        content.0,
                    )?;
                }
            }
            (Record::Spilled(table, spilled), _) => {
                self.merge = table?.map(|table| Merge::new(table, *spilled, position))
            }
            (Record::Recording { tree, undone }, _) => {
                self.playback = Some(Playback::new(tree, undone))
            }
            (Record::Play { below, .. }, _) => {
                self.playback.as_mut().ok_or_else(damaged)?.play(below, position)
            }
            (Record::Gap(table), _) => {
                if let Some(table) = table? {
                    let name = &table.own_name().name;
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "table \"{name}\" got rows at {position} that the feed lacks"
                    );
                }
            }
            (Record::Commit, Some(transaction)) => {
                if transaction.is_announced {
                    emitter.go_to(transaction.end())?;
                    emitter.format.commit(&mut emitter.out, &transaction, context)?;
                }
                (self.last_commit_time, self.playback) = (transaction.time, None);
                (emitter.transaction, self.finished) = (None, transaction.end());
                if self
                    .options
                    .most_messages
                    .is_some_and(|most| self.earlier_messages + emitter.out.count() >= most)
                {
                    return Ok(Some(Need::Nothing));
                }
            }
        }
        Ok(None)
    }
}
