//! Sends a request again, beside the first try, once it has taken much longer than its kind does.
//!
//! A store's slowest requests are slow by chance, so a copy nearly always comes first. A store that
//! is slow for all soon has that as its usual time, and meanwhile gets only a few copies.

use futures::stream::{FuturesUnordered, StreamExt};
use object_store::{Error, Result};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// A request's usual time is the median of the last so many of its kind, once there are a few.
const SAMPLES: std::ops::Range<usize> = 5..32;
const LEAST_WAIT: Duration = Duration::from_millis(80);
const MOST_COPIES: u32 = 2;
/// One request in so many may be copied, after a burst of `BURST`.
const COPY_COST: u32 = 8;
const BURST: u32 = 16;
/// A larger put spends its time on the link, which a copy would have to share.
const MOST_BYTES: usize = 8 << 20;

/// Among the `extensions` of a put: a copy of it does no harm, even if that takes effect much later.
#[derive(Clone, Copy, Debug)]
pub struct MayRace;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// Up to the first byte of the reply.
    Get,
    /// By its size, in powers of four.
    Put(u32),
}

impl Kind {
    pub fn of_put(bytes: usize) -> Option<Self> {
        (bytes <= MOST_BYTES).then(|| Self::Put((bytes >> 18).max(1).ilog(4)))
    }
}

#[derive(Default)]
pub(crate) struct Stragglers(Mutex<BTreeMap<Kind, Lately>>);

#[derive(Default)]
struct Lately {
    times: VecDeque<Duration>,
    /// The cost of the copies that later requests have yet to pay off.
    debt: u32,
}

impl Stragglers {
    /// The first answer, or else the error of the try that failed last. With no kind, there is one try.
    pub async fn race<T, Try: Future<Output = Result<T>>>(
        &self,
        kind: Option<Kind>,
        attempt: impl Fn() -> Try,
    ) -> Result<T> {
        let Some(kind) = kind else { return attempt().await };
        let (began, wait) = (Instant::now(), self.wait_for(kind));
        let (mut tries, mut waits) = (FuturesUnordered::from_iter([attempt()]), 1);
        loop {
            let overdue = tokio::time::sleep_until(began + waits * wait.unwrap_or_default());
            tokio::select! {
                biased;
                Some(outcome) = tries.next() => {
                    if matches!(outcome, Ok(_) | Err(Error::NotFound { .. })) {
                        self.note(kind, began.elapsed());
                        return outcome;
                    } else if tries.is_empty() {
                        return outcome;
                    }
                }
                () = overdue, if wait.is_some() && waits <= MOST_COPIES => {
                    waits += 1;
                    tries.extend(self.pay_for_copy(kind).then(&attempt));
                }
            }
        }
    }

    fn wait_for(&self, kind: Kind) -> Option<Duration> {
        let mut times = Vec::from(self.0.lock().get(&kind)?.times.clone());
        times.sort_unstable();
        (times.len() >= SAMPLES.start).then(|| LEAST_WAIT.max(2 * times[times.len() / 2]))
    }

    fn note(&self, kind: Kind, time: Duration) {
        let mut all = self.0.lock();
        let Lately { times, debt } = all.entry(kind).or_default();
        times.push_front(time);
        times.truncate(SAMPLES.end);
        *debt = debt.saturating_sub(1);
    }

    fn pay_for_copy(&self, kind: Kind) -> bool {
        let mut all = self.0.lock();
        let debt = &mut all.entry(kind).or_default().debt;
        let can_pay = *debt < BURST * COPY_COST;
        if can_pay {
            *debt += COPY_COST;
            metrics::counter!("tidewater_store_raced_total").increment(1);
        }
        can_pay
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// How long a request takes whose tries take so many milliseconds, and how many were sent.
    async fn race(stragglers: &Stragglers, millis: [u64; 3]) -> (u128, usize) {
        let (began, sent) = (Instant::now(), Cell::new(0));
        let attempt = || async {
            let time = millis[sent.replace(sent.get() + 1)];
            tokio::time::sleep(Duration::from_millis(time)).await;
            Ok(())
        };
        stragglers.race(Some(Kind::Get), attempt).await.unwrap();
        (began.elapsed().as_millis(), sent.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_straggler_is_overtaken_and_a_store_that_is_slow_for_all_gets_few_copies() {
        let stragglers = Stragglers::default();
        for _ in 0..40 {
            assert_eq!(race(&stragglers, [100; 3]).await, (100, 1));
        }
        assert_eq!(race(&stragglers, [3000, 100, 100]).await, (300, 2));
        assert_eq!(race(&stragglers, [3000, 3000, 100]).await, (500, 3));
        let mut copies = 0;
        for _ in 0..100 {
            copies += race(&stragglers, [3000; 3]).await.1 - 1;
        }
        assert!(copies < 20, "{copies}");
    }
}
