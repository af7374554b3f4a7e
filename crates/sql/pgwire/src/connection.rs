//! The loop of a connection that has logged in.
//!
//! It handles the messages up to a Sync or a Flush before it writes anything. Until then the client has
//! seen nothing, so a transaction that began in those messages may speculate: if it guessed wrong,
//! the loop takes back its output and replays its input. See `README.md` in `tidepool-session`.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tidepool_base::{Footprint, await_apart, keep_warm};
use tidepool_session::{
    Client, Columns, Control, Failure, Formats, Outcome, Prepared, ReplicationCommand,
    ReplicationOutcome, Script, Session, Status,
};
use tidepool_txn::panics::{contain, contain_future};
use tidepool_txn::{EngineError, Interrupt};
use tidepool_types::{Result, SqlError, SqlState, Value, bail};
use tokio::time::{Sleep, sleep, timeout};

use crate::Server;
use crate::backend::{Output, Signal, lost};
use crate::frontend::{self, Arguments, Message, Sequel, Target};
use crate::holder::Holder;
use crate::server::SHUTTING_DOWN;
use crate::socket::Input;
use crate::turnstile::{EndOfWait, Turnstile, wait_for_turn};

/// A transaction with more input than this stops speculating, rather than have it all kept.
const MAX_REPLAY_BYTES: u64 = 256 << 10;
/// How long a drain waits for an idle connection's next request, which can be answered better than silence.
const LINGER: Duration = Duration::from_millis(250);

pub struct Connection<'a> {
    server: &'a Server,
    session: Session,
    input: Input,
    output: &'a Output,
    pub turnstile: Option<&'a dyn Turnstile>,
    /// Where the session's rerun point lies. It means nothing unless the session can rerun.
    rerun_point: RerunPoint,
    /// What a second run has to do before it reads any input.
    to_replay: Option<RestOfScript>,
    /// The client has asked for the output so far.
    owes_output: bool,
    /// An extended query failed, so all is ignored up to the next Sync.
    is_skipping: bool,
    /// The last thing sent was ReadyForQuery.
    is_ready: bool,
    /// It has run nothing but BEGIN, and had no turn for that. So its next statement needs one.
    lacks_turn: bool,
}

#[derive(Clone, Default)]
struct RerunPoint {
    script: Option<RestOfScript>,
    /// The first input that had not been read.
    input: u64,
    owes_output: bool,
}

/// A simple query, from one of its statements on. Its message can't be read again, since the earlier
/// statements may have changed the encoding, or taken the input behind it.
#[derive(Clone)]
struct RestOfScript {
    script: Rc<Script>,
    first: usize,
}

/// What is left to do for a message once its bytes are no longer needed.
#[allow(clippy::large_enum_variant, reason = "it is never stored, and a box would cost more")]
enum Next {
    Nothing,
    Script(Script),
    Replay(RestOfScript),
    Finish(Outcome),
    Replicate(Box<ReplicationCommand>),
    Flush,
    Sync,
    Terminate,
}

/// Why the connection ends, if the client is to be told.
type Farewell = Option<SqlError>;

impl<'a> Connection<'a> {
    pub fn new(server: &'a Server, session: Session, input: Input, output: &'a Output) -> Self {
        if let Some(confirmation) = output.socket.confirmation.get() {
            confirmation.interrupt.get_or_init(|| session.interrupt().clone());
        }
        Connection {
            server,
            session,
            input,
            output,
            turnstile: None,
            rerun_point: RerunPoint::default(),
            to_replay: None,
            owes_output: false,
            is_skipping: false,
            is_ready: false,
            lacks_turn: false,
        }
    }

    pub async fn serve(mut self: Box<Self>) -> Farewell {
        let outcome = {
            let interrupt = self.session.interrupt().clone();
            let mut running = Box::pin(self.run());
            let governed = poll_fn(|context| {
                let progress =
                    Interrupt::govern(Some(interrupt.clone()), || running.as_mut().poll(context));
                interrupt.grounds.note_pause();
                keep_warm(&*running);
                progress
            });
            contain_future(pin!(governed)).await
        };
        let server = self.server;
        let farewell = outcome.unwrap_or_else(|panic| Some(server.report(panic)));
        let farewell = farewell.map(|cause| self.session.last_word(cause));
        // A panic may have left the session in any state, so closing it may panic too.
        let closed = contain(|| self.close());
        farewell.or(closed.err().map(|panic| server.report(panic)))
    }

