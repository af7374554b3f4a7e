//! The processes of the compute nodes: booting them, feeding them, and carrying out their output.

use std::fmt::Write;
use std::time::Duration;

use tidepool_base::storage::StorageCommand;
use tidepool_base::{Incarnation, Moment, TransactionId, TreeId};
use tidepool_membership::voters;
use tidepool_node::LiveShard;
use tidepool_txn::{EngineError, Reply, Request};

use crate::client::Client;
use crate::faults::MOST_DRIFT;
use crate::full::FullNode;
use crate::history::Brief;
use crate::ideal::{Caller, IdealNode};
use crate::network::{Packet, Place};
use crate::program::{ANY_THREAD, Output, Program};
use crate::shape::Stack;
use crate::sql;
use crate::tasks::Handle;
use crate::time::{Clock, Time, millis};
use crate::world::{Event, Input, World, note};

#[derive(Default)]
pub struct NodeProcess {
    /// `None` while it is down.
    pub program: Option<Box<dyn Program>>,
    pub clock: Clock,
    /// Rises at each boot and crash, which voids the timers set before.
    pub boot: u32,
    pub pauses: u32,
    pub resumed_at: Time,
    /// What came due during a pause.
    pub held: Vec<Event>,
    pub fuse: Option<Fuse>,
    pub is_leaving: bool,
    is_flush_due: bool,
}

/// The node crashes while it sends the last of this many more commands that count.
#[derive(Clone, Copy)]
pub struct Fuse {
    pub commands: usize,
    pub counts: fn(&StorageCommand) -> bool,
}

impl NodeProcess {
    pub fn shards(&self) -> Vec<&LiveShard> {
        self.program.as_ref().map_or(Vec::new(), |program| program.shards())
    }

    /// Its first shard.
    pub fn node(&self) -> Option<&LiveShard> {
        self.shards().first().copied()
    }
}

impl Handle {
    /// Does nothing if the process is running.
    pub fn boot_node(&self, process: usize) {
        let clients = self.with(|world| world.boot_node(process));
        let speaks_sql = self.with(|world| world.shape.sql.is_some());
        if speaks_sql && clients > 0 {
            sql::serve(self, process);
        }
        for _ in 0..clients {
            match speaks_sql {
                true => self.spawn(None, sql::Client::new(self.clone(), process).run()),
                false => self.spawn(Some(process), Client::new(self.clone(), process).run()),
            };
        }
    }
}

impl World {
    /// Returns how many clients to start.
    fn boot_node(&mut self, process: usize) -> usize {
        if self.nodes[process].program.is_some() {
            return 0;
        }
        note!(self, "node{process} boots");
        let (clock, seed) = (self.any_clock(), self.random.bits());
        let program: Box<dyn Program> = match self.shape.stack {
            Stack::Ideal => Box::new(IdealNode::new(&self.shape, process, seed)),
            Stack::Full => Box::new(FullNode::new(&self.shape, process, seed)),
        };
        let node = &mut self.nodes[process];
        (node.program, node.clock, node.boot) = (Some(program), clock, node.boot + 1);
        (node.is_leaving, node.is_flush_due) = (false, false);
        self.schedule(process, Duration::ZERO, Input::Tick);
        self.shape.workload.clients_per_node
    }

    pub fn any_clock(&mut self) -> Clock {
        let reading = Moment::ZERO + self.random.millis(0..=100_000);
        let rate =
            Clock::EXACT - MOST_DRIFT + self.random.below(2 * MOST_DRIFT as usize + 1) as u64;
        Clock::new(self.now(), reading, rate)
    }

    pub fn crash_node(&mut self, process: usize) {
        let Some(program) = &self.nodes[process].program else { return };
        let death = program.death().filter(|_| self.shape.has_watchers);
        note!(self, "node{process} crashes");
        self.count("node crashes", 1);
        self.stop_node(process);
        if let Some(death) = death {
            self.count("deaths announced", 1);
            for store in voters(self.stores.len()) {
                let packet = Packet::Lease(death.announcement());
                self.send(Place::Node(process), Place::Store(store.0.into()), packet);
            }
        }
    }

    fn stop_node(&mut self, process: usize) {
        for metrics in
            Vec::from_iter(self.nodes[process].shards().into_iter().map(LiveShard::metrics))
        {
            self.count("commits with an early timestamp", metrics.early_commits);
            self.count("rows glimpsed", metrics.glimpses);
            self.count("rows followed", metrics.followed_rows);
            self.count("commits forwarded", metrics.forwarded_commits);
            self.count("cascades", metrics.cascades);
            self.count("page transfers", metrics.cache.page_transfers);
            self.count("page copies", metrics.cache.copies_granted);
            self.count("leaves merged", metrics.cache.leaves_merged);
            self.count("page evictions", metrics.cache.evictions);
            self.count("page reads spared", metrics.cache.reads_spared);
            self.count("page splits", metrics.cache.splits);
            self.count("leaves retired", metrics.cache.leaves_retired);
            self.count("detours", metrics.cache.detours);
            self.count("writes replayed", metrics.replayed_writes);
            self.count("locks taken again", metrics.retaken_locks);
        }
        let node = &mut self.nodes[process];
        (node.program, node.boot) = (None, node.boot + 1);
        self.tasks.kill_all_in(process);
        self.disconnect(Place::Node(process));
    }

