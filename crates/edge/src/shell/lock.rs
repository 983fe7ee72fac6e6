//! How a serving thread takes the core's lock.
//!
//! A burst holds it for some tens of microseconds. Going to sleep and being woken costs two threads
//! about as much, and the lock lies free until the sleeper is back on a core.

use parking_lot::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A holder that takes longer has probably lost its core, and may need this one.
const LONGEST_SPIN: Duration = Duration::from_micros(100);

pub fn take<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.try_lock().or_else(|| spin(mutex)).unwrap_or_else(|| mutex.lock())
}

#[cold]
fn spin<T>(mutex: &Mutex<T>) -> Option<MutexGuard<'_, T>> {
    let end = Instant::now() + LONGEST_SPIN;
    while Instant::now() < end {
        if let Some(guard) = mutex.try_lock() {
            return Some(guard);
        }
        std::hint::spin_loop();
    }
    None
}