    async fn run(&mut self) -> Farewell {
        if let Some(turnstile) = self.turnstile {
            turnstile.note_login(Holder::new(&self.output.socket, &self.session));
        }
        Box::pin(self.session.upgrade_tables()).await;
        self.ready();
        self.output.end_request();
        loop {
            if let Err(farewell) = self.step().await {
                return farewell;
            }
        }
    }

    /// Rolls back the open transaction, and leaves only output that is fit to be sent.
    fn close(self) {
        self.output.retract_unfinished();
        self.session.retract_attempt();
        self.output.socket.confirmation.get().inspect(|it| it.note_rest(&self.session));
    }

    /// Handles one message, or else waits for more.
    async fn step(&mut self) -> Result<(), Farewell> {
        let to_replay = self.to_replay.take();
        let header = if to_replay.is_some() { Some((b'Q', 0)) } else { self.whole_message()? };
        let Some((kind, length)) = header else {
            let kept_bytes = self.input.position() - self.rerun_point.input;
            let keeps_too_much = self.session.can_rerun() && kept_bytes > MAX_REPLAY_BYTES;
            if (self.owes_output || keeps_too_much) && !self.release_output().await? {
                return Ok(());
            }
            return self.receive().await;
        };
        // The rest of a COPY that has failed begins no request, and nor does a Flush.
        let is_stray = self.is_ready
            && matches!((kind, length), (b'd' | b'c' | b'f', _) | (b'H', frontend::HEADER_BYTES));
        if is_stray || self.is_skipping && !matches!(kind, b'S' | b'X') {
            self.input.take(length);
            return Ok(());
        }
        // Drivers take an error that comes before ReadyForQuery for that of the statement before it,
        // which may have committed. That statement was vouched for, and so is any commit at a Sync.
        let only_ends_request = !self.is_ready && matches!(kind, b'S' | b'H');
        if kind != b'X' && !only_ends_request {
            if let Some(turnstile) = self.turnstile
                && self.is_ready
                && (self.session.holds_nothing() || self.lacks_turn && self.is_first_statement())
                && (to_replay.is_some() || !frontend::runs_nothing(self.input.unread()))
            {
                // A BEGIN can't fail, so a client could not give up on one that waited.
                self.lacks_turn = to_replay.is_none() && self.is_lone_begin()
                    || !turnstile.try_enter() && Box::pin(self.queue(turnstile)).await?;
            }
            self.session.patiently(Session::vouch_for_locks).await?;
            if self.is_ready && self.session.status() == Status::Idle {
                self.session.begin_request(self.server.refusal(), self.server.departure());
            }
            self.session.check_time_left()?;
            if self.is_ready && self.session.awaits_notifications() {
                Box::pin(self.catch_up()).await?;
            }
        }
        if kind != b'S' || self.session.awaits_sync() {
            self.offer_rerun_point(to_replay.clone());
        }
        self.is_ready = false;
        self.output.start_statement();
        if matches!(kind, b'Q' | b'P' | b'B' | b'D') {
            self.session.restart_timeout();
        }
        let unread = self.input.unread();
        let sequel = if kind == b'B' { Sequel::of(unread, length) } else { Sequel::Unknown };
        self.session.look_ahead(match sequel {
            Sequel::Run { .. } => frontend::following(&unread[length + sequel.length()..]),
            _ => tidepool_session::Following::Unknown,
        });
        let message = &self.input.take(length + sequel.length())[..length];
        let next = match to_replay {
            Some(rest) => Ok(Next::Replay(rest)),
            None if frontend::is_sync(message) => Ok(Next::Sync),
            None => await_apart!(handle(&mut self.session, self.output, message, sequel)),
        };
        let outcome = match next {
            Ok(Next::Nothing) => Ok(()),
            Ok(Next::Script(script)) => await_apart!(self.run_script(script)),
            Ok(Next::Replay(rest)) => Box::pin(self.run_rest(rest)).await,
            Ok(Next::Finish(outcome)) => {
                await_apart!(self.finish(outcome, self.session.must_commit_now()))
            }
            Ok(Next::Replicate(command)) => Box::pin(self.replicate(*command)).await,
            Ok(Next::Flush) => {
                self.owes_output = true;
                Ok(())
            }
            Ok(Next::Sync) if self.session.awaits_sync() => await_apart!(self.session.sync()),
            Ok(Next::Sync) => Ok(()),
            Ok(Next::Terminate) => {
                return if self.release_output().await? { Err(None) } else { Ok(()) };
            }
            Err(error) => Err(error),
        };
        if let Err(error) = outcome
            && Box::pin(self.fail(error)).await?
        {
            return Ok(());
        }
        if matches!(kind, b'Q' | b'S' | b'F') {
            self.session.come_to_rest();
            if self.session.awaits_notifications() {
                Box::pin(self.session.fetch_notifications()).await;
                pass_on_notifications(&self.session, self.output);
            }
            self.ready();
        }
        // The next request may wait for a lock whose holder waits for this answer.
        if (self.output.is_due() || self.owes_output)
            && self.release_output().await?
            && self.is_ready
        {
            self.output.end_request();
        }
        Ok(())
    }

