//! A place can lose files, or refuse them. A backup must then not look healthy, nor be stopped by what it doesn't need.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tidepool_testbed::{Background, Cluster, eventually, fail, rows, succeed};

use crate::archives::{followed, now, stop};
use crate::backups::{files, restore, wait_for_the_archive};
use crate::copies::side_by_side;
use crate::standby::Bucket;
use crate::{TIDEPOOL, start};

const COUNT: &str = "SELECT count(*) FROM payments";

fn bank() -> Cluster {
    let cluster = start("--nodes 1");
    rows(&mut cluster.connect(0), "CREATE TABLE payments AS SELECT 1 AS amount");
    cluster
}

fn pay(cluster: &Cluster) {
    rows(&mut cluster.connect(0), "INSERT INTO payments VALUES (1)");
}

/// Each is given the folder of a series.
const LOSSES: [fn(&Path); 5] = [
    |series| fs::rename(series, series.join("../../deleted")).unwrap(),
    |series| fs::remove_file(series.join("log/0000000002")).unwrap(),
    |series| fs::remove_file(&files(&series.join("rows"))[0]).unwrap(),
    |series| fs::remove_file(&files(&series.join("manifests"))[0]).unwrap(),
    |series| {
        let mut bytes = fs::read(series.join("log/0000000002")).unwrap();
        bytes[30] ^= 1;
        fs::write(series.join("log/0000000002"), bytes).unwrap();
    },
];

/// `at` ends a command with the place, whose files are in `archive`.
fn is_mended(cluster: &Cluster, archive: &Path, at: impl Fn(Command) -> Command, lose: fn(&Path)) {
    let mut backup = Background::start(&mut at(cluster.tidepool(&["backup", "--follow", "--to"])));
    backup.output_line();
    wait_for_the_archive(archive);
    lose(&files(archive)[0]);
    pay(cluster);
    let mut check = at(cluster.tidepool(&["restore", "--dry-run", "--from"]));
    eventually("it can be restored again", || check.output().unwrap().status.success());
    while !backup.error_line().contains("cannot be restored") {}
    backup.output_line();
    stop(backup);
    let heir = start("--nodes 1");
    succeed(&mut at(heir.tidepool(&["restore", "--from"])));
    assert_eq!(rows(&mut heir.connect(0), COUNT), ["2"]);
}

#[test]
fn a_directory_that_loses_files_gets_new_rows() {
    side_by_side(LOSSES, |lose| {
        let cluster = bank();
        let archive = cluster.scratch().join("archive");
        let at = |mut command: Command| {
            command.arg(&archive);
            command
        };
        is_mended(&cluster, &archive, at, lose);
    });
}

#[test]
fn a_bucket_that_loses_files_gets_new_rows() {
    side_by_side(LOSSES, |lose| {
        let cluster = bank();
        let bucket = Bucket::start(&cluster);
        is_mended(&cluster, &bucket.archive, |command| bucket.by(&bucket.address, command), lose);
    });
}

#[test]
fn a_volume_that_is_away_for_a_moment_leaves_no_hole() {
    let cluster = bank();
    let [volume, away] = ["volume", "away"].map(|name| cluster.scratch().join(name));
    let archive = volume.join("ledger");
    let backup = followed(&cluster, &archive);
    let move_volume = |from, to| {
        backup.pause();
        _ = fs::remove_dir_all(to);
        fs::rename(from, to).unwrap();
        backup.resume();
    };
    move_volume(&volume, &away);
    pay(&cluster);
    std::thread::sleep(Duration::from_secs(3));
    move_volume(&away, &volume);
    wait_for_the_archive(&archive);
    let mut check =
        cluster.tidepool(&["restore", "--dry-run", "--from", archive.to_str().unwrap()]);
    eventually("it can be restored", || check.output().unwrap().status.success());
    stop(backup);
    assert_eq!(rows(&mut restore(&archive, &[]).connect(0), COUNT), ["2"]);
}

