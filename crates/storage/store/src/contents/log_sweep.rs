//! Fetching the log entries that a peer has and this replica lacks.

use std::collections::BTreeMap;

use tidepool_base::Incarnation;
use tidepool_store_client::RangeSet;
use tidepool_store_client::protocol::LogState;

use super::logs::Logs;
use crate::journal::Journal;
use crate::peer::{Answer, Question};

#[derive(Default)]
pub(super) struct LogSweep {
    inherits_losses: bool,
    /// `None` until the peer has listed its logs. Only shrinks, so the sweep ends under any load.
    wanted: Option<BTreeMap<Incarnation, RangeSet>>,
    listed_logs: usize,
}

impl LogSweep {
    pub fn new(inherits_losses: bool) -> LogSweep {
        LogSweep { inherits_losses, ..LogSweep::default() }
    }

    pub fn question(&self) -> Option<Question> {
        let Some(wanted) = &self.wanted else { return Some(Question::ListLogs) };
        let (&log, entries) = wanted.first_key_value()?;
        let range = entries.ranges().next().expect("a log is wanted for some entry");
        Some(Question::FetchEntries { log, from: range.start, end: range.end })
    }

    pub fn absorb(
        &mut self,
        logs: &mut Logs,
        journal: &mut Journal,
        question: Question,
        answer: Answer,
    ) {
        match (question, answer) {
            (Question::ListLogs, Answer::Logs { deleted, logs: listed }) => {
                logs.delete(journal, &deleted);
                (self.wanted, self.listed_logs) = (Some(BTreeMap::new()), listed.len());
                for (log, theirs) in listed {
                    self.narrow(logs, journal, log, theirs.held.clone(), &theirs);
                }
            }
            (Question::FetchEntries { log, .. }, Answer::Entries { run, state }) => {
                logs.insert_run(journal, log, &run);
                let wanted = self.wanted.as_mut().and_then(|wanted| wanted.remove(&log));
                self.narrow(logs, journal, log, wanted.unwrap_or_default(), &state);
            }
            _ => {}
        }
    }

    pub fn percent(&self) -> u8 {
        let done = self.wanted.as_ref().map_or(0, |wanted| self.listed_logs - wanted.len());
        (100 * done / self.listed_logs.max(1)) as u8
    }

    /// Takes on the peer's marks, and goes on wanting what it can still give and we still lack.
    fn narrow(
        &mut self,
        logs: &mut Logs,
        journal: &mut Journal,
        log: Incarnation,
        wanted: RangeSet,
        theirs: &LogState,
    ) {
        logs.mark(journal, log, theirs.marks);
        let ours = logs.state(log);
        if self.inherits_losses {
            logs.lose(journal, log, theirs.lost.without(&ours.held).without(&ours.lost));
        }
        let mut wanted = wanted.without(&wanted.without(&theirs.held)).without(&ours.held);
        wanted.remove_range(0..ours.marks.trimmed);
        if !wanted.is_empty() {
            self.wanted.get_or_insert_default().insert(log, wanted);
        }
    }
}
