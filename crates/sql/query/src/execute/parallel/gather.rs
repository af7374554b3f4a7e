//! The leader's side of a parallel query.
//!
//! **Invariant:** no row of the workers is given until all of them have finished. So whatever goes wrong, it can start
//! again, with other workers or with none. An error is raised only by the run with none, and so only if that reaches it.

use std::borrow::Cow;

use tidepool_base::mark;
use tidepool_txn::Isolation;
use tidepool_types::{Result, SqlError};

use super::inbox::{Inbox, Receiving, Station};
use super::{Brief, PROFILE_STREAM};
use crate::Host;
use crate::execute::explain::Counts;
use crate::execute::operator::{Cursor, Operator};
use crate::execute::run::Run;
use crate::execute::wait::{Errand, Halt, Step};
use crate::node::{Aggregate, Gather, Kind, Node};
use crate::workers::{Job, Team, is_loss, is_overdue};

const MAX_TEAMS: usize = 3;

pub struct Gathering<'p> {
    node: &'p Node,
    gather: &'p Gather,
    serial: Cursor<'p>,
    has_tried: bool,
    gathered: Option<(Inbox, Receiving<'p>)>,
}

impl<'p> Gathering<'p> {
    pub fn new(node: &'p Node, gather: &'p Gather) -> Self {
        Gathering { node, gather, serial: Cursor::below(node), has_tried: false, gathered: None }
    }

    pub async fn gather(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        self.has_tried = true;
        if let Some(obstacle) = self.obstacle(run, host) {
            host.debug(format_args!("running without workers: {obstacle}"));
            return Ok(());
        }
        self.enter_partitions(run, host).await?;
        for _ in 0..MAX_TEAMS {
            let Err(error) = self.try_team(run, host).await else { break };
            host.transaction().interrupt().check()?;
            host.transaction().failure().map_or(Ok(()), Err)?;
            if is_overdue(&error) {
                return Err(error);
            } else if !is_loss(&error) {
                // Its message may quote a row that the statement would never show.
                host.debug(format_args!(
                    "running without workers: one has failed with {}",
                    error.state.as_str()
                ));
                break;
            }
            mark!(query_loses_worker);
        }
        Ok(())
    }

    /// Why workers would not see what the leader does, or not be worth it.
    fn obstacle(&self, run: &Run<'p>, host: &dyn Host) -> Option<&'static str> {
        let (transaction, fragment) = (host.transaction(), &self.gather.fragment);
        let mut is_written = fragment.calls_functions
            && (transaction.written_bytes() > 0 || transaction.has_spilled());
        fragment.for_each(&mut |node| {
            is_written |= matches!(&node.kind, Kind::Scan(it) if run.view().sees_own_writes_in(it.of.table.tree));
        });
        let is_busy =
            host.post_office().is_none_or(|it| it.is_busy()) && !host.parallelism().is_forced;
        Some(if transaction.isolation() == Isolation::Serializable {
            "the transaction is SERIALIZABLE"
        } else if is_written {
            "the transaction has written to its tables"
        } else if self.gather.reads_catalog && host.catalog_session().has_changes() {
            "the session has definitions of its own"
        } else if self.gather.would_stream && run.is_read_in_part {
            "only its first rows may be read"
        } else if is_busy || host.parallelism().workers < 2 {
            "no shard has time for it"
        } else {
            return None;
        })
    }

    /// All that the parameters leave, since workers enter none.
    async fn enter_partitions(&self, run: &Run<'p>, host: &dyn Host) -> Result<()> {
        let mut scans = Vec::new();
        self.gather.fragment.for_each(&mut |node| {
            if let Kind::Partitions(scan) = &node.kind {
                scans.push(&**scan);
            }
        });
        for scan in scans {
            scan.enter_reachable(&run.parameters, host).await?;
        }
        Ok(())
    }

    async fn try_team(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Result<()> {
        let Gather { fragment, workers, .. } = self.gather;
        let Kind::Exchange(exchange) = &fragment.root.kind else {
            unreachable!("it ends with one")
        };
        let (count, brief) = (host.parallelism().workers.clamp(1, *workers), self.brief(run)?);
        let Some(team) = Team::hire(host, run.view(), Job::Query, &brief, count).await? else {
            return Ok(());
        };
        mark!(query_has_workers);
        let mut station = Station::new(team, run.reservation());
        while !station.team.is_finished() {
            station.wait().await?;
        }
        if let Some(profile) = &mut run.profile {
            for report in station.take_bytes(PROFILE_STREAM).await? {
                let counts: Vec<Counts> =
                    postcard::from_bytes(&report).map_err(SqlError::internal)?;
                let mut counts = counts.into_iter();
                fragment
                    .for_each(&mut |node| profile.of(node).add(counts.next().unwrap_or_default()));
            }
            profile.of(self.node).workers = count;
        }
        let rows = station.take_all(exchange.stream).await?;
        self.gathered = Some((rows, Receiving::new(&fragment.root, exchange)));
        Ok(())
    }

    fn brief<'r>(&self, run: &'r Run<'p>) -> Result<Brief<'r>> {
        let mut filter_ids = Vec::new();
        self.gather.fragment.for_each(&mut |node| {
            if let Kind::Exchange(exchange) = &node.kind {
                let new_id = |_| run.view().transaction().new_tree().map(|tree| tree.0);
                filter_ids.extend(exchange.filters.iter().map(new_id));
            }
        });
        Ok(Brief {
            fragment: Cow::Borrowed(&self.gather.fragment),
            parameters: Cow::Borrowed(&run.parameters),
            filter_ids: filter_ids.into_iter().collect::<Result<_, _>>()?,
            is_profiled: run.profile.is_some(),
        })
    }
}

impl<'p> Operator<'p> for Gathering<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.serial.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        match &mut self.gathered {
            Some((rows, reader)) => reader.read(rows, &mut run.slots),
            None if self.has_tried => self.serial.next(run, host),
            None => Err(Halt::Errand),
        }
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Gather(self)
    }

    fn held_bytes(&self) -> usize {
        self.serial.held_bytes() + self.gathered.as_ref().map_or(0, |it| it.1.held_bytes())
    }

    fn expect_rows(&mut self, count: usize) {
        self.serial.expect_rows(count);
    }

    fn allow_summaries(&mut self, aggregate: &'p Aggregate) {
        self.serial.allow_summaries(aggregate);
    }
}
