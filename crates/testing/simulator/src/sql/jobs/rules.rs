//! Writes that the schema must turn down, whoever sends them and whatever has been defined since.

use tidepool_base::Shortcut;

use crate::sql::client::{Client, Result};
use crate::sql::connection::Statement;

/// Each is a transaction, with the SQLSTATE that it must get.
const OFFENCES: [(&[&str], &[&str]); 3] = [
    // The check keeps calling the function that it was defined with, and not a later overload.
    (&["insert into postings values (-1, '2030-01-01')"], &["23514"]),
    // The closed period ends at one moment, in whatever zone its writer is.
    (
        &[
            "set local timezone = 'Pacific/Kiritimati'",
            "insert into postings values (1, '2023-12-31 22:00+00')",
        ],
        &["P0001"],
    ),
    // Rounding would make two rates equal.
    (&["alter table rates alter rate type int"], &["23505"]),
];

impl Client {
    pub(super) async fn offend(&mut self) -> Result {
        let count = if self.workload.has_migrations { OFFENCES.len() } else { OFFENCES.len() - 1 };
        let (statements, refusal) = self.random.pick(&OFFENCES[..count]);
        self.expected = refusal;
        let all = ["begin"].iter().chain(statements).chain(&["commit"]);
        match self.run_all(&Vec::from_iter(all.map(|&text| Statement::from(text)))).await {
            Ok(_) => self.require(false, "constraint", || "it was let through".to_owned()),
            Err(failure) if refusal.contains(&failure.state()) => {
                drop(self.query("rollback").await?)
            }
            Err(failure) => return Err(failure),
        }
        Ok(())
    }

    /// A deferred trigger must turn down the bookings that don't add up, however they are made.
    pub(super) async fn book(&mut self) -> Result {
        let (booking, gap) = (self.fresh_number(), i64::from(self.random.percent(30)));
        self.expected = if gap == 0 { &[] } else { &["P0001"] };
        let legs =
            [(1, 5), (2, gap - 5)].map(|(leg, amount)| format!("book({booking}, {leg}, {amount})"));
        let statements = match self.random.below(3) {
            // The last of many bookings has the gap.
            0 if Shortcut::Foresight.is_on() => [(1, 5), (2, -5)].map(|(leg, amount)| {
                format!(
                    "insert into legs select -10 * {booking} - n, {leg}, \
                     {amount} + (n + {leg}) / 11 * {gap} from generate_series(0, 9) n"
                )
            }),
            0 => legs.map(|leg| format!("select {leg}")),
            1 => [format!("select {}", legs.join(", ")), "select 1".to_owned()],
            _ => {
                let declare =
                    format!("declare booked cursor with hold for select {}", legs.join(", "));
                self.query(declare).await?;
                ["close booked", "select 1"].map(str::to_owned)
            }
        };
        self.run_all(&statements.map(Statement::from)).await?;
        self.require(gap == 0, "constraint", || format!("booking {booking} was let through"));
        Ok(())
    }
}
