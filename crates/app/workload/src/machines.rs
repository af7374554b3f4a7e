//! One run from several machines, when one can't offer enough load.
//!
//! All run the same command, and each takes its share of the clients and the rate. The first tells
//! the others about the bank and when to start. They send it each second's tally and finally their
//! receipts, so there is one histogram and one audit, as exact as from one machine.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::time::{Duration, Instant};

use clap::value_parser;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;

/// The first machine listens only once it has read the books.
const PATIENCE: Duration = Duration::from_secs(600);
const CALL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, clap::Args)]
#[group(skip)]
pub(crate) struct Machines {
    /// How many machines run this same command, and share its clients and its rate
    #[arg(long, env = "TIDEPOOL_MACHINES", default_value_t = 1, requires = "first_machine")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    machines: u16,
    /// Which of them this is; number 0 reports and audits for all
    #[arg(long, env = "TIDEPOOL_MACHINE", default_value_t = 0, requires = "first_machine")]
    machine: u16,
    /// Where machine 0 listens for the others; it admits anyone, so choose a private address
    #[arg(long, env = "TIDEPOOL_FIRST_MACHINE", value_name = "HOST:PORT")]
    #[arg(value_parser = |text: &str| text.trim().parse::<String>())]
    first_machine: Option<String>,
}

impl Machines {
    pub fn is_first(&self) -> bool {
        self.machine == 0
    }

    pub fn share_of(&self, clients: usize) -> Range<usize> {
        share(0..clients, self.machine.into(), self.machines.into())
    }

    pub fn await_others(&self) -> Result<Vec<Line>, Error> {
        let Some(address) = &self.first_machine else { return Ok(Vec::new()) };
        let listener = TcpListener::bind(address)?;
        listener.incoming().take(usize::from(self.machines) - 1).map(|it| Line::new(it?)).collect()
    }

    pub fn call_first(&self) -> Result<Line, Error> {
        if self.machine >= self.machines {
            return Err(Error::Unsuitable("--machine must be below --machines".into()));
        }
        let address = self.first_machine.as_ref().expect("--machine requires it");
        let deadline = Instant::now() + PATIENCE;
        loop {
            match TcpStream::connect(address) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(CALL_INTERVAL),
                stream => return Line::new(stream?),
            }
        }
    }
}

/// Part number `part` of a range that is cut into `parts`.
pub(crate) fn share(whole: Range<usize>, part: usize, parts: usize) -> Range<usize> {
    let boundary = |part| whole.start + whole.len() * part / parts;
    boundary(part)..boundary(part + 1)
}

/// Between the first machine and another. Each message is a line of JSON.
pub(crate) struct Line(BufReader<TcpStream>);

impl Line {
    fn new(stream: TcpStream) -> Result<Line, Error> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        Ok(Line(BufReader::new(stream)))
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<(), Error> {
        let text = serde_json::to_string(message).map_err(io::Error::from)? + "\n";
        Ok(self.0.get_mut().write_all(text.as_bytes())?)
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let mut text = String::new();
        if self.0.read_line(&mut text)? == 0 {
            return Err(Error::Unsuitable("another machine of this run has quit".into()));
        }
        Ok(serde_json::from_str(&text).map_err(io::Error::from)?)
    }
}
