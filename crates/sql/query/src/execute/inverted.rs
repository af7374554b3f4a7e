//! Narrowing a scan down through inverted (GIN) indexes, or to a list of `ctid`s.
//!
//! A row must have all of some terms, and nothing says which of them is rare. So their lists are
//! read side by side, in growing batches, until one ends. Its rows are then fetched and checked. If
//! every list is long, the table is scanned after all.

use std::collections::BTreeSet;

use tidepool_base::{Key, KeyRange};
use tidepool_catalog::Index;
use tidepool_txn::Scanner;
use tidepool_types::{Result, Search, Value};

use super::run::Run;
use crate::Host;
use crate::node::{Scan, TermSearch};

const FIRST_ENTRIES: usize = 64;
const MAX_ENTRIES: usize = 65_536;
/// Of the terms that a row must all have. Any few of them give the right answer.
const MAX_TERMS: usize = 16;

/// The rows that have at least one of some terms.
struct Candidates {
    unread: Vec<Scanner>,
    keys: BTreeSet<Key>,
}

/// The keys, in order, of all rows that may pass the scan's filter, unless they are too many.
pub(super) async fn narrow<'p>(
    scan: &'p Scan,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Option<Vec<Key>>> {
    let mut lists = Vec::new();
    for search in &scan.access.searches {
        let Some(index) = search.index else { return addresses(search, run, host).await };
        let value = run.evaluate(host, &search.value).await?;
        let tree = scan.of.table.indexes[index].tree;
        let scanner =
            |term| run.view().scan(tree, KeyRange::with_prefix(Index::term_prefix(term)), false);
        let list = |unread| Candidates { unread, keys: BTreeSet::new() };
        match Search::new(search.operator, &value, search.part) {
            Some(Search::All(terms)) => lists
                .extend(terms.into_iter().take(MAX_TERMS).map(|term| list(vec![scanner(term)]))),
            Some(Search::Any(terms)) if terms.len() <= 1024 => {
                lists.push(list(terms.into_iter().map(scanner).collect()))
            }
            _ => {}
        }
    }
    let mut wanted = FIRST_ENTRIES;
    while !lists.is_empty() {
        Scanner::read_ahead(
            &mut Vec::from_iter(lists.iter_mut().flat_map(|it| &mut it.unread)),
            wanted,
        )
        .await?;
        for list in &mut lists {
            run.rest().await?;
            list.read(wanted).await?;
        }
        let complete = lists
            .iter_mut()
            .filter(|it| it.unread.is_empty())
            .map(|it| std::mem::take(&mut it.keys));
        if let Some(keys) = complete.reduce(|all, next| &all & &next) {
            return Ok(Some(keys.into_iter().collect()));
        }
        if run.cuts_off(scan, lists.iter().map(|it| it.keys.len()).min().unwrap_or(0)) {
            return Ok(Some(Vec::new()));
        }
        lists.retain(|list| list.keys.len() < MAX_ENTRIES);
        wanted = (wanted * 4).min(MAX_ENTRIES / 8);
    }
    Ok(None)
}

/// A `ctid` is its row's key.
async fn addresses<'p>(
    search: &'p TermSearch,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Option<Vec<Key>>> {
    let mut values = Vec::new();
    if let Some(id) = search.value.subquery().filter(|_| search.operator == "IN") {
        let rows = run.subquery_rows(host, id).await?;
        for row in 0..rows.whole.len().min(MAX_ENTRIES + 1) {
            run.rest().await?;
            values.push(run.budget.complete(|| rows.row(row)).await?[0].clone());
        }
    } else if let Value::Array(array) = run.evaluate(host, &search.value).await? {
        values.extend(array.elements.iter().take(MAX_ENTRIES + 1).cloned());
    }
    // That of a row which has changed since the snapshot is longer than any key.
    let keys = values.iter().filter_map(|it| it.as_bytes().ok());
    let keys = BTreeSet::from_iter(keys.filter(|it| it.len() <= Key::MAX_BYTES).map(Key::from));
    Ok((values.len() <= MAX_ENTRIES).then(|| keys.into_iter().collect()))
}

impl Candidates {
    async fn read(&mut self, wanted: usize) -> Result<()> {
        for mut scanner in std::mem::take(&mut self.unread) {
            let Some(batch) = scanner.next_batch(wanted).await? else { continue };
            for (key, row) in batch.iter() {
                self.keys.insert(Index::table_key_of(key, row)?.into());
            }
            self.unread.extend((!scanner.is_finished()).then_some(scanner));
        }
        Ok(())
    }
}
