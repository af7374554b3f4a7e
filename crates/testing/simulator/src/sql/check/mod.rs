//! Holds what SQL clients were told against the tables at the end. See README.md for the rules.

mod draws;
mod ledger;
mod queue;
mod turns;

use std::collections::BTreeMap;

use super::connection::Rows;
use super::history::{Deed, History, Outcome};
use crate::check::{Verdict, require};
use crate::shape::Shape;
use crate::time::Time;

type Tables = BTreeMap<&'static str, Rows>;

pub fn check(history: &History, logs: &crate::history::History, shape: &Shape) -> Verdict {
    let workload = shape.sql.as_ref().expect("the run has SQL");
    let tables = history.audits.last().expect("every run ends with an audit");
    let is_unchanged = history.audits.iter().all(|earlier| earlier == tables);
    require!(is_unchanged, "durable", Time::ZERO, "the last power cut has changed the tables");
    check_outcomes(history, tables)?;
    check_turns(tables)?;
    let on_call: i64 = tables["doctors"].iter().map(|row| row[0]).sum();
    require!(on_call > 0, "serializable", Time::ZERO, "no doctor is on call");
    queue::check_each_sent_once(history, tables)?;
    let ledger = ledger::Ledger::new(history, tables, workload)?;
    ledger.check_sightings()?;
    ledger.check_refusals()?;
    ledger.check_sequences()?;
    if workload.cache == 1 && workload.increments != "deferred" {
        draws::check_order_on_rows(history, tables, logs)?;
    }
    if workload.increments == "lazy" {
        turns::check_observations(history, tables, logs, workload)?;
        turns::check_pauses(history)?;
    }
    queue::check_none_passed_over(history)
}

/// "Committed" is there whole, "retry" is not there at all, and "unknown" is one or the other.
fn check_outcomes(history: &History, tables: &Tables) -> Verdict {
    let mut traces: BTreeMap<i64, usize> = BTreeMap::new();
    for (table, column) in [("transfers", 0), ("sent", 0), ("turns", 2), ("parcels", 0)] {
        tables[table].iter().for_each(|row| *traces.entry(row[column]).or_default() += 1);
    }
    for (number, write) in &history.writes {
        let (found, at) = (traces.remove(number).unwrap_or(0), write.began);
        let whole = match write.deed {
            Deed::Load { rows } => rows,
            Deed::Deliver { message: None } if write.outcome == Outcome::Committed => 0,
            _ => 1,
        };
        require!(
            found == 0 || found == whole,
            "atomic",
            at,
            "{number} left {found} rows: {write:?}"
        );
        match write.outcome {
            Outcome::Committed => {
                require!(found == whole, "durable", at, "{number} is lost: {write:?}")
            }
            Outcome::Failed | Outcome::Overdrawn => {
                require!(found == 0, "retry", at, "{number} has committed: {write:?}");
            }
            Outcome::Unknown => {}
        }
    }
    require!(traces.is_empty(), "atomic", Time::ZERO, "no client wrote {traces:?}");
    Ok(())
}

/// Two holders of one advisory lock would have counted the same turns.
fn check_turns(tables: &Tables) -> Verdict {
    for turns in tables["turns"].chunk_by(|first, second| first[0] == second[0]) {
        let odd = turns.iter().zip(0..).find(|(row, turn)| row[1] != *turn);
        require!(odd.is_none(), "exclusion", Time::ZERO, "lock, turn and request are {odd:?}");
    }
    Ok(())
}
