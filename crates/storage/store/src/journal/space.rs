//! Winning space back: which segments can go, which are worth cleaning, and the reserve.
//!
//! Cleaning needs space before it gives any. So some is held back from the start, and is handed
//! out a batch at a time once the disk is full. The journal is *short* until it has all of it
//! again. Space that is *set aside* for a node's next entries is kept in the reserve too, on top of its own.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use serde::{Deserialize, Serialize};
use tidepool_base::storage::SET_ASIDE_FOR;
use tidepool_base::{Incarnation, Moment, planted};

use super::{Journal, Segment, failed};
use crate::{Config, FileId, StoreError};

/// A refusal is remembered for this many top-ups, which is longer than a node takes to ask again.
const REFUSAL_TOP_UPS: u32 = 15;
const FREE_BYTES_PER_BORROWED_BYTE: u64 = 4;

/// A write that the reserve could not be enlarged for. The journal stays short while that is still
/// asked for, or nodes would hear of a full disk and of space in turn.
#[derive(Clone, Copy)]
pub(super) struct Refusal {
    needed_bytes: u64,
    top_ups_left: u32,
}

pub(super) struct SetAside {
    bytes: u64,
    since: Moment,
}

impl Segment {
    fn garbage_bytes(&self) -> u64 {
        self.length.saturating_sub(self.live_bytes)
    }
}

/// The closed segments that a boot would replay. They can't go before the next inventory.
#[derive(Default)]
pub(crate) struct Tail {
    pub bytes: u64,
    pub garbage_bytes: u64,
    pub has_damage: bool,
}

/// How a lane's disk stands. A store sheds slices at one level of it, and takes them only well above that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Space {
    pub live_bytes: u64,
    pub file_bytes: u64,
    /// None while the journal is short.
    pub free_bytes: u64,
    pub segment_bytes: u64,
}

impl Space {
    /// Whether less than about a tenth would be free, even once the cleaner has caught up.
    pub fn is_scarce(self) -> bool {
        let kept = (self.live_bytes / 2).saturating_add(self.segment_bytes).saturating_mul(3);
        let free_bytes = self.free_bytes.saturating_add(self.file_bytes.saturating_sub(kept));
        self.free_bytes == 0 || !Space { free_bytes, ..self }.has_room(0, 10)
    }

    /// Whether, with `bytes` more of live data, what is free would still be `percent` of the files, and a few segments.
    pub fn has_room(self, bytes: u64, percent: u64) -> bool {
        let added = bytes.saturating_add(bytes / 3);
        let files = self.file_bytes.saturating_add(added);
        let base = files.saturating_add(self.segment_bytes.saturating_mul(10));
        self.free_bytes >= (base / 100 * percent).saturating_add(added)
    }
}

impl Journal {
    pub fn space(&self) -> Space {
        Space {
            live_bytes: self.live_bytes,
            file_bytes: self.file_bytes,
            free_bytes: if self.is_short { 0 } else { self.free_bytes },
            segment_bytes: self.segment_bytes(),
        }
    }

    pub fn is_short(&self) -> bool {
        self.is_short
    }

    /// Whether more than half of the reserve is gone, so that the rest is for the cleaner alone.
    pub fn is_desperate(&self) -> bool {
        self.is_short && self.reserve_bytes < self.wanted_reserve() / 2
    }

    /// Keeps `bytes` for `node` in place of what it had, if there is room. If not, it keeps what it had.
    pub fn set_aside(&mut self, now: Moment, node: Incarnation, bytes: u64) -> bool {
        let had = self.set_aside.get(&node).map_or(0, |it| it.bytes);
        let is_granted = bytes <= had || self.enlarge_reserve_by(bytes - had);
        self.set_aside
            .insert(node, SetAside { bytes: if is_granted { bytes } else { had }, since: now });
        is_granted
    }

    fn enlarge_reserve_by(&mut self, bytes: u64) -> bool {
        self.free_bytes = self.disk.free_bytes();
        if self.is_short || bytes > self.room() {
            return false;
        }
        let needed = self.committed_reserve() + self.all_set_aside() + bytes;
        let wanted = needed + self.wanted_reserve() / 2;
        if self.reserve_bytes < wanted {
            self.reserve_bytes = self.disk.reserve(wanted);
        }
        self.reserve_bytes >= needed
    }

    fn all_set_aside(&self) -> u64 {
        let all = self.set_aside.values().filter(|_| !planted!(space_promised_twice));
        all.map(|it| it.bytes).sum()
    }

