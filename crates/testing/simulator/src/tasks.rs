//! Clients and faults are written as `async` functions, and run by this small executor. A task is
//! polled only when an event on the timeline names it, so the order is the same in every replay.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use crate::random::Random;
use crate::time::{NEVER, Time, millis};
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId(usize);

type Body = Pin<Box<dyn Future<Output = ()>>>;

struct Task {
    /// `None` while it is being polled, and once it has ended.
    future: Option<Body>,
    waker: Waker,
    /// The node in whose process it runs, and with which it pauses and dies.
    process: Option<usize>,
    /// It ends only with its process.
    is_server: bool,
    ended: bool,
}

/// A waker can't reach the timeline, so it leaves its task's name for the executor to find.
struct Bell(TaskId, Sender<TaskId>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        _ = self.1.send(self.0);
    }
}

pub struct Tasks {
    tasks: Vec<Task>,
    pub current: TaskId,
    woken: (Sender<TaskId>, Receiver<TaskId>),
    /// Dropping a future may call into the world, so it waits until the world is free.
    killed: Vec<Body>,
}

impl Default for Tasks {
    fn default() -> Tasks {
        Tasks { tasks: Vec::new(), current: TaskId(0), woken: channel(), killed: Vec::new() }
    }
}

impl World {
    pub fn schedule_woken_tasks(&mut self) {
        while let Ok(task) = self.tasks.woken.1.try_recv() {
            self.timeline.after(self.random.up_to(self.shape.batching), Event::Wake(task));
        }
    }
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
            self.killed.extend(task.future.take());
            task.ended = true;
        }
    }

    pub fn any_in_a_process(&self) -> bool {
        self.tasks.iter().any(|task| task.process.is_some() && !task.is_server && !task.ended)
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
            let waker = Arc::new(Bell(task, world.tasks.woken.0.clone())).into();
            let future: Option<Body> = Some(Box::pin(future));
            world.tasks.tasks.push(Task { future, waker, process, is_server: false, ended: false });
            world.timeline.after(Duration::ZERO, Event::Wake(task));
            task
        })
    }

    pub fn spawn_server(&self, process: usize, future: impl Future<Output = ()> + 'static) {
        let task = self.spawn(Some(process), future);
        self.with(|world| world.tasks.tasks[task.0].is_server = true);
    }

    pub fn poll(&self, task: TaskId) {
        let (future, waker) = self.with(|world| {
            world.tasks.current = task;
            let task = &mut world.tasks.tasks[task.0];
            (task.future.take(), task.waker.clone())
        });
        if let Some(mut future) = future {
            let ended = future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
            self.with(|World { tasks, .. }| {
                let task = &mut tasks.tasks[task.0];
                task.ended |= ended;
                if task.ended { tasks.killed.push(future) } else { task.future = Some(future) }
            });
        }
        drop(self.with(|world| std::mem::take(&mut world.tasks.killed)));
        self.with(World::schedule_woken_tasks);
    }

    /// Tasks hold the world and the world holds them, so someone has to let go.
    pub fn drop_tasks(&self) {
        // A node that has panicked must not hear from the sessions that end now.
        self.with(|world| world.nodes.iter_mut().for_each(|node| node.boot += 1));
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

    /// Clients work flat out in a rush, which is when faults strike, and dawdle in between. That
    /// spends the simulator's time on the moments that matter.
    pub async fn think(&self, random: &mut Random) {
        let (think_time, crowd) = self.with(|World { shape, .. }| {
            (shape.workload.think_time, shape.nodes * shape.workload.clients_per_node)
        });
        if self.with(World::take_rush_ticket) {
            self.sleep(random.up_to(think_time)).await;
        } else {
            self.sleep_until_rush(random.up_to(millis(40) * crowd as u32)).await;
        }
    }

    async fn sleep_until_rush(&self, most: Duration) {
        let task = self.with(|world| world.tasks.current);
        self.with(|world| world.clients.dawdling.insert(task));
        self.wait(self.now() + most).await;
        self.with(|world| world.clients.dawdling.remove(&task));
    }
}
