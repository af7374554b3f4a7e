//! As `doctored.rs`, for the bank's workloads. The true history is one that PostgreSQL 15 gave.
//! The README says how to record it anew.

use tidepool_blackbox::Promise::{self, *};
use tidepool_blackbox::bank::payday::{OPENING, Payday, Second};
use tidepool_blackbox::bank::{self, Books, SurgeRun, Tables};
use tidepool_blackbox::history::{Answer, Episode, History, Operation, Request, SECOND, Time};
use tidepool_blackbox::{Violation, check};

const WRITES: [&str; 10] = [
    "Transfer", "Batch", "Call", "AddShelf", "Move", "Import", "Enqueue", "Publish", "Notify",
    "Raise",
];

fn honest() -> History {
    History::load(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sample.jsonl").as_ref()).unwrap()
}

/// With a payday of two transfers of 5, one with a fee of 1.
fn honest_with_payday() -> History {
    let mut history = honest();
    let timeline = vec![Second { transfers: 2, ..Second::default() }];
    history.payday = Some(Payday {
        count: 2,
        audit: "ok".into(),
        longest_wait_ms: vec![1.0],
        timeline,
        ..Payday::default()
    });
    *table(&mut history, "payday-accounts") = vec![vec![1, 1, -11], vec![2, 1, 10]];
    *table(&mut history, "payday-debits") = vec![vec![1, 2, 3, 11, 1, 0]];
    *table(&mut history, "payday-credits") = vec![vec![2, 10]];
    *table(&mut history, "payday-totals") = vec![vec![1, 0]];
    read_later(&mut history, bank::Request::PaydayTotal, &[2 * OPENING]);
    read_later(&mut history, bank::Request::PaydayFees, &[1]);
    read_later(&mut history, bank::Request::PaydayDdl, &[]);
    history
}

/// Of the final books.
fn table<'a>(history: &'a mut History, name: &str) -> &'a mut Vec<Vec<i64>> {
    history.bank_books[0].tables.as_mut().unwrap().entry(name.into()).or_default()
}

fn successes<'a>(history: &'a mut History, kind: &str) -> impl Iterator<Item = &'a mut Operation> {
    let is_wanted =
        move |it: &&mut Operation| it.is_done() && it.request.of_bank().unwrap().kind() == kind;
    history.operations.iter_mut().filter(is_wanted)
}

fn last<'a>(history: &'a mut History, kind: &str) -> &'a mut Operation {
    successes(history, kind).max_by_key(|it| it.start).unwrap()
}

fn values(operation: &mut Operation) -> &mut Vec<i64> {
    let Answer::Done(values) = &mut operation.answer else { panic!("it failed") };
    values
}

/// Adds a copy of a success, which comes after all others.
fn later<'a>(history: &'a mut History, kind: &str) -> &'a mut Operation {
    let start = history.operations.iter().map(|it| it.end).max().unwrap() + SECOND;
    let copy = Operation { id: 1, start, end: start + SECOND, ..last(history, kind).clone() };
    history.operations.push(copy);
    history.operations.last_mut().unwrap()
}

fn read_later(history: &mut History, request: bank::Request, values: &[i64]) {
    let read = later(history, "Total");
    (read.request, read.answer) = (Request::Bank(request), Answer::Done(values.into()));
}

fn error(code: &str) -> Answer {
    Answer::Error { code: code.into(), message: String::new() }
}

/// Adds a copy of the books, which lacks nothing unless it is whole only until some time.
fn copy(history: &mut History, promise: Promise, whole_until: Option<Time>) -> &mut Tables {
    let lacks_nothing = whole_until.is_none();
    let copy = Books {
        promise: Some(promise),
        lacks_nothing,
        whole_until,
        ..history.bank_books[0].clone()
    };
    history.bank_books.push(copy);
    history.bank_books[1].tables.as_mut().unwrap()
}

#[track_caller]
fn breaks<T>(promise: Promise, doctor: impl FnOnce(&mut History) -> T) {
    let mut history = honest_with_payday();
    doctor(&mut history);
    let violations = check(&history);
    assert!(violations.iter().any(|it| it.promise == promise), "only {violations:?}");
}

#[test]
fn honest_histories_pass() {
    let mut with_copies = honest_with_payday();
    copy(&mut with_copies, Backup, None);
    copy(&mut with_copies, Standby, Some(Time::MAX));
    for history in [honest(), with_copies] {
        let violations = check(&history);
        assert!(violations.is_empty(), "{violations:?}");
    }
}

#[test]
fn a_lost_commit() {
    WRITES.into_iter().for_each(|kind| breaks(Durable, |it| _ = later(it, kind)));
    breaks(Durable, |it| {
        it.surges.push(SurgeRun { amount: 9999, acknowledged: 1, ..SurgeRun::default() })
    });
    breaks(Durable, |it| copy(it, Durable, None).get_mut("events").unwrap().pop());
}

