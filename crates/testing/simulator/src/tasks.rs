//! Clients and faults are written as `async` functions, and run by this small executor. A task is
//! polled only when an event on the timeline names it, so the order is the same in every replay.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::time::{NEVER, Time, millis};
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId(usize);

struct Task {
    /// `None` while it is being polled, and once it has ended.
    future: Option<Pin<Box<dyn Future<Output = ()>>>>,
    /// The node in whose process it runs, and with which it pauses and dies.
    process: Option<usize>,
    ended: bool,
}

#[derive(Default)]
pub struct Tasks {
    tasks: Vec<Task>,
    pub current: TaskId,
}

impl Tasks {
    pub fn process_of(&self, task: TaskId) -> Option<usize> {
        self.tasks[task.0].process
    }

    pub fn has_ended(&self, task: TaskId) -> bool {
        self.tasks[task.0].ended
    }

    pub fn kill_all_in(&mut self, process: usize) {
        for task in self.tasks.iter_mut().filter(|task| task.process == Some(process)) {
            (task.future, task.ended) = (None, true);
        }
    }

    pub fn any_in_a_process(&self) -> bool {
        self.tasks.iter().any(|task| task.process.is_some() && !task.ended)
    }
}

/// A task's way to the world.
#[derive(Clone)]
pub struct Handle(Rc<RefCell<World>>);

impl Handle {
    pub fn new(world: World) -> Handle {
        Handle(Rc::new(RefCell::new(world)))
    }

    pub fn with<T>(&self, action: impl FnOnce(&mut World) -> T) -> T {
        action(&mut self.0.borrow_mut())
    }

    pub fn now(&self) -> Time {
        self.0.borrow().now()
    }

    pub fn spawn(
        &self,
        process: Option<usize>,
        future: impl Future<Output = ()> + 'static,
    ) -> TaskId {
        self.with(|world| {
            let task = TaskId(world.tasks.tasks.len());
            world.tasks.tasks.push(Task { future: Some(Box::pin(future)), process, ended: false });
            world.timeline.after(Duration::ZERO, Event::Wake(task));
            task
        })
    }

    pub fn poll(&self, task: TaskId) {
        let future = self.with(|world| {
            world.tasks.current = task;
            world.tasks.tasks[task.0].future.take()
        });
        let Some(mut future) = future else { return };
        let ended = future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready();
        self.with(|world| {
            let task = &mut world.tasks.tasks[task.0];
            task.ended |= ended;
            task.future = (!task.ended).then_some(future);
        });
    }

    /// Tasks hold the world and the world holds them, so someone has to let go.
    pub fn drop_tasks(&self) {
        drop(self.with(|world| std::mem::take(&mut world.tasks)));
    }

    /// Returns when something wakes the task, and at `deadline` at the latest.
    pub async fn wait(&self, deadline: Time) {
        if deadline != NEVER {
            self.with(|world| world.timeline.at(deadline, Event::Wake(world.tasks.current)));
        }
        let mut yielded = false;
        poll_fn(|_| {
            if std::mem::replace(&mut yielded, true) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    pub async fn sleep(&self, duration: Duration) {
        let deadline = self.now() + duration;
        let mut alarm = deadline;
        while self.now() < deadline {
            self.wait(std::mem::replace(&mut alarm, NEVER)).await;
        }
    }

    pub async fn join(&self, tasks: &[TaskId]) {
        while self.with(|world| tasks.iter().any(|&task| !world.tasks.has_ended(task))) {
            self.sleep(millis(20)).await;
        }
    }

    pub async fn sleep_until_rush(&self, most: Duration) {
        let task = self.with(|world| world.tasks.current);
        self.with(|world| world.clients.dawdling.insert(task));
        self.wait(self.now() + most).await;
        self.with(|world| world.clients.dawdling.remove(&task));
    }
}
