//! The messages that we send, encoded straight into one buffer.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tidepool_base::keep_warm;
use tidepool_query::{OutputColumn, Pending};
use tidepool_session::{
    Client, Formats, Keepalive, NodeSessions, STALE_PLAN, Severity, Status, Tag, Verified,
    after_commit,
};
use tidepool_txn::{EngineError, Interrupt};
use tidepool_types::{Context, Encoding, Result, SqlError, Type, Value, sql_error};

use crate::confirmation::withdrawal;
use crate::socket::{KEPT_BUFFER_BYTES, Socket};

/// A result is sent on, and its statement waits for the client, whenever this much has gathered.
const FULL_BYTES: usize = 64 << 10;
/// How long a client may take nothing of a large answer, while its node is over its limit of memory.
const PATIENCE_IN_A_SHORTAGE: Duration = Duration::from_millis(500);

/// Messages without a body, by their type byte.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Signal {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    EmptyQuery = b'I',
    NoData = b'n',
    PortalSuspended = b's',
}

#[derive(Clone, Copy)]
#[repr(u32)]
pub enum Authentication {
    Done = 0,
    Cleartext = 3,
    Mechanisms = 10,
    Challenge = 11,
    Proof = 12,
}

pub struct Output {
    pub socket: Socket,
    buffer: RefCell<Vec<u8>>,
    /// Where the unsent output of the running statement begins.
    statement_start: Cell<usize>,
    /// What was being sent when an interrupt came. It may begin within a message, and goes first.
    backlog: Cell<Vec<u8>>,
    /// How much of the buffer has been confirmed.
    confirmed_bytes: Cell<usize>,
    has_notice: Cell<bool>,
    /// The request that is being answered has done something that no rollback undoes.
    has_committed: Cell<bool>,
    encoding: Cell<Encoding>,
    keepalive: Cell<Keepalive>,
    node: Arc<NodeSessions>,
}

impl Output {
    pub fn new(socket: Socket, node: Arc<NodeSessions>) -> Output {
        let (buffer, statement_start, backlog, has_notice, encoding, keepalive) =
            Default::default();
        let has_committed = Cell::new(false);
        Output {
            socket,
            buffer,
            statement_start,
            backlog,
            confirmed_bytes: Cell::new(0),
            has_notice,
            has_committed,
            encoding,
            keepalive,
            node,
        }
    }

    pub fn keepalive(&self) -> Keepalive {
        self.keepalive.get()
    }

    pub fn start_statement(&self) {
        self.statement_start.set(self.unsent_bytes());
        self.socket.confirmation.get().inspect(|it| it.note_work());
    }

    pub fn keep_warm(&self) {
        keep_warm(self);
        self.socket.keep_warm();
        let buffer = self.buffer.borrow();
        tidepool_base::keep_room_warm(buffer.as_ptr(), buffer.capacity());
    }

    /// Takes back a message that a panic cut short. Its length was never filled in.
    pub fn retract_unfinished(&self) {
        let buffer = &mut *self.buffer.borrow_mut();
        let mut end = 0;
        while let Some(&length) = buffer.get(end + 1..).and_then(<[u8]>::first_chunk)
            && length != [0; 4]
        {
            end += 1 + u32::from_be_bytes(length) as usize;
        }
        buffer.truncate(end);
    }

    pub fn is_full(&self) -> bool {
        self.unsent_bytes() >= FULL_BYTES
    }

    /// Before there is a session.
    pub async fn send_challenge(&self) -> Result<()> {
        self.send_unless(|_| true).await
    }

    /// Between statements, where there is nothing to cancel.
    pub async fn send_answers(&self, _: Verified) -> Result<()> {
        self.send_unless(|reason| reason == EngineError::Terminated).await?;
        self.socket.confirmation.get().inspect(|it| it.note_answered());
        Ok(())
    }

