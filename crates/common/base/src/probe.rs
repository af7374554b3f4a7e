use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static KNOBS: AtomicU64 = AtomicU64::new(0);
pub fn is(bit: u32) -> bool { KNOBS.load(Relaxed) >> bit & 1 == 1 }
pub fn start() {
    let Ok(path) = std::env::var("PROBE_FILE") else { return };
    std::thread::spawn(move || loop {
        if let Some(it) = std::fs::read_to_string(&path).ok().and_then(|it| it.trim().parse().ok()) { KNOBS.store(it, Relaxed); }
        std::thread::sleep(std::time::Duration::from_millis(100));
    });
}