#[test]
fn a_volume_that_is_unmounted_for_long_leaves_no_gap() {
    let (cluster, disk) = (bank(), tempfile::tempdir_in("/dev/shm").unwrap());
    let (mount_point, archive) = (cluster.scratch().join("volume"), disk.path().join("ledger"));
    fs::create_dir(&mount_point).unwrap();
    // Each line of input unmounts it, or mounts it again.
    let script = r#"mount --bind "$0" "$1" && exec 3<&0 || exit
        { read _ && umount --lazy "$1" && read _ && mount --bind "$0" "$1"; } <&3 >/dev/null 2>&1 &
        exec "$2" backup --follow --to "$1/ledger" --dir "$3""#;
    let mut command = cluster.command("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(disk.path());
    let mut backup = Background::start(command.arg(&mount_point).arg(TIDEPOOL).arg(cluster.dir()));
    backup.output_line();
    wait_for_the_archive(&archive);

    backup.send("\n");
    let line = std::iter::repeat_with(|| backup.error_line()).find(|it| it.contains("ERROR"));
    assert!(line.as_ref().unwrap().contains("is no longer mounted"), "{line:?}");
    pay(&cluster);
    std::thread::sleep(Duration::from_secs(2));
    let moment = now();
    std::thread::sleep(Duration::from_secs(2));
    pay(&cluster);
    backup.send("\n");
    wait_for_the_archive(&archive);
    stop(backup);
    assert_eq!(files(&files(&archive)[0].join("manifests")).len(), 1, "no rows are read again");
    assert_eq!(rows(&mut restore(&archive, &["--at", &moment]).connect(0), COUNT), ["2"]);
}

/// Returns a time between two payments.
fn pay_twice(cluster: &Cluster) -> String {
    pay(cluster);
    std::thread::sleep(Duration::from_secs(1));
    let moment = now();
    std::thread::sleep(Duration::from_secs(1));
    pay(cluster);
    moment
}

fn await_complaint(backup: &mut Background) {
    let line = std::iter::repeat_with(|| backup.error_line()).find(|it| it.contains("ERROR"));
    assert!(line.as_ref().unwrap().contains("is no longer mounted"), "{line:?}");
}

/// As a mount point is, on the same device.
fn leave_bare(archive: &Path, away: &Path) {
    fs::rename(archive, away).unwrap();
    _ = fs::create_dir(archive);
}

#[test]
fn a_bare_mount_point_is_not_taken_for_the_repository() {
    side_by_side([false, true], |is_running| {
        let cluster = bank();
        let [archive, away, hidden] =
            ["archive", "away", "hidden"].map(|name| cluster.scratch().join(name));
        let mut backup = followed(&cluster, &archive);
        backup.pause();
        backup.wait_until_paused();
        leave_bare(&archive, &away);
        backup.resume();
        if !is_running {
            drop(backup);
            let refusal = fail(cluster.tidepool(&["backup", "--to"]).arg(&archive));
            assert!(refusal.contains("is no longer mounted"), "{refusal}");
            let mut command = cluster.tidepool(&["backup", "--follow", "--to"]);
            backup = Background::start(command.arg(&archive));
        }
        let moment = pay_twice(&cluster);
        await_complaint(&mut backup);

        backup.pause();
        backup.wait_until_paused();
        fs::rename(&archive, &hidden).unwrap();
        fs::rename(&away, &archive).unwrap();
        backup.resume();
        wait_for_the_archive(&archive);
        stop(backup);
        assert_eq!(files(&archive).len(), 1);
        assert_eq!(rows(&mut restore(&archive, &["--at", &moment]).connect(0), COUNT), ["2"]);
    });
}

#[test]
fn a_mount_point_that_once_was_the_repository_is_not_taken_for_it() {
    // How the files came onto the volume, whether a backup has run there since, and whether it still does.
    let leaving_folders = r#"cp -a "$0"/* "$1" && find "$0" -type f -delete && :"#;
    let cases = [
        ("mv", false, false),
        (leaving_folders, false, false),
        ("mv", true, false),
        ("cp -a", true, false),
        ("cp -a", true, true),
    ];
    side_by_side(cases, |(tool, has_run, is_running)| {
        let cluster = bank();
        let [archive, volume, beneath] =
            ["archive", "volume", "beneath"].map(|name| cluster.scratch().join(name));
        let swap = |hidden: &Path, shown: &Path| {
            fs::rename(&archive, hidden).unwrap();
            fs::rename(shown, &archive).unwrap();
        };
        let swap_under = |backup: &Background, hidden, shown| {
            backup.pause();
            backup.wait_until_paused();
            swap(hidden, shown);
            backup.resume();
        };
        stop(followed(&cluster, &archive));
        let script = format!(r#"mkdir "$1" && {tool} "$0"/* "$1""#);
        succeed(Command::new("sh").args(["-c", &script]).arg(&archive).arg(&volume));
        let mut running = None;
        if has_run {
            swap(&beneath, &volume);
            let backup = followed(&cluster, &archive);
            wait_for_the_archive(&archive);
            if is_running {
                swap_under(&backup, &volume, &beneath);
                running = Some(backup);
            } else {
                stop(backup);
                swap(&volume, &beneath);
            }
        }
        let mut backup = running.unwrap_or_else(|| {
            let refusal = fail(cluster.tidepool(&["backup", "--to"]).arg(&archive));
            assert!(refusal.contains("is no longer mounted"), "{refusal}");
            Background::start(cluster.tidepool(&["backup", "--follow", "--to"]).arg(&archive))
        });
        let moment = pay_twice(&cluster);
        if has_run {
            await_complaint(&mut backup);
        } else {
            // A deletion would look the same, so it backs up there meanwhile.
            backup.output_line();
        }

        swap_under(&backup, &beneath, &volume);
        wait_for_the_archive(&archive);
        stop(backup);
        assert_eq!(files(&archive).len(), 1);
        assert_eq!(rows(&mut restore(&archive, &["--at", &moment]).connect(0), COUNT), ["2"]);
    });
}

#[test]
fn a_repository_that_is_gone_is_begun_anew_once_it_has_been_retired() {
    let cluster = bank();
    let archive = cluster.scratch().join("archive");
    let mut backup = followed(&cluster, &archive);
    leave_bare(&archive, &cluster.scratch().join("broken"));
    await_complaint(&mut backup);
    pay(&cluster);
    succeed(cluster.tidepool(&["backup", "--retire", "--to"]).arg(&archive));
    backup.output_line();
    stop(backup);
    assert_eq!(rows(&mut restore(&archive, &[]).connect(0), COUNT), ["2"]);
}

#[test]
fn the_old_copy_of_a_moved_repository_has_no_say() {
    let cluster = bank();
    let [old, new] = ["old", "new"].map(|name| cluster.scratch().join(name));
    stop(followed(&cluster, &old));
    succeed(Command::new("cp").arg("-a").arg(&old).arg(&new));
    stop(followed(&cluster, &new));
    let moment = pay_twice(&cluster);
    let answer = succeed(cluster.tidepool(&["backup", "--retire", "--to"]).arg(&old));
    assert!(answer.contains("was keeping nothing"), "{answer}");
    stop(followed(&cluster, &new));
    assert_eq!(rows(&mut restore(&new, &["--at", &moment]).connect(0), COUNT), ["2"]);
}

#[test]
fn a_hole_that_came_while_the_backup_was_stopped_is_found_before_it_says_complete() {
    let (cluster, archive) = (bank(), tempfile::tempdir().unwrap());
    let backup = followed(&cluster, archive.path());
    wait_for_the_archive(archive.path());
    stop(backup);
    LOSSES[1](&files(archive.path())[0]);
    let _backup = followed(&cluster, archive.path());
    assert_eq!(rows(&mut restore(archive.path(), &[]).connect(0), COUNT), ["1"]);
}

#[test]
fn a_single_backup_fails_if_its_place_has_lost_a_file_meanwhile() {
    let (cluster, archive) = (bank(), tempfile::tempdir().unwrap());
    rows(&mut cluster.connect(0), "CREATE TABLE ledger AS SELECT repeat('x', 5000000)");
    let mut backup = cluster.tidepool(&["backup", "--mib-per-second", "1", "--to"]);
    let refusal = std::thread::scope(|scope| {
        let backup = scope.spawn(|| fail(backup.arg(archive.path())));
        let has_two = |series: &std::path::PathBuf| series.join("log/0000000001").exists();
        eventually("it has two segments", || files(archive.path()).iter().any(has_two));
        fs::remove_file(files(archive.path())[0].join("log/0000000000")).unwrap();
        backup.join().unwrap()
    });
    assert!(refusal.contains("log/0000000000 is missing"), "{refusal}");
}

#[test]
fn what_cannot_be_read_stops_only_what_needs_it() {
    let (cluster, archive) = (bank(), tempfile::tempdir().unwrap());
    // In a user namespace that maps no one, even root is bound by permissions.
    let bound = |arguments: &[&str]| {
        let mut command = cluster.command("unshare");
        command.args(["--user", TIDEPOOL]).args(arguments).arg(archive.path());
        command.arg("--dir").arg(cluster.dir());
        command
    };
    for _ in 0..3 {
        succeed(&mut bound(&["backup", "--to"]));
    }
    let (series, lost) = (files(archive.path()), archive.path().join("lost+found"));
    fs::create_dir(&lost).unwrap();
    let set_mode =
        |path: &Path, mode| fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    let cold = ["manifests", "rows", "log"].map(|folder| files(&series[1].join(folder))).concat();
    for path in cold.iter().chain([&series[0], &lost]) {
        set_mode(path, 0);
    }
    let check = || bound(&["restore", "--dry-run", "--from"]);
    let newest = series[2].file_name().unwrap().to_str().unwrap();
    assert!(succeed(&mut check()).contains(newest));

    set_mode(&series[2], 0);
    let refusal = fail(&mut check());
    assert!(refusal.contains(&format!("{newest}/manifests cannot be read")), "{refusal}");
    Background::start(&mut bound(&["backup", "--follow", "--to"])).output_line();
    succeed(&mut check());
    series.iter().chain([&lost]).for_each(|path| set_mode(path, 0o700));
}

#[test]
fn a_bad_sector_is_answered_with_new_rows() {
    let cluster = bank();
    let (archive, library) = (cluster.scratch().join("archive"), cluster.scratch().join("bad.so"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/bad_sector.c");
    succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    stop(followed(&cluster, &archive));
    let on_bad_disk = |arguments| {
        let mut command = cluster.tidepool(arguments);
        command.arg(&archive).env("LD_PRELOAD", &library).env("BAD_FILE", "rows/0000000000-");
        command
    };
    let _backup = Background::start(&mut on_bad_disk(&["backup", "--follow", "--to"]));
    let mut check = on_bad_disk(&["restore", "--dry-run", "--from"]);
    eventually("it can be restored again", || check.output().unwrap().status.success());
}

/// The address of a proxy, which leaves it to `pass_on` to send each part of the bucket's answers.
fn proxy_of(bucket: &Bucket, pass_on: fn(&[u8], &TcpStream) -> std::io::Result<()>) -> String {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), bucket.address.clone());
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&target) else { return };
            let [mut from, mut to] = [&near, &far].map(|it| it.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            std::thread::spawn(move || {
                let mut part = vec![0; 1 << 16];
                while let Ok(bytes @ 1..) = far.read(&mut part)
                    && pass_on(&part[..bytes], &near).is_ok()
                {}
            });
        }
    });
    address
}