    /// Sends whole messages, after all that is unsent. If this future is dropped, the rest goes with the next output.
    pub async fn send_frames(&self, frames: Vec<u8>) -> Result<()> {
        struct Rest<'a>(&'a Output, &'a [u8]);
        impl Drop for Rest<'_> {
            fn drop(&mut self) {
                self.0.backlog.set(self.1.to_vec());
            }
        }
        match &mut *self.buffer.borrow_mut() {
            buffer if buffer.is_empty() => *buffer = frames,
            buffer => buffer.extend(frames),
        }
        // Unlike a query's rows, these tell how far the cluster has come.
        self.start_statement();
        let all = self.take_unsent().await?;
        let mut rest = Rest(self, &all);
        self.write(&mut rest.1, |_| true).await
    }

    async fn send_unless(&self, stops: fn(EngineError) -> bool) -> Result<()> {
        let mut buffer = self.take_unsent().await?;
        let mut rest = &buffer[..];
        let sent = match buffer.len() > 4 * FULL_BYTES {
            true => Box::pin(self.write_much(&mut rest, stops)).await,
            false => self.write(&mut rest, stops).await,
        };
        sent.inspect_err(|_| self.backlog.set(rest.to_vec()))?;
        // Keep a large buffer only while a result streams through it.
        let is_streaming = (FULL_BYTES..4 * FULL_BYTES).contains(&buffer.len());
        buffer.clear();
        if is_streaming || buffer.capacity() <= KEPT_BUFFER_BYTES {
            self.buffer.replace(buffer);
        }
        Ok(())
    }

    /// Leaves in `rest` what the socket has not taken.
    async fn write(&self, rest: &mut &[u8], stops: fn(EngineError) -> bool) -> Result<()> {
        crate::congestion::note_write(&self.socket, rest.len());
        let writing = poll_fn(|context| match self.socket.poll_write_all(context, rest) {
            Poll::Ready(written) => Poll::Ready(written.map_err(lost)),
            Poll::Pending => match Interrupt::watch_current(context.waker()) {
                Err(reason) if stops(reason) => Poll::Ready(Err(reason.into())),
                _ => Poll::Pending,
            },
        });
        writing.await
    }

    /// Half a message can't be taken back, so only the connection's end frees what a client leaves unread.
    async fn write_much(&self, rest: &mut &[u8], stops: fn(EngineError) -> bool) -> Result<()> {
        let kept_bytes = rest.len();
        loop {
            let before = rest.len();
            let writing = tokio::time::timeout(PATIENCE_IN_A_SHORTAGE, self.write(rest, stops));
            if let Ok(outcome) = writing.await {
                return outcome;
            }
            let shortage = self.node.shortage().filter(|it| it.is_severe);
            if rest.len() == before && shortage.is_some_and(|it| kept_bytes > it.share_bytes) {
                tracing::warn!(kib = kept_bytes >> 10, "ending a session that reads no answers");
                return Err(lost(std::io::ErrorKind::OutOfMemory.into()));
            }
        }
    }

    /// Waits until what is unsent may go. If it fails, that is dropped, and the connection must end.
    pub async fn confirm(&self) -> Result<()> {
        let Some(confirmation) = self.socket.confirmation.get() else { return Ok(()) };
        if self.confirmed_bytes.get() == self.unsent_bytes() {
            return Ok(());
        }
        let proof = confirmation.proof_for(&self.buffer.borrow());
        if let Some(proof) = proof
            && let Err(cause) = confirmation.wait(proof).await
        {
            self.statement_start.set(0);
            self.confirmed_bytes.set(0);
            return Err(withdrawal(&self.buffer.take(), cause));
        }
        self.confirmed_bytes.set(self.unsent_bytes());
        Ok(())
    }

    /// The one way to the socket.
    async fn take_unsent(&self) -> Result<Vec<u8>> {
        self.confirm().await?;
        self.statement_start.set(0);
        self.confirmed_bytes.set(0);
        self.has_notice.set(false);
        let (backlog, buffer) = (self.backlog.take(), self.buffer.take());
        Ok(if backlog.is_empty() { buffer } else { [backlog, buffer].concat() })
    }

    /// Says why the connection ends, after all that is unsent, and closes it.
    pub async fn close_with(&self, error: &SqlError) {
        self.report_error("FATAL", error);
        let mut last_words = self.take_unsent().await;
        if let Err(withdrawal) = &last_words {
            self.report_error("FATAL", withdrawal);
            last_words = self.take_unsent().await;
        }
        self.socket.close_with(&last_words.unwrap_or_default()).await;
    }

    fn message<T>(&self, kind: u8, body: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let buffer = &mut *self.buffer.borrow_mut();
        buffer.push(kind);
        with_length(buffer, 4, body)
    }

    /// A zero byte inside would end the string early, and let the rest pose as other fields.
    fn put_string(&self, body: &mut Vec<u8>, text: &str) {
        let encoded = self.encoding.get().encode_or_escape(text);
        match encoded.iter().all(|&byte| byte != 0) {
            true => body.extend_from_slice(&encoded),
            false => body.extend(encoded.iter().filter(|&&byte| byte != 0)),
        }
        body.push(0);
    }

    pub fn signal(&self, signal: Signal) {
        self.buffer.borrow_mut().extend_from_slice(&[signal as u8, 0, 0, 0, 4]);
    }

    pub fn authentication(&self, step: Authentication, data: &[u8]) {
        self.message(b'R', |body| {
            body.extend_from_slice(&(step as u32).to_be_bytes());
            body.extend_from_slice(data);
        });
    }

    /// Tells a newer client which version we speak, and that it is without these options.
    pub fn negotiate_version(&self, version: u32, unknown_options: &[&str]) {
        self.message(b'v', |body| {
            body.extend_from_slice(&version.to_be_bytes());
            body.extend_from_slice(&(unknown_options.len() as u32).to_be_bytes());
            unknown_options.iter().for_each(|option| self.put_string(body, option));
        });
    }

    pub fn cancel_key(&self, process_id: i32, secret: &[u8]) {
        self.message(b'K', |body| body.extend(process_id.to_be_bytes().iter().chain(secret)));
    }

    pub fn setting(&self, name: &str, value: &str) {
        self.message(b'S', |body| {
            [name, value].iter().for_each(|text| self.put_string(body, text))
        });
    }

    pub fn notification(&self, notification: &tidepool_session::Notification) {
        self.message(b'A', |body| {
            body.extend_from_slice(&notification.process_id.to_be_bytes());
            self.put_string(body, &notification.channel);
            self.put_string(body, &notification.payload);
        });
    }

    pub fn ready(&self, status: Status) {
        let letter = match status {
            Status::Idle => b'I',
            Status::InTransaction => b'T',
            Status::Failed => b'E',
        };
        self.buffer.borrow_mut().extend_from_slice(&[b'Z', 0, 0, 0, 5, letter]);
    }

    pub fn parameter_types(&self, types: &[Type]) {
        self.message(b't', |body| {
            put_count(body, types.len());
            types.iter().for_each(|each| body.extend_from_slice(&each.oid().to_be_bytes()));
        });
    }

    pub fn complete(&self, tag: &Tag) {
        self.message(b'C', |body| {
            body.extend_from_slice(tag.command.as_bytes());
            if let Some(rows) = tag.rows {
                // Where PostgreSQL once gave the new row's oid.
                body.extend_from_slice(if tag.command == "INSERT" { b" 0 " } else { b" " });
                body.extend_from_slice(itoa::Buffer::new().format(rows).as_bytes());
            }
            body.push(0);
        });
    }

    pub fn start_copy_in(&self, is_binary: bool, columns: usize) {
        self.start_copy(b'G', is_binary, columns);
    }

    pub fn start_copy_both(&self) {
        self.start_copy(b'W', false, 0);
    }

    fn start_copy(&self, kind: u8, is_binary: bool, columns: usize) {
        self.message(kind, |body| {
            body.push(is_binary.into());
            put_count(body, columns);
            (0..columns).for_each(|_| put_count(body, is_binary.into()));
        });
    }

    pub fn error(&self, error: &SqlError) {
        self.report_error("ERROR", error);
    }

    /// Call this once a ReadyForQuery has been sent. Until then it may be taken back, and the request go on.
    pub fn end_request(&self) {
        self.has_committed.set(false);
    }

    /// **Invariant.** No error that says to retry ends a request that has committed. Every error is written here.
    fn report_error(&self, severity: &str, error: &SqlError) {
        let qualified = self.has_committed.get().then(|| after_commit(error)).flatten();
        self.report(b'E', severity, qualified.as_ref().unwrap_or(error));
    }

    fn report(&self, kind: u8, severity: &str, report: &SqlError) {
        let position = report.position.map(|position| (position + 1).to_string());
        // Drivers prepare a stale statement again if the error names this function of PostgreSQL's.
        let routine = (report.message == STALE_PLAN).then_some("RevalidateCachedQuery");
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(report.state.as_str())),
            (b'M', Some(&report.message)),
            (b'D', report.detail.as_deref()),
            (b'H', report.hint.as_deref()),
            (b'P', position.as_deref()),
            (b'W', report.context.as_deref()),
            (b's', report.schema.as_deref()),
            (b't', report.table.as_deref()),
            (b'c', report.column.as_deref()),
            (b'n', report.constraint.as_deref()),
            (b'R', routine),
        ];
        self.message(kind, |body| {
            for (code, text) in fields {
                if let Some(text) = text {
                    body.push(code);
                    self.put_string(body, text);
                }
            }
            body.push(0);
        });
    }
}