    pub fn start_leaving(&mut self, process: usize) {
        if self.nodes[process].program.is_some() {
            self.nodes[process].is_leaving = true;
            self.deliver(process, Input::Leave);
        }
    }

    fn schedule(&mut self, process: usize, delay: Duration, input: Input) {
        self.timeline.after(delay, Event::Node { process, boot: self.nodes[process].boot, input });
    }

    pub fn deliver(&mut self, process: usize, input: Input) {
        let node = &mut self.nodes[process];
        if node.program.is_none() {
            return;
        } else if node.pauses > 0 {
            return node.held.push(Event::Node { process, boot: node.boot, input });
        }
        match &input {
            Input::Tick => {
                let interval = millis(4) + self.random.up_to(millis(4));
                self.schedule(process, interval, Input::Tick);
                self.keep_feed(process);
            }
            Input::Flush => node.is_flush_due = false,
            Input::Leave => {
                note!(self, "node{process} is told to leave");
                let now = self.now();
                let leavers = self.nodes[process].shards().into_iter();
                self.history.leaving.extend(leavers.map(|shard| (shard.incarnation(), now)));
            }
            Input::Packet(_, Packet::Peer { from, to, frame }) if self.is_traced => {
                for message in LiveShard::describe_frame(frame) {
                    note!(self, "  {from} -> {to}: {message:.2000}");
                }
            }
            Input::Surrender | Input::PageLost(_) | Input::Packet(..) | Input::Answer(..) => {}
        }
        self.engine(process, |program, now| program.handle(now, input));
        if self.nodes[process].program.as_ref().is_some_and(|program| program.has_left()) {
            note!(self, "node{process} has left");
            self.count("nodes that left", 1);
            self.stop_node(process);
        }
    }

    /// Calls into a process, unless it is down, and carries out what comes of it.
    pub fn engine<T>(
        &mut self,
        process: usize,
        call: impl FnOnce(&mut dyn Program, Moment) -> T,
    ) -> Option<T> {
        let node = &mut self.nodes[process];
        let result = call(node.program.as_deref_mut()?, node.clock.read(self.timeline.now()));
        while let Some(output) = self.nodes[process].program.as_mut()?.poll_output() {
            self.carry_out(process, output);
        }
        let node = &mut self.nodes[process];
        if node.program.as_ref()?.wants_flush() && !std::mem::replace(&mut node.is_flush_due, true)
        {
            let delay = self.random.up_to(self.shape.batching);
            self.schedule(process, delay, Input::Flush);
        }
        Some(result)
    }

    /// [`World::engine`], for the process that the running client is in.
    pub fn own_engine<T>(&mut self, call: impl FnOnce(&mut dyn Program, Moment) -> T) -> Option<T> {
        let task = self.tasks.current;
        self.engine(self.tasks.process_of(task).filter(|_| !self.tasks.has_ended(task))?, call)
    }

    fn carry_out(&mut self, process: usize, output: Output) {
        let here = Place::Node(process);
        match output {
            Output::Send(to, packet) => self.send(here, to, packet),
            Output::ToPeer { from, to, frame } => {
                let (now, receiver) = (self.now(), self.membership.process_of(to));
                for spell in &mut self.history.slow_spells {
                    if spell.process == receiver && spell.time.contains(&now) {
                        spell.frames.push((now, frame.clone()));
                    }
                }
                self.send(here, Place::Node(receiver), Packet::Peer { from, to, frame });
            }
            Output::Ready(tidepool_txn::POST_BELL) => {
                let wakers = self.sql.post_wakers.iter().filter(|it| Place::Node(it.0.0) == here);
                wakers.for_each(|(_, thread)| thread.wake_by_ref());
                self.schedule_woken_tasks();
            }
            Output::Wake(session) => {
                session.wake();
                self.schedule_woken_tasks();
            }
            Output::Ready(id) => {
                if let Some(session) = self.sql.wakers.remove(&id) {
                    session.wake();
                    self.schedule_woken_tasks();
                }
                if let Some(&task) = self.clients.waiting.get(&id) {
                    self.timeline.after(self.random.up_to(self.shape.batching), Event::Wake(task));
                }
            }
            Output::Command(incarnation, command) => {
                note!(
                    self,
                    "  {incarnation} -> stores: {}",
                    crate::history::brief_command(&command)
                );
                self.observe_command(incarnation, &command);
                if let Some(fuse) = &mut self.nodes[process].fuse
                    && (fuse.counts)(&command)
                {
                    fuse.commands = fuse.commands.saturating_sub(1);
                }
                if self.shape.stack == Stack::Ideal {
                    self.send_to_ideal_storage(Caller { process, incarnation }, command);
                }
            }
            Output::Event(incarnation, event) => {
                note!(self, "  stores -> {incarnation}: {}", crate::history::brief_event(&event));
                self.observe_event(incarnation, &event);
            }
            Output::Renew(renewal) => self.send_renewal(renewal),
        }
        if self.nodes[process]
            .fuse
            .take_if(|fuse| fuse.commands == 0 && self.random.percent(30))
            .is_some()
        {
            self.crash_node(process);
        }
    }

