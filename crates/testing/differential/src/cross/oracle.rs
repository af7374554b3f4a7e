//! What PostgreSQL makes of a cell.

use std::io;

use super::cell::Cell;
use super::outcome::Outcome;
use crate::client::{Answer, Client, Protocol};

/// With DDL there are two outcomes, one for each order.
pub fn serial_outcomes(postgres: &mut Client, cell: &Cell) -> io::Result<Vec<Outcome>> {
    let orders: &[bool] = if cell.ddl().is_some() { &[true, false] } else { &[false] };
    orders.iter().map(|&is_ddl_first| play(postgres, cell, is_ddl_first)).collect()
}

fn play(postgres: &mut Client, cell: &Cell, is_ddl_first: bool) -> io::Result<Outcome> {
    postgres.rows(&cell.session())?;
    postgres.rows(&cell.setup())?;
    let alter = |postgres: &mut Client| match cell.ddl() {
        Some(ddl) => postgres.ask(&ddl, Protocol::Simple),
        None => Ok(Answer::default()),
    };
    let early = is_ddl_first.then(|| alter(postgres));
    let written = super::write(postgres, cell, || ())?;
    let altered = early.unwrap_or_else(|| alter(postgres))?;
    let outcome = Outcome::read(written, altered, postgres)?;
    postgres.rows(&format!(
        "DISCARD TEMP; DROP PUBLICATION IF EXISTS {0}; DROP SCHEMA {0} CASCADE",
        cell.schema()
    ))?;
    Ok(outcome)
}
