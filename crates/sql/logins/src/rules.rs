//! Which rule a login falls under.

use std::net::IpAddr;

use ipnet::IpNet;
use tidepool_catalog::Catalog;
use tidepool_types::{Result, sql_error};

use crate::{Ldap, Token};

#[derive(Debug)]
pub struct Rules(pub Vec<Rule>);

#[derive(Debug)]
pub struct Rule {
    pub line: usize,
    /// `host`, `hostssl`, `hostnossl`, or `local`, which no client is.
    pub kind: String,
    pub databases: Vec<Token>,
    pub users: Vec<Token>,
    /// `None` for any.
    pub network: Option<IpNet>,
    pub method: Method,
    /// Whether the client must show the user's certificate.
    pub needs_certificate: bool,
    /// As they were written.
    pub options: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Method {
    Reject,
    Password,
    Certificate,
    Directory(Ldap),
}

/// What a client claims, and where it is.
#[derive(Clone, Copy)]
pub struct Applicant<'a> {
    pub user: &'a str,
    pub database: &'a str,
    pub address: IpAddr,
    pub is_encrypted: bool,
}

impl Method {
    pub fn name(&self) -> &'static str {
        match self {
            Method::Reject => "reject",
            Method::Password => "scram-sha-256",
            Method::Certificate => "cert",
            Method::Directory(_) => "ldap",
        }
    }
}

impl Rules {
    /// The first rule that matches decides. It is never one that rejects.
    pub fn admitting(&self, catalog: &Catalog, applicant: Applicant<'_>) -> Result<&Rule> {
        let is_member = |group: &str| {
            let both = catalog.role_named(applicant.user).zip(catalog.role_named(group));
            both.is_some_and(|(user, group)| catalog.is_member(user.id, group.id))
        };
        let verdict = match self.0.iter().find(|rule| rule.matches(applicant, &is_member)) {
            Some(rule) if rule.method != Method::Reject => return Ok(rule),
            Some(_) => "a login rule rejects",
            None => "no login rule admits",
        };
        let Applicant { user, database, address, is_encrypted } = applicant;
        let (host, encryption) = (address.to_canonical(), if is_encrypted { "SSL" } else { "no" });
        Err(sql_error!(
            INVALID_AUTHORIZATION_SPECIFICATION,
            "{verdict} host \"{host}\", user \"{user}\", database \"{database}\", {encryption} encryption"
        ))
    }

    /// A group counts whoever is in it, since a dump grants the memberships after it has set the rules.
    pub fn may_admit_a_superuser(&self, catalog: &Catalog) -> bool {
        let may_be_superuser = |name: &Token| {
            name.keyword().is_some_and(|it| it == "all" || it.starts_with('+'))
                || catalog.role_named(&name.text).is_some_and(|it| it.superuser && it.can_login)
        };
        let admitting =
            self.0.iter().filter(|it| it.method != Method::Reject && it.kind != "local");
        admitting.flat_map(|it| &it.users).any(may_be_superuser)
    }
}

impl Rule {
    fn matches(&self, applicant: Applicant<'_>, is_member: &dyn Fn(&str) -> bool) -> bool {
        let Applicant { user, database, address, is_encrypted } = applicant;
        let is_database = |name: &Token| match name.keyword() {
            Some("all") => true,
            Some("sameuser") => database == user,
            Some("samerole" | "samegroup") => is_member(database),
            // It stands for physical replication, of which there is none.
            Some("replication") => false,
            _ => name.text == database,
        };
        let is_user = |name: &Token| match name.keyword() {
            Some("all") => true,
            Some(word) if let Some(group) = word.strip_prefix('+') => is_member(group),
            _ => name.text == user,
        };
        let is_kind = match &*self.kind {
            "hostssl" => is_encrypted,
            "hostnossl" => !is_encrypted,
            kind => kind == "host",
        };
        is_kind
            && self.network.is_none_or(|it| it.contains(&address.to_canonical()))
            && self.databases.iter().any(is_database)
            && self.users.iter().any(is_user)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rule_goes_by_encryption_database_user_and_network() {
        let matches = |line: &str, address: &str| {
            let applicant = Applicant {
                user: "ann",
                database: "bank",
                address: address.parse().unwrap(),
                is_encrypted: true,
            };
            Rules::parse(&format!("{line} reject")).unwrap().0[0]
                .matches(applicant, &|group| group == "staff")
        };
        for (line, address, expected) in [
            ("host all all 10.1.0.0/16", "10.1.255.255", true),
            ("host all all 10.1.0.0/16", "::ffff:10.1.0.1", true),
            ("host all all ::ffff:10.1.0.0/112", "10.1.0.1", true),
            ("host all all 10.1.0.0/16", "10.2.0.0", false),
            ("host all all 10.1.2.3 255.255.0.0", "10.1.0.1", true),
            ("host all all 0.0.0.0/0", "::1", false),
            ("hostssl other, bank bob,ann all", "::1", true),
            ("hostnossl all all all", "::1", false),
            ("local all all", "::1", false),
            ("host all +staff all", "::1", true),
            ("host all \"+staff\",\"all\",Ann,+board all", "::1", false),
            ("host sameuser,samerole,replication,\"all\" all all", "::1", false),
        ] {
            assert_eq!(matches(line, address), expected, "{line} from {address}");
        }
    }
}
