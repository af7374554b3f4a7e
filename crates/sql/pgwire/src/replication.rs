//! Streaming a slot: the replication protocol's exchange after START_REPLICATION.

use std::cell::Cell;
use std::future::poll_fn;
use std::time::Duration;

use tidepool_session::{Reader as Changes, Stream};
use tidepool_txn::{EngineError, Interrupt};
use tidepool_types::{Result, bail};
use tokio::time::{Instant, sleep};

use crate::Server;
use crate::backend::{Output, lost};
use crate::frontend::{self, Reader};
use crate::socket::Input;

/// How often it looks for more, once it has sent all.
const POLL: Duration = Duration::from_millis(20);
const SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// Clients give up on a server that is silent for a minute.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

struct Exchange<'a> {
    stream: &'a Stream,
    output: &'a Output,
    heard: Cell<Instant>,
    owes_keepalive: Cell<bool>,
}

/// Returns when the client has ended the stream.
pub async fn stream(
    server: &Server,
    input: &mut Input,
    output: &Output,
    stream: Stream,
    mut changes: Changes,
) -> Result<()> {
    output.start_copy_both();
    let exchange = Exchange {
        stream: &stream,
        output,
        heard: Instant::now().into(),
        owes_keepalive: true.into(),
    };
    let outcome = tokio::select! {
        outcome = exchange.listen(input) => outcome,
        outcome = exchange.send(&mut changes) => outcome,
        outcome = exchange.supervise(server) => outcome,
    };
    let saved = stream.finish().await;
    outcome.and(saved)
}

impl Exchange<'_> {
    async fn send(&self, changes: &mut Changes) -> Result<()> {
        let (mut announced, mut announced_at) = (0, Instant::now());
        loop {
            let messages = changes.next().await?;
            let is_at_end = messages.is_none();
            let mut frames = messages.map(|it| it.into_frames()).unwrap_or_default();
            self.stream.note_sent(changes, is_at_end);

            // A client confirms what has been passed over only when it is told how far that goes.
            let (position, time) = self.stream.standing();
            let patience =
                self.stream.timeout.map_or(LONGEST_SILENCE, |it| LONGEST_SILENCE.min(it / 4));
            if self.owes_keepalive.take()
                || frames.is_empty() && position > announced
                || announced_at.elapsed() > patience
            {
                frames.extend(b"d\0\0\0\x16k");
                frames.extend([position, time as u64].map(u64::to_be_bytes).as_flattened());
                frames.push((self.heard.get().elapsed() > patience).into());
                (announced, announced_at) = (position, Instant::now());
            }
            self.output.send_frames(frames).await?;
            if is_at_end {
                sleep(POLL).await;
            }
        }
    }

    async fn listen(&self, input: &mut Input) -> Result<()> {
        loop {
            let unread = input.unread();
            let Some((kind, length)) = frontend::header(unread)?.filter(|it| it.1 <= unread.len())
            else {
                input.make_room(input.position())?;
                poll_fn(|context| {
                    Interrupt::watch_current(context.waker())?;
                    input.poll_fill(&self.output.socket, context).map_err(lost)
                })
                .await?;
                continue;
            };
            self.heard.set(Instant::now());
            match kind {
                b'X' => return Ok(()),
                b'c' => return Ok(_ = input.take(length)),
                b'd' => self.take_reply(Reader(&input.take(length)[5..]))?,
                b'H' | b'S' => _ = input.take(length),
                _ => bail!(
                    PROTOCOL_VIOLATION,
                    "invalid standby message type \"{}\"",
                    kind.escape_ascii()
                ),
            }
        }
    }

    fn take_reply(&self, mut body: Reader<'_>) -> Result<()> {
        match body.array()? {
            [b'r'] => {
                let mut position = || body.array().map(u64::from_be_bytes);
                self.stream.note_reply([position()?, position()?, position()?]);
                let [.., wants_answer] = body.array::<9>()?;
                self.owes_keepalive.set(self.owes_keepalive.get() || wants_answer != 0);
            }
            // A physical standby's oldest snapshot.
            [b'h'] => {}
            [other] => {
                bail!(PROTOCOL_VIOLATION, "unexpected message type \"{}\"", other.escape_ascii())
            }
        }
        Ok(())
    }

    async fn supervise(&self, server: &Server) -> Result<()> {
        loop {
            self.stream.save().await?;
            if server.is_draining() {
                return Err(EngineError::Terminated.into());
            } else if self.stream.timeout.is_some_and(|limit| self.heard.get().elapsed() > limit) {
                let mut error = tidepool_types::SqlError::from(EngineError::Terminated);
                "terminating walsender process due to replication timeout"
                    .clone_into(&mut error.message);
                return Err(error);
            }
            sleep(SAVE_INTERVAL).await;
        }
    }
}
