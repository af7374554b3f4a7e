use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tidepool_base::{Incarnation, Moment, TransactionId, TreeId};
use tidepool_txn::RowKey;

use super::Lately;
use super::jams::Jams;
use super::leavers::Leavers;
use super::queue::{Client, LONGEST_HOLD, Queue, Strain};
use super::window::COUNTED_REVIEWS;
use crate::node::hub::{LONG_WAIT, LongWaits};

const TICK: Duration = Duration::from_millis(5);

#[derive(Default)]
struct Thread {
    queue: Queue,
    now: Moment,
}

impl Thread {
    fn tick(&mut self, strain: Strain, is_jammed: bool) {
        self.now += TICK;
        self.review(strain, is_jammed);
    }

    /// All that run wait for the thread itself.
    fn review(&mut self, strain: Strain, is_jammed: bool) {
        self.queue.waiting_steps = f64::INFINITY;
        self.queue.review(self.now, TICK, strain, is_jammed);
    }

    fn arrive(&mut self, client: &Rc<Client>) {
        self.queue.arrive(self.now, client, false);
    }

    fn crowd(&mut self, count: usize) -> Vec<Rc<Client>> {
        let crowd = Vec::from_iter(std::iter::repeat_with(Rc::default).take(count));
        crowd.iter().for_each(|client| self.arrive(client));
        crowd
    }

    /// Each that is running ends its transaction, and asks for the next at once. Returns those.
    fn turn_over(&mut self, crowd: &[Rc<Client>]) -> Vec<usize> {
        let running = Vec::from_iter((0..crowd.len()).filter(|&it| !crowd[it].is_queued()));
        for &index in &running {
            self.queue.leave(self.now, &crowd[index]);
            self.arrive(&crowd[index]);
        }
        running
    }
}

#[test]
fn greedy_connections_take_turns_and_one_that_pauses_passes_them() {
    let mut thread = Thread::default();
    let modest = Rc::<Client>::default();
    for _ in 0..10 {
        thread.arrive(&modest);
        thread.queue.leave(thread.now, &modest);
        (0..20).for_each(|_| thread.tick(Strain::Light, false));
    }
    let crowd = thread.crowd(1000);
    let mut served = vec![0; crowd.len()];
    for _ in 0..2000 {
        // A transaction takes four ticks, which is too long for the limit to grow.
        (0..4).for_each(|_| thread.tick(Strain::Saturated, false));
        thread.arrive(&modest);
        let running = thread.turn_over(&crowd);
        assert!(running.len() <= 64 && !modest.is_queued());
        thread.queue.leave(thread.now, &modest);
        running.into_iter().for_each(|index| served[index] += 1);
    }
    assert!(served.iter().all(|count| (14..=24).contains(count)), "{served:?}");
}

#[test]
fn a_saturated_thread_gives_up_throughput_only_for_a_connection_that_pauses() {
    let mut thread = Thread::default();
    let (crowd, modest) = (thread.crowd(200), Rc::<Client>::default());
    let mut running_after = |has_modest: bool| {
        for _ in 0..500 {
            (0..4).for_each(|_| thread.tick(Strain::Saturated, false));
            if has_modest {
                thread.arrive(&modest);
            }
            thread.turn_over(&crowd);
            thread.queue.leave(thread.now, &modest);
        }
        crowd.len() - thread.queue.waiting()
    };
    assert!(matches!([false, true, false].map(&mut running_after), [200, ..20, 200]));
}

#[test]
fn a_thread_that_waits_for_its_core_lets_in_as_many_more() {
    let running_with = |share_of_core| {
        let mut thread = Thread::default();
        thread.queue.share_of_core = share_of_core;
        let crowd = thread.crowd(200);
        for _ in 0..200 {
            // A transaction takes 50 ms, however many run.
            (0..10).for_each(|_| thread.tick(Strain::Saturated, false));
            thread.turn_over(&crowd);
        }
        crowd.len() - thread.queue.waiting()
    };
    assert!(matches!([1.0, 0.4].map(running_with), [..20, 200]));
}

#[test]
fn a_pause_of_the_cluster_leaves_the_limit_as_it_was() {
    let mut thread = Thread::default();
    let crowd = thread.crowd(250);
    for _ in 0..20 {
        (0..10).for_each(|_| thread.tick(Strain::Light, false));
        thread.turn_over(&crowd);
    }
    (0..200).for_each(|_| thread.tick(Strain::Light, false));
    // All their answers come at once.
    thread.tick(Strain::Saturated, false);
    thread.turn_over(&crowd);
    assert_eq!(thread.queue.waiting(), 0);
}

