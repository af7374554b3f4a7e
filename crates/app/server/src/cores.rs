//! Keeping a node's event loops on cores of their own, where many nodes share a machine.
//!
//! Left alone, the kernel often runs two busy loops on one core for tens of milliseconds while
//! another is idle. Every transaction that needs either node then waits.

use std::ops::Range;
use std::str::FromStr;

use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// One of so many equal parts of the cores that the process may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoreShare {
    /// From 1.
    number: usize,
    parts: usize,
}

impl FromStr for CoreShare {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<CoreShare, Self::Err> {
        let parse = |(number, parts): (&str, &str)| {
            Some(CoreShare {
                number: number.parse().ok()?,
                parts: parts.parse::<u16>().ok()?.into(),
            })
        };
        let share = text.split_once('/').and_then(parse);
        share
            .filter(|it| (1..=it.parts).contains(&it.number))
            .ok_or("expected a share such as 2/24")
    }
}

impl CoreShare {
    fn of(self, cores: usize) -> Range<usize> {
        // Cores that are left over stay free of loops, for the stores and whatever else runs.
        let first = (self.number - 1) * cores / self.parts;
        first..first + cores / self.parts
    }

    /// Confines the calling thread, unless the share has too few cores for the node's `threads`.
    /// If all the nodes' threads would fill most of the machine, each gets one core.
    pub(crate) fn enter(self, thread: usize, threads: usize) {
        let Ok(allowed) = sched_getaffinity(Some(getpid())) else { return };
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        if cores.len() / self.parts >= threads {
            let mut share = CpuSet::new();
            let ours = &cores[self.of(cores.len())];
            match 2 * threads > ours.len() {
                true => share.set(ours[thread * ours.len() / threads]),
                false => ours.iter().for_each(|&core| share.set(core)),
            }
            sched_setaffinity(None, &share).ok();
        }
    }
}

/// For a thread that an event loop has started: it may run wherever the process may.
pub(crate) fn leave_share() {
    sched_getaffinity(Some(getpid())).and_then(|allowed| sched_setaffinity(None, &allowed)).ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_are_equal_and_spread_out() {
        let share = |number| format!("{number}/6").parse::<CoreShare>();
        assert!((1..=6).flat_map(|number| share(number).unwrap().of(8)).eq([0, 1, 2, 4, 5, 6]));
        assert!(share(0).is_err() && share(7).is_err());
    }
}
