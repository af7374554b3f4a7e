//! What a voter takes for its own record at boot, given those of all other voters.
//!
//! Every vote that it granted is remembered by the candidate, and every entry that it
//! acknowledged by the leader. So the highest vote and the most recent log among all voters cover
//! every promise that it may have forgotten, and taking on more than one has promised is harmless.
//!
//! Who the voters are is in the most recent log. Had they changed since, one of them would have a later log. It takes all
//! of them, since the one that is not heard may be that candidate or leader.
//!
//! A store that was taken out of the voters is not waited for, unless it could still be elected. But a cold start beside an
//! empty voter waits for every store, as logs and pages do.
//!
//! **A quorum that runs has the last word.** After two bad disks it may have gone on from a log that a late store has outgrown.
//! Raft can't bring two such logs together, so that store drops its own, as if its disk were empty.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use openraft::alias::{EntryOf, LeaderIdOf};
use openraft::{EntryPayload, LogId, Membership, Vote};
use tidepool_base::StoreId;

use crate::disk::Record;
use crate::{ControlError, Types};

pub(crate) enum Recovery {
    Done(Box<Record>),
    /// What for, in words for an operator.
    Waiting(String),
}

/// What the other stores have told since we booted.
pub(crate) struct Answers {
    pub records: BTreeMap<StoreId, Record>,
    /// Whether that is every store, voter or not.
    pub are_all: bool,
    /// The voters that the map names, or the first stores.
    pub named_voters: BTreeSet<u16>,
    /// Those of them that have recovered.
    pub running: BTreeSet<StoreId>,
    /// Those that a cold start awaits too, if all voters but one are empty.
    pub witnesses: Vec<StoreId>,
    /// If an operator has said to go on even though promises may have been forgotten: without whom.
    pub given_up: Option<Vec<StoreId>>,
}

fn voters_in(record: &Record) -> BTreeSet<u16> {
    record.lists_of_voters().iter().flatten().copied().collect()
}

/// The first of equals wins.
fn newest_of<'a>(records: impl IntoIterator<Item = &'a Record>) -> Option<&'a Record> {
    records.into_iter().min_by_key(|record| Reverse(record.last_log_id()))
}

impl Answers {
    /// If a quorum runs: the records of those that run, and of their voters. Our own counts only
    /// beside another voter that recovers, whose disk may be the bad one.
    fn of_running_quorum<'a>(&'a self, me: StoreId, own: &'a Record) -> Option<Vec<&'a Record>> {
        let running = || self.running.iter().map(|store| &self.records[store]);
        let has_quorum = |voters: &BTreeSet<u16>| {
            2 * self.running.iter().filter(|it| voters.contains(&it.0)).count() > voters.len()
        };
        let lists = newest_of(running())?.lists_of_voters();
        (!lists.is_empty() && lists.iter().all(has_quorum)).then_some(())?;
        let voters = BTreeSet::from_iter(running().flat_map(voters_in).map(StoreId));
        let recovering = || voters.difference(&self.running).filter_map(|it| self.records.get(it));
        let own = (voters.contains(&me) && recovering().next().is_some()).then_some(own);
        Some(running().chain(recovering()).chain(own).collect())
    }
}

