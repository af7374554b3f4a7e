//! Statements from `sqlsmith`, which nests everything in everything.
//!
//! It learns what it may use from PostgreSQL's catalogs. Left to itself it would hardly ever write
//! a statement without some geometric or network type, and tidepool would refuse them all at once.
//! So it gets a database of its own, in which what tidepool lacks is hidden.

use std::io;
use std::process::Command;

use postgres::Config;
use postgres::config::Host;
use tidepool_types::{Function, Type};

use crate::client::{Client, Protocol};
use crate::{Pair, TABLES};

impl Pair {
    pub(crate) fn run_sqlsmith(&mut self, statements: usize, seed: u64) -> io::Result<()> {
        let config = self.database_for_sqlsmith()?;
        let ([Host::Tcp(host)], [port]) = (config.get_hosts(), config.get_ports()) else {
            return Err(io::Error::other("the address must have one host and one port"));
        };
        let output = Command::new("sqlsmith")
            .env("PGOPTIONS", "-c search_path=information_schema,pg_catalog")
            .env("PGUSER", config.get_user().unwrap_or_default())
            .env("PGPASSWORD", &*String::from_utf8_lossy(config.get_password().unwrap_or_default()))
            .arg(format!("--target=host={host} port={port} dbname={}", self.schema))
            .args(["--dry-run", "--exclude-catalog"])
            .args([format!("--seed={seed}"), format!("--max-queries={statements}")])
            .output()?;
        if !output.status.success() {
            return Err(io::Error::other(String::from_utf8_lossy(&output.stderr)));
        }
        // Its joins can be arbitrarily large. One that ignores the timeout is a hang.
        self.on_both("SET statement_timeout = '1s'")?;
        let statements = String::from_utf8_lossy(&output.stdout);
        statements
            .split_terminator(";\n")
            .try_for_each(|sql| self.compare_shapes(&without_sampling(sql)))
    }

    /// The rows depend on the plan, and so do errors in the data. The columns don't, and neither
    /// do errors in the statement itself, which are of class 42.
    fn compare_shapes(&mut self, sql: &str) -> io::Result<()> {
        let shape = |client: &mut Client| {
            let mut answer = client
                .ask(&format!("BEGIN; {sql}"), Protocol::Simple)
                .map_err(|error| io::Error::other(format!("{sql}: {error}")))?;
            client.rows("ROLLBACK")?;
            let columns = answer.results.drain(..).flat_map(|table| table.columns);
            let columns: Vec<_> = columns.map(|(name, oid, _)| (name, oid)).collect();
            io::Result::Ok((answer.sqlstate.unwrap_or_default(), columns, answer.message))
        };
        self.report.statements += 1;
        let ours = shape(&mut self.tidepool)?;
        if ours.0 == "0A000" {
            *self.report.refusals.entry(ours.2).or_default() += 1;
            return Ok(());
        }
        let theirs = shape(&mut self.postgres)?;
        let is_certain = |sqlstate: &str| sqlstate.is_empty() || sqlstate.starts_with("42");
        let differs = match (is_certain(&ours.0), is_certain(&theirs.0)) {
            (true, true) => ours.0.is_empty() != theirs.0.is_empty() || ours.1 != theirs.1,
            _ => ours.0.starts_with("XX"),
        };
        if differs {
            self.report
                .differences
                .push(format!("{sql}\n  postgres: {theirs:?}\n  tidepool: {ours:?}"));
        } else {
            self.report.errors += usize::from(!ours.0.is_empty() && ours.0 == theirs.0);
        }
        Ok(())
    }

    fn database_for_sqlsmith(&mut self) -> io::Result<Config> {
        let (schema, mut config) = (&self.schema, self.config.clone());
        self.postgres.rows(&format!("CREATE DATABASE {schema}"))?;
        let mut client = Client::connect(config.dbname(schema))?;
        let names =
            client.rows("SELECT proname FROM pg_proc UNION SELECT oprname FROM pg_operator")?;
        let names: Vec<String> =
            names.concat().into_iter().filter(|name| Function::exists(name)).collect();
        let types = Type::builtins().flat_map(|builtin| [builtin.oid(), builtin.array_oid()]);
        let types: Vec<String> = types.map(|oid| oid.to_string()).collect();
        let (names, types) = (names.join(" "), types.join(","));
        client.rows(&format!(
            "CREATE SCHEMA {schema}; SET search_path = {schema}; {TABLES}
             CREATE VIEW information_schema.pg_proc AS SELECT * FROM pg_catalog.pg_proc
             WHERE proname = ANY(string_to_array('{names}', ' '))
               AND proargtypes::oid[] || prorettype <@ '{{{types}}}';
             DELETE FROM pg_operator
             WHERE oprname <> ALL(string_to_array('{names}', ' '))
                OR NOT ARRAY[oprleft, oprright, oprresult] <@ '{{{types}}}'"
        ))?;
        Ok(config)
    }
}

/// Nearly every statement has a `tablesample system (4.2)` somewhere, which tidepool lacks.
fn without_sampling(sql: &str) -> String {
    let mut pieces = sql.split(" tablesample ");
    let first = pieces.next();
    first.into_iter().chain(pieces.filter_map(|piece| Some(piece.split_once(')')?.1))).collect()
}
