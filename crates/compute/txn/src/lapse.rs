//! A lease is short, and may lapse whenever a thread is held up. That delays answers, and fails none.

use std::time::Duration;

use tidepool_protocol::{Engine, EngineError};

const LOOK_INTERVAL: Duration = Duration::from_millis(2);

/// Runs a `check` that rests on [`Engine::vouch`]. If that fails, it runs again once the node has its
/// lease back or has given up on it.
pub async fn despite_lapse<Error>(
    engine: &dyn Engine,
    check: impl Fn() -> Result<(), Error>,
) -> Result<(), Error> {
    if check().is_ok() {
        return Ok(());
    }
    while engine.vouch(None) == Err(EngineError::LEASE_LAPSED) {
        Box::pin(tokio::time::sleep(LOOK_INTERVAL)).await;
    }
    check()
}
