//! While a database is closed, Ctrl-C and SIGTERM become an error, so that it is opened again.
//! A second signal, or one at another time, ends the process.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tokio::signal::unix::{SignalKind, signal};

use crate::Error;

static IS_LISTENING: AtomicBool = AtomicBool::new(false);
static IS_DEFERRED: AtomicBool = AtomicBool::new(false);
static IS_PENDING: AtomicBool = AtomicBool::new(false);

/// As long as it lives, a signal only makes [`check`] fail.
pub(crate) struct Deferral(());

impl Deferral {
    pub fn begin() -> Result<Deferral, Error> {
        if !IS_LISTENING.swap(true, SeqCst) {
            listen()?;
        }
        IS_DEFERRED.store(true, SeqCst);
        Ok(Deferral(()))
    }
}

impl Drop for Deferral {
    fn drop(&mut self) {
        IS_DEFERRED.store(false, SeqCst);
    }
}

pub(crate) fn check() -> Result<(), Error> {
    if IS_PENDING.load(SeqCst) { Err(Error::Interrupted) } else { Ok(()) }
}

fn listen() -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let mut signals = runtime.block_on(async { signal(kind) })?;
        runtime.spawn(async move {
            while signals.recv().await.is_some() {
                if !IS_DEFERRED.load(SeqCst) || IS_PENDING.swap(true, SeqCst) {
                    std::process::exit(128 + kind.as_raw_value());
                }
                eprintln!("Stopping once one side is open. A second signal stops at once.");
            }
        });
    }
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    Ok(())
}