#[test]
fn a_commit_after_its_client_was_told_to_retry() {
    for kind in WRITES {
        breaks(RetryIsSafe, |it| last(it, kind).answer = error("40001"));
    }
    breaks(RetryIsSafe, |it| {
        let worker = successes(it, "Work").find(|it| !it.rows_shown().is_empty()).unwrap();
        (worker.shown, worker.answer) = (worker.rows_shown().into(), error("40001"));
    });
    breaks(RetryIsSafe, |it| {
        let call = later(it, "Call");
        call.answer = error("57P03");
        table(it, "steps").insert(0, vec![1, 1]);
    });
}

#[test]
fn half_a_transaction_or_a_lost_update() {
    breaks(Atomic, |it| table(it, "accounts")[4][1] += 1);
    breaks(Atomic, |it| table(it, "entries").pop());
    breaks(Atomic, |it| table(it, "entries")[0][4] += 1);
    breaks(Atomic, |it| table(it, "lanes").push(vec![0, -1, 1]));
    breaks(Atomic, |it| table(it, "steps").remove(0));
    breaks(Atomic, |it| table(it, "coins").push(vec![1, 0]));
    breaks(Atomic, |it| table(it, "counter")[0][0] -= 1);
    breaks(Atomic, |it| table(it, "parted_imports")[0][3] -= 1);
    breaks(Atomic, |it| table(it, "limits")[0][1] = 125);
    breaks(Atomic, |it| table(it, "tallies")[0][0] += 1);
    breaks(Atomic, |it| table(it, "rings")[0][0] = 0);
    breaks(Atomic, |it| {
        let retracted = last(it, "Retract").id;
        table(it, "events").push(vec![i64::MAX, retracted]);
    });
}

#[test]
fn a_stale_read() {
    let first_fees = bank::Request::Balance { account: 1, is_by_number: false, variant: 0 };
    breaks(Fresh, |it| read_later(it, first_fees, &[0, 1_000_000_000, 0]));
    breaks(Fresh, |it| values(later(it, "Counter"))[0] = table(&mut honest(), "counter")[0][0] - 1);
    breaks(Fresh, |it| *values(later(it, "Lane")) = vec![0, 0, 50, 0]);
    breaks(Fresh, |it| *values(later(it, "Imported")) = vec![0, 0]);
}

#[test]
fn a_read_of_what_had_not_committed() {
    breaks(NoDirtyRead, |it| values(last(it, "Balance"))[1] += 1);
    breaks(NoDirtyRead, |it| {
        values(later(it, "Counter"))[0] = table(&mut honest(), "counter")[0][0] + 1
    });
}

#[test]
fn a_read_of_two_moments() {
    for (kind, column) in
        [("Imported", 1), ("Total", 0), ("Balance", 2), ("Lane", 1), ("Batch", 2), ("Coins", 0)]
    {
        breaks(Consistent, |it| values(last(it, kind))[column] += 1);
    }
    breaks(Consistent, |it| values(later(it, "Move")).clear());
}

#[test]
fn write_skew() {
    breaks(Serializable, |it| values(last(it, "Guard"))[0] = 0);
    breaks(Serializable, |it| table(it, "guards")[0][0] = 0);
}

#[test]
fn a_sequence_that_goes_back_or_repeats() {
    breaks(Ordered, |it| values(later(it, "Draw"))[0] = 0);
    breaks(Ordered, |it| {
        let twin = last(it, "Draw").clone();
        it.operations.push(twin);
    });
}

#[test]
fn work_that_is_handed_on_wrongly() {
    breaks(Queue, |it| table(it, "worked").extend_from_within(..1));
    breaks(Queue, |it| table(it, "messages").pop());
    breaks(Outbox, |it| {
        successes(it, "Consume").map(values).find(|it| it.len() > 1).unwrap().pop()
    });
    breaks(Outbox, |it| table(it, "events")[0][0] = table(it, "events")[1][0]);
    for heard in [&[1, 3][..], &[1, 3, 2], &[1, 2, 2, 3], &[1, 2, 3, 9999]] {
        breaks(Notified, |it| read_later(it, bank::Request::Listen, &[&[0, 3], heard].concat()));
    }
}

#[test]
fn a_node_that_serves_without_a_lease() {
    breaks(Lease, |it| {
        let &mut Operation { start, end, node, .. } = last(it, "Counter");
        it.episodes.push(Episode {
            start: start - 3 * SECOND,
            healed: end + SECOND,
            victims: vec![node],
            ends_leases: true,
            ..Episode::default()
        });
    });
}

