//! A worker's side: it runs the write on one piece after another.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::Key;
use tidepool_txn::{Assignment, Landing, Mandate, Receipt};
use tidepool_types::{Result, SqlError, Value};

use super::super::modify::Writing;
use super::super::operator::Cursor;
use super::super::run::Run;
use super::LARGEST_SENT_BYTES;
use super::piece::Piece;
use crate::Host;
use crate::node::{Action, Kind, Program};
use crate::workers::{Team, decode, decode_brief, encode};
use crate::write::Agenda;

pub const PIECES: u32 = 0;
pub const WITHDRAWAL: u32 = 1;
/// A longer wait for a row is the leader's, where timeouts and views apply, and no later rows are held meanwhile.
const LOCK_PATIENCE: Duration = Duration::from_millis(500);

/// `None` if the piece has failed.
pub type Outcome = Option<(Receipt, Done)>;

#[derive(Serialize, Deserialize)]
pub struct Done {
    /// One for each row that was written.
    pub returned: Piece,
    /// Foreign keys are the leader's to check, since their locks must last until it commits. Each is an encoded obligation.
    pub checks: Vec<Key>,
}

/// A worker's part in [`crate::workers::Job::Write`]. It goes on until it is dismissed or withdrawn.
pub async fn write_pieces(host: &mut dyn Host, team: &Team, brief: &[u8]) -> Result<()> {
    let (program, parameters, mandate, followed): (Program, Vec<Value>, Mandate, _) =
        decode_brief(brief)?;
    host.catalog_session().follow_as_told(followed);
    let only_inserts = matches!(&program.root.kind, Kind::Modify(it) if matches!(it.action, Action::Insert { conflict: None, .. }));
    let mut run = Run::new(&program, host);
    let (assignment, view) = host.transaction().take_mandate(mandate).await?;
    run.begin(view, host);
    (run.parameters, run.agenda) = (parameters, Some(Agenda::for_leader()));
    let (mut write, mut has_failed, mut unreported) =
        (Writing::of_pieces(&program.root), false, None);
    loop {
        let packet = if unreported.is_some() { team.receive() } else { team.wait().await? };
        let mut written = None;
        if let Some(packet) = packet {
            if packet.stream == WITHDRAWAL {
                return Ok(assignment.withdraw_pieces(decode(&packet.bytes)?).await?);
            }
            let (id, first_open, keys, is_hopeful, piece) = decode(&packet.bytes)?;
            host.catalog_session().use_row_keys(keys);
            let work = assignment.with_lock_patience(
                LOCK_PATIENCE,
                write_piece(&assignment, &mut write, piece, &mut run, host),
            );
            let goes_on = !has_failed
                && assignment.begin_piece(id, first_open, only_inserts && is_hopeful).is_ok();
            let ended = if goes_on { leave_failure_to_leader(work.await)? } else { None };
            (has_failed, written) = (ended.is_none(), Some((id, ended)));
        }
        if let Some((id, ended)) = std::mem::replace(&mut unreported, written) {
            let mut outcome: Outcome = None;
            if let Some((landing, done)) = ended {
                outcome = assignment.await_landing(landing).await.ok().zip(Some(done));
            }
            let report = encode(&(id, &outcome))?;
            let is_good = outcome.is_some() && report.len() <= LARGEST_SENT_BYTES;
            team.send(
                team.leader(),
                PIECES,
                if is_good { report } else { encode(&(id, Outcome::None))? },
            );
            has_failed |= !is_good;
        }
    }
}

fn leave_failure_to_leader<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if crate::workers::is_overdue(&error) => Err(error),
        other => Ok(other.ok()),
    }
}

async fn write_piece<'p>(
    assignment: &Assignment,
    write: &mut Cursor<'p>,
    piece: Piece,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<(Landing, Done)> {
    let (mut returned, carried) = (Piece::default(), &run.program.root.carried);
    run.piece = Some(Box::new(piece));
    write.open(run);
    loop {
        let step = write.next(run, host);
        match run.ended(step).transpose()? {
            None => run.wait(host).await?,
            Some(false) => break,
            Some(true) if returned.size_bytes() > LARGEST_SENT_BYTES => {
                return Err(SqlError::internal("a piece returns more than a packet holds"));
            }
            Some(true) => returned.push(carried.iter().map(|slot| &run.slots[slot.0]))?,
        }
    }
    let checks = run.agenda.as_ref().map(Agenda::take_checks).transpose()?.unwrap_or_default();
    let checks = checks.iter().map(|it| Ok(Key::from(&encode(it)?[..]))).collect::<Result<_>>()?;
    host.transaction().interrupt().check()?;
    Ok((assignment.end_piece()?, Done { returned, checks }))
}