#[test]
fn transactions_that_never_end_keep_no_one_out() {
    for (strain, is_jammed, most_ticks) in [
        (Strain::Light, false, 8),
        (Strain::Saturated, false, 1000 / 8 * COUNTED_REVIEWS),
        (Strain::Light, true, LONGEST_HOLD.div_duration_f64(TICK) as usize + 8),
    ] {
        let mut thread = Thread::default();
        thread.tick(strain, is_jammed);
        let crowd = thread.crowd(1000);
        assert!(crowd[999].is_queued());
        (0..most_ticks).for_each(|_| thread.tick(strain, is_jammed));
        assert_eq!(thread.queue.waiting(), 0, "{strain:?}, {is_jammed}");
        crowd.iter().for_each(|client| thread.queue.leave(thread.now, client));
    }
}

#[test]
fn a_jam_holds_back_only_the_connections_that_meet_it() {
    let mut thread = Thread::default();
    let pair = thread.crowd(2);
    for _ in 0..50 {
        thread.tick(Strain::Light, false);
        thread.queue.note_long_wait(&pair[0]);
        thread.turn_over(&pair);
    }
    thread.tick(Strain::Light, true);
    thread.turn_over(&pair);
    assert_eq!(thread.turn_over(&pair), [1]);
    thread.tick(Strain::Light, false);
    assert_eq!(thread.turn_over(&pair), [0, 1]);
}

#[test]
fn only_one_row_with_a_queue_that_moves_is_a_jam() {
    let is_jam = |rows: u64, is_served: bool| {
        let (mut jams, mut now) = (Jams::default(), Moment::ZERO);
        let mut verdicts = (0..40).map(|number| {
            let transaction = TransactionId { node: Incarnation(1), number };
            let row = RowKey { tree: TreeId(1), key: (&[(number % rows) as u8][..]).into() };
            now += TICK;
            let verdict =
                jams.review(now, LongWaits::from_iter([(transaction, (row, 6 * TICK))]), 8.0);
            jams.note_reply(transaction, is_served);
            verdict
        });
        verdicts.any(|verdict| verdict)
    };
    assert_eq!([is_jam(1, true), is_jam(1, false), is_jam(5, true)], [true, false, false]);
}

#[test]
fn a_thread_that_a_report_keeps_busy_is_not_saturated() {
    let strain = |steps_ahead: f64, asleep| {
        let time_ahead = Duration::from_micros(50).mul_f64(steps_ahead);
        Lately { steps: 10.0, steps_ahead, time_ahead, ..Lately::default() }.review(TICK, asleep)
    };
    assert_eq!(strain(10.0, Duration::ZERO), Strain::Busy);
    assert_eq!(strain(100.0, Duration::ZERO), Strain::Saturated);
    assert_eq!(strain(100.0, TICK / 2), Strain::Busy);
}

