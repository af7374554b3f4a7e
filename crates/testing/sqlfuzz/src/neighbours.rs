//! What a script may cost the other sessions and nodes. Here there are none to suffer, so these
//! checks stand in for them.

use std::rc::Rc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidepool_base::{KeyRange, RowBatch};
use tidepool_catalog::{Errand, OBJECTS};
use tidepool_query::SqlPushdown;
use tidepool_txn::{Engine, EngineError, Interrupt, Pushdown};

/// Each limit is many times what is meant to be possible, and far below what does harm.
const MAX_GROWTH_OF_A_PAGE: usize = 4 << 20;
const MAX_TIME_FOR_A_PAGE: Duration = Duration::from_millis(500);
const MAX_DEFINITION_BYTES: usize = 1 << 20;

/// A page's owner, which runs a scan's program where nothing can cancel it, and sends the result in
/// one frame.
#[derive(Default)]
pub struct Owner(SqlPushdown);

impl Pushdown for Owner {
    fn run(&mut self, program: &[u8], rows: &[(&[u8], &[u8])], output: &mut RowBatch) -> Duration {
        let started = processor_time();
        Interrupt::govern(None, || self.0.run(program, rows, output));
        let time = processor_time() - started;
        assert!(time < MAX_TIME_FOR_A_PAGE, "a page's owner was held up for {time:?}");
        let given: usize = rows.iter().map(|(key, row)| key.len() + row.len()).sum();
        let bytes = output.size_bytes();
        assert!(bytes < given + MAX_GROWTH_OF_A_PAGE, "a page's owner was to send {bytes} bytes");
        time
    }
}

/// This thread's, so that a busy machine makes no finding.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// Every thread of every node decodes every definition, so a short script must not make a huge one.
pub async fn check_definitions(engine: &Rc<dyn Engine>) -> Result<(), EngineError> {
    let reader = Errand::begin(engine)?;
    let (snapshot, mut rest) = (reader.snapshot().await?, Some(KeyRange::default()));
    while let Some(rows) = reader.scan(OBJECTS, &mut rest, snapshot, 256).await? {
        for bytes in rows.iter().map(|(_, row)| row.len()) {
            assert!(bytes < MAX_DEFINITION_BYTES, "a definition takes {bytes} bytes");
        }
    }
    Ok(())
}
