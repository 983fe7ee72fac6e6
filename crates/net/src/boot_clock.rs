//! The clock for spans that another machine relies on, such as leases.
//!
//! An `Instant` won't do for those. It stands still while the machine is suspended, and NTP mends a wrong
//! wall clock by making it run up to a tenth faster or slower.

use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewater_model::clock::SLEW;

/// What the clock reads as the machine starts. So it is always ahead of the age of a process.
const AT_BOOT: Duration = Duration::from_secs(365 * 24 * 3600);

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("a time above zero")
}

/// It runs at the hardware's own rate, and counts suspensions.
pub fn boot_clock() -> Duration {
    static SUSPENDED_NANOS: AtomicU64 = AtomicU64::new(0);
    // NTP slews these two alike. The time between the two readings can only make this too small.
    let suspended = read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic));
    let suspended = suspended.as_nanos() as u64;
    if suspended > SUSPENDED_NANOS.load(Relaxed) {
        SUSPENDED_NANOS.fetch_max(suspended, Relaxed);
    }
    AT_BOOT + read(ClockId::MonotonicRaw) + Duration::from_nanos(SUSPENDED_NANOS.load(Relaxed))
}

/// How far NTP has made the machine's other clocks gain on the [`boot_clock`] since it started.
pub(crate) fn slewed_micros() -> i64 {
    read(ClockId::Monotonic).as_micros() as i64 - read(ClockId::MonotonicRaw).as_micros() as i64
}

/// Returns once the [`boot_clock`] reads at least this.
pub async fn sleep_until_boot_clock(reading: Duration) {
    while let Some(left) = reading.checked_sub(boot_clock()) {
        tokio::time::sleep(left).await;
    }
}

/// An instant that comes no later than this reading of the [`boot_clock`], however it is slewed meanwhile.
pub(crate) fn instant_before(reading: Duration) -> Instant {
    let (now, clock) = (Instant::now(), boot_clock());
    let (left, passed) = (reading.saturating_sub(clock), clock.saturating_sub(reading));
    now + (left - left / SLEW) - (passed + passed / SLEW)
}
