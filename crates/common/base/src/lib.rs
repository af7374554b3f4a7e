//! The words that every layer of tidepool shares. Nothing here does I/O, and only the tests'
//! [`switches`], those of the [`shortcuts`] and the hints of a [`Footprint`] keep state.

mod apart;
pub mod control;
mod footprint;
mod format;
mod ids;
mod increment;
mod key;
mod key_map;
pub mod log_progress;
mod prefetch;
mod row;
pub mod shortcuts;
pub mod storage;
pub mod switches;
mod time;
mod varint;

pub use apart::apart;
pub use footprint::{Footprint, keep_room_warm, keep_warm};
pub use format::{Build, Format};
pub use ids::{ClusterId, Epoch, Incarnation, PageId, StoreId, Timestamp, TransactionId, TreeId};
pub use increment::{Amount, Change, Edit, Edits, Guard, Increment};
pub use key::{Key, KeyRange};
pub use key_map::KeyMap;
pub use prefetch::prefetch;
pub use row::{Field, Fields, Row, RowBatch, is_intent};
pub use shortcuts::{Shortcut, Shortcuts};
pub use time::Moment;
pub use varint::Varint;
