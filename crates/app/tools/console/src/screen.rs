//! An overview as text: the three answers first, then a line for each process.

use std::fmt::{self, Display, Formatter};

use crate::Overview;
use crate::overview::{Node, Store};

impl Display for Overview {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Overview { health, commits, commit_p50_ms, commit_p99_ms, limit, epoch, .. } = self;
        if health.is_up {
            let (stores, nodes) =
                (count(health.spare_stores, "store"), count(health.spare_nodes, "node"));
            writeln!(
                out,
                "UP: {commits:.0} commits a second, p50 {commit_p50_ms:.1} ms, p99 {commit_p99_ms:.1} ms"
            )?;
            writeln!(out, "Can still lose {stores} and {nodes}.")?;
            match &health.spare_zones[..] {
                _ if health.zones == 0 => {}
                [] => writeln!(out, "Can lose no whole zone.")?,
                all if all.len() == health.zones => writeln!(out, "Or can lose any one zone.")?,
                some => writeln!(out, "Or can lose zone {}.", some.join(" or "))?,
            }
            writeln!(out, "Limited by {limit}.")?;
        } else if health.is_read_only {
            writeln!(out, "READ-ONLY: the stores are full")?;
        } else {
            writeln!(out, "DOWN")?;
        }
        health.healing.iter().try_for_each(|healing| writeln!(out, "{healing}"))?;
        match (self.standby_lag, self.restorable_age) {
            (Some(lag), _) => writeln!(out, "A standby, {} behind the first site.", age(lag))?,
            (None, Some(old)) => {
                writeln!(out, "The newest restorable moment is {} old.", age(old))?
            }
            (None, None) => writeln!(out, "No backup has reported since the stores started.")?,
        }
        if !self.ready_to_upgrade.is_empty() {
            writeln!(out, "Ready for `tidepool upgrade`: {}.", self.ready_to_upgrade.join(", "))?;
        }
        if !self.admit_cleartext.is_empty() {
            let nodes = self.admit_cleartext.join(", ");
            writeln!(out, "Other machines may log in without TLS to {nodes}; see --require-tls.")?;
        }
        for problem in &health.problems {
            writeln!(out, "  ! {problem}")?;
        }

        let names = self.nodes.iter().map(|node| node.name.len());
        let addresses = self.nodes.iter().map(|node| &node.sql);
        let addresses = addresses.chain(self.stores.iter().map(|store| &store.address));
        let name_width = names.fold("store 10".len(), Ord::max) + 1;
        let address_width = addresses.map(String::len).max().unwrap_or(0);
        let start = |name: &str, is_marked: bool, address: &str, state: &str| {
            let name = format!("{name}{}", if is_marked { "*" } else { "" });
            format!("{name:name_width$} {address:address_width$}  {state:11}")
        };

        if !self.nodes.is_empty() {
            let heading = start("NODE", false, "SQL", "STATE");
            writeln!(out, "\n{heading}  CPU  CLIENTS  COMMITS/S  P99 MS       CACHE  PAGES OUT/S")?;
        }
        for node in &self.nodes {
            let Node { connections, commits, commit_p99_ms, page_transfers, .. } = node;
            let start = start(&node.name, node.serves_timestamps, &node.sql, node.state);
            let (percent, cache) = (node.processor * 100.0, size(node.cache_bytes as f64));
            writeln!(
                out,
                "{start} {percent:3.0}% {connections:8} {commits:10.0} {commit_p99_ms:7.1} {cache:>11} {page_transfers:12.0}"
            )?;
        }

        let heading = start("STORE", false, "ADDRESS", "STATE");
        writeln!(
            out,
            "\n{heading}  CPU     DISK     FREE  WRITTEN/S  LOG SYNCS/S  SLICES{}",
            if health.zones > 0 { "  ZONE" } else { "" }
        )?;
        for store in &self.stores {
            let Store { name, leads, address, state, log_syncs, .. } = store;
            let (start, percent) = (start(name, *leads, address, state), store.processor * 100.0);
            let slices = store.log_slices + store.page_slices;
            let zone = store.zone.as_ref().map(|zone| format!("  {zone}")).unwrap_or_default();
            let free = size(store.free_bytes as f64);
            let (disk, written) = (size(store.disk_bytes as f64), size(store.written_bytes));
            writeln!(
                out,
                "{start} {percent:3.0}% {disk:>8} {free:>8} {written:>10} {log_syncs:12.0} {slices:7}{zone}"
            )?;
        }
        if let (Some(cluster), Some(format)) = (&self.cluster, self.format) {
            let build = self.build.as_ref().map(|it| format!(" build {it},")).unwrap_or_default();
            writeln!(
                out,
                "\nCluster {cluster}, format {format},{build} epoch {epoch}. * serves timestamps, or leads the stores."
            )?;
        }
        Ok(())
    }
}

fn count(number: usize, thing: &str) -> String {
    match number {
        0 => format!("no {thing}"),
        1 => format!("1 {thing}"),
        _ => format!("{number} {thing}s"),
    }
}

fn age(seconds: f64) -> String {
    match seconds {
        ..120.0 => format!("{seconds:.1} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    }
}

fn size(bytes: f64) -> String {
    let units = ["B", "KiB", "MiB", "GiB", "TiB"];
    let power = (1..5).take_while(|&power| bytes >= 1024f64.powi(power) * 0.976).count();
    let number = bytes / 1024f64.powi(power as i32);
    format!(
        "{number:.decimals$} {}",
        units[power],
        decimals = usize::from(number < 10.0 && power > 0)
    )
}
