//! A relay in front of every process, which can hold back the bytes from any process to any other.
//!
//! A cut is silent, and what it held back arrives when it heals, as with TCP over a real one.
//! The kernel's socket tables say which process made a connection, so no protocol is parsed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};

use crate::cluster::Member;

type ProcessIds = Arc<Mutex<BTreeMap<Member, u32>>>;

pub struct Network {
    /// From whom, to whom.
    cuts: RwLock<BTreeSet<(Member, Member)>>,
    process_ids: ProcessIds,
    questions: Sender<Question>,
}

/// Who made a connection?
struct Question {
    /// The caller's and the relay's.
    ports: (u16, u16),
    /// The kernel's table changes while it is read, so one survey can miss a connection.
    surveys_left: u8,
    answer: Sender<Member>,
}

impl Network {
    pub fn start() -> Arc<Network> {
        let ((questions, asked), process_ids) = (channel(), ProcessIds::default());
        let network =
            Network { cuts: RwLock::default(), process_ids: process_ids.clone(), questions };
        thread::spawn(move || answer_questions(&asked, &process_ids));
        Arc::new(network)
    }

    pub fn register(&self, member: Member, process_id: u32) {
        self.process_ids.lock().insert(member, process_id);
    }

    pub fn cut(&self, from: &[Member], to: &[Member]) {
        let pairs = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
        self.cuts.write().extend(pairs.filter(|(from, to)| from != to));
    }

    pub fn cut_both_ways(&self, one: &[Member], other: &[Member]) {
        self.cut(one, other);
        self.cut(other, one);
    }

    pub fn heal(&self) {
        self.cuts.write().clear();
    }

    /// Passes connections from `port` on to `callee`, which listens on `target`.
    pub fn relay(self: &Arc<Self>, port: u16, callee: Member, target: u16) -> Result<()> {
        let listener = TcpListener::bind(("127.0.0.1", port)).context(port)?;
        let network = self.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let network = network.clone();
                thread::spawn(move || network.serve(near, callee, target));
            }
        });
        Ok(())
    }

    fn serve(&self, near: TcpStream, callee: Member, target: u16) -> Option<()> {
        let far = TcpStream::connect(("127.0.0.1", target)).ok()?;
        let ports = (near.peer_addr().ok()?.port(), near.local_addr().ok()?.port());
        let (answer, answered) = channel();
        self.questions.send(Question { ports, surveys_left: 3, answer }).ok()?;
        // Finding the caller is slow, so the bytes wait for it only while something is cut.
        let caller = LazyLock::new(move || answered.recv().unwrap_or(Member::Operator));
        thread::scope(|threads| {
            threads.spawn(|| self.pass_on(&near, &far, || (*caller, callee)));
            self.pass_on(&far, &near, || (callee, *caller));
        });
        Some(())
    }

    fn pass_on(
        &self,
        mut from: &TcpStream,
        mut to: &TcpStream,
        ends: impl Fn() -> (Member, Member),
    ) {
        to.set_nodelay(true).ok();
        let mut buffer = vec![0; 1 << 16];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            while !self.cuts.read().is_empty() && self.is_cut(ends()) {
                thread::sleep(Duration::from_millis(20));
            }
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                to.shutdown(Shutdown::Both).ok();
                return;
            }
        }
    }

    fn is_cut(&self, ends: (Member, Member)) -> bool {
        self.cuts.read().contains(&ends)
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
