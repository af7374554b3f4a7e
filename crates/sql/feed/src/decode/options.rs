//! What a consumer asks of its plugin.

use tidepool_catalog::{Catalog, split_identifiers};
use tidepool_types::{Result, SqlError, bail, parse_bool, sql_error};

use crate::{Lsn, Plugin};

pub struct Options {
    pub(super) plugin: Plugin,
    pub(super) publications: Vec<String>,
    pub(super) is_binary: bool,
    pub(super) has_messages: bool,
    pub(super) shows_ids: bool,
    pub(super) shows_times: bool,
    /// It stops before the first transaction that commits here or later.
    pub until: Option<Lsn>,
    /// It stops after the transaction with which there are so many.
    pub most_messages: Option<u64>,
}

impl Options {
    pub fn parse(
        plugin: Plugin,
        given: &[(String, Option<String>)],
        catalog: &Catalog,
    ) -> Result<Options> {
        let mut options = Options {
            plugin,
            publications: Vec::new(),
            is_binary: false,
            has_messages: plugin == Plugin::TestDecoding,
            shows_ids: true,
            shows_times: false,
            until: None,
            most_messages: None,
        };
        for (count, (name, value)) in given.iter().enumerate() {
            if given[..count].iter().any(|earlier| earlier.0 == *name) {
                bail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            options.set(name, value.as_deref().unwrap_or("true"))?;
        }
        if plugin == Plugin::PgOutput && !given.iter().any(|it| it.0 == "proto_version") {
            bail!(INVALID_PARAMETER_VALUE, "proto_version option missing");
        } else if plugin == Plugin::PgOutput && options.publications.is_empty() {
            bail!(INVALID_PARAMETER_VALUE, "publication_names parameter missing");
        }
        options
            .publications
            .iter()
            .try_for_each(|name| catalog.publication_named(name).map(drop))?;
        Ok(options)
    }

    fn set(&mut self, name: &str, value: &str) -> Result<()> {
        use Plugin::{PgOutput, TestDecoding};
        let invalid = || {
            sql_error!(
                INVALID_PARAMETER_VALUE,
                "could not parse value \"{value}\" for parameter \"{name}\""
            )
        };
        let switch = || parse_bool(value).ok_or_else(invalid);
        match (self.plugin, name) {
            (PgOutput, "proto_version") => {
                if !(1..=4).contains(&value.parse::<u32>().map_err(|_| invalid())?) {
                    return Err(SqlError::unsupported(format_args!("proto_version={value}")));
                }
            }
            (PgOutput, "publication_names") => {
                let malformed = || sql_error!(INVALID_NAME, "invalid publication_names syntax");
                self.publications = split_identifiers(value, ',').ok_or_else(malformed)?
            }
            (PgOutput, "binary") => self.is_binary = switch()?,
            (PgOutput, "messages") => self.has_messages = switch()?,
            (PgOutput, "two_phase") if switch()? => {
                return Err(SqlError::unsupported("two_phase decoding"));
            }
            (TestDecoding, "include-xids") => self.shows_ids = switch()?,
            (TestDecoding, "include-timestamp") => self.shows_times = switch()?,
            // A server need not stream, no change has another origin, and an empty transaction is never sent.
            (PgOutput, "streaming") if value == "parallel" => {}
            (PgOutput, "origin") => {
                ["any", "none"].contains(&value).then_some(()).ok_or_else(invalid)?
            }
            (PgOutput, "streaming" | "two_phase")
            | (
                TestDecoding,
                "skip-empty-xacts" | "only-local" | "stream-changes" | "force-binary",
            ) => _ = switch()?,
            (TestDecoding, "include-rewrites") => {
                return Err(SqlError::unsupported("the option include-rewrites"));
            }
            _ => {
                bail!(INVALID_PARAMETER_VALUE, "unrecognized {} option: {name}", self.plugin.name())
            }
        }
        Ok(())
    }
}