    fn is_lone_begin(&self) -> bool {
        self.session.control_of(frontend::lone_statement(self.input.unread()))
            == Some(Control::Begin)
    }

    /// Whether the request does the first work of an open transaction that lacks a turn.
    fn is_first_statement(&self) -> bool {
        self.session.status() == Status::InTransaction
            && self.session.control_of(frontend::lone_statement(self.input.unread()))
                != Some(Control::End)
    }

    /// Says whether the request goes on without a turn, only to fail.
    async fn queue(&mut self, turnstile: &dyn Turnstile) -> Result<bool, Farewell> {
        let (interrupt, known) = (self.session.interrupt(), self.input.unread().len());
        let turn = wait_for_turn(turnstile, interrupt, &mut self.input, &self.output.socket);
        let end = self.session.wait_in_queue(turn).await;
        if self.input.unread().len() > known {
            self.session.note_input();
        }
        if end == EndOfWait::HangUp { Err(None) } else { Ok(end == EndOfWait::Interrupt) }
    }

    /// Passes on all that was acknowledged while the session was idle, before it can say UNLISTEN.
    async fn catch_up(&mut self) -> Result<(), Farewell> {
        self.session.fetch_notifications().await;
        loop {
            pass_on_notifications(&self.session, self.output);
            if !self.output.is_full() {
                return Ok(());
            }
            self.release_output().await?;
        }
    }

    fn whole_message(&self) -> Result<Option<(u8, usize)>> {
        let unread = self.input.unread();
        Ok(frontend::header(unread)?.filter(|(_, length)| *length <= unread.len()))
    }

    fn offer_rerun_point(&mut self, script: Option<RestOfScript>) {
        if self.session.rerun_point() {
            let input = self.input.position();
            self.rerun_point = RerunPoint { script, input, owes_output: self.owes_output };
        }
    }

    /// Sends the output, unless it turns out to be wrong and is to be made again. Says which.
    async fn release_output(&mut self) -> Result<bool, Farewell> {
        let verified = loop {
            let error = match self.session.verify().await {
                Ok(verified) => break verified,
                Err(error) => error,
            };
            if Box::pin(self.fail(error)).await? {
                return Ok(false);
            }
        };
        self.owes_output = false;
        self.output.socket.confirmation.get().inspect(|it| it.note_rest(&self.session));
        self.output.confirm().await?;
        // A client that doesn't take its last answer is as idle as one that has.
        let sending = self.output.send_answers(verified);
        let idle_limit = self.session.idle_limit().filter(|_| self.is_ready);
        let sent = match idle_limit.into_iter().chain(self.session.time_left()).min() {
            Some(limit) => Box::pin(timeout(limit, sending)).await.map_err(|_| None)?,
            None => sending.await,
        };
        sent.map(|()| true).map_err(|_| None)
    }

    /// Reports an error, or else goes back to the rerun point and returns true.
    async fn fail(&mut self, error: SqlError) -> Result<bool, Farewell> {
        match self.session.fail(error).await {
            Failure::Rerun => {
                let RerunPoint { script, input, owes_output } = self.rerun_point.clone();
                self.input.rewind(input);
                (self.to_replay, self.owes_output) = (script, owes_output);
                Ok(true)
            }
            // No client expects an error behind a ReadyForQuery, unless it is the last word.
            Failure::Error(error) if self.is_ready => Err(Some(error)),
            Failure::Error(error) => {
                self.output.error(&error);
                (self.is_skipping, self.owes_output) = (true, true);
                Ok(false)
            }
            Failure::Fatal(error) => Err(Some(error)),
        }
    }

