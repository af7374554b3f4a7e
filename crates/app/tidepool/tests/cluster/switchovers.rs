//! Paired sites swap roles as the manual says, with no loss, no copy, and never two writers.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidepool_base::Epoch;
use tidepool_server::Operator;
use tidepool_testbed::postgres::{NoTls, SimpleQueryMessage};
use tidepool_testbed::{Background, Cluster, eventually, fail, rows, sqlstate, succeed};

use crate::archives::{clone_of, operator_of, stop};
use crate::backups::{BOOKS, files};
use crate::standby::{Bucket, eventually_has};
use crate::takeovers::standing_by;
use crate::upgrades::{other_build, rollout_by};
use crate::{Load, start, start_with_bank};

const SCHEMA: &str = "CREATE TABLE payments (id int PRIMARY KEY, number serial UNIQUE);
    CREATE TABLE total (id int PRIMARY KEY, count int); INSERT INTO total VALUES (1, 0)";
pub const PAYMENTS: &str = "SELECT id FROM payments ORDER BY 1";

pub struct Pair {
    pub sites: [Cluster; 2],
    pub archive: PathBuf,
    pub bucket: Option<Bucket>,
}

impl Pair {
    pub fn new(first: Cluster, second: Cluster, uses_bucket: bool) -> Pair {
        rows(&mut first.connect(0), SCHEMA);
        let bucket = uses_bucket.then(|| Bucket::start(&second));
        let archive =
            bucket.as_ref().map_or(first.scratch().join("archive"), |it| it.archive.clone());
        Pair { sites: [first, second], archive, bucket }
    }

    pub fn small() -> Pair {
        Pair::new(start("--nodes 1"), start("--nodes 1"), false)
    }

    pub fn command(&self, site: usize, line: &str) -> Command {
        self.command_on(&self.sites[site], line)
    }

    /// A line that ends in `--to` or `--from` gets the place.
    pub fn command_on(&self, cluster: &Cluster, line: &str) -> Command {
        let mut command = cluster.tidepool(&crate::words(line));
        match &self.bucket {
            _ if !line.ends_with("--to") && !line.ends_with("--from") => {}
            Some(bucket) => return bucket.by(&bucket.address, command),
            None => _ = command.arg(&self.archive),
        }
        command
    }

    pub fn tool(&self, site: usize) -> Background {
        let line = ["backup --follow --paired --to", "standby --paired --from"][site];
        Background::start(&mut self.command(site, line))
    }

    pub fn tools(&self) -> [Background; 2] {
        [0, 1].map(|site| {
            let mut tool = self.tool(site);
            tool.output_line();
            tool
        })
    }

    pub fn switch_to(&self, site: usize) {
        succeed(&mut self.command(1 - site, "step-down"));
        succeed(&mut self.command(site, "promote --from"));
    }

    pub fn run(&self, site: usize, sql: &str) -> Vec<String> {
        rows(&mut self.sites[site].connect(0), sql)
    }

    pub fn refusal(&self, site: usize, sql: &str) -> String {
        sqlstate(&mut self.sites[site].connect(0), sql)
    }

    /// The nodes of a site that has just stepped down join again.
    pub fn await_answer(&self, site: usize, sql: &str, expected: &[String]) {
        eventually(sql, || {
            let answer =
                self.sites[site].config(0).connect(NoTls).and_then(|mut it| it.simple_query(sql));
            let text = |message: &SimpleQueryMessage| {
                let SimpleQueryMessage::Row(row) = message else { return None };
                Some(
                    Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or_default()))
                        .join("|"),
                )
            };
            answer.is_ok_and(|it| it.iter().filter_map(text).eq(expected.iter().cloned()))
        });
    }

    fn assert_nothing_was_copied(&self) {
        let series = Vec::from_iter(files(&self.archive).into_iter().filter(|it| it.is_dir()));
        assert_eq!(series.len(), 1);
        assert_eq!(files(&series[0].join("manifests")).len(), 1);
    }

    fn restored(&self) -> Cluster {
        let heir = start("--nodes 1");
        succeed(&mut self.command_on(&heir, "restore --from"));
        heir
    }
}

/// A payment that was acknowledged.
struct Paid {
    id: i32,
    site: usize,
    /// How many there were with it. Only one writer, with all before, can have counted so.
    count: i32,
    during: std::ops::Range<Instant>,
}

