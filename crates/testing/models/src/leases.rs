//! A short lease that a quorum of the control plane's voters grants, and the eviction that outlasts it.
//!
//! A node may answer for [`LEASE`] after it *sent* a renewal that a quorum has granted. A voter grants until its own
//! log evicts the node, and acknowledges that entry only once its grants are over. The code is in
//! `storage/membership/src/{grants,lease}.rs`.
//!
//! Raft is reduced to one leader, whose log the others take up at any pace. Meanwhile one [`Upheaval`] happens. The
//! node's clock may miss one tick, and a grant may be on its way for any time.

use stateright::{Model, Property};

/// Three voters, and a newcomer.
const PROCESSES: usize = 4;
const OUTGOING: usize = 0;
const LEADER: usize = 1;
const BYSTANDER: usize = 2;
const NEWCOMER: usize = 3;

/// A set of processes, with a bit for each.
type Voters = u8;
const OLD: Voters = 1 << OUTGOING | 1 << LEADER | 1 << BYSTANDER;
const NEW: Voters = 1 << NEWCOMER | 1 << LEADER | 1 << BYSTANDER;
/// A quorum has a majority of both.
type Electorate = [Voters; 2];

type Ticks = u8;
const LEASE: Ticks = 2;
/// One more, for the slow clock.
const WAIT: Ticks = LEASE + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upheaval {
    /// The newcomer is the first voter, started again on an old or empty disk. The former process may go on granting.
    Restart,
    /// The newcomer is another store, and Raft puts it in the first one's place.
    Replacement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A voter stops granting when its log has the eviction, and not only when that is committed.
    HeedTheLog,
    /// A follower acknowledges the eviction only once its grants are over.
    FollowerWaits,
    /// The leader counts itself only then.
    LeaderWaits,
    /// They wait longer than the lease, by a margin for drift.
    Margin,
    /// The lease runs from when the renewal was sent, and not from when the grant came.
    CountFromSending,
    /// A voter that boots presumes that it has just granted.
    PresumeGrant,
    /// It presumes so when both others know of its boot, and not when its process starts.
    PresumeAfterRecovery,
    /// It takes the most recent log of the others before it grants.
    RecoverLog,
    /// A grant names the process that its voter takes for each of the others.
    NameProcesses,
    /// A grant names the voters in its voter's log, and counts only in a quorum of those.
    NameVoters,
    /// A voter acknowledges other voters only once its grants among the former are over.
    OutwaitFormerVoters,
    /// A proof of death ends the grants of only the incarnation that it names.
    NameTheIncarnation,
}

pub struct Leases {
    pub upheaval: Upheaval,
    pub without: Option<Safeguard>,
}

/// The last entry of a log. A restart needs no change of voters, so there the logs begin at `NewVoters`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Entry {
    #[default]
    OldVoters,
    JointVoters,
    NewVoters,
    Eviction,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    log: Entry,
    acknowledged: Entry,
    /// What is left of [`WAIT`] since its last grant, and since its last among the old voters. Both are only in memory.
    wait: Ticks,
    old_wait: Ticks,
    /// After a restart: whether it has heard from the new process.
    knows_newcomer: bool,
    in_flight: Option<Grant>,
    /// The newest of its grants that the node has.
    held: Option<Grant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Grant {
    /// Of the lease, on the node's clock.
    left: Ticks,
    electorate: Electorate,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    voters: [Voter; PROCESSES],
    committed: Entry,
    /// Zero when it has lapsed, or the process has exited.
    lease: Ticks,
    has_exited: bool,
    has_missed_a_tick: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick {
        node_misses_it: bool,
    },
    Renew {
        voter: usize,
    },
    HearGrant {
        voter: usize,
    },
    Propose,
    /// An eviction that only the leader has is overwritten, as after an election.
    Truncate,
    Append {
        voter: usize,
    },
    Acknowledge {
        voter: usize,
    },
    Boot,
    Recover {
        from: usize,
    },
    Exit,
    /// The watcher of an earlier incarnation may be heard at any time.
    ProveDeath {
        voter: usize,
        of_this_incarnation: bool,
    },
}

fn is_quorum(electorate: Electorate, present: Voters) -> bool {
    electorate.iter().all(|voters| (voters & present).count_ones() >= 2)
}

impl State {
    fn those(&self, test: impl Fn(&Voter) -> bool) -> Voters {
        (0..PROCESSES).filter(|&it| test(&self.voters[it])).map(|it| 1 << it).sum()
    }

