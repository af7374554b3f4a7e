//! `benchmarks/run` on tiny cases. Nothing here depends on how fast they are.

use std::fs;
use std::process::{Command, Output};

use serde_json::Value;
use tidepool_testbed::{Ports, fail, repository, succeed};

use crate::TIDEPOOL;

fn runner(ports: &Ports, cases: &[&str]) -> Command {
    let mut runner = Command::new(repository("benchmarks/run"));
    runner.args(cases).args(["--on", &format!("ours={TIDEPOOL}"), "--shape", "2x1"]);
    runner.args(["--port", &ports.first.to_string(), "--with", "cache_mib=64"]);
    runner
}

const TINY_ORM: &str = "orm accounts=1000 clients=4 seconds=1 warmup=1 p99_limit_ms=inf";

#[test]
fn a_case_runs_on_both_servers_and_its_results_are_kept() {
    let (ports, folder) = (Ports::reserve(), tempfile::tempdir().unwrap());
    let (saved, picture) = (folder.path().join("results"), folder.path().join("scores.svg"));
    let mut run = runner(&ports, &[TINY_ORM]);
    let report = succeed(run.args(["--on", "postgres", "--tls", "--save"]).arg(&saved));
    let text = fs::read_to_string(&saved).unwrap();
    let results: Vec<Value> = text.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    for (result, cost) in [(0, "nodes user_us"), (0, "nodes log_appends"), (1, "postgres user_us")]
    {
        let step = &results[result]["steps"][0];
        for figure in [&step["tps"], &step["waits_ms"]["p99"], &step["costs"][cost]] {
            assert!(figure.as_f64() > Some(0.0), "{cost}: {step}");
        }
    }

    let mut reader = Command::new(repository("benchmarks/run"));
    let again = succeed(reader.arg("--read").arg(&saved).args(["--draw", "scores"]).arg(&picture));
    assert!(again.contains("Every audit passed.") && report.ends_with(&again), "{report}{again}");
    assert!(fs::read_to_string(picture).unwrap().contains("ours 2x1"));
}

#[test]
fn the_null_program_takes_its_turn_under_the_same_events() {
    let ports = Ports::reserve();
    for style in ["pipelined", "interactive"] {
        let case = format!(
            "many-machines style={style} accounts=1000 clients=4 rate_per_thread=50 seconds=2 warmup=1 \
             at=0:compete:cores:1/200,0:stutter:node1:1/100"
        );
        let report = succeed(runner(&ports, &[&case]).args(["--on", "null"]));
        let (_, ratios) = report.split_once("times the null program's").expect(&report);
        let row = |server| ratios.lines().find(|it| it.contains(server)).expect(&report);
        assert!(row("null 2x1").contains("(×1.00)") && row("ours 2x1").contains("(×"), "{report}");
    }
}

#[test]
fn wrong_books_fail_a_run() {
    let (ports, folder) = (Ports::reserve(), tempfile::tempdir().unwrap());
    let (theft, nothing) = (folder.path().join("theft.sql"), folder.path().join("nothing.sql"));
    fs::write(&theft, "UPDATE accounts SET balance = balance - 1 WHERE id = 100").unwrap();
    fs::write(&nothing, "SELECT 1").unwrap();
    for (setting, file, complaint) in [
        ("then", theft, "it is not so that money is conserved"),
        ("script", nothing, "were acknowledged, but 0 are stored"),
    ] {
        let case = format!("{TINY_ORM} transactions=5 {setting}={}", file.display());
        let Output { status, stdout, .. } = runner(&ports, &[&case]).output().unwrap();
        let report = String::from_utf8(stdout).unwrap();
        assert!(status.code() == Some(1) && report.contains(complaint), "{report}");
    }
}

#[test]
fn jobs_whose_results_differ_between_servers_fail_a_run() {
    let ports = Ports::reserve();
    let mut run = runner(&ports, &["month-end audit= 'jobs=SELECT current_user'"]);
    let Output { status, stdout, .. } = run.args(["--on", "postgres"]).output().unwrap();
    let report = String::from_utf8(stdout).unwrap();
    let complaint = "the results of SELECT current_user differ";
    assert!(status.code() == Some(1) && report.contains(complaint), "{report}");
}

#[test]
fn mistakes_are_named() {
    let ports = Ports::reserve();
    for (case, complaint) in [
        ("payroll", "there is no case 'payroll'"),
        ("orm secs=3", "orm has no setting secs"),
        ("workload at=3:smash:node1", "an event is SECOND:ACTION:TARGET"),
    ] {
        let errors = fail(&mut runner(&ports, &[case]));
        assert!(errors.contains(complaint), "{errors}");
    }
}

#[test]
fn the_books_are_right_however_clients_give_up() {
    let ports = Ports::reserve();
    for way in ["overload", "overload-cancel", "overload-statement-timeout"] {
        // A table's lock outlasts the timeout, on a machine of any speed.
        let case = format!(
            "{way} accounts=1000 clients=200 seconds=4 warmup=1 at=0:light:2:2 \
             'beside=BEGIN; LOCK fee_accounts; SELECT pg_sleep(1.5); COMMIT; SELECT pg_sleep(0.5)' hot=20"
        );
        let mut run = runner(&ports, &[&case]);
        let report = succeed(run.arg("--verbose"));
        for expected in ["given_up", "light clients", "Every audit passed."] {
            assert!(report.contains(expected), "{report}");
        }
    }
}

#[test]
fn neighbours_of_every_style_pass_their_audits_on_both_servers() {
    let ports = Ports::reserve();
    let mut run = Command::new(repository("benchmarks/neighbours"));
    run.args(["--on", &format!("ours={TIDEPOOL}"), "--on", "postgres", "--shape", "2x1"]);
    run.args(["--port", &ports.first.to_string(), "--round-trip-us", "0", "--clients", "8"]);
    run.args(["--warmup", "0", "--seconds", "0.3", "--gently"]).args([
        "pipeline+literals+caught-overdrafts/simple+comment-first+rare-second-id",
        "function+missing-numbers/procedure+caught-duplicates-last/do+failing-guard/with+two-hot",
        "lazy+comment-last+repeated-keys/deferred+rollbacks/lazy-call+default-clock",
    ]);
    let report = succeed(&mut run);
    assert!(report.contains("Every audit passed."), "{report}");
}