/// Keeps trying at one site, whatever its role.
fn keep_paying(pair: &Pair, site: usize, ids: &AtomicI32, is_over: &AtomicBool) -> Vec<Paid> {
    let mut paid = Vec::new();
    for node in (0..2).cycle().take_while(|_| !is_over.load(SeqCst)) {
        std::thread::sleep(Duration::from_millis(50));
        let Ok(mut teller) = pair.sites[site].config(node).connect(NoTls) else { continue };
        while !is_over.load(SeqCst) {
            let (id, began) = (ids.fetch_add(1, SeqCst), Instant::now());
            let sql = format!(
                "WITH paid AS (INSERT INTO payments VALUES ({id}))
                 UPDATE total SET count = count + 1 WHERE id = 1 RETURNING count"
            );
            let Ok(row) = teller.query_one(&sql, &[]) else { break };
            paid.push(Paid { id, site, count: row.get(0), during: began..Instant::now() });
            std::thread::sleep(Duration::from_millis(2));
        }
    }
    paid
}

/// Does `work` while clients pay at both sites, and holds their record against the site that it returns.
fn under_load(pair: &Pair, work: impl FnOnce() -> usize) {
    let (ids, is_over) = (&AtomicI32::new(0), &AtomicBool::new(false));
    let (last, mut paid) = std::thread::scope(|scope| {
        let tellers =
            [0, 0, 1, 1].map(|site| scope.spawn(move || keep_paying(pair, site, ids, is_over)));
        let last = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        is_over.store(true, SeqCst);
        (last.unwrap(), Vec::from_iter(tellers.into_iter().flat_map(|it| it.join().unwrap())))
    });
    paid.sort_by_key(|it| it.count);
    for [one, next] in paid.array_windows() {
        assert!(one.count < next.count, "payments {} and {} were counted alike", one.id, next.id);
        if one.site != next.site {
            assert!(one.during.end < next.during.end, "both sites wrote at once");
            eprintln!("writes paused for {:.2?}", next.during.end - one.during.end);
        }
    }
    let present = pair.run(last, PAYMENTS);
    let ids = BTreeSet::from_iter(present.iter().map(|it| it.parse::<i32>().unwrap()));
    assert!(paid.iter().all(|it| ids.contains(&it.id)), "a payment was lost");
    assert!([0, 1].iter().all(|site| paid.iter().any(|it| it.site == *site)));
    assert_eq!(pair.run(last, "SELECT count FROM total"), [present.len().to_string()]);

    let state =
        format!("{BOOKS}; TABLE total; SELECT count(*), sum(id), sum(number) FROM payments");
    let expected = pair.run(last, &state);
    pair.await_answer(1 - last, &state, &expected);
    assert_eq!(rows(&mut pair.restored().connect(0), &state), expected);
    pair.assert_nothing_was_copied();
    (0..2).for_each(|site| _ = succeed(&mut pair.command(site, "check")));
}

fn banks(uses_bucket: bool) -> Pair {
    Pair::new(start_with_bank("--nodes 2", 1000), start("--nodes 2"), uses_bucket)
}

#[test]
fn login_rules_reach_the_other_site_and_come_back() {
    let pair = Pair::small();
    let set = |site, user| {
        let rules = format!("host all {user} all reject\nhost all all all md5");
        pair.run(site, &format!("ALTER SYSTEM SET tidepool.login_rules = '{rules}'"));
        [rules]
    };
    let first = set(0, "ann");
    let _tools = pair.tools();
    pair.await_answer(1, "SHOW tidepool.login_rules", &first);
    assert_eq!(pair.refusal(1, "ALTER SYSTEM RESET ALL"), "25006");
    pair.switch_to(1);
    pair.await_answer(0, "SHOW tidepool.login_rules", &set(1, "bob"));
    for site in &pair.sites {
        let refusal = fail(site.command("psql").args(["-XU", "bob", "-c", ""]));
        assert!(refusal.contains("a login rule rejects"), "{refusal}");
    }
}

#[test]
fn the_runbook_goes_there_and_back_through_a_bucket() {
    let pair = banks(true);
    let _tools = pair.tools();
    under_load(&pair, || {
        for site in [1, 0, 1, 0] {
            pair.switch_to(site);
            Load::start(&pair.sites[site], "--clients 8 --seconds 1 --hot 50 --rate 500").finish();
        }
        0
    });
}

