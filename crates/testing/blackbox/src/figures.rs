//! Counts and waits. They describe a run; nothing here passes or fails.

use std::collections::BTreeMap;

use crate::bank::payday::Payday;
use crate::history::{Answer, Episode, History, Operation, Outcome, Request, SECOND, Style};
use crate::{bank, journal};

pub fn figures(history: &History) -> String {
    let mut counts = BTreeMap::<String, usize>::new();
    for operation in &history.operations {
        let kind = match (&operation.answer, operation.request) {
            (Answer::Error { code, message }, _) => format!("error {code}: {message}"),
            (Answer::Done(_), Request::Transfer(_, style, _)) => {
                format!("done: transfer {style:?}")
            }
            (Answer::Done(_), Request::Journal(journal::Request::Post(_, style))) => {
                let name = format!("{style:?}");
                format!("done: posting {}", name.split('(').next().unwrap_or_default())
            }
            (Answer::Done(_), Request::Bank(request)) => format!("done: bank {}", request.kind()),
            (Answer::Done(_), Request::Standby(request)) => {
                format!("done: standby {}", request.kind())
            }
            (Answer::Done(_), request) => {
                let name = format!("{request:?}").replace("Journal(", "");
                format!("done: {}", name.split(['(', ')', ' ']).next().unwrap_or_default())
            }
            (answer, _) => format!("{answer:?}"),
        };
        *counts.entry(kind).or_default() += 1;
    }
    let mut lines: Vec<_> =
        counts.iter().map(|(kind, count)| format!("{count:9} {kind}")).collect();
    let transfers = history.books.last().map_or(0, |books| books.transfers.len());
    let unknown = history.operations.iter().filter(|it| {
        matches!(it.request, Request::Transfer(..)) && it.outcome() == Outcome::Unknown
    });
    lines.push(format!(
        "{} operations, {transfers} transfers in the books, {} with an unknown outcome, {} faults",
        history.operations.len(),
        unknown.count(),
        history.episodes.len(),
    ));
    if let Some(books) = history.books.last().and_then(|books| books.journal.as_ref()) {
        let shown = history.operations.iter().filter(|it| !it.shown.is_empty());
        lines.push(format!(
            "{} postings in the journal, {} jobs done, {} failed requests were shown rows",
            books.entries.len() / 3,
            books.sent.len(),
            shown.count(),
        ));
    }
    if !history.bank_books.is_empty() {
        let surged: i64 = history.surges.iter().map(|it| it.acknowledged).sum();
        lines.push(format!(
            "{surged} transfers in surges; {} copies of the bank's books",
            history.bank_books.len()
        ));
    }
    if !history.counters.is_empty() {
        lines.push(format!("the processes counted at least {:?}", history.counters));
    }
    if history.episodes.is_empty() {
        lines.extend(slow_seconds(history));
    } else {
        lines.push(
            "fault                      seconds  others' longest wait (ms)  their errors  \
                    victims' longest  late requests"
                .to_owned(),
        );
        lines.extend(history.episodes.iter().map(|episode| describe(history, episode)));
    }
    lines.extend(
        history.payday.iter().flat_map(|payday| describe_payday(payday, &history.episodes)),
    );
    lines.join("\n")
}

fn describe_payday(payday: &Payday, episodes: &[Episode]) -> Vec<String> {
    let Payday { count, unknown, retries, timeline, .. } = payday;
    let best = timeline.iter().map(|it| it.transfers).max().unwrap_or(0);
    let mut lines = vec![format!(
        "payday: {count} acknowledged, {unknown} unknown, {retries} retries; its best second had {best}"
    )];
    for episode @ Episode { name, start, end, .. } in episodes {
        let Some(before) = timeline.iter().rfind(|it| it.ended < *start) else { continue };
        let during = timeline.iter().filter(|it| (*start..end + SECOND).contains(&it.ended));
        let longest = during.map(|it| it.max_ms).fold(0.0, f64::max);
        lines.push(format!(
            "{name:26} struck at {:7} a second, p99 {:4.0} ms; longest wait {longest:5.0} ms; median rate {:7}",
            before.transfers, before.p99_ms, payday.median_rate(episode)
        ));
    }
    lines
}

/// Reports, schema changes, turns at a busy queue and provoked deadlocks take long by nature.
fn wait_in_milliseconds(operation: &Operation) -> u64 {
    match operation.request {
        Request::Snapshot { .. }
        | Request::ChangeSchema(_)
        | Request::Turn(_)
        | Request::Standby(_)
        | Request::Bank(
            bank::Request::Listen
            | bank::Request::Batch(_)
            | bank::Request::Migrate { .. }
            | bank::Request::DropShelf
            | bank::Request::PaydayDdl
            | bank::Request::PaydayTotal,
        )
        | Request::Journal(journal::Request::Sweep { .. })
        | Request::Journal(journal::Request::Post(_, journal::Style::Lingering(_)))
        | Request::Transfer(_, Style::Crossing, _) => 0,
        _ => (operation.end - operation.start) / 1000,
    }
}

/// A request is *late* if it went to a victim after its lease had ended and before the repair.
fn describe(history: &History, episode: &Episode) -> String {
    let during =
        history.operations.iter().filter(|it| (episode.start..episode.end).contains(&it.end));
    let during = during.filter(|it| !matches!(it.request, Request::Standby(_)));
    let (victims, others): (Vec<_>, Vec<_>) =
        during.partition(|it| episode.victims.contains(&it.node));
    let longest = |operations: &[&Operation]| {
        let longest = operations.iter().copied().map(wait_in_milliseconds).max();
        longest.map_or("-".to_owned(), |wait| wait.to_string())
    };
    let late = episode.start + 2 * SECOND..episode.healed;
    format!(
        "{:26} {:7.1}  {:>25}  {:12}  {:>16}  {:13}",
        episode.name,
        (episode.end - episode.start) as f64 / SECOND as f64,
        longest(&others),
        others
            .iter()
            .filter(|it| !it.is_undisturbed()
                && it.request.of_bank().is_none()
                && history.is_bystander(it, episode))
            .count(),
        longest(&victims),
        victims.iter().filter(|it| late.contains(&it.start)).count(),
    )
}

/// For faults that were made from outside, and so are not in the history.
fn slow_seconds(history: &History) -> impl Iterator<Item = String> {
    let mut seconds = BTreeMap::<u64, BTreeMap<usize, u64>>::new();
    for operation in history.operations.iter().filter(|it| wait_in_milliseconds(it) >= 500) {
        let nodes = seconds.entry(operation.start / SECOND).or_default();
        let longest = nodes.entry(operation.node).or_default();
        *longest = wait_in_milliseconds(operation).max(*longest);
    }
    seconds.into_iter().map(|(at, nodes)| format!("at {at}, longest wait (ms) by node: {nodes:?}"))
}
