//! What a cutover or a return has done to a database, for the runs that come after it.
//!
//! A note is a setting of the database. So it commits together with what it describes, and is in no
//! publication and no dump of the schema. On PostgreSQL only a superuser can write one.

use postgres::GenericClient;
use postgres_protocol::escape::escape_literal;

use crate::Error;

pub(crate) const PREFIX: &str = "tidepool_import.";

#[derive(Clone, Copy)]
pub(crate) enum Note {
    /// The name of the import that has closed this source, or been cut over to this target.
    Cutover,
    /// On PostgreSQL: its connection limit before it was closed.
    ConnectionLimit,
    /// On a closed side: its own `default_transaction_read_only` before that, if it had one.
    ReadOnly,
    /// On PostgreSQL: what is suspended while it follows.
    Suspended,
    /// On tidepool, while a return has it closed: the slot, and who could connect.
    Admitted,
    /// On PostgreSQL: the slot of the way back by which it has been opened again.
    Returned,
    /// On tidepool, which then refuses all writes: `on`, or `while_read_only`.
    Fence,
}

impl Note {
    fn setting(self) -> String {
        let name = match self {
            Note::Cutover => "cutover",
            Note::ConnectionLimit => "connection_limit",
            Note::ReadOnly => "read_only",
            Note::Suspended => "suspended",
            Note::Admitted => "admitted",
            Note::Returned => "returned",
            Note::Fence => "fence",
        };
        format!("{PREFIX}{name}")
    }

    pub fn read(self, client: &mut impl GenericClient) -> Result<Option<String>, Error> {
        read_setting(client, &self.setting())
    }

    pub fn write(self, client: &mut impl GenericClient, text: &str) -> Result<(), Error> {
        write_setting(client, &self.setting(), Some(text))
    }

    /// Reads and erases it.
    pub fn take(self, client: &mut impl GenericClient) -> Result<Option<String>, Error> {
        let text = self.read(client)?;
        if text.is_some() {
            write_setting(client, &self.setting(), None)?;
        }
        Ok(text)
    }
}

const READ_ONLY: &str = "default_transaction_read_only";

pub(crate) fn is_read_only(client: &mut impl GenericClient) -> Result<bool, Error> {
    Ok(read_setting(client, READ_ONLY)?.is_some_and(|it| it == "on"))
}

pub(crate) fn make_read_only(client: &mut impl GenericClient) -> Result<(), Error> {
    let before = read_setting(client, READ_ONLY)?;
    write_setting(client, &Note::ReadOnly.setting(), before.as_deref())?;
    write_setting(client, READ_ONLY, Some("on"))
}

/// Undoes [`make_read_only`].
pub(crate) fn restore_read_only(client: &mut impl GenericClient) -> Result<(), Error> {
    let before = Note::ReadOnly.take(client)?;
    write_setting(client, READ_ONLY, before.as_deref())
}

/// Its name, quoted.
pub(crate) fn database_of(client: &mut impl GenericClient) -> Result<String, Error> {
    Ok(client.query_one("SELECT quote_ident(current_database())", &[])?.get(0))
}

fn read_setting(client: &mut impl GenericClient, name: &str) -> Result<Option<String>, Error> {
    let sql = "SELECT substr(it, strpos(it, '=') + 1)
        FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) it
        WHERE datname = current_database() AND setrole = 0 AND split_part(it, '=', 1) = $1";
    Ok(client.query_opt(sql, &[&name])?.map(|row| row.get(0)))
}

fn write_setting(
    client: &mut impl GenericClient,
    name: &str,
    value: Option<&str>,
) -> Result<(), Error> {
    let database = database_of(client)?;
    Ok(client.batch_execute(&match value.map(escape_literal) {
        Some(value) => format!("ALTER DATABASE {database} SET {name} = {value}"),
        None => format!("ALTER DATABASE {database} RESET {name}"),
    })?)
}
