//! Applications that install from a package registry, with their connections spread over three
//! nodes. `scripts/applications` runs the others, given a checkout.

use std::process::Command;

use tidepool_testbed::{Cluster, repository, rows, succeed};

use crate::clients::client;
use crate::start;

/// The packages of Django's tests that lean on the database most, and take about a minute.
const DJANGO_PACKAGES: &str = "aggregation bulk_create constraints expressions_window indexes \
    introspection queries select_for_update transactions";

fn on_three_nodes(cluster: &Cluster, command_line: &str) -> Command {
    let mut command = client(cluster, command_line);
    let ports = [0, 1, 2].map(|node| cluster.port(node).to_string());
    command.current_dir(repository("")).env("PGHOST", "127.0.0.1").env("PGPORTS", ports.join(" "));
    command
}

#[test]
fn django_passes_its_own_tests() {
    let cluster = start("--nodes 3");
    let tests = format!("scripts/applications/django target/clients/django {DJANGO_PACKAGES}");
    let mut django = on_three_nodes(&cluster, &tests);
    // The cluster's range of ports has room for more nodes than it has.
    succeed(django.env("BALANCER_PORT", (cluster.port(2) + 1).to_string()));
}

/// Each program queues 200 jobs, of which some fail once, and has a worker on each node.
fn does_each_job_once(interpreter: &str, program: &str) {
    let cluster = start("--nodes 3");
    let database = &mut cluster.connect(0);
    rows(database, "CREATE TABLE done (job int)");
    let program = format!("{interpreter} crates/app/tidepool/tests/cluster/{program}");
    succeed(&mut on_three_nodes(&cluster, &program));
    assert_eq!(rows(database, "SELECT count(*), count(DISTINCT job) FROM done"), ["200|200"]);
}

#[test]
fn procrastinate_does_each_job_once() {
    does_each_job_once("python", "procrastinate_jobs.py");
}

#[test]
fn pg_boss_does_each_job_once() {
    does_each_job_once("node", "pg_boss_jobs.js");
}
