//! The node's serving threads, and how they pass loops to each other.
//!
//! Only the number of threads is shared. A thread that has a loop which is not its own by that number sends it
//! on between two turns. So a loop is always with exactly one thread, or in the mail to one.

use super::meter::Reading;
use super::one_loop::Loop;
use super::staffing::Staffing;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{io, time::Duration};
use tidewater_reactor::{Bell, Mail};

/// Set to a number, an edge always runs its loops on that many threads. Set to `any`, it picks another number
/// several times a second. It is off as threads then ignore the load. Turn on the first to measure a number of
/// threads, and the second in fault runs. See journal/several-loops.md.
const LOOP_THREADS: &str = "TIDEWATER_LOOP_THREADS";
const PICK_ANY_EVERY: Duration = Duration::from_millis(300);

enum Rule {
    ByLoad(Box<Staffing>),
    Fixed(usize),
    Any { next_pick: Duration },
}

pub struct Crew {
    /// Zero once the node has ended.
    threads: AtomicUsize,
    rule: Mutex<Rule>,
    /// There is one for each loop, and those without a loop sleep.
    servers: Vec<(Mail<Loop>, Bell)>,
}

impl Crew {
    pub fn new(servers: Vec<(Mail<Loop>, Bell)>) -> io::Result<Self> {
        let rule = match std::env::var(LOOP_THREADS).ok().as_deref() {
            None => Rule::ByLoad(Box::new(Staffing::new(servers.len()))),
            Some("any") => Rule::Any { next_pick: Duration::ZERO },
            Some(number) => match number.parse::<usize>() {
                Ok(threads @ 1..) => Rule::Fixed(threads.min(servers.len())),
                _ => {
                    return Err(io::Error::other(format!(
                        "set {LOOP_THREADS} to a number or `any`"
                    )));
                }
            },
        };
        metrics::gauge!("tidewater_serving_threads").set(1);
        Ok(Self { threads: AtomicUsize::new(1), rule: Mutex::new(rule), servers })
    }

    /// How many threads should have loops, or `None` once the node has ended.
    pub fn threads(&self) -> Option<usize> {
        Some(self.threads.load(SeqCst)).filter(|threads| *threads > 0)
    }

    pub fn send(&self, thread: usize, moving: Loop) {
        self.servers[thread].0.send(moving);
    }

    /// Takes what a thread has measured.
    pub fn note(&self, thread: usize, reading: Reading, now: Duration) {
        let mut rule = self.rule.lock();
        let Some(threads) = self.threads() else { return };
        let wanted = match &mut *rule {
            Rule::ByLoad(staffing) => staffing.note(thread, reading, now),
            Rule::Fixed(threads) => *threads,
            Rule::Any { next_pick } if now < *next_pick => threads,
            Rule::Any { next_pick } => {
                *next_pick = now + PICK_ANY_EVERY;
                rand::random_range(1..=self.servers.len())
            }
        };
        if wanted != threads {
            tracing::debug!(threads = wanted, "the loops move");
            metrics::counter!("tidewater_serving_thread_changes_total").increment(1);
            metrics::gauge!("tidewater_serving_threads").set(wanted as f64);
            self.set_threads(wanted);
        }
    }

    pub fn end(&self) {
        let _rule = self.rule.lock();
        self.set_threads(0);
    }

    fn set_threads(&self, threads: usize) {
        self.threads.store(threads, SeqCst);
        self.servers.iter().for_each(|(_, bell)| bell.ring());
    }
}
