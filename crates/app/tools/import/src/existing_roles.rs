//! Keeps an import from changing a role that is not its own. Roles belong to the whole cluster, so
//! another database may depend on one.
//!
//! The roles are read before and after the import's statements, in their transaction. So no statement
//! can be forgotten, and one that changes nothing needs no consent.

use std::collections::{BTreeMap, BTreeSet};

use postgres::{Client, Transaction};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use ring::digest;

use crate::settings::Setting;
use crate::{Error, inventory};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(crate) enum ExistingRoles {
    /// Leave them as they are on the target
    Keep,
    /// Give them the source's attributes, passwords, memberships and settings
    Replace,
}

/// A role's name, and one thing about it, such as its password.
type Aspect = (String, String);

/// A digest of each aspect of the roles that an import has created, as it left them.
pub(crate) type CreatedRoles = BTreeMap<Aspect, Vec<u8>>;

const LOGIN: &str = "LOGIN";
const PASSWORD: &str = "password";

/// The statements that make an aspect what it is, and that remove it.
#[derive(PartialEq)]
struct Value {
    set: String,
    unset: String,
}

impl Value {
    fn digest(&self) -> Vec<u8> {
        digest::digest(&digest::SHA256, self.set.as_bytes()).as_ref().to_vec()
    }
}

/// The target's roles at one moment.
pub(crate) struct Roles(BTreeMap<Aspect, Value>);

impl Roles {
    pub fn read(target: &mut Transaction<'_>) -> Result<Roles, Error> {
        let mut values = BTreeMap::new();
        let mut add = |role: &str, aspect: &str, set, unset| {
            if !role.starts_with("pg_") {
                values.insert((role.to_owned(), aspect.to_owned()), Value { set, unset });
            }
        };
        let sql = "SELECT rolname::text, rolconnlimit, rolpassword, nullif(rolvaliduntil::text, 'infinity'),
                shobj_description(oid, 'pg_authid'), rolsuper, rolinherit, rolcreaterole, rolcreatedb,
                rolcanlogin, rolbypassrls, rolreplication FROM ";
        let catalog = crate::access::catalog_of_roles(target)?;
        for row in target.query(&format!("{sql}{catalog}"), &[])? {
            let name: &str = row.get(0);
            let alter = |clause: String| format!("ALTER ROLE {} {clause}", escape_identifier(name));
            for (position, flag) in (5usize..).zip(crate::access::FLAGS) {
                let prefix = if row.get(position) { "" } else { "NO" };
                add(name, flag, alter(format!("{prefix}{flag}")), alter(format!("NO{flag}")));
            }
            let limit = |limit: i32| alter(format!("CONNECTION LIMIT {limit}"));
            add(name, "connection limit", limit(row.get(1)), limit(-1));
            for (position, aspect, start, none) in [
                (2, PASSWORD, alter("PASSWORD".into()), "NULL"),
                (3, "expiry", alter("VALID UNTIL".into()), "'infinity'"),
                (4, "comment", format!("COMMENT ON ROLE {} IS", escape_identifier(name)), "NULL"),
            ] {
                if let Some(text) = row.get::<usize, Option<&str>>(position).map(escape_literal) {
                    add(name, aspect, format!("{start} {text}"), format!("{start} {none}"));
                }
            }
        }
        for (group, member) in memberships(target)? {
            let (of, whom) = (escape_identifier(&group), escape_identifier(&member));
            let (set, unset) =
                (format!("GRANT {of} TO {whom}"), format!("REVOKE {of} FROM {whom}"));
            add(&group, &format!("member {member}"), set.clone(), unset.clone());
            add(&member, &format!("membership in {group}"), set, unset);
        }
        let sql = "SELECT rolname::text, it FROM pg_db_role_setting JOIN pg_roles ON oid = setrole,
            unnest(setconfig) it WHERE setdatabase = 0";
        for row in target.query(sql, &[])? {
            let (role, setting): (&str, &str) = (row.get(0), row.get(1));
            let (name, value) = setting.split_once('=').unwrap_or((setting, ""));
            let setting = Setting {
                role: Some(role.into()),
                is_local: false,
                name: name.into(),
                value: value.into(),
            };
            let (set, unset) = setting.statements("");
            add(role, &format!("setting {name}"), set, unset);
        }
        Ok(Roles(values))
    }

