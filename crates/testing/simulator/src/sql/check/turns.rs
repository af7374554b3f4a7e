//! Lazy increments keep what a lock would have kept inside the database.

use std::collections::BTreeMap;

use super::Tables;
use super::draws::in_order_of_commits;
use crate::check::{Verdict, require};
use crate::history::History as Logs;
use crate::sql::history::{Deed, History, Observation, Outcome};
use crate::sql::jobs::Workload;

/// A transfer that has updated an account and then reads sees all that commit there before it.
pub fn check_observations(
    history: &History,
    tables: &Tables,
    logs: &Logs,
    workload: &Workload,
) -> Verdict {
    let ids = BTreeMap::from_iter(tables["transfers"].iter().map(|row| (row[0], row[1])));
    let order = in_order_of_commits(history, &ids, logs);
    require!(order.len() == ids.len(), "turn", crate::time::Time::ZERO, "the logs lack a transfer");
    let (mut added, mut counts) = (BTreeMap::<i64, i64>::new(), BTreeMap::<i64, i64>::new());
    for request in order {
        let write = &history.writes[&request];
        let Deed::Transfer { legs, has_entries, .. } = &write.deed else { unreachable!() };
        let first = legs[0].account;
        let points = workload.opening_balance + added.get(&first).unwrap_or(&0);
        let count = counts.entry(first).or_default();
        let truths = [Observation::Points(points), Observation::Transfers(*count)];
        let seen = history.observations.get(&request);
        require!(
            seen.is_none_or(|seen| truths.contains(seen)),
            "turn",
            write.ended,
            "{request} saw {seen:?} under account {first}, which had {truths:?} at its commit"
        );
        *count += 1;
        for leg in legs.iter().filter(|_| !has_entries) {
            *added.entry(leg.account).or_default() += leg.amount;
        }
    }
    Ok(())
}

/// Of two writers of a row, one waits or aborts. So while the first does nothing, a later one does not commit.
pub fn check_pauses(history: &History) -> Verdict {
    let has_committed = |request| history.writes[request].outcome == Outcome::Committed;
    for pause in history.pauses.iter().filter(|it| has_committed(&it.request)) {
        let later = history.writes.range(pause.request + 1..);
        for (request, write) in later.take_while(|(_, write)| write.began < pause.until) {
            let Deed::Transfer { legs, .. } = &write.deed else { continue };
            let passes = write.outcome == Outcome::Committed
                && pause.from < write.began
                && write.ended < pause.until
                && legs.iter().any(|leg| leg.account == pause.account);
            require!(
                !passes,
                "open writer",
                write.ended,
                "{request} has committed during {pause:?}"
            );
        }
    }
    Ok(())
}
