//! The threads that write the log and run the cores' jobs.

use super::mailroom::Address;
use super::sync_pace::SyncPace;
use super::{Inbox, Input, STALL};
use crate::{Job, JobKind};
use std::sync::{Arc, mpsc};
use std::{io, time::Instant};
use tidewater_replication::{FIRST_LOOP, Writing};
use tidewater_threads::workers::{self, Priority};

/// Clones share the threads.
#[derive(Clone)]
pub struct Jobs {
    log: mpsc::Sender<Writing>,
    files: mpsc::Sender<(Job, Inbox)>,
}

impl Jobs {
    pub fn start(loops: Arc<[Address]>) -> io::Result<Self> {
        let mut pace = SyncPace::default();
        let log = job_thread("log", move |writing| write_log(writing, &mut pace, &loops))?;
        Ok(Self { log, files: job_thread("files", run_job)? })
    }

    pub fn write_log(&self, writing: Writing) {
        self.log.send(writing).expect("the thread outlives the shell");
    }

    /// Its end goes to `inbox`.
    pub fn run(&self, job: Job, inbox: &Inbox) {
        let (kind, job) = (job.kind(), (job, inbox.clone()));
        match kind {
            JobKind::Files => self.files.send(job).expect("the thread outlives the shell"),
            JobKind::Any => workers::spawn(Priority::Node, move || run_job(job)),
            JobKind::Slow => workers::spawn(Priority::Client, move || run_job(job)),
        }
    }
}

/// It goes on for as long as the loops add more.
fn write_log(writing: Writing, pace: &mut SyncPace, loops: &[Address]) {
    let mut next = Some(writing);
    while let Some(writing) = next {
        std::thread::sleep(pace.wait(Instant::now()));
        let began = Instant::now();
        let written = match or_abort(|| writing.run()) {
            Ok(written) => written,
            Err(error) => {
                return loops[FIRST_LOOP].inbox.send(Input::for_core(|it| it.env.stop(error)));
            }
        };
        written.woken.iter().for_each(|id| loops[id].inbox.bell.ring());
        if began.elapsed() > STALL {
            metrics::counter!("tidewater_log_stalls_total").increment(1);
            tracing::debug!(took = ?began.elapsed(), "the log stalled");
        }
        pace.note_sync(began, written.next.is_some());
        next = written.next;
    }
}

fn run_job((job, inbox): (Job, Inbox)) {
    inbox.send(Input::Finished(or_abort(|| job.run())));
}

/// Work that panics has broken an invariant, which stops the node before it spreads.
fn or_abort<T>(work: impl FnOnce() -> T) -> T {
    let done = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
    done.unwrap_or_else(|_| std::process::abort())
}

fn job_thread<T: Send + 'static>(
    name: &str,
    run: impl FnMut(T) + Send + 'static,
) -> io::Result<mpsc::Sender<T>> {
    let (sender, jobs) = mpsc::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || jobs.into_iter().for_each(run))?;
    Ok(sender)
}
