//! Drills: what `docs/operations.md` and `docs/guarantees.md` tell an operator, tried one passage at
//! a time, on small clusters.

mod access;
mod archives;
mod failures;

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use crate::bank::{Tables, payday};
use crate::cluster::{Cluster, Shape};
use crate::machines::{Hosts, Wiring};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Drill {
    /// A store whose disk returns errors counts for nothing, the others go on, and it returns with the disk
    FailingDisks,
    /// Reads of all disks fail for a few seconds, and change no byte. So nothing is lost
    PassingReadErrors,
    /// An encrypted archive whose disk hangs, fills up or loses power has every commit afterwards, in one folder
    ArchiveOutOfReach,
    /// A standby goes on after power cuts, never shows less than it has shown, and stays promoted
    StandbyLosesPower,
    /// Only a wait for a lock has no bound, and a timeout ends any
    WaitsAreBounded,
    /// The status, and the metrics behind the alerts, follow each failure and its repair
    StatusAndAlerts,
    /// A backup whose backlog overflows gives way, and not the commits. Its new folder has everything
    BacklogOverflows,
    /// With an authority and its revocations, only a valid certificate of that user logs in, and nothing goes in the clear
    Certificates,
    /// Limits on connections, changes of roles and the rights of monitors hold on every node
    RolesAcrossNodes,
    /// The stores, archive and standby of an earlier release go on, though it was killed under load. It needs --earlier
    UpgradeFromACrash,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Drills {
    /// The tidepool binary
    #[arg(long)]
    program: PathBuf,
    /// A new directory for the logs
    #[arg(long)]
    dir: PathBuf,
    /// The binary of an earlier release, to upgrade from
    #[arg(long)]
    earlier: Option<PathBuf>,
    /// [default: all]
    drills: Vec<Drill>,
}

impl Drills {
    /// Returns whether all passed. Call it after [`enter_namespaces`](crate::enter_namespaces).
    pub fn run(&self) -> Result<bool> {
        std::fs::create_dir(&self.dir).context(self.dir.display().to_string())?;
        let (hosts, mut have_passed) = (Hosts::create(Wiring::Router)?, true);
        for &drill in if self.drills.is_empty() { Drill::value_variants() } else { &self.drills } {
            let sites = &mut Sites { options: self, hosts: &hosts, drill, count: 0 };
            let outcome = match (drill, &self.earlier) {
                (Drill::FailingDisks, _) => failures::failing_disks(sites),
                (Drill::PassingReadErrors, _) => failures::passing_read_errors(sites),
                (Drill::WaitsAreBounded, _) => failures::waits_are_bounded(sites),
                (Drill::StatusAndAlerts, _) => failures::status_and_alerts(sites),
                (Drill::ArchiveOutOfReach, _) => archives::archive_out_of_reach(sites),
                (Drill::StandbyLosesPower, _) => archives::standby_loses_power(sites),
                (Drill::BacklogOverflows, _) => archives::backlog_overflows(sites),
                (Drill::Certificates, _) => access::certificates(sites),
                (Drill::RolesAcrossNodes, _) => access::roles_across_nodes(sites),
                (Drill::UpgradeFromACrash, Some(earlier)) => {
                    archives::upgrade_from_a_crash(sites, earlier)
                }
                (Drill::UpgradeFromACrash, None) => {
                    println!("not run {drill:?}");
                    continue;
                }
            };
            match &outcome {
                Ok(()) => println!("kept   {drill:?}"),
                Err(error) => println!("BROKEN {drill:?}: {error:#}"),
            }
            have_passed &= outcome.is_ok();
        }
        Ok(have_passed)
    }
}

/// Makes one drill's clusters.
struct Sites<'a> {
    options: &'a Drills,
    hosts: &'a Arc<Hosts>,
    drill: Drill,
    count: usize,
}

impl Sites<'_> {
    fn create(&mut self) -> Result<Cluster> {
        self.create_with(|_| {})
    }

    fn create_with(&mut self, adjust: impl FnOnce(&mut Shape)) -> Result<Cluster> {
        self.count += 1;
        let dir = self.options.dir.join(format!("{:?}{}", self.drill, self.count));
        let mut shape = Shape::new(&self.options.program, &dir);
        adjust(&mut shape);
        Cluster::create(&shape, Some(self.hosts.clone()), true)
    }
}

fn pause(seconds: f64) {
    sleep(Duration::from_secs_f64(seconds));
}

impl Cluster {
    fn open_accounts(&self, count: u32) -> Result<()> {
        self.finish(self.workload("load").args(["--accounts", &count.to_string()])).map(drop)
    }

    fn books(&self) -> Result<Tables> {
        payday::read_books(&mut self.connect(0)?)
    }

    /// Transfers go on during `steps`. Afterwards the books must have just those that were acknowledged.
    fn under_load(
        &mut self,
        seconds: u32,
        steps: impl FnOnce(&mut Cluster) -> Result<()>,
    ) -> Result<()> {
        let mut command = self.workload("run");
        command.args(["--clients", "12", "--rate", "1000", "--seconds", &seconds.to_string()]);
        let mut driver = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
        pause(2.0);
        let outcome = steps(self).inspect_err(|_| _ = driver.kill());
        let output = driver.wait_with_output()?;
        outcome?;
        let errors =
            String::from_utf8_lossy(&output.stderr[output.stderr.len().saturating_sub(600)..]);
        ensure!(output.status.success(), "the transfers failed: {errors}");
        Ok(())
    }

    /// In a drill, a process may end when its disk fails.
    fn recover(&mut self) -> Result<()> {
        self.mend()?;
        self.wait_until_ready()
    }
}
