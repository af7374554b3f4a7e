//! The same statements, sent to a real PostgreSQL and to a cluster. See the crate `differential`.

use std::thread;

use tidepool_differential::{Cell, Pair, Report, Subject, run_cross};
use tidepool_testbed::postgres::Config;
use tidepool_testbed::{Cluster, Postgres, repository};

use crate::{TIDEPOOL, start};

/// Runs the parts at once, each with its own connections and schema, spread over two nodes.
fn compare<T: Sync>(
    parts: &[T],
    run: impl Fn(&mut Pair, &T) -> std::io::Result<()> + Sync,
) -> Report {
    compare_with(Postgres::start(), parts, |_| String::new(), run)
}

/// `options` are those of a part's connection to the cluster.
fn compare_with<T: Sync>(
    postgres: Postgres,
    parts: &[T],
    options: impl Fn(&T) -> String,
    run: impl Fn(&mut Pair, &T) -> std::io::Result<()> + Sync,
) -> Report {
    compare_on(&start("--nodes 2"), postgres, parts, options, run)
}

fn compare_on<T: Sync>(
    cluster: &Cluster,
    postgres: Postgres,
    parts: &[T],
    options: impl Fn(&T) -> String,
    run: impl Fn(&mut Pair, &T) -> std::io::Result<()> + Sync,
) -> Report {
    let mut setup = postgres.connect("postgres");
    setup
        .batch_execute("CREATE DATABASE plain TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C.UTF-8'")
        .unwrap();
    setup.batch_execute("ALTER DATABASE plain SET synchronous_commit = off").unwrap();
    let config: Config = postgres.url("plain").parse().unwrap();
    let mut report = Report::default();
    thread::scope(|scope| {
        let start = |(part, node)| {
            let (mut pair, run) = (
                Pair::connect(&config, cluster.config(node).options(&options(part))).unwrap(),
                &run,
            );
            scope.spawn(move || run(&mut pair, part).map(|()| pair.report))
        };
        let running: Vec<_> = parts.iter().zip([0, 1].into_iter().cycle()).map(start).collect();
        running.into_iter().for_each(|part| report.merge(part.join().unwrap().unwrap()));
    });
    println!("{report:.10}");
    assert!(report.differences.is_empty(), "{report}");
    report
}

#[test]
fn hand_written_statements_get_postgresqls_answers() {
    let scripts = std::fs::read_dir(repository("crates/testing/differential/scripts")).unwrap();
    // An extension belongs to a whole database, and this script drops some that another one uses.
    let (apart, others): (Vec<_>, _) = scripts
        .map(|entry| entry.unwrap().path())
        .partition(|path| path.ends_with("applications.sql"));
    for scripts in [apart, others] {
        compare(&scripts, |pair, path| pair.run_script(&std::fs::read_to_string(path)?));
    }
}

/// `pgwire/tests/protocol/flat_programs.rs` counts that the switch has its effect.
#[test]
fn hand_written_writes_get_the_same_answers_without_flat_programs() {
    let switches = [("TIDEPOOL_SHORTCUTS", "flat_programs=off")];
    let cluster = Cluster::start_in(&switches, TIDEPOOL, &["--nodes", "2"]);
    let scripts = ["changes", "constraints", "deferred", "procedures"]
        .map(|name| repository(&format!("crates/testing/differential/scripts/{name}.sql")));
    let run = |pair: &mut Pair, path: &_| pair.run_script(&std::fs::read_to_string(path)?);
    compare_on(&cluster, Postgres::start(), &scripts, |_| String::new(), run);
}

#[test]
fn what_later_versions_added_gets_their_answers() {
    let Some(postgres) = Postgres::start_18() else { return };
    let script = [repository("crates/testing/differential/newer/features.sql")];
    let report = compare_with(
        postgres,
        &script,
        |_| String::new(),
        |pair, path| pair.run_script(&std::fs::read_to_string(path)?),
    );
    assert_eq!(report.refused(), 0, "{report}");
}

#[test]
fn generated_changes_get_postgresqls_answers_wherever_they_spill() {
    let memory = |kib: &u64| format!("-c tidepool.transaction_memory={kib}");
    compare_with(Postgres::start(), &[0, 1, 2, 4, 8, 32], memory, |pair, kib| {
        pair.run_generated(Subject::Changes, 500, 20 + kib)
    });
}

#[test]
fn generated_changes_get_postgresqls_answers_from_workers() {
    let forced =
        |kib: &u64| format!("-c debug_parallel_query=on -c tidepool.transaction_memory={kib}");
    compare_with(Postgres::start(), &[0, 2, 16_384], forced, |pair, kib| {
        pair.run_generated(Subject::Changes, 500, 60 + kib)
    });
}

#[test]
fn generated_queries_get_postgresqls_answers_from_workers() {
    // With no cost, even the rows of one leaf are dealt out to all workers.
    let forced = |part: &(Subject, u64, u64)| {
        format!("-c debug_parallel_query=on -c parallel_setup_cost={}", part.1)
    };
    let parts = [(Subject::Queries, 0, 70), (Subject::Queries, 1000, 71), (Subject::Rights, 0, 72)];
    compare_with(Postgres::start(), &parts, forced, |pair, &(subject, _, seed)| {
        pair.run_generated(subject, 800, seed)
    });
}

#[test]
fn a_write_does_the_same_at_any_size_with_or_without_workers_and_beside_ddl() {
    let cells = Cell::part(1);
    let report = run_cross(TIDEPOOL.as_ref(), &cells, 6, |_| ()).unwrap();
    assert!(report.differences.is_empty() && report.statements == cells.len(), "{report}");
}

#[test]
fn a_hundred_thousand_generated_statements_get_postgresqls_answers() {
    use Subject::{Changes, Expressions, Queries};
    let parts = [
        (Expressions, 40_000, 1),
        (Expressions, 40_000, 2),
        (Queries, 7_000, 3),
        (Queries, 7_000, 4),
        (Queries, 7_000, 5),
        (Changes, 1_000, 6),
        (Changes, 1_000, 7),
        (Changes, 1_000, 8),
    ];
    let report =
        compare(&parts, |pair, &(subject, count, seed)| pair.run_generated(subject, count, seed));
    assert!(report.statements - report.refused() >= 100_000, "{report}");
}

#[test]
fn no_rewrite_changes_an_answer_or_how_often_a_function_runs() {
    let workers = |part: &(&str, u64)| format!("-c debug_parallel_query={}", part.0);
    let report =
        compare_with(Postgres::start(), &[("off", 1), ("on", 2)], workers, |pair, part| {
            pair.run_generated(Subject::Rewrites, 800, part.1)
        });
    assert!(report.refused() + report.errors < 80, "{report}");
}

#[test]
fn sqlsmith_finds_no_crash_or_hang() {
    compare(&[1, 2], |pair, &seed| pair.run_generated(Subject::Sqlsmith, 500, seed));
}

#[test]
fn definitions_keep_their_meaning_under_generated_ddl() {
    compare(&[1, 2], |pair, &seed| pair.run_generated(Subject::Definitions, 600, seed));
}

#[test]
fn no_role_may_do_or_see_more_than_in_postgresql() {
    compare(&[1, 2], |pair, &seed| pair.run_generated(Subject::Rights, 3_000, seed));
}
