//! A node's watcher: a child process that proves the node's death, so that no one waits out its lease.
//!
//! **Invariant: it announces an incarnation only once no thread of its node can run again.** A paused
//! node, a closed port or a closed pipe is no such proof. A watcher that fails costs only the lease.

use std::cell::RefCell;
use std::io::{self, BufRead};
use std::os::unix::process::parent_id;
use std::process::Stdio;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tidepool_base::StoreId;
use tidepool_membership::Death;
use tidepool_membership::timing::REQUEST_LIFE;
use tidepool_net::{Dialer, Greeting, Party, Receiver, Secret, Sender, Service};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::{Notify, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::process::{self, StopSignals};
use crate::{ClusterOptions, ServerError};

const LOOK_INTERVAL: Duration = Duration::from_millis(25);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(25);
const RESTART_PAUSE: Duration = Duration::from_secs(1);
/// Among a thread's flags, once it will never leave the kernel again.
const PF_EXITING: u64 = 0x4;

/// A line from the node to its watcher.
#[derive(Serialize, Deserialize)]
struct Word {
    /// The node's process id. It may have ended before the watcher could ask for its parent's.
    node: u32,
    death: Option<Death>,
    /// With their addresses.
    voters: Vec<(StoreId, String)>,
}

/// In the node: keeps a watcher running, and tells it of each incarnation.
pub(crate) struct Watcher {
    dismissal: watch::Sender<bool>,
    keeping: JoinHandle<()>,
}

impl Watcher {
    pub fn start(options: ClusterOptions, mut watched: watch::Receiver<Option<Death>>) -> Watcher {
        let (dismissal, mut dismissed) = watch::channel(false);
        let keeping = tokio::spawn(async move {
            let mut pause = RESTART_PAUSE;
            while let Err(error) = start_and_inform(&options, &mut watched, &mut dismissed).await {
                tracing::warn!(%error, "without a watcher, a crash would cost the other nodes a whole lease");
                if timeout(pause, dismissed.changed()).await.is_ok() {
                    return;
                }
                pause = (2 * pause).min(60 * RESTART_PAUSE);
            }
        });
        Watcher { dismissal, keeping }
    }

    /// For a process that goes on as another program, which would not know of this child.
    pub async fn dismiss(self) {
        self.dismissal.send_replace(true);
        self.keeping.await.ok();
    }
}

async fn start_and_inform(
    options: &ClusterOptions,
    watched: &mut watch::Receiver<Option<Death>>,
    dismissed: &mut watch::Receiver<bool>,
) -> io::Result<()> {
    // This path is the node's own release, even after an upgrade has replaced the file. The options go by
    // the environment, so that a search for the node's command line does not find the watcher too.
    let mut child = Command::new("/proc/self/exe")
        .arg0("tidepool")
        .arg("watcher")
        .env("TIDEPOOL_STORES", options.stores.join(","))
        .env("TIDEPOOL_SECRET_FILE", &options.secret_file)
        .env("TIDEPOOL_ENCRYPT_LOOPBACK", options.encrypt_loopback.to_string())
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()?;
    let mut pipe = child.stdin.take().expect("it was asked for");
    let (addresses, mut maps) = (options.book().addresses(), options.book().maps());
    loop {
        let voters = maps
            .borrow_and_update()
            .voters()
            .filter_map(|it| Some((it, addresses.get(it)?)))
            .collect();
        let word = Word { node: std::process::id(), death: *watched.borrow_and_update(), voters };
        pipe.write_all((serde_json::to_string(&word)? + "\n").as_bytes()).await?;
        tokio::select! {
            status = child.wait() => return Err(io::Error::other(status?.to_string())),
            _ = maps.changed() => {}
            Ok(()) = dismissed.changed() => return child.kill().await,
            changed = watched.changed() => if changed.is_err() { return Ok(()) },
        }
    }
}

/// Runs until the parent has ended, and the stores know that or its lease is over anyway.
pub fn run_watcher(options: ClusterOptions) -> Result<(), ServerError> {
    process::run(async {
        // A terminal and systemd signal all of a node's processes.
        let _ignored = StopSignals::catch()?;
        let secret = options.admission()?;
        let Some(Word { death: Some(death), voters, .. }) = await_death()? else { return Ok(()) };
        // The node may have been told of a rotation alone.
        tidepool_net::reload_secrets();
        let calls = voters.iter().map(|(store, address)| announce(death, *store, address, &secret));
        timeout(REQUEST_LIFE, FuturesUnordered::from_iter(calls).next()).await.ok();
        Ok(())
    })
}

fn await_death() -> io::Result<Option<Word>> {
    let (sender, lines) = mpsc::channel();
    thread::spawn(move || io::stdin().lock().lines().try_for_each(|line| sender.send(line)));
    let Ok(first) = lines.recv() else { return Ok(None) };
    let mut word: Word = serde_json::from_str(&first?)?;
    // `/proc` may number processes otherwise than this one's namespace does.
    let parent_in_proc = Stat::read("/proc/self")?.parent;
    while parent_id() == word.node && !is_exiting(parent_in_proc).unwrap_or(false) {
        match lines.recv_timeout(LOOK_INTERVAL) {
            Ok(line) => word = serde_json::from_str(&line?)?,
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => thread::sleep(Duration::from_millis(1)),
        }
    }
    Ok(Some(word))
}

/// The kernel frees a process's memory before it reports its end, which takes most of a second for 64 GB.
fn is_exiting(process: u64) -> io::Result<bool> {
    let first = Stat::read(&format!("/proc/{process}/task/{process}"))?;
    if !first.is_exiting {
        return Ok(false);
    }
    // A listing may pass over a thread while others end, so they are counted.
    let mut exiting = 0;
    for thread in fs::read_dir(format!("/proc/{process}/task"))? {
        exiting += u64::from(Stat::read(&thread?.path().to_string_lossy())?.is_exiting);
    }
    Ok(exiting == first.threads)
}

/// A part of a thread's `stat` file, as `proc_pid_stat(5)` describes it.
#[derive(Debug, PartialEq, Eq)]
struct Stat {
    parent: u64,
    is_exiting: bool,
    threads: u64,
}

impl Stat {
    fn read(directory: &str) -> io::Result<Stat> {
        let text = fs::read_to_string(format!("{directory}/stat"))?;
        Stat::parse(&text).ok_or(io::ErrorKind::InvalidData.into())
    }

    fn parse(text: &str) -> Option<Stat> {
        let (_, after_name) = text.rsplit_once(") ")?;
        let field = |number: usize| after_name.split(' ').nth(number - 3)?.parse::<u64>().ok();
        Some(Stat {
            parent: field(4)?,
            is_exiting: field(9)? & PF_EXITING != 0,
            threads: field(20)?,
        })
    }
}

async fn announce(death: Death, store: StoreId, address: &str, secret: &Secret) {
    let greeting = Greeting { callee: Party::Store(store), ..Greeting::anonymous(Service::Lease) };
    let (link, known) = (RefCell::new(None::<Sender>), Notify::new());
    let send = || link.borrow().iter().for_each(|sender| sender.send(&death.announcement()));
    let connected = |sender| {
        link.replace(Some(sender));
        send();
    };
    let received = |receiver: &mut Receiver| {
        receiver.frames().filter(|frame| death.is_known(frame)).for_each(|_| known.notify_one());
    };
    let repeating = async {
        while timeout(ANNOUNCEMENT_INTERVAL, known.notified()).await.is_err() {
            send();
        }
    };
    tokio::select! {
        () = Dialer::new(address, secret.clone(), greeting).stay_connected(connected, received) => {}
        () = repeating => {}
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{Pid, Signal, kill_process};

    use super::*;

    #[test]
    fn a_threads_name_is_not_taken_for_its_fields() {
        let text = "7 (a) Z 1 1 (b) S 5 7 7 0 -1 4194372 9 0 0 0 1 2 0 0 20 0 3 0 44 1000 10\n";
        assert_eq!(Stat::parse(text), Some(Stat { parent: 5, is_exiting: true, threads: 3 }));
    }

    #[test]
    fn a_paused_process_is_not_exiting_and_a_killed_one_is() {
        let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
        kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
        assert!(!is_exiting(child.id().into()).unwrap());
        child.kill().unwrap();
        while !is_exiting(child.id().into()).unwrap() {
            thread::yield_now();
        }
        child.wait().unwrap();
    }
}
