//! Links over real sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::{Format, Incarnation, StoreId};
use tidepool_net::{Dialer, Greeting, Link, Listener, NetError, Party, Secret, Service, connect};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const GREETING: Greeting = Greeting {
    service: Service::Log,
    caller: Party::Node(Incarnation(7)),
    callee: Party::Store(StoreId(2)),
    cluster: None,
};

fn secret(letter: u8) -> Secret {
    Secret::new(&[letter; 32]).unwrap()
}

async fn listen() -> (Listener, String) {
    let listener = Listener::bind("127.0.0.1:0", secret(b'a')).await.unwrap();
    let address = listener.address().to_string();
    (listener, address)
}

async fn pair(encrypt: bool) -> (Link, Link) {
    let (mut listener, address) = listen().await;
    let secret = secret(b'a').encrypting_loopback(encrypt);
    (connect(&address, &secret, GREETING).await.unwrap(), listener.accept().await)
}

/// Passes bytes on and records them, or swallows them while `cut`.
#[derive(Default)]
struct Relay {
    cut: AtomicBool,
    seen: Mutex<Vec<u8>>,
}

async fn relay_to(target: String) -> (Arc<Relay>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let relay = Arc::new(Relay::default());
    let result = (relay.clone(), address);
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let near = near.into_split();
            let far = TcpStream::connect(&target).await.unwrap().into_split();
            for (mut from, mut to) in [(near.0, far.1), (far.0, near.1)] {
                let relay = relay.clone();
                tokio::spawn(async move {
                    let mut buffer = [0; 4096];
                    while let Ok(bytes @ 1..) = from.read(&mut buffer).await {
                        relay.seen.lock().extend_from_slice(&buffer[..bytes]);
                        if !relay.cut.load(Ordering::Relaxed) {
                            let _ = to.write_all(&buffer[..bytes]).await;
                        }
                    }
                    to.forget();
                });
            }
        }
    });
    result
}

#[tokio::test]
async fn frames_of_any_size_arrive_whole_and_in_order() {
    for encrypt in [false, true] {
        let (caller, callee) = pair(encrypt).await;
        let mut callee = callee.move_here().unwrap();
        assert_eq!((callee.greeting, callee.is_encrypted()), (GREETING, encrypt));
        let sizes = [1, 0, 5, 131_068, 131_072, 3, 20 << 20, 9, 70_000, 70_000, 1];
        for (number, size) in sizes.into_iter().enumerate() {
            caller.sender.send(&vec![number as u8; size]);
        }
        for (number, size) in sizes.into_iter().enumerate() {
            callee.receiver.receive().await.unwrap();
            assert!(callee.receiver.next_frame().unwrap() == vec![number as u8; size]);
        }
        drop(caller);
        assert!(callee.receiver.receive().await.is_err());
    }
}

#[tokio::test]
async fn a_wrong_secret_is_named_as_such() {
    let (_listener, address) = listen().await;
    let refused = connect(&address, &secret(b'b'), GREETING).await;
    assert!(matches!(refused, Err(NetError::WrongSecret)));
}

#[tokio::test]
async fn another_version_is_named_as_such() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (secret, answer) = (secret(b'a'), async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.write_all(b"tidepool\x63\x63").await.unwrap();
        stream
    });
    let (refused, _stream) = tokio::join!(connect(&address, &secret, GREETING), answer);
    assert!(matches!(
        refused,
        Err(NetError::WeAreTooOld { needed: tidepool_base::Format(99), .. })
    ));
}

#[tokio::test]
async fn an_eavesdropper_can_neither_read_nor_replay() {
    let (mut listener, direct) = listen().await;
    let (relay, address) = relay_to(direct.clone()).await;
    let secret = secret(b'a').encrypting_loopback(true);
    let caller = connect(&address, &secret, GREETING).await.unwrap();
    caller.sender.send_message(&"balance");
    assert_eq!(listener.accept().await.receiver.message::<String>().await.unwrap(), "balance");
    let seen = relay.seen.lock().clone();
    assert!(!seen.windows(7).any(|window| window == b"balance"));

    const OPENING: usize = 43;
    let greeted = OPENING + 1 + usize::from(seen[OPENING]);
    let mut replay = TcpStream::connect(&direct).await.unwrap();
    replay.write_all(&seen[..greeted]).await.unwrap();
    replay.write_all(&seen[greeted + OPENING..][..32]).await.unwrap();
    let mut answer = Vec::new();
    replay.read_to_end(&mut answer).await.unwrap();
    assert_eq!(answer[OPENING..], [0; 32]);
}

#[tokio::test]
async fn a_silent_cut_ends_the_link_and_the_dialer_makes_another() {
    let (mut listener, direct) = listen().await;
    let (relay, address) = relay_to(direct).await;
    let mut dialer = Dialer::new(address, secret(b'a'), GREETING);
    let (mut caller, mut callee) = (dialer.dial().await, listener.accept().await);
    relay.cut.store(true, Ordering::Relaxed);
    let ends = tokio::join!(caller.receiver.receive(), callee.receiver.receive());
    assert!(ends.0.is_err() && ends.1.is_err());

    relay.cut.store(false, Ordering::Relaxed);
    let (caller, mut callee) = (dialer.dial().await, listener.accept().await);
    caller.sender.send_message(&1_u8);
    assert_eq!(callee.receiver.message::<u8>().await.unwrap(), 1);
}

#[tokio::test]
async fn a_peer_that_does_not_read_costs_bounded_memory() {
    let (caller, _callee) = pair(false).await;
    let frame = vec![1; 1 << 20];
    (0..300).for_each(|_| caller.sender.send(&frame));
    assert!(caller.sender.is_closed());
    assert_eq!(caller.sender.unsent_bytes(), 0);
}

#[tokio::test]
async fn a_link_ends_when_the_cluster_moves_to_a_format_that_the_other_end_does_not_know() {
    let own = secret(b'a');
    let mut listener = Listener::bind("127.0.0.1:0", own.clone()).await.unwrap();
    let _theirs = connect(&listener.address().to_string(), &secret(b'a'), GREETING).await.unwrap();
    let mut ours = listener.accept().await;
    own.require_format(Format(Format::NEWEST.0 + 1));
    let ending = tokio::time::timeout(Duration::from_secs(30), ours.receiver.receive());
    assert!(ending.await.expect("it ends").is_err());
}
