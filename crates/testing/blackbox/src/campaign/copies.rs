//! The backup and the standby that run throughout, and the books of every copy at the end.

use std::path::Path;

use anyhow::{Context, Result};

use super::Campaign;
use crate::Promise;
use crate::bank::{self, Clients, payday};
use crate::cluster::{Cluster, Member, PASSWORD, Shape, moments, wait_until};
use crate::connection::Connection;
use crate::history::{Request, Time, now};

pub struct Standby {
    pub cluster: Cluster,
    readers: Clients,
    /// The archive's folders when it was built.
    pub followed: Vec<String>,
}

fn text(path: &Path) -> String {
    path.display().to_string()
}

impl Campaign {
    /// Another site, beside the first.
    fn new_site(&mut self, purpose: &str) -> Result<Cluster> {
        self.sites += 1;
        let first = &self.cluster.shape;
        let dir = first.dir.join(format!("{purpose}{}", self.sites));
        let shape = Shape { nodes: 2, cache_mib: 512, ..Shape::new(&first.program, &dir) };
        let mut site = Cluster::create(&shape, self.cluster.hosts.clone(), false)?;
        site.tool_patience = self.cluster.tool_patience;
        Ok(site)
    }

    pub(super) fn build_standby(&mut self) -> Result<()> {
        self.cluster.wait_for_archive(&[])?;
        let (followed, mut cluster) = (self.cluster.folders(), self.new_site("standby")?);
        cluster
            .add_service(Member::Follower, &["standby", "--from", &text(&self.cluster.archive)])?;
        cluster.wait_until_it_serves_reads()?;
        let readers = Clients::start(
            cluster.endpoints(),
            PASSWORD,
            "tidepool",
            &bank::STANDBY_ROLES,
            &self.load.bank,
            self.rng.u64(..),
        );
        self.standby = Some(Standby { cluster, readers, followed });
        Ok(())
    }

    pub(super) fn shake_standby(&mut self) {
        if let Some(Standby { cluster, .. }) = &mut self.standby
            && self.rng.u8(..100) < 30
        {
            cluster
                .kill(&[[Member::Node(0), Member::Node(1), Member::Follower][self.rng.usize(..3)]]);
        }
    }

    /// A standby may take long to cross into a new folder of the archive.
    pub(super) fn replace_outdated_standby(&mut self) {
        if self.standby.as_ref().is_some_and(|it| it.followed != self.cluster.folders()) {
            self.promising(Promise::Standby, |it| it.promote_standby(false));
            self.promising(Promise::Standby, Campaign::build_standby);
        }
    }

    fn promote_standby(&mut self, has_all_been_archived: bool) -> Result<()> {
        let Some(Standby { mut cluster, readers, followed }) = self.standby.take() else {
            return Ok(());
        };
        for mut read in readers.stop()? {
            if let Request::Bank(request) = read.request {
                read.request = Request::Standby(request);
            }
            self.history.operations.push(read);
        }
        cluster.wait_until_ready()?;
        let (is_current, archive) =
            (followed == self.cluster.folders(), text(&self.cluster.archive));
        // A standby is slower than the peak, and `--from` would have it catch up first.
        let catch_up = || match cluster.tool(&["promote", "--from", &archive]) {
            // Only a first site that is still in use is a reason to ask for consent.
            Err(error)
                if !has_all_been_archived
                    && error.to_string().contains("consent with --accept-loss") =>
            {
                cluster.tool(&["promote", "--from", &archive, "--accept-loss"])
            }
            outcome => outcome,
        };
        let caught_up = (!self.plan.has_peak()).then(catch_up);
        // `--from` may be refused only for a later folder, and the standby must then take over without it.
        let may_be_refused = |error: &anyhow::Error| {
            followed != self.cluster.folders()
                && error.to_string().contains("goes further than this standby")
        };
        let caught_up = caught_up.filter(|outcome| !outcome.as_ref().is_err_and(may_be_refused));
        let lacks_nothing = has_all_been_archived && is_current && caught_up.is_some();
        let said = caught_up.unwrap_or_else(|| cluster.tool(&["promote"]))?;
        let &[whole_until, nothing_after] = moments(&said).last_chunk().context(said)?;
        let books = bank::Books {
            lacks_nothing,
            whole_until: Some(whole_until),
            nothing_after: Some(nothing_after),
            ..copy(&cluster, Promise::Standby)
        };
        self.keep_books(Some(&cluster), books)
    }

    /// A moment under load, for a restore to aim at.
    pub(super) fn choose_moment(&mut self) -> Time {
        self.promising(Promise::Backup, |it| it.cluster.wait_for_archive(&[]));
        let moment = now();
        self.linger(2000..2001);
        moment
    }

