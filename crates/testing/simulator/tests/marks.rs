//! Mechanisms that must meet in the simulator, or else its seeds say nothing of the two together.

use tidepool_simulator::{Shape, run};

/// Stops at the first seed that reaches the mark.
fn assert_reached(mark: &str, shape_of: impl Fn(u64) -> Shape) {
    let reaches = |seed| run(&shape_of(seed), false).is_ok_and(|summary| summary.mark(mark) > 0);
    assert!((0..1000).any(reaches), "no seed reached {mark}");
}

#[test]
fn a_merge_meets_a_split() {
    assert_reached("merge_waits_for_split", |seed| Shape::draw(seed, None));
}

#[test]
fn a_locked_row_is_logged_as_edits() {
    assert_reached("locked_row_is_logged_as_edits", |seed| Shape::draw(seed, None).with_sql());
}

#[test]
fn a_recall_meets_a_commit_amid_its_claims() {
    assert_reached("waived_claim_is_made_after_all", |seed| Shape::draw(seed, None));
}

#[test]
fn a_rank_meets_a_hold_a_wait_an_epoch_and_a_second_run() {
    let mut unreached = vec![
        "ranked_commit_is_held",
        "rank_is_overtaken",
        "later_draw_was_made_ahead",
        "guessed_course_is_wrong",
        "claim_is_among_ranks",
        "steps_are_taken_ahead",
        "rank_meets_new_epoch",
        "rank_asks_again",
        "stock_outlives_epoch",
        "second_run_takes_shared_rows",
    ];
    let reaches_the_last = |seed| {
        let summary = run(&Shape::draw(seed, None).with_ranks(), false).unwrap();
        unreached.retain(|mark| summary.mark(mark) == 0);
        unreached.is_empty()
    };
    assert!((0..200).any(reaches_the_last), "no seed reached {unreached:?}");
}

#[test]
fn a_booking_meets_a_draw_a_read_a_deadlock_and_an_eviction() {
    let mut unreached = vec![
        "lazy_draw_is_ranked",
        "draw_waits_for_an_earlier_rank",
        "commit_is_ranked_among_drawers",
        "rank_joins_a_later_row",
        "turns_are_taken",
        "booking_is_broken",
        "waiter_passes_booking",
        "waiter_closes_its_bookings",
        "booking_meets_eviction",
    ];
    let reaches_the_last = |seed| {
        let summary = run(&Shape::draw(seed, None).with_turns(), false).unwrap();
        unreached.retain(|mark| summary.mark(mark) == 0);
        unreached.is_empty()
    };
    assert!((0..200).any(reaches_the_last), "no seed reached {unreached:?}");
}

#[test]
fn a_second_run_guesses_again_among_ranks() {
    for mark in [
        "second_run_assumes_a_missing_row",
        "second_run_sees_a_guard_fail",
        "rollback_shares_its_rows",
    ] {
        assert_reached(mark, |seed| Shape::draw(seed, None).with_ranks());
    }
}

#[test]
fn a_handover_meets_an_eviction() {
    assert_reached("handover_meets_eviction", |seed| Shape::draw(seed, None));
}

#[test]
fn a_shared_log_meets_a_replay() {
    assert_reached("thin_commit_shares_log", |seed| Shape::draw(seed, None));
    assert_reached("replay_leaves_record_to_its_node", |seed| Shape::draw(seed, None));
}

#[test]
fn a_patron_answers_its_nominee_or_sends_it_back() {
    assert_reached("patron_answers_nominee", |seed| Shape::draw(seed, None));
    assert_reached("patron_locks_again", |seed| Shape::draw(seed, None));
}

#[test]
fn intents_meet_lockers_splits_and_replays() {
    for mark in [
        "intent_keeps_a_locker_waiting",
        "intents_go_on_to_next_page",
        "intent_is_resolved_again",
        "intent_is_resolved_under_later_write",
    ] {
        assert_reached(mark, |seed| Shape::draw(seed, None).with_spills());
    }
}

#[test]
fn an_epoch_meets_a_move_and_a_round_a_demoted_node() {
    assert_reached("directory_meets_epoch", |seed| Shape::draw(seed, None));
    assert_reached("round_passes_bystander", |seed| Shape::draw(seed, None));
}

#[test]
fn pending_writes_meet_evictions_and_lists_meet_epochs() {
    for mark in [
        "loaded_leaf_takes_pending_writes",
        "pending_write_meets_eviction",
        "pending_writes_fall_due",
        "outline_meets_eviction",
        "home_searches_for_page",
        "listing_meets_epoch",
    ] {
        assert_reached(mark, |seed| Shape::draw(seed, None));
    }
}

#[test]
fn a_replay_meets_a_retired_leaf_and_a_lost_page() {
    assert_reached("heir_takes_pending_writes", |seed| Shape::draw(seed, None));
    assert_reached("tree_is_quarantined", |seed| Shape::draw(seed, None));
}

#[test]
fn a_lock_under_a_copy_meets_a_writer() {
    assert_reached("local_lock_is_surrendered", |seed| Shape::draw(seed, None));
}

#[test]
fn a_prepared_transaction_meets_a_recovery_a_queue_ddl_and_a_spill() {
    for mark in [
        "prepared_transaction_meets_recovery",
        "pledge_meets_queue",
        "closer_meets_prepared_transaction",
    ] {
        assert_reached(mark, |seed| Shape::draw(seed, None).with_sql());
    }
    assert_reached("prepared_transaction_has_spilled", |seed| {
        Shape::draw(seed, None).with_spills()
    });
}

#[test]
fn a_question_to_the_stores_goes_beside_a_read() {
    assert_reached("question_goes_beside_a_read", |seed| Shape::draw(seed, None).with_sql());
}
