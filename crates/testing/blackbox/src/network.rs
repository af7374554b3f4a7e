//! A relay in front of every process, which can hold back the bytes from any process to any other.
//!
//! A cut is silent, and what it held back arrives when it heals, as with TCP over a real one.
//! The kernel's socket tables say which process made a connection, and one byte of it says what
//! for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::OnceCell;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::sleep;

use crate::cluster::Member;

/// Twenty-four nodes that join at once make thousands of connections a second: too many for
/// threads.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("a runtime"));

/// Where a call says what it is for.
const SERVICE_OFFSET: usize = 44;

/// What a link is for, numbered as in its greeting.
#[derive(Clone, Copy)]
pub enum Service {
    Log = 1,
    Page = 2,
    Relay = 6,
}

type ProcessIds = Arc<Mutex<BTreeMap<Member, u32>>>;

pub struct Network {
    /// From whom, to whom.
    cuts: RwLock<BTreeSet<(Member, Member)>>,
    /// The services that cuts let through, a bit for each.
    spared: AtomicU8,
    resets: AtomicU64,
    process_ids: ProcessIds,
    questions: Sender<Question>,
    /// Each connection that waits for a survey has a clone.
    askers: Arc<()>,
}

/// Who made a connection?
struct Question {
    /// The caller's and the relay's.
    ports: (u16, u16),
    /// The kernel's table changes while it is read, so one survey can miss a connection.
    surveys_left: u8,
    answer: UnboundedSender<Member>,
}

impl Network {
    pub fn start() -> Arc<Network> {
        let ((questions, asked), process_ids) = (channel(), ProcessIds::default());
        let network = Network {
            cuts: RwLock::default(),
            spared: AtomicU8::new(0),
            resets: AtomicU64::new(0),
            process_ids: process_ids.clone(),
            questions,
            askers: Arc::default(),
        };
        thread::spawn(move || answer_questions(&asked, &process_ids));
        Arc::new(network)
    }

    pub fn register(&self, member: Member, process_id: u32) {
        self.process_ids.lock().insert(member, process_id);
    }

    /// A cut holds the bytes of a caller that is not known yet, and so could hit a bystander.
    pub fn knows_its_callers(&self) -> bool {
        Arc::strong_count(&self.askers) == 1
    }

    /// From whom, to whom.
    pub fn cut(&self, pairs: impl Iterator<Item = (Member, Member)>) {
        self.cuts.write().extend(pairs);
    }

    /// Until they heal, all cuts concern only this service.
    pub fn confine_cuts_to(&self, service: Service) {
        self.spared.store(!(1 << service as u8), Relaxed);
    }

    /// Breaks every connection, losing the next bytes that it carries.
    pub fn reset(&self) {
        self.resets.fetch_add(1, Relaxed);
    }

    pub fn heal(&self) {
        self.cuts.write().clear();
        self.spared.store(0, Relaxed);
    }

    /// Passes connections from `port` on to `callee`, which listens on `target`.
    pub fn relay(self: &Arc<Self>, port: u16, callee: Member, target: u16) -> Result<()> {
        let _entered = RUNTIME.enter();
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(([127, 0, 0, 1], port).into()).context(port)?;
        let (listener, network) = (socket.listen(4096)?, self.clone());
        tokio::spawn(async move {
            loop {
                if let Ok((near, _)) = listener.accept().await {
                    tokio::spawn(network.clone().serve(near, callee, target));
                }
            }
        });
        Ok(())
    }

    async fn serve(
        self: Arc<Self>,
        mut near: TcpStream,
        callee: Member,
        target: u16,
    ) -> Option<()> {
        let mut far = TcpStream::connect(("127.0.0.1", target)).await.ok()?;
        near.set_nodelay(true).and(far.set_nodelay(true)).ok()?;
        let ports = (near.peer_addr().ok()?.port(), near.local_addr().ok()?.port());
        let mut opening = [u8::MAX; SERVICE_OFFSET + 1];
        near.peek(&mut opening).await.ok()?;
        let service = 1u8.checked_shl(opening[SERVICE_OFFSET].into()).unwrap_or(0);
        // Finding the caller is slow. It is done for a connection that lasts, or meets a cut.
        let known = OnceCell::new();
        let caller = || async { *known.get_or_init(|| self.identify(ports)).await };
        let prepare = async {
            sleep(Duration::from_millis(500)).await;
            caller().await;
            std::future::pending().await
        };
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        let there = self.pass_on(from_near, to_far, service, callee, || async {
            Some((caller().await?, callee))
        });
        let back = self.pass_on(from_far, to_near, service, callee, || async {
            Some((callee, caller().await?))
        });
        tokio::select! {
            _ = async { tokio::join!(there, back) } => Some(()),
            never = prepare => never,
        }
    }

    async fn pass_on<Ends: Future<Output = Option<(Member, Member)>>>(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        service: u8,
        callee: Member,
        ends: impl Fn() -> Ends,
    ) {
        let (mut buffer, resets) = (vec![0; 1 << 14], self.resets.load(Relaxed));
        loop {
            let length = from.read(&mut buffer).await.unwrap_or(0);
            while self.has_cut_at(callee)
                && self.spared.load(Relaxed) & service == 0
                && self.is_cut(ends().await)
            {
                sleep(Duration::from_millis(20)).await;
            }
            let is_reset = self.resets.load(Relaxed) != resets;
            if length == 0 || is_reset || to.write_all(&buffer[..length]).await.is_err() {
                return drop(to.shutdown().await);
            }
        }
    }

    async fn identify(&self, ports: (u16, u16)) -> Option<Member> {
        let _asking = self.askers.clone();
        let (answer, mut answered) = unbounded_channel();
        self.questions.send(Question { ports, surveys_left: 3, answer }).ok();
        answered.recv().await
    }

    /// If not, its connections need not wait for a survey, which may take longer than a lease.
    fn has_cut_at(&self, callee: Member) -> bool {
        self.cuts.read().iter().any(|&(from, to)| from == callee || to == callee)
    }

    /// A caller that can't be found has hung up. Every cut holds its last bytes, so that none
    /// leaks.
    fn is_cut(&self, ends: Option<(Member, Member)>) -> bool {
        ends.is_none_or(|ends| self.cuts.read().contains(&ends))
    }
}

/// Answers all waiting questions from one survey, so that it can't fall behind.
fn answer_questions(questions: &Receiver<Question>, process_ids: &ProcessIds) {
    let mut waiting = Vec::new();
    loop {
        if waiting.is_empty() {
            let Ok(question) = questions.recv() else { return };
            waiting.push(question);
        }
        waiting.extend(questions.try_iter());
        let process_ids = process_ids.lock().clone();
        let callers = survey(&process_ids);
        waiting.retain_mut(|question| {
            let caller = callers.get(&question.ports);
            caller.into_iter().for_each(|&caller| _ = question.answer.send(caller));
            question.surveys_left -= 1;
            caller.is_none() && question.surveys_left > 0
        });
    }
}

/// Who made each connection, by its two ports.
fn survey(process_ids: &BTreeMap<Member, u32>) -> BTreeMap<(u16, u16), Member> {
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let mut owners = BTreeMap::new();
    for (&member, id) in process_ids {
        let files = std::fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
        let targets = files.filter_map(|file| file.path().read_link().ok());
        owners.extend(targets.map(|target| (target.display().to_string(), member)));
    }
    let entry = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let owner = *owners.get(&format!("socket:[{}]", fields.get(9)?))?;
        let port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
        Some(((port(fields[1])?, port(fields[2])?), owner))
    };
    table.lines().filter_map(entry).collect()
}
