//! The last hour, for someone who opens the console after the trouble.
//!
//! Each voter records it in memory, since the cluster must be watched while it takes no writes. One
//! that starts goes on from another's record, so only a stop of all of them loses it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidepool_server::{ClusterOptions, Operator, Recorder, ServerError, cluster_status};

use crate::Overview;
use crate::overview::{DEMOTED, Node};

const INTERVAL: Duration = Duration::from_secs(5);
const MOST_SAMPLES: usize = 720;
const MOST_EVENTS: usize = 200;

/// It travels as JSON, so fields can be added without a new format. Times are in milliseconds since 1970.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct History {
    samples: VecDeque<Sample>,
    events: VecDeque<Event>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Sample {
    time: u64,
    commits: f32,
    commit_p99_ms: f32,
    limit: String,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Event {
    time: u64,
    text: String,
    is_recovery: bool,
}

impl History {
    /// The fullest that any voter has.
    pub async fn fetch(operator: &Operator) -> History {
        let texts = operator.histories().await;
        let all = texts.iter().filter_map(|text| serde_json::from_str::<History>(text).ok());
        all.max_by_key(|history| history.samples.len()).unwrap_or_default()
    }

    fn add(&mut self, before: &Overview, after: &Overview) {
        let time = after.time;
        let (commits, commit_p99_ms) = (after.commits as f32, after.commit_p99_ms as f32);
        self.samples.push_back(Sample { time, commits, commit_p99_ms, limit: after.limit.clone() });
        let mut note = |text, is_recovery| self.events.push_back(Event { time, text, is_recovery });

        let lives = |node: &Node, then: &Overview| {
            then.nodes.iter().any(|it| it.incarnation == node.incarnation && !it.is_evicted)
        };
        let is_known =
            |node: &Node| before.nodes.iter().any(|it| it.incarnation == node.incarnation);
        let gone = before.nodes.iter().filter(|node| !node.is_evicted && !lives(node, after));
        let short_lived = after.nodes.iter().filter(|node| node.is_evicted && !is_known(node));
        for Node { name, .. } in gone.chain(short_lived) {
            match after.era > before.era {
                true => note(format!("{name} was evicted, and its log replayed"), true),
                false => note(format!("{name} left in good order"), false),
            }
        }
        for node in after.nodes.iter().filter(|node| !node.is_evicted && !is_known(node)) {
            note(format!("{} joined as incarnation {}", node.name, node.incarnation), false);
        }
        for node @ Node { name, .. } in &after.nodes {
            let was_demoted = before.nodes.iter().any(|it| it.name == *name && it.state == DEMOTED);
            match (was_demoted, node.state) {
                (false, DEMOTED) if node.is_evicted => {
                    note(format!("{name} was demoted for flapping"), false)
                }
                (false, DEMOTED) => note(format!("{name} was demoted for being slow"), false),
                (true, "serving") => note(format!("{name} has its share back"), false),
                _ => {}
            }
        }
        for store in &after.stores {
            let was = before.stores.iter().find(|was| was.name == store.name);
            if was.is_none_or(|was| was.state != store.state) {
                note(format!("{}: {}", store.name, store.state), false);
            }
        }
        if before.health.is_up != after.health.is_up {
            note(
                format!("the cluster is {}", if after.health.is_up { "up" } else { "down" }),
                false,
            );
        }
        self.samples.drain(..self.samples.len().saturating_sub(MOST_SAMPLES));
        self.events.drain(..self.events.len().saturating_sub(MOST_EVENTS));
    }
}

struct Recording {
    operator: Operator,
    history: Mutex<History>,
}

pub fn recorder(options: &ClusterOptions) -> Result<Arc<dyn Recorder>, ServerError> {
    Ok(Arc::new(Recording { operator: Operator::new(options.clone())?, history: Mutex::default() }))
}

impl Recording {
    async fn run(&self) {
        let inherited = History::fetch(&self.operator).await;
        *self.history.lock() = inherited;
        let mut last = None;
        loop {
            if let Ok(status) = cluster_status(self.operator.options()).await {
                let (earlier, before) = last.take().unzip();
                let overview = Overview::between(earlier.as_ref().unwrap_or(&status), &status);
                before.inspect(|before| self.history.lock().add(before, &overview));
                last = Some((status, overview));
            }
            // A sample asks every store.
            let stores = self.operator.options().book().map().members().count();
            tokio::time::sleep(INTERVAL * (1 + stores as u32 / 32)).await;
        }
    }
}

impl Recorder for Recording {
    /// On a thread of its own, so that it can't delay a lease.
    fn start(self: Arc<Self>) -> std::io::Result<()> {
        let event_loop = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = std::thread::Builder::new().name("recorder".to_owned());
        thread.spawn(move || event_loop.block_on(self.run())).map(drop)
    }

    fn history(&self) -> String {
        serde_json::to_string(&*self.history.lock()).expect("a history can be encoded")
    }
}
