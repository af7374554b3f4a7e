//! The entries at the end say what every account held at each of its versions, and which transfer
//! made that version. So they decide what any earlier read may have shown.

use std::collections::BTreeMap;

use super::Tables;
use crate::check::{Verdict, Violation, require};
use crate::sql::history::{Account, Deed, History, Outcome, Write};
use crate::sql::jobs::Workload;
use crate::time::{NEVER, Time};

pub struct Ledger<'run> {
    history: &'run History,
    tables: &'run Tables,
    workload: &'run Workload,
    /// For each account, from version 0 on.
    versions: BTreeMap<i64, Vec<Version>>,
}

#[derive(Debug)]
struct Version {
    request: i64,
    balance: i64,
    serial: i64,
    /// When its transfer began.
    began: Time,
    /// When a client first heard of it or of a later one, by an acknowledgment or a read.
    known: Time,
}

impl<'run> Ledger<'run> {
    /// Checks that the tables hold exactly the committed transfers, one after the other.
    pub fn new(
        history: &'run History,
        tables: &'run Tables,
        workload: &'run Workload,
    ) -> Result<Ledger<'run>, Violation> {
        let (balance, start) = (workload.opening_balance, Time::ZERO);
        let opening = || Version { request: 0, balance, serial: 0, began: start, known: start };
        let ids = 1..=workload.accounts as i64;
        let mut versions: BTreeMap<_, _> = ids.clone().map(|id| (id, vec![opening()])).collect();
        let mut points: BTreeMap<_, _> = ids.map(|id| (id, balance)).collect();

        let mut owed = BTreeMap::new();
        for request in tables["transfers"].iter().map(|row| row[0]) {
            let Deed::Transfer { legs, has_entries, .. } = &history.writes[&request].deed else {
                unreachable!("only transfers insert there")
            };
            for leg in legs {
                match has_entries {
                    true => drop(owed.insert((request, leg.account), leg)),
                    false => *points.get_mut(&leg.account).expect("it exists") += leg.amount,
                }
            }
        }
        for row in &tables["entries"] {
            let [account, version, request, amount, balance, serial] = row[..] else {
                unreachable!()
            };
            let leg = owed.remove(&(request, account)).filter(|leg| leg.amount == amount);
            require!(leg.is_some(), "atomic", start, "no committed transfer made entry {row:?}");
            let (write, earlier) =
                (&history.writes[&request], versions.entry(account).or_default());
            let (began, last) = (write.began, earlier.last().expect("there is an opening"));
            require!(
                version == earlier.len() as i64 && balance == last.balance + amount,
                "ledger",
                began,
                "entry {row:?} follows {last:?}, which is version {}",
                earlier.len() - 1
            );
            let told = leg.and_then(|leg| leg.version).unwrap_or(version);
            require!(told == version, "answer", began, "{request} was told {told}, for {row:?}");
            let known = if write.outcome == Outcome::Committed { write.ended } else { NEVER };
            earlier.push(Version { request, balance, serial, began, known });
        }
        require!(owed.is_empty(), "atomic", start, "these legs have no entries: {owed:?}");

        let expected = versions.iter().map(|(&id, versions)| {
            vec![id, versions.len() as i64 - 1, versions[versions.len() - 1].balance, points[&id]]
        });
        let (expected, found) = (Vec::from_iter(expected), &tables["accounts"]);
        require!(
            expected == *found,
            "lost update",
            start,
            "accounts are {found:?}, not {expected:?}"
        );