    pub fn submit(&mut self, id: TransactionId, request: Request) {
        self.clients.waiting.insert(id, self.tasks.current);
        self.own_engine(|engine, now| engine.submit(now, id, request));
    }

    pub fn take_reply(&mut self, id: TransactionId) -> Option<Result<Reply, EngineError>> {
        let reply = self.own_engine(|engine, now| engine.take_reply(now, id))??;
        self.clients.waiting.remove(&id);
        if let Ok(reply) = &reply {
            self.judge(self.check_reply(id, reply));
        }
        Some(reply)
    }

    pub fn drop_tree(&mut self, tree: TreeId) {
        self.history.dropped_trees.insert(tree, self.now());
        self.own_engine(|engine, _| engine.drop_tree(ANY_THREAD, tree));
    }

    pub fn incarnation_in(&self, process: usize) -> Option<Incarnation> {
        self.nodes[process].node().map(LiveShard::incarnation)
    }

    fn nodes_where(&self, test: impl Fn(&NodeProcess) -> bool) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&process| test(&self.nodes[process])).collect()
    }

    pub fn running_nodes(&self) -> Vec<usize> {
        self.nodes_where(|node| node.program.is_some())
    }

    pub fn down_nodes(&self) -> Vec<usize> {
        self.nodes_where(|node| node.program.is_none())
    }

    pub fn staying_nodes(&self) -> Vec<usize> {
        self.nodes_where(|node| node.program.is_some() && !node.is_leaving)
    }

    pub fn serving_nodes(&mut self) -> Vec<usize> {
        self.staying_nodes()
            .into_iter()
            .filter(|&process| self.waiting_for(process).is_none())
            .collect()
    }

    /// The process of the member that serves timestamps.
    pub fn oldest_node(&self) -> Option<usize> {
        let oldest = self.membership.view.members.iter().find(|member| member.is_staying())?;
        Some(self.membership.process_of(oldest.incarnation))
    }

    pub fn waiting_for(&mut self, process: usize) -> Option<String> {
        let node = &mut self.nodes[process];
        let now = node.clock.read(self.timeline.now());
        node.program.as_mut().map_or(Some("down".to_owned()), |program| program.waiting_for(now))
    }

    /// Those that were told to leave must have left, and all others must have committed.
    pub fn why_no_progress(&mut self, since: Time) -> Option<String> {
        let is_late = |process: &usize| {
            self.nodes[*process].is_leaving
                || self.clients.last_commit.get(process).is_none_or(|&time| time < since)
        };
        self.running_nodes()
            .into_iter()
            .find(is_late)
            .map(|process| format!("node{process} is stuck"))
    }

    pub fn why_clients_remain(&mut self) -> Option<String> {
        if !self.sql.clients.is_empty() {
            let lines =
                self.sql.clients.iter().map(|(number, it)| format!("\n    {number} of {it}"));
            return Some(format!("clients remain{}", lines.collect::<String>()));
        }
        self.tasks.any_in_a_process().then(|| {
            let attempts = self.history.transactions.iter().rev();
            let waiting = attempts.filter(|attempt| {
                self.clients
                    .waiting
                    .get(&attempt.id)
                    .is_some_and(|&task| !self.tasks.has_ended(task))
            });
            let calls = waiting.filter_map(|attempt| Some((attempt.id, attempt.calls.last()?)));
            let lines = calls.map(|(id, call)| {
                format!("\n    {id} since {:.6?}: {}", call.asked, Brief(&call.request))
            });
            format!("clients remain{}", lines.collect::<String>())
        })
    }

    pub fn describe_nodes(&mut self) -> String {
        let mut text = format!("\n    the view is {}", self.membership);
        for process in self.running_nodes() {
            let state = self.waiting_for(process).unwrap_or("serving".to_owned());
            let shards = self.nodes[process].shards().into_iter();
            let node =
                Vec::from_iter(shards.map(|it| (it.incarnation(), it.view().epoch, it.waits())));
            write!(text, "\n    node{process} is {}: {state}", Brief(node))
                .expect("it is a string");
        }
        text + &self.describe_stores()
    }
}
