//! A bare connection to PostgreSQL, for what the ordinary driver cannot say or hear.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use bytes::BytesMut;
use postgres::config::{Host, SslMode};
use postgres_protocol::message::frontend;
use rustls::{ClientConnection, StreamOwned};

use crate::address::{Address, SILENCE};

/// How long a read waits before the caller gets a turn.
const POLL: Duration = Duration::from_millis(50);

pub(crate) trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

pub(crate) fn is_timeout(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut | ErrorKind::Interrupted)
}

/// To the first host of the URL: a slot is on one server.
pub(crate) fn open(address: &Address) -> io::Result<Box<dyn Stream>> {
    let (config, unusable) =
        (&address.config, |what| io::Error::new(ErrorKind::InvalidInput, what));
    let port = config.get_ports().first().copied().unwrap_or(5432);
    let host = match config.get_hosts().first().ok_or(unusable("the URL has no host"))? {
        Host::Tcp(host) => host,
        Host::Unix(directory) => {
            let stream = UnixStream::connect(directory.join(format!(".s.PGSQL.{port}")))?;
            stream.set_read_timeout(Some(POLL))?;
            return Ok(Box::new(stream));
        }
    };
    let mut stream = TcpStream::connect((host.as_str(), port))?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(SILENCE))?;
    let (mut request, mut answer) = (BytesMut::new(), [b'N']);
    if config.get_ssl_mode() != SslMode::Disable {
        frontend::ssl_request(&mut request);
        stream.write_all(&request).and_then(|()| stream.read_exact(&mut answer))?;
    }
    if answer == *b"S" {
        let name = host.clone().try_into().map_err(|_| unusable("the host has no valid name"))?;
        let mut tls =
            ClientConnection::new(address.tls.clone().into(), name).map_err(io::Error::other)?;
        tls.complete_io(&mut stream)?;
        stream.set_read_timeout(Some(POLL))?;
        return Ok(Box::new(StreamOwned::new(tls, stream)));
    } else if config.get_ssl_mode() == SslMode::Require {
        return Err(unusable("the source does not offer TLS"));
    }
    stream.set_read_timeout(Some(POLL))?;
    Ok(Box::new(stream))
}
