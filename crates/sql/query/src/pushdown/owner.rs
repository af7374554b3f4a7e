//! [`SqlPushdown`]: what a page's owner keeps of the scans that are under way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidepool_base::{RowBatch, planted};
use tidepool_txn::{Pushdown, panics};
use tidepool_types::{Allowance, Context, TimeZone};

use super::Fragment;
use super::batch::{Buffers, Rows};
use super::program::Program;
use crate::bloom::BloomFilter;
use crate::parse::with_room;

const TIME_PER_PAGE: Duration = Duration::from_millis(1);
/// After so many pages in a row were declined, a program is tried on only one page in so many.
const DECLINES_TO_GIVE_UP: usize = 3;
const PAGES_PER_RETRY: usize = 64;
const MAX_PROGRAMS: usize = 16;
const MAX_FILTERS: usize = 256;
const MAX_FILTER_BYTES: usize = 8 << 20;

/// What a node gives its engine, to run the programs of scans from every node.
#[derive(Default)]
pub struct SqlPushdown {
    /// A scan sends the same program for page after page. The most recently used comes first.
    recent: Vec<Decoded>,
    /// Oldest first.
    filters: VecDeque<Arc<BloomFilter>>,
    buffers: Buffers,
}

struct Decoded {
    bytes: Box<[u8]>,
    fragment: Fragment,
    program: Program,
    /// Its join filters, if they have come. Without one, the reader just gets more rows.
    filters: Vec<Option<Arc<BloomFilter>>>,
    time_zone: TimeZone,
    declined_in_a_row: usize,
}

impl Pushdown for SqlPushdown {
    fn run(&mut self, program: &[u8], rows: &Rows<'_>, output: &mut RowBatch) -> Duration {
        let started = Instant::now();
        match panics::contain(|| with_room(|| self.attempt(program, rows))) {
            Ok(Some(result)) => output.append(result),
            Ok(None) | Err(_) => rows.iter().for_each(|(key, row)| output.push(key, row)),
        }
        started.elapsed()
    }

    fn attach(&mut self, attachment: &[u8]) {
        self.filters.extend(postcard::from_bytes(attachment).map(Arc::new));
        while self.filters.len() > MAX_FILTERS
            || self.filters.iter().map(|it| it.size_bytes()).sum::<usize>() > MAX_FILTER_BYTES
        {
            self.filters.pop_front();
        }
    }
}

impl SqlPushdown {
    /// Makes it the first of the recent ones.
    fn decode(&mut self, bytes: &[u8]) -> Option<()> {
        if let Some(position) = self.recent.iter().position(|known| *known.bytes == *bytes) {
            self.recent[..=position].rotate_right(1);
            return Some(());
        }
        let fragment: Fragment = postcard::from_bytes(bytes).ok()?;
        let decoded = Decoded {
            bytes: bytes.into(),
            program: Program::new(&fragment)?,
            filters: vec![None; fragment.join_filters.len()],
            time_zone: TimeZone::parse(&fragment.time_zone).ok()?,
            fragment,
            declined_in_a_row: 0,
        };
        self.recent.truncate(MAX_PROGRAMS - 1);
        self.recent.insert(0, decoded);
        Some(())
    }

    /// `None` declines the page.
    fn attempt(&mut self, bytes: &[u8], rows: &Rows<'_>) -> Option<RowBatch> {
        self.decode(bytes)?;
        let Decoded { fragment, program, filters, time_zone, declined_in_a_row, .. } =
            &mut self.recent[0];
        let declined = std::mem::replace(declined_in_a_row, *declined_in_a_row + 1);
        if declined >= DECLINES_TO_GIVE_UP && !declined.is_multiple_of(PAGES_PER_RETRY) {
            return None;
        }
        for (filter, (_, id)) in
            filters.iter_mut().zip(&fragment.join_filters).filter(|it| it.0.is_none())
        {
            *filter = self.filters.iter().rfind(|filter| filter.id == *id).cloned();
        }
        let context = Context {
            time_zone: time_zone.clone(),
            styles: fragment.styles,
            transaction_time: fragment.transaction_time,
            statement_time: fragment.statement_time,
            allowance: (!planted!(pushdown_has_no_budget))
                .then(|| Allowance::starting_now(TIME_PER_PAGE)),
            ..Context::default()
        };
        let mut output = RowBatch::default();
        program.run((rows, &mut self.buffers), filters, &context, &mut output).ok()?;
        *declined_in_a_row = 0;
        fragment.path.count(0, rows.len().saturating_sub(output.len()));
        Some(output)
    }
}
