//! Faults, one after another, on a cluster under load.

mod copies;
mod fault;
mod feed;
mod injection;
mod peak;
mod zones;

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

pub use fault::Fault;

use crate::bank::{self, Surge};
use crate::cluster::{Cluster, Member, PASSWORD, Shape, wait_for, wait_until};
use crate::history::{Episode, History, SECOND, Time, now};
use crate::machines::Hosts;
use crate::recorder::{Load, Recorder};
use crate::{Promise, Violation};

/// With the bank's workloads a fault lasts at least this long, and then until some node has served,
/// though no longer than the documents' longest wait.
const SHORTEST_FAULT: Duration = Duration::from_secs(4);
const LONGEST_WAIT: Duration = Duration::from_secs(30);
const SURGE: Time = 8 * SECOND;
/// Before each fault that strikes the bank's workloads.
const LULL: Time = 3 * SECOND / 2;

/// What runs beside the bank's recording clients.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Beside the bank's clients")]
pub struct Plan {
    /// Keep a standby with readers, promote it, and also restore to a moment under load
    #[arg(long, requires_all = ["backup", "hosts", "bank_clients"])]
    pub standby: bool,
    /// Read the change feed throughout, and compare what it has said with the tables
    #[arg(long)]
    pub feed: bool,
    /// Clients of pgbench at each node, for a surge around some of the faults
    #[arg(long, default_value_t = 0, requires = "bank_clients")]
    pub surge_clients: usize,
    #[arg(long, default_value_t = 5, value_name = "FAULTS")]
    pub surge_every: usize,
    /// Clients that post payday as fast as they can, from the first fault to the last
    #[arg(long, default_value_t = 0, requires_all = ["seconds", "bank_clients"])]
    pub payday_clients: usize,
    #[arg(long, default_value_t = 1_000_000)]
    pub payday_accounts: u64,
    /// For `tidepool workload run`
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    pub payday_flags: String,
    /// No fault begins after this long
    #[arg(long)]
    pub seconds: Option<u64>,
}

impl Plan {
    fn has_peak(&self) -> bool {
        self.payday_clients > 0
    }
}

pub struct Campaign {
    /// It goes first, since it reads the cluster's archive.
    standby: Option<copies::Standby>,
    cluster: Cluster,
    recorder: Option<Recorder>,
    load: Load,
    plan: Plan,
    rng: Rng,
    episode: Episode,
    history: History,
    /// How many other sites have been created.
    sites: usize,
    /// For a restore to aim at.
    moment: Option<Time>,
    began: Instant,
}

impl Campaign {
    /// Creates a cluster, and runs the faults until they are done or it fails to recover from one.
    pub fn run(shape: &Shape, load: &Load, plan: &Plan, faults: &[Fault]) -> Result<History> {
        ensure!(load.clients > 0 || load.bank.is_on(), "there are no clients");
        let (began, roles) = (Instant::now(), bank::roles(&load.bank)?);
        let shape = Shape { shares_cores: plan.has_peak(), ..shape.clone() };
        let cluster = Cluster::create(&shape, shape.hosts.map(Hosts::create).transpose()?, true)?;
        let (load, plan, rng) = (load.clone(), plan.clone(), Rng::with_seed(!load.seed));
        let (standby, recorder, episode, history, sites, moment) = Default::default();
        let mut campaign = Campaign {
            standby,
            cluster,
            recorder,
            load,
            plan,
            rng,
            episode,
            history,
            sites,
            moment,
            began,
        };
        let consumer =
            campaign.plan.feed.then(|| feed::Consumer::start(&campaign.cluster)).transpose()?;
        let has_bank = campaign.load.bank.is_on();
        if has_bank {
            bank::create(&mut campaign.cluster.connect(0)?, &campaign.load.bank)?;
        }
        if campaign.plan.has_peak() {
            campaign.load_payday()?;
        }
        let (endpoints, load) = (campaign.cluster.endpoints(), &campaign.load);
        campaign.recorder = (load.clients > 0)
            .then(|| Recorder::start(endpoints.clone(), PASSWORD, load))
            .transpose()?;
        let clients = has_bank.then(|| {
            bank::Clients::start(endpoints, PASSWORD, "tidepool", &roles, &load.bank, load.seed)
        });
        campaign.start_copies()?;
        campaign.promising(Promise::Live, |it| it.suffer_all(faults));
        campaign.promising(Promise::Live, Campaign::repair);
        if campaign.plan.standby && campaign.moment.is_none() {
            campaign.moment = Some(campaign.choose_moment());
        }
        campaign.history.operations.extend(campaign.recorder.iter_mut().flat_map(Recorder::stop));
        campaign.promising(Promise::Live, |it| {
            it.history
                .operations
                .extend(clients.map(bank::Clients::stop).transpose()?.into_iter().flatten());
            if let Some(consumer) = consumer {
                let may_be_lost = it.history.episodes.iter().any(|episode| episode.fills_disks);
                it.promising(Promise::Feed, |it| consumer.check(&it.cluster, may_be_lost));
            }
            it.close_books()
        });
        campaign.history.breakdowns.extend(campaign.cluster.panics());
        Ok(campaign.history)
    }

