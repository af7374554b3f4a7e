//! A stretch of network that a test can cut.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

/// Where a call says what it is for, and what it says there for a store's logs and pages.
const SERVICE_OFFSET: usize = 44;
const LOGS: u8 = 1;
const PAGES: u8 = 2;

/// Passes connections on to an address. While it is cut, they hang: no byte and no error gets by.
pub struct Relay {
    address: SocketAddr,
    /// A bit for each service.
    cuts: Arc<AtomicU8>,
    delay_micros: Arc<AtomicU64>,
    is_refusing: Arc<AtomicBool>,
}

impl Relay {
    pub fn to(target: &str) -> Relay {
        Relay::slow(target, Duration::ZERO)
    }

    /// Each way, it holds every 64 KiB or less for `delay`.
    pub fn slow(target: &str, delay: Duration) -> Relay {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
        let address = listener.local_addr().expect("an address");
        let relay = Relay {
            address,
            cuts: Arc::default(),
            delay_micros: Arc::default(),
            is_refusing: Arc::default(),
        };
        relay.set_delay(delay);
        let (target, cuts) = (target.to_owned(), relay.cuts.clone());
        let (is_refusing, delay) = (relay.is_refusing.clone(), relay.delay_micros.clone());
        thread::spawn(move || {
            for near in listener.incoming().flatten().take_while(|_| !is_refusing.load(Relaxed)) {
                let Ok(far) = TcpStream::connect(&target) else { continue };
                let (cuts, delay) = (cuts.clone(), delay.clone());
                thread::spawn(move || {
                    let mut opening = [0; SERVICE_OFFSET + 1];
                    near.peek(&mut opening).ok();
                    let is_cut = || cuts.load(Relaxed) >> (opening[SERVICE_OFFSET] % 8) & 1 == 1;
                    thread::scope(|scope| {
                        scope.spawn(|| pass_on(&far, &near, &delay, &is_cut));
                        pass_on(&near, &far, &delay, &is_cut);
                    });
                });
            }
        });
        relay
    }

    pub fn address(&self) -> String {
        self.address.to_string()
    }

    pub fn set_delay(&self, delay: Duration) {
        self.delay_micros.store(delay.as_micros() as u64, Relaxed);
    }

    pub fn cut(&self) {
        self.cuts.store(u8::MAX, Relaxed);
    }

    /// A cut for good, after which calls find the port closed.
    pub fn refuse(&self) {
        self.cut();
        self.is_refusing.store(true, Relaxed);
        TcpStream::connect(self.address).ok();
    }

    /// Leaves the store's control plane, and its pages, within reach.
    pub fn cut_logs(&self) {
        self.cuts.fetch_or(1 << LOGS, Relaxed);
    }

    pub fn cut_pages(&self) {
        self.cuts.fetch_or(1 << PAGES, Relaxed);
    }

    pub fn heal(&self) {
        self.cuts.store(0, Relaxed);
    }
}

fn pass_on(
    mut from: &TcpStream,
    mut to: &TcpStream,
    delay_micros: &AtomicU64,
    is_cut: &impl Fn() -> bool,
) {
    to.set_nodelay(true).ok();
    let mut buffer = vec![0; 1 << 16];
    loop {
        let bytes = from.read(&mut buffer).unwrap_or(0);
        thread::sleep(Duration::from_micros(delay_micros.load(Relaxed)));
        while is_cut() {
            thread::sleep(Duration::from_millis(10));
        }
        if bytes == 0 || to.write_all(&buffer[..bytes]).is_err() {
            to.shutdown(Shutdown::Both).ok();
            return;
        }
    }
}
