//! Finding out which rows are locked, and how strongly, as any client could.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

const TABLES: [(&str, &str); 6] = [
    ("parents", "id"),
    ("children", "id"),
    ("totals", "id"),
    ("jobs", "id"),
    ("ledger", "id, day"),
    ("entries", "batch, line"),
];
const STRENGTHS: [&str; 4] = ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"];

/// Queries that leave no lock. Each fails at its first statement if its table is closed.
/// A weak lock would queue behind a waiter, so beside one only the strongest is tried.
pub fn draw_probes(random: &mut SmallRng, has_waiter: bool) -> [String; TABLES.len()] {
    let strengths = if has_waiter { &STRENGTHS[..1] } else { &STRENGTHS };
    TABLES.map(|(table, key)| {
        let some = if table == "entries" { "line IN (1, 100, 200, 300)" } else { "true" };
        let rows = format!("SELECT * FROM {table} WHERE {some}");
        let mut probe = format!("LOCK {table} IN ROW SHARE MODE NOWAIT");
        for strength in strengths.iter().rev() {
            probe += &format!("; {rows} ORDER BY {key} FOR {strength} SKIP LOCKED");
        }
        let (first, value) = (key.split(',').next().unwrap(), [1, 2, 3].choose(random).unwrap());
        let strength = strengths.choose(random).unwrap();
        probe + &format!("; {rows} AND {first} = {value} ORDER BY {key} FOR {strength} NOWAIT")
    })
}

/// Whether the first answer to a probe has locked every row that the second has.
pub fn finds_more_free(first: &[String], second: &[String]) -> bool {
    let (mut rest, fails) = (first.iter(), |it: &[String]| it.last().unwrap().starts_with("ERROR"));
    second.iter().filter(|line| line.starts_with('(')).all(|row| rest.any(|it| it == row))
        && (!fails(first) || first.last() == second.last())
}
