//! Threads that wait for the disk, so that a lane's own thread need not.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::mpsc::UnboundedSender;

use crate::{Done, Job, StoreError};

pub(super) struct Report {
    /// An error if the job panicked.
    pub done: Result<Done, StoreError>,
    /// How long it took, if it was a write.
    pub sync_time: Option<Duration>,
}

impl Report {
    pub fn of(job: Job) -> Report {
        let started = job.is_write().then(Instant::now);
        let done = catch_unwind(AssertUnwindSafe(|| job.run())).map_err(|_| StoreError::Stopped);
        Report { done, sync_time: started.map(|started| started.elapsed()) }
    }
}

/// Dropping it waits for the jobs that have begun, and forgets the others.
pub(super) struct Workers {
    queue: Arc<Queue>,
    threads: Vec<JoinHandle<()>>,
}

struct Queue {
    /// `None` once the workers are to stop.
    jobs: Mutex<Option<VecDeque<Job>>>,
    has_job: Condvar,
}

impl Workers {
    pub fn start(
        name: String,
        count: usize,
        reports: &UnboundedSender<Report>,
    ) -> io::Result<Workers> {
        let queue = Queue { jobs: Mutex::new(Some(VecDeque::new())), has_job: Condvar::new() };
        let mut workers = Workers { queue: Arc::new(queue), threads: Vec::new() };
        for _ in 0..count {
            let (queue, reports) = (workers.queue.clone(), reports.clone());
            workers.threads.push(thread::Builder::new().name(name.clone()).spawn(move || {
                super::scheduling::prefer_short_slices();
                while let Some(job) = queue.next() {
                    let _ = reports.send(Report::of(job));
                }
            })?);
        }
        Ok(workers)
    }

    /// Wakes one worker, who wakes the next, so that the lane pays for one system call at most.
    pub fn submit(&self, jobs: Vec<Job>) {
        if !jobs.is_empty() {
            self.queue.jobs.lock().as_mut().expect("they have not been stopped").extend(jobs);
            self.queue.has_job.notify_one();
        }
    }
}

impl Queue {
    fn next(&self) -> Option<Job> {
        let mut guard = self.jobs.lock();
        self.has_job.wait_while(&mut guard, |jobs| jobs.as_ref().is_some_and(VecDeque::is_empty));
        let jobs = guard.as_mut()?;
        let (job, has_more) = (jobs.pop_front(), !jobs.is_empty());
        drop(guard);
        if has_more {
            self.has_job.notify_one();
        }
        job
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        *self.queue.jobs.lock() = None;
        self.queue.has_job.notify_all();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
