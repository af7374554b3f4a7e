//! Roles, and what they may do to an object.

use std::ops::BitOr;

use serde::{Deserialize, Serialize};

use crate::{ObjectId, Verifier};

/// The setting of the first role that is the whole cluster's, and no session's.
pub const LOGIN_RULES: &str = "tidepool.login_rules";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub id: ObjectId,
    pub name: String,
    pub superuser: bool,
    pub can_login: bool,
    pub can_create_roles: bool,
    pub can_create_databases: bool,
    pub can_replicate: bool,
    pub bypasses_row_security: bool,
    /// Whether it has the privileges of the roles that it is a member of without SET ROLE.
    pub inherits: bool,
    /// If the first role has none, it logs in with the password that the cluster was created with.
    pub password: Option<Verifier>,
    /// When its password stops being accepted, as a `timestamptz`.
    pub valid_until: Option<i64>,
    /// The most sessions that it may have in the whole cluster.
    pub connection_limit: Option<u32>,
    pub member_of: Vec<ObjectId>,
    pub default_grants: Vec<DefaultGrants>,
    /// What its sessions start with, in any database, as names and values.
    pub settings: Vec<(String, String)>,
    pub comment: Option<String>,
    /// Those of its settings that a superuser is known to have stored, each with its database if it is for one.
    /// Earlier releases let any role store its own `pgaudit.` settings.
    pub vouched_settings: Vec<(Option<ObjectId>, String)>,
    /// Only release 0.6 reads it.
    pub is_since_hidden_constants: bool,
    /// The temporary objects that REASSIGN OWNED has given it, whatever owner their own definitions name.
    #[serde(with = "tidepool_types::stored_form::omitted")]
    pub heirlooms: Vec<crate::Heirloom>,
}

impl Role {
    /// A role that can't log in and may do nothing special.
    pub fn new(id: ObjectId, name: String) -> Role {
        Role {
            id,
            name,
            superuser: false,
            can_login: false,
            can_create_roles: false,
            can_create_databases: false,
            can_replicate: false,
            bypasses_row_security: false,
            settings: Vec::new(),
            inherits: true,
            password: None,
            valid_until: None,
            connection_limit: None,
            member_of: Vec::new(),
            default_grants: Vec::new(),
            comment: None,
            vouched_settings: Vec::new(),
            is_since_hidden_constants: true,
            heirlooms: Vec::new(),
        }
    }
}

/// A set of privileges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u16);

impl Privileges {
    pub const NONE: Privileges = Privileges(0);
    pub const INSERT: Privileges = Privileges(1);
    pub const SELECT: Privileges = Privileges(1 << 1);
    pub const UPDATE: Privileges = Privileges(1 << 2);
    pub const DELETE: Privileges = Privileges(1 << 3);
    pub const TRUNCATE: Privileges = Privileges(1 << 4);
    pub const REFERENCES: Privileges = Privileges(1 << 5);
    pub const TRIGGER: Privileges = Privileges(1 << 6);
    pub const EXECUTE: Privileges = Privileges(1 << 7);
    pub const USAGE: Privileges = Privileges(1 << 8);
    pub const CREATE: Privileges = Privileges(1 << 9);

    pub const TEMPORARY: Privileges = Privileges(1 << 10);
    pub const CONNECT: Privileges = Privileges(1 << 11);

    pub const ALL: Privileges = Privileges((1 << 12) - 1);

    /// Each privilege, with its name and its letter in an access list, in PostgreSQL's order.
    pub const EACH: [(Privileges, &'static str, char); 12] = [
        (Self::INSERT, "INSERT", 'a'),
        (Self::SELECT, "SELECT", 'r'),
        (Self::UPDATE, "UPDATE", 'w'),
        (Self::DELETE, "DELETE", 'd'),
        (Self::TRUNCATE, "TRUNCATE", 'D'),
        (Self::REFERENCES, "REFERENCES", 'x'),
        (Self::TRIGGER, "TRIGGER", 't'),
        (Self::EXECUTE, "EXECUTE", 'X'),
        (Self::USAGE, "USAGE", 'U'),
        (Self::CREATE, "CREATE", 'C'),
        (Self::TEMPORARY, "TEMPORARY", 'T'),
        (Self::CONNECT, "CONNECT", 'c'),
    ];

    pub fn named(name: &str) -> Option<Privileges> {
        let name = if name.eq_ignore_ascii_case("temp") { "temporary" } else { name };
        Self::EACH.iter().find(|each| each.1.eq_ignore_ascii_case(name)).map(|each| each.0)
    }

    pub fn contains(self, other: Privileges) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn intersects(self, other: Privileges) -> bool {
        self.0 & other.0 != 0
    }

    pub fn without(self, other: Privileges) -> Privileges {
        Privileges(self.0 & !other.0)
    }
}

impl BitOr for Privileges {
    type Output = Privileges;

