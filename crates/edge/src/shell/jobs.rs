//! The threads that run the core's jobs.

use super::{Inbox, Input, STALL};
use crate::{Finished, Job, JobKind};
use std::sync::mpsc;
use std::{io, time::Instant};
use tidewater_threads::workers::{self, Priority};

pub struct Jobs {
    log: mpsc::Sender<Job>,
    files: mpsc::Sender<Job>,
    inbox: Inbox,
}

impl Jobs {
    pub fn start(inbox: Inbox) -> io::Result<Self> {
        let (log, files) = (job_thread("log", &inbox)?, job_thread("files", &inbox)?);
        Ok(Self { log, files, inbox })
    }

    pub fn run(&self, job: Job) {
        let inbox = self.inbox.clone();
        match job.kind() {
            JobKind::Log => self.log.send(job).expect("the thread outlives the shell"),
            JobKind::Files => self.files.send(job).expect("the thread outlives the shell"),
            JobKind::Any => workers::spawn(Priority::Node, move || run_job(job, &inbox)),
            JobKind::Slow => workers::spawn(Priority::Client, move || run_job(job, &inbox)),
        }
    }
}

fn run_job(job: Job, inbox: &Inbox) {
    inbox.send(Input::Finished(complete(job)));
}

/// A job that panics has broken an invariant, which stops the node before it spreads.
fn complete(job: Job) -> Finished {
    let (kind, began) = (job.kind(), Instant::now());
    let finished = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| job.run()));
    if kind == JobKind::Log && began.elapsed() > STALL {
        metrics::counter!("tidewater_log_stalls_total").increment(1);
        tracing::debug!(took = ?began.elapsed(), "the log stalled");
    }
    finished.unwrap_or_else(|_| std::process::abort())
}

fn job_thread(name: &str, inbox: &Inbox) -> io::Result<mpsc::Sender<Job>> {
    let ((sender, jobs), inbox) = (mpsc::channel(), inbox.clone());
    let run = move || jobs.into_iter().for_each(|job| run_job(job, &inbox));
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(sender)
}