    pub fn created_since(&self, target: &mut Transaction<'_>) -> Result<CreatedRoles, Error> {
        let new =
            Roles::read(target)?.0.into_iter().filter(|((role, _), _)| !has_role(&self.0, role));
        Ok(new.map(|(aspect, value)| (aspect, value.digest())).collect())
    }

    /// Judges what the transaction has done to these roles since they were read. It may change what the
    /// import itself has made and no one has touched. Returns the warnings.
    pub fn protect(
        &self,
        created: &CreatedRoles,
        consent: Option<ExistingRoles>,
        source: &mut Client,
        target: &mut Transaction<'_>,
    ) -> Result<Vec<String>, Error> {
        let now = Roles::read(target)?;
        let mut conflicts = self.other_ways_in(source, target)?;
        conflicts.retain(|(role, _)| !has_role(created, role));
        for aspect in BTreeSet::from_iter(self.0.keys().chain(now.0.keys())) {
            let (role, before, after) = (&aspect.0, self.0.get(aspect), now.0.get(aspect));
            let is_own = has_role(created, role)
                && created.get(aspect) == before.map(Value::digest).as_ref();
            if before == after || is_own || !has_role(&self.0, role) {
                continue;
            }
            conflicts.insert(aspect.clone());
            if consent == Some(ExistingRoles::Keep) {
                // The source's code would run as a superuser.
                if aspect.1 == "SUPERUSER" && after.is_some_and(|it| it.set == it.unset) {
                    return Err(Error::SuperusersNamesake(role.clone()));
                }
                let revert = before.map(|it| &it.set).or(after.map(|it| &it.unset));
                target.batch_execute(revert.expect("they differ"))?;
            }
        }
        let conflicts = Vec::from_iter(conflicts);
        let described = conflicts.chunk_by(|one, next| one.0 == next.0).map(|of_role| {
            let aspects = Vec::from_iter(of_role.iter().map(|it| it.1.as_str()));
            format!("{} ({})", of_role[0].0, aspects.join(", "))
        });
        let fate = match consent {
            None if conflicts.is_empty() => return Ok(Vec::new()),
            None => return Err(Error::ExistingRoles(described.collect())),
            Some(ExistingRoles::Keep) => "stays as it is",
            Some(ExistingRoles::Replace) => "gets what that has, in every database",
        };
        Ok(described
            .map(|it| format!("the role {it} differs from the source's, and {fate}"))
            .collect())
    }

    /// The members and passwords that only the target has. They would open what the source grants to the role.
    fn other_ways_in(
        &self,
        source: &mut Client,
        target: &mut Transaction<'_>,
    ) -> Result<BTreeSet<Aspect>, Error> {
        let catalog = crate::access::catalog_of_roles(source)?;
        let ordinary = format!("SELECT rolname::text FROM {catalog} WHERE NOT rolsuper");
        let namesakes = BTreeSet::from_iter(inventory::objects(source, &ordinary)?);
        let (ours, theirs) = (memberships(target)?, memberships(source)?);
        let members = ours.difference(&theirs).filter(|(group, _)| namesakes.contains(group));
        let members = members.map(|(group, member)| (group.clone(), format!("member {member}")));
        let passwords = inventory::objects(source, &format!("{ordinary} AND rolpassword IS NULL"))?;
        let passwords = passwords.into_iter().map(|role| (role, PASSWORD.to_owned()));
        Ok(members.chain(passwords).filter(|aspect| self.0.contains_key(aspect)).collect())
    }
}

fn has_role<T>(aspects: &BTreeMap<Aspect, T>, role: &str) -> bool {
    aspects.contains_key(&(role.to_owned(), LOGIN.to_owned()))
}

/// Each group with each of its members.
fn memberships(
    client: &mut impl postgres::GenericClient,
) -> Result<BTreeSet<(String, String)>, Error> {
    let sql =
        "SELECT pg_get_userbyid(roleid)::text, pg_get_userbyid(member)::text FROM pg_auth_members";
    Ok(client.query(sql, &[])?.iter().map(|row| (row.get(0), row.get(1))).collect())
}
