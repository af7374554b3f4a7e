//! A stretch of network that a test can cut.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

/// Passes connections on to an address. While it is cut, they hang: no byte and no error gets by.
pub struct Relay {
    address: SocketAddr,
    is_cut: Arc<AtomicBool>,
}

impl Relay {
    pub fn to(target: &str) -> Relay {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
        let address = listener.local_addr().expect("an address");
        let relay = Relay { address, is_cut: Arc::default() };
        let (target, is_cut) = (target.to_owned(), relay.is_cut.clone());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&target) else { continue };
                let (near, far) = (Arc::new(near), Arc::new(far));
                for (from, to) in [(near.clone(), far.clone()), (far, near)] {
                    let is_cut = is_cut.clone();
                    thread::spawn(move || pass_on(&from, &to, &is_cut));
                }
            }
        });
        relay
    }

    pub fn address(&self) -> String {
        self.address.to_string()
    }

    pub fn cut(&self) {
        self.is_cut.store(true, Relaxed);
    }

    pub fn heal(&self) {
        self.is_cut.store(false, Relaxed);
    }
}

fn pass_on(mut from: &TcpStream, mut to: &TcpStream, is_cut: &AtomicBool) {
    to.set_nodelay(true).ok();
    let mut buffer = vec![0; 1 << 16];
    loop {
        let bytes = from.read(&mut buffer).unwrap_or(0);
        while is_cut.load(Relaxed) {
            thread::sleep(Duration::from_millis(10));
        }
        if bytes == 0 || to.write_all(&buffer[..bytes]).is_err() {
            to.shutdown(Shutdown::Both).ok();
            return;
        }
    }
}