    fn ready(&mut self) {
        self.session.report_settings(|name, value| self.output.setting(name, value));
        self.session.show_resting();
        let is_retired = self
            .server
            .departure()
            .is_some_and(|cause| !self.is_skipping && self.session.retire_after_commit(cause));
        self.output.ready(if is_retired { Status::InTransaction } else { self.session.status() });
        if let Some(turnstile) = self.turnstile {
            turnstile.expect_request(self.session.interrupt());
        }
        if let Some(turnstile) = self.turnstile.filter(|_| self.session.status() == Status::Idle) {
            turnstile.leave();
        }
        (self.is_skipping, self.is_ready, self.owes_output) = (false, true, true);
    }

    /// Waits for more input, or for a reason to end the connection.
    async fn receive(&mut self) -> Result<(), Farewell> {
        let can_rerun = self.session.can_rerun();
        self.rerun_point.script.take_if(|_| !can_rerun);
        self.input.make_room(if can_rerun {
            self.rerun_point.input
        } else {
            self.input.position()
        })?;
        self.session.shed_caches();
        let is_outside = self.session.status() == Status::Idle;
        let is_idle = self.is_ready && self.input.unread().is_empty() && is_outside;
        // Half a message is no request yet.
        let limit = self.session.idle_limit().filter(|_| self.is_ready);
        let limit = limit.into_iter().chain(self.session.time_left()).min();
        let mut expiry = pin!(limit.map(tokio::time::sleep));
        let mut linger: Option<(Duration, Pin<Box<Sleep>>)> = None;
        if Footprint::is_kept() {
            self.keep_warm(is_idle);
        }
        let is_dismissed = poll_fn(|context| {
            let is_terminated =
                self.session.interrupt().watch(context.waker()) == Err(EngineError::Terminated);
            if is_terminated {
                let lost = self.session.vouch_for_locks().err();
                return Poll::Ready(Err(lost.or_else(|| Some(EngineError::Terminated.into()))));
            }
            if let Poll::Ready(read) = self.input.poll_fill(&self.output.socket, context) {
                return Poll::Ready(read.map(|()| false).map_err(|_| None));
            }
            if is_idle
                && self.session.awaits_notifications()
                && pass_on_notifications(&self.session, self.output)
            {
                self.owes_output = true;
                return Poll::Ready(Ok(self.server.is_draining()));
            }
            let patience = match self.server.departure() {
                Some(_) if is_idle && self.server.is_draining() => Some(LINGER),
                Some(_) if is_idle => self.session.tested_rest(),
                _ => None,
            };
            if let Some(patience) = patience {
                linger.take_if(|it| it.0 != patience);
                let (_, linger) =
                    linger.get_or_insert_with(|| (patience, Box::pin(sleep(patience))));
                if linger.as_mut().poll(context).is_ready() {
                    return Poll::Ready(Ok(true));
                }
            }
            let expired = expiry.as_mut().as_pin_mut().map(|expiry| expiry.poll(context));
            expired.unwrap_or(Poll::Pending).map(|()| {
                Err(self.session.check_time_left().err().or(Some(idle_too_long(is_outside))))
            })
        })
        .await?;
        if is_dismissed {
            return Err(Some(Box::pin(self.session.refusal_in_advance(SHUTTING_DOWN)).await));
        }
        // A request that was cancelled in the queue has yet to come to the statement that must fail.
        match self.lacks_turn && !self.is_ready {
            true => self.session.note_input(),
            false => self.session.note_arrival(),
        }
        Ok(())
    }

    fn keep_warm(&self, is_idle: bool) {
        if is_idle {
            Footprint::start_afresh();
        }
        keep_warm(self);
        self.session.keep_warm();
        self.input.keep_warm();
        self.output.keep_warm();
    }

    async fn run_script(&mut self, script: Script) -> Result<()> {
        let outcome = match script.len() {
            0 => Outcome::Empty,
            1 => self.session.run(&script, 0).await?,
            _ => {
                let whole = RestOfScript { script: Rc::new(script), first: 0 };
                return await_apart!(self.run_rest(whole));
            }
        };
        self.finish(outcome, true).await
    }

