//! Proof that the node was still a member at some time, whatever its clock says.
//!
//! A machine may be frozen together with its clocks. Its node is evicted, and wakes with some of its lease left. To it,
//! a request that was sent after the eviction looks just like one from before the freeze.
//!
//! **Invariant.** No answer leaves until the node is *confirmed* past all that the answer rests on: something that it
//! sent later has been answered by a quorum that would have known of an era without it. The clock need only never run
//! backwards. A peer's word proves nothing, since the peer may have been frozen and evicted too.
//!
//! | Confirms | Because |
//! |---|---|
//! | A question to the stores of a shard's log | an era opens only once the logs of all who are not in it are sealed |
//! | A durable entry of such a log | the same |
//! | A commit in the sequencer's log | the same, and a sequencer that is in that era takes no record from the node |
//! | A renewal of the lease, which bounds each wait | its voters had no eviction in their logs |
//!
//! `journal/clocks-that-stop.md` has the costs.

mod waiters;

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tidepool_base::Moment;

pub use self::waiters::Waiters;
use crate::transport::mailbox::Posted;
use crate::transport::section::Kind;

const NO_WAITER: u64 = u64::MAX;
/// For the whole node. A question costs six writes, and with only one in flight an answer waits for half of it in vain.
const MOST_QUESTIONS: u32 = 2;
/// After this another may go all the same: the stores may be far, or the shard that has asked in a long step.
const PATIENCE: Duration = Duration::from_millis(2);

/// What the shards of a node share. The times are nanoseconds on its clock.
pub struct Confirmations {
    progress: Progress,
    /// By shard, the least that `confirmed` must be for one of its answers to go.
    awaited: Box<[AtomicU64]>,
}

/// These change all the time, so they keep off the others' cache line.
#[derive(Default)]
#[repr(align(128))]
struct Progress {
    /// The node has been a member since it read this time.
    confirmed: AtomicU64,
    /// The most that any answer needs of that.
    wanted: AtomicU64,
    /// When the last question was sent.
    asked: AtomicU64,
    in_flight: AtomicU32,
}

impl Confirmations {
    pub(crate) fn new(shards: usize) -> Confirmations {
        Confirmations {
            progress: Progress::default(),
            awaited: (0..shards).map(|_| AtomicU64::new(NO_WAITER)).collect(),
        }
    }

    pub(crate) fn confirmed(&self) -> Moment {
        Moment::from_nanos(self.progress.confirmed.load(SeqCst))
    }

    /// Something that was sent no sooner than `sent` has been answered.
    pub(crate) fn confirm(&self, sent: Moment, posted: &mut Posted) {
        let (Progress { confirmed, wanted, .. }, sent) = (&self.progress, sent.as_nanos());
        if sent <= confirmed.load(SeqCst) {
            return;
        }
        let before = confirmed.fetch_max(sent, SeqCst);
        if wanted.load(SeqCst) > before {
            for (index, awaited) in self.awaited.iter().enumerate() {
                if (before + 1..=sent).contains(&awaited.load(SeqCst)) {
                    posted.note(index, Kind::Brief);
                }
            }
        }
    }

    /// Whether some answer waits, and no question has been sent since it began to.
    pub(crate) fn is_question_due(&self) -> bool {
        let Progress { confirmed, wanted, asked, .. } = &self.progress;
        let wanted = wanted.load(SeqCst);
        wanted > confirmed.load(SeqCst) && wanted > asked.load(SeqCst)
    }

    /// Whether the caller is to ask. If not, whoever next finishes a question must see if one is due.
    pub(crate) fn begin_question(&self, now: Moment) -> bool {
        let Progress { asked, in_flight, .. } = &self.progress;
        let is_overdue = now > Moment::from_nanos(asked.load(SeqCst)) + PATIENCE;
        let add = |count| (count < MOST_QUESTIONS || is_overdue).then_some(count + 1);
        let may_ask = self.is_question_due() && in_flight.fetch_update(SeqCst, SeqCst, add).is_ok();
        if may_ask {
            asked.fetch_max(now.as_nanos(), SeqCst);
        }
        may_ask
    }

    pub(crate) fn finish_question(&self) {
        self.progress.in_flight.fetch_sub(1, SeqCst);
    }

    fn want(&self, time: Moment) {
        self.progress.wanted.fetch_max(time.as_nanos() + 1, SeqCst);
    }

    /// The shard must look at `confirmed` afterwards, and is told if that passes `time` later.
    fn await_in(&self, shard: usize, time: Option<Moment>) {
        let awaited = time.map_or(NO_WAITER, |it| it.as_nanos() + 1);
        if self.awaited[shard].load(SeqCst) != awaited {
            self.awaited[shard].store(awaited, SeqCst);
        }
    }
}