    fn tick(&mut self, node_misses_it: bool) {
        let pass = |left: &mut Ticks| *left = left.saturating_sub(1);
        self.has_missed_a_tick |= node_misses_it;
        for voter in &mut self.voters {
            pass(&mut voter.wait);
            pass(&mut voter.old_wait);
            if !node_misses_it {
                voter.in_flight.iter_mut().chain(&mut voter.held).for_each(|it| pass(&mut it.left));
                voter.held.take_if(|grant| grant.left == 0);
            }
        }
        if !node_misses_it {
            pass(&mut self.lease);
        }
    }
}

impl Leases {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn wait(&self) -> Ticks {
        if self.has(Safeguard::Margin) { WAIT } else { LEASE }
    }

    fn is_up(&self, state: &State, voter: usize) -> bool {
        let has_recovered = state.those(|it| it.knows_newcomer) == NEW;
        voter != NEWCOMER || self.upheaval == Upheaval::Replacement || has_recovered
    }

    fn electorate(&self, voter: &Voter) -> Electorate {
        match (self.upheaval, voter.log) {
            (Upheaval::Restart, _) if !voter.knows_newcomer => [OLD; 2],
            (Upheaval::Replacement, Entry::OldVoters) => [OLD; 2],
            (Upheaval::Replacement, Entry::JointVoters) => [OLD, NEW],
            _ => [NEW; 2],
        }
    }

    fn renew(&self, state: &mut State, voter: usize) {
        let (committed, voter) = (state.committed, &mut state.voters[voter]);
        let known = if self.has(Safeguard::HeedTheLog) { voter.log } else { committed };
        if known != Entry::Eviction {
            voter.in_flight = Some(Grant { left: LEASE, electorate: self.electorate(voter) });
            voter.wait = self.wait();
            if voter.log == Entry::OldVoters {
                voter.old_wait = self.wait();
            }
        }
    }

    fn hear_grant(&self, state: &mut State, voter: usize) -> Option<()> {
        let mut grant = state.voters[voter].in_flight.take()?;
        if !self.has(Safeguard::CountFromSending) {
            grant.left = LEASE;
        }
        if !self.has(Safeguard::NameProcesses) || !self.has(Safeguard::NameVoters) {
            grant.electorate = [OLD; 2];
        }
        state.voters[voter].held = Some(grant).filter(|grant| grant.left > 0);
        for set in 1..1 << PROCESSES {
            let grants = (0..PROCESSES).filter(|it| set & 1 << it != 0);
            let counted =
                |it: usize| state.voters[it].held.filter(|it| is_quorum(it.electorate, set));
            let left = grants.map(|it| counted(it).map_or(0, |grant| grant.left)).min()?;
            state.lease = state.lease.max(left);
        }
        Some(())
    }

    fn acknowledge(&self, state: &mut State, number: usize) -> Option<()> {
        let voter = &mut state.voters[number];
        let waits =
            if number == LEADER { Safeguard::LeaderWaits } else { Safeguard::FollowerWaits };
        let owes_lease = voter.log == Entry::Eviction && voter.wait > 0 && self.has(waits);
        let owes_voters = voter.old_wait > 0 && self.has(Safeguard::OutwaitFormerVoters);
        (!owes_lease && !owes_voters).then_some(())?;
        voter.acknowledged = voter.log;

        let leader = state.voters[LEADER];
        let present = state.those(|it| it.acknowledged == leader.log);
        let is_committed = match self.upheaval {
            // To Raft both processes are one voter, whose earlier word stands.
            Upheaval::Restart => is_quorum([OLD; 2], present) || is_quorum([NEW; 2], present),
            Upheaval::Replacement => is_quorum(self.electorate(&leader), present),
        };
        if is_committed {
            state.committed = leader.log;
        }
        Some(())
    }

    fn recover(&self, state: &mut State, from: usize) {
        state.voters[from].knows_newcomer = true;
        if self.has(Safeguard::RecoverLog) {
            state.voters[NEWCOMER].log = state.voters[NEWCOMER].log.max(state.voters[from].log);
        }
        if self.is_up(state, NEWCOMER)
            && self.has(Safeguard::PresumeGrant)
            && self.has(Safeguard::PresumeAfterRecovery)
        {
            state.voters[NEWCOMER].wait = self.wait();
        }
    }
}