#[test]
fn a_wrong_error() {
    for code in ["XX000", "53100", "23514"] {
        breaks(KnownErrors, |it| later(it, "Draw").answer = error(code));
    }
    breaks(KnownErrors, |it| {
        let draw = later(it, "Draw");
        (draw.answer, draw.setting) = (error("57014"), Some("lock_timeout=5".into()));
    });
    breaks(KnownErrors, |it| {
        later(it, "Counter").answer = error("53100");
        it.episodes.push(Episode { end: Time::MAX / 2, fills_disks: true, ..Episode::default() });
    });
}

#[test]
fn a_hang_or_a_standstill() {
    breaks(Live, |it| later(it, "Draw").answer = Answer::Hung);
    breaks(Live, |it| it.episodes.push(Episode { has_no_one_served: true, ..Episode::default() }));
    breaks(Live, |it| it.bank_books.clear());
    breaks(Live, |it| it.operations.retain(|it| it.request.of_bank() != Some(bank::Request::Draw)));
    breaks(Live, |it| it.events.push(Violation { promise: Live, evidence: "a node ended".into() }));
}

#[test]
fn a_wrong_copy() {
    breaks(Backup, |it| copy(it, Backup, None).get_mut("shelves").unwrap().pop());
    breaks(Backup, |it| {
        copy(it, Backup, Some(0));
        it.bank_books[1].nothing_after = Some(last(it, "Transfer").start - 1000);
    });
    breaks(Standby, |it| copy(it, Standby, Some(Time::MAX)).get_mut("events").unwrap().pop());
    for kind in ["Total", "Lane", "Coins"] {
        breaks(Standby, |it| {
            let read = later(it, kind);
            read.request = Request::Standby(read.request.of_bank().unwrap());
            values(read)[0] += 1;
        });
    }
}

#[test]
fn a_wrong_payday() {
    fn run(history: &mut History) -> &mut Payday {
        history.payday.as_mut().unwrap()
    }
    breaks(Durable, |it| run(it).count += 1);
    breaks(Durable, |it| run(it).audit = ["stored transfers equal acknowledged ones"].into());
    breaks(RetryIsSafe, |it| run(it).count -= 1);
    breaks(Atomic, |it| table(it, "payday-credits")[0][0] = 1);
    breaks(Atomic, |it| table(it, "payday-totals")[0][0] += 1);
    breaks(Consistent, |it| values(last(it, "PaydayTotal"))[0] -= 1);
    breaks(Fresh, |it| read_later(it, bank::Request::PaydayFees, &[0]));
    breaks(NoDirtyRead, |it| read_later(it, bank::Request::PaydayFees, &[2]));
    breaks(KnownErrors, |it| run(it).errors.insert("XX000".into(), 1));
    breaks(Live, |it| run(it).longest_wait_ms.push(90_000.0));
    breaks(Standby, |it| copy(it, Standby, Some(1)).get_mut("payday-debits").unwrap()[0][1] -= 1);
}

#[test]
fn a_rate_that_does_not_come_back() {
    let is_kept = |spells: &[(&str, i64)]| {
        let mut history = honest_with_payday();
        for (number, &(name, transfers)) in (0..).zip(spells) {
            let (start, end) = (20 * number * SECOND, (20 * number + 4) * SECOND);
            let episode =
                Episode { name: name.into(), start, healed: end, end, ..Episode::default() };
            history.episodes.push(episode);
            let seconds = (0..4).map(|it| start + it * SECOND);
            let seconds = seconds.map(|ended| Second { transfers, ended, ..Second::default() });
            history.payday.as_mut().unwrap().timeline.extend(seconds.filter(|_| transfers > 0));
        }
        let mut violations = check(&history).into_iter();
        !violations.any(|it| it.promise == Live && it.evidence.contains("before PauseSixth"))
    };
    let after = |first, second| {
        is_kept(&[("Calm", 100), ("PauseSixth", 5), ("Calm", first), ("Calm", second)])
    };
    assert!(after(90, 120));
    assert!(!after(89, 100) && !after(95, 89) && !after(100, 0));
}

#[test]
fn a_prepared_transaction_that_is_lost_or_repeated_or_has_lost_its_lock() {
    breaks(Durable, |it| _ = later(it, "Prepare"));
    breaks(Backup, |it| copy(it, Backup, Some(Time::MAX)).get_mut("prepared").unwrap().clear());
    breaks(Atomic, |it| table(it, "vouchers")[0][2] += 1);
    let finished = |it: &mut History| vec![table(it, "vouchers")[0][0]];
    breaks(Atomic, |it| *values(later(it, "Finish")) = finished(it));
    breaks(Durable, |it| {
        *table(it, "prepared") = [vec![finished(it)], table(it, "prepared").clone()].concat()
    });
}
