//! The grammar of the replication protocol's commands.

use std::collections::VecDeque;

use tidepool_feed::Lsn;
use tidepool_types::{Context, Result, SqlError, Type, Value, bail, parse_bool, sql_error};

type OptionList = Vec<(String, Option<String>)>;

#[derive(Debug, PartialEq)]
pub enum ReplicationCommand {
    IdentifySystem,
    CreateSlot { name: String, plugin: String, lifetime: Lifetime, snapshot: SnapshotUse },
    DropSlot { name: String, waits: bool },
    Start { name: String, position: Lsn, options: OptionList },
}

/// What a new slot is asked to outlast.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lifetime {
    pub is_temporary: bool,
    pub fails_over: bool,
}

/// What becomes of the snapshot at which a slot starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SnapshotUse {
    Export,
    /// The open transaction reads at it.
    Use,
    Nothing,
}

#[derive(Debug, PartialEq)]
enum Token {
    /// In lower case.
    Word(String),
    /// With its kind of quote.
    Quoted(char, String),
    Sign(char),
}

struct Tokens(VecDeque<Token>);

fn syntax_error() -> SqlError {
    sql_error!(SYNTAX_ERROR, "syntax error in replication command")
}

fn is_of_word(character: char) -> bool {
    character.is_alphanumeric() || "_$/".contains(character)
}

impl ReplicationCommand {
    /// `None` if the text is SQL.
    pub fn parse(text: &str) -> Result<Option<ReplicationCommand>> {
        let text = text.trim_start();
        let (verb, rest) = text.split_at(text.find(|it| !is_of_word(it)).unwrap_or(text.len()));
        let parse = match verb.to_ascii_uppercase().as_str() {
            "IDENTIFY_SYSTEM" => |_: &mut Tokens| Ok(ReplicationCommand::IdentifySystem),
            "CREATE_REPLICATION_SLOT" => Tokens::create_slot,
            "DROP_REPLICATION_SLOT" => |it: &mut Tokens| {
                Ok(ReplicationCommand::DropSlot { name: it.name()?, waits: it.accept("wait") })
            },
            "START_REPLICATION" => Tokens::start,
            other @ ("ALTER_REPLICATION_SLOT"
            | "READ_REPLICATION_SLOT"
            | "BASE_BACKUP"
            | "TIMELINE_HISTORY"
            | "UPLOAD_MANIFEST") => {
                return Err(SqlError::unsupported(other));
            }
            _ => return Ok(None),
        };
        let mut tokens = Tokens::of(rest)?;
        let command = parse(&mut tokens)?;
        tokens.accept_sign(';');
        if tokens.0.is_empty() { Ok(Some(command)) } else { Err(syntax_error()) }
    }
}

impl Tokens {
    /// Far more than any command needs.
    const MOST: usize = 1000;

    fn of(text: &str) -> Result<Tokens> {
        let (mut rest, mut tokens) = (text.chars().peekable(), VecDeque::new());
        while let Some(first) = rest.find(|it| !it.is_whitespace()) {
            tokens.push_back(match first {
                _ if tokens.len() == Tokens::MOST => return Err(syntax_error()),
                '"' | '\'' => {
                    let mut contents = String::new();
                    loop {
                        match rest.next().ok_or_else(syntax_error)? {
                            next if next == first && rest.next_if_eq(&first).is_none() => break,
                            next => contents.push(next),
                        }
                    }
                    Token::Quoted(first, contents)
                }
                _ if is_of_word(first) => {
                    let others = std::iter::from_fn(|| rest.next_if(|it| is_of_word(*it)));
                    Token::Word(
                        [first]
                            .into_iter()
                            .chain(others)
                            .map(|it| it.to_ascii_lowercase())
                            .collect(),
                    )
                }
                _ => Token::Sign(first),
            });
        }
        Ok(Tokens(tokens))
    }

    fn accept(&mut self, keyword: &str) -> bool {
        self.0.pop_front_if(|it| matches!(it, Token::Word(word) if word == keyword)).is_some()
    }

    fn accept_sign(&mut self, sign: char) -> bool {
        self.0.pop_front_if(|it| *it == Token::Sign(sign)).is_some()
    }

    fn name(&mut self) -> Result<String> {
        match self.0.pop_front() {
            Some(Token::Word(name) | Token::Quoted('"', name)) => Ok(name),
            _ => Err(syntax_error()),
        }
    }

