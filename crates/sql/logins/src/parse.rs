//! Reads the rules. Whatever is not understood is refused, since a line that was passed over might have kept someone out.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::{IpNet, Ipv4Net};
use tidepool_catalog::MAX_NAME_BYTES;
use tidepool_types::{SqlError, sql_error};

use crate::{Ldap, Method, Rule, Rules, Token, tokens};

/// Every login goes through them.
const MAX_BYTES: usize = 256 << 10;

/// Where the text names that option of PostgreSQL's, so that all from there on can be kept from view.
pub fn mentions_bind_password(text: &str) -> Option<usize> {
    const OPTION: &[u8] = b"ldapbindpass";
    text.as_bytes().windows(OPTION.len()).position(|it| it.eq_ignore_ascii_case(OPTION))
}

impl Rules {
    pub fn parse(text: &str) -> Result<Rules, SqlError> {
        if text.len() > MAX_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the login rules are longer than {MAX_BYTES} bytes"
            ));
        }
        let rule_on = |(number, line): (usize, String)| {
            let invalid = |cause| {
                sql_error!(INVALID_PARAMETER_VALUE, "invalid login rule on line {number}: {cause}")
            };
            parse_line(number, &line).map_err(invalid).transpose()
        };
        tokens::lines(text).filter_map(rule_on).collect::<Result<_, _>>().map(Rules)
    }
}

fn parse_line(line: usize, text: &str) -> Result<Option<Rule>, String> {
    if mentions_bind_password(text).is_some() {
        return Err(
            "the directory's password may not be in the rules; give the nodes --ldap-password-file"
                .to_owned(),
        );
    }
    let mut fields = tokens::fields(text)?.into_iter().peekable();
    if fields.peek().is_none() {
        return Ok(None);
    }
    let mut next = |what| fields.next().ok_or_else(|| format!("it ends before the {what}"));
    let kind = joined(next("type")?);
    if !["host", "hostssl", "hostnossl", "local"].contains(&&*kind) {
        return Err(format!("the type \"{kind}\" is not host, hostssl or hostnossl"));
    }
    let (databases, users) = (names(next("database")?)?, names(next("user")?)?);
    let address = if kind == "local" { "all".to_owned() } else { joined(next("address")?) };
    let network = match address.parse::<IpAddr>() {
        _ if address == "all" => None,
        Ok(bare) => {
            let masked = joined(next("mask")?)
                .parse()
                .ok()
                .and_then(|mask| IpNet::with_netmask(bare, mask).ok());
            Some(masked.ok_or_else(|| {
                format!("{bare} needs the length of its prefix, such as /32, or a mask")
            })?)
        }
        Err(_) => Some(address.parse().map_err(|_| {
            format!("the address \"{address}\" is neither all nor like 10.1.0.0/16")
        })?),
    };
    let method = joined(next("method")?);
    let options = Vec::from_iter(fields.map(joined));
    let (method, needs_certificate) = method_of(&method, &options)?;
    if needs_certificate && kind != "hostssl" {
        return Err("a certificate can be asked for only by hostssl".to_owned());
    }
    Ok(Some(Rule {
        line,
        kind,
        databases,
        users,
        network: network.map(canonical),
        method,
        needs_certificate,
        options,
    }))
}

fn method_of(name: &str, options: &[String]) -> Result<(Method, bool), String> {
    let mut unused = BTreeMap::new();
    for option in options {
        let (name, value) = option.split_once('=').ok_or("an option is not like name=value")?;
        if unused.insert(name, value).is_some() {
            return Err(format!("the option {name} is given twice"));
        }
    }
    let method = match name {
        "reject" => Method::Reject,
        // As in PostgreSQL, a password that is stored for SCRAM is checked by it.
        "scram-sha-256" | "md5" => Method::Password,
        "cert" => Method::Certificate,
        "ldap" => Method::Directory(Ldap::take_from(&mut unused)?),
        _ => {
            return Err(format!(
                "the method \"{name}\" is not scram-sha-256, cert, ldap or reject"
            ));
        }
    };
    let needs_certificate = match unused.remove("clientcert") {
        None => method == Method::Certificate,
        Some("verify-full") => true,
        Some(_) => return Err("clientcert can only be verify-full".to_owned()),
    };
    match unused.keys().next() {
        Some(option) => Err(format!("{name} takes no option {option} here")),
        None => Ok((method, needs_certificate)),
    }
}

