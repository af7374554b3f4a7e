//! The drills of backups, standbys and upgrades.

use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::{Sites, pause};
use crate::cluster::Member::{self, Backup, Follower};
use crate::cluster::{Cluster, write_secret};
use crate::history::{SECOND, Time};
use crate::machines::Disk;

/// A cluster with accounts, whose archive has a disk of its own.
fn site_with_archive_disk(sites: &mut Sites) -> Result<Cluster> {
    let mut cluster = sites.create()?;
    cluster.open_accounts(20_000)?;
    let disk = Disk::create(cluster.data.join("archive"))?;
    cluster.archive = disk.path.join("ledger");
    cluster.disks.insert(Backup, disk);
    Ok(cluster)
}

fn expect_a_whole_restore(sites: &mut Sites, cluster: &Cluster, flags: &[&str]) -> Result<()> {
    let (copy, archive) = (sites.create()?, cluster.archive.display().to_string());
    copy.tool(&[&["restore", "--from", &archive], flags].concat())?;
    ensure!(copy.books()? == cluster.books()?, "the restored books differ");
    Ok(())
}

fn follow(standby: &mut Cluster, cluster: &Cluster) -> Result<()> {
    standby.add_service(Follower, &["standby", "--from", &cluster.archive.display().to_string()])
}

pub fn archive_out_of_reach(sites: &mut Sites) -> Result<()> {
    let mut cluster = site_with_archive_disk(sites)?;
    let key = cluster.data.join("key");
    write_secret(&key)?;
    let with_key = ["--key-file", &key.display().to_string()];
    cluster.add_backup(&[&["--every", "10s", "--keep", "2"], &with_key[..]].concat())?;
    cluster.wait_for_archive(&with_key)?;
    for hangs in [true, false] {
        cluster.under_load(45, |cluster| {
            if hangs {
                cluster.disks[&Backup].freeze(true)?
            } else {
                cluster.fill_disk(Backup)?
            }
            pause(20.0);
            cluster.kill(&[Member::Node(0)]);
            pause(20.0);
            if hangs {
                cluster.disks[&Backup].freeze(false)?;
            }
            cluster.recover()
        })?;
        cluster.wait_for_archive(&with_key)?;
    }
    cluster.under_load(10, |cluster| {
        let seconds = |store| cluster.metric(store, "tidepool_restorable_timestamp_seconds");
        let promised = cluster.stores().into_iter().filter_map(seconds).reduce(f64::max);
        let promised = (promised.context("no store says how far a restore reaches")? * 1e6) as Time;
        cluster.cut_power(&[Backup])?;
        let reached = cluster.restorable(&with_key).unwrap_or(0);
        ensure!(
            reached + SECOND / 10 > promised,
            "after a power cut the archive reaches {reached}, not {promised}"
        );
        cluster.recover()
    })?;
    cluster.wait_for_archive(&with_key)?;
    cluster.remove_service(Backup);
    ensure!(cluster.restorable(&[]).is_none(), "the archive was read without its key");
    expect_a_whole_restore(sites, &cluster, &with_key)?;
    ensure!(cluster.folders().len() == 1, "the archive has the folders {:?}", cluster.folders());
    Ok(())
}

pub fn backlog_overflows(sites: &mut Sites) -> Result<()> {
    let mut cluster = site_with_archive_disk(sites)?;
    cluster.add_backup(&["--backlog-mib", "1"])?;
    cluster.wait_for_archive(&[])?;
    cluster.disks[&Backup].freeze(true)?;
    cluster.under_load(60, |_| Ok(()))?;
    cluster.disks[&Backup].freeze(false)?;
    cluster.wait_for_archive(&[])?;
    ensure!(cluster.folders().len() > 1, "the backlog did not overflow");
    expect_a_whole_restore(sites, &cluster, &[])
}

pub fn standby_loses_power(sites: &mut Sites) -> Result<()> {
    let (mut cluster, mut standby) = (sites.create()?, sites.create()?);
    let everything = [standby.members(), vec![Follower]].concat();
    cluster.open_accounts(300_000)?;
    cluster.add_backup(&["--percent", "100"])?;
    cluster.wait_for_archive(&[])?;
    cluster.under_load(40, |cluster| {
        follow(&mut standby, cluster)?;
        for seconds in [0.5, 1.0, 2.0] {
            pause(seconds);
            standby.cut_power(&everything)?;
            standby.recover()?;
        }
        standby.wait_until_it_serves_reads()?;
        let transfers = |site: &Cluster| {
            anyhow::Ok(site.connect(0)?.row::<1>("select count(*) from transfers")?)
        };
        for victims in [everything, standby.stores(), standby.members(), standby.zone(0)] {
            pause(2.0);
            let shown = transfers(&standby)?;
            standby.cut_power(&victims)?;
            standby.recover()?;
            ensure!(
                transfers(&standby)? >= shown,
                "the standby no longer has its {shown:?} transfers"
            );
            let deletion = standby.connect(0)?.query("delete from transfers");
            ensure!(deletion.is_err_and(|it| it.code() == "25006"), "the standby took a write");
            standby.tool(&["workload", "audit", "--endpoints", &standby.endpoints()[0]])?;
        }
        Ok(())
    })?;
    cluster.wait_for_archive(&[])?;
    standby.tool(&["promote", "--from", &cluster.archive.display().to_string()])?;
    standby.cut_power(&standby.members())?;
    standby.recover()?;
    ensure!(standby.books()? == cluster.books()?, "the promoted books differ");
    standby.under_load(3, |standby| standby.tool(&["check"]).map(drop))
}

pub fn upgrade_from_a_crash(sites: &mut Sites, earlier: &Path) -> Result<()> {
    let mut create = || sites.create_with(|shape| shape.program = earlier.into());
    let (mut cluster, mut standby) = (create()?, create()?);
    cluster.open_accounts(20_000)?;
    cluster.add_backup(&[])?;
    cluster.wait_for_archive(&[])?;
    follow(&mut standby, &cluster)?;
    standby.wait_until_it_serves_reads()?;
    cluster.under_load(25, |cluster| {
        for (site, service) in [(&mut standby, Follower), (cluster, Backup)] {
            pause(5.0);
            site.cut_power(&[site.members(), vec![service]].concat())?;
            site.shape.program.clone_from(&sites.options.program);
            site.recover()?;
        }
        Ok(())
    })?;
    cluster.tool(&["check"])?;
    cluster.wait_for_archive(&[])?;
    expect_a_whole_restore(sites, &cluster, &[])?;
    standby.tool(&["promote"])?;
    standby.under_load(3, |standby| standby.tool(&["check"]).map(drop))
}
