//! Rates of requests, over the present window of time and the one before.

use std::time::Duration;

const WINDOW: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub struct Requests {
    now: u32,
    earlier: u32,
}

impl Requests {
    pub fn count(&mut self) {
        self.now += 1;
    }

    /// Says whether the window that ends had any.
    pub fn start_window(&mut self) -> bool {
        self.earlier = std::mem::take(&mut self.now);
        self.earlier > 0
    }
}

pub struct Windows {
    began: Duration,
    /// The length of the one before.
    earlier: Duration,
}

impl Windows {
    pub fn new(now: Duration) -> Self {
        Self { began: now, earlier: Duration::ZERO }
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now.saturating_sub(self.began) >= WINDOW
    }

    pub fn start(&mut self, now: Duration) {
        *self = Self { began: now, earlier: now.saturating_sub(self.began) };
    }

    pub fn per_second(&self, requests: Requests, now: Duration) -> f32 {
        let span = now.saturating_sub(self.began) + self.earlier;
        (requests.now + requests.earlier) as f32 / span.as_secs_f32().max(1.0)
    }
}
