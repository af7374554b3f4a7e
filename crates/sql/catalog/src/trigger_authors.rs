//! Carries the author of a trigger through a dump, in a comment at the end of its CREATE TRIGGER.
//!
//! pg_dump copies that text as it is, and PostgreSQL passes over the comment.

use crate::{Catalog, ObjectId};

const OPENING: &str = "/* tidepool: made by ";
const CLOSING: &str = " */";

impl Catalog {
    /// It has no name if the role was dropped.
    pub(crate) fn note_of_author(&self, author: ObjectId) -> String {
        let name = self.role(author).map(|it| escaped(&it.name)).unwrap_or_default();
        format!("{OPENING}{name}{CLOSING}")
    }

    /// Whom a statement's note names. If there is no such role, the trigger gets only the rights that all have.
    pub fn author_noted_in(&self, statement: &str) -> Option<ObjectId> {
        let (_, name) = statement.trim_end().strip_suffix(CLOSING)?.rsplit_once(OPENING)?;
        let role = self.roles().find(|it| escaped(&it.name) == name);
        Some(role.map_or(ObjectId::EVERYONE, |it| it.id))
    }
}

/// No name may end the comment, and it must read the same in any encoding.
fn escaped(name: &str) -> String {
    let spelled = |byte: u8| match byte.is_ascii_alphanumeric() || byte == b'_' {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    name.bytes().map(spelled).collect()
}
