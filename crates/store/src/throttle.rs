//! One limit on a node's reads of files, which falls while the store throttles them.
//!
//! Only gets of ranges count, since scans and compaction make nearly all of those. Puts, `head` and
//! manifests never wait here, and the reads that ingest needs go [first](first_in_line).

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Reads at once, while the store throttles none.
const MOST_READS: f64 = 512.0;
/// After this long with no refusal, the limit is that again.
const CALM_TIME: Duration = Duration::from_secs(5);

tokio::task_local!(static IS_FIRST: ());

/// The reads that `work` makes pass all others that wait.
pub async fn first_in_line<T>(work: impl Future<Output = T>) -> T {
    IS_FIRST.scope((), work).await
}

pub(crate) fn is_first_in_line() -> bool {
    IS_FIRST.try_with(|()| ()).is_ok()
}

pub(crate) struct Throttle(Mutex<State>);

struct State {
    limit: f64,
    running: usize,
    /// Each caller has a bound on its own reads.
    waiting: VecDeque<oneshot::Sender<()>>,
    cut_at: Instant,
    served_at: Instant,
}

/// A read's place in the queue, and then among those that run. It keeps that between its tries.
pub(crate) struct Turn<'a> {
    throttle: &'a Throttle,
    /// `None` once it runs.
    call: Option<oneshot::Receiver<()>>,
}

impl State {
    fn call_next(&mut self) {
        if self.cut_at.elapsed() >= CALM_TIME {
            self.limit = MOST_READS;
        }
        while self.running < self.limit as usize
            && let Some(next) = self.waiting.pop_front()
        {
            self.running += usize::from(next.send(()).is_ok());
        }
    }
}

impl Throttle {
    pub fn new() -> Self {
        let (now, waiting) = (Instant::now(), VecDeque::new());
        Self(State { limit: MOST_READS, running: 0, waiting, cut_at: now, served_at: now }.into())
    }

    pub async fn turn(&self, is_first: bool) -> Turn<'_> {
        let (caller, call) = oneshot::channel();
        let mut turn = Turn { throttle: self, call: Some(call) };
        {
            let mut state = self.0.lock();
            match is_first {
                true => state.waiting.push_front(caller),
                false => state.waiting.push_back(caller),
            }
            state.call_next();
        }
        if let Some(call) = &mut turn.call {
            _ = call.await;
        }
        turn.call = None;
        turn
    }

    /// The limit rises by one for each limit's worth of these.
    pub fn note_served(&self) {
        let mut state = self.0.lock();
        (state.limit, state.served_at) =
            (MOST_READS.min(state.limit + state.limit.recip()), Instant::now());
    }

    /// Halves the limit, unless that has been done since the refused try was sent.
    pub fn note_refused(&self, sent: Instant) {
        metrics::counter!("tidewater_store_throttled_total").increment(1);
        let mut state = self.0.lock();
        if sent >= state.cut_at {
            let halved = state.limit.min(state.running as f64) / 2.0;
            (state.limit, state.cut_at) = (halved.max(1.0), Instant::now());
        }
    }

    pub fn served_at(&self) -> Instant {
        self.0.lock().served_at
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.throttle.0.lock();
        if self.call.take().is_none_or(|mut call| call.try_recv().is_ok()) {
            state.running -= 1;
            state.call_next();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test(start_paused = true)]
    async fn refusals_narrow_the_line_and_ingest_passes_it() {
        let throttle = Throttle::new();
        let mut running = futures::future::join_all([(); 4].map(|()| throttle.turn(false))).await;
        let sent = Instant::now();
        tokio::time::advance(Duration::from_millis(1)).await;
        (0..4).for_each(|_| throttle.note_refused(sent));
        running.truncate(2);

        let mut waiting = [false, false, true].map(|it| throttle.turn(it).boxed());
        assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
        let [abandoned, mut scan, ingest] = waiting;
        running.pop();
        assert!((&mut scan).now_or_never().is_none());
        drop(ingest.now_or_never().unwrap());
        drop(abandoned);
        running.push(scan.now_or_never().unwrap());

        tokio::time::advance(CALM_TIME).await;
        assert!(throttle.turn(false).now_or_never().is_some());
    }
}
