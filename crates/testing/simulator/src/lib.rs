//! Runs a whole cluster in one thread, on a simulated clock, network and disk, and judges what its
//! clients saw. A seed decides everything, so a run replays exactly. See README.md.

mod check;
mod client;
mod director;
mod faults;
mod full;
mod history;
mod ideal;
mod invariants;
mod network;
mod nodes;
pub mod planted;
mod program;
mod random;
mod shape;
mod slow_nodes;
mod sql;
mod sweep;
mod tasks;
mod time;
mod world;

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use tidepool_base::Shortcuts;
use tidepool_base::switches::{Marks, Planted};

pub use check::Violation;
pub use shape::{Shape, Stack};
pub use sweep::{Summary, sweep};

use crate::director::Director;
use crate::random::Random;
use crate::sql::Timers;
use crate::tasks::Handle;
use crate::world::World;

const POLLS_PER_TURN: usize = 500;

/// Runs one seed. With `trace`, prints all that happens.
pub fn run(shape: &Shape, trace: bool) -> Result<Summary, Violation> {
    let (_bug, marks) = (shape.planted.map(Planted::new), Marks::start());
    let repeats = tidepool_node::Repeats::start();
    let shortcuts = shape.shortcuts.set_for_thread();
    // With a generator of their own, turns change the course of a run only by their effects.
    let mut turns = shape.turns_shortcuts.then(|| Random::new(shape.seed.rotate_left(24) ^ 10));
    let mut turn = || {
        if let Some(random) = &mut turns
            && random.below(POLLS_PER_TURN) == 0
        {
            shortcuts.turn_like(Shortcuts::drawn(random.below(1 << 30) as u64));
        }
    };
    let world = Handle::new(World::new(shape.clone(), trace));
    let timers = shape.sql.is_some().then(Timers::new);
    let _context = timers.as_ref().map(|timers| timers.runtime.enter());
    let played = catch_unwind(AssertUnwindSafe(|| play(&world, timers.as_ref(), &mut turn)))
        .unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
            let detail =
                text.or_else(|| panic.downcast_ref::<String>().cloned()).unwrap_or_default();
            Err(Violation { rule: "assertion", at: world.now(), detail })
        });
    world.drop_tasks();
    played?;
    world.with(|world| {
        world.check_intents()?;
        world.check_repeats(repeats.take())?;
        match shape.sql {
            Some(_) => sql::check(&world.sql.history, &world.history, shape)?,
            None => check::check(&world.history, shape)?,
        }
        Ok(Summary::of(world, &marks))
    })
}

fn play(world: &Handle, timers: Option<&Timers>, mut before_poll: impl FnMut()) -> check::Verdict {
    let verdict = Rc::new(RefCell::new(None));
    let (director, result) = (Director::new(world.clone()), verdict.clone());
    world.spawn(None, async move {
        let verdict = director.run().await;
        *result.borrow_mut() = Some(verdict);
    });
    loop {
        let task = world.with(World::run_until_a_task_wakes)?;
        timers.inspect(|timers| timers.advance_to(world.now()));
        before_poll();
        world.poll(task);
        if let Some(verdict) = verdict.take() {
            return verdict;
        }
    }
}
