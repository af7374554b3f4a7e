//! Runs one script on a new database, and panics if that finds a bug.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use tidepool_query::OutputColumn;
use tidepool_session::{
    Client, Failure, Formats, Identity, NodeSessions, Outcome, Session, ThreadSessions,
};
use tidepool_txn::{Engine, EngineError, Interrupt, MemoryEngine};
use tidepool_types::{Context, Result, SqlState, Value};

use crate::neighbours::{Owner, check_definitions};

/// The role may create things of its own, since most of the code lies behind that.
const SETUP: &str = "CREATE ROLE nobody LOGIN; CREATE ROLE other; GRANT ALL ON SCHEMA public TO nobody; \
    CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION pg_trgm";
/// How long a script runs before its session is told to end. One that doesn't end is a finding.
const PATIENCE: Duration = Duration::from_millis(250);
/// It is given that again for as long as it takes this much more memory each time. That must stop by itself.
const RUNAWAY_GROWTH: usize = 8 << 20;
/// Above the fuzzer's own limit. It protects the tests, which have none.
const MAX_BYTES: usize = 2 << 30;
const COPY_DATA: &[u8] = b"1\t2\n3\t\\N\n";

/// A line that ends in `\bind` and some arguments goes through the extended protocol.
pub fn play(script: &str) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    tokio::task::LocalSet::new().block_on(&runtime.expect("a runtime"), async {
        let engine: Rc<dyn Engine> = MemoryEngine::with_pushdown(Box::new(Owner::default()));
        let node = NodeSessions::new(2);
        let thread =
            ThreadSessions::new(node, engine.clone(), Default::default(), Vec::new(), None);
        simple_query(&mut log_in(&thread, "tidepool").await, SETUP).await.expect("the setup");

        let mut session = log_in(&thread, "nobody").await;
        let interrupt = session.interrupt().clone();
        let (_running, ended) = mpsc::channel::<()>();
        let to_raise = interrupt.clone();
        std::thread::spawn(move || {
            let mut before = resident_bytes();
            while ended.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
                let now = resident_bytes();
                if now < std::mem::replace(&mut before, now) + RUNAWAY_GROWTH || now > MAX_BYTES {
                    return to_raise.raise(EngineError::Terminated);
                }
            }
        });
        let mut playing = pin!(play_lines(&mut session, script));
        poll_fn(|context| {
            Interrupt::govern(Some(interrupt.clone()), || playing.as_mut().poll(context))
        })
        .await;
        check_definitions(&engine).await.expect("the catalog can be read");
    });
}

fn resident_bytes() -> usize {
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok());
    pages.unwrap_or(0) * rustix::param::page_size()
}

async fn log_in(thread: &Rc<ThreadSessions>, name: &str) -> Session {
    let role = thread.role_for_login(name).await.ok().flatten().expect("the role exists");
    let identity = Identity {
        role,
        database: tidepool_catalog::ObjectId::FIRST_DATABASE,
        address: None,
        cancel_secret: vec![0; 4],
        seed: [0; 32],
    };
    Session::start(thread, Rc::new(Printer), identity, &[]).await.expect("a session")
}

async fn play_lines(session: &mut Session, script: &str) {
    // So a script can't raise XX000 on purpose.
    let script = script.replace("XX0", "XY0").replace("internal_error", "data_corrupted");
    for line in script.lines() {
        while let Err(error) = play_line(session, line).await {
            // XX000 is how code that doesn't panic reports a broken assumption.
            assert!(error.state != SqlState::INTERNAL_ERROR, "{error} in: {line}");
            match session.fail(error).await {
                Failure::Rerun => {}
                Failure::Error(_) => break,
                Failure::Fatal(_) => return,
            }
        }
    }
}

async fn play_line(session: &mut Session, line: &str) -> Result<()> {
    session.interrupt().check()?;
    session.restart_timeout();
    session.rerun_point();
    match line.split_once("\\bind") {
        Some((sql, arguments)) => extended_query(session, sql, arguments).await?,
        None => simple_query(session, line.split(" \\").next().unwrap_or(line)).await?,
    }
    session.verify().await.map(drop)
}

async fn simple_query(session: &mut Session, sql: &str) -> Result<()> {
    let script = session.script(sql).await?;
    for statement in 0..script.len() {
        let outcome = session.run(&script, statement).await?;
        finish(session, outcome).await?;
    }
    session.sync().await
}

async fn extended_query(session: &mut Session, sql: &str, arguments: &str) -> Result<()> {
    session.parse("", sql, &[]).await?;
    let prepared = session.prepared("").await?;
    let (mut values, mut texts) = (session.start_binding(), arguments.split_whitespace());
    for of in prepared.parameters() {
        let value = texts.next().map(|text| Value::parse(text, of, session.context()));
        values.push(value.unwrap_or(Ok(Value::Null))?);
    }
    session.bind("", prepared, values, Formats::Binary)?;
    let mut outcome = session.execute("", Some(1)).await?;
    if outcome == Outcome::Suspended {
        outcome = session.execute("", None).await?;
    }
    finish(session, outcome).await?;
    session.sync().await
}

async fn finish(session: &mut Session, outcome: Outcome) -> Result<()> {
    if let Outcome::CopyIn { .. } = outcome {
        session.copy_data(COPY_DATA).await?;
        session.copy_done(false).await?;
    }
    Ok(())
}

/// Prints each value in both formats, which also checks it against its column's type.
struct Printer;

impl Client for Printer {
    fn row(
        &self,
        values: &[Value],
        columns: &[OutputColumn],
        _: &Formats,
        context: &Context,
    ) -> Result<()> {
        assert_eq!(values.len(), columns.len());
        for (value, column) in values.iter().zip(columns).filter(|(value, _)| !value.is_null()) {
            value.write_text(&mut Vec::new(), context);
            match value.write_binary(&column.data_type, Default::default(), &mut Vec::new()) {
                Err(error) if error.state == SqlState::INTERNAL_ERROR => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
