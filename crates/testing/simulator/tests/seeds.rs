//! A few hundred seeds, and every seed that ever failed. For more, run the `simulator` binary.

use tidepool_simulator::{Shape, Stack, run, sweep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn assert_all_pass(count: usize, shape_of: impl Fn(u64) -> Shape + Sync) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let mut failures = Vec::new();
    sweep(0..count as u64, threads, shape_of, |shape, violation| {
        failures.push(format!("{} failed {violation}", shape.name()));
        true
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_first_seeds_pass() {
    assert_all_pass(300, |seed| Shape::draw(seed, None));
}

#[test]
fn the_first_seeds_pass_with_sql() {
    assert_all_pass(100, |seed| Shape::draw(seed, None).with_sql());
}

#[test]
fn the_first_seeds_pass_with_chains() {
    assert_all_pass(200, |seed| Shape::draw(seed, None).with_chains());
}

#[test]
fn the_first_seeds_pass_with_spills() {
    assert_all_pass(40, |seed| Shape::draw(seed, None).with_spills());
}

#[test]
fn the_first_seeds_pass_with_lazy_turns() {
    assert_all_pass(40, |seed| Shape::draw(seed, None).with_turns());
}

#[test]
fn the_first_seeds_pass_with_ranks() {
    assert_all_pass(40, |seed| Shape::draw(seed, None).with_ranks());
}

/// Each kind of clients in turn, with a subset of the shortcuts. A quarter of the seeds start with none.
#[test]
fn the_first_seeds_pass_with_random_shortcuts() {
    assert_all_pass(240, |seed| {
        let shape = Shape::draw(seed, None).with_shortcuts("random").unwrap();
        match seed % 12 {
            0..4 => shape,
            4..6 => shape.with_chains(),
            6 => shape.with_spills(),
            _ => shape.with_sql(),
        }
    });
}

#[test]
fn the_rate_comes_back_in_the_first_seeds() {
    assert_all_pass(21, |seed| Shape::draw(seed, None).with_steady_load());
}

#[test]
fn the_rate_of_a_payday_lasts_in_the_first_seeds() {
    // Without ranks, its busy payers make chains.
    let shortcuts = ["", "ranked_draws=off"];
    assert_all_pass(6, |seed| {
        Shape::draw(seed / 2, None)
            .with_payday()
            .with_shortcuts(shortcuts[seed as usize % 2])
            .unwrap()
    });
}

#[test]
fn a_coordinator_starts_an_epoch_before_its_timestamps_run_out() {
    let shapes = (0..8).map(|round| Shape::draw(22 + 23 * round, None));
    let spent: u64 = shapes.map(|shape| run(&shape, false).unwrap().mark("epoch_is_spent")).sum();
    assert!(spent > 1, "{spent}");
}

#[test]
fn seeds_that_once_failed_pass() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let mut shapes = Vec::new();
    for mut words in lines.map(|line| line.split_whitespace().peekable()) {
        let stack = match words.next() {
            Some("ideal") => Stack::Ideal,
            Some("full") => Stack::Full,
            Some(other) => panic!("there is no stack {other}"),
            None => continue,
        };
        let speaks_sql = words.next_if_eq(&"sql").is_some();
        let has_chains = words.next_if_eq(&"chains").is_some();
        let drawn = words.map(|seed| Shape::draw(seed.parse().unwrap(), Some(stack)));
        let drawn = drawn.map(|shape| if has_chains { shape.with_chains() } else { shape });
        shapes.extend(drawn.map(|shape| if speaks_sql { shape.with_sql() } else { shape }));
    }
    assert_all_pass(shapes.len(), |index| shapes[index as usize].clone());
}

/// Tiny pages and caches, and dozens of batches behind one lock.
fn queue_of_spills(seed: u64) -> Shape {
    let mut shape = Shape::draw(3300484, Some(Stack::Full)).with_spills();
    shape.seed = seed;
    shape
}

/// More than half of this shape's runs once failed.
#[test]
fn a_queue_of_spilling_transactions_drains_in_time() {
    assert_all_pass(4, |index| queue_of_spills(1 + index));
}

/// A known issue. The shape itself shows it too seldom for a test that takes no particular course.
/// A node whose clients are all in the queue counts as stuck, so either rule of liveness may be the first to fail.
#[test]
#[should_panic(expected = "the queue is slow, and drains in the end")]
fn a_longer_queue_of_spilling_transactions_drains_in_time() {
    let shape_of = |seed| queue_of_spills(seed).with_times_the_clients(2);
    let mut failure = None;
    sweep(1..25, 2, shape_of, |shape, violation| {
        failure = Some((shape.clone(), violation));
        false
    });
    let Some((mut shape, violation)) = failure else { return };
    let demands = ["no request hangs: ", "progress: "];
    let is_of_the_queue = demands.iter().any(|it| violation.detail.starts_with(it));
    assert!(violation.rule == "liveness" && is_of_the_queue, "{violation}");
    // A hang fails in the same words, but no patience cures it.
    shape.patience *= 10;
    assert_eq!(run(&shape, false).err(), None);
    panic!("the queue is slow, and drains in the end: {violation}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        let (plain, sql) = (Shape::draw(seed, None), Shape::draw(seed, None).with_sql());
        for shape in [plain, sql.clone(), sql.with_shortcuts("random").unwrap()] {
            assert_eq!(run(&shape, false), run(&shape, false), "{}", shape.name());
        }
    }
}

/// The same summary could hide a difference that changes the course only now and then.
#[test]
fn a_seed_with_sql_sends_the_same_bytes_at_any_time_of_day() {
    let trace = || {
        let mut simulator = std::process::Command::new(env!("CARGO_BIN_EXE_simulator"));
        let output = simulator.args(["--seed", "2", "--sql", "--trace"]).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stdout).unwrap()
    };
    let (first, second) = (trace(), trace());
    assert_eq!(first.lines().zip(second.lines()).find(|(a, b)| a != b), None);
}

#[test]
fn commits_go_on_beside_cuts_between_zones_and_missing_stores() {
    assert_all_pass(40, |seed| Shape::draw(seed, None).with_outages());
}