    fn restore(&mut self, moment: Option<Time>) -> Result<()> {
        let cluster = self.new_site("restored")?;
        let (archive, mut books) = (text(&self.cluster.archive), copy(&cluster, Promise::Backup));
        let Some(moment) = moment else {
            cluster.tool(&["restore", "--from", &archive])?;
            return self.keep_books(Some(&cluster), bank::Books { lacks_nothing: true, ..books });
        };
        let at = jiff::Timestamp::from_microsecond(moment as i64)?.to_string();
        let said = cluster.tool(&["restore", "--from", &archive, "--at", &at])?;
        (books.whole_until, books.nothing_after) =
            (Some(moments(&said).pop().context(said)?), Some(moment));
        self.keep_books(Some(&cluster), books)
    }

    /// Reads the bank's books, at the first site unless another is given, and checks the pages.
    fn keep_books(&mut self, site: Option<&Cluster>, mut books: bank::Books) -> Result<()> {
        let (cluster, history) = (site.unwrap_or(&self.cluster), &mut self.history);
        let name = books.name.clone();
        if self.load.bank.is_on() {
            let endpoint = cluster.endpoints().pop().context("no node")?;
            let mut tables = bank::read_books(&mut cluster.connect(cluster.nodes().len() - 1)?)?;
            if history.payday.is_some() {
                let mut connection = Connection::log_in(
                    &endpoint,
                    "tidepool",
                    PASSWORD,
                    payday::DATABASE,
                    cluster.tool_patience,
                )?;
                tables.extend(payday::read_books(&mut connection)?);
            }
            let last = history.bank_books.iter().find(|it| it.is_final());
            let is_same =
                books.lacks_nothing && last.is_some_and(|it| it.tables.as_ref() == Some(&tables));
            books.tables = (!is_same).then_some(tables);
            history.bank_books.push(books);
        }
        history.damage.extend(cluster.tool(&["check"]).err().map(|error| error.to_string()));
        self.say(&format!("read the books of {name}"));
        Ok(())
    }

    fn read_ledger(&mut self, node: usize) -> Result<()> {
        self.history
            .books
            .extend(self.recorder.as_ref().map(|it| it.read_books(node)).transpose()?);
        Ok(())
    }

    /// The books are read from the cluster and its copies, and again after everything has died.
    pub(super) fn close_books(&mut self) -> Result<()> {
        self.read_ledger(0)?;
        self.cluster.wait_until_ready()?;
        self.keep_books(None, bank::Books { name: "the first site".into(), ..Default::default() })?;
        if self.cluster.shape.backup {
            self.promising(Promise::Backup, |it| it.cluster.wait_for_archive(&[]));
            self.cluster.remove_service(Member::Backup);
        }
        if let Some(moment) = self.moment {
            self.promising(Promise::Standby, |it| it.promote_standby(true));
            self.promising(Promise::Backup, |it| it.restore(None));
            self.promising(Promise::Backup, |it| it.restore(Some(moment)));
        }
        match self.cluster.hosts {
            Some(_) => self.cluster.cut_power(&self.cluster.members())?,
            None => self.cluster.kill(&self.cluster.members()),
        }
        self.repair()?;
        self.read_ledger(1)?;
        self.cluster.wait_until_ready()?;
        let books = bank::Books {
            lacks_nothing: true,
            name: "the first site, restarted".into(),
            ..copy(&self.cluster, Promise::Durable)
        };
        self.keep_books(None, books)?;
        if self.cluster.shape.backup && (self.recorder.is_some() || self.moment.is_none()) {
            self.restore_through_faults()
        } else {
            Ok(())
        }
    }

    /// A node and a store die during the restore, and then the command itself.
    fn restore_through_faults(&mut self) -> Result<()> {
        let mut cluster = self.cluster.successor()?;
        cluster.start(Member::Restore)?;
        for victim in [Member::Node(0), Member::Store(1)] {
            self.linger(500..2500);
            cluster.kill(&[victim]);
            cluster.start_missing()?;
        }
        self.linger(0..2000);
        if !cluster.has_stopped(Member::Restore)? {
            cluster.kill(&[Member::Restore]);
            cluster.start(Member::Restore)?;
        }
        wait_until("the restore is done", || cluster.has_stopped(Member::Restore))?;
        cluster.wait_until_ready()?;
        self.read_ledger(0)?;
        self.keep_books(
            Some(&cluster),
            bank::Books { lacks_nothing: true, ..copy(&cluster, Promise::Backup) },
        )
    }
}

fn copy(cluster: &Cluster, promise: Promise) -> bank::Books {
    bank::Books { name: text(&cluster.shape.dir), promise: Some(promise), ..Default::default() }
}