impl Client for Output {
    fn configure(&self, encoding: Encoding, keepalive: Keepalive) {
        self.encoding.set(encoding);
        if self.keepalive.replace(keepalive) != keepalive
            && let Some(stream) = self.socket.tcp()
        {
            _ = crate::keepalive::configure(&stream, keepalive);
        }
    }

    fn note_commit(&self) {
        self.has_committed.set(true);
    }

    fn has_committed(&self) -> bool {
        self.has_committed.get()
    }

    fn describe_rows(&self, columns: &[OutputColumn], formats: &Formats) {
        self.message(b'T', |body| {
            put_count(body, columns.len());
            for (position, column) in columns.iter().enumerate() {
                let (table, number) = column.origin.map_or((0, 0), |(id, at)| (id.0, at + 1));
                self.put_string(body, &column.name);
                let (of, mut fields) = (&column.data_type, [0; 18]);
                fields[..4].copy_from_slice(&table.to_be_bytes());
                fields[4..6].copy_from_slice(&number.to_be_bytes());
                fields[6..10].copy_from_slice(&of.oid().to_be_bytes());
                fields[10..12].copy_from_slice(&of.length().to_be_bytes());
                fields[12..16].copy_from_slice(&of.typmod().0.to_be_bytes());
                fields[17] = formats.is_binary(position).into();
                body.extend_from_slice(&fields);
            }
        });
    }

