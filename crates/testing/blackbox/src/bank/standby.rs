//! Readers at the standby. They may be behind, but must see states that the first site had.

use super::client::{Role, role};
use super::judge::{Judge, demand};
use super::{Request, large, ledger, partitions};
use crate::history;

pub const ROLES: [Role; 3] = [
    role("total", |client| ledger::total(client, 0), 1, 200),
    role("lane", large::read_lane, 1, 100),
    role("coins", partitions::count_coins, 1, 100),
];

pub fn check_reads(judge: &mut Judge) {
    let money = ledger::all_the_money(judge);
    for read in judge.history.operations.iter().filter(|it| it.is_done()) {
        let history::Request::Standby(request) = read.request else { continue };
        let is_whole = match request {
            Request::Total { .. } => read.rows_shown() == [money],
            Request::Coins => read.rows_shown() == partitions::WHOLE,
            _ => large::is_whole(request, read.rows_shown()),
        };
        demand!(judge, is_whole, Standby, "the first site never had what {read:?} saw");
    }
}