    fn options(&mut self) -> Result<OptionList> {
        let mut options = Vec::new();
        while self.accept_sign(if options.is_empty() { '(' } else { ',' }) {
            let name = self.name()?;
            options.push(match self.0.pop_front_if(|it| !matches!(it, Token::Sign(_))) {
                Some(Token::Word(value) | Token::Quoted(_, value)) => (name, Some(value)),
                _ => (name, None),
            });
        }
        if options.is_empty() || self.accept_sign(')') { Ok(options) } else { Err(syntax_error()) }
    }

    fn create_slot(&mut self) -> Result<ReplicationCommand> {
        let (name, is_temporary) = (self.name()?, self.accept("temporary"));
        if self.accept("physical") {
            return Err(SqlError::unsupported("physical replication"));
        } else if !self.accept("logical") {
            return Err(syntax_error());
        }
        let (plugin, mut options, mut snapshot) =
            (self.name()?, self.options()?, SnapshotUse::Export);
        // The spelling before PostgreSQL 15.
        while let Some(Token::Word(_)) = self.0.front() {
            options.push((self.name()?, None));
        }
        let mut fails_over = false;
        for (option, value) in &options {
            match (option.as_str(), value.as_deref()) {
                ("export_snapshot", None) | ("snapshot", Some("export")) => {
                    snapshot = SnapshotUse::Export
                }
                ("use_snapshot", None) | ("snapshot", Some("use")) => snapshot = SnapshotUse::Use,
                ("noexport_snapshot", None) | ("snapshot", Some("nothing")) => {
                    snapshot = SnapshotUse::Nothing
                }
                ("failover" | "two_phase", Some(value)) if parse_bool(value) == Some(false) => {}
                ("failover", value) if value.is_none_or(|it| parse_bool(it).is_some()) => {
                    fails_over = true
                }
                ("two_phase", _) => return Err(SqlError::unsupported("two_phase decoding")),
                _ => bail!(
                    SYNTAX_ERROR,
                    "unrecognized option or value for CREATE_REPLICATION_SLOT: \"{option}\""
                ),
            }
        }
        Ok(ReplicationCommand::CreateSlot {
            name,
            plugin,
            lifetime: Lifetime { is_temporary, fails_over },
            snapshot,
        })
    }

    fn start(&mut self) -> Result<ReplicationCommand> {
        let name = self.accept("slot").then(|| self.name()).transpose()?;
        let name = name
            .filter(|_| self.accept("logical"))
            .ok_or_else(|| SqlError::unsupported("physical replication"))?;
        let position = Value::parse(&self.name()?, &Type::Lsn, &Context::default())
            .map_err(|_| syntax_error())?;
        Ok(ReplicationCommand::Start {
            name,
            position: Lsn(*position.as_lsn()?),
            options: self.options()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_are_told_from_sql_and_from_nonsense() {
        let parse =
            |text| ReplicationCommand::parse(text).map_err(|error| error.state.as_str().to_owned());
        let options = vec![
            ("proto_version".to_owned(), Some("1".to_owned())),
            ("Names".to_owned(), Some("\"it's\"".to_owned())),
            ("binary".to_owned(), None),
        ];
        assert_eq!(
            parse(
                r#"START_REPLICATION SLOT "s" LOGICAL 1/A (proto_version '1', "Names" '"it''s"', binary);"#
            ),
            Ok(Some(ReplicationCommand::Start {
                name: "s".to_owned(),
                position: Lsn(0x1_0000_000A),
                options
            }))
        );
        assert_eq!(
            parse("create_replication_slot s temporary logical pgoutput USE_SNAPSHOT"),
            parse(
                "CREATE_REPLICATION_SLOT \"s\" TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use', TWO_PHASE false, FAILOVER 0)"
            )
        );
        assert_eq!(parse("SELECT 'unfinished"), Ok(None));
        for (text, state) in [
            ("START_REPLICATION 0/0", "0A000"),
            ("CREATE_REPLICATION_SLOT s LOGICAL pgoutput (TWO_PHASE)", "0A000"),
            ("ALTER_REPLICATION_SLOT s (FAILOVER true)", "0A000"),
            ("START_REPLICATION SLOT s LOGICAL 0/0 (a 'b", "42601"),
            ("START_REPLICATION SLOT s LOGICAL 7", "42601"),
            ("IDENTIFY_SYSTEM; SELECT 1", "42601"),
        ] {
            assert_eq!(parse(text), Err(state.to_owned()), "{text}");
        }
    }
}