    fn row(
        &self,
        values: &[Value],
        columns: &[OutputColumn],
        formats: &Formats,
        context: &Context,
    ) -> Result<()> {
        let (start, encoding) = (self.unsent_bytes(), context.client_encoding);
        let written = self.message(b'D', |body| {
            put_count(body, columns.len());
            for (position, (value, column)) in values.iter().zip(columns).enumerate() {
                if value.is_null() {
                    body.extend_from_slice(&(-1_i32).to_be_bytes());
                } else if formats.is_binary(position) {
                    with_length(body, 0, |field| {
                        value.write_binary(&column.data_type, encoding, field)
                    })?;
                } else {
                    with_length(body, 0, |field| {
                        let start = field.len();
                        value.write_text(field, context);
                        encoding.encode_from(start, field)
                    })?;
                }
                Value::check_row_size(body.len() - start)?;
            }
            Ok(())
        });
        written.inspect_err(|_| self.retract_to(start))
    }

    fn notice(&self, severity: Severity, notice: &SqlError) {
        self.report(b'N', severity.label(), notice);
        self.has_notice.set(true);
    }

    fn start_copy_out(&self, is_binary: bool, columns: usize) {
        self.start_copy(b'H', is_binary, columns);
    }

    fn copy_data(&self, data: &[u8]) {
        self.message(b'd', |body| body.extend_from_slice(data));
    }

    fn end_copy_out(&self) {
        self.message(b'c', |_| ());
    }

    fn is_due(&self) -> bool {
        self.is_full() || self.has_notice.get()
    }

    fn retract_statement(&self) {
        self.buffer.borrow_mut().truncate(self.statement_start.get());
    }

    fn unsent_bytes(&self) -> usize {
        self.buffer.borrow().len()
    }

    fn retract_to(&self, bytes: usize) {
        let mut buffer = self.buffer.borrow_mut();
        assert!(bytes <= buffer.len(), "what was sent cannot be taken back");
        buffer.truncate(bytes);
    }

    /// Within a statement, which any interrupt stops.
    fn flush(&self, _: Verified) -> Pending<'_, ()> {
        Box::pin(self.send_unless(|_| true))
    }
}

pub fn lost(cause: std::io::Error) -> SqlError {
    let mut error = sql_error!(CONNECTION_FAILURE, "connection to client lost: {cause}");
    error.engine = Some(EngineError::Terminated);
    error
}

/// Writes `body`, after its length plus `extra`.
fn with_length<T>(buffer: &mut Vec<u8>, extra: usize, body: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    buffer.extend_from_slice(&[0; 4]);
    let start = buffer.len();
    let result = body(buffer);
    let length = (buffer.len() - start + extra) as u32;
    buffer[start - 4..start].copy_from_slice(&length.to_be_bytes());
    result
}

fn put_count(body: &mut Vec<u8>, count: usize) {
    body.extend_from_slice(&(count as u16).to_be_bytes());
}
