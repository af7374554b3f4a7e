//! Sorts more entries than fit in memory: runs go to a temporary file, and are merged once.

use std::collections::VecDeque;
use std::rc::Rc;

use tidepool_base::RowBatch;
use tidepool_query::{Budget, Extent, Host};
use tidepool_txn::Transaction;
use tidepool_types::{Result, SqlError};

use super::filler::UNSORTED_BYTES;
use super::run::Run;

const BLOCK_BYTES: usize = 256 << 10;

pub struct Sorter {
    transaction: Transaction,
    file: Rc<Budget>,
    run: Run,
    tapes: Vec<Tape>,
    run_bytes: usize,
}

/// A sorted run, of which one block is at hand.
#[derive(Default)]
struct Tape {
    block: RowBatch,
    offset: usize,
    rest: VecDeque<Block>,
}

enum Block {
    InMemory(RowBatch),
    InFile(Extent),
}

/// The entries, in order of key.
pub struct Sorted {
    file: Rc<Budget>,
    tapes: Vec<Tape>,
    /// The tapes that have entries left. The one with the least comes last.
    order: Vec<usize>,
}

impl Sorter {
    pub fn new(transaction: &Transaction, host: &dyn Host) -> Sorter {
        let file = Budget::new(host.work_space().clone(), host.memory_limit_bytes());
        Sorter {
            transaction: transaction.clone(),
            file,
            run: Run::default(),
            tapes: Vec::new(),
            run_bytes: UNSORTED_BYTES,
        }
    }

    /// For one of so many that share the memory.
    pub fn among(self, sorters: usize) -> Sorter {
        Sorter { run_bytes: UNSORTED_BYTES / sorters.max(1), ..self }
    }

    pub fn size_bytes(&self) -> usize {
        self.tapes.len() * self.run_bytes + self.run.size_bytes()
    }

    pub async fn push(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        if self.run.size_bytes() >= self.run_bytes {
            Box::pin(self.end_run(true)).await?;
        }
        self.run.push(key, row);
        Ok(())
    }

    async fn end_run(&mut self, to_file: bool) -> Result<()> {
        let (mut run, mut tape) = (std::mem::take(&mut self.run), Tape::default());
        run.close();
        let mut entries = run.sorted().peekable();
        while entries.peek().is_some() {
            let mut block = RowBatch::default();
            while let Some((key, row)) = entries.next_if(|_| block.size_bytes() < BLOCK_BYTES) {
                self.transaction.breathe().await?;
                block.push(key, row);
            }
            tape.rest.push_back(match to_file {
                true => {
                    let bytes = postcard::to_stdvec(&block).map_err(SqlError::internal)?;
                    Block::InFile(self.file.write(bytes).await?)
                }
                false => Block::InMemory(block),
            });
        }
        self.tapes.push(tape);
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Sorted> {
        self.end_run(false).await?;
        let mut sorted = Sorted { file: self.file, tapes: self.tapes, order: Vec::new() };
        for tape in 0..sorted.tapes.len() {
            sorted.turn_block(tape).await?;
            sorted.line_up(tape);
        }
        Ok(sorted)
    }
}

impl Tape {
    fn first(&self) -> Option<(&[u8], &[u8])> {
        self.block.next_from(&mut self.offset.clone())
    }
}

impl Sorted {
    pub fn first(&self) -> Option<(&[u8], &[u8])> {
        self.tapes[*self.order.last()?].first()
    }

    /// Drops the first entry.
    pub async fn advance(&mut self) -> Result<()> {
        let Some(number) = self.order.pop() else { return Ok(()) };
        let tape = &mut self.tapes[number];
        tape.block.next_from(&mut tape.offset);
        if tape.offset == tape.block.size_bytes() {
            Box::pin(self.turn_block(number)).await?;
        }
        self.line_up(number);
        Ok(())
    }

    async fn turn_block(&mut self, number: usize) -> Result<()> {
        let tape = &mut self.tapes[number];
        tape.offset = 0;
        tape.block = match tape.rest.pop_front() {
            Some(Block::InFile(extent)) => {
                postcard::from_bytes(&self.file.read(extent).await?).map_err(SqlError::internal)?
            }
            Some(Block::InMemory(block)) => block,
            None => RowBatch::default(),
        };
        Ok(())
    }

    fn line_up(&mut self, number: usize) {
        if let first @ Some(_) = self.tapes[number].first() {
            let place = self.order.partition_point(|&other| self.tapes[other].first() > first);
            self.order.insert(place, number);
        }
    }
}