pub(crate) fn recover(
    me: StoreId,
    own: &Record,
    answers: &Answers,
) -> Result<Recovery, ControlError> {
    let Answers { records: others, named_voters, given_up, .. } = answers;
    let records: Vec<_> = [own].into_iter().chain(others.values()).collect();
    let sources = answers.of_running_quorum(me, own).unwrap_or_else(|| records.clone());
    let newest = newest_of(sources.iter().copied()).unwrap_or(own);
    let voters =
        Some(voters_in(newest)).filter(|it| !it.is_empty()).unwrap_or(named_voters.clone());
    let voting = || others.iter().filter(|(store, _)| voters.contains(&store.0)).map(|it| it.1);

    // Only another's word counts. If our disk is old then theirs is not, and if ours is not then
    // we have forgotten nothing.
    let could_be_elected = |store: &u16| {
        1 + voting().filter(|record| voters_in(record).contains(store)).count() > voters.len() / 2
    };
    let awaited = &voters | &voting().flat_map(voters_in).filter(could_be_elected).collect();
    let with_own = voting().chain(voters.contains(&me.0).then_some(own));
    let blank = with_own.filter(|record| record.last_log_id().is_none()).count();
    let needs_all = answers.running.is_empty() && newest.last_log_id().is_some() && blank > 0;
    let witnesses = answers.witnesses.iter().filter(|_| needs_all).map(|store| store.0);
    let awaited = &awaited | &witnesses.collect();
    let unheard =
        awaited.into_iter().map(StoreId).filter(|it| *it != me && !others.contains_key(it));
    let (abandoned, silent): (Vec<_>, Vec<_>) =
        unheard.partition(|store| given_up.as_ref().is_some_and(|all| all.contains(store)));

    let clusters: Vec<_> = records.iter().map(|record| record.cluster()).collect();
    let known: Vec<_> = clusters.iter().flatten().collect();
    if known.iter().any(|cluster| *cluster != known[0]) {
        return match clusters[0] {
            Some(ours) if known.len() > 2 && known[2..].iter().all(|same| *same == known[1]) => {
                Err(ControlError::ForeignDirectory { ours, theirs: *known[1] })
            }
            _ => Ok(Recovery::Waiting("stores of another cluster to go away".to_owned())),
        };
    } else if !silent.is_empty() {
        let stores: Vec<_> = silent.iter().map(|store| format!("store {store}")).collect();
        return Ok(Recovery::Waiting(format!("{} to answer", stores.join(" and "))));
    }
    if !known.is_empty() && blank > voters.len() / 2 && given_up.is_none() {
        let reason = "an operator's decision: most voters are empty, so commits may have been lost";
        return Ok(Recovery::Waiting(reason.to_owned()));
    }

    let votes = sources.iter().filter_map(|record| record.vote);
    let vote = votes.reduce(|highest, vote| if vote > highest { vote } else { highest });
    // A store that was not heard may hold entries that we sent as its leader and have forgotten, or have dropped.
    // To lead on in that term would give their places to others.
    let has_all =
        answers.are_all && records.iter().all(|it| it.last_log_id() <= newest.last_log_id());
    let vote = vote.map(|vote| match vote.leader_id.node_id == me.0 && !has_all {
        true => Vote::new(vote.leader_id.term.saturating_add(1), me.0),
        false => vote,
    });
    let mut record = Record { vote, ..newest.clone() };
    if !abandoned.is_empty() {
        let heard = BTreeSet::from_iter(others.keys().map(|store| store.0).chain([me.0]));
        let can_elect = 2 * (&heard & named_voters).len() > named_voters.len();
        reinstate(
            &mut record,
            me,
            if can_elect || heard.len() < 2 { named_voters.clone() } else { heard },
        );
    }
    Ok(Recovery::Done(Box::new(record)))
}