    /// Whether a copy from a peer would leave what is set aside.
    pub fn has_room_to_copy(&self, bytes: usize) -> bool {
        !self.is_short && (self.all_set_aside() == 0 || bytes as u64 <= self.disk.free_bytes())
    }

    /// Whether this much more could be written for `node` from the reserve alone, with some left to record what
    /// frees space. The reserve grows for that if it can. A batch that found no space at all would
    /// stop the replica's reads too.
    pub fn make_room(&mut self, node: Incarnation, bytes: usize) -> bool {
        let (bytes, own) = (bytes as u64, self.set_aside.get(&node).map_or(0, |it| it.bytes));
        let of_others = if bytes <= own { 0 } else { self.all_set_aside() - own };
        let needed = self.committed_reserve() + bytes + of_others;
        if self.reserve_bytes < needed && !self.is_short {
            self.reserve_bytes =
                self.disk.reserve(needed.next_multiple_of(self.segment_bytes() / 16));
            self.is_short = self.reserve_bytes < needed;
        }
        if self.reserve_bytes < needed && !planted!(refused_write_forgotten) {
            self.refusal = Some(Refusal { needed_bytes: needed, top_ups_left: REFUSAL_TOP_UPS });
        } else if let Some(kept) = self.set_aside.get_mut(&node) {
            kept.bytes = own.saturating_sub(bytes);
        }
        self.reserve_bytes >= needed
    }

    /// The largest write that nodes should begin. One of this size leaves half of the reserve, unless
    /// it is so small that the next will find the journal short.
    pub fn room(&self) -> u64 {
        let kept = self.committed_reserve() + self.segment_bytes() / 16;
        let reserve = self.reserve_bytes.saturating_sub(self.all_set_aside());
        // It may still be enlarged for an earlier write.
        let usable = reserve - reserve.min(self.wanted_reserve()) / 2;
        self.free_bytes.saturating_add(usable).saturating_sub(kept).max(reserve / 4)
    }

    /// Whether a boot may copy this much. It must leave something for the recovery and the DROP
    /// that it makes possible.
    pub fn has_room_to_boot(&self, bytes: usize) -> bool {
        let needed = self.committed_reserve() + bytes as u64 + self.wanted_reserve() / 16;
        bytes == 0 || !self.is_desperate() || self.reserve_bytes >= needed
    }

    pub fn forget_lapsed_set_asides(&mut self, now: Moment) {
        self.set_aside.retain(|_, it| now - it.since < SET_ASIDE_FOR);
    }

    pub fn top_up_reserve(&mut self) {
        self.refusal = self.refusal.and_then(|refusal| {
            Some(Refusal { top_ups_left: refusal.top_ups_left.checked_sub(1)?, ..refusal })
        });
        let wanted = self.wanted_reserve().max(self.refusal.map_or(0, |it| it.needed_bytes));
        // What is set aside may lean on half of the reserve, as any write may.
        let least = match self.all_set_aside() {
            0 => wanted,
            bytes => wanted.max(self.committed_reserve() + bytes + self.wanted_reserve() / 2),
        };
        if !(least..=2 * least.max(self.committed_reserve())).contains(&self.reserve_bytes) {
            self.reserve_bytes = self.disk.reserve(least);
        }
        self.free_bytes = self.disk.free_bytes();
        // Nodes refuse large commits by `room`, so no write may ever come to find the disk full.
        self.is_short = self.reserve_bytes < wanted || self.free_bytes < self.segment_bytes() / 256;
        self.close_head_if_due();
    }

    /// Frees room for the batch, and no more: the other lane may be waiting for space too.
    pub fn draw_on_reserve(&mut self) -> bool {
        let before = self.reserve_bytes;
        let needed = self.sealed_bytes() as u64 + self.segment_bytes() / 256;
        self.reserve_bytes = self.disk.reserve(before.saturating_sub(needed));
        self.is_short = true;
        self.reserve_bytes < before
    }

    fn committed_reserve(&self) -> u64 {
        (self.sealed_bytes() + self.batch.size_bytes()) as u64 + self.segment_bytes() / 32
    }

    fn sealed_bytes(&self) -> usize {
        self.sealed.as_ref().map_or(0, |sealed| sealed.batch.bytes().len())
    }

    /// Enough to clean a few segments and take an inventory, yet little for a quiet store. It
    /// changes in steps, since each change is work for the file system.
    fn wanted_reserve(&self) -> u64 {
        let step = self.segment_bytes() / 4;
        let bytes = self.file_bytes.min(3 * self.segment_bytes()) + self.file_bytes / 32;
        bytes / step * step + step / 4
    }

