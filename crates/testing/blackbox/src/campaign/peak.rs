//! Every fault strikes a cluster that posts payday as fast as it can, beside the recording clients.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::{Campaign, Fault, LULL};
use crate::Promise;
use crate::bank::Clients;
use crate::bank::payday::{self, DATABASE, Payday};
use crate::cluster::{PASSWORD, wait_for, wait_until};
use crate::connection::{Connection, PATIENCE};
use crate::history::{SECOND, Time, now};

/// A fault waits until the rate is back at this share of its best, though no longer than so many seconds.
const NEAR_THE_PEAK: f64 = 0.8;
const LONGEST_REST: usize = 6;
/// No fault begins in the last seconds of the load.
const LAST_SECONDS: usize = 12;
/// To check, restore or sum tens of millions of transfers.
const TOOL_PATIENCE: Duration = Duration::from_secs(600);

impl Campaign {
    pub(super) fn load_payday(&mut self) -> Result<()> {
        self.cluster.tool_patience = TOOL_PATIENCE;
        self.cluster.connect(0)?.query(&format!("create database {DATABASE}"))?;
        let mut load = self.cluster.workload("load");
        self.cluster.finish(load.args([
            "--database",
            DATABASE,
            "--accounts",
            &self.plan.payday_accounts.to_string(),
        ]))?;
        let endpoint = &self.cluster.endpoints()[0];
        let mut connection =
            Connection::log_in(endpoint, "tidepool", PASSWORD, DATABASE, PATIENCE)?;
        connection.query(payday::UNRELATED_TABLE)?;
        Ok(connection.query("alter sequence transfers_id_seq cache 1000").map(drop)?)
    }

    pub(super) fn suffer_at_the_peak(&mut self, faults: &[Fault]) -> Result<()> {
        let length = self.plan.seconds.context("payday needs --seconds")? as usize;
        let readers = Clients::start(
            self.cluster.endpoints(),
            PASSWORD,
            DATABASE,
            &payday::ROLES,
            &self.load.bank,
            self.rng.u64(..),
        );
        let mut command = self.cluster.workload("run");
        command.args(["--database", DATABASE, "--clients", &self.plan.payday_clients.to_string()]);
        command.args([
            "--seconds",
            &length.to_string(),
            "--timeout-seconds",
            &PATIENCE.as_secs().to_string(),
        ]);
        command.args(self.plan.payday_flags.split_whitespace());
        let mut driver = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;

        // Each second's transfers, with a time by which they had all been acknowledged.
        let seconds = Arc::new(Mutex::new(Vec::<(Time, f64)>::new()));
        let (lines, noted) =
            (BufReader::new(driver.stderr.take().context("no pipe")?).lines(), seconds.clone());
        let mut log = File::create(self.cluster.shape.dir.join("payday.log"))?;
        let follower = thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                writeln!(log, "{line}").ok();
                let fields: Vec<_> = line.split_whitespace().collect();
                if fields.len() == 10
                    && let Ok(transfers) = fields[1].parse::<u32>()
                {
                    noted.lock().push((now(), transfers.into()));
                }
            }
        });
        let is_near_the_peak = || {
            let seconds = seconds.lock();
            let best = seconds.iter().map(|it| it.1).fold(0.0, f64::max);
            Ok(seconds.last().is_some_and(|it| it.1 >= NEAR_THE_PEAK * best))
        };
        self.promising(Promise::Live, |campaign| {
            wait_until("payday has begun", || Ok(seconds.lock().len() >= LONGEST_REST))?;
            for (number, &fault) in faults.iter().enumerate() {
                match campaign.history.episodes.last() {
                    // Its rate is judged, so it begins when the time for recovery is up.
                    Some(last) if fault == Fault::Calm && !last.is_calm() => {
                        let due = last.healed + payday::RECOVERY - LULL;
                        thread::sleep(Duration::from_micros(due.saturating_sub(now())));
                    }
                    _ => {
                        let longest = Duration::from_secs(LONGEST_REST as u64);
                        wait_for(longest, "the peak is back", is_near_the_peak).ok();
                    }
                }
                if seconds.lock().len() + LAST_SECONDS > length {
                    campaign.say(&format!("no time is left for {:?}", &faults[number..]));
                    break;
                }
                campaign.suffer(fault, false)?;
                // A restore aims at a moment of the first fault, which must be gentle.
                if campaign.plan.standby {
                    campaign.moment.get_or_insert(now() - 2 * SECOND);
                }
            }
            Ok(())
        });
        self.repair()?;
        let output = driver.wait_with_output()?;
        follower.join().ok();
        self.history.operations.extend(readers.stop()?);
        let summary = serde_json::from_slice::<Payday>(&output.stdout);
        let mut summary = summary.with_context(|| {
            format!("payday ended with {}, and without a summary", output.status)
        })?;
        let seconds = seconds.lock();
        ensure!(
            summary.timeline.len() == seconds.len(),
            "payday's timeline is not what it printed"
        );
        summary
            .timeline
            .iter_mut()
            .zip(&*seconds)
            .for_each(|(second, noted)| second.ended = noted.0);
        self.history.payday = Some(summary);
        Ok(())
    }
}
