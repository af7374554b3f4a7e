//! How a shard's thread is told, from outside, that it has news or mail.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use tidepool_node::{Notice, StorageRoute};
use tokio::sync::Notify;

pub(super) enum News {
    Notice(Notice),
    /// A store's answer, which has come by the node's link for logs.
    Reply(StorageRoute, Box<[u8]>),
}

/// On a cache line of its own, since every thread of the node writes to it.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Bell {
    /// Whether the thread is sure to look for mail without being told. A busy one nearly always is, so
    /// its siblings make no system call to reach it.
    round_is_due: AtomicBool,
    rung: Notify,
    has_news: AtomicBool,
    news: Mutex<Vec<News>>,
}

impl Bell {
    /// The caller sees to it that a round follows.
    pub fn post(&self, news: News) {
        self.news.lock().push(news);
        self.has_news.store(true, SeqCst);
    }

    #[inline]
    pub fn take_news(&self) -> Option<Vec<News>> {
        let has_news = self.has_news.load(SeqCst) && self.has_news.swap(false, SeqCst);
        has_news.then(|| std::mem::take(&mut *self.news.lock()))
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
