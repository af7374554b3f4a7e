//! How a shard's thread is told, from outside, that it has notices or mail.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use tidepool_node::Notice;
use tokio::sync::Notify;

/// On a cache line of its own, since every thread of the node writes to it.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Bell {
    /// Whether the thread is sure to look for mail without being told. A busy one nearly always is, so
    /// its siblings make no system call to reach it.
    round_is_due: AtomicBool,
    rung: Notify,
    has_notices: AtomicBool,
    notices: Mutex<Vec<Notice>>,
}

impl Bell {
    /// The caller sees to it that a round follows.
    pub fn post_notice(&self, notice: Notice) {
        self.notices.lock().push(notice);
        self.has_notices.store(true, SeqCst);
    }

    #[inline]
    pub fn take_notices(&self) -> Vec<Notice> {
        match self.has_notices.load(SeqCst) && self.has_notices.swap(false, SeqCst) {
            true => std::mem::take(&mut self.notices.lock()),
            false => Vec::new(),
        }
    }

    pub fn is_round_due(&self) -> bool {
        self.round_is_due.load(SeqCst)
    }

    pub fn request_round(&self) {
        if !self.is_round_due() && !self.round_is_due.swap(true, SeqCst) {
            self.rung.notify_one();
        }
    }

    pub async fn round_requested(&self) {
        self.rung.notified().await;
    }

    /// Comes before the round's last look at the mail, so that none is left unannounced.
    pub fn close_round(&self) {
        self.round_is_due.store(false, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;

    use super::*;

    #[tokio::test]
    async fn no_mail_is_left_waiting_among_many_senders() {
        const EACH: u32 = 20_000;
        let (bell, mail) = (Arc::new(Bell::default()), Arc::new(AtomicU32::new(0)));
        for _ in 0..4 {
            let (bell, mail) = (bell.clone(), mail.clone());
            std::thread::spawn(move || {
                for _ in 0..EACH {
                    mail.fetch_add(1, SeqCst);
                    bell.request_round();
                }
            });
        }
        let mut taken = 0;
        while taken != 4 * EACH {
            bell.round_requested().await;
            bell.close_round();
            taken += mail.swap(0, SeqCst);
        }
    }
}
