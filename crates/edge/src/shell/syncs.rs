//! Spaces the log's syncs while the node is busy, so that each serves many writes.
//!
//! A thread of its own keeps the time and fetches each job from the core. So a sync costs the serving
//! threads no timer, and usually no wake-up either.

use super::{Node, State, jobs};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

/// The part of the node's state that its serving threads share with that thread.
pub struct Syncs {
    start_spacing: mpsc::Sender<Arc<Node>>,
    is_spacing: bool,
    /// A sync has ended since the core's outputs were last taken.
    pub is_unreported: bool,
}

impl Syncs {
    pub fn start() -> io::Result<Self> {
        let (start_spacing, starts) = mpsc::channel::<Arc<Node>>();
        let run = move || starts.into_iter().for_each(|node| space(&node));
        thread::Builder::new().name("syncs".into()).spawn(run)?;
        Ok(Self { start_spacing, is_spacing: false, is_unreported: false })
    }
}

/// Hands the log to that thread, if the pace calls for it.
pub fn space_if_busy(node: &Arc<Node>, state: &mut State) {
    if !state.syncs.is_spacing && node.threads.pace().next_sync().is_some() {
        state.syncs.is_spacing = true;
        state.core.hold_syncs(true);
        state.syncs.start_spacing.send(node.clone()).expect("the thread outlives the shell");
    }
}

fn space(node: &Node) {
    let mut took = Duration::ZERO;
    while let Some(plan) = node.threads.pace().next_sync() {
        // A disk that can't keep the pace gets no rest.
        if took < plan.period {
            thread::sleep(plan.wait);
        }
        let mut state = node.state.lock();
        if state.syncs.is_unreported {
            node.wake();
        }
        let (job, began) = (state.core.take_sync(), Instant::now());
        drop(state);
        let finished = job.map(jobs::complete);
        took = began.elapsed();
        if let Some(finished) = finished {
            let mut state = node.state.lock();
            state.core.finish(finished);
            state.syncs.is_unreported = true;
            drop(state);
            if took >= plan.until_beat {
                node.wake();
            }
        }
    }
    let mut state = node.state.lock();
    state.syncs.is_spacing = false;
    state.core.hold_syncs(false);
    node.wake();
}
