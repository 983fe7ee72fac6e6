//! How often a request is tried, and how long each try may take.

use crate::failure::Failure;
use object_store::Error;
use std::time::Duration;

/// How long a first try waits for an answer. One that gets none is followed by one more, with twice
/// the time.
pub(crate) const ANSWER_TIME: Duration = Duration::from_secs(10);
const MOST_TRIES: u32 = 4;
/// The longest pause before a second try. It doubles for each later one.
const PAUSE: Duration = Duration::from_millis(100);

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
        tracing::debug!(%error, "repeating a request to the store");
        metrics::counter!("tidewater_store_repeats_total").increment(1);
        let longest = PAUSE * (1 << (self.failed - 1));
        tokio::time::sleep(rand::random_range(longest / 2..longest)).await;
        Ok(())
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
