//! Applying one batch over many connections to the target, all or nothing.
//!
//! Each *lane* writes a share of the rows, and prepares its transaction. The commit that stores the batch's position is
//! then the decision for them all.
//!
//! **Invariant.** A lane's transaction is named for the position that its batch ends at, and commits exactly if the stored
//! position has reached that. No later position is stored while one is in doubt.

use postgres::error::SqlState;
use postgres::{Client, GenericClient};

use super::pgoutput::Tuple;
use super::progress::{COPIERS, Progress};
use super::replica::Replica;
use super::walsender::Lsn;
use crate::Error;
use crate::address::Address;

/// Fewer are not worth a lane.
const LEAST_WRITES: usize = 500;
/// Only another lane is likely to hold a lock, and it never lets go.
const LOCK_TIMEOUT: &str = "250ms";

/// Whatever has the key goes, and then the row comes.
pub(super) struct Write<'a> {
    pub replica: &'a Replica,
    pub key: Option<Tuple>,
    pub row: Option<Tuple>,
}

/// All of a table's old rows go before any new one comes, so no unique value is ever held twice.
/// So each table's writes must be together.
pub(super) fn apply(writes: &[&Write<'_>], target: &mut impl GenericClient) -> Result<(), Error> {
    for of_table in writes.chunk_by(|one, next| std::ptr::eq(one.replica, next.replica)) {
        let replica = of_table[0].replica;
        replica.delete(target, &Vec::from_iter(of_table.iter().flat_map(|it| &it.key)))?;
        replica.insert(target, &Vec::from_iter(of_table.iter().flat_map(|it| &it.row)))?;
    }
    Ok(())
}

pub(super) struct Lanes<'a> {
    target: &'a Address,
    most: usize,
    /// Made when they are first needed.
    clients: Vec<Client>,
}

impl<'a> Lanes<'a> {
    pub fn new(target: &'a Address, most: usize) -> Lanes<'a> {
        Lanes { target, most, clients: Vec::new() }
    }

    /// Returns the names of the transactions that have the writes. If there are none, `keeper` has them.
    pub fn prepare(
        &mut self,
        writes: &[Write<'_>],
        (import, position): (&str, Lsn),
        keeper: &mut impl GenericClient,
    ) -> Result<Vec<String>, Error> {
        let count = self.most.min(writes.len() / LEAST_WRITES);
        if count > 1 {
            self.connect(count, keeper)?;
            let outcomes = self.in_each(count, |lane, client| {
                client.batch_execute("BEGIN")?;
                apply(&share_of(writes, lane, count), client)?;
                let name = format!("{import} {position} {lane}");
                client.batch_execute(&format!("PREPARE TRANSACTION '{name}'"))?;
                Ok(name)
            });
            if !outcomes.iter().any(|outcome| outcome.as_ref().is_err_and(is_conflict)) {
                return outcomes.into_iter().collect();
            }
            // A unique value has passed from a row of one lane to a row of another.
            for (client, outcome) in self.clients.iter_mut().zip(outcomes) {
                client.batch_execute(&match outcome {
                    Ok(name) => format!("ROLLBACK PREPARED '{name}'"),
                    Err(error) if is_conflict(&error) => "ROLLBACK".to_owned(),
                    Err(error) => return Err(error),
                })?;
            }
        }
        apply(&Vec::from_iter(writes), keeper).map(|()| Vec::new())
    }

    pub fn commit(&mut self, names: &[String]) -> Result<(), Error> {
        let commit = |lane: usize, client: &mut Client| {
            Ok(client.batch_execute(&format!("COMMIT PREPARED '{}'", names[lane]))?)
        };
        self.in_each(names.len(), commit).into_iter().collect()
    }

    fn connect(&mut self, count: usize, keeper: &mut impl GenericClient) -> Result<(), Error> {
        while self.clients.len() < count {
            let mut client = connect_writer(self.target, keeper)?;
            client.batch_execute(&format!(
                "SET session_replication_role = replica; SET lock_timeout = '{LOCK_TIMEOUT}';
                 SET default_transaction_isolation = 'read committed'"
            ))?;
            self.clients.push(client);
        }
        Ok(())
    }

    fn in_each<Output: Send>(
        &mut self,
        count: usize,
        work: impl Fn(usize, &mut Client) -> Result<Output, Error> + Sync,
    ) -> Vec<Result<Output, Error>> {
        std::thread::scope(|scope| {
            let (lanes, work) = (self.clients[..count].iter_mut().enumerate(), &work);
            let threads =
                Vec::from_iter(lanes.map(|(lane, it)| scope.spawn(move || work(lane, it))));
            threads.into_iter().map(|thread| thread.join().expect("a lane panicked")).collect()
        })
    }
}

/// A connection that writes beside the keeper's.
pub(super) fn connect_writer(
    target: &Address,
    keeper: &mut impl GenericClient,
) -> Result<Client, Error> {
    let mut writer = target.connect()?;
    writer.execute("SELECT pg_advisory_lock_shared($1)", &[&COPIERS])?;
    // If this is still the run that holds the import, any successor will wait for that lock.
    keeper.batch_execute("SELECT")?;
    Ok(writer)
}

/// Finishes what an earlier attempt has left prepared. Its lanes must have ended.
pub(super) fn recover(progress: &Progress, keeper: &mut Client) -> Result<(), Error> {
    let in_doubt = "SELECT quote_literal(gid), split_part(gid, ' ', 2) FROM pg_prepared_xacts
        WHERE split_part(gid, ' ', 1) = $1 AND database = current_database()
          AND (owner = current_user OR owner IN (SELECT rolname FROM pg_roles WHERE rolsuper))";
    for row in keeper.query(in_doubt, &[&progress.name])? {
        let (name, position): (&str, &str) = (row.get(0), row.get(1));
        let is_stored = position.parse().is_ok_and(|position: Lsn| position <= progress.applied);
        let decision = if is_stored { "COMMIT" } else { "ROLLBACK" };
        match keeper.batch_execute(&format!("{decision} PREPARED {name}")) {
            // A lane's own command may have been under way still.
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_OBJECT) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

/// A run of each table's writes, so that lanes which append to one table have their own pages.
fn share_of<'a>(writes: &'a [Write<'a>], lane: usize, lanes: usize) -> Vec<&'a Write<'a>> {
    let tables = writes.chunk_by(|one, next| std::ptr::eq(one.replica, next.replica));
    tables.flat_map(|it| &it[it.len() * lane / lanes..it.len() * (lane + 1) / lanes]).collect()
}

fn is_conflict(error: &Error) -> bool {
    let conflicts = [
        SqlState::LOCK_NOT_AVAILABLE,
        SqlState::T_R_DEADLOCK_DETECTED,
        SqlState::UNIQUE_VIOLATION,
        SqlState::EXCLUSION_VIOLATION,
    ];
    let cause = match error {
        Error::Database(cause) => Some(cause),
        Error::Stream(cause) => cause.get_ref().and_then(|it| it.downcast_ref()),
        _ => None,
    };
    cause.and_then(postgres::Error::code).is_some_and(|code| conflicts.contains(code))
}