    async fn run_rest(&mut self, RestOfScript { script, first }: RestOfScript) -> Result<()> {
        for statement in first..script.len() {
            self.offer_rerun_point(Some(RestOfScript { script: script.clone(), first: statement }));
            self.output.start_statement();
            let outcome = self.session.run(&script, statement).await?;
            self.finish(outcome, statement + 1 == script.len()).await?;
        }
        Ok(())
    }

    /// The last statement of a simple query commits before it is said to be complete.
    async fn finish(&mut self, mut outcome: Outcome, commits: bool) -> Result<()> {
        if let Outcome::CopyIn { is_binary, columns } = outcome {
            self.output.start_copy_in(is_binary, columns);
            outcome = Box::pin(self.copy_in(commits)).await?;
        }
        let is_sync_next = frontend::is_sync(self.input.unread());
        if !(commits || is_sync_next) {
            self.session.check_unfinished_work()?;
        }
        self.session.end_statement(commits || is_sync_next).await?;
        self.session
            .patiently(Session::vouch)
            .await
            .inspect_err(|_| self.output.retract_statement())?;
        if commits {
            self.session.sync().await?;
        }
        // A BEGIN can't time out, so the wait before it counts for the statement behind it.
        let is_begin = |command: &str| matches!(command, "BEGIN" | "START TRANSACTION");
        if !matches!(&outcome, Outcome::Complete(tag) if is_begin(&tag.command)) {
            self.session.forget_queue();
            self.lacks_turn = false;
        }
        match outcome {
            Outcome::Complete(tag) => self.output.complete(&tag),
            Outcome::Suspended => self.output.signal(Signal::PortalSuspended),
            Outcome::Empty => self.output.signal(Signal::EmptyQuery),
            Outcome::CopyIn { .. } => unreachable!("one COPY does not lead to another"),
        }
        Ok(())
    }

    async fn replicate(&mut self, command: ReplicationCommand) -> Result<()> {
        let (stream, changes) = match self.session.replicate(command).await? {
            ReplicationOutcome::Done(outcome) => return self.finish(outcome, true).await,
            ReplicationOutcome::Streaming(both) => *both,
        };
        self.turnstile.into_iter().for_each(|turnstile| turnstile.leave());
        crate::replication::stream(self.server, &mut self.input, self.output, stream, changes)
            .await?;
        self.output.end_copy_out();
        for (command, rows) in [("COPY", Some(0)), ("START_REPLICATION", None)] {
            self.output.complete(&tidepool_session::Tag { command: command.into(), rows });
        }
        Ok(())
    }

    async fn copy_in(&mut self, commits: bool) -> Result<Outcome> {
        self.output.flush(self.session.verify().await?).await?;
        let mut inflow = crate::congestion::Inflow::default();
        loop {
            let Some((kind, length)) = self.whole_message()? else {
                self.input.make_room(self.input.position())?;
                poll_fn(|context| {
                    self.session.interrupt().watch(context.waker())?;
                    self.input.poll_fill(&self.output.socket, context).map_err(lost)
                })
                .await?;
                self.session.note_input();
                continue;
            };
            let encoding = self.session.context().client_encoding;
            match frontend::decode(&frontend::in_utf8(self.input.take(length), encoding)?)? {
                Message::CopyData(data) => {
                    inflow.note(&self.output.socket, length);
                    self.session.copy_data(data).await?
                }
                Message::CopyDone => {
                    let is_sync_next = frontend::is_sync(self.input.unread());
                    return self.session.copy_done(commits || is_sync_next).await;
                }
                Message::CopyFail(reason) => {
                    bail!(QUERY_CANCELED, "COPY from stdin failed: {reason}")
                }
                // Drivers send these after every Execute, not knowing that it was a COPY.
                Message::Flush | Message::Sync => {}
                _ => bail!(
                    PROTOCOL_VIOLATION,
                    "unexpected message type {kind:#04X} during COPY from stdin"
                ),
            }
        }
    }
}

/// Adds the notifications that have arrived to the output, as many as fit. Says if there were any.
fn pass_on_notifications(session: &Session, output: &Output) -> bool {
    let before = output.unsent_bytes();
    while !output.is_full()
        && let Some(notification) = session.next_notification()
    {
        output.notification(&notification);
    }
    output.unsent_bytes() > before
}

