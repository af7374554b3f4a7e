//! How many processes a local cluster has, and what each is told.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Error, Process, Role};

/// Each kind of listener has a band of this many ports, counted from the first SQL port.
const BAND: u16 = 100;

/// What a node needs besides its cache.
const NODE_OVERHEAD_MIB: u64 = 256;

/// As for a node that is started by hand.
const MAX_DEFAULT_THREADS: usize = 32;

/// What the operator asked for. Whatever is left out stays as it was, or takes its default.
#[derive(Clone, Debug, Default)]
pub struct Wishes {
    pub nodes: Option<u16>,
    pub stores: Option<u16>,
    pub port: Option<u16>,
    pub cache_mib: Option<u64>,
    pub threads: Option<usize>,
    pub placement: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub nodes: u16,
    pub stores: u16,
    pub port: u16,
    /// Where these are `None`, they follow the machine and the number of nodes.
    pub cache_mib: Option<u64>,
    pub threads: Option<usize>,
    pub placement: Option<String>,
}

impl Default for Shape {
    fn default() -> Shape {
        Shape { nodes: 3, stores: 3, port: 5433, cache_mib: None, threads: None, placement: None }
    }
}

impl Shape {
    pub const MAX_PROCESSES_OF_A_ROLE: u16 = BAND;

    pub(crate) fn amended(self, wishes: Wishes) -> Result<Shape, Error> {
        let shape = Shape {
            nodes: wishes.nodes.unwrap_or(self.nodes),
            stores: wishes.stores.unwrap_or(self.stores),
            port: wishes.port.unwrap_or(self.port),
            cache_mib: wishes.cache_mib.or(self.cache_mib),
            threads: wishes.threads.or(self.threads),
            placement: wishes.placement.or(self.placement),
        };
        assert!(shape.nodes <= BAND && shape.stores <= BAND);
        match shape.port.checked_add(5 * BAND) {
            Some(_) => Ok(shape),
            None => Err(Error::PortTooHigh(shape.port)),
        }
    }

    /// The value of `--stores` for this cluster's processes.
    pub fn store_addresses(&self) -> String {
        (0..self.stores).map(|index| self.address(3, index)).collect::<Vec<_>>().join(",")
    }

    /// Every address that a process of this cluster listens on.
    pub fn addresses(&self) -> impl Iterator<Item = String> {
        let bands = [self.nodes, self.nodes, self.nodes, self.stores, self.stores];
        (0..)
            .zip(bands)
            .flat_map(move |(band, count)| (0..count).map(move |index| self.address(band, index)))
    }

    fn address(&self, band: u16, index: u16) -> String {
        format!("127.0.0.1:{}", self.port + band * BAND + index)
    }

    /// The nodes together get half of the memory. The rest is for the stores and the file cache.
    fn cache_mib(&self) -> u64 {
        self.cache_mib.unwrap_or_else(|| {
            let share = machine_memory_mib() / 2 / u64::from(self.nodes);
            share.saturating_sub(NODE_OVERHEAD_MIB).max(64)
        })
    }

    fn threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.unwrap_or((cores / usize::from(self.nodes)).clamp(1, MAX_DEFAULT_THREADS))
    }

    /// The nodes in order, then the stores in order. None has a pid yet.
    pub(crate) fn processes(&self, program: &Path, dir: &Path) -> Vec<Process> {
        let process = |role: Role, index, listen: String, http: String| {
            let name = format!("{role}{index}");
            let mut process = Process {
                log: dir.join("logs").join(format!("{name}.log")),
                argv: vec![program.display().to_string(), role.to_string()],
                name,
                role,
                pid: 0,
                listen: listen.clone(),
                http: http.clone(),
                sql: None,
                dir: None,
            };
            process.add_flag("listen", listen);
            process.add_flag("http", http);
            process.add_flag("stores", self.store_addresses());
            process.add_flag("secret-file", dir.join("secret").display());
            process.add_flag("programs", dir.join(crate::programs::DIRECTORY).display());
            process
        };
        let nodes = (0..self.nodes).map(|index| {
            let mut node =
                process(Role::Node, index, self.address(1, index), self.address(2, index));
            node.sql = Some(self.address(0, index));
            node.add_flag("name", node.name.clone());
            node.add_flag("sql", self.address(0, index));
            node.add_flag("cache-mib", self.cache_mib());
            node.add_flag("threads", self.threads());
            node.add_flag("core-share", format_args!("{}/{}", index + 1, self.nodes));
            if let Some(placement) = &self.placement {
                node.add_flag("placement", placement);
            }
            node
        });
        let stores = (0..self.stores).map(|index| {
            let mut store =
                process(Role::Store, index, self.address(3, index), self.address(4, index));
            let data = dir.join(&store.name);
            store.add_flag("dir", data.display());
            store.dir = Some(data);
            store
        });
        nodes.chain(stores).collect()
    }
}

/// The machine's memory, or the container's limit if that is lower.
fn machine_memory_mib() -> u64 {
    let machine = rustix::system::sysinfo();
    let installed = machine.totalram * u64::from(machine.mem_unit);
    let limit = std::fs::read_to_string("/sys/fs/cgroup/memory.max")
        .ok()
        .and_then(|text| text.trim().parse().ok());
    installed.min(limit.unwrap_or(u64::MAX)) >> 20
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_largest_cluster_has_distinct_ports_within_its_five_hundred() {
        let shape = Shape { nodes: BAND, stores: BAND, ..Shape::default() };
        let processes = shape.processes(Path::new("tidepool"), Path::new("/cluster"));
        let used: BTreeSet<_> = processes.iter().flat_map(Process::addresses).cloned().collect();
        assert_eq!(used, (5433..5933).map(|port| format!("127.0.0.1:{port}")).collect());
        assert_eq!(used, shape.addresses().collect());
        assert_eq!(processes[7].sql.as_deref(), Some("127.0.0.1:5440"));
    }

    #[test]
    fn what_is_not_wished_stays() {
        let before = Shape { nodes: 5, cache_mib: Some(9), ..Shape::default() };
        let after = before.clone().amended(Wishes { nodes: Some(6), ..Wishes::default() });
        assert_eq!(after.unwrap(), Shape { nodes: 6, ..before });
    }
}
