//! How much memory the kernel lets this process have.

use std::fs::read_to_string;
use std::path::Path;

/// The machine's, or less in a container or a systemd unit.
pub(super) fn allowed_bytes() -> usize {
    let machine = rustix::system::sysinfo();
    let machine = machine.totalram as usize * machine.mem_unit as usize;
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    least_limit(Path::new("/sys/fs/cgroup"), &groups).map_or(machine, |it| it.min(machine))
}

/// Of the process's control groups and of all above them. A container may see its own group as the root of the `mounts`.
fn least_limit(mounts: &Path, groups: &str) -> Option<usize> {
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (mount, files) = match controllers {
            // Beyond the second, the process is slowed until it loses its lease.
            "" => (mounts.to_owned(), &["memory.max", "memory.high"][..]),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (mounts.join(controllers), &["memory.limit_in_bytes"][..])
            }
            _ => return None,
        };
        let folders = Path::new(group.trim_start_matches('/')).ancestors().map(|it| mount.join(it));
        let files = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
        files.filter_map(|file| read_to_string(file).ok()?.trim().parse::<usize>().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_above_the_process_counts() {
        let mounts = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("system.slice/memory.max", "900\n"),
            ("system.slice/node.service/memory.max", "500\n"),
            ("system.slice/slowed.service/memory.high", "300\n"),
            ("system.slice/free.service/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "800\n"),
            ("memory/system.slice/node.service/memory.limit_in_bytes", "400\n"),
        ] {
            let file = mounts.path().join(file);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, limit).unwrap();
        }
        for (groups, expected) in [
            ("0::/system.slice/node.service", Some(500)),
            ("0::/system.slice/slowed.service", Some(300)),
            ("0::/system.slice/free.service", Some(900)),
            ("0::/user.slice", None),
            ("5:cpu:/\n4:memory:/system.slice/node.service\n0::/", Some(400)),
            ("4:memory:/docker/unseen", Some(800)),
            ("", None),
        ] {
            assert_eq!(least_limit(mounts.path(), groups), expected, "{groups}");
        }
    }
}