/// 24 threads with 125 greedy connections each. One transaction in 16 ends on one of eight rows, drawn from a Zipf
/// curve. The more a thread runs, the longer each takes, and the longer it holds its row.
#[test]
fn threads_that_share_hot_rows_keep_them_busy_and_their_queues_short() {
    const STEP: Duration = Duration::from_micros(100);
    let id = |number: usize| TransactionId { node: Incarnation(1), number: number as u64 };
    let key = |row: usize| RowKey { tree: TreeId(1), key: (&[row as u8][..]).into() };
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    let mut threads: [(Thread, Jams, u32); 24] = Default::default();
    let clients = Vec::from_iter(threads.iter_mut().flat_map(|it| it.0.crowd(125)));
    let mut ends = vec![None; clients.len()];
    let mut rows: [(VecDeque<(usize, Moment)>, Moment); 8] = Default::default();
    let (mut now, mut waits) = (Moment::ZERO, Vec::new());
    for step in 0..100_000 {
        now += STEP;
        let mut ended = Vec::new();
        for (number, client) in clients.iter().enumerate().filter(|it| !it.1.is_queued()) {
            let working = &mut threads[number / 125].2;
            let end = ends[number].get_or_insert_with(|| {
                *working += 1;
                now + STEP * (30 + 5 * *working)
            });
            if *end == now && !client.is_outside() {
                *working -= 1;
                match random.random_bool(1.0 / 16.0) {
                    true => {
                        rows[9_f64.powf(random.random()) as usize - 1].0.push_back((number, now))
                    }
                    false => ended.push(number),
                }
            }
        }
        for (waiters, free_at) in rows.iter_mut().filter(|row| row.1 <= now) {
            let Some((number, since)) = waiters.pop_front() else { continue };
            let (thread, jams, working) = &mut threads[number / 125];
            *free_at = now + STEP * (10 + *working / 2);
            if jams.note_reply(id(number), true) {
                thread.queue.note_long_wait(&clients[number]);
            }
            waits.extend((step >= 30_000).then_some(now - since));
            ended.push(number);
        }
        threads.iter_mut().for_each(|it| it.0.now = now);
        for number in ended {
            ends[number] = None;
            threads[number / 125].0.turn_over(&clients[number..=number]);
        }
        if let Some((thread, jams, working)) = threads.get_mut(step % 50) {
            let mut long_waits = LongWaits::default();
            for (row, (waiters, _)) in rows.iter().enumerate() {
                let own =
                    waiters.iter().filter(|it| it.0 / 125 == step % 50 && now - it.1 >= LONG_WAIT);
                long_waits.extend(own.map(|it| (id(it.0), (key(row), now - it.1))));
            }
            let is_jammed = jams.review(now, long_waits, thread.queue.usually_running());
            let strain = if *working > 30 { Strain::Saturated } else { Strain::Busy };
            thread.review(strain, is_jammed);
        }
    }
    waits.sort();
    let (rate, p90) = (waits.len() * 16 / 7, waits[waits.len() * 9 / 10]);
    // The best fixed limit would give about 31,500 a second.
    assert!(rate > 28_000 && p90 < Duration::from_millis(50), "{rate} a second, {p90:?}");
}

/// A thread of 3,000 greedy connections, in rounds of all the steps that are ready. A transaction is four steps, with a
/// round trip after each, and each step makes `shards_work` for the end of its round. Gives the share of its capacity that
/// it used, and how long a transaction then stayed.
fn use_of_a_thread(round_trip: Duration, step: Duration, shards_work: Duration) -> (f64, Duration) {
    const SECONDS: [u64; 2] = [4, 8];
    let [from, until] = SECONDS.map(|it| Moment::ZERO + Duration::from_secs(it));
    let (mut thread, mut lately) = (Thread::default(), Lately::default());
    let crowd = thread.crowd(3000);
    let (mut began, mut ready) = (vec![None; crowd.len()], BTreeSet::new());
    let (mut last_review, mut asleep, mut stays) = (thread.now, Duration::ZERO, Vec::new());
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    while thread.now < until {
        for client in (0..crowd.len()).filter(|&it| !crowd[it].is_queued()) {
            if began[client].is_none() {
                began[client] = Some(thread.now);
                ready.insert((thread.now, client, 4));
            }
        }
        let (start, mut left_over) = (thread.now, Duration::ZERO);
        let later = ready.split_off(&(start, usize::MAX, 0));
        for (place, (_, client, left)) in
            std::mem::replace(&mut ready, later).into_iter().enumerate()
        {
            lately.steps += 1.0;
            lately.steps_ahead += place as f64;
            lately.time_ahead += thread.now - start;
            lately.in_steps += step;
            (thread.now, left_over) = (thread.now + step, left_over + shards_work);
            if left > 1 {
                ready.insert((
                    thread.now + round_trip.mul_f64(random.random_range(0.9..1.1)),
                    client,
                    left - 1,
                ));
                continue;
            }
            stays.extend(
                began[client].take().filter(|_| thread.now >= from).map(|it| thread.now - it),
            );
            thread.turn_over(&crowd[client..=client]);
        }
        thread.now += left_over;
        // It sleeps for the rest of a round that is short.
        let next = thread.now.max(start + Duration::from_micros(700));
        (asleep, thread.now) = (asleep + (next - thread.now), next);
        let elapsed = thread.now - last_review;
        if elapsed >= TICK {
            let strain = lately.review(elapsed, std::mem::take(&mut asleep));
            thread.queue.waiting_steps = lately.waiting_steps();
            thread.queue.review(thread.now, elapsed, strain, false);
            last_review = thread.now;
        }
    }
    let work = 4 * (step + shards_work) * stays.len() as u32;
    (work.div_duration_f64(until - from), stays.iter().sum::<Duration>() / stays.len() as u32)
}