    fn start_copies(&mut self) -> Result<()> {
        if self.cluster.shape.backup {
            // Beside the peak, the backup keeps to its default share of the nodes' time.
            let pace: &[_] = match (self.plan.standby, self.plan.has_peak()) {
                (false, _) => &[],
                (true, true) => &["--every", "60s"],
                (true, false) => &["--every", "60s", "--percent", "100"],
            };
            self.cluster.add_backup(pace)?;
        }
        if self.plan.standby {
            self.promising(Promise::Standby, Campaign::build_standby);
        }
        Ok(())
    }

    fn say(&self, text: &str) {
        println!("{:5} s  {text}", self.began.elapsed().as_secs());
    }

    fn broken(&mut self, promise: Promise, evidence: String) {
        self.say(&format!("{promise:?}: {evidence}"));
        self.history
            .events
            .push(Violation { promise, evidence: format!("at {}: {evidence}", now()) });
    }

    /// A failure of `work` breaks the promise, and the campaign goes on.
    fn promising(&mut self, promise: Promise, work: impl FnOnce(&mut Campaign) -> Result<()>) {
        work(self).unwrap_or_else(|error| self.broken(promise, format!("{error:#}")));
    }

    fn suffer_all(&mut self, faults: &[Fault]) -> Result<()> {
        self.wait_for_commits(&[])?;
        if self.plan.has_peak() {
            // To build another standby would take the processors from the peak, so this one waits for the end.
            return self.suffer_at_the_peak(faults);
        }
        for (number, &fault) in faults.iter().enumerate() {
            if self.plan.seconds.is_some_and(|limit| self.began.elapsed().as_secs() > limit) {
                self.say(&format!("no time is left for {:?}", &faults[number..]));
                break;
            }
            let every = self.plan.surge_every.max(1);
            self.suffer(fault, self.plan.surge_clients > 0 && number % every == 1 % every)?;
            self.replace_outdated_standby();
        }
        Ok(())
    }

    fn suffer(&mut self, fault: Fault, has_surge: bool) -> Result<()> {
        let Campaign { cluster, plan, load, .. } = self;
        let surge = has_surge.then(|| {
            Surge::start(
                cluster.endpoints(),
                PASSWORD,
                plan.surge_clients,
                load.bank.accounts,
                &cluster.shape.dir,
                now() + SURGE,
            )
        });
        let surge = surge.transpose()?;
        if load.bank.is_on() {
            sleep(Duration::from_micros(if has_surge { SURGE / 2 } else { LULL }));
        }
        if fault.cuts() {
            wait_until("all callers are known", || Ok(cluster.network.knows_its_callers()))?;
        }
        let (folders, starved_before) = (cluster.folders(), starvation());
        self.episode = Episode { name: format!("{fault:?}"), start: now(), ..Episode::default() };
        let began = self.episode.start;
        let outcome = self.endure(fault).context(format!("{fault:?}"));
        self.episode.end = now();
        self.episode.starved_percent =
            100 * (starvation() - starved_before) / (self.episode.end - began);
        self.history.episodes.push(self.episode.clone());
        self.history.counters = self.cluster.read_counters();
        self.history.surges.extend(surge.map(Surge::finish).transpose()?.into_iter().flatten());
        outcome?;
        let Episode { healed, end, starved_percent, .. } = self.episode;
        let whole_after = Duration::from_micros(end - healed);
        self.say(&format!(
            "{fault:?}: whole {whole_after:.1?} after its end, starved {starved_percent}%"
        ));
        if self.plan.standby {
            // After an outage, give the archive time to start a new folder.
            if self.bystanders().is_empty() && self.cluster.folders() == folders {
                sleep(Duration::from_secs(3));
            }
            if fault.is_gentle() && self.cluster.folders() != folders {
                self.broken(
                    Promise::Backup,
                    format!("the archive started a new folder during {fault:?}"),
                );
            }
        }
        Ok(())
    }

