//! The faults of zones, power and real disks, and others that strike several processes at once.
//! Zone `n` has store `n` and every third node.

use anyhow::Result;
use rustix::process::Signal;

use super::{Campaign, Fault};
use crate::cluster::Member;
use crate::history::now;

impl Campaign {
    /// `nodes` and `stores` are shuffled. Returns the nodes that need not serve meanwhile.
    pub(super) fn strike_several(
        &mut self,
        fault: Fault,
        nodes: &[Member],
        stores: &[Member],
    ) -> Result<Vec<Member>> {
        use Fault::*;
        let zone = self.cluster.zone(self.rng.usize(..3));
        let victims = match fault {
            KillSeveralInTurn => &nodes[..4.min(nodes.len() - 1)],
            PauseSixth => &nodes[..1.max(nodes.len() / 6)],
            LeaveThird => &nodes[..1.max(nodes.len() / 3)],
            StutterTwo | Medley => &nodes[..2],
            KillBackupAndNode | FillAllDisksAndKillNode => &nodes[..1],
            IsolateZone | PowerCutInZone => &zone[1..],
            PowerCutOfStores | PowerCutEverywhere => nodes,
            _ => &[],
        };
        match fault {
            KillSeveralInTurn => victims.iter().for_each(|&victim| {
                self.cluster.kill(&[victim]);
                self.linger(200..1600);
            }),
            PauseSixth => self.cluster.signal(victims, Signal::STOP),
            StutterTwo => victims.repeat(2).into_iter().for_each(|victim| {
                self.pause_for(&[victim], 500..1500);
                self.linger(300..301);
            }),
            LeaveThird => {
                self.cluster.signal(victims, Signal::TERM);
                self.wait_until_gone(victims)?;
            }
            StallStores => (0..3).for_each(|_| {
                let mut stalled = stores.to_vec();
                self.rng.shuffle(&mut stalled);
                self.pause_for(&stalled[..2], 300..1500);
                self.linger(1000..1001);
            }),
            Medley => {
                self.cluster.kill(&[Member::Store(self.cluster.leading_zone()), victims[0]]);
                match self.rng.bool() {
                    true => self.cluster.signal(&victims[1..], Signal::STOP),
                    false => self.cluster.isolate(&victims[1..])?,
                }
            }
            KillBackupAndNode => {
                self.cluster.kill(&[Member::Backup, victims[0]]);
                self.linger(2000..2001);
                self.cluster.start_missing()?;
            }
            IsolateZone => self.cluster.isolate(&zone)?,
            CutLeadersZoneFromAnother | CutFollowersZonesApart => {
                let offsets = if fault == CutFollowersZonesApart {
                    [1, 2]
                } else {
                    [0, self.rng.usize(1..=2)]
                };
                let leading = self.cluster.leading_zone();
                let [one, other] = offsets.map(|offset| self.cluster.zone((leading + offset) % 3));
                self.cluster.cut_both_ways(&one, &other)?;
            }
            PowerCutInZone => self.cluster.cut_power(&zone)?,
            PowerCutOfStores => self.cluster.cut_power(stores)?,
            PowerCutEverywhere => self.cluster.cut_power(&self.cluster.members())?,
            FillOneDisk => {
                self.cluster.fill_disk(stores[0])?;
                self.linger(4000..4001);
            }
            FillAllDisks | FillAllDisksAndKillNode => {
                self.cluster.fill_until_commits_fail()?;
                self.cluster.kill(victims);
            }
            _ => unreachable!("{fault:?} is not done here"),
        }
        if self.episode.ends_leases {
            // The lease counts from here.
            self.episode.start = now();
        }
        Ok(victims.to_vec())
    }

    pub(super) fn pause_for(&mut self, members: &[Member], milliseconds: std::ops::Range<u64>) {
        self.cluster.signal(members, Signal::STOP);
        self.linger(milliseconds);
        self.cluster.signal(members, Signal::CONT);
    }
}
