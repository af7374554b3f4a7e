//! As many transfers as the cluster will take, from pgbench. The styles take turns at each node.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::thread::{self, JoinHandle, sleep};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

use super::ledger::{LARGEST_AMOUNT, Style};
use crate::connection::PATIENCE;
use crate::history::{Time, now};

/// A run's transfers are known by an amount of their own.
static NEXT_AMOUNT: AtomicI64 = AtomicI64::new(LARGEST_AMOUNT + 1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SurgeRun {
    pub amount: i64,
    pub acknowledged: i64,
    pub end: Time,
    pub errors: String,
}

pub struct Surge(Vec<JoinHandle<Result<Vec<SurgeRun>>>>);

impl Surge {
    /// It has `clients` at each endpoint, and leaves its scripts in `dir`.
    pub fn start(
        endpoints: Vec<String>,
        password: &'static str,
        clients: usize,
        accounts: i64,
        dir: &Path,
        end: Time,
    ) -> Result<Surge> {
        let write = |style| {
            let path = dir.join(format!("{style:?}.sql"));
            std::fs::write(&path, script(style, accounts)).map(|()| path)
        };
        let scripts: Vec<PathBuf> = Style::ALL.into_iter().map(write).collect::<Result<_, _>>()?;
        let press = |(number, endpoint): (usize, String)| {
            let scripts =
                scripts.clone().into_iter().cycle().skip(number).take_while(move |_| now() < end);
            thread::spawn(move || {
                scripts.map(|it| run(&endpoint, password, clients, &it)).collect()
            })
        };
        Ok(Surge(endpoints.into_iter().enumerate().map(press).collect()))
    }

    pub fn finish(self) -> Result<Vec<SurgeRun>> {
        let runs =
            self.0.into_iter().map(|it| it.join().map_err(|_| anyhow!("a surge panicked"))?);
        Ok(runs.collect::<Result<Vec<_>>>()?.concat())
    }
}

/// A client of pgbench gives up at its first failure, so each run is short.
fn run(endpoint: &str, password: &str, clients: usize, script: &Path) -> Result<SurgeRun> {
    let amount = NEXT_AMOUNT.fetch_add(1, SeqCst);
    let output = Command::new("timeout")
        .args([&PATIENCE.as_secs().to_string(), "pgbench", "--no-vacuum", "--protocol=prepared"])
        .args(["--time=3", "--random-seed=rand", &format!("--client={clients}")])
        .args([&format!("--define=amount={amount}"), "--file"])
        .arg(script)
        .arg(format!("postgres://tidepool@{endpoint}/tidepool?sslmode=disable"))
        .env("PGPASSWORD", password)
        .output()?;
    let (end, said) = (now(), String::from_utf8_lossy(&output.stdout));
    ensure!(output.status.code() != Some(127), "pgbench is not installed");
    let count =
        |rest: &str| rest.split(|it: char| !it.is_ascii_digit()).next()?.parse::<i64>().ok();
    let acknowledged = said.split("actually processed: ").skip(1).filter_map(count).sum();
    if !output.status.success() {
        sleep(Duration::from_millis(200));
    }
    let errors = format!("{:.300}", String::from_utf8_lossy(&output.stderr));
    Ok(SurgeRun { amount, acknowledged, end, errors })
}

fn script(style: Style, accounts: i64) -> String {
    macro_rules! style {
        ($name:literal) => {
            include_str!(concat!("../../../../../benchmarks/ledger/styles/", $name, ".sql"))
        };
    }
    let body = match style {
        Style::Journal => style!("journal"),
        Style::JournalHot => style!("journal-hot"),
        Style::Orm => style!("orm"),
        Style::Outbox => style!("outbox"),
        Style::Browse => style!("browse"),
        Style::Touched => style!("touched"),
    };
    let (customers, fee_account) = style.accounts(accounts);
    let (first, last) = customers.into_inner();
    let count = last - first + 1;
    format!(
        r"\set src random({first}, {last})
        \set dst {first} + (:src - {first} + random(1, {count} - 1)) % {count}
        \set request random(0, 9000000000000000000)
        \set fee case when random(1, 100) <= 6 then random(1, 50) else 0 end
        \set fee_account {fee_account} + random(0, 3)
        \set low least(:src, :dst)
        \set high greatest(:src, :dst)
        \set low_gain case when :low = :dst then :amount else 0 - :amount - :fee end
        \set high_gain 0 - :low_gain - :fee
        {body}"
    )
}
