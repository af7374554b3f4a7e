//! A client's socket, with or without TLS, and the buffer of what it has sent.

use std::cell::{OnceCell, RefCell};
use std::future::poll_fn;
use std::io::{self, Read, Write};
use std::pin::Pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustls::{ServerConfig, ServerConnection};
use tidepool_base::keep_warm;
use tidepool_types::{SqlError, sql_error};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use crate::confirmation::Confirmation;

/// What an idle connection keeps for each direction. Buffers grow when they must, and shrink back.
pub const IDLE_BUFFER_BYTES: usize = 2 << 10;
/// Buffers up to this size are worth keeping, since a client that needed one tends to again.
pub const KEPT_BUFFER_BYTES: usize = 16 << 10;
const TLS_RECORD_BYTES: usize = 16 << 10;

/// A client's TCP connection, or a pipe to a client in this process.
pub type Stream = Either<TcpStream, DuplexStream>;

/// Shared by the connection, which reads, and by its statements, which stream results.
pub struct Socket {
    /// Another thread may hang up: see [`crate::Holder`].
    stream: Arc<Mutex<Stream>>,
    tls: RefCell<Option<Box<ServerConnection>>>,
    /// From when a thread that runs SQL has it.
    pub confirmation: OnceCell<Confirmation>,
}

pub struct DetachedSocket(TcpStream, Option<Box<ServerConnection>>);

impl DetachedSocket {
    /// Waits until the client has hung up, and reads nothing.
    pub async fn closed(&self) -> io::Result<()> {
        // The socket is not registered for urgent data, so only its end meets this interest.
        self.0.ready(Interest::PRIORITY).await.map(drop)
    }

    /// Moves it to this thread's event loop.
    pub fn attach(self) -> io::Result<Socket> {
        let stream = Stream::Left(TcpStream::from_std(self.0.into_std()?)?);
        Ok(Socket { tls: RefCell::new(self.1), ..Socket::new(stream) })
    }
}

impl Socket {
    pub fn new(stream: Stream) -> Socket {
        Socket {
            stream: Arc::new(Mutex::new(stream)),
            tls: RefCell::new(None),
            confirmation: OnceCell::new(),
        }
    }

    /// Makes it fit to go to another thread.
    pub fn detach(self) -> io::Result<DetachedSocket> {
        match Arc::into_inner(self.stream).expect("it is shared only after the login").into_inner()
        {
            Either::Left(stream) => Ok(DetachedSocket(stream, self.tls.into_inner())),
            Either::Right(_) => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    pub fn share(&self) -> Weak<Mutex<Stream>> {
        Arc::downgrade(&self.stream)
    }

    pub fn keep_warm(&self) {
        keep_warm(&*self.stream);
        if let Some(tls) = self.tls.borrow().as_deref() {
            keep_warm::<ServerConnection>(tls);
        }
    }

    /// `None` for a client within this process.
    pub fn tcp(&self) -> Option<MappedMutexGuard<'_, TcpStream>> {
        let tcp = MutexGuard::try_map(self.stream.lock(), |stream| match stream {
            Either::Left(stream) => Some(stream),
            Either::Right(_) => None,
        });
        tcp.ok()
    }

    /// The next byte on the wire, which stays there.
    pub async fn peek(&self) -> io::Result<Option<u8>> {
        poll_fn(|context| {
            let mut space = [0];
            let mut space = ReadBuf::new(&mut space);
            if let Some(stream) = self.tcp() {
                ready!(stream.poll_peek(context, &mut space))?;
            }
            Poll::Ready(Ok(space.filled().first().copied()))
        })
        .await
    }

    /// Whether the handshake has named PostgreSQL's protocol, which is the only one on offer.
    pub fn has_agreed_protocol(&self) -> bool {
        self.tls.borrow().as_ref().is_some_and(|tls| tls.alpn_protocol().is_some())
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.borrow().is_some()
    }

    pub fn encryption(&self) -> Option<tidepool_session::Encryption> {
        crate::encryption::describe(self.tls.borrow().as_ref()?)
    }

    /// Whom the client has proved to be, with a certificate that the handshake has verified.
    pub fn certified_name(&self) -> Option<String> {
        crate::tls::common_name(self.tls.borrow().as_ref()?.peer_certificates()?.first()?)
    }

    /// The handshake then happens within the next reads.
    pub fn start_tls(&self, config: Arc<ServerConfig>) -> io::Result<()> {
        let connection = ServerConnection::new(config).map_err(io::Error::other)?;
        self.tls.replace(Some(Box::new(connection)));
        Ok(())
    }

    /// Reads at least one byte. The end of the stream is an error.
    fn poll_read(&self, context: &mut Context<'_>, space: &mut [u8]) -> Poll<io::Result<usize>> {
        let mut stream = Polled { stream: &mut self.stream.lock(), context };
        let count = match self.tls.borrow_mut().as_mut() {
            None => ready!(would_block_as_pending(stream.read(space)))?,
            Some(tls) => loop {
                if let Poll::Ready(count) = would_block_as_pending(tls.reader().read(space))? {
                    break count;
                }
                ready!(stream.send_records(tls))?;
                ready!(would_block_as_pending(tls.read_tls(&mut stream)))?;
                if let Err(error) = tls.process_new_packets() {
                    // An alert tells the client why.
                    _ = stream.send_records(tls);
                    return Poll::Ready(Err(io::Error::other(error)));
                }
            },
        };
        self.confirmation.get().inspect(|it| it.note_input());
        Poll::Ready(if count == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(count) })
    }