/// For a field that is no list. A distinguished name has commas, and may lack quotes.
fn joined(field: Vec<Token>) -> String {
    Vec::from_iter(field.into_iter().map(|it| it.text)).join(",")
}

fn names(field: Vec<Token>) -> Result<Vec<Token>, String> {
    for token @ Token { text, .. } in &field {
        let sign = usize::from(token.keyword().is_some_and(|it| it.starts_with('+')));
        if text.starts_with('/') || token.keyword().is_some_and(|it| it.starts_with('@')) {
            return Err(format!("\"{text}\" is a pattern or a file; list the names, or use +ROLE"));
        } else if !(1..=MAX_NAME_BYTES).contains(&(text.len() - sign)) {
            return Err(format!("\"{text}\" can be no name"));
        }
    }
    Ok(field)
}

/// A client of IPv4 counts as that, also where a socket shows it within IPv6.
fn canonical(network: IpNet) -> IpNet {
    match (network.addr().to_canonical(), network.prefix_len().checked_sub(96)) {
        (IpAddr::V4(address), Some(length)) => Ipv4Net::new_assert(address, length).into(),
        _ => network,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comments_quotes_and_continued_lines_are_read() {
        let text = "\u{feff}# staff\r\n\r\nhost \"a #\"\"b\" all \\\r\n all md5 # the rest\r\nhostssl all all ::/0 cert";
        let Rules(rules) = Rules::parse(text).unwrap();
        assert_eq!(
            Vec::from_iter(rules.iter().map(|it| (it.line, it.method.name()))),
            [(3, "scram-sha-256"), (5, "cert")]
        );
        assert_eq!(rules[0].databases[0].text, "a #\"b");
    }

    #[test]
    fn what_is_not_understood_is_refused_with_its_line() {
        let ldap = "host all all all ldap ldapserver=a";
        let deep = format!("{}(uid=$username){}", "(!".repeat(80_000), ")".repeat(80_000));
        for (line, words) in [
            ("host all all all trust", "the method \"trust\""),
            ("host all all 10.0.0.1 md5", "needs the length"),
            ("host all all 10.0.0.0/33 md5", "the address"),
            ("host all all db.example.com md5", "the address"),
            ("host all /^a all reject", "pattern"),
            ("host all \"ann all reject", "quote"),
            ("host all ann ,bob all reject", "comma"),
            ("host all all all", "before the method"),
            ("host all all all cert", "only by hostssl"),
            ("hostssl all all all cert map=staff", "no option map"),
            (&format!("{ldap} ldapprefix=uid="), "ldapscheme=ldaps or ldaptls=1"),
            (&format!("{ldap} ldaptls=1"), "ldapbasedn"),
            (&format!("{ldap} ldaptls=1 ldapbasedn=o=b ldapprefix=uid="), "no option ldapprefix"),
            (&format!("{ldap} ldaptls=1 ldapbasedn=o=b ldapsearchfilter=(uid=ann)"), "$username"),
            (&format!("{ldap} ldaptls=1 ldapbasedn=o=b ldapsearchfilter=(uid=$username"), "filter"),
            (&format!("{ldap} ldaptls=1 ldapbasedn=o=b ldapsearchfilter={deep}"), "100 parts"),
            ("host all ldap ldapserver=a ldapbindpasswd=hush", "--ldap-password-file"),
        ] {
            let message = Rules::parse(&format!("\n{line}")).unwrap_err().message.clone();
            assert!(
                message.contains(words) && message.contains("line 2") && !message.contains("hush"),
                "{message}"
            );
        }
    }
}
