//! Serves SQL from one thread's memory, with no cluster: for working on the layers above the
//! engine, and for profiling them alone.
//!
//! ```text
//! cargo run -p tidepool-pgwire --example in_memory -- 5433
//! PGPASSWORD=tidepool psql -h 127.0.0.1 -p 5433 -U tidepool
//! ```

use std::error::Error;

use tidepool_pgwire::{ClientOptions, Server, Worker, pushdown, scram_verifier};
use tidepool_txn::MemoryEngine;
use tokio::net::TcpListener;
use tokio::task::{LocalSet, spawn_local};

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<(), Box<dyn Error>> {
    let port: u16 = std::env::args().nth(1).map_or(Ok(5433), |port| port.parse())?;
    let listener = TcpListener::bind(("127.0.0.1", port)).await?;
    let server = Server::new(&ClientOptions::default())?;
    server.set_first_verifier(scram_verifier("tidepool"));
    println!("PGPASSWORD=tidepool psql -h 127.0.0.1 -p {port} -U tidepool");
    tokio::spawn(server.clone().keep_time());
    let serve = async {
        let worker = Worker::new(
            server,
            MemoryEngine::with_pushdown(pushdown()),
            Default::default(),
            Vec::new(),
            None,
        );
        loop {
            spawn_local(worker.clone().serve(listener.accept().await?.0, None));
        }
    };
    LocalSet::new().run_until(serve).await
}
