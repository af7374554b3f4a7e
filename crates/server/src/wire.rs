//! Holds the place of PostgreSQL's protocol until its crate exists. It hangs up on every client.
#![allow(clippy::all)]

use std::rc::Rc;
use std::sync::Arc;

use tidepool_engine::{Engine, Pushdown};

#[derive(clap::Args, Clone, Debug)]
pub struct ClientOptions {}
pub type SetupError = std::fmt::Error;
pub struct Server;
pub struct Worker;

impl Server {
    pub fn new(_: &ClientOptions) -> Result<Arc<Server>, SetupError> {
        Ok(Arc::new(Server))
    }
    pub fn set_first_verifier(&self, _: String) {}
    pub async fn drain(&self, _: std::time::Duration) {}
    pub fn connections(&self) -> usize {
        0
    }
}

impl Worker {
    pub fn new(
        _: Arc<Server>,
        _: Rc<dyn Engine>,
        _: Vec<tidepool_catalog::VirtualTable>,
    ) -> Rc<Worker> {
        Rc::new(Worker)
    }
    pub async fn serve(self: Rc<Self>, _: tokio::net::TcpStream) {}
}

impl Pushdown for Worker {
    fn run(
        &mut self,
        _: &[u8],
        _: &mut dyn Iterator<Item = (&[u8], &[u8])>,
        _: &mut tidepool_base::RowBatch,
    ) {
    }
}

pub fn pushdown() -> Box<dyn Pushdown> {
    Box::new(Worker)
}
pub fn scram_verifier(_: &str) -> String {
    rand::random::<u64>().to_string()
}