    pub async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        poll_fn(|context| self.poll_write_all(context, &mut bytes)).await
    }

    /// Leaves in `bytes` what the socket has yet to take.
    pub fn poll_write_all(
        &self,
        context: &mut Context<'_>,
        bytes: &mut &[u8],
    ) -> Poll<io::Result<()>> {
        let mut stream = Polled { stream: &mut self.stream.lock(), context };
        let mut tls = self.tls.borrow_mut();
        loop {
            if let Some(tls) = tls.as_mut() {
                ready!(stream.send_records(tls))?;
            }
            if bytes.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let count = match tls.as_mut() {
                Some(tls) => tls.writer().write(&bytes[..bytes.len().min(TLS_RECORD_BYTES)])?,
                None => ready!(would_block_as_pending(stream.write(bytes)))?,
            };
            if count == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            *bytes = &bytes[count..];
        }
    }

    /// Sends last words, and waits a moment for the client to hang up first: closing a socket
    /// with unread bytes resets it, which can destroy what was just sent.
    pub async fn close_with(&self, last_words: &[u8]) {
        let goodbye = async {
            self.write_all(last_words).await?;
            if let Some(tls) = self.tls.borrow_mut().as_mut() {
                tls.send_close_notify();
            }
            self.write_all(&[]).await?;
            poll_fn(|context| Pin::new(&mut *self.stream.lock()).poll_shutdown(context)).await?;
            let mut unread = vec![0; IDLE_BUFFER_BYTES];
            while poll_fn(|context| self.poll_read(context, &mut unread)).await.is_ok() {}
            io::Result::Ok(())
        };
        _ = tokio::time::timeout(Duration::from_millis(200), goodbye).await;
    }
}

/// The stream as rustls wants it: blocking calls that fail with `WouldBlock`.
struct Polled<'a, 'waker> {
    stream: &'a mut Stream,
    context: &'a mut Context<'waker>,
}

