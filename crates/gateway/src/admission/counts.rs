//! How many requests each database has under way, and how many it may have while its home is overloaded.
//!
//! A request that the home refuses has been parsed, queued and perhaps forwarded for nothing. So a database
//! whose home does that gets a window, and what exceeds it is refused here unread. Each refusal by the home
//! narrows the window, and answers widen it. It therefore settles where the home always has a call to run.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

const LEAST_WINDOW: f32 = 2.0;
/// So the home refuses about this many calls for each that it runs.
const FOR_EACH_ANSWER: f32 = 1.0 / 8.0;
/// A window is gone this long after the home's last refusal.
const WINDOW_TIME: Duration = Duration::from_secs(1);

/// How a request has ended.
#[derive(Clone, Copy)]
pub enum Fate {
    Answered,
    /// Its home was overloaded.
    Shed,
    Other,
}

/// For some of the databases, each by the hash of its name.
#[derive(Default)]
pub struct Counts(Mutex<Vec<Count>>);

struct Count {
    database: u64,
    requests: u32,
    window: Option<Window>,
}

struct Window {
    requests: f32,
    ends: Instant,
}

impl Count {
    fn drop_old_window(&mut self, now: impl Fn() -> Instant) {
        self.window.take_if(|window| now() >= window.ends);
    }

    fn end_request(&mut self, fate: Fate, now: impl Fn() -> Instant) {
        self.requests -= 1;
        match (fate, &mut self.window) {
            (Fate::Answered, Some(window)) => window.requests += FOR_EACH_ANSWER,
            (Fate::Shed, window) => {
                let narrowed = window.as_ref().map_or(f32::MAX, |it| it.requests - 1.0);
                let requests = narrowed.min(self.requests as f32).max(LEAST_WINDOW);
                *window = Some(Window { requests, ends: now() + WINDOW_TIME });
            }
            _ => {}
        }
    }
}

impl Counts {
    /// Returns how many were here before, and whether those fill the database's window. Only a window
    /// makes it ask for the time.
    pub fn add(&self, database: u64, now: impl Fn() -> Instant) -> (u32, bool) {
        let mut counts = self.0.lock();
        let Some(count) = counts.iter_mut().find(|it| it.database == database) else {
            counts.push(Count { database, requests: 1, window: None });
            return (0, false);
        };
        count.drop_old_window(now);
        let ahead = count.requests;
        count.requests += 1;
        (ahead, count.window.as_ref().is_some_and(|window| ahead >= window.requests as u32))
    }

    pub fn remove(&self, database: u64, fate: Fate, now: impl Fn() -> Instant) {
        self.0.lock().retain_mut(|count| {
            if count.database == database {
                count.end_request(fate, &now);
            } else if count.requests == 0 {
                count.drop_old_window(&now);
            }
            count.requests > 0 || count.window.is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_follows_the_homes_refusals_and_answers_and_then_goes() {
        let (counts, start) = (Counts::default(), Instant::now());
        // How many more requests the database may have, up to 100.
        let room = |database, at: Instant| {
            let room = (0..100).take_while(|_| !counts.add(database, || at).1).count();
            (0..100.min(room + 1)).for_each(|_| counts.remove(database, Fate::Other, || at));
            room
        };
        (0..20).for_each(|_| assert!(!counts.add(1, || start).1));
        (0..4).for_each(|_| counts.remove(1, Fate::Shed, || start));
        assert_eq!((room(1, start), room(2, start)), (0, 100));
        (0..16).for_each(|_| counts.remove(1, Fate::Answered, || start));
        assert_eq!(room(1, start), 18);
        assert_eq!(room(2, start + WINDOW_TIME), 100);
        assert!(counts.0.lock().is_empty());
    }
}
