//! A worker's side: it runs the write on one piece after another.

use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tidepool_catalog::Obligation;
use tidepool_txn::{Mandate, Receipt};
use tidepool_types::{Result, SqlError, Value};

use super::super::modify::Writing;
use super::super::operator::Cursor;
use super::super::run::Run;
use super::LARGEST_SENT_BYTES;
use super::piece::Piece;
use crate::Host;
use crate::node::Program;
use crate::workers::{Team, decode, encode};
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
    /// Foreign keys are the leader's to check, since their locks must last until it commits.
    pub checks: Vec<Obligation>,
}

/// A worker's part in [`crate::workers::Job::Write`]. It goes on until it is dismissed or withdrawn.
pub async fn write_pieces(host: &mut dyn Host, team: &Team, brief: &[u8]) -> Result<()> {
    let (program, parameters, mandate): (Program, Vec<Value>, Mandate) = decode(brief)?;
    let (transaction, mut run) = (host.transaction().clone(), Run::new(&program, host));
    run.begin(transaction.take_mandate(mandate).await?, host);
    (run.parameters, run.agenda) = (parameters, Some(Agenda::for_leader()));
    let (mut write, mut has_failed) = (Writing::of_pieces(&program.root), false);
    loop {
        let Some(packet) = team.wait().await? else { continue };
        if packet.stream == WITHDRAWAL {
            return Ok(transaction.withdraw_pieces(decode(&packet.bytes)?).await?);
        }
        let (id, first_open, keys, piece) = decode(&packet.bytes)?;
        let mut outcome: Outcome = None;
        if !has_failed {
            transaction.begin_piece(id, first_open)?;
            host.catalog_session().use_row_keys(keys);
            let work = write_piece(&mut write, piece, &mut run, host);
            outcome = transaction.with_lock_patience(LOCK_PATIENCE, work).await.ok();
        }
        let report = encode(&(id, &outcome))?;
        has_failed = outcome.is_none() || report.len() > LARGEST_SENT_BYTES;
        team.send(
            team.leader(),
            PIECES,
            if has_failed { encode(&(id, Outcome::None))? } else { report },
        );
    }
}

async fn write_piece<'p>(
    write: &mut Cursor<'p>,
    piece: Piece,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<(Receipt, Done)> {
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
    let (mut checks, mut seen) =
        (run.agenda.as_ref().map(Agenda::take_checks).unwrap_or_default(), FxHashSet::default());
    checks.retain(|check| encode(check).map_or(true, |it| seen.insert(it)));
    Ok((host.transaction().finish_piece().await?, Done { returned, checks }))
}
