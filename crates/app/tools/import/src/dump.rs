//! Running `pg_dump`, and cutting what it prints into objects.
//!
//! Any role of the source can put any text into a name, a comment or a function's body. So the
//! script is cut only where PostgreSQL's own lexer sees a comment or the end of a statement.

use pg_query::protobuf::{ScanToken, Token};

use crate::Error;
use crate::address::Address;

/// One of `pg_dump`'s entries.
#[derive(Debug, Default)]
pub(crate) struct Entry {
    /// The oid of the source's catalog that has it, and its own. Zero for comments and privileges.
    pub class: u32,
    pub oid: u32,
    /// Only for people to read: a name can be made to look like any other.
    pub label: String,
    pub statements: Vec<Statement>,
}

/// What lies between two semicolons, which for a function may be only a part of a statement.
#[derive(Debug)]
pub(crate) struct Statement {
    pub sql: String,
    pub tokens: Vec<Token>,
}

/// The first entry has the settings under which the others must run. `exclusions` are flags that leave objects out.
pub(crate) fn dump(
    source: &Address,
    snapshot: &str,
    section: &str,
    has_owners: bool,
    exclusions: &[String],
) -> Result<Vec<Entry>, Error> {
    let mut pg_dump = source.command("pg_dump");
    // `inventory.rs` names these.
    pg_dump.args(["--no-blobs", "--no-publications", "--no-subscriptions", "--no-tablespaces"]);
    pg_dump.arg("--no-password").args(exclusions);
    if !has_owners {
        pg_dump.args(["--no-owner", "--no-privileges"]);
    }
    // Only a verbose dump has the oids.
    pg_dump.args(["--verbose", "--encoding=UTF8", "--snapshot", snapshot, "--section", section]);
    // Otherwise the source would choose how strings are quoted, and the lexer knows only this way.
    let options = "-c standard_conforming_strings=on -c lc_monetary=C";
    pg_dump.env("PGOPTIONS", options).env("LC_ALL", "C");
    let output = pg_dump.output().map_err(Error::NoPgDump)?;
    if !output.status.success() {
        let said = String::from_utf8_lossy(&output.stderr);
        return Err(Error::PgDump(said[said.find("pg_dump: error").unwrap_or(0)..].trim().into()));
    }
    let entries = std::str::from_utf8(&output.stdout).ok().and_then(cut);
    entries.ok_or(Error::PgDump("pg_dump's output has an unknown form".into()))
}

fn cut(script: &str) -> Option<Vec<Entry>> {
    let script = without_commands_for_psql(script);
    let mut entries = vec![Entry::default()];
    let mut pending: Vec<ScanToken> = Vec::new();
    for token in pg_query::scan_tokens(&script).ok()? {
        let entry = entries.last_mut()?;
        if token.token() == Token::SqlComment {
            let comment = script.get(token.start as usize..)?.lines().next()?;
            if let Some(place) = comment.strip_prefix("-- TOC entry ") {
                let (class, oid) = place.split_once("(class ")?.1.split_once(" OID ")?;
                let (class, oid) = (class.parse().ok()?, oid.strip_suffix(')')?.parse().ok()?);
                entries.push(Entry { class, oid, ..Entry::default() });
            } else if let Some(header) = comment.strip_prefix("-- Name: ") {
                entry.label = label(header)?;
            }
        } else if token.token() == Token::Ascii59 {
            let start = pending.first().unwrap_or(&token).start;
            let sql = script.get(start as usize..=token.start as usize)?.to_owned();
            let tokens = pending.drain(..).map(|token| token.token()).collect();
            // It stands between two entries, wherever the method changes. Any but `heap` must
            // first be created, which the target refuses.
            if !sql.starts_with("SET default_table_access_method = ") {
                entry.statements.push(Statement { sql, tokens });
            }
        } else {
            pending.push(token);
        }
    }
    pending.is_empty().then_some(entries)
}

/// Newer dumps begin with `\restrict KEY` and end with `\unrestrict KEY`. No one could know the key.
fn without_commands_for_psql(script: &str) -> String {
    let first = script.lines().find(|line| !line.is_empty() && !line.starts_with("--"));
    match first.and_then(|line| line.strip_prefix("\\restrict ")) {
        Some(key) => script
            .replace(&format!("\\restrict {key}\n"), "")
            .replace(&format!("\\unrestrict {key}\n"), ""),
        None => script.to_owned(),
    }
}

/// From "accounts; Type: TABLE; Schema: public; Owner: -".
fn label(header: &str) -> Option<String> {
    let (name, rest) = header.split_once("; Type: ")?;
    let (kind, rest) = rest.split_once("; Schema: ")?;
    Some(match rest.rsplit_once("; Owner: ")?.0 {
        "-" => format!("{} {name}", kind.to_lowercase()),
        schema => format!("{} {schema}.{name}", kind.to_lowercase()),
    })
}
