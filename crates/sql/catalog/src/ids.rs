//! Hands out object ids, which go round as PostgreSQL's do.
//!
//! The counter only rises, and an id is its value within a *lap* of all the ids that there are.
//!
//! **Invariant:** no id is handed out while any definition, lasting or temporary, mentions it. Draws of one
//! lap differ. One of an earlier lap was committed within half a lap ([`CatalogCache::check_draw`]), and so
//! is among the definitions that were read less than a [`WINDOW`] before the present draw.

use std::collections::BTreeSet;
use std::ops::Range;

use serde_json::Value as Json;
use tidepool_types::{Result, SqlError, bail};

use crate::temporary::register;
use crate::{CatalogCache, Errand, Object, ObjectId, Sequence, sequence, stored};

const FIRST: i64 = ObjectId::FIRST_UNRESERVED.0 as i64;
/// Higher ids are negative to clients that take them for `integer`, and the system's views have some.
const LAP: i64 = (1 << 31) - FIRST;
/// For how many draws a thread goes by one reading of all definitions.
const WINDOW: i64 = 1 << 22;

/// A value of the counter.
#[derive(Clone, Copy)]
pub(crate) struct Drawn(i64);

impl Drawn {
    pub fn id(self) -> ObjectId {
        ObjectId((FIRST + (self.0 - FIRST) % LAP) as u32)
    }
}

/// The values in a range of the counter whose ids are in use.
#[derive(Default)]
pub(crate) struct Taken {
    window: Range<i64>,
    values: BTreeSet<i64>,
}

fn counter() -> Sequence {
    Sequence::counter(stored::OBJECT_IDS, i64::MAX)
}

impl CatalogCache {
    pub(crate) async fn draw_id(&self) -> Result<Drawn> {
        let mut skipped = 0;
        loop {
            let values = sequence::take(&self.engine, &counter(), skipped + 1).await?;
            let value = values.next + values.count as i64 - 1;
            if value < FIRST + LAP {
                return Ok(Drawn(value));
            }
            if !self.taken_ids.borrow().window.contains(&value) {
                self.taken_ids.replace(Box::pin(self.find_taken(value..value + WINDOW)).await?);
            }
            let taken = self.taken_ids.borrow();
            skipped = match (value..).take_while(|it| taken.values.contains(it)).count() {
                0 => return Ok(Drawn(value)),
                run => run as u64 - 1,
            };
        }
    }

    async fn find_taken(&self, window: Range<i64>) -> Result<Taken> {
        let errand = Errand::begin(&self.engine)?;
        let snapshot = errand.snapshot().await?;
        let mut objects =
            Vec::from_iter(stored::load(&errand, snapshot, stored::SHARED).await?.into_values());
        objects.extend(stored::load_all(&errand, snapshot).await?.into_iter().map(|it| it.1));
        for entry in register::entries(&self.engine).await? {
            objects.push(entry.object()?);
        }
        let (start, mut values) = (i64::from(Drawn(window.start).id().0), BTreeSet::new());
        for some in objects.chunks(32) {
            tokio::task::yield_now().await;
            let mut tree = to_tree(some)?;
            let ids = ids_in(&mut tree).into_iter().filter_map(|it| it.as_i64());
            let due =
                ids.filter(|&id| id >= FIRST).map(|id| window.start + (id - start).rem_euclid(LAP));
            values.extend(due.filter(|value| window.contains(value)));
        }
        Ok(Taken { window, values })
    }

    /// For the commit of a transaction whose first id this was.
    pub(crate) async fn check_draw(&self, first: Drawn) -> Result<()> {
        if sequence::stored_position(&self.engine, &counter()).await?.last_value - first.0 > LAP / 2
        {
            bail!(
                SERIALIZATION_FAILURE,
                "could not serialize access because the transaction's object ids may have been used again"
            );
        }
        Ok(())
    }
}

/// The generic form reaches every id, also in kinds of object that are added later.
pub(crate) fn to_tree(objects: &[Object]) -> Result<Json> {
    serde_json::to_value(objects).map_err(SqlError::internal)
}

pub(crate) fn ids_in(tree: &mut Json) -> Vec<&mut Json> {
    let (mut unseen, mut places) = (vec![tree], Vec::new());
    while let Some(node) = unseen.pop() {
        match node {
            Json::Array(items) => unseen.extend(items),
            Json::Object(fields) => {
                for (name, field) in fields {
                    match name.as_str() {
                        "oid" | "array_oid" => places.push(field),
                        _ => unseen.push(field),
                    }
                }
            }
            _ => {}
        }
    }
    places
}
