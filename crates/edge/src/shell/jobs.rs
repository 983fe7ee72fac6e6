//! The threads that run the core's jobs.

use super::{Inbox, Input, STALL};
use crate::{Job, JobKind};
use std::sync::mpsc;
use std::{io, time::Instant};

/// When cores are short, a slow statement gets about a third of what the node's own threads do.
const SLOW_NICENESS: i32 = 5;

pub struct Jobs {
    inbox: Inbox,
    log: mpsc::Sender<Job>,
    files: mpsc::Sender<Job>,
    /// Its pool of threads takes the jobs that may run in any order.
    runtime: tokio::runtime::Handle,
}

impl Jobs {
    pub fn start(inbox: Inbox) -> io::Result<Self> {
        let (log, files) = (job_thread("log", &inbox)?, job_thread("files", &inbox)?);
        Ok(Self { inbox, log, files, runtime: tokio::runtime::Handle::current() })
    }

    pub fn run(&self, job: Job) {
        let inbox = self.inbox.clone();
        match job.kind() {
            JobKind::Log => self.log.send(job).expect("the thread outlives the shell"),
            JobKind::Files => self.files.send(job).expect("the thread outlives the shell"),
            JobKind::Any => drop(self.runtime.spawn_blocking(move || run_job(job, &inbox))),
            // A thread can't raise its priority again, so this one is not reused.
            JobKind::Slow => drop(std::thread::spawn(move || {
                let _ = rustix::process::nice(SLOW_NICENESS);
                run_job(job, &inbox);
            })),
            JobKind::Caller => unreachable!("such a job is no output"),
        }
    }
}

/// A job that panics has broken an invariant, which stops the node before it spreads.
fn run_job(job: Job, inbox: &Inbox) {
    let (kind, began) = (job.kind(), Instant::now());
    let finished = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| job.run()));
    if kind == JobKind::Log && began.elapsed() > STALL {
        metrics::counter!("tidewater_log_stalls_total").increment(1);
        tracing::debug!(took = ?began.elapsed(), "the log stalled");
    }
    let _ = inbox.send(Input::Finished(finished.unwrap_or_else(|_| std::process::abort())));
}

fn job_thread(name: &str, inbox: &Inbox) -> io::Result<mpsc::Sender<Job>> {
    let ((sender, jobs), inbox) = (mpsc::channel(), inbox.clone());
    let run = move || jobs.into_iter().for_each(|job| run_job(job, &inbox));
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(sender)
}
