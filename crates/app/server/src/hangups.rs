//! SIGHUP, which has a process read its secret and its certificates again.

use std::io;

use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

/// From now on SIGHUP does not end the process. A file may be slow to read, so `reload` has a thread of its own.
pub(crate) fn on_hangup(reload: impl Fn() + Send + 'static) -> io::Result<()> {
    let runtime = Builder::new_current_thread().enable_io().build()?;
    let mut hangups = {
        let _within = runtime.enter();
        signal(SignalKind::hangup())?
    };
    let thread = std::thread::Builder::new().name("reload".to_owned());
    let reloading = move || {
        while runtime.block_on(hangups.recv()).is_some() {
            reload();
        }
    };
    thread.spawn(reloading).map(drop)
}

pub fn reload_secrets_on_hangup() -> io::Result<()> {
    on_hangup(tidepool_net::reload_secrets)
}

/// A handler does not outlast `exec`, but this does. The next program reads every file anyway.
#[allow(unsafe_code, reason = "the standard library can't ignore a signal")]
pub(crate) fn ignore() {
    // SAFETY: no code of ours is installed.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}