impl Polled<'_, '_> {
    fn send_records(&mut self, tls: &mut ServerConnection) -> Poll<io::Result<()>> {
        while tls.wants_write() {
            ready!(would_block_as_pending(tls.write_tls(self)))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl Read for Polled<'_, '_> {
    fn read(&mut self, space: &mut [u8]) -> io::Result<usize> {
        // Unlike `try_read`, this takes a short read to mean that the socket is empty, which
        // saves the system call that would find out.
        let mut space = ReadBuf::new(space);
        pending_as_would_block(Pin::new(&mut *self.stream).poll_read(self.context, &mut space))?;
        Ok(space.filled().len())
    }
}

impl Write for Polled<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        pending_as_would_block(Pin::new(&mut *self.stream).poll_write(self.context, bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn pending_as_would_block<T>(poll: Poll<io::Result<T>>) -> io::Result<T> {
    match poll {
        Poll::Ready(result) => result,
        Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
    }
}

fn would_block_as_pending<T>(result: io::Result<T>) -> Poll<io::Result<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
        result => Poll::Ready(result),
    }
}

/// The memory that a node's connections may take between them for long messages.
pub struct InputBudget {
    spare_bytes: AtomicUsize,
    all_bytes: usize,
}

impl InputBudget {
    pub fn new(bytes: usize) -> Arc<InputBudget> {
        Arc::new(InputBudget { spare_bytes: bytes.into(), all_bytes: bytes })
    }

    /// Waiting for room could leave every connection with half a message, so it fails at once.
    fn take(&self, bytes: usize) -> Result<(), SqlError> {
        if self
            .spare_bytes
            .fetch_update(Relaxed, Relaxed, |spare| spare.checked_sub(bytes))
            .is_err()
        {
            let error = sql_error!(OUT_OF_MEMORY, "out of memory for incoming messages");
            return Err(error.with_hint(
                "Send fewer long messages at once, or raise --input-memory-mib and --memory-mib.",
            ));
        }
        Ok(())
    }

    fn give_back(&self, bytes: usize) {
        self.spare_bytes.fetch_add(bytes, Relaxed);
    }
}

/// Received bytes. Positions count from the start of the stream, so they survive compaction.
pub struct Input {
    buffer: Vec<u8>,
    /// The position of `buffer[0]`.
    origin: u64,
    /// `buffer[next..filled]` is still to be handled.
    next: usize,
    filled: usize,
    /// Whether the last read filled the buffer, so that a larger one would save reads.
    was_full: bool,
    budget: Arc<InputBudget>,
}

impl Drop for Input {
    fn drop(&mut self) {
        self.budget.give_back(Input::charge_for(self.buffer.len()));
    }
}

impl Input {
    const STREAMING_BUFFER_BYTES: usize = 128 << 10;

    pub fn new(budget: Arc<InputBudget>) -> Input {
        let buffer = vec![0; IDLE_BUFFER_BYTES];
        Input { buffer, origin: 0, next: 0, filled: 0, was_full: false, budget }
    }

    /// Ordinary messages are free, so that those who use up the budget harm only their like.
    fn charge_for(size: usize) -> usize {
        size.saturating_sub(Self::STREAMING_BUFFER_BYTES)
    }

    pub fn keep_warm(&self) {
        tidepool_base::keep_room_warm(self.buffer.as_ptr(), self.buffer.len());
    }

    pub fn unread(&self) -> &[u8] {
        &self.buffer[self.next..self.filled]
    }

    /// Consumes bytes and returns them.
    pub fn take(&mut self, count: usize) -> &[u8] {
        self.next += count;
        assert!(self.next <= self.filled);
        &self.buffer[self.next - count..self.next]
    }

    pub fn position(&self) -> u64 {
        self.origin + self.next as u64
    }

    /// Goes back to a position that [`Self::make_room`] was told to keep.
    pub fn rewind(&mut self, position: u64) {
        self.next = position.checked_sub(self.origin).expect("the position was kept") as usize;
    }

    /// Drops what lies before `keep`. The buffer grows only as bytes arrive, so merely announcing
    /// a long message costs nothing.
    pub fn make_room(&mut self, keep: u64) -> Result<(), SqlError> {
        let dropped = (keep - self.origin) as usize;
        if dropped > 0 {
            self.buffer.copy_within(dropped..self.filled, 0);
            (self.origin, self.next, self.filled) =
                (keep, self.next - dropped, self.filled - dropped);
        }
        let size = self.buffer.len();
        let kept = if self.was_full { Self::STREAMING_BUFFER_BYTES } else { KEPT_BUFFER_BYTES };
        if self.filled == size || (self.was_full && size < Self::STREAMING_BUFFER_BYTES) {
            self.grow()?;
        } else if self.filled == 0 && size > kept {
            self.budget.give_back(Self::charge_for(size));
            self.buffer = vec![0; KEPT_BUFFER_BYTES];
        }
        Ok(())
    }

    fn grow(&mut self) -> Result<(), SqlError> {
        let size = self.buffer.len();
        self.budget.take(Self::charge_for(size * 2) - Self::charge_for(size))?;
        self.buffer.resize(size * 2, 0);
        Ok(())
    }

    /// For reading what is not needed yet. A full buffer grows up to `most_bytes`, but leaves half of the budget to those who run.
    pub fn finds_room(&mut self, most_bytes: usize) -> bool {
        let (size, InputBudget { spare_bytes, all_bytes }) = (self.buffer.len(), &*self.budget);
        let is_affordable =
            || spare_bytes.load(Relaxed) >= all_bytes / 2 + size || Self::charge_for(size * 2) == 0;
        self.filled < size || size < most_bytes && is_affordable() && self.grow().is_ok()
    }

    pub fn poll_fill(
        &mut self,
        socket: &Socket,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        self.filled += ready!(socket.poll_read(context, &mut self.buffer[self.filled..]))?;
        self.was_full = self.filled == self.buffer.len();
        Poll::Ready(Ok(()))
    }

    /// Reads until `count` bytes are unread.
    pub async fn expect(&mut self, socket: &Socket, count: usize) -> io::Result<()> {
        while self.unread().len() < count {
            self.make_room(self.position()).map_err(|_| io::ErrorKind::OutOfMemory)?;
            poll_fn(|context| self.poll_fill(socket, context)).await?;
        }
        Ok(())
    }
}
