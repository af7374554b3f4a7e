//! The definitions of one database, indexed so that a copy with a few changes costs little.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tidepool_txn::TopicHash;

use crate::{Object, ObjectId};

/// Objects to put, and with `None` to remove.
pub(crate) type Changes = BTreeMap<ObjectId, Option<Object>>;

/// Something that a catalog can be asked.
///
/// **Invariant:** the answer changes only if an object does that has, or had, this among its [`topics`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Topic {
    Object(ObjectId),
    All,
    Kind(Kind),
    Temporary,
    /// A schema, and the hash of a name in it.
    Name(ObjectId, u64),
    TableOfIndex(ObjectId),
    PartitionsOf(ObjectId),
    ReferencesTo(ObjectId),
    SequencesOf(ObjectId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    Schema,
    Table,
    View,
    Sequence,
    Function,
    Enum,
    Role,
    Domain,
    Composite,
    Extension,
    Database,
    Range,
    Collation,
    Publication,
}

impl Topic {
    /// Schemas, roles and databases have their names in the schema `ObjectId(0)`.
    pub fn name(schema: ObjectId, name: &str) -> Topic {
        Topic::Name(schema, crate::table_locks::hash_of_name(name.as_bytes()))
    }

    /// Nodes tell each other of these.
    #[inline]
    pub fn hashed(self) -> TopicHash {
        let (variant, subject, name): (u64, u32, u64) = match self {
            Topic::Object(id) => (0, id.0, 0),
            Topic::All => (1, 0, 0),
            Topic::Kind(kind) => (2, kind as u32, 0),
            Topic::Temporary => (3, 0, 0),
            Topic::Name(schema, name) => (4, schema.0, name),
            Topic::TableOfIndex(id) => (5, id.0, 0),
            Topic::PartitionsOf(id) => (6, id.0, 0),
            Topic::ReferencesTo(id) => (7, id.0, 0),
            Topic::SequencesOf(id) => (8, id.0, 0),
        };
        TopicHash::of((variant << 32 | u64::from(subject)) ^ name)
    }
}

/// Its own id comes first.
pub(crate) fn topics(object: &Object) -> Vec<Topic> {
    let named = |name| Topic::name(object.schema().unwrap_or_default(), name);
    let mut topics = vec![Topic::Object(object.id()), Topic::All, named(object.name())];
    topics.extend(object.is_temporary().then_some(Topic::Temporary));
    let kind = match object {
        Object::Schema(_) => Kind::Schema,
        Object::Table(table) => {
            let indexes = table.index_names();
            topics.extend(indexes.flat_map(|(id, name)| [Topic::TableOfIndex(id), named(name)]));
            topics.extend(table.partition.iter().map(|it| Topic::PartitionsOf(it.parent)));
            topics.extend(table.foreign_keys.iter().map(|it| Topic::ReferencesTo(it.parent)));
            Kind::Table
        }
        Object::Sequence(sequence) => {
            topics.extend(sequence.owned_by.map(|owner| Topic::SequencesOf(owner.0)));
            Kind::Sequence
        }
        Object::View(_) => Kind::View,
        Object::Function(_) => Kind::Function,
        Object::Enum(_) => Kind::Enum,
        Object::Role(_) => Kind::Role,
        Object::Domain(_) => Kind::Domain,
        Object::Composite(_) => Kind::Composite,
        Object::Extension(_) => Kind::Extension,
        Object::Database(_) => Kind::Database,
        Object::Range(_) => Kind::Range,
        Object::Collation(_) => Kind::Collation,
        Object::Publication(_) => Kind::Publication,
    };
    topics.push(Topic::Kind(kind));
    topics
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Definitions {
    objects: Segmented<ObjectId, Object>,
    /// In order of id.
    members: Segmented<Topic, Arc<Vec<ObjectId>>>,
}

impl Definitions {
    #[inline]
    pub fn get(&self, id: ObjectId) -> Option<&Object> {
        self.objects.of(&id).get(&id)
    }

    /// In order of id. [`Topic::Object`] is for [`Self::get`].
    pub fn about(&self, topic: Topic) -> impl DoubleEndedIterator<Item = &Object> {
        let ids = self.members.of(&topic).get(&topic).map_or(&[][..], |ids| ids);
        ids.iter().map(|&id| self.get(id).expect("it is indexed"))
    }

    /// The changes must be [linked](crate::type_links).
    pub fn with(&self, changes: Changes) -> Definitions {
        let mut changed = self.clone();
        for (id, new) in changes {
            let [before, after] =
                [self.get(id), new.as_ref()].map(|it| it.map(topics).unwrap_or_default());
            if before != after {
                before.into_iter().skip(1).for_each(|topic| changed.unlist(topic, id));
                after.into_iter().skip(1).for_each(|topic| changed.list(topic, id));
            }
            match new {
                Some(object) => changed.objects.own(&id).insert(id, object),
                None => changed.objects.own(&id).remove(&id),
            };
        }
        changed
    }

    fn list(&mut self, topic: Topic, id: ObjectId) {
        let ids = Arc::make_mut(self.members.own(&topic).entry(topic).or_default());
        if let Err(position) = ids.binary_search(&id) {
            ids.insert(position, id);
        }
    }

    fn unlist(&mut self, topic: Topic, id: ObjectId) {
        let segment = self.members.own(&topic);
        let Some(ids) = segment.get_mut(&topic) else { return };
        match ids.binary_search(&id) {
            Ok(_) if ids.len() == 1 => _ = segment.remove(&topic),
            Ok(position) => _ = Arc::make_mut(ids).remove(position),
            Err(_) => {}
        }
    }

    /// Its objects that `other` lacks, or has in another form.
    pub fn unlike<'a>(&'a self, other: &'a Definitions) -> impl Iterator<Item = &'a Object> {
        let segments = self.objects.0.iter().zip(&other.objects.0);
        segments.filter(|(own, theirs)| !Arc::ptr_eq(own, theirs)).flat_map(|(own, theirs)| {
            own.iter().filter(|(id, object)| theirs.get(id) != Some(object)).map(|it| it.1)
        })
    }
}

/// A prime, so that the keys of one segment differ in all bits of their hashes.
const SEGMENTS: usize = 251;

/// A hash map whose copies share the segments that neither has changed.
#[derive(Clone, Debug)]
struct Segmented<K, V>(Box<[Arc<FxHashMap<K, V>>]>);

impl<K, V> Default for Segmented<K, V> {
    fn default() -> Self {
        Segmented(std::iter::repeat_n(Arc::default(), SEGMENTS).collect())
    }
}

impl<K: Clone + Hash, V: Clone> Segmented<K, V> {
    #[inline]
    fn of(&self, key: &K) -> &FxHashMap<K, V> {
        &self.0[FxBuildHasher.hash_one(key) as usize % SEGMENTS]
    }

    fn own(&mut self, key: &K) -> &mut FxHashMap<K, V> {
        Arc::make_mut(&mut self.0[FxBuildHasher.hash_one(key) as usize % SEGMENTS])
    }
}
