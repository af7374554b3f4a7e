//! The second, lasting encoding of types and definitions.
//!
//! Their `Serialize` is whole, so a message or a copy loses nothing. But postcard names no field, and what is on disk can
//! gain none in its middle. So a later field is marked `#[serde(with = "stored_form::omitted")]`, and is left out
//! inside a [`Stored`], and only there. Whoever stores it must then keep it beside the rest, if it matters.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

thread_local! {
    /// Serde has no other way to tell a field what it lies in.
    static IS_STORED: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn is_stored() -> bool {
    IS_STORED.get()
}

/// Holds the state to return to, also after a panic.
struct Inside(bool);

impl Inside {
    fn enter() -> Inside {
        Inside(IS_STORED.replace(true))
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        IS_STORED.set(self.0);
    }
}

/// Wraps whatever has a type or a definition in it and outlives the process. For a field, use `#[serde(with = "stored_form")]`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent, bound(serialize = "T: Serialize", deserialize = "T: Deserialize<'de>"))]
pub struct Stored<T>(#[serde(with = "self")] pub T);

pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    let _inside = Inside::enter();
    value.serialize(to)
}

pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    let _inside = Inside::enter();
    T::deserialize(from)
}

/// For a field that the stored form lacks, and that has its default when it is read from there.
pub mod omitted {
    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        // In postcard, a unit takes no byte.
        if IS_STORED.get() { to.serialize_unit() } else { value.serialize(to) }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        if IS_STORED.get() {
            <()>::deserialize(from).map(|()| T::default())
        } else {
            T::deserialize(from)
        }
    }
}
