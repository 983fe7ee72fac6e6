//! Holds back the requests of a database that has many under way.
//!
//! A request that is held costs nothing, and keeps its client from sending the next one.

use super::{Admitted, busy};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewater_model::Result;
use tidewater_model::sql::SqlRequest;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// How many of one database's requests a node has under way. More would only queue at the home,
/// ahead of other databases' requests.
const PLACES: u32 = 32;
/// A request that takes longer is waiting for a lock, a disk or a far region, and gives its place up.
const PLACE_TIME: Duration = Duration::from_millis(10);
const HELD_REQUESTS: usize = 16_384;
const HOLD_TIME: Duration = Duration::from_secs(10);

/// While it lives, a request is not among those in flight, so it takes no other's place there.
struct Aside<'a>(&'a Admitted);

impl Drop for Aside<'_> {
    fn drop(&mut self) {
        self.0.admission.held.fetch_sub(1, Relaxed);
        self.0.admission.in_flight.fetch_add(1, Relaxed);
    }
}

impl Admitted {
    /// An open transaction's requests are not, as it may have the lock that the others are waiting for.
    pub fn may_be_held(&self, request: &SqlRequest) -> bool {
        self.ahead >= PLACES && request.session.transaction.is_none()
    }

    /// Returns when the request may be sent, with its place if it needs one.
    pub async fn wait(&self) -> Result<Pass> {
        let mut pass = Pass::default();
        if self.ahead >= PLACES {
            let new = || Ok::<_, ()>(Arc::new(Semaphore::new(PLACES as usize)));
            let places = self.admission.crowded.get_or_insert_with(&self.database, new);
            let places = places.expect("it can't fail");
            pass.of_database = match places.clone().try_acquire_owned() {
                Ok(place) => Some(place),
                Err(_) => Box::pin(self.hold(places.acquire_owned())).await?.ok(),
            };
        }
        Ok(pass)
    }

    async fn hold<T>(&self, until: impl Future<Output = T>) -> Result<T> {
        let admission = &self.admission;
        admission.in_flight.fetch_sub(1, Relaxed);
        let (ahead, _aside) = (admission.held.fetch_add(1, Relaxed), Aside(self));
        let refuse = || busy("this node is holding too many requests for busy databases");
        if ahead >= HELD_REQUESTS {
            return Err(refuse());
        }
        admission.held_total.increment(1);
        timeout(HOLD_TIME, until).await.map_err(|_| refuse())
    }
}

#[derive(Default)]
pub struct Pass {
    of_database: Option<OwnedSemaphorePermit>,
}

impl Pass {
    /// Keeps the database's place for the start of `work`.
    pub async fn cover<T>(mut self, mut work: Pin<&mut impl Future<Output = T>>) -> T {
        if let Some(_place) = self.of_database.take()
            && let Ok(done) = Box::pin(timeout(PLACE_TIME, &mut work)).await
        {
            return done;
        }
        work.await
    }
}

#[cfg(test)]
mod tests {
    use super::super::Admission;
    use super::*;
    use futures::future::join_all;
    use std::pin::pin;
    use tokio::time::{Instant, sleep};

    /// When each request was sent, in milliseconds, if they all come at once and take `time`.
    async fn sent_at(databases: &[&str], time: Duration) -> Vec<u128> {
        let (admission, start) = (Admission::new(), Instant::now());
        let send = async |database| {
            let admitted = admission.admit(database).unwrap();
            let (pass, sent) = (admitted.wait().await.unwrap(), start.elapsed());
            pass.cover(pin!(sleep(time))).await;
            sent.as_millis()
        };
        let times = join_all(databases.iter().copied().map(send)).await;
        assert_eq!((admission.in_flight.load(Relaxed), admission.held.load(Relaxed)), (0, 0));
        times
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_waits_for_its_own_places_and_not_for_its_own_stuck_requests() {
        let databases = [vec!["hot"; 4 * PLACES as usize], vec!["calm"]].concat();
        for (time, last) in [(3, 6), (5000, 20)] {
            let times = sent_at(&databases, Duration::from_millis(time)).await;
            assert_eq!(times[times.len() - 2..], [last, 0]);
        }
    }
}
