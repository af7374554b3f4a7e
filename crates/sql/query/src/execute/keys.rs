//! Working out the keys that a scan visits, from the values that its slots have now.

use std::collections::BTreeSet;
use std::rc::Rc;

use tidepool_base::{Key, KeyRange};
use tidepool_types::{KeyOrder, Result, Value};

use super::row_set::RowSet;
use super::run::Run;
use crate::Host;
use crate::node::{Access, KeyTerm, Scan};

/// The whole keys of a scan that [reads only such](Scan::reads_whole_keys), in key order.
pub async fn whole_keys<'p>(
    scan: &'p Scan,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Vec<Key>> {
    if scan.access.choices.is_empty() {
        return prefixes(scan, &scan.access, run, host).await;
    }
    let mut keys = BTreeSet::new();
    for choice in &scan.access.choices {
        run.rest().await?;
        keys.extend(prefixes(scan, choice, run, host).await?);
    }
    Ok(keys.into_iter().collect())
}

/// The ranges of keys that the scan must visit, in key order. No two of them overlap.
pub async fn ranges<'p>(
    scan: &'p Scan,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Vec<KeyRange>> {
    if scan.access.choices.is_empty() {
        return ranges_of(scan, &scan.access, run, host).await;
    }
    let mut all = BTreeSet::new();
    for choice in &scan.access.choices {
        run.rest().await?;
        let ranges = ranges_of(scan, choice, run, host).await?.into_iter();
        all.extend(ranges.filter(|it| !it.is_empty()).map(|it| (it.start, it.end)));
    }
    let mut merged: Vec<KeyRange> = Vec::new();
    for (start, end) in all {
        match merged.last_mut().filter(|last| last.end.as_ref().is_none_or(|end| start <= *end)) {
            Some(last) => last.end = last.end.take().zip(end).map(|(one, other)| one.max(other)),
            None => merged.push(KeyRange { start, end }),
        }
    }
    Ok(merged)
}

pub fn order_of(scan: &Scan, part: usize) -> KeyOrder {
    scan.index().map_or(KeyOrder::ASCENDING, |index| index.parts[part].order())
}

/// The distinct prefixes that some equalities allow, in key order.
async fn prefixes<'p>(
    scan: &'p Scan,
    access: &'p Access,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Vec<Key>> {
    // The columns of a subquery go together, so each of its rows starts a prefix of its own.
    let mut listed = None;
    for term in &access.equal {
        if let KeyTerm::AnyOfSubquery { id, .. } = term {
            listed = Some(Box::pin(run.subquery_rows(host, *id)).await?);
        }
    }
    let (count, mut memory) = (listed.as_ref().map_or(1, |it| it.whole.len()), run.reservation());
    memory.add(count * size_of::<Key>())?;
    let mut prefixes: Vec<(usize, Key)> = (0..count).map(|row| (row, Key::new())).collect();
    let mut is_in_order = listed.is_none();
    for (part, term) in access.equal.iter().enumerate() {
        let order = order_of(scan, part);
        match (term, &listed) {
            (KeyTerm::Null, _) => {
                prefixes.iter_mut().for_each(|it| Value::Null.write_key(order, &mut it.1))
            }
            (KeyTerm::Value(expr), _) => match run.evaluate(host, expr).await? {
                Value::Null => return Ok(Vec::new()),
                value if let [(_, only)] = &mut prefixes[..] => value.write_key(order, only),
                value => {
                    let suffix = short_key(&value, order);
                    for (_, key) in &mut prefixes {
                        run.rest().await?;
                        key.extend_from_slice(&suffix);
                    }
                }
            },
            (KeyTerm::AnyOfSubquery { column, .. }, listed) => {
                let listed = listed.as_ref().expect("it has just run");
                for (row, key) in &mut prefixes {
                    run.rest().await?;
                    let before = key.len();
                    run.budget.complete(|| listed.row(*row)).await?[*column].write_key(order, key);
                    memory.add(key.len() - before)?;
                }
            }
            (KeyTerm::AnyOf(array), _) => {
                let Value::Array(array) = run.evaluate(host, array).await? else {
                    return Ok(Vec::new());
                };
                let mut shorter = std::mem::take(&mut prefixes);
                shorter.iter_mut().for_each(|it| it.1.shorten());
                for value in array.elements.iter().filter(|value| !value.is_null()) {
                    run.rest().await?;
                    for (row, mut key) in shorter.iter().cloned() {
                        value.write_key(order, &mut key);
                        prefixes.push((row, key));
                    }
                }
                is_in_order = false;
            }
        }
    }
    if is_in_order {
        return Ok(prefixes.into_iter().map(|it| it.1).collect());
    }
    // A set keeps this from being one long sort that nothing can interrupt.
    let mut sorted = BTreeSet::new();
    for (_, key) in prefixes {
        run.rest().await?;
        sorted.insert(key);
    }
    Ok(sorted.into_iter().collect())
}

