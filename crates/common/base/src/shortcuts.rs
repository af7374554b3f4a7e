//! A switch for each shortcut: a mechanism that saves time, and without which every answer is the same.
//!
//! Benchmarks turn them to learn what each gains, and tests to run each with and without the others. They are no
//! settings for users. A process takes them from `TIDEPOOL_SHORTCUTS`, and a running node from `tidepool shortcuts`.
//! A thread may have its own, so that simulated clusters don't meet.
//!
//! Ask [`Shortcut::is_on`] once, where the shortcut is *chosen*. Whatever carries it out, or meets its traces, must not
//! ask: another node may be set otherwise, and a `Live` switch may turn between any two instructions.

use std::cell::Cell;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};

/// Each line is `Variant = name, default, when it may turn`.
macro_rules! shortcuts {
    ($($(#[doc = $doc:literal])+ $variant:ident = $name:ident, $default:ident, $turning:ident;)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Shortcut {
            $($(#[doc = $doc])+ $variant,)+
        }

        const LIST: &[Entry] = &[$(Entry {
            shortcut: Shortcut::$variant,
            name: stringify!($name),
            is_on_by_default: $default,
            turning: Turning::$turning,
            description: concat!($($doc),+),
        },)+];
    };
}

const ON: bool = true;
const OFF: bool = false;

// One that is off says what it gains, why it is off, when to turn it on, and its entry in the journal.
shortcuts! {
    /// Inserts, increments and foreign keys assume success, and the transaction runs again if that was wrong.
    Premises = premises, ON, Live;
    /// A statement that locks rows by their keys takes no snapshot, and does not read them first.
    BlindLocks = blind_locks, ON, Live;
    /// A statement that reads one row by its key takes no snapshot.
    LoneReads = lone_reads, ON, Live;
    /// A query reads at a guess, and takes a snapshot only if that was wrong.
    Guesses = guesses, ON, Live;
    /// A statement on one row by its key, or an INSERT of a few, runs without operators.
    FlatPrograms = flat_programs, ON, Live;
    /// A thread with many busy connections asks for all of one's memory at once, as that goes on.
    Footprints = footprints, ON, Live;
    /// An increment reserves its amount, and does not lock its row. One that is declared deferred always does so.
    Escrow = escrow, ON, Live;
    /// An upsert can be an increment, and so can an update with COALESCE, CASE, RETURNING or a subquery on a row that it holds.
    OtherIncrements = other_increments, ON, Live;
    /// A writer takes a hot row from one that has yet to commit.
    Chains = chains, ON, Live;
    /// A writer in a chain says with its lock what it will make of the row.
    Forecasts = forecasts, ON, Live;
    /// A transaction that comes to a crowded row runs once without locks, to learn its forecasts.
    Rehearsals = rehearsals, ON, Live;
    /// An ordered value is drawn beside the locks that it follows.
    EarlyDraws = early_draws, ON, Live;
    /// A draw leaves the rows that were added to in escrow, and the coordinator commits their sharers in the order of their ids.
    RankedDraws = ranked_draws, ON, Live;
    /// A transaction that draws ordered values in a row asks for several at once.
    SpareDraws = spare_draws, ON, Live;
    /// SKIP LOCKED takes the first free rows at their owner.
    QueueHeads = queue_heads, ON, Live;
    /// A taker with further conditions looks at the first free rows, and has the owner choose among those that meet them.
    SiftedQueues = sifted_queues, ON, Live;
    /// Under SERIALIZABLE a foreign key's parent does not count as read, so a change of its other columns fails no one.
    UnreadParents = unread_parents, ON, Live;
    /// An INSERT that first looks for its own unique key assumes that it finds none, so that a batch of those takes one round trip.
    GuardedInserts = guarded_inserts, ON, Live;
    /// Triggers that only read share a snapshot, and the keys of many are read in one round trip.
    Foresight = foresight, ON, Live;
    /// A statement of many rows asks at once for the unique keys, children or advisory locks of its next ones, which saves a round trip or more for each.
    LocksInTurn = locks_in_turn, ON, Live;
    /// A shard skips the empty leaves that it has crossed at the head of a queue.
    Vacancies = vacancies, ON, Live;
    /// A hot row goes to its next increment as soon as its holder's commit begins.
    Handover = handover, ON, Live;
    /// The holder is told who is next, and hands the row over itself.
    Nomination = nomination, ON, Live;
    /// In a long queue, one shard's increments stand together.
    Cohorts = cohorts, ON, Live;
    /// A commit that shares a hot row enters behind a holder whose commit has begun, and the next holder enters behind it at once.
    EarlyEntry = early_entry, ON, Live;
    /// A waiter leaves its queue as soon as the row has changed, if that dooms it or may.
    EarlyRefusals = early_refusals, ON, Live;
    /// A commit asks for its timestamp beside its claims.
    EarlyTimestamps = early_timestamps, ON, Live;
    /// An evicted leaf leaves an outline, and takes blind writes without being read.
    HollowPages = hollow_pages, ON, Live;
    /// A busy tail is split before its rows come.
    SplitTails = split_tails, ON, Live;
    /// A shard grants shared locks itself, under its copy of the page.
    LocalLocks = local_locks, ON, Live;
    /// A busy shard with few commits sends them to the sequencer's log.
    SharedLog = shared_log, ON, Live;
    /// With `--relay auto`, crowded nodes on one machine write by way of a relay.
    Relay = relay, ON, Live;
    /// Threads that are short of cores rest between rounds, and write less often.
    Rests = rests, ON, Live;
    /// So do those of a node whose many clients are mostly silent. At a bank's load that saves up to a quarter of its CPU. It is off
    /// because the median wait grows by two fifths or more. Turn it on where CPU or packets are paid for (journal/a-banks-load.md).
    Leisure = leisure, OFF, Live;
    /// A thread makes the round of a sleeping sibling, and does not wake it.
    Borrowing = borrowing, ON, Live;
    /// A commit makes no claim on an entry of an index that no one reads.
    Waivers = waivers, ON, Live;
    /// A shard keeps its installs for a moment, and answers reads of those rows itself.
    FreshRows = fresh_rows, ON, Live;
    /// A request goes on assuming after a wait for a row, if a second run could go on from the locks that it has.
    PremisesAfterWaits = premises_after_waits, ON, Live;
    /// An increment that can't be assumed still shares its row, if the commit comes straight after it.
    LastIncrements = last_increments, ON, Live;
    /// The limits of chains grow with the time of a round trip.
    MeasuredPatience = measured_patience, ON, Live;
    /// A quiet row trusts forecasts once a follower has waited there for a few rounds.
    LateTrust = late_trust, ON, Live;
    /// A shard with many commits keeps its batches, though one of them passes on a hot row.
    SteadyBatches = steady_batches, ON, Live;
    /// The empty leaves of a busy tail stay for as long as rows move towards them.
    PatientTails = patient_tails, ON, Live;
    /// A recovery opens before it has read the lost pages, and keeps the outlines. With history beyond the caches, that saves a stall of
    /// 2.5 s. It is off because it lost commits in 0.6. Turn it on once its repair has been attacked from outside (journal/lazy-replay.md).
    LazyReplay = lazy_replay, OFF, Live;
    /// A second run assumes the opposite of the premise that was wrong, and a rollback shares its rows as a commit does.
    SecondGuesses = second_guesses, ON, Live;

    /// For tests: shards choose as they do when they send much, but commit little.
    SeemBusy = seem_busy, OFF, Live;
    /// For tests: shards choose as they do when they commit much.
    SeemCrowded = seem_crowded, OFF, Live;
    /// For tests: shards choose as they do without load, unless they seem busy.
    SeemIdle = seem_idle, OFF, Live;
}

const _: () = assert!(LIST.len() <= u64::BITS as usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turning {
    /// At any moment, on each node by itself.
    Live,
    /// Only before a process starts.
    AtStart,
}

struct Entry {
    shortcut: Shortcut,
    name: &'static str,
    is_on_by_default: bool,
    turning: Turning,
    description: &'static str,
}

static OF_PROCESS: AtomicU64 = AtomicU64::new(Shortcuts::DEFAULT.0);

thread_local! {
    static OF_THREAD: Cell<Option<Shortcuts>> = const { Cell::new(None) };
}

impl Shortcut {
    #[inline]
    pub fn is_on(self) -> bool {
        Shortcuts::current().has(self)
    }

    pub fn all() -> impl Iterator<Item = Shortcut> {
        LIST.iter().map(|entry| entry.shortcut)
    }

    pub fn name(self) -> &'static str {
        LIST[self as usize].name
    }

    pub fn turning(self) -> Turning {
        LIST[self as usize].turning
    }

    pub fn description(self) -> &'static str {
        LIST[self as usize].description.trim_start()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShortcutError {
    #[error("there is no shortcut \"{0}\"; there are {names}", names = names())]
    Unknown(String),
    #[error("\"{0}\" is not NAME=on, NAME=off, NAME=default, all=off, all=default or drawn=SEED")]
    Malformed(String),
    #[error("{0} can't be turned while a node runs")]
    NotLive(&'static str),
}

fn names() -> String {
    Vec::from_iter(Shortcut::all().map(Shortcut::name)).join(", ")
}

/// Those that are on. It prints as the changes that make it of the default.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Shortcuts(u64);

impl Shortcuts {
    pub const NONE: Shortcuts = Shortcuts(0);
    pub const DEFAULT: Shortcuts = {
        let (mut all, mut index) = (Shortcuts::NONE, 0);
        while index < LIST.len() {
            all = all.with(LIST[index].shortcut, LIST[index].is_on_by_default);
            index += 1;
        }
        all
    };

    #[inline]
    pub fn current() -> Shortcuts {
        OF_THREAD.get().unwrap_or_else(|| Shortcuts(OF_PROCESS.load(Ordering::Relaxed)))
    }

    #[inline]
    pub const fn has(self, shortcut: Shortcut) -> bool {
        self.0 >> shortcut as u32 & 1 == 1
    }

    pub const fn with(self, shortcut: Shortcut, is_on: bool) -> Shortcuts {
        Shortcuts(self.0 & !(1 << shortcut as u32) | (is_on as u64) << shortcut as u32)
    }

    /// A random subset. Each switch goes by its name, so a seed keeps its meaning when the list changes.
    pub fn drawn(seed: u64) -> Shortcuts {
        // Most shortcuts build on others, which an even toss would seldom leave on together.
        let percent_off = [10, 25, 50, 100][(scramble(seed) % 4) as usize];
        LIST.iter().fold(Shortcuts::NONE, |all, entry| {
            let toss = entry.name.bytes().fold(seed, |sum, byte| scramble(sum ^ u64::from(byte)));
            let is_on = toss % 100 >= percent_off && (entry.is_on_by_default || toss >> 63 == 1);
            all.with(entry.shortcut, is_on)
        })
    }

    /// Applies a list such as `all=off,escrow=on`, from left to right.
    pub fn changed(self, changes: &str) -> Result<Shortcuts, ShortcutError> {
        let mut changes = changes.split(',').map(str::trim).filter(|it| !it.is_empty());
        changes.try_fold(self, |all, change| {
            let malformed = || ShortcutError::Malformed(change.to_owned());
            Ok(match change.split_once('=').ok_or_else(malformed)? {
                ("all", "off") => Shortcuts::NONE,
                ("all", "default") => Shortcuts::DEFAULT,
                // Nodes of 0.6 need that, and keep their variables through a rollout.
                ("late_installs", "off") => all,
                ("all", _) => return Err(malformed()),
                ("drawn", seed) => Shortcuts::drawn(seed.parse().map_err(|_| malformed())?),
                (name, value) => {
                    let entry = LIST.iter().find(|entry| entry.name == name);
                    let entry = entry.ok_or_else(|| ShortcutError::Unknown(name.to_owned()))?;
                    let is_on = match value {
                        "on" => true,
                        "off" => false,
                        "default" => entry.is_on_by_default,
                        _ => return Err(malformed()),
                    };
                    all.with(entry.shortcut, is_on)
                }
            })
        })
    }

    /// Takes the `Live` switches from `other`.
    pub fn turned_like(self, other: Shortcuts) -> Shortcuts {
        let live = Shortcut::all().filter(|it| it.turning() == Turning::Live);
        live.fold(self, |all, it| all.with(it, other.has(it)))
    }

    /// Before the process starts its work.
    pub fn set_for_process(self) {
        OF_PROCESS.store(self.0, Ordering::Relaxed);
    }

    /// Makes all the changes in a running process, or none.
    pub fn turn_for_process(changes: &str) -> Result<Shortcuts, ShortcutError> {
        loop {
            let old = Shortcuts(OF_PROCESS.load(Ordering::Relaxed));
            let new = old.changed(changes)?;
            let allowed = old.turned_like(new);
            if let Some(fixed) = Shortcut::all().find(|&it| new.has(it) != allowed.has(it)) {
                return Err(ShortcutError::NotLive(fixed.name()));
            }
            let order = Ordering::Relaxed;
            if OF_PROCESS.compare_exchange(old.0, new.0, order, order).is_ok() {
                return Ok(new);
            }
        }
    }

    pub fn set_for_thread(self) -> ThreadShortcuts {
        ThreadShortcuts { previous: OF_THREAD.replace(Some(self)) }
    }
}

/// The last step of SplitMix64.
fn scramble(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

impl fmt::Display for Shortcuts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Shortcuts::DEFAULT => return f.write_str("all=default"),
            Shortcuts::NONE => return f.write_str("all=off"),
            _ => {}
        }
        let unusual = Shortcut::all().filter(|&it| self.has(it) != Shortcuts::DEFAULT.has(it));
        let change =
            |it: Shortcut| format!("{}={}", it.name(), if self.has(it) { "on" } else { "off" });
        f.write_str(&Vec::from_iter(unusual.map(change)).join(","))
    }
}

impl fmt::Debug for Shortcuts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Gives this thread switches of its own until it is dropped.
#[must_use]
pub struct ThreadShortcuts {
    previous: Option<Shortcuts>,
}

impl ThreadShortcuts {
    /// As `tidepool shortcuts` would.
    pub fn turn_like(&self, other: Shortcuts) {
        OF_THREAD.set(Some(Shortcuts::current().turned_like(other)));
    }
}

impl Drop for ThreadShortcuts {
    fn drop(&mut self) {
        OF_THREAD.set(self.previous);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_apply_in_order_and_bad_ones_are_named() {
        let change = |text| Shortcuts::DEFAULT.changed(text);
        let only_busy = Shortcuts::NONE.with(Shortcut::SeemBusy, true);
        assert_eq!(change("seem_idle=on, all=off,seem_busy=on"), Ok(only_busy));
        assert_eq!(change("seem_busy=on,seem_busy=default,"), Ok(Shortcuts::DEFAULT));
        assert_eq!(change("lazy_replay=off,late_installs=off"), Ok(Shortcuts::DEFAULT));
        assert_eq!(change("seem_bsy=on"), Err(ShortcutError::Unknown("seem_bsy".into())));
        for text in ["seem_busy", "seem_busy=1", "all=on", "drawn=x"] {
            assert_eq!(change(text), Err(ShortcutError::Malformed(text.into())));
        }
    }

    #[test]
    fn draws_turn_every_switch_both_ways_and_read_back_as_they_print() {
        let draws = Vec::from_iter((0..100).map(Shortcuts::drawn));
        assert!(draws.contains(&Shortcuts::NONE));
        for shortcut in Shortcut::all() {
            let times_on = draws.iter().filter(|it| it.has(shortcut)).count();
            assert!((10..90).contains(&times_on), "{shortcut:?} is on {times_on} times");
        }
        for drawn in draws {
            assert_eq!(Shortcuts::DEFAULT.changed(&drawn.to_string()), Ok(drawn));
        }
    }

    #[test]
    fn a_thread_has_its_own_for_a_while() {
        let own = Shortcuts::DEFAULT.with(Shortcut::SeemBusy, true).set_for_thread();
        assert!(Shortcut::SeemBusy.is_on());
        assert!(!std::thread::spawn(|| Shortcut::SeemBusy.is_on()).join().unwrap());
        drop(own);
        assert!(!Shortcut::SeemBusy.is_on());
    }
}
