//! A page with its fences, and its form in the stores.
//!
//! ```text
//! stored page = format:u8 is_cut:u8 is_compressed:u8 length:varint image delta*
//! image       = page intents?
//! delta       = (key timestamp change)*
//! ```

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Edits, Key, KeyRange, Row, Timestamp};

use crate::history::Version;
use crate::intents::Intents;
use crate::{Horizon, Inner, Leaf, Link, Retired, Step, compression};

/// Every tree starts as a root over one leaf. Neither is stored until it changes.
pub const ROOT: u64 = 0;
pub const FIRST_LEAF: u64 = 1;

const FORMAT: u8 = 2;
/// The image goes on with the leaf's [`Intents`].
const FORMAT_WITH_INTENTS: u8 = 3;

#[derive(Debug, thiserror::Error)]
pub enum Corrupt {
    #[error(
        "the page has format {0}, but this release reads formats {FORMAT} and {FORMAT_WITH_INTENTS}"
    )]
    Format(u8),
    #[error("the page is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the page can't be decompressed")]
    Compression,
}

/// A place among the keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position<'key> {
    At(&'key [u8]),
    /// Just below a key: where a reverse scan starts.
    Before(&'key [u8]),
    End,
}

impl<'key> Position<'key> {
    /// Whether it belongs on the page that starts at `fence`, or further right.
    #[inline]
    pub fn reaches(self, fence: &[u8]) -> bool {
        match self {
            Position::At(key) => key >= fence,
            Position::Before(key) => key > fence,
            Position::End => true,
        }
    }

    /// Where a scan of `range` starts.
    pub fn first_in(range: &'key KeyRange, reverse: bool) -> Position<'key> {
        match &range.end {
            _ if !reverse => Position::At(&range.start),
            Some(end) => Position::Before(end),
            None => Position::End,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Leaf(Leaf),
    Inner(Inner),
    Retired(Retired),
    /// A retired page with rows, until its heir has stored them.
    Bequest(Retired, Leaf),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The fences. The start never changes; a split lowers the end, and absorbing raises it.
    pub range: KeyRange,
    /// The page that starts at `range.end`, if that is not the end of the tree.
    pub right: Option<u64>,
    pub body: Body,
}

impl Page {
    /// What a page holds before its first write, if it is one that every tree starts with.
    pub fn initial(number: u64) -> Option<Page> {
        match number {
            ROOT => Some(Page::root(1, &[Link { start: Key::new(), page: FIRST_LEAF }])),
            FIRST_LEAF => Some(Page::whole(Body::Leaf(Leaf::default()))),
            _ => None,
        }
    }

    pub fn root(level: u8, links: &[Link]) -> Page {
        Page::whole(Body::Inner(Inner::new(level, links)))
    }

    fn whole(body: Body) -> Page {
        Page { range: KeyRange::default(), right: None, body }
    }

    pub fn level(&self) -> u8 {
        self.inner().map_or(0, Inner::level)
    }

    pub fn leaf(&self) -> Option<&Leaf> {
        if let Body::Leaf(leaf) = &self.body { Some(leaf) } else { None }
    }

    pub fn leaf_mut(&mut self) -> Option<&mut Leaf> {
        if let Body::Leaf(leaf) = &mut self.body { Some(leaf) } else { None }
    }

    #[inline]
    pub fn has_intents(&self) -> bool {
        self.leaf().is_some_and(|leaf| !leaf.intents.is_empty())
    }

    /// Those of a leaf or a bequest.
    pub(crate) fn rows(&self) -> Option<&Leaf> {
        self.leaf().or(self.bequest())
    }

    /// `None` if there is nothing to say of them.
    fn intents(&self) -> Option<&Intents> {
        let intents = &self.rows()?.intents;
        (!intents.is_empty() || intents.need_image || intents.resolved_through > Timestamp::ZERO)
            .then_some(intents)
    }

    fn set_intents(&mut self, mut intents: Intents) {
        if let Body::Leaf(leaf) | Body::Bequest(_, leaf) = &mut self.body {
            intents.measure();
            leaf.intents = intents;
        }
    }

    pub fn inner(&self) -> Option<&Inner> {
        if let Body::Inner(inner) = &self.body { Some(inner) } else { None }
    }

    pub fn inner_mut(&mut self) -> Option<&mut Inner> {
        if let Body::Inner(inner) = &mut self.body { Some(inner) } else { None }
    }

    pub fn size_bytes(&self) -> usize {
        match &self.body {
            Body::Leaf(leaf) | Body::Bequest(_, leaf) => leaf.size_bytes(),
            Body::Inner(inner) => inner.size_bytes(),
            Body::Retired(_) => 0,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Page>() + self.leaf().map_or(self.size_bytes(), Leaf::memory_bytes)
    }

    /// Starts to load what a search for `key` will read, or with no key, what a prune will.
    #[inline]
    pub fn prefetch(&self, key: Option<&[u8]>, step: Step) {
        match &self.body {
            Body::Leaf(leaf) => leaf.prefetch(key, step),
            Body::Inner(inner) => key.into_iter().for_each(|key| inner.prefetch(key, step)),
            Body::Retired(_) | Body::Bequest(..) => {}
        }
    }

    /// The right neighbour, if `position` lies past this page.
    #[inline]
    pub fn step_right(&self, position: Position<'_>) -> Option<Link> {
        let end = self.range.end.as_ref()?;
        position.reaches(end).then(|| Link {
            start: end.clone(),
            page: self.right.expect("a page with an upper fence has a right neighbour"),
        })
    }

    /// A copy of the part in `range`, as a page of its own.
    pub fn slice(&self, range: KeyRange, right: Option<u64>) -> Page {
        let body = match &self.body {
            Body::Leaf(leaf) => Body::Leaf(leaf.slice(&range)),
            Body::Inner(inner) => Body::Inner(inner.slice(&range)),
            Body::Retired(_) | Body::Bequest(..) => unreachable!("a retired page is never cut"),
        };
        Page { range, right, body }
    }

    /// Notes that the changes in `range` so far need not go into a delta.
    pub fn mark_saved(&mut self, range: &KeyRange) {
        if let Some(leaf) = self.leaf_mut() {
            leaf.take_unsaved(range, |_, _| {});
            leaf.intents.take_unsaved(range).for_each(drop);
        }
    }

    /// The whole page, for the stores. All its changes count as saved from now on.
    pub fn take_image(&mut self) -> Vec<u8> {
        self.encode(false)
    }

    /// [`Page::take_image`], for the write that splits or retires a page.
    pub fn take_cut_image(&mut self) -> Vec<u8> {
        self.encode(true)
    }

    /// Whether a stored page starts with an image from [`Page::take_cut_image`].
    pub fn is_cut_image(stored: &[u8]) -> bool {
        stored.get(1) == Some(&1)
    }

    fn encode(&mut self, is_cut: bool) -> Vec<u8> {
        self.mark_saved(&KeyRange::default());
        self.leaf_mut().into_iter().for_each(Leaf::note_image);
        let plain = postcard::to_extend(self, Vec::with_capacity(self.size_bytes() + 256));
        let (format, plain) = match self.intents() {
            Some(intents) => {
                (FORMAT_WITH_INTENTS, plain.and_then(|it| postcard::to_extend(intents, it)))
            }
            None => (FORMAT, plain),
        };
        let plain = plain.expect("writing to memory can't fail");
        let compressed = compression::compress(&plain);
        let image = serde_bytes::Bytes::new(compressed.as_ref().unwrap_or(&plain));
        let stored = (format, is_cut, compressed.is_some(), image);
        postcard::to_extend(&stored, Vec::with_capacity(image.len() + 16))
            .expect("writing to memory can't fail")
    }

    /// The changes since the last image or delta. Inner pages have no deltas.
    pub fn take_delta(&mut self) -> Option<Vec<u8>> {
        let mut delta = Vec::with_capacity(128);
        let leaf = self.leaf_mut().filter(|leaf| !leaf.intents.need_image)?;
        for it in leaf.intents.take_unsaved(&KeyRange::default()) {
            postcard::to_io(&(&it.key, it.timestamp, StoredChange::Put(&it.encoded)), &mut delta)
                .expect("writing to memory can't fail");
        }
        leaf.take_unsaved(&KeyRange::default(), |key, version| {
            postcard::to_io(&(key, version.timestamp, &version.change), &mut delta)
                .expect("writing to memory can't fail");
        });
        Some(delta)
    }

    /// Reads an image and the deltas that follow it.
    pub fn from_stored(bytes: &[u8]) -> Result<Page, Corrupt> {
        Page::load(bytes, None)
    }

    /// [`Page::from_stored`] and then a prune, if there is a horizon, but quicker.
    pub fn load(bytes: &[u8], horizon: Option<&Horizon>) -> Result<Page, Corrupt> {
        let (format, bytes) = postcard::take_from_bytes::<u8>(bytes)?;
        if format != FORMAT && format != FORMAT_WITH_INTENTS {
            return Err(Corrupt::Format(format));
        }
        let ((_is_cut, is_compressed, image), mut deltas) =
            postcard::take_from_bytes::<(bool, bool, &[u8])>(bytes)?;
        let image = compression::expand(image, is_compressed).ok_or(Corrupt::Compression)?;
        let (mut page, rest): (Page, _) = postcard::take_from_bytes(&image)?;
        if format == FORMAT_WITH_INTENTS {
            page.set_intents(postcard::from_bytes(rest)?);
        }
        if let Body::Leaf(leaf) | Body::Bequest(_, leaf) = &mut page.body {
            leaf.uncover_rows();
        }
        let Some(leaf) = page.leaf_mut() else { return Ok(page) };
        let mut changes: Vec<(&[u8], Timestamp, StoredChange<'_>)> = Vec::with_capacity(64);
        while !deltas.is_empty() {
            let (change, rest) = postcard::take_from_bytes(deltas)?;
            changes.push(change);
            deltas = rest;
        }
        changes.sort_unstable_by_key(|&(key, timestamp, _)| (key, timestamp));
        let mut inserts = Vec::with_capacity(changes.len());
        for run in changes.chunk_by(|one, next| one.0 == next.0) {
            if let &[(key, timestamp, StoredChange::Put(row))] = run
                && horizon.is_some()
                && !tidepool_base::is_intent(row)
                && let Some(insert) = leaf.new_key(key, timestamp, row)
            {
                inserts.push(insert);
                continue;
            }
            for (key, timestamp, change) in run {
                let version = Version { timestamp: *timestamp, change: change.into(), saved: true };
                leaf.insert(&Key::from(*key), version);
            }
        }
        leaf.pack(inserts.iter().copied());
        horizon.into_iter().for_each(|horizon| leaf.prune(horizon));
        Ok(page)
    }
}

/// For `#[serde(with)]` on a page in a message. Without it, the page goes without its intents.
pub mod with_intents {
    use std::borrow::Borrow;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Intents, Page};

    pub fn serialize<S: Serializer>(page: &impl Borrow<Page>, to: S) -> Result<S::Ok, S::Error> {
        let page: &Page = page.borrow();
        (page, page.intents()).serialize(to)
    }

    pub fn deserialize<'de, P: From<Page>, D: Deserializer<'de>>(from: D) -> Result<P, D::Error> {
        let (mut page, intents) = <(Page, Option<Intents>)>::deserialize(from)?;
        intents.into_iter().for_each(|intents| page.set_intents(intents));
        Ok(page.into())
    }
}

/// A [`Change`] where it lies in a delta or a log. Most go from there straight into the packed rows.
#[derive(Serialize, Deserialize)]
pub enum StoredChange<'delta> {
    Put(#[serde(with = "serde_bytes")] &'delta [u8]),
    Delete,
    Edit(Edits),
}

impl From<&StoredChange<'_>> for Change {
    fn from(stored: &StoredChange<'_>) -> Change {
        match stored {
            StoredChange::Put(row) => Change::Put(Row::from(*row)),
            StoredChange::Delete => Change::Delete,
            StoredChange::Edit(edits) => Change::Edit(edits.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded::<Page>("pages");
    }
}