/// Each step leaves a mark that can be seen from outside. A victim dies as soon as one is seen.
#[test]
fn no_death_at_any_step_loses_a_commit_or_makes_two_writers() {
    let pair = banks(false);
    let mut tools = pair.tools();
    let is_closed = |site: usize| {
        let client = pair.sites[site].config(0).connect(NoTls);
        client
            .and_then(|mut it| it.query_one("SELECT pg_is_in_recovery()", &[]))
            .is_ok_and(|it| it.get(0))
    };
    let claims = || {
        files(&pair.archive).iter().filter(|it| it.to_string_lossy().contains("takeover")).count()
    };
    let await_quickly = |holds: &dyn Fn() -> bool, command: &mut Background| {
        while !holds() && !command.has_ended() {
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    // While a process or a node is still coming back, a step-down is rightly refused.
    let step_down = |site| {
        eventually("it steps down", || {
            pair.command(site, "step-down").output().unwrap().status.success()
        })
    };
    under_load(&pair, || {
        for round in 0..10_usize {
            let (old, new, delay) =
                (round % 2, 1 - round % 2, Duration::from_millis([0, 60, 15, 120, 30][round % 5]));
            let mut load = pair.sites[old]
                .tidepool(&crate::words("workload run --clients 6 --hot 50 --rate 300"));
            let _load = Background::start(&mut load);
            let mut kill = |site: usize, command: Background| {
                std::thread::sleep(delay);
                drop(command);
                match round % 3 {
                    0 => tools[site] = pair.tool(site),
                    1 => pair.sites[site].kill(&format!("node{}", round / 3 % 2)),
                    _ => {
                        tools[site] = pair.tool(site);
                        pair.sites[site].kill_all();
                    }
                }
                pair.sites[site].up();
                if tools[site].has_ended() {
                    tools[site] = pair.tool(site);
                }
            };
            let mut command = Background::start(&mut pair.command(old, "step-down"));
            await_quickly(&|| is_closed(old), &mut command);
            kill(old, command);
            step_down(old);

            let (before, mut command) =
                (claims(), Background::start(&mut pair.command(new, "promote --from")));
            await_quickly(&|| claims() > before, &mut command);
            kill(new, command);
            succeed(&mut pair.command(new, "promote --from"));
            std::thread::sleep(Duration::from_millis(500));
        }
        0
    });
}

#[test]
fn prepared_transactions_and_sequences_come_along_and_a_step_down_can_be_undone() {
    let pair = Pair::small();
    let _tools = pair.tools();
    let (blocked, update) = (
        "SET lock_timeout = 200; UPDATE total SET count = 0",
        "UPDATE total SET count = count * 2 + 1",
    );
    pair.run(0, "INSERT INTO payments VALUES (1)");
    pair.run(
        0,
        &format!("BEGIN; CREATE TABLE fresh AS SELECT 7; {update}; PREPARE TRANSACTION 'fee'"),
    );
    let mut open = pair.sites[0].connect(0);
    rows(
        &mut open,
        "CREATE TEMP TABLE scratch AS SELECT 1; BEGIN; SET LOCAL tidepool.transaction_memory = '64kB'",
    );
    rows(&mut open, "INSERT INTO payments SELECT n, -n FROM generate_series(100, 9000) n");
    succeed(&mut pair.command(0, "step-down"));
    assert!(open.simple_query("COMMIT").is_err());
    assert!(fail(&mut pair.command(0, "backup --retire --to")).contains("Promote one first"));
    succeed(&mut pair.command(0, "promote --from"));
    assert_eq!(pair.refusal(0, blocked), "55P03");
    assert!(fail(&mut pair.command(1, "promote --from")).contains("step-down"));

    pair.switch_to(1);
    assert_eq!(pair.refusal(1, blocked), "55P03");
    pair.run(1, "COMMIT PREPARED 'fee'");
    pair.run(
        1,
        &format!("INSERT INTO payments VALUES (100); {update}; CREATE INDEX ON fresh ((1))"),
    );
    pair.switch_to(0);
    pair.run(0, &format!("INSERT INTO payments VALUES (101); {update}"));
    let state = "SELECT id FROM payments ORDER BY number; SELECT count FROM total; TABLE fresh; TABLE pg_prepared_xacts";
    let expected = ["1", "100", "101", "7", "7"].map(String::from);
    assert_eq!(pair.run(0, state), expected);
    pair.await_answer(1, state, &expected);
    pair.assert_nothing_was_copied();
}

#[test]
fn a_step_down_is_refused_unless_the_other_site_is_ready() {
    let pair = Pair::small();
    let refused = |site, why| {
        let refusal = fail(&mut pair.command(site, "step-down"));
        assert!(refusal.contains(why), "{refusal}");
        pair.run(0, "UPDATE total SET count = count + 1");
    };
    let backup = crate::archives::followed(&pair.sites[0], &pair.archive);
    refused(0, "not paired");
    assert!(fail(&mut pair.command(1, "standby --paired --from")).contains("not paired"));
    stop(backup);
    let [backup, standby] = pair.tools();
    refused(1, "it is the standby");
    pair.run(0, "SELECT pg_create_logical_replication_slot('audit', 'pgoutput')");
    pair.run(0, "SELECT pg_logical_emit_message(true, 'scan', repeat('x', 5000000)) FROM generate_series(1, 11)");
    refused(0, "the slot audit has");
    pair.run(0, "SELECT pg_drop_replication_slot('audit')");
    drop(standby);
    refused(0, "the standby is behind");
    drop(backup);
    refused(0, "does not answer");
}

#[test]
fn a_drill_on_an_unpaired_standby_never_closes_production() {
    let (pair, drill) = (Pair::small(), start("--nodes 1"));
    let (_tools, _drilling) = (pair.tools(), standing_by(&drill, &pair.archive));
    pair.switch_to(1);
    pair.run(1, "INSERT INTO payments VALUES (1)");
    eventually_has(&mut drill.connect(0), PAYMENTS, &["1".into()]);
    succeed(&mut pair.command_on(&drill, "promote --accept-loss --from"));
    rows(&mut drill.connect(0), "INSERT INTO payments VALUES (666)");
    pair.switch_to(0);
    assert_eq!(pair.run(0, &format!("INSERT INTO payments VALUES (2); {PAYMENTS}")), ["1", "2"]);
}

pub fn takes_writes(site: &Cluster) -> bool {
    site.config(0)
        .connect(NoTls)
        .and_then(|mut it| it.batch_execute("UPDATE total SET id = id"))
        .is_ok()
}

#[test]
fn after_a_full_stop_a_paired_site_opens_once_it_has_seen_the_place() {
    let pair = Pair::new(start("--nodes 2"), start("--nodes 1"), false);
    let (first, [backup, _standby]) = (&pair.sites[0], pair.tools());
    drop(backup);
    for node in ["node0", "node1"] {
        first.kill(node);
        first.up();
        assert!(takes_writes(first));
    }
    let power_cut = || {
        first.kill_all();
        first.up();
        assert_eq!(pair.refusal(0, "DELETE FROM total"), "25006");
    };
    power_cut();
    assert!(first.metric("tidepool_site_closed") > 0.0);
    assert!(fail(&mut pair.command(0, "promote")).contains("may have taken over"));
    succeed(&mut pair.command(0, "promote --from"));
    eventually("it is open", || takes_writes(first));
    power_cut();
    let unmounted = first.scratch().join("unmounted");
    let mut elsewhere = pair.command(0, "backup --follow --paired");
    assert!(
        fail(elsewhere.arg("--to").arg(unmounted)).contains("paired through another repository")
    );
    let _backup = pair.tool(0);
    eventually("it is open", || takes_writes(first));
}

fn lost_commits(pair: &Pair) -> Vec<Value> {
    let mut command = pair.command(0, "lost-commits");
    eventually("it knows of the takeover", || command.output().unwrap().status.success());
    succeed(&mut command).lines().map(|it| serde_json::from_str(it).unwrap()).collect()
}

fn assert_is_undisputed(archive: &Path) {
    assert!(!files(archive).iter().any(|it| it.to_string_lossy().contains("disputed")));
}

#[test]
fn after_a_disaster_the_old_site_stays_closed_and_lists_what_only_it_has() {
    let pair = Pair::small();
    let [backup, _standby] = pair.tools();
    pair.run(0, "INSERT INTO payments VALUES (1); CREATE TABLE keyless AS SELECT 1");
    stop(backup);
    pair.run(0, "DELETE FROM keyless");
    pair.run(0, "INSERT INTO payments SELECT generate_series(100, 99 + 5000)");
    pair.run(
        0,
        "DELETE FROM payments WHERE id = 1; UPDATE total SET count = count + 25 WHERE id = 1",
    );
    let drawn = pair.run(0, "SELECT max(number) FROM payments").remove(0);
    pair.sites[0].kill_all();
    assert!(fail(&mut pair.command(1, "promote --from")).contains("--accept-loss"));
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    assert_eq!(
        pair.run(1, &format!("INSERT INTO payments VALUES (2) RETURNING number > {drawn}")),
        ["t"]
    );

    pair.sites[0].up();
    assert_eq!(pair.refusal(0, "DELETE FROM total"), "25006");
    let _backup = pair.tool(0);
    let lost = lost_commits(&pair);
    assert_eq!(
        lost.iter().filter(|it| it["table"] == "payments" && it["put"]["id"].is_string()).count(),
        5000
    );
    assert_eq!(lost.len(), 5003);
    assert!(lost.iter().any(|it| it["delete"] == true && it["key"] == json!({"id": "1"})));
    assert!(lost.iter().any(|it| it["edit"] == json!([{"column": "count", "add": "25"}])));
    for line in ["promote --from", "backup --to", "step-down"] {
        assert!(fail(&mut pair.command(0, line)).contains("has taken over"), "{line}");
    }
    assert_eq!(pair.refusal(0, "DELETE FROM total"), "25006");
    assert_is_undisputed(&pair.archive);
    pair.assert_nothing_was_copied();
    assert_eq!(rows(&mut pair.restored().connect(0), PAYMENTS), ["1", "2"]);
    succeed(&mut pair.command(0, "promote --accept-loss"));
    pair.run(0, "DELETE FROM total");
}

#[test]
fn a_first_site_that_still_runs_closes_and_each_commit_is_taken_over_or_listed() {
    let pair = Pair::small();
    let _tools = pair.tools();
    let mut teller = pair.sites[0].connect(0);
    let paying = std::thread::spawn(move || {
        let mut pay = |id| teller.batch_execute(&format!("INSERT INTO payments VALUES ({id})"));
        (0..).take_while(|&id| pay(id).is_ok()).count()
    });
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    let acknowledged = paying.join().unwrap();
    let mut all = pair.run(1, PAYMENTS);
    all.extend(lost_commits(&pair).iter().map(|it| it["key"]["id"].as_str().unwrap().to_owned()));
    assert_eq!(all, pair.run(0, PAYMENTS));
    assert!(all.len() >= acknowledged);
    assert_is_undisputed(&pair.archive);
}

#[test]
fn slots_come_along_and_their_consumers_miss_nothing() {
    let pair = Pair::small();
    let _tools = pair.tools();
    let create = |name, flags| {
        format!("SELECT pg_create_logical_replication_slot('{name}', 'test_decoding'{flags})")
    };
    pair.run(0, &create("prompt", ", false, false, true"));
    pair.run(0, &create("late", ""));
    let read = |site, how, slot| {
        pair.run(site, &format!("SELECT lsn, data FROM pg_logical_slot_{how}_changes('{slot}', NULL, NULL) WHERE data LIKE 'table%'"))
    };
    let large = |first: u32| {
        let insert =
            format!("INSERT INTO payments SELECT generate_series({first}, {first} + 2999)");
        format!("BEGIN; SET LOCAL tidepool.transaction_memory = '64kB'; {insert}")
    };
    let (mut site, mut changes) = (0, Vec::new());
    for (round, next) in (1..).zip([1, 0, 0, 1]) {
        pair.run(site, &format!("INSERT INTO payments VALUES (-{round}); UPDATE total SET count = count + 1 WHERE id = 1"));
        changes.extend(read(site, "get", "prompt"));
        pair.run(site, &format!("{}; COMMIT", large(round * 10_000)));
        pair.run(site, &format!("{}; PREPARE TRANSACTION 'large'", large(round * 10_000 + 5000)));
        succeed(&mut pair.command(site, "step-down"));
        site = next;
        succeed(&mut pair.command(site, "promote --from"));
        pair.run(site, "COMMIT PREPARED 'large'");
    }
    changes.extend(read(site, "get", "prompt"));
    assert_eq!(changes.len(), 4 * 6002);
    assert_eq!(changes.iter().filter(|it| it.contains("count[integer]:4")).count(), 1);
    assert_eq!(read(site, "get", "late"), changes);
    pair.await_answer(1 - site, "TABLE pg_replication_slots", &[]);

    succeed(&mut pair.command(1 - site, "promote --accept-loss --from"));
    assert!(pair.run(1 - site, "TABLE pg_replication_slots").is_empty());
}

#[test]
fn a_site_that_has_stored_no_segment_in_its_term_lists_all_its_commits() {
    let pair = Pair::small();
    let [backup, standby] = pair.tools();
    succeed(&mut pair.command(0, "step-down"));
    drop((backup, standby));
    succeed(&mut pair.command(0, "promote --from"));
    pair.run(0, "INSERT INTO payments VALUES (1)");
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    let _backup = pair.tool(0);
    assert_eq!(
        Vec::from_iter(lost_commits(&pair).iter().map(|it| it["key"].clone())),
        [json!({"id": "1"})]
    );
}

#[test]
fn a_copy_of_a_sites_disks_does_not_stand_for_it() {
    let pair = Pair::small();
    let tools = pair.tools();
    let copies = pair.sites.each_ref().map(clone_of);
    for line in ["promote --accept-loss --from", "standby --from"] {
        assert!(fail(&mut pair.command_on(&copies[1], line)).contains("copies of a paired site"));
    }
    copies.iter().for_each(|copy| _ = succeed(&mut pair.command_on(copy, "backup --retire --to")));
    eventually("the copy of the first site opens", || takes_writes(&copies[0]));
    succeed(&mut pair.command_on(&copies[1], "promote --accept-loss --from"));
    drop(tools);
    let mut tools = pair.tools();
    pair.switch_to(1);
    pair.run(1, "INSERT INTO payments VALUES (1)");
    pair.await_answer(0, PAYMENTS, &["1".into()]);
    for (site, tool) in tools.iter_mut().enumerate() {
        succeed(&mut pair.command(site, "backup --retire --to"));
        eventually("its tool ends with its pairing", || tool.has_ended());
    }
}

#[test]
fn a_rollout_is_no_full_stop() {
    let pair = Pair::small();
    drop(pair.tools());
    succeed(&mut rollout_by(other_build(pair.sites[0].scratch()), &pair.sites[0]));
    pair.run(0, "INSERT INTO payments VALUES (1)");
}

#[test]
fn a_step_down_waits_for_a_volume_that_is_away() {
    let pair = Pair::small();
    let (tools, away) = (pair.tools(), pair.archive.with_extension("away"));
    let mut step_down = Background::start(&mut pair.command(0, "step-down"));
    // It has its answer when the site closes, and the backup has yet to read its last segment.
    eventually("the site closes", || {
        tools[0].resume();
        std::thread::sleep(Duration::from_millis(5));
        tools[0].pause();
        std::thread::sleep(Duration::from_millis(100));
        pair.run(0, "SELECT pg_is_in_recovery()") == ["t"]
    });
    std::fs::rename(&pair.archive, &away).unwrap();
    std::fs::create_dir(&pair.archive).unwrap();
    tools[0].resume();
    std::thread::sleep(Duration::from_secs(13));
    assert!(files(&pair.archive).is_empty() && !step_down.has_ended());
    std::fs::rename(&away, &pair.archive).unwrap();
    step_down.finish();
    succeed(&mut pair.command(1, "promote --from"));
    pair.run(1, "INSERT INTO payments VALUES (1)");
    pair.await_answer(0, PAYMENTS, &["1".into()]);
}

/// A recovery between a segment's reading and its note puts that in a later epoch than the series shows.
#[test]
fn the_new_site_leaves_room_for_the_old_ones_last_epochs() {
    let pair = Pair::small();
    let _tools = pair.tools();
    let (operator, runtime) =
        (operator_of(&pair.sites[0]), tokio::runtime::Runtime::new().unwrap());
    let epoch = |operator: &Operator| runtime.block_on(operator.snapshot()).unwrap().epoch();
    runtime.block_on(operator.skip_epochs(Epoch(100))).unwrap();
    eventually("the epoch has changed", || epoch(&operator) > Epoch(100));
    let last = epoch(&operator);
    pair.switch_to(1);
    assert!(epoch(&operator_of(&pair.sites[1])).0 > last.0 + 10);
}