async fn handle(
    session: &mut Session,
    output: &Output,
    message: &[u8],
    sequel: Sequel,
) -> Result<Next> {
    let message = frontend::in_utf8(message, session.context().client_encoding)?;
    let (portal, max_rows) = match frontend::decode(&message)? {
        Message::Query(text) if let Some(command) = session.replication_command(text)? => {
            return Ok(Next::Replicate(command));
        }
        Message::Query(text) => return session.script(text).await.map(Next::Script),
        Message::Parse { name, text, types } => {
            session.parse(name, text, &types).await?;
            output.signal(Signal::ParseComplete);
            return Ok(Next::Nothing);
        }
        Message::Bind { portal, statement, arguments, results } => {
            let prepared = session.prepared(statement).await?;
            let values = read_arguments(session, portal, statement, &prepared, &arguments)?;
            session.bind(portal, prepared, values, results)?;
            if sequel == Sequel::Unknown {
                Box::pin(session.begin_portal(portal)).await?;
            }
            output.signal(Signal::BindComplete);
            let Sequel::Run { is_described, max_rows } = sequel else { return Ok(Next::Nothing) };
            if is_described {
                describe_portal(session, output, portal)?;
            }
            output.start_statement();
            (portal, max_rows)
        }
        Message::Execute { portal, max_rows } => (portal, max_rows),
        other => return Box::pin(handle_rarer(session, output, other)).await,
    };
    await_apart!(session.execute(portal, max_rows)).map(Next::Finish)
}

async fn handle_rarer(
    session: &mut Session,
    output: &Output,
    message: Message<'_>,
) -> Result<Next> {
    match message {
        Message::Describe(Target::Statement, name) => {
            let prepared = session.described(name).await?;
            session.patiently(Session::vouch_for_catalog).await?;
            output.parameter_types(prepared.parameters());
            describe(output, session.columns_of(&prepared), &Formats::Text);
        }
        Message::Describe(Target::Portal, name) => describe_portal(session, output, name)?,
        Message::Close(target, name) => {
            match target {
                Target::Statement => session.close_statement(name).await?,
                Target::Portal => session.close_portal(name).await?,
            }
            output.signal(Signal::CloseComplete);
        }
        Message::Flush => return Ok(Next::Flush),
        // The rest of a COPY that has failed.
        Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_) => {}
        Message::FunctionCall => {
            return Err(SqlError::unsupported("the fast-path function call").about_large_objects());
        }
        Message::Terminate => return Ok(Next::Terminate),
        common => unreachable!("{common:?} has been handled"),
    }
    Ok(Next::Nothing)
}

fn describe_portal(session: &Session, output: &Output, name: &str) -> Result<()> {
    session.describe_portal(name).map(|(columns, formats)| describe(output, columns, formats))
}

fn describe(output: &Output, columns: Option<Columns>, formats: &Formats) {
    match columns {
        Some(columns) => output.describe_rows(&columns, formats),
        None => output.signal(Signal::NoData),
    }
}

fn read_arguments(
    session: &mut Session,
    portal: &str,
    statement: &str,
    prepared: &Prepared,
    arguments: &Arguments<'_>,
) -> Result<Vec<Value>> {
    let (given, required) = (arguments.count, prepared.parameters().len());
    if given != required {
        bail!(
            PROTOCOL_VIOLATION,
            "bind message supplies {given} parameters, \
             but prepared statement \"{statement}\" requires {required}"
        );
    }
    let mut values = session.start_binding();
    for (position, (bytes, of)) in arguments.values().zip(prepared.parameters()).enumerate() {
        let value = match bytes {
            None => Ok(Value::Null),
            Some(bytes) if arguments.formats.is_binary(position) => {
                Value::from_binary(bytes, of, session.context())
            }
            Some(bytes) => Value::parse_sent(bytes, of, session.context()),
        };
        let place = || match portal {
            "" => format!("unnamed portal parameter ${}", position + 1),
            _ => format!("portal \"{portal}\" parameter ${}", position + 1),
        };
        values.push(value.map_err(|error| error.with_context(place()))?);
    }
    Ok(values)
}

fn idle_too_long(is_outside_transaction: bool) -> SqlError {
    let (state, name) = match is_outside_transaction {
        true => (SqlState::IDLE_SESSION_TIMEOUT, "idle-session"),
        false => (SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "idle-in-transaction"),
    };
    SqlError::new(state, format!("terminating connection due to {name} timeout"))
}