#[test]
fn a_thread_is_kept_full_at_long_round_trips_and_its_own_queue_short() {
    for round_trip in [200, 5_000, 20_000, 30_000].map(Duration::from_micros) {
        // The longer step is that of a thread which waits for its core half of the time.
        for times in [[25, 0], [50, 0], [25, 25], [25, 75]] {
            let [step, shards_work] = times.map(Duration::from_micros);
            let (used, stay) = use_of_a_thread(round_trip, step, shards_work);
            let is_short = stay < 3 * round_trip + Duration::from_millis(40);
            assert!(used > 0.95 && is_short, "{round_trip:?}, {times:?}: {used:.2}, {stay:?}");
        }
    }
}

/// A thread ends 1,000 transactions a second, in order. 5,000 connections give up after a second, and ask again once they are
/// told. Beside them, 20 of another application never give up. Gives the rate in time for the first, and the second's longest wait.
fn overload() -> (usize, Duration) {
    const TIMEOUT: Duration = Duration::from_secs(1);
    let from = Moment::ZERO + Duration::from_secs(5);
    let mut thread = Thread::default();
    let clients = Vec::from_iter((0..5_020).map(|it| Rc::new(Client::of(it / 5_000))));
    let (mut times, mut running) = (vec![(Moment::ZERO, false); clients.len()], VecDeque::new());
    let (mut in_time, mut longest_wait) = (0, Duration::ZERO);
    for tick in 0..3_000 {
        let now = thread.now;
        for (number, (client, (asked, has_begun))) in clients.iter().zip(&mut times).enumerate() {
            let (is_light, waited) = (number >= 5_000, now - *asked);
            if client.is_outside() {
                if tick >= number % 200 && (!is_light || tick % 40 == number % 40) {
                    thread.arrive(client);
                    (*asked, *has_begun) = (now, false);
                }
            } else if client.is_queued() {
                if !is_light && waited >= TIMEOUT && !client.has_given_up.get() {
                    thread.queue.give_up(now, client);
                }
            } else if !std::mem::replace(has_begun, true) {
                running.push_back(number);
            }
        }
        for number in running.drain(..running.len().min(5)) {
            let waited = now - times[number].0;
            thread.queue.leave(now, &clients[number]);
            in_time += usize::from(now >= from && waited <= TIMEOUT);
            longest_wait = longest_wait.max(waited * u32::from(number >= 5_000 && now >= from));
        }
        thread.tick(Strain::Saturated, false);
    }
    (in_time / 10, longest_wait)
}

#[test]
fn at_five_times_the_capacity_the_rate_stays_useful_and_a_small_application_quick() {
    let (rate, longest_wait) = overload();
    assert!(rate > 900 && longest_wait < Duration::from_millis(100), "{rate}, {longest_wait:?}");
}

#[test]
fn errors_for_those_who_gave_up_take_little_of_a_thread_until_they_are_late() {
    let (mut leavers, mut now) = (Leavers::default(), Moment::ZERO);
    let cost = Duration::from_micros(100);
    (0..100_000).for_each(|_| leavers.join(now, ()));
    let mut share_of_a_second = |is_thread_wanted| {
        let mut spent = Duration::ZERO;
        for _ in 0..200 {
            now += TICK;
            leavers.earn(now, TICK, is_thread_wanted);
            while leavers.release().is_some() {
                leavers.cost.add(cost);
                spent += cost;
            }
        }
        (spent.as_secs_f64() * 20.0).round() / 20.0
    };
    assert_eq!([true, true, false].map(&mut share_of_a_second), [0.05, 0.5, 1.0]);
}

#[test]
fn long_statements_keep_a_share_of_long_rounds() {
    let time_given = |round: Duration, are_queued: bool| {
        let mut state = super::State::default();
        state.lately.steps = 1.0;
        if are_queued {
            state.background.join(Rc::default(), std::task::Waker::noop().clone());
        }
        state.begin_round(1, Moment::ZERO + round);
        while state.has_time_for_background() {
            state.round.background += Duration::from_micros(100);
        }
        state.round.background.as_micros()
    };
    let rounds = [300, 1000, 5000, 60_000].map(Duration::from_micros);
    assert_eq!(rounds.map(|it| time_given(it, true)), [200, 200, 1000, 2000]);
    assert_eq!(rounds.map(|it| time_given(it, false)), [200; 4]);
}
