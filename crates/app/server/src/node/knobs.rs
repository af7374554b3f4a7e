//! Switches for an experiment, which can change while a node runs.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub const NAMES: [&str; 12] = ["GATHER", "RPR", "ROUND", "FIRST", "UPKEEP", "ALIGN", "WATCH", "STEPS", "ONEPOLL", "CROWD", "DEAF", "TIDY"];
pub static VALUES: [AtomicU64; 12] = [const { AtomicU64::new(u64::MAX) }; 12];
#[inline(always)]
pub fn knob(name: &str, default: u64) -> u64 {
    match VALUES[NAMES.iter().position(|it| *it == name).unwrap()].load(Relaxed) { u64::MAX => default, value => value }
}
pub fn reload() {
    let text = std::fs::read_to_string(std::env::var("KNOBS").unwrap_or_default()).unwrap_or_default();
    for (name, value) in NAMES.iter().zip(&VALUES) {
        let found = text.split_whitespace().filter_map(|it| it.split_once('=')).find(|it| it.0 == *name);
        value.store(found.map_or(u64::MAX, |it| it.1.parse().unwrap()), Relaxed);
    }
}