        let mut ledger = Ledger { history, tables, workload, versions };
        ledger.note_what_was_known();
        Ok(ledger)
    }

    fn note_what_was_known(&mut self) {
        for sighting in &self.history.sightings {
            for Account { id, version, .. } in &sighting.accounts {
                let versions = self.versions.entry(*id).or_default();
                if let Some(seen) = versions.get_mut(*version as usize) {
                    seen.known = seen.known.min(sighting.answered);
                }
            }
        }
        for versions in self.versions.values_mut() {
            let mut known = NEVER;
            for version in versions.iter_mut().rev() {
                known = known.min(version.known);
                version.known = known;
            }
        }
    }

    /// The versions that an account may have had at some moment of an interval.
    fn window(&self, account: i64, from: Time, until: Time) -> std::ops::Range<usize> {
        let versions = &self.versions[&account];
        let newest_known = versions.partition_point(|it| it.known < from).saturating_sub(1);
        newest_known..versions.iter().take_while(|it| it.began < until).count()
    }

    /// Whatever a client saw stayed committed, was not stale, and had whole transfers.
    pub fn check_sightings(&self) -> Verdict {
        for sighting in &self.history.sightings {
            let (at, by) = (sighting.answered, &sighting.by);
            let mut is_included = BTreeMap::new();
            for account in &sighting.accounts {
                let (versions, index) = (&self.versions[&account.id], account.version as usize);
                let window = self.window(account.id, sighting.asked, at);
                let is_real = index < window.end
                    && account.balance.is_none_or(|balance| balance == versions[index].balance);
                require!(is_real, "durable", at, "{account:?} never was, but was seen by {by}");
                require!(
                    index >= window.start,
                    "newest",
                    at,
                    "{account:?} was seen, though {:?} was known, by {by}",
                    versions[window.start]
                );
                let entries = versions.iter().enumerate().skip(1);
                for (version, entry) in entries.filter(|_| sighting.is_consistent) {
                    let elsewhere = *is_included.entry(entry.request).or_insert(version <= index);
                    let request = entry.request;
                    require!(
                        elsewhere == (version <= index),
                        "snapshot",
                        at,
                        "part of {request} was seen by {by}"
                    );
                }
            }
        }
        Ok(())
    }

    /// An overdraft is refused only on a balance that the account really had.
    pub fn check_refusals(&self) -> Verdict {
        for (request, write) in &self.history.writes {
            let Write { deed: Deed::Transfer { legs, has_entries: true, .. }, .. } = write else {
                continue;
            };
            let is_short = legs.iter().any(|leg| {
                let window = self.window(leg.account, write.began, write.ended);
                self.versions[&leg.account][window].iter().any(|it| it.balance + leg.amount < 0)
            });
            let is_justified = write.outcome != Outcome::Overdrawn || is_short;
            require!(is_justified, "refusal", write.ended, "{request} had the funds: {write:?}");
        }
        Ok(())
    }

    /// With `CACHE 1`, a value that is drawn later is higher: after an acknowledgment, and after
    /// waiting for a row.
    pub fn check_sequences(&self) -> Verdict {
        if self.workload.cache > 1 {
            return Ok(());
        }
        for (account, versions) in &self.versions {
            let odd = versions.windows(2).find(|pair| pair[0].serial >= pair[1].serial);
            let at = odd.map_or(Time::ZERO, |pair| pair[1].began);
            require!(odd.is_none(), "sequence", at, "account {account} has entries {odd:?}");
        }
        let mut transfers =
            Vec::from_iter(self.tables["transfers"].iter().map(|it| (it[1], it[0])));
        transfers.sort_unstable();
        let mut last_to_begin = (Time::ZERO, 0);
        for (id, request) in transfers {
            let write = &self.history.writes[&request];
            require!(
                write.ended > last_to_begin.0,
                "sequence",
                write.ended,
                "{request} has id {id}, but ended before {}, whose id is lower, began",
                last_to_begin.1
            );
            last_to_begin = last_to_begin.max((write.began, request));
        }
        self.check_draws_after_waits()
    }

    /// A transfer that began while another held its account gets the row later, and so a higher id.
    fn check_draws_after_waits(&self) -> Verdict {
        let ids = BTreeMap::from_iter(self.tables["transfers"].iter().map(|row| (row[0], row[1])));
        let waits_for_rows = self.workload.increments != "deferred";
        for (request, &updated) in self.history.late_draws.iter().filter(|_| waits_for_rows) {
            let (Some(id), write) = (ids.get(request), &self.history.writes[request]) else {
                continue;
            };
            let Deed::Transfer { legs, .. } = &write.deed else { unreachable!() };
            let holds =
                legs[..updated].iter().filter_map(|leg| self.history.holds.get(&leg.account));
            for (holder, _) in holds.flatten().filter(|(_, since)| *since < write.began) {
                let is_in_order = ids.get(holder).is_none_or(|earlier| earlier < id);
                require!(is_in_order, "sequence", write.ended, "{request} drew before {holder}");
            }
        }
        Ok(())
    }
}