    /// The others must go on while the fault lasts, and all must afterwards.
    fn endure(&mut self, fault: Fault) -> Result<()> {
        self.inject(fault)?;
        let has_bank = self.load.bank.is_on();
        let least =
            fault.least_duration().max(if has_bank { SHORTEST_FAULT } else { Duration::ZERO });
        let (repair_at, bystanders) = (Instant::now() + least, self.bystanders());
        self.shake_standby();
        if has_bank && !bystanders.is_empty() {
            let writes = !self.episode.fills_disks;
            let serves = || Ok(self.probe(&bystanders, writes).contains(&true));
            self.episode.has_no_one_served =
                wait_for(LONGEST_WAIT, "a node serves", serves).is_err();
        }
        if fault.spares_every_bystander() {
            self.wait_for_commits(&self.episode.victims)?;
        }
        sleep(repair_at.saturating_duration_since(Instant::now()));
        self.episode.healed = now();
        self.repair()?;
        self.cluster.wait_until_ready()?;
        if has_bank {
            let nodes = Vec::from_iter(0..self.cluster.nodes().len());
            wait_until("every node commits", || Ok(!self.probe(&nodes, true).contains(&false)))?;
        }
        if self.recorder.is_some() {
            self.wait_for_commits(&[])?;
            // Let the nodes that came back gather dirty pages and copies.
            self.linger(500..1500);
        }
        Ok(())
    }

    fn bystanders(&self) -> Vec<usize> {
        (0..self.cluster.nodes().len()).filter(|it| !self.episode.victims.contains(it)).collect()
    }

    fn probe(&self, nodes: &[usize], writes: bool) -> Vec<bool> {
        let endpoints = &self.cluster.endpoints();
        thread::scope(|scope| {
            let probe = |&node: &usize| {
                scope.spawn(move || bank::serves(&endpoints[node], PASSWORD, node, writes))
            };
            Vec::from_iter(nodes.iter().map(probe))
                .into_iter()
                .map(|it| it.join().unwrap_or(false))
                .collect()
        })
    }

    /// Heals, resumes, frees and restarts everything.
    fn repair(&mut self) -> Result<()> {
        let mut ended = self.cluster.mend()?;
        if let Some(standby) = &mut self.standby {
            // A follower may stop when the archive starts a new folder.
            let is_outdated = standby.followed != self.cluster.folders();
            ended.extend(
                standby
                    .cluster
                    .mend()?
                    .into_iter()
                    .filter(|it| !(is_outdated && it.0 == Member::Follower)),
            );
        }
        ended.into_iter().for_each(|(_, how)| self.broken(Promise::Live, how));
        Ok(())
    }

    fn wait_until_gone(&mut self, nodes: &[Member]) -> Result<()> {
        let mut wait = |node| wait_until("a node has left", || self.cluster.has_stopped(node));
        nodes.iter().try_for_each(|&node| wait(node))
    }

    fn wait_for_commits(&self, except: &[usize]) -> Result<()> {
        let (Some(recorder), since) = (&self.recorder, now()) else { return Ok(()) };
        (0..self.cluster.nodes().len()).filter(|node| !except.contains(node)).try_for_each(|node| {
            let what = format!("node{node} commits");
            wait_until(&what, || Ok(recorder.has_committed_since(node, since)))
        })
    }

    fn linger(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.u64(milliseconds)));
    }
}

/// The microseconds so far in which some process of this machine waited for a processor.
fn starvation() -> Time {
    let pressure = std::fs::read_to_string("/proc/pressure/cpu").unwrap_or_default();
    pressure.lines().next().and_then(|line| line.rsplit_once('=')?.1.parse().ok()).unwrap_or(0)
}
