//! [`Instance`]: a plan with the state to run it, which is kept from one execution for the next.

use std::cell::RefCell;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidepool_txn::View;
use tidepool_types::{Result, Value};

use super::flat::Scratch;
use super::operator::Cursor;
use super::rows::{recycle, weigh};
use super::run::Run;
use super::shelf::Shelf;
use crate::node::Program;
use crate::parse::with_room;
use crate::{Host, Plan};

const MAX_IDLE_RUNS: usize = 1024;
const MAX_IDLE_PLAN_BYTES: usize = 64 << 10;
const MAX_IDLE_BYTES: usize = 8 << 20;
/// Those of plans that no one else has any more are dropped whenever so many plans have come.
const PLANS_PER_SWEEP: usize = 16;

pub struct Operators<'p> {
    root: Cursor<'p>,
    pub run: Run<'p>,
    /// The row that was last given.
    pub row: Vec<Value>,
    /// Rows that were made before they were asked for.
    pub held: Shelf,
}

pub struct Instance(Box<Parts>);

struct Parts {
    /// They borrow from `plan`, and so must come before it.
    operators: Operators<'static>,
    plan: Arc<Plan>,
    plan_bytes: usize,
}

/// The slots and operators of a thread's statements that have ended. With these, a prepared statement allocates
/// nothing to run. They hold no value and no transaction.
#[derive(Default)]
pub struct IdleRuns(RefCell<Idle>);

#[derive(Default)]
struct Idle {
    /// By the address of their plan, which they keep alive.
    instances: FxHashMap<usize, Vec<Instance>>,
    count: usize,
    plan_bytes: usize,
    plans_seen: usize,
    #[allow(clippy::vec_box, reason = "each run takes one out and puts it back")]
    scratches: Vec<Box<Scratch>>,
}

impl Instance {
    /// An idle one, or else a new one.
    pub fn of(plan: &Arc<Plan>, host: &dyn Host) -> Instance {
        let idle = host.idle_runs().take(plan);
        let suits = |it: &Instance| it.0.operators.run.budget.draws_on(host.work_space());
        idle.filter(suits).unwrap_or_else(|| with_room(|| Instance::new(plan.clone(), host)))
    }

    #[inline(never)]
    fn new(plan: Arc<Plan>, host: &dyn Host) -> Instance {
        // SAFETY: the plan is immutable, does not move, and is dropped after the operators. Those are
        // generic over the lifetime, and `execute/mod.rs` takes only values out of them.
        #[allow(unsafe_code, reason = "the safe wrappers lend only to futures that are boxed")]
        let program: &'static Program = unsafe { &*std::ptr::from_ref(&plan.program) };
        let (operators, plan_bytes) = (Operators::new(program, host), plan.size_bytes());
        Instance(Box::new(Parts { operators, plan, plan_bytes }))
    }

    /// Nothing with the lifetime `'static` may be kept from this: it lasts only as long as the instance.
    pub(super) fn operators(&mut self) -> &mut Operators<'static> {
        &mut self.0.operators
    }

    /// As [`Self::operators`].
    pub(super) fn run(&self) -> &Run<'static> {
        &self.0.operators.run
    }

    /// Ends its execution, which has not failed, and leaves it for another.
    pub fn release(mut self, host: &dyn Host) {
        let Parts { operators, plan, plan_bytes } = &mut *self.0;
        if *plan_bytes <= MAX_IDLE_PLAN_BYTES
            && Arc::strong_count(plan) > 1
            && !operators.run.budget.has_spilled()
        {
            operators.end();
            operators.held.recycle();
            recycle(&mut operators.row);
            host.idle_runs().keep(self);
        }
    }

    pub fn size_bytes(&self) -> usize {
        /// What is too small to be counted piece by piece.
        const SUNDRY_BYTES: usize = 16 << 10;
        let Parts { operators: Operators { root, run, row, .. }, plan, plan_bytes } = &*self.0;
        // A plan that was refined for its arguments has no other owner to count it.
        let own_plan = if Arc::strong_count(plan) == 1 { *plan_bytes } else { 0 };
        SUNDRY_BYTES + own_plan + run.held_bytes() + root.held_bytes() + weigh(row)
    }
}

impl IdleRuns {
    pub fn clear(&self) {
        self.0.take();
    }

    #[inline]
    pub(super) fn take_scratch(&self) -> Box<Scratch> {
        self.0.borrow_mut().scratches.pop().unwrap_or_default()
    }

    #[inline]
    pub(super) fn keep_scratch(&self, scratch: Box<Scratch>) {
        let scratches = &mut self.0.borrow_mut().scratches;
        if scratches.len() < MAX_IDLE_RUNS {
            scratches.push(scratch);
        }
    }

    fn take(&self, plan: &Arc<Plan>) -> Option<Instance> {
        let idle = &mut *self.0.borrow_mut();
        let instance = idle.instances.get_mut(&Arc::as_ptr(plan).addr())?.pop()?;
        idle.count -= 1;
        idle.plan_bytes -= instance.0.plan_bytes;
        Some(instance)
    }

    fn keep(&self, instance: Instance) {
        let (idle, address) = (&mut *self.0.borrow_mut(), Arc::as_ptr(&instance.0.plan).addr());
        if idle.count >= MAX_IDLE_RUNS || idle.plan_bytes >= MAX_IDLE_BYTES {
            *idle = Idle::default();
        }
        idle.count += 1;
        idle.plan_bytes += instance.0.plan_bytes;
        if let Some(others) = idle.instances.get_mut(&address) {
            return others.push(instance);
        }
        idle.instances.insert(address, vec![instance]);
        idle.plans_seen += 1;
        if idle.plans_seen.is_multiple_of(PLANS_PER_SWEEP) {
            idle.instances.retain(|_, all| {
                all.first().is_some_and(|first| Arc::strong_count(&first.0.plan) > all.len())
            });
            idle.count = idle.instances.values().map(Vec::len).sum();
            idle.plan_bytes = idle.instances.values().flatten().map(|it| it.0.plan_bytes).sum();
        }
    }
}

impl<'p> Operators<'p> {
    pub fn new(program: &'p Program, host: &dyn Host) -> Operators<'p> {
        let run = Run::new(program, host);
        let held = Shelf::new(program.outputs.len(), run.reservation());
        Operators { root: Cursor::new(&program.root), run, row: Vec::new(), held }
    }

    /// Does all that must come before the first row. The run has its parameters.
    pub async fn begin(&mut self, view: View, host: &dyn Host) -> Result<()> {
        self.run.begin(view, host);
        self.run.program.fix_moment(self.run.view(), &self.run.parameters, host).await?;
        host.transaction().breathe().await?;
        with_room(|| self.root.open(&mut self.run));
        Ok(())
    }

    /// Makes rows for as long as `take`, which finds each in the slots, asks for more. Returns false if
    /// they have ended before that.
    pub async fn drive(
        &mut self,
        host: &mut dyn Host,
        mut take: impl FnMut(&Run<'p>, &mut Shelf) -> Result<bool>,
    ) -> Result<bool> {
        let Operators { root, run, held, .. } = self;
        loop {
            let outcome = with_room(|| {
                while root.next(run, host)? {
                    if !take(run, held)? {
                        return Ok(true);
                    }
                }
                Ok(false)
            });
            match run.ended(outcome) {
                Some(outcome) => return outcome,
                None => run.wait(host).await?,
            }
        }
    }

    pub fn end(&mut self) {
        if !self.run.has_ended() {
            with_room(|| {
                self.root.close();
                self.run.end();
            });
        }
    }
}