    fn bitor(self, other: Privileges) -> Privileges {
        Privileges(self.0 | other.0)
    }
}

/// The kinds of object that differ in which privileges apply to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grantable {
    /// Views too.
    Table,
    Sequence,
    Function,
    Type,
    Schema,
    Database,
}

impl Grantable {
    pub fn all_privileges(self) -> Privileges {
        match self {
            Grantable::Table => Privileges((Privileges::TRIGGER.0 << 1) - 1),
            Grantable::Sequence => Privileges::SELECT | Privileges::UPDATE | Privileges::USAGE,
            Grantable::Function => Privileges::EXECUTE,
            Grantable::Type => Privileges::USAGE,
            Grantable::Database => Privileges::CREATE | Privileges::TEMPORARY | Privileges::CONNECT,
            Grantable::Schema => Privileges::USAGE | Privileges::CREATE,
        }
    }

    /// As in PostgreSQL, everyone may use a new function, type or database, and only its owner
    /// anything else.
    pub fn first_access(self, owner: ObjectId) -> Access {
        let everyone = match self {
            Grantable::Function | Grantable::Type => Some(self.all_privileges()),
            Grantable::Database => Some(Privileges::TEMPORARY | Privileges::CONNECT),
            _ => None,
        };
        let everyone = everyone.map(|privileges| (ObjectId::EVERYONE, privileges));
        Access {
            owner,
            grants: everyone.into_iter().chain([(owner, self.all_privileges())]).collect(),
        }
    }
}

/// What a role's new objects of one kind grant, in one schema or in all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DefaultGrants {
    pub database: ObjectId,
    pub kind: Grantable,
    pub schema: Option<ObjectId>,
    pub access: Access,
}

/// Who owns an object, and who may use it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub owner: ObjectId,
    /// The owner's own privileges are listed too, and can be revoked like any others.
    pub grants: Vec<(ObjectId, Privileges)>,
}

impl Access {
    pub fn granted_to(&self, grantee: ObjectId) -> Privileges {
        self.grants
            .iter()
            .find(|grant| grant.0 == grantee)
            .map_or(Privileges::NONE, |grant| grant.1)
    }

    pub fn grant(&mut self, grantee: ObjectId, privileges: Privileges) {
        match self.grants.iter_mut().find(|grant| grant.0 == grantee) {
            Some(grant) => grant.1 = grant.1 | privileges,
            None if privileges == Privileges::NONE => {}
            None => self.grants.push((grantee, privileges)),
        }
    }

    pub fn revoke(&mut self, grantee: ObjectId, privileges: Privileges) {
        for grant in self.grants.iter_mut().filter(|grant| grant.0 == grantee) {
            grant.1 = grant.1.without(privileges);
        }
        self.grants.retain(|grant| grant.1 != Privileges::NONE);
    }

    /// GRANT, or else REVOKE.
    pub fn change(&mut self, is_grant: bool, grantees: &[ObjectId], privileges: Privileges) {
        for &grantee in grantees {
            if is_grant {
                self.grant(grantee, privileges)
            } else {
                self.revoke(grantee, privileges)
            }
        }
    }

    /// Hands the object over, along with the privileges of the old owner.
    pub fn set_owner(&mut self, owner: ObjectId) {
        let privileges = self.granted_to(self.owner);
        self.revoke(self.owner, privileges);
        self.grant(owner, privileges);
        self.owner = owner;
    }
}
