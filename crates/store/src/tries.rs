//! How often a request is tried, and how long each try may take.

use crate::failure::{Failure, is_throttling};
use crate::throttle::Throttle;
use object_store::Error;
use std::time::Duration;
use tokio::time::Instant;

/// How long a first try waits for an answer. One that gets none is followed by one more, with twice
/// the time.
pub(crate) const ANSWER_TIME: Duration = Duration::from_secs(10);
const MOST_TRIES: u32 = 4;
/// The longest pause before a second try. It doubles for each later one.
const PAUSE: Duration = Duration::from_millis(100);
/// A get that is throttled goes on until the store has served no read of a file for this long.
const THROTTLED_TIME: Duration = Duration::from_secs(30);
/// However many others it serves.
const MOST_THROTTLED_TRIES: u32 = 64;
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Among the `extensions` of a get or a put, it ends that sooner than usual.
#[derive(Clone, Copy, Debug)]
pub enum Limit {
    /// All tries together get this long.
    Time(Duration),
    /// For a caller that must see how each try went.
    OneTry,
}

impl From<Limit> for object_store::Extensions {
    fn from(limit: Limit) -> Self {
        let mut extensions = Self::new();
        extensions.insert(limit);
        extensions
    }
}

/// One request's tries so far.
#[derive(Default)]
pub(crate) struct Tries {
    limit: Option<Limit>,
    failed: u32,
    was_late: bool,
    /// Whether one that failed may have taken effect all the same.
    pub are_in_doubt: bool,
}

impl Tries {
    pub fn up_to(limit: Option<Limit>) -> Self {
        Self { limit, ..Self::default() }
    }

    /// How long the next waits for an answer.
    pub fn time(&self) -> Duration {
        ANSWER_TIME * if self.was_late { 2 } else { 1 }
    }

    /// Waits until the next is due, or gives the error back if there is to be none.
    pub async fn after(&mut self, error: Error) -> Result<(), Error> {
        let failure = Failure::of(&error);
        self.failed += 1;
        if failure == Failure::Lasting
            || failure == Failure::Late && self.was_late
            || self.failed == MOST_TRIES
            || matches!(self.limit, Some(Limit::OneTry))
        {
            return Err(error);
        }
        self.was_late |= failure == Failure::Late;
        self.are_in_doubt |= failure != Failure::Refused;
        pause(&error, self.failed).await;
        Ok(())
    }

    /// As [`Tries::repeat`], but throttling uses up time and no tries. The get was `asked` for before it
    /// waited for its turn.
    pub async fn repeat_get<T, Try: Future<Output = Result<T, Error>>>(
        mut self,
        (throttle, asked): (&Throttle, Instant),
        attempt: impl Fn(Duration) -> Try,
    ) -> Result<T, Error> {
        let mut throttled = 0;
        loop {
            let sent = Instant::now();
            match attempt(self.time()).await {
                Err(error) if is_throttling(&error) => {
                    throttle.note_refused(sent);
                    throttled += 1;
                    let is_hopeless = asked.max(throttle.served_at()).elapsed() >= THROTTLED_TIME;
                    match self.limit {
                        Some(_) => self.after(error).await?,
                        None if is_hopeless || throttled == MOST_THROTTLED_TRIES => {
                            return Err(error);
                        }
                        None => pause(&error, throttled).await,
                    }
                }
                Err(error) => self.after(error).await?,
                done => return done,
            }
        }
    }

    /// For a request that may take effect any number of times.
    pub async fn repeat<T, Try: Future<Output = Result<T, Error>>>(
        mut self,
        attempt: impl Fn(Duration) -> Try,
    ) -> Result<T, Error> {
        loop {
            match attempt(self.time()).await {
                Err(error) => self.after(error).await?,
                done => return done,
            }
        }
    }
}

async fn pause(error: &Error, failed: u32) {
    tracing::debug!(%error, "repeating a request to the store");
    metrics::counter!("tidewater_store_repeats_total").increment(1);
    let longest = LONGEST_PAUSE.min(PAUSE.saturating_mul(2u32.saturating_pow(failed - 1)));
    tokio::time::sleep(rand::random_range(longest / 2..longest)).await;
}