impl Model for Leases {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let log = match self.upheaval {
            Upheaval::Restart => Entry::NewVoters,
            Upheaval::Replacement => Entry::OldVoters,
        };
        vec![State {
            voters: [Voter { log, acknowledged: log, ..Voter::default() }; PROCESSES],
            committed: log,
            lease: 0,
            has_exited: false,
            has_missed_a_tick: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Tick { node_misses_it: false });
        if !state.has_missed_a_tick {
            actions.push(Action::Tick { node_misses_it: true });
        }
        let leader = state.voters[LEADER];
        for voter in (0..PROCESSES).filter(|&it| self.is_up(state, it)) {
            // One delayed grant at a time is enough to show what a delay can do.
            if state.voters[voter].in_flight.is_some() {
                actions.push(Action::HearGrant { voter });
            } else if !state.has_exited && state.those(|it| it.in_flight.is_some()) == 0 {
                actions.push(Action::Renew { voter });
            }
            if voter != OUTGOING || !leader.knows_newcomer {
                actions.extend([Action::Append { voter }, Action::Acknowledge { voter }]);
            }
            actions.push(Action::ProveDeath { voter, of_this_incarnation: state.has_exited });
        }
        if leader.log == state.committed {
            actions.push(Action::Propose);
        } else if state.those(|it| it.log == Entry::Eviction) == 1 << LEADER {
            actions.push(Action::Truncate);
        }
        if self.upheaval == Upheaval::Restart && !state.voters[NEWCOMER].knows_newcomer {
            actions.push(Action::Boot);
        } else if self.upheaval == Upheaval::Restart {
            let unasked =
                [LEADER, BYSTANDER].into_iter().filter(|&it| !state.voters[it].knows_newcomer);
            actions.extend(unasked.map(|from| Action::Recover { from }));
        }
        actions.extend((self.upheaval == Upheaval::Restart).then_some(Action::Exit));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Tick { node_misses_it } => state.tick(node_misses_it),
            // Delays and deaths are left to the restart, or there would be 47 million states.
            Action::Renew { voter } if self.upheaval == Upheaval::Replacement => {
                self.renew(&mut state, voter);
                self.hear_grant(&mut state, voter)?;
            }
            Action::Renew { voter } => self.renew(&mut state, voter),
            Action::HearGrant { voter } => self.hear_grant(&mut state, voter)?,
            Action::Propose => {
                state.voters[LEADER].log = match state.committed {
                    Entry::OldVoters => Entry::JointVoters,
                    Entry::JointVoters => Entry::NewVoters,
                    Entry::NewVoters | Entry::Eviction => Entry::Eviction,
                }
            }
            Action::Truncate => {
                let leader = &mut state.voters[LEADER];
                (leader.log, leader.acknowledged) = (state.committed, state.committed);
            }
            Action::Append { voter } => state.voters[voter].log = state.voters[LEADER].log,
            Action::Acknowledge { voter } => self.acknowledge(&mut state, voter)?,
            Action::Boot => {
                state.voters[NEWCOMER].knows_newcomer = true;
                if !self.has(Safeguard::PresumeAfterRecovery) {
                    state.voters[NEWCOMER].wait = self.wait();
                }
            }
            Action::Recover { from } => self.recover(&mut state, from),
            Action::Exit => {
                (state.has_exited, state.lease) = (true, 0);
                state.voters.iter_mut().for_each(|it| (it.in_flight, it.held) = (None, None));
            }
            Action::ProveDeath { voter, of_this_incarnation } => {
                if of_this_incarnation || !self.has(Safeguard::NameTheIncarnation) {
                    state.voters[voter].wait = 0;
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an evicted node has no lease", |_, state: &State| {
                state.committed != Entry::Eviction || state.lease == 0
            }),
            Property::sometimes("a running node is evicted by the newcomer", |_, state: &State| {
                state.committed == Entry::Eviction
                    && state.voters[BYSTANDER].held.is_some()
                    && state.those(|it| it.log == Entry::Eviction) == 1 << LEADER | 1 << NEWCOMER
            }),
            Property::sometimes("a lease is renewed with the newcomer", |_, state: &State| {
                let is_fresh = |it: &Voter| it.held.is_some_and(|grant| grant.left == LEASE);
                state.those(is_fresh) == 1 << BYSTANDER | 1 << NEWCOMER && state.lease == LEASE
            }),
            Property::sometimes("a proof of death spares the wait", |_, state: &State| {
                state.committed == Entry::Eviction
                    && state.those(|it| it.wait == WAIT).count_ones() == 2
            }),
        ]
    }
}
