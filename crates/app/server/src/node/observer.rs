//! The thread that sees how the node's shards and links fare, for the supervisor to report. It also shows the
//! node's peers that it lives, while a shard is in a long step. It may wait for a link, but never for a shard.

use std::cell::Cell;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tidepool_net::now;
use tidepool_node::Observations;
use tokio::sync::mpsc;

use super::state::Process;
use super::strain::StrainGauge;
use super::watchdog::outlast_a_long_step;

const TICK: Duration = Duration::from_millis(20);
/// A shard that stays broken for so long will not come back, and no thread can be stopped from outside.
const TIME_TO_MEND: Duration = Duration::from_secs(20);

/// For how long some shard has been broken. It counts ticks, so that a pause of the process adds nothing.
#[derive(Default)]
struct Breakdown(Cell<Duration>);

impl Breakdown {
    /// Call it at each tick. Says whether it is time to give up.
    fn is_final(&self, is_broken: bool) -> bool {
        self.0.set(if is_broken { self.0.get() + TICK } else { Duration::ZERO });
        self.0.get() >= TIME_TO_MEND
    }
}

pub(super) fn start(process: Arc<Process>) -> std::io::Result<mpsc::Receiver<Observations>> {
    let (report, observed) = mpsc::channel(2);
    thread::Builder::new().name("observer".to_owned()).spawn(move || observe(&process, &report))?;
    Ok(observed)
}

fn observe(Process { hubs, shared, .. }: &Process, report: &mpsc::Sender<Observations>) -> ! {
    tidepool_store::prefer_short_slices();
    let (breakdown, mut gauge) = (Breakdown::default(), StrainGauge::default());
    loop {
        thread::sleep(TICK);
        let (peers, now) = (shared.outbox.peer_reports(), now());
        if breakdown.is_final(hubs.iter().any(|hub| hub.vitals.is_broken(now))) {
            tracing::error!("a shard is stuck: exiting, so that the node can be started again");
            std::process::exit(1);
        }
        // If the supervisor is behind, it gets the next.
        _ = report.try_send(Observations { peers, strain: gauge.read(now, TICK, hubs) });
        hubs.iter().for_each(|hub| outlast_a_long_step(hub, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_breakdown_ends_the_process() {
        let (breakdown, ticks) = (Breakdown::default(), TIME_TO_MEND.div_duration_f64(TICK) as u32);
        for _ in 0..2 {
            assert!(!breakdown.is_final(false));
            assert!((1..ticks).all(|_| !breakdown.is_final(true)));
        }
        assert!(breakdown.is_final(true));
    }
}
