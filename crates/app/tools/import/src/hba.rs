//! Which roles the source's `pg_hba.conf` admits on their passwords.
//!
//! A password that is carried works from anywhere. So wherever the rules leave a doubt, it is not carried.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use postgres::{Client, Row};

use crate::access::catalog_of_roles;
use crate::address::Address;
use crate::hba_greetings::{self, Greeting};
use crate::inventory::objects;
use crate::{Error, hba_files};

/// For each role, the rules for TCP that apply to it in this database, in their order.
/// Unlike `pg_has_role`, a rule counts no superuser as a member of every group.
const RULES_OF_ROLES: &str = "
    WITH RECURSIVE groups(member, name, id) AS (
        SELECT oid, rolname::text, oid FROM pg_roles
        UNION SELECT g.member, pg_get_userbyid(roleid)::text, roleid FROM groups g JOIN pg_auth_members m ON m.member = id),
    roles(name, groups) AS (SELECT pg_get_userbyid(member)::text, array_agg(name) FROM groups GROUP BY member),
    rules AS (SELECT row_number() OVER () AS position, * FROM pg_hba_file_rules)
    SELECT name, type, address, netmask, auth_method, coalesce(options::text, '') ~ 'clientcert', is_named
    FROM roles, rules, LATERAL (SELECT EXISTS (SELECT FROM unnest(user_name) it WHERE CASE
            WHEN it = 'all' THEN false
            WHEN it ~ '^/' THEN name ~ substr(it, 2)
            WHEN it ~ '^[+]' THEN substr(it, 2) = ANY (groups)
            ELSE it = name END)) naming(is_named)
    WHERE type <> 'local' AND (is_named OR 'all' = ANY (user_name))
      AND EXISTS (SELECT FROM unnest(database) it WHERE CASE
            WHEN it = 'sameuser' THEN name = current_database()
            WHEN it ~ '^/' THEN current_database() ~ substr(it, 2)
            WHEN it IN ('samerole', 'samegroup') THEN current_database()::text = ANY (groups)
            ELSE it IN ('all', current_database()) END)
    ORDER BY position";

/// One warning about the rules that go by a client's address or its encryption.
const LIMITING_RULES: &str = "
    SELECT 'the source''s pg_hba.conf limits where or how clients connect, which is not carried; see to that before they come: '
           || string_agg(format('line %s (%s)', line_number, concat_ws(' ', type, address, netmask, auth_method)), ', ')
    FROM pg_hba_file_rules WHERE error IS NULL AND database <> '{replication}' AND type <> 'local'
      AND (type <> 'host' OR address <> 'all' AND coalesce(netmask, '') NOT IN ('0.0.0.0', '::'))
    HAVING count(*) > 0";

pub(crate) struct Hba {
    /// By each role's name.
    rules: BTreeMap<String, Vec<Rule>>,
    /// Why the rules in force are not known. There are then none here.
    pub doubt: Option<String>,
}

struct Rule {
    /// Whether it applies without TLS, and with it.
    transports: [bool; 2],
    clients: Clients,
    demand: Demand,
    greeting: Greeting,
    /// By the role's name or a group's, and not by `all`.
    is_named: bool,
}

#[derive(PartialEq)]
enum Clients {
    All,
    Network(IpNet),
    /// Host names, `samehost` and `samenet`.
    Named(String),
}

#[derive(Clone, Copy, PartialEq)]
enum Demand {
    Nothing,
    Password,
    /// Such as a directory's word, or a certificate.
    OtherProof,
    Refusal,
}

impl Hba {
    pub fn read(source: &mut Client) -> Result<Hba, Error> {
        let mut hba = Hba { rules: BTreeMap::new(), doubt: hba_files::doubt(source)? };
        if hba.doubt.is_none() {
            for row in source.query(RULES_OF_ROLES, &[])? {
                hba.rules.entry(row.get(0)).or_default().push(Rule::of(&row));
            }
        }
        Ok(hba)
    }

