//! [`Stage`]: a new cluster on which some cells are played, one after the other.

use std::path::Path;
use std::sync::mpsc;
use std::{io, thread};

use tidepool_testbed::{Cluster, eventually};

use super::cell::Cell;
use super::outcome::Outcome;
use crate::client::{Answer, Client, Protocol};

pub struct Stage {
    cluster: Cluster,
    writer: Client,
    /// Keeps the write in its middle, with a row's lock.
    holder: Client,
    watcher: Client,
    /// Makes the tables, alters them, and reads them in the end.
    admin: Client,
    has_slot: bool,
}

impl Stage {
    pub fn start(program: &Path, cells: &[Cell]) -> io::Result<Stage> {
        let cluster = Cluster::start(program, &["--nodes", "3", "--threads", "1"]);
        let [writer, holder, watcher, admin] =
            [0, 1, 2, 2].map(|node| Client::with_patience(&cluster.config(node), super::PATIENCE));
        let (writer, holder, watcher, mut admin) = (writer?, holder?, watcher?, admin?);
        if cells.iter().any(|it| it.has("clerk")) {
            admin.rows("CREATE ROLE clerk")?;
        }
        Ok(Stage { cluster, writer, holder, watcher, admin, has_slot: false })
    }

    /// The cell's tables stay, for [`Self::check`].
    pub fn play(&mut self, cell: &Cell) -> io::Result<Outcome> {
        let cell = &if cell.needs_new_cluster() { cell.in_public() } else { *cell };
        self.owner(cell).rows(&cell.session())?;
        self.owner(cell).rows(&cell.setup())?;
        self.writer.rows(&cell.session())?;
        self.writer.rows(&cell.settings())?;
        if cell.needs_slot() && !std::mem::replace(&mut self.has_slot, true) {
            self.writer.rows("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")?;
        }
        let (written, altered) = match cell.ddl() {
            Some(ddl) => self.write_beside(cell, &ddl)?,
            None => (super::write(&mut self.writer, cell, || ())?, Answer::default()),
        };
        let outcome = Outcome::read(written, altered, self.owner(cell))?;
        self.writer.rows("DISCARD TEMP")?;
        Ok(outcome)
    }

    /// What `tidepool check` says, if it fails.
    pub fn check(&self) -> io::Result<Option<String>> {
        let output = self.cluster.tidepool(&["check"]).output()?;
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        Ok((!output.status.success()).then_some(text))
    }

    fn owner(&mut self, cell: &Cell) -> &mut Client {
        if cell.has("temporary") { &mut self.writer } else { &mut self.admin }
    }

    /// A COPY is kept by sending it no more rows. A write that meets no lock may end before the DDL begins.
    fn write_beside(&mut self, cell: &Cell, ddl: &str) -> io::Result<(Answer, Answer)> {
        let Stage { writer, holder, watcher, admin, .. } = self;
        let writer_pid = writer.rows("SELECT pg_backend_pid()")?.concat().concat();
        let admin_pid = admin.rows("SELECT pg_backend_pid()")?.concat().concat();
        let mut is_so = |pid: &str, condition: &str| {
            let sql = format!("SELECT FROM pg_stat_activity WHERE pid = {pid} AND {condition}");
            !watcher.rows(&sql).expect("the watcher is answered").is_empty()
        };
        if !cell.has("copy") {
            holder.rows(&cell.session())?;
            let id = 2 * cell.held_at();
            holder
                .rows(&format!("BEGIN; SELECT FROM t WHERE id = {id} FOR UPDATE; SAVEPOINT old"))?;
            // Some tables refuse this row, and then keep no insert.
            holder.ask(&format!("INSERT INTO t VALUES ({id} - 1, 1, 1, '')"), Protocol::Simple)?;
        }
        thread::scope(|scope| {
            let ((pause, paused), (resume, resumed)) = (mpsc::channel(), mpsc::channel::<()>());
            let wait = move || _ = pause.send(()).map(|()| resumed.recv());
            let writing = scope.spawn(|| super::write(writer, cell, wait));
            eventually("the write is kept", || {
                writing.is_finished()
                    || paused.try_recv().is_ok()
                    || is_so(&writer_pid, "pg_blocking_pids(pid) <> '{}'")
            });
            let altering = scope.spawn(|| admin.ask(ddl, Protocol::Simple));
            eventually("the DDL ends or waits", || {
                altering.is_finished() || is_so(&admin_pid, "pg_blocking_pids(pid) <> '{}'")
            });
            drop(resume);
            holder.rows("ROLLBACK")?;
            let [written, altered] = [writing, altering].map(|it| it.join().expect("no panic"));
            Ok((written?, altered?))
        })
    }
}
