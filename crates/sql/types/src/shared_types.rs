//! Keeps the records that share a type in memory from each getting a copy of it when they are sent or spilled.
//!
//! A type has its fields' names and all labels of its enums, so it can be a thousand times the size of a record.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{RecordType, stored_form};

const MOST_RECENT_TYPES: usize = 64;

thread_local! {
    /// Inside a [`Sharing`], the types that it has spelled out so far.
    static SPELLED: RefCell<Option<Vec<Arc<RecordType>>>> = const { RefCell::new(None) };
    /// Those that were last read, the latest first, so that records which come one by one share them too.
    static RECENT: RefCell<Vec<Weak<RecordType>>> = const { RefCell::new(Vec::new()) };
}

/// Wraps values among which each type is spelled out only once. For a field, use `#[serde(with = "shared_types")]`.
/// It changes nothing in the [stored form](stored_form).
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound(serialize = "T: Serialize", deserialize = "T: Deserialize<'de>"))]
pub struct Sharing<T>(#[serde(with = "self")] pub T);

/// Ends the outermost [`Sharing`], also after a panic.
struct Outermost;

impl Outermost {
    fn enter() -> Option<Outermost> {
        SPELLED.with_borrow(Option::is_none).then(|| {
            SPELLED.set(Some(Vec::new()));
            Outermost
        })
    }
}

impl Drop for Outermost {
    fn drop(&mut self) {
        SPELLED.set(None);
    }
}

pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    let _outermost = Outermost::enter();
    value.serialize(to)
}

pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    let _outermost = Outermost::enter();
    T::deserialize(from)
}

/// For a record's type.
pub mod mention {
    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Mention {
        First(Arc<RecordType>),
        /// By its position in [`SPELLED`].
        Again(usize),
    }

    fn is_shared() -> bool {
        SPELLED.with_borrow(Option::is_some) && !stored_form::is_stored()
    }

    pub fn serialize<S: Serializer>(of: &Arc<RecordType>, to: S) -> Result<S::Ok, S::Error> {
        if !is_shared() {
            return of.serialize(to);
        }
        match SPELLED.with_borrow(|all| all.iter().flatten().position(|it| it == of)) {
            Some(position) => Mention::Again(position).serialize(to),
            None => Mention::First(note_spelled(of.clone())).serialize(to),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<RecordType>, D::Error> {
        if !is_shared() {
            return Arc::deserialize(from).map(intern);
        }
        match Mention::deserialize(from)? {
            Mention::First(of) => Ok(note_spelled(intern(of))),
            Mention::Again(position) => SPELLED
                .with_borrow(|all| all.as_ref()?.get(position).cloned())
                .ok_or_else(|| D::Error::custom("a record's type was never spelled out")),
        }
    }

    fn note_spelled(of: Arc<RecordType>) -> Arc<RecordType> {
        SPELLED.with_borrow_mut(|all| all.as_mut().expect("it is shared").push(of.clone()));
        of
    }

    fn intern(of: Arc<RecordType>) -> Arc<RecordType> {
        RECENT.with_borrow_mut(|recent| {
            let known = recent.iter().filter_map(Weak::upgrade).find(|it| *it == of);
            known.unwrap_or_else(|| {
                recent.truncate(MOST_RECENT_TYPES - 1);
                recent.insert(0, Arc::downgrade(&of));
                of
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored_form::Stored;
    use crate::{Text, Type, Value};

    fn records() -> Vec<Value> {
        let types = ["a", "b"].map(|letter| {
            RecordType::collated(vec![(Text::new(letter.repeat(1000)), Type::Bool)], Vec::new())
        });
        let record = |of: &Arc<RecordType>| Value::record(of.clone(), vec![Value::Bool(true)]);
        types.iter().cycle().take(100).map(record).collect()
    }

    #[test]
    fn an_array_spells_each_type_once() {
        let array = Value::array(records());
        let bytes = postcard::to_stdvec(&array).unwrap();
        assert!(bytes.len() < 3000, "{} bytes", bytes.len());
        let back: Value = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(format!("{back:?}"), format!("{array:?}"));
    }

    #[test]
    fn records_that_come_one_by_one_share_their_type() {
        let bytes = postcard::to_stdvec(&records()[0]).unwrap();
        let both = [(); 2].map(|()| postcard::from_bytes(&bytes).unwrap());
        let [Value::Record(one), Value::Record(other)] = both else { panic!("they are records") };
        assert!(Arc::ptr_eq(&one.of, &other.of));
    }

    #[test]
    fn the_stored_form_shares_nothing() {
        let shared = postcard::to_stdvec(&Stored(Sharing(records())));
        assert_eq!(shared, postcard::to_stdvec(&Stored(records())));
    }
}
