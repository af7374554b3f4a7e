//! Bounds the memory that definitions take.
//!
//! Every thread of every node keeps a copy of each database that its clients use, and reads it again
//! after a restart. So there is no point at which too large a catalog could be refused but the commit
//! that would make it so.

use std::collections::BTreeMap;

use tidepool_types::{Result, bail, sql_error};

use crate::{Catalog, Object, ObjectId, type_links};

/// Well within a row, and within what a thread can read without a pause.
const MAX_DEFINITION_BYTES: usize = 12 << 20;
/// What a definition, and each of its parts, takes in memory beyond its stored form.
const OBJECT_BYTES: usize = 512;
const PART_BYTES: usize = 160;

impl Object {
    /// About how much memory it takes.
    pub(crate) fn size_bytes(&self) -> usize {
        let mut stored = type_links::unlinked(self);
        let labels = if let Object::Enum(it) = self { it.definition.labels.len() } else { 0 };
        let parts = labels + stored.types_mut().len();
        let size = postcard::serialize_with_flavor(&stored, postcard::ser_flavors::Size::default());
        OBJECT_BYTES + parts * PART_BYTES + size.unwrap_or(0)
    }
}

/// Changes that make nothing larger always pass, so that a catalog which is too large can be mended.
pub(crate) fn check(
    committed: &Catalog,
    changes: &BTreeMap<ObjectId, Option<&Object>>,
    limit_bytes: Option<usize>,
) -> Result<()> {
    let weigh = |object: Option<&Object>| {
        object.filter(|it| !it.is_temporary()).map_or(0, Object::size_bytes)
    };
    let (mut before, mut after) = (0, 0);
    for (&id, &object) in changes {
        let (old, new) = (weigh(committed.object(id)), weigh(object));
        if let Some(object) = object.filter(|_| new > old.max(MAX_DEFINITION_BYTES)) {
            let (kind, name) = (object.kind(), object.name());
            bail!(PROGRAM_LIMIT_EXCEEDED, "the definition of {kind} \"{name}\" is too large");
        }
        (before, after) = (before + old, after + new);
    }
    let Some(limit_bytes) = limit_bytes.filter(|_| after > before) else { return Ok(()) };
    if committed.objects().map(Some).map(weigh).sum::<usize>() + after - before > limit_bytes {
        let megabytes = limit_bytes >> 20;
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "the database's definitions are too large")
            .with_detail(format!(
                "Each thread of this node has {megabytes} MB for its copy of them."
            ))
            .with_hint("Drop some, or give the nodes a larger --memory-mib or fewer --threads."));
    }
    Ok(())
}
