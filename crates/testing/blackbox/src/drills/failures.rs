//! The drills of failing disks, of waits, and of what the status says.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{Sites, pause};
use crate::cluster::{Cluster, Member, PASSWORD, wait_for};
use crate::connection::Connection;

/// What a busy machine may add to a documented bound, in seconds.
const SLACK: u64 = 3;
const TO_NOTICE: Duration = Duration::from_secs(20);

/// From the third on, every such system call of the first `count` stores fails with EIO: for four
/// seconds, and then during `steps`.
fn failing(
    cluster: &Cluster,
    count: usize,
    call: &str,
    steps: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let ids = cluster.stores()[..count]
        .iter()
        .filter_map(|&store| Some(cluster.process_id(store)?.to_string()))
        .collect::<Vec<_>>();
    let mut tracer = Command::new("strace")
        .args(["-fqq", "-o", "/dev/null", "-p", &ids.join(","), "-e", &format!("trace={call}")])
        .args(["-e", &format!("inject={call}:error=EIO:when=3+")])
        .spawn()?;
    pause(4.0);
    let outcome = steps();
    kill_process(Pid::from_child(&tracer), Signal::TERM)?;
    ensure!(tracer.wait()?.code().is_none_or(|code| code == 0), "strace failed");
    outcome
}

/// Its small caches make the nodes read from the stores.
fn cramped_site(sites: &mut Sites) -> Result<Cluster> {
    let cluster = sites.create_with(|shape| shape.cache_mib = 2)?;
    cluster.open_accounts(100_000).map(|()| cluster)
}

pub fn failing_disks(sites: &mut Sites) -> Result<()> {
    let mut cluster = cramped_site(sites)?;
    for (call, count) in
        [("fdatasync", 1), ("pwrite64", 1), ("pread64", 1), ("fdatasync", 2), ("fdatasync", 3)]
    {
        cluster.under_load(10, |cluster| {
            failing(cluster, count, call, || {
                if count == 1 {
                    cluster
                        .connect(0)?
                        .query("update accounts set balance = balance where id % 1000 = 0")?;
                }
                Ok(())
            })?;
            cluster.recover()
        })?;
    }
    cluster.under_load(10, |cluster| {
        let store = Member::Store(0);
        cluster.disks[&store].lose_power()?;
        wait_for(Duration::from_secs(10), "a store without a disk says so", || {
            Ok(!cluster.says_ready(store))
        })?;
        cluster.cut_power(&[store])?;
        cluster.recover()
    })?;
    cluster.tool(&["check"]).map(drop)
}

pub fn passing_read_errors(sites: &mut Sites) -> Result<()> {
    cramped_site(sites)?.under_load(10, |cluster| {
        failing(cluster, 3, "pread64", || Ok(()))?;
        cluster.recover()
    })
}

const COMMITS: [&str; 4] = [
    "insert into t (n) values (1)",
    "update t set n = n + 1 where id = 1",
    "create temporary table u (n int)",
    "commit",
];
const OTHER_STATEMENTS: [&str; 10] = [
    "select sum(n) from t",
    "select nextval('t_id_seq')",
    "select pg_advisory_lock(1)",
    "select txid_current()",
    "listen c",
    "notify c",
    "select count(*) from pg_stat_activity",
    "select count(*) from pg_locks",
    "select pg_total_relation_size('t')",
    "select * from tidepool_stores",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    TwoStoresArePaused,
    ItsNodeIsCutOff,
    NoDiskSyncs,
}