    /// A link may have moved since the last reload, which no file's time shows. So the source must greet as its files say,
    /// wherever they admit a password from here.
    pub fn verified(self, address: &Address, source: &mut Client) -> Result<Hba, Error> {
        let session = "SELECT inet_client_addr(), ssl, current_database()::text FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
        let session = source.query_one(session, &[])?;
        let Some(here) = session.get::<_, Option<IpAddr>>(0) else { return Ok(self) };
        let transport = usize::from(session.get::<_, bool>(1));
        let may_match = |it: &&Rule| {
            it.transports[transport]
                && !matches!(it.clients, Clients::Network(network) if !network.contains(&here))
        };
        let carried = format!(
            "SELECT rolname::text FROM {} WHERE rolpassword ~ '^SCRAM-'",
            catalog_of_roles(source)?
        );
        for role in objects(source, &carried)?.iter().filter(|it| self.admits_password_of(it)) {
            if let Some(first) = self.rules[role].iter().find(may_match)
                && first.demand == Demand::Password
                && !matches!(first.clients, Clients::Named(_))
                && hba_greetings::of(address, session.get(2), role)?
                    .is_some_and(|it| it != first.greeting)
            {
                let doubt = format!(
                    "the server does not ask {role} for a password as they say, so it has loaded others"
                );
                return Ok(Hba { rules: BTreeMap::new(), doubt: Some(doubt) });
            }
        }
        Ok(self)
    }

    pub fn admits_password_of(&self, role: &str) -> bool {
        let all = self.rules.get(role).map_or(&[][..], Vec::as_slice);
        let reached = all.iter().enumerate().filter(|(at, it)| it.is_reached_past(&all[..*at]));
        let rules = Vec::from_iter(reached.map(|(_, rule)| rule));
        // Under `trust` no password is ever tried, so that says nothing for one that another rule keeps out.
        let is_trusted = rules.iter().all(|it| it.admits());
        let opens =
            |it: &Rule| it.demand == Demand::Password || it.demand == Demand::Nothing && is_trusted;
        // A rule that names the role says what is meant for it.
        match rules.iter().find(|it| it.is_named && (opens(it) || !it.admits())) {
            Some(first) => opens(first),
            None => {
                rules.iter().any(|it| opens(it))
                    && rules.iter().all(|it| it.demand != Demand::OtherProof || it.is_loopback())
            }
        }
    }
}

pub(crate) fn warning_of_limits(source: &mut Client) -> Result<Vec<String>, Error> {
    if may_read(source)? { objects(source, LIMITING_RULES) } else { Ok(Vec::new()) }
}

fn may_read(source: &mut Client) -> Result<bool, Error> {
    let sql = "SELECT has_table_privilege('pg_hba_file_rules', 'SELECT')
        AND has_function_privilege('pg_hba_file_rules()', 'EXECUTE')";
    Ok(source.query_one(sql, &[])?.get(0))
}

impl Rule {
    fn of(row: &Row) -> Rule {
        let (kind, address): (&str, &str) = (row.get(1), row.get(2));
        let parse = |text: &str| text.parse::<IpAddr>().ok();
        let network = parse(address).zip(row.get::<_, Option<&str>>(3).and_then(parse));
        let clients = match network.and_then(|(first, mask)| IpNet::with_netmask(first, mask).ok())
        {
            // A server may well listen for IPv4 alone.
            Some(IpNet::V4(it)) if it.netmask() == Ipv4Addr::UNSPECIFIED => Clients::All,
            Some(network) => Clients::Network(network),
            None if address == "all" => Clients::All,
            None => Clients::Named(address.to_owned()),
        };
        let demand = match row.get(4) {
            "reject" => Demand::Refusal,
            _ if kind == "hostgssenc" || row.get(5) => Demand::OtherProof,
            "trust" => Demand::Nothing,
            "password" | "md5" | "scram-sha-256" => Demand::Password,
            _ => Demand::OtherProof,
        };
        let transports = match kind {
            "hostssl" => [false, true],
            "hostnossl" => [true, false],
            "hostgssenc" => [false, false],
            _ => [true, true],
        };
        let greeting = match row.get(4) {
            "password" => Greeting::AsksInClear,
            "md5" | "scram-sha-256" => Greeting::AsksForHash,
            _ => Greeting::Other,
        };
        Rule { transports, clients, demand, greeting, is_named: row.get(6) }
    }

    fn admits(&self) -> bool {
        matches!(self.demand, Demand::Nothing | Demand::Password)
    }

    fn is_loopback(&self) -> bool {
        match &self.clients {
            Clients::All => false,
            Clients::Network(network) => network.network().is_loopback(),
            Clients::Named(name) => name == "localhost" || name == "samehost",
        }
    }

    /// The first rule that matches a connection decides.
    fn is_reached_past(&self, earlier: &[Rule]) -> bool {
        let covers = |it: &Rule| match (&it.clients, &self.clients) {
            (Clients::Network(outer), Clients::Network(inner)) => outer.contains(inner),
            (outer, inner) => *outer == Clients::All || outer == inner,
        };
        (0..2).any(|transport| {
            self.transports[transport]
                && !earlier.iter().any(|it| it.transports[transport] && covers(it))
        })
    }
}
