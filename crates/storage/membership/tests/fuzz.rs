//! A real conversation in which some frames are damaged. Nothing may panic.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidepool_base::control::ControlCommand;
use tidepool_base::{ClusterId, Incarnation, Moment, StoreId};
use tidepool_membership::{Caller, Identity, LeaseClient, Standalone, wants_relay};

fn damage(random: &mut SmallRng, frame: &[u8]) -> Vec<u8> {
    let mut frame = frame.to_vec();
    while !frame.is_empty() && random.random_ratio(1, 4) {
        let position = random.random_range(0..frame.len());
        match random.random_range(0..5) {
            0 => frame.truncate(position),
            1 => frame.insert(position, random.random()),
            2 => drop(frame.splice(position..position, [0xff; 9])),
            3 => frame[position] = random.random_range(0..4),
            _ => frame[position] ^= 1 << random.random_range(0..8),
        }
    }
    frame
}

#[test]
fn damaged_frames_crash_neither_keeper_nor_client() {
    for seed in 0..300 {
        let (mut random, mut now) = (SmallRng::seed_from_u64(seed), Moment::ZERO);
        let mut keeper = Standalone::new(now, ClusterId(1));
        let identity = |number: u64| Identity { name: number.to_string(), ..Identity::default() };
        let mut clients = [0, 1, 2].map(|number| LeaseClient::new(identity(number), 1, number));
        for _ in 0..300 {
            now += Duration::from_millis(50);
            keeper.handle_tick(now);
            for (number, client) in (0..).zip(&mut clients) {
                let peer = Incarnation(random.random_range(0..8));
                client.handle_command(now, ControlCommand::Suspect { peer });
                client.handle_command(now, ControlCommand::RetireLogs { logs: vec![peer] });
                while let Some(probe) = client.poll_probe() {
                    client.handle_reached(now, probe);
                }
                client.handle_tick(now);
                while let Some((_, frame)) = client.poll_frame() {
                    let frame = damage(&mut random, &frame);
                    wants_relay(&frame);
                    keeper.handle_frame(now, Caller(number), &frame);
                }
                while client.poll_event().is_some() {}
            }
            while let Some((Caller(number), frame)) = keeper.poll_frame(now) {
                clients[number as usize].handle_frame(
                    now,
                    StoreId(0),
                    &damage(&mut random, &frame),
                );
            }
        }
    }
}