pub fn waits_are_bounded(sites: &mut Sites) -> Result<()> {
    let (mut cluster, mut late) = (sites.create()?, Vec::new());
    cluster.connect(0)?.query("create table t (id serial primary key, n int); insert into t (n) select 0 from generate_series(1, 100)")?;
    let (endpoint, patience) =
        (cluster.endpoints().swap_remove(0), Duration::from_secs(30 + SLACK));
    for harm in [Harm::TwoStoresArePaused, Harm::ItsNodeIsCutOff, Harm::NoDiskSyncs] {
        let mut waiters = Vec::new();
        for (sql, timeout) in
            OTHER_STATEMENTS.into_iter().chain(COMMITS).flat_map(|sql| [(sql, 0), (sql, 1)])
        {
            let mut connection =
                Connection::log_in(&endpoint, "tidepool", PASSWORD, "tidepool", patience)?;
            connection.query(&format!("set statement_timeout = {}", timeout * 1000))?;
            if sql == "commit" {
                connection.query("begin; insert into t (n) values (2)")?;
            }
            waiters.push((connection, sql, timeout));
        }
        match harm {
            Harm::TwoStoresArePaused => cluster.signal(&cluster.stores()[..2], Signal::STOP),
            Harm::ItsNodeIsCutOff => cluster.isolate(&[Member::Node(0)])?,
            Harm::NoDiskSyncs => cluster.disks.values().try_for_each(|disk| disk.freeze(true))?,
        }
        let wait = move |(mut connection, sql, timeout): (Connection, &str, u64)| {
            let began = Instant::now();
            _ = connection.query(sql);
            let bound = match timeout {
                // A known issue, which has its own test: no timeout ends a commit's wait for the log.
                _ if harm == Harm::NoDiskSyncs && COMMITS.contains(&sql) => 10,
                0 => 30,
                _ => timeout + 2,
            };
            let took = began.elapsed();
            (took > Duration::from_secs(bound + SLACK)).then(|| {
                format!("`{sql}` with a timeout of {timeout} s took {took:.0?} while {harm:?}")
            })
        };
        let threads =
            Vec::from_iter(waiters.into_iter().map(|waiter| thread::spawn(move || wait(waiter))));
        late.extend(threads.into_iter().filter_map(|it| it.join().expect("a waiter")));
        cluster.disks.values().for_each(|disk| _ = disk.freeze(false));
        cluster.recover()?;
    }
    ensure!(late.is_empty(), late.join("; "));
    Ok(())
}

fn wait_for_status(cluster: &Cluster, code: i32, wanted: Value) -> Result<()> {
    wait_for(TO_NOTICE, &format!("the status ends with {code} and says {wanted}"), || {
        let output = cluster.command(&["status", "--json"]).output()?;
        let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let mut fields = wanted.as_object().into_iter().flatten();
        Ok(output.status.code() == Some(code) && fields.all(|(name, value)| status[name] == *value))
    })
}

fn wait_for_metric(cluster: &Cluster, members: &[Member], name: &str, value: f64) -> Result<()> {
    let shows = || Ok(members.iter().any(|&member| cluster.metric(member, name) == Some(value)));
    wait_for(TO_NOTICE, &format!("{name} is {value}"), shows)
}

pub fn status_and_alerts(sites: &mut Sites) -> Result<()> {
    let mut cluster = sites.create()?;
    let (node, stores) = (Member::Node(0), cluster.stores());
    wait_for_status(&cluster, 0, json!({"spare_stores": 1, "spare_nodes": 2}))?;
    wait_for_metric(&cluster, &[node], "tidepool_admits_cleartext", 1.0)?;
    cluster.kill(&[node]);
    wait_for_metric(&cluster, &stores, "tidepool_dead_nodes", 1.0)?;
    cluster.kill(&[stores[cluster.leading_zone()]]);
    wait_for_status(&cluster, 0, json!({"spare_stores": 0, "spare_nodes": 1}))?;
    wait_for_metric(&cluster, &stores, "tidepool_dead_nodes", 1.0)?;
    cluster.recover()?;
    wait_for_status(&cluster, 0, json!({"spare_stores": 1, "spare_nodes": 2}))?;
    cluster.signal(&stores[1..], Signal::STOP);
    wait_for_status(&cluster, 1, json!({"is_up": false}))?;
    cluster
        .nodes()
        .into_iter()
        .try_for_each(|it| wait_for_metric(&cluster, &[it], "tidepool_ready", 0.0))?;
    cluster.recover()?;
    cluster.fill_until_commits_fail()?;
    wait_for_status(&cluster, 1, json!({"is_read_only": true}))?;
    wait_for_metric(&cluster, &stores, "tidepool_store_full", 1.0)?;
    cluster.connect(0)?.query("drop table filler")?;
    cluster.recover()?;
    wait_for_status(&cluster, 0, json!({"is_read_only": false}))?;
    cluster.tool(&["drain", "node0"])?;
    wait_for(TO_NOTICE, "a drained node has exited", || cluster.has_stopped(node))?;
    wait_for_status(&cluster, 0, json!({"spare_nodes": 1}))?;
    let counts_dead =
        |store| cluster.metric(store, "tidepool_dead_nodes").is_some_and(|it| it != 0.0);
    ensure!(!stores.into_iter().any(counts_dead), "a drained node counts as dead");
    Ok(())
}