    pub fn takes_inventories(&self) -> bool {
        self.replay_start.is_some()
    }

    pub fn tail(&self) -> Tail {
        let mut tail = Tail::default();
        for (_, segment) in self.segments.range(self.first_kept()..self.head()) {
            tail.bytes += segment.length;
            tail.garbage_bytes += segment.garbage_bytes();
            tail.has_damage |= segment.is_damaged;
        }
        tail
    }

    /// Segments without a live payload. Their other records must be repeated before they go.
    pub fn dead_segments(&self) -> Vec<FileId> {
        let dead = self.removable().filter(|(_, segment)| segment.live_bytes == 0);
        dead.map(|(file, _)| file).collect()
    }

    pub fn remove(&mut self, file: FileId) -> Result<(), StoreError> {
        // It may have been found dead again while the first finding waited for its sync.
        let Some(segment) = self.segments.remove(&file) else { return Ok(()) };
        assert_eq!(segment.live_bytes, 0);
        self.file_bytes -= segment.length;
        match self.disk.remove(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.map_err(failed("remove", file)),
        }
    }

    /// How large the files may be before they are cleaned.
    pub fn allowed_bytes(&self, config: &Config) -> u64 {
        let slack = self.tail().garbage_bytes.max(2 * self.segment_bytes());
        // The emptier a segment may get, the less of it is moved. So space that no one needs is put to that use.
        let [least, most] = config.space_percents.map(|it| self.live_bytes * it / 100);
        match self.replay_start {
            Some(_) => most.min(least + self.free_bytes / FREE_BYTES_PER_BORROWED_BYTE) + slack,
            // Logs are small and die soon, so moving them is seldom worth a commit's time.
            None => 2 * (self.live_bytes + slack),
        }
    }

    /// The damaged segments, and enough others to bring the files back within `allowed` bytes.
    /// They are ranked as in Rosenblum and Ousterhout's log-structured file system: an old segment
    /// is worth cleaning at a higher cost, since what is left in it will not die by itself.
    pub fn choose_victims(&self, allowed: u64) -> BTreeSet<FileId> {
        if self.is_short {
            return self.affordable_victims();
        }
        let is_damaged = |(file, segment): (FileId, &Segment)| segment.is_damaged.then_some(file);
        let mut victims: BTreeSet<FileId> = self.removable().filter_map(is_damaged).collect();
        let Some(excess) = self.file_bytes.checked_sub(allowed) else { return victims };

        let mut ranked: Vec<(u64, FileId, u64)> = (self.removable())
            .map(|(file, segment)| {
                let (garbage, age) = (segment.garbage_bytes(), u64::from(self.head().0 - file.0));
                (1000 * garbage / (segment.length + segment.live_bytes + 1) * age, file, garbage)
            })
            .collect();
        // Finding what lives in the victims takes a pass over the index, so make it worthwhile.
        let mut wanted = excess.max(self.file_bytes / 64);
        ranked.sort_unstable();
        while let Some((_, file, garbage)) = ranked.pop().filter(|_| wanted > 0) {
            victims.insert(file);
            wanted = wanted.saturating_sub(garbage);
        }
        victims
    }

    pub fn can_afford(&self, victims: &BTreeSet<FileId>) -> bool {
        let segments = victims.iter().filter_map(|file| self.segments.get(file));
        !self.is_short || segments.map(|each| each.live_bytes).sum::<u64>() <= self.reserve_bytes
    }

    /// The emptiest segments, as many as can be moved into half of what is left of the reserve.
    fn affordable_victims(&self) -> BTreeSet<FileId> {
        let is_worthwhile = |segment: &Segment| segment.garbage_bytes() >= segment.length / 32;
        let mut ranked: Vec<(u64, FileId)> = (self.removable())
            .filter(|(_, segment)| is_worthwhile(segment))
            .map(|(file, segment)| (segment.live_bytes, file))
            .collect();
        ranked.sort_unstable();
        let mut room = self.reserve_bytes / 2;
        let affordable = ranked.into_iter().map_while(|(live_bytes, file)| {
            room = room.checked_sub(live_bytes)?;
            Some(file)
        });
        affordable.collect()
    }

    fn first_kept(&self) -> FileId {
        self.replay_start.unwrap_or(self.head())
    }

    fn removable(&self) -> impl Iterator<Item = (FileId, &Segment)> {
        let end = self.first_kept().min(self.synced_end().0);
        self.segments.range(..end).map(|(file, segment)| (*file, segment))
    }
}
