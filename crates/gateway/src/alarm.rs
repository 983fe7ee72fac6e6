//! One connection's timer for hyper, which sets a deadline for each request's headers.
//!
//! Each deadline is later than the last and is hardly ever reached. So one alarm stays set for an
//! old deadline, and moves only when it rings, instead of being set and cleared for every request.

use hyper::rt::{Sleep, Timer};
use parking_lot::Mutex;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// It wakes only the task that asked last, so all its deadlines must belong to one task.
#[derive(Clone)]
pub struct Alarm(Arc<Mutex<Pin<Box<tokio::time::Sleep>>>>);

struct Deadline(Alarm, Instant);

impl Alarm {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Box::pin(sleep(Duration::MAX)))))
    }
}

impl Timer for Alarm {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(self.now() + duration)
    }

    fn sleep_until(&self, deadline: std::time::Instant) -> Pin<Box<dyn Sleep>> {
        Box::pin(Deadline(self.clone(), deadline.into()))
    }

    fn now(&self) -> std::time::Instant {
        Instant::now().into()
    }
}

impl Sleep for Deadline {}

impl Future for Deadline {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Self(Alarm(alarm), deadline) = &*self;
        let mut alarm = alarm.lock();
        if alarm.deadline() < *deadline {
            ready!(alarm.as_mut().poll(cx));
        }
        if alarm.deadline() != *deadline {
            alarm.as_mut().reset(*deadline);
        }
        alarm.as_mut().poll(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::timeout;

    #[tokio::test(start_paused = true)]
    async fn a_deadline_is_kept_whatever_came_before_it() {
        let (alarm, second) = (Alarm::new(), Duration::from_secs(1));
        for seconds in [10, 30, 5] {
            assert!(timeout(second, alarm.sleep(10 * second)).await.is_err());
            let start = Instant::now();
            alarm.sleep(seconds * second).await;
            assert_eq!(start.elapsed(), seconds * second);
        }
    }
}
