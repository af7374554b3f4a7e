//! What an operator does with a cluster: its tools, its backup, and its metrics.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::{Cluster, Member, PASSWORD};
use crate::connection::{Connection, PATIENCE};
use crate::history::{Time, now};

pub fn wait_until(what: &str, holds: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_for(PATIENCE, what, holds)
}

pub fn wait_for(
    patience: Duration,
    what: &str,
    mut holds: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let start = Instant::now();
    while !holds()? {
        ensure!(start.elapsed() < patience, "gave up waiting until {what}");
        sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// The times that a tool has printed.
pub fn moments(said: &str) -> Vec<Time> {
    let words = said.split(|it: char| !it.is_ascii_digit() && !"-T:.Z".contains(it));
    let times =
        words.filter_map(|word| word.trim_end_matches(['.', ':']).parse::<jiff::Timestamp>().ok());
    times.map(|time| time.as_microsecond() as Time).collect()
}

impl Cluster {
    pub fn connect(&self, node: usize) -> Result<Connection> {
        Connection::log_in(&self.endpoints()[node], "tidepool", PASSWORD, "tidepool", PATIENCE)
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.shape.program);
        self.point_at_stores(command.args(arguments));
        command
    }

    pub fn workload(&self, verb: &str) -> Command {
        self.command(&["workload", verb, "--endpoints", &self.endpoints().join(",")])
    }

    /// Returns what it printed. Its failure is an error, with what it said.
    pub fn tool(&self, arguments: &[&str]) -> Result<String> {
        self.finish(&self.command(arguments))
    }

    pub fn finish(&self, tool: &Command) -> Result<String> {
        let mut command = Command::new("timeout");
        command.arg(self.tool_patience.as_secs().to_string()).arg(tool.get_program());
        self.point_at_stores(command.args(tool.get_args()));
        let output = command.output()?;
        let [said, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        let (name, dir) = (tool.get_args().next().unwrap_or_default(), self.shape.dir.display());
        ensure!(
            output.status.success(),
            "{name:?} in {dir} ended with {}: {said}{errors}",
            output.status
        );
        Ok(said.into_owned())
    }

    pub fn add_backup(&mut self, flags: &[&str]) -> Result<()> {
        let archive = self.archive.display().to_string();
        self.add_service(
            Member::Backup,
            &[&["backup", "--follow", "--to", &archive], flags].concat(),
        )
    }

    pub fn folders(&self) -> Vec<String> {
        let entries = fs::read_dir(&self.archive).into_iter().flatten().flatten();
        let mut names = Vec::from_iter(entries.map(|it| it.file_name().display().to_string()));
        names.sort();
        names
    }

    /// How far a restore could reach.
    pub fn restorable(&self, flags: &[&str]) -> Option<Time> {
        let archive = self.archive.display().to_string();
        let said = self.tool(&[&["restore", "--dry-run", "--from", &archive], flags].concat());
        moments(&said.ok()?).into_iter().max()
    }

    pub fn wait_for_archive(&self, flags: &[&str]) -> Result<()> {
        let present = Some(now());
        wait_until("the archive reaches the present", || {
            sleep(Duration::from_millis(80));
            Ok(self.restorable(flags) > present)
        })
    }

    /// For a standby.
    pub fn wait_until_it_serves_reads(&self) -> Result<()> {
        let log = self.log(Member::Follower);
        wait_until("the standby serves reads", || {
            Ok(fs::read_to_string(&log)?.contains("serves reads"))
        })
    }

    pub fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        self.members().into_iter().try_for_each(|member| {
            let left = deadline.saturating_duration_since(Instant::now());
            wait_for(left, &format!("{member:?} is ready"), || self.is_ready(member))
        })
    }

    fn status(&self) -> serde_json::Value {
        let said = self.tool(&["status", "--json"]).unwrap_or_default();
        serde_json::from_str(&said).unwrap_or_default()
    }

    pub fn can_lose_a_store(&self) -> bool {
        self.status()["spare_stores"] == 1
    }

    /// Or has done so.
    pub fn is_removing_a_store(&self) -> bool {
        let status = self.status();
        let is_done = status["stores"].as_array().is_some_and(|it| it.len() < self.store_count);
        is_done || !status["healing"].is_null()
    }

    /// The highest, if it has labels.
    pub fn metric(&self, member: Member, name: &str) -> Option<f64> {
        let metrics = self.get(member, "/metrics").ok()?;
        let lines = metrics
            .lines()
            .filter_map(|line| line.strip_prefix(name).filter(|it| it.starts_with([' ', '{'])));
        lines.filter_map(|line| line.rsplit_once(' ')?.1.parse().ok()).reduce(f64::max)
    }

    /// The zone whose store leads the control plane.
    pub fn leading_zone(&self) -> usize {
        let leads = |store| self.metric(store, "tidepool_control_leader") == Some(1.0);
        self.stores().into_iter().position(leads).unwrap_or(0)
    }
}