/// Makes `all` the voters without a quorum's consent, in a term of its own. An operator who gives
/// up one of only two voters needs this, or the others could never elect a leader.
fn reinstate(record: &mut Record, me: StoreId, all: BTreeSet<u16>) {
    let Some(last) =
        record.last_log_id().filter(|_| record.lists_of_voters() != std::slice::from_ref(&all))
    else {
        return;
    };
    let term = 1 + record.vote.map_or(0, |vote| vote.leader_id.term).max(last.leader_id.term);
    record.vote = Some(Vote::new(term, me.0));
    record.entries.push(EntryOf::<Types> {
        log_id: LogId::new(LeaderIdOf::<Types> { term, node_id: me.0 }, last.index + 1),
        payload: EntryPayload::Membership(Membership::new_with_defaults(vec![all], [])),
    });
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tidepool_base::ClusterId;
    use tidepool_membership::{Command, Proposal};

    use super::*;
    use crate::Decree;

    /// A record of `cluster` that voted in `term`, with entries of the given terms.
    fn record(cluster: u64, term: u64, terms: &[u64]) -> Record {
        let entry = |(index, &term): (usize, &u64)| {
            let command = match index {
                0 => Command::Create { cluster: ClusterId(cluster) },
                _ => Command::Open { verifier: String::new() },
            };
            EntryOf::<Types> {
                log_id: LogId::new(LeaderIdOf::<Types> { term, node_id: 0 }, index as u64),
                payload: EntryPayload::Normal(Decree(Proposal { term, command })),
            }
        };
        let entries = terms.iter().enumerate().map(entry).collect();
        Record { vote: Some(Vote::new(term, 0)), entries, ..Record::default() }
    }

    fn outcome<const N: usize>(
        own: Record,
        others: [Option<Record>; N],
        accepting_loss: bool,
    ) -> String {
        let heard = (1..).map(StoreId).zip(others).filter_map(|(store, it)| Some((store, it?)));
        let records = BTreeMap::from_iter(heard);
        let (are_all, given_up) = (records.len() == N, accepting_loss.then(Vec::new));
        match recover(
            StoreId(0),
            &own,
            &Answers {
                records,
                are_all,
                named_voters: [0, 1, 2].into(),
                running: [].into(),
                witnesses: [].into(),
                given_up,
            },
        ) {
            Ok(Recovery::Done(record)) => {
                let term = record.vote.map_or(0, |vote| vote.leader_id().term);
                format!("term {term}, {} entries", record.entries.len())
            }
            Ok(Recovery::Waiting(reason)) => format!("waits for {reason}"),
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn an_old_disk_takes_the_highest_vote_and_the_most_recent_log() {
        let others = [Some(record(1, 9, &[1, 1, 1, 1, 1])), Some(record(1, 3, &[1, 1, 3]))];
        assert_eq!(outcome(record(1, 1, &[1, 1]), others, false), "term 9, 3 entries");
    }

    /// A record comes from the disk or from another voter.
    #[test]
    fn a_damaged_record_that_still_decodes_crashes_nothing() {
        let mut random = SmallRng::seed_from_u64(0);
        let whole = postcard::to_stdvec(&record(1, 3, &[1, 1, 3])).unwrap();
        for _ in 0..100_000 {
            let mut bytes = whole.clone();
            for _ in 0..random.random_range(1..4) {
                bytes[random.random_range(0..whole.len())] =
                    random.random::<u8>() >> (random.random::<u8>() % 8);
            }
            postcard::from_bytes::<crate::peers::ToVoter>(&bytes[random.random_range(0..4)..]).ok();
            if let Ok(damaged) = postcard::from_bytes(&bytes) {
                outcome(Record::default(), [Some(damaged), Some(record(1, 1, &[1, 1]))], false);
            }
        }
    }

    #[test]
    fn one_answer_is_not_enough_however_good_it_looks() {
        let others = [Some(record(1, 1, &[1, 1])), None];
        assert_eq!(outcome(record(1, 1, &[1, 1]), others, false), "waits for store 2 to answer");
    }

    /// A record in which the voters were each of these in turn.
    fn with_voters(history: &[&[u16]]) -> Option<Record> {
        let mut record = record(1, 1, &[1, 1]);
        history
            .iter()
            .for_each(|it| reinstate(&mut record, StoreId(1), it.iter().copied().collect()));
        Some(record)
    }

    #[test]
    fn three_of_four_other_voters_are_not_enough() {
        let five = || with_voters(&[&[0, 1, 2], &[0, 1, 2, 3, 4]]);
        let old = with_voters(&[&[0, 1, 2]]).unwrap();
        assert_eq!(
            outcome(old, [five(), five(), five(), None], false),
            "waits for store 4 to answer"
        );
    }

    #[test]
    fn a_former_voter_is_waited_for_while_it_could_be_elected() {
        let (four, three) =
            (|| with_voters(&[&[0, 1, 2, 3]]), || with_voters(&[&[0, 1, 2, 3], &[0, 1, 2]]));
        assert_eq!(
            outcome(Record::default(), [three(), four(), None], false),
            "waits for store 3 to answer"
        );
        assert_eq!(
            outcome(Record::default(), [three(), three(), None], false),
            "term 3, 4 entries"
        );
    }

    #[test]
    fn two_empty_disks_need_an_operator_unless_the_cluster_is_new() {
        let (blank, others) = (Record::default, || [Some(Record::default()), None]);
        let [empty, _] = others();
        assert_eq!(outcome(blank(), [empty.clone(), empty.clone()], false), "term 0, 0 entries");
        let others = [empty, Some(record(1, 1, &[1, 1]))];
        assert!(outcome(blank(), others.clone(), false).starts_with("waits for an operator"));
        assert_eq!(outcome(blank(), others, true), "term 1, 2 entries");
    }

    #[test]
    fn a_foreign_directory_is_refused_and_infects_no_one() {
        let (ours, foreign) = (|| record(1, 1, &[1, 1]), || record(2, 7, &[7, 7, 7]));
        assert_eq!(
            outcome(foreign(), [Some(ours()), Some(ours())], false),
            "the data directory belongs to cluster 2, and the other stores to cluster 1"
        );
        assert!(outcome(ours(), [Some(ours()), Some(foreign())], false).starts_with("waits"));
    }
}