async fn ranges_of<'p>(
    scan: &'p Scan,
    access: &'p Access,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Vec<KeyRange>> {
    let prefixes = prefixes(scan, access, run, host).await?;
    ranges_after(prefixes, scan, access, run, host).await
}

pub async fn ranges_after<'p>(
    prefixes: Vec<Key>,
    scan: &'p Scan,
    access: &'p Access,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Vec<KeyRange>> {
    if !access.is_bounded() && !access.not_null {
        return Ok(prefixes.into_iter().map(KeyRange::with_prefix).collect());
    }
    let order = order_of(scan, access.equal.len());
    let mut bounds = [None, None];
    for (bound, found) in [&access.lower, &access.upper].into_iter().zip(&mut bounds) {
        if let Some((expr, inclusive)) = bound {
            match run.evaluate(host, expr).await? {
                Value::Null => return Ok(Vec::new()),
                value => *found = Some((value, *inclusive)),
            }
        }
    }
    if let Some(pattern) = &access.like {
        let Value::Text(pattern) = run.evaluate(host, pattern).await? else {
            return Ok(Vec::new());
        };
        let mut prefix = pattern.split(['%', '_', '\\']).next().unwrap_or_default().to_owned();
        bounds[0] = Some((Value::text(&prefix), true));
        let next = prefix.pop().and_then(|last| char::from_u32(u32::from(last) + 1));
        bounds[1] = next.map(|next| (format!("{prefix}{next}").into(), false));
    }
    if order.descending {
        bounds.reverse();
    }
    let bounds =
        bounds.map(|it| it.map(|(value, inclusive)| (short_key(&value, order), inclusive)));
    // Without a bound, the edge is just inside the bytes that stand for NULL.
    let edge = |mut key: Key, bound: &Option<(Key, bool)>, is_end: bool| match bound {
        None => {
            key.push(if is_end { 0xff } else { 0x01 });
            Some(key)
        }
        Some((suffix, inclusive)) => {
            key.extend_from_slice(suffix);
            if *inclusive == is_end { key.prefix_end() } else { Some(key) }
        }
    };
    let range = |prefix: Key| {
        Some(KeyRange {
            start: edge(prefix.clone(), &bounds[0], false)?,
            end: edge(prefix, &bounds[1], true),
        })
    };
    let mut ranges = Vec::with_capacity(prefixes.len());
    for prefix in prefixes {
        run.rest().await?;
        ranges.extend(range(prefix));
    }
    Ok(ranges)
}

/// For a value that is appended to each of many keys.
fn short_key(value: &Value, order: KeyOrder) -> Key {
    let mut key = Key::new();
    value.write_key(order, &mut key);
    key.shorten();
    key
}

/// The values of `key IN (SELECT ...)`, if they are too many for memory. They are in order there, so
/// a scan can take them a part at a time.
pub struct LongList {
    values: Rc<RowSet>,
    unread: std::ops::Range<usize>,
}

impl LongList {
    const PART: usize = 4096;

    pub async fn of<'p>(
        scan: &'p Scan,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Option<Self>> {
        let Access { equal, choices, searches, .. } = &scan.access;
        let ([KeyTerm::AnyOfSubquery { id, .. }], [], []) =
            (&equal[..], &choices[..], &searches[..])
        else {
            return Ok(None);
        };
        let values = Box::pin(run.subquery_rows(host, *id)).await?;
        let is_long = values.whole.is_sorted() && run.program.subqueries[*id].outputs.len() == 1;
        Ok(is_long.then(|| LongList { unread: 0..values.whole.len(), values }))
    }

    pub fn is_read(&self) -> bool {
        self.unread.is_empty()
    }

    /// The prefixes that the scan comes to next, in key order.
    pub async fn next_part(&mut self, scan: &Scan, run: &Run<'_>) -> Result<Vec<Key>> {
        let (order, mut keys) = (order_of(scan, 0), Vec::new());
        let is_upward = order.descending == scan.access.reverse;
        while keys.len() < Self::PART
            && let Some(row) = if is_upward { self.unread.next() } else { self.unread.next_back() }
        {
            let mut key = Key::new();
            run.budget.complete(|| self.values.row(row)).await?[0].write_key(order, &mut key);
            keys.push(key);
        }
        if scan.access.reverse {
            keys.reverse();
        }
        Ok(keys)
    }
}
