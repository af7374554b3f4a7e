//! Conversations that are damaged on the way, from the first byte of the handshake on.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidepool_net::{Greeting, Listener, Secret, Service, connect};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

const FRAMES: u8 = 20;

/// Copies a stream with the byte at `victim` changed.
async fn damage(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, mut victim: usize, mask: u8) {
    let mut buffer = [0; 512];
    while let Ok(bytes @ 1..) = from.read(&mut buffer).await {
        buffer[..bytes].get_mut(victim).into_iter().for_each(|byte| *byte ^= mask);
        victim = victim.wrapping_sub(bytes);
        to.write_all(&buffer[..bytes]).await.ok();
    }
}

/// Returns the frames that arrived.
async fn converse(seed: u64, encrypt: bool) -> Vec<Vec<u8>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let secret = Secret::new(&[b'a'; 32]).unwrap().encrypting_loopback(encrypt);
    let mut listener = Listener::bind("127.0.0.1:0", secret.clone()).await.unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, target) = (relay.local_addr().unwrap().to_string(), listener.address());
    let mut victims = [random.random_range(0..if encrypt { 900 } else { 250 }), usize::MAX];
    victims.rotate_left(random.random_range(0..2));
    let mask = random.random_range(1..=255);

    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        let near = relay.accept().await.unwrap().0.into_split();
        let far = TcpStream::connect(target).await.unwrap().into_split();
        tokio::join!(
            damage(near.0, far.1, victims[0], mask),
            damage(far.0, near.1, victims[1], mask)
        );
    });
    let mut frames = Vec::new();
    let talking = async {
        let Ok(caller) = connect(&address, &secret, Greeting::anonymous(Service::Admin)).await
        else {
            return;
        };
        (0..FRAMES).for_each(|number| caller.sender.send(&[number; 3]));
        let mut callee = listener.accept().await;
        assert_eq!((callee.greeting, callee.is_encrypted()), (caller.greeting, encrypt));
        while frames.len() < FRAMES.into() && callee.receiver.receive().await.is_ok() {
            frames.push(callee.receiver.next_frame().unwrap().to_vec());
        }
    };
    timeout(Duration::from_millis(300), talking).await.ok();
    frames
}

#[tokio::test]
async fn damage_crashes_nothing_and_never_gets_through_encryption() {
    for batch in 0..10 {
        let conversation =
            |seed| async move { (seed % 2 == 0, converse(seed, seed % 2 == 0).await) };
        let conversations: JoinSet<_> = (batch * 80..(batch + 1) * 80).map(conversation).collect();
        for (encrypted, frames) in conversations.join_all().await {
            let is_prefix = (0..).zip(&frames).all(|(number, frame)| *frame == [number; 3]);
            assert!(is_prefix || !encrypted);
        }
    }
}