fn replaced(part: &[u8], old: &str, new: &str) -> Vec<u8> {
    match part.windows(old.len()).position(|it| it == old.as_bytes()) {
        Some(at) => [&part[..at], new.as_bytes(), &part[at + old.len()..]].concat(),
        None => part.to_vec(),
    }
}

#[test]
fn two_runs_share_no_folder_in_a_bucket_that_never_refuses_a_second_write() {
    let cluster = bank();
    let bucket = Bucket::start(&cluster);
    let careless = proxy_of(&bucket, |part, mut to| {
        to.write_all(&replaced(part, "412 Precondition Failed", "200 OK\r\netag: \"0\""))
    });
    for (address, folders) in [(&bucket.address, 1), (&bucket.address, 1), (&careless, 2)] {
        let command = cluster.tidepool(&["backup", "--follow", "--to"]);
        let mut backup = Background::start(&mut bucket.by(address, command));
        backup.output_line();
        stop(backup);
        assert_eq!(files(&bucket.archive).len(), folders);
    }
}

#[test]
fn a_file_may_take_as_long_to_read_as_its_bytes_keep_coming() {
    let cluster = bank();
    let bucket = Bucket::start(&cluster);
    let scan = "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 2200) n";
    rows(&mut cluster.connect(0), &format!("CREATE TABLE scans AS {scan}"));
    succeed(&mut bucket.by(&bucket.address, cluster.tidepool(&["backup", "--to"])));
    // Its 35 KB take over 30 s. Without a tag, a download that is given up can't be continued.
    let narrow = proxy_of(&bucket, |part, mut to| {
        replaced(part, "etag:", "xtag:").chunks(1000).try_for_each(|chunk| {
            std::thread::sleep(Duration::from_secs((chunk.len() == 1000).into()));
            to.write_all(chunk)
        })
    });
    succeed(&mut bucket.by(&narrow, cluster.tidepool(&["restore", "--dry-run", "--from"])));
}
