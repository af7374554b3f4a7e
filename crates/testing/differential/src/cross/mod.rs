//! A statement does the same at any size, with or without workers, and beside DDL. See `cross/README.md`.

mod axis;
mod cell;
mod oracle;
mod outcome;
mod stage;

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;
use std::{io, thread};

use postgres::Config;
use tidepool_testbed::Postgres;

pub use self::cell::Cell;
use self::oracle::serial_outcomes;
use self::stage::Stage;
use crate::Report;
use crate::client::{Answer, Client};

/// Only to end a hang.
const PATIENCE: Duration = Duration::from_secs(600);
const CELLS_PER_CLUSTER: usize = 30;

/// Plays the cells on clusters of `program`, so many at a time. `progress` is told of each cluster's cells.
pub fn run_cross(
    program: &Path,
    cells: &[Cell],
    jobs: usize,
    progress: impl Fn(&Report) + Sync,
) -> io::Result<Report> {
    let postgres = Postgres::start();
    let config: Config = postgres.url("postgres").parse().map_err(io::Error::other)?;
    let mut admin = Client::connect(&config)?;
    for setting in ["jit = off", "fsync = off", "autovacuum_naptime = 5", "max_wal_size = '1GB'"] {
        admin.rows(&format!("ALTER SYSTEM SET {setting}"))?;
    }
    admin.rows("SELECT pg_reload_conf(); CREATE ROLE clerk")?;
    let (rounds, total) = (Mutex::new(rounds(cells).into_iter()), Mutex::new(Report::default()));
    let next = || rounds.lock().expect("no panic").next();
    let work = || {
        while let Some(round) = next() {
            let mut report = Report::default();
            if let Err(error) = play(program, &config, &round, &mut report) {
                report.differences.push(format!("a round was cut short: {error}"));
            }
            progress(&report);
            total.lock().expect("no panic").merge(report);
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| _ = scope.spawn(work)));
    Ok(total.into_inner().expect("no panic"))
}

/// The cells of a round share a cluster.
fn rounds(cells: &[Cell]) -> Vec<Vec<Cell>> {
    let (alone, shared): (Vec<Cell>, _) = cells.iter().partition(|it| it.needs_new_cluster());
    let (with_slot, without): (Vec<Cell>, _) = shared.iter().partition(|it| it.needs_slot());
    let shared = without.chunks(CELLS_PER_CLUSTER).chain(with_slot.chunks(CELLS_PER_CLUSTER));
    shared.chain(alone.chunks(1)).map(Vec::from).collect()
}

fn play(program: &Path, postgres: &Config, round: &[Cell], report: &mut Report) -> io::Result<()> {
    let mut postgres = Client::with_patience(postgres, PATIENCE)?;
    let mut stage = Stage::start(program, round)?;
    let blame = |cell: &Cell, error| io::Error::other(format!("{cell}: {error}"));
    for alike in round.chunk_by(Cell::differs_only_in_workers) {
        let right = serial_outcomes(&mut postgres, &alike[0]).map_err(|it| blame(&alike[0], it))?;
        for cell in alike {
            let ours = stage.play(cell).map_err(|it| blame(cell, it))?;
            report.statements += 1;
            match right.iter().map(|it| ours.difference(it)).collect::<Option<String>>() {
                Some(differences) => report.differences.push(format!("{cell}{differences}")),
                None => report.errors += usize::from(ours.has_failed()),
            }
        }
    }
    if let Some(complaint) = stage.check()? {
        let named = round.iter().filter(|cell| complaint.contains(&cell.schema()));
        let named: String = named.map(|cell| format!("\n  {} is {cell}", cell.schema())).collect();
        report.differences.push(format!("tidepool check: {}{named}", complaint.trim()));
    }
    Ok(())
}

/// A COPY calls `pause` when it has been sent its first rows.
fn write(client: &mut Client, cell: &Cell, pause: impl FnMut()) -> io::Result<Answer> {
    if cell.has("clerk") {
        client.rows("SET ROLE clerk")?;
    }
    let lines = cell.lines();
    let (first, rest) = lines.split_at(cell.held_at().min(lines.len()));
    let parts = [first, rest].map(<[String]>::concat);
    let answer =
        client.ask_with_parts(&cell.write(), &parts.each_ref().map(String::as_bytes), pause)?;
    client.rows("ROLLBACK; RESET ROLE")?;
    Ok(answer)
}
