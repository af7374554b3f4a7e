//! Harm to a cluster's links, power and disks, and its repair.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;

use super::{Cluster, Member, wait_until};

impl Cluster {
    pub fn cut(&self, from: &[Member], to: &[Member]) -> Result<()> {
        self.cut_pairs(pairs(from, to))
    }

    pub fn cut_both_ways(&self, one: &[Member], other: &[Member]) -> Result<()> {
        self.cut_pairs(pairs(one, other).chain(pairs(other, one)))
    }

    fn cut_pairs(&self, pairs: impl Iterator<Item = (Member, Member)>) -> Result<()> {
        match &self.hosts {
            Some(hosts) => {
                return hosts.cut(pairs.map(|(from, to)| (self.host(from), self.host(to))));
            }
            None => self.network.cut(pairs),
        }
        Ok(())
    }

    /// They still reach each other.
    pub fn isolate(&self, members: &[Member]) -> Result<()> {
        let others = Vec::from_iter(self.members().into_iter().filter(|it| !members.contains(it)));
        self.cut_both_ways(members, &others)
    }

    /// The hosts fall silent without closing a connection, and their disks lose whatever was not synced.
    pub fn cut_power(&mut self, members: &[Member]) -> Result<()> {
        self.signal(members, Signal::STOP);
        self.cut_both_ways(members, &self.members())?;
        members
            .iter()
            .filter_map(|it| self.disks.get(it))
            .try_for_each(|disk| disk.lose_power())?;
        self.kill(members);
        members.iter().filter_map(|it| self.disks.get(it)).try_for_each(|disk| disk.remount())
    }

    /// Heals, frees, resumes and restarts everything. Returns the processes that had ended by themselves, and how.
    pub fn mend(&mut self) -> Result<Vec<(Member, String)>> {
        self.network.heal();
        self.hosts.iter().try_for_each(|hosts| hosts.heal())?;
        self.free_disks();
        let (running, mut ended) = (Vec::from_iter(self.running.keys().copied()), Vec::new());
        self.signal(&running, Signal::CONT);
        for member in running {
            if let Some(status) =
                self.running.get_mut(&member).and_then(|it| it.try_wait().transpose())
            {
                self.running.remove(&member);
                ended.push((
                    member,
                    format!("the process of {} ended with {}", self.log(member).display(), status?),
                ));
            }
        }
        self.start_missing().map(|()| ended)
    }

    /// The stores have some space in hand, so full disks refuse commits only when that is gone too.
    pub fn fill_until_commits_fail(&mut self) -> Result<()> {
        let mut connection = self.connect(0)?;
        connection.query("create table if not exists filler (text text)")?;
        self.stores().into_iter().try_for_each(|store| self.fill_disk(store))?;
        let insert = "insert into filler select md5(random()::text) from generate_series(1, 20000)";
        wait_until("a commit fails on full disks", || {
            // With the wait's own pause, a tenth of a second lies between tries.
            sleep(Duration::from_millis(80));
            Ok(connection.query(insert).is_err_and(|it| it.code() == "53100"))
        })?;
        sleep(Duration::from_secs(3));
        Ok(())
    }

    pub(super) fn volume(&self, store: Member) -> PathBuf {
        self.data.join(store.name())
    }

    pub(super) fn disk(&self, store: Member) -> PathBuf {
        self.volume(store).join("data")
    }

    /// Takes all the space that is left on a store's disk.
    pub fn fill_disk(&mut self, store: Member) -> Result<()> {
        if let Some(disk) = self.disks.get_mut(&store) {
            return disk.fill();
        }
        ensure!(self.shape.disk_mib.is_some(), "only a tmpfs may be filled");
        let mut ballast = File::create(self.volume(store).join("ballast"))?;
        let error = std::io::copy(&mut std::io::repeat(0), &mut ballast).expect_err("no end");
        ensure!(error.kind() == ErrorKind::StorageFull, error);
        Ok(())
    }

    pub(super) fn free_disks(&mut self) {
        self.disks.values_mut().for_each(|disk| disk.free());
        for store in self.stores() {
            fs::remove_file(self.volume(store).join("ballast")).ok();
        }
    }

    pub fn wipe(&self, store: Member) -> Result<()> {
        match self.disks.get(&store) {
            Some(disk) => disk.replace(),
            None => Ok(fs::remove_dir_all(self.disk(store))?),
        }
    }

    pub fn copy_disk(&self, store: Member) -> Result<()> {
        let (disk, copy) = (self.disk(store), self.disk(store).with_extension("old"));
        let status =
            Command::new("cp").args(["-a", "--sparse=always"]).args([disk, copy]).status()?;
        ensure!(status.success(), "could not copy a disk");
        Ok(())
    }

    pub fn restore_disk(&self, store: Member) -> Result<()> {
        fs::remove_dir_all(self.disk(store))?;
        Ok(fs::rename(self.disk(store).with_extension("old"), self.disk(store))?)
    }

    pub fn flip_bits(&self, store: Member, rng: &mut Rng) -> Result<()> {
        flip_bits_under(&self.disk(store), rng)
    }
}

/// Flips some bits in every file, short of the zeros at its end, which may be unused.
fn flip_bits_under(path: &Path, rng: &mut Rng) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| flip_bits_under(&entry?.path(), rng));
    }
    // A running store may remove a file at any time.
    let (Ok(bytes), Ok(file)) = (fs::read(path), File::options().write(true).open(path)) else {
        return Ok(());
    };
    let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(()) };
    for _ in 0..20 {
        let place = rng.usize(..=last);
        file.write_all_at(&[bytes[place] ^ (1 << rng.u8(..8))], place as u64)?;
    }
    Ok(())
}

fn pairs(from: &[Member], to: &[Member]) -> impl Iterator<Item = (Member, Member)> {
    from.iter()
        .flat_map(|&from| to.iter().map(move |&to| (from, to)))
        .filter(|(from, to)| from != to)
}
