//! Refusing variables that a file of settings has spoiled.
//!
//! A shell keeps the carriage returns of a file from Windows, systemd keeps a comment at the end of a
//! line, and Docker keeps quotes. Each would name another directory or password, and nothing would fail:
//! a store would start empty, and a backup go elsewhere. Mending the value would do the same to whoever
//! has run with it so far.

use std::env;

use anyhow::bail;
use clap::{Arg, Command};

const PASSWORDS: [&str; 2] = ["TIDEPOOL_PASSWORD", "PGPASSWORD"];
const WINDOWS: &str = "ends in a carriage return; save its file with Unix line endings";

/// Looks at those that the subcommand on the command line reads.
pub fn check(mut command: &Command) -> anyhow::Result<()> {
    let mut words = env::args_os().skip(1);
    while let Some(inner) = words.next().and_then(|word| command.find_subcommand(word)) {
        command = inner;
    }
    for name in command.get_arguments().filter(|it| !is_trimmed(it)).filter_map(Arg::get_env) {
        if let Some(flaw) = env::var(name).ok().as_deref().and_then(flaw) {
            bail!("{} {flaw}", name.display());
        }
    }
    let reads_password = ["up", "init", "import"].contains(&command.get_name())
        || command.get_arguments().any(|it| it.get_long() == Some("endpoints"));
    match PASSWORDS.iter().find(|name| env::var(name).is_ok_and(|it| it.ends_with('\r'))) {
        Some(name) if reads_password => bail!("{name} {WINDOWS}"),
        _ => Ok(()),
    }
}

/// The parsers of addresses see to these themselves.
fn is_trimmed(flag: &Arg) -> bool {
    flag.get_value_delimiter().is_some()
        || flag.get_long() == Some("endpoints")
        || flag.get_value_names().is_some_and(|names| names == ["HOST:PORT"])
}

fn flaw(value: &str) -> Option<&'static str> {
    let is_quoted = |quote| value.starts_with(quote) && value.ends_with(quote);
    Some(match value {
        _ if value.ends_with('\r') => WINDOWS,
        _ if value.trim() != value => "has a space or a line break at its start or end",
        _ if is_quoted('"') || is_quoted('\'') => {
            "is in quotes, which were not taken off; leave them out"
        }
        _ if value.contains(" #") || value.contains("\t#") => {
            "has a comment in it; put that on a line of its own"
        }
        _ if value.starts_with("~/") => {
            "starts with ~, which only a shell expands; give the whole path"
        }
        _ => return None,
    })
}
