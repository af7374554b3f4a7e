//! What an errand says of a commit whose outcome is unknown.

use std::rc::Rc;

use tidepool_catalog::Errand;
use tidepool_txn::{Engine, MemoryEngine};

#[tokio::test]
async fn only_work_on_the_side_calls_for_a_retry() {
    let memory = MemoryEngine::new();
    memory.lose_sequencer();
    let engine: Rc<dyn Engine> = memory;
    let errand = || Errand::begin(&engine).unwrap();
    assert_eq!(errand().commit_history(Vec::new()).await.unwrap_err().sqlstate(), "08007");
    assert_eq!(errand().commit(Vec::new()).await.unwrap_err().sqlstate(), "40001");
}
