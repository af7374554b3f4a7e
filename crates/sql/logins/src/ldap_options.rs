//! What an `ldap` rule says: which servers to ask, and how a user's name leads to an entry.

use std::collections::BTreeMap;

use rustls::pki_types::ServerName;

const PLACEHOLDER: &str = "$username";
/// A filter is parsed and encoded by recursion.
const MAX_FILTER_PARTS: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ldap {
    /// Each is asked only if those before it do not answer.
    pub(crate) servers: Vec<(ServerName<'static>, u16)>,
    /// Whether TLS begins with StartTLS, and not at once.
    pub(crate) starts_in_cleartext: bool,
    pub(crate) naming: Naming,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Naming {
    Pattern { prefix: String, suffix: String },
    Search { base: String, filter: String, reader: Option<String> },
}

impl Ldap {
    /// Removes the options that it uses.
    pub(crate) fn take_from(options: &mut BTreeMap<&str, &str>) -> Result<Ldap, String> {
        let mut take = |name| options.remove(name);
        let starts_in_cleartext = match (take("ldapscheme"), take("ldaptls")) {
            (Some("ldaps"), None | Some("0")) => false,
            (None | Some("ldap"), Some("1")) => true,
            _ => {
                return Err(
                    "ldap needs ldapserver, and for TLS either ldapscheme=ldaps or ldaptls=1"
                        .to_owned(),
                );
            }
        };
        let port = take("ldapport").unwrap_or(if starts_in_cleartext { "389" } else { "636" });
        let server = |name: &str| {
            let (host, port) = match name.rsplit_once(':') {
                Some((host, port)) if !host.contains(':') => (host, port),
                _ => (name, port),
            };
            let both = ServerName::try_from(host.to_owned()).ok().zip(port.parse().ok());
            both.ok_or("ldapserver takes hosts, each with a port or else ldapport")
        };
        let servers: Vec<_> = take("ldapserver")
            .unwrap_or_default()
            .split_whitespace()
            .map(server)
            .collect::<Result<_, _>>()?;
        if servers.is_empty() {
            return Err("ldap needs ldapserver".to_owned());
        }
        let naming = match take("ldapbasedn") {
            Some(base) => {
                let filter = take("ldapsearchfilter").map(str::to_owned);
                let filter = filter.unwrap_or_else(|| {
                    format!("({}={PLACEHOLDER})", take("ldapsearchattribute").unwrap_or("uid"))
                });
                if !filter.contains(PLACEHOLDER) {
                    return Err(format!("ldapsearchfilter lacks {PLACEHOLDER}"));
                }
                if filter.matches('(').count() > MAX_FILTER_PARTS {
                    return Err(format!("ldapsearchfilter has over {MAX_FILTER_PARTS} parts"));
                }
                ldap3::parse_filter(filter_for(&filter, "name"))
                    .map_err(|_| "the filter of the search is malformed")?;
                Naming::Search {
                    base: base.to_owned(),
                    filter,
                    reader: take("ldapbinddn").map(str::to_owned),
                }
            }
            None => match [take("ldapprefix"), take("ldapsuffix")] {
                [None, None] => {
                    return Err("ldap needs ldapbasedn, or ldapprefix and ldapsuffix".to_owned());
                }
                parts => {
                    let [prefix, suffix] = parts.map(|it| it.unwrap_or_default().to_owned());
                    Naming::Pattern { prefix, suffix }
                }
            },
        };
        Ok(Ldap { servers, starts_in_cleartext, naming })
    }
}

pub(crate) fn filter_for(filter: &str, user: &str) -> String {
    filter.replace(PLACEHOLDER, &ldap3::ldap_escape(user))
}
