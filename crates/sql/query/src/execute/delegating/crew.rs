//! [`Crew`]: the leader's side of one team of writers.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::FollowedTables;
use tidepool_txn::{Delegation, PieceId, Transaction};
use tidepool_types::Result;

use super::super::run::Run;
use super::piece::Piece;
use super::suitability::{program_for_workers, trees_in_use, with_present_partitions};
use super::worker::{Done, Outcome, PIECES, WITHDRAWAL};
use crate::node::{Modify, Node};
use crate::workers::{Job, Team, decode, encode, is_overdue};
use crate::{Host, TableLayout};

/// One that is landing, one to work on, and the next.
const PIECES_PER_WORKER: usize = 3;
/// Those that are done wait for all before them, and are undone if one of those fails.
const OPEN_PIECES_PER_WORKER: usize = 6;
/// One thread reads the source, and could not keep more busy.
const MOST_WORKERS: usize = 64;

pub struct Crew {
    /// It is dropped first, and so undoes the open pieces before any worker hears of that.
    delegation: Delegation,
    team: Rc<Team>,
    transaction: Transaction,
    layout: Arc<TableLayout>,
    /// The tables for which the workers record events.
    followed: FollowedTables,
    /// In order.
    open: VecDeque<Dealt>,
    /// How many pieces each worker has yet to report on.
    loads: Vec<usize>,
    accepted: usize,
    has_failed: bool,
}

struct Dealt {
    id: PieceId,
    piece: Piece,
    /// Once its worker has reported.
    outcome: Option<Outcome>,
}

pub enum News {
    /// The oldest open piece now counts.
    Accepted(Done),
    /// It never will, so the crew must be withdrawn.
    Failure,
    Nothing,
}

impl Crew {
    pub async fn hire(
        write: &Node,
        planned: &Modify,
        run: &mut Run<'_>,
        host: &dyn Host,
    ) -> Result<Option<Crew>> {
        let Some(present) = with_present_partitions(planned, host).await? else { return Ok(None) };
        let layout = present.layout.clone();
        let Some(program) = program_for_workers(write, present, run.program) else {
            return Ok(None);
        };
        let Some((delegation, mandate)) = run.view().delegate(&trees_in_use(&program)).await?
        else {
            return Ok(None);
        };
        // From here on, the delegation looks out for DDL.
        if layout.table.partitioning.is_some()
            && host.catalog_session().current().await?.stamp() != layout.stamp
        {
            return Ok(None);
        }
        let followed = followed_in(&layout, host).await?;
        if !followed.values().flatten().all(|it| it.suits_workers()) {
            return Ok(None);
        }
        let (brief, count) = (
            (program, &run.parameters, mandate, &followed),
            host.parallelism().workers.min(MOST_WORKERS),
        );
        let Some(team) = Team::hire(host, run.view(), Job::Write, &brief, count).await? else {
            return Ok(None);
        };
        run.profile.iter_mut().for_each(|profile| profile.of(write).writers = team.size());
        let (transaction, open, loads) =
            (host.transaction().clone(), VecDeque::new(), vec![0; team.size()]);
        Ok(Some(Crew {
            delegation,
            team,
            transaction,
            layout,
            followed,
            open,
            loads,
            accepted: 0,
            has_failed: false,
        }))
    }

    /// A publication or a slot may have come or gone since it was hired.
    pub async fn records_what_is_followed(&self, host: &dyn Host) -> Result<bool> {
        Ok(followed_in(&self.layout, host).await? == self.followed)
    }

    pub fn held_bytes(&self) -> usize {
        let returned =
            self.open.iter().filter_map(|it| Some(&it.outcome.as_ref()?.as_ref()?.1.returned));
        self.open.iter().map(|it| &it.piece).chain(returned).map(Piece::size_bytes).sum()
    }

    pub fn has_been_of_use(&self) -> bool {
        self.accepted >= OPEN_PIECES_PER_WORKER * self.loads.len()
    }

    /// The first shares the leader's thread, which has enough to do if there are many.
    fn idlest(&self) -> usize {
        let workers = usize::from(self.loads.len() > 8)..self.loads.len();
        workers.rev().min_by_key(|&it| self.loads[it]).expect("it has workers")
    }

    pub fn has_room(&self) -> bool {
        !self.has_failed
            && self.loads[self.idlest()] < PIECES_PER_WORKER
            && self.open.len() < OPEN_PIECES_PER_WORKER * self.loads.len()
    }

    /// If it `is_hopeful`, an INSERT takes its keys for free.
    pub fn deal(&mut self, mut piece: Piece, is_hopeful: bool, host: &dyn Host) -> Result<()> {
        // An earlier try may have left intents on its keys.
        let is_hopeful = !std::mem::replace(&mut piece.was_dealt, true) && is_hopeful;
        let keys = host.catalog_session().new_row_keys(piece.len())?;
        let (id, worker) = (self.delegation.open_piece()?, self.idlest());
        self.team.send(
            worker,
            PIECES,
            encode(&(id, self.delegation.first_open(), keys, is_hopeful, &piece))?,
        );
        self.loads[worker] += 1;
        self.open.push_back(Dealt { id, piece, outcome: None });
        Ok(())
    }

    /// If it `waits`, there is nothing only when no piece is open.
    pub async fn news(&mut self, waits: bool) -> Result<News> {
        loop {
            if let Some(report) = self.open.front_mut().and_then(|it| it.outcome.take()) {
                let Some((receipt, done)) = report else { return Ok(News::Failure) };
                if !self.delegation.accept(receipt)? {
                    return Ok(News::Failure);
                }
                self.open.pop_front();
                self.accepted += 1;
                return Ok(News::Accepted(done));
            }
            let packet = match self.team.receive() {
                None if waits && !self.open.is_empty() => self.team.wait().await,
                None => return Ok(News::Nothing),
                packet => Ok(packet),
            };
            self.transaction.interrupt().check()?;
            let packet = match packet {
                Ok(packet) => packet,
                Err(error) if is_overdue(&error) => return Err(error),
                Err(_) => return Ok(News::Failure),
            };
            if let Some(packet) = packet {
                let (id, report): (PieceId, Outcome) = decode(&packet.bytes)?;
                self.loads[packet.from] -= 1;
                self.has_failed |= report.is_none();
                let place = self.open.partition_point(|it| it.id < id);
                self.open[place].outcome = Some(report);
            }
        }
    }

    /// Undoes the open pieces, and returns them once their rows are free again.
    pub async fn withdraw(self) -> VecDeque<Piece> {
        let Crew { delegation, team, open, .. } = self;
        let first = encode(&delegation.first_open()).expect("it is a number");
        drop(delegation);
        (0..team.size()).for_each(|worker| team.send(worker, WITHDRAWAL, first.clone()));
        while !team.is_finished() && team.wait().await.is_ok() {}
        open.into_iter().map(|it| it.piece).collect()
    }
}

async fn followed_in(layout: &Arc<TableLayout>, host: &dyn Host) -> Result<FollowedTables> {
    let tables = layout.leaves.values().chain([layout]).map(|it| &*it.table);
    host.catalog_session().followed_among(host.transaction(), tables).await
}
