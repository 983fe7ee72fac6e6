//! A timer that is exact to microseconds. The runtime's own ring on whole milliseconds.

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::os::fd::OwnedFd;
use std::{io, time::Duration};
use tokio::io::{Interest, unix::AsyncFd};

pub struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    #[expect(deprecated, reason = "an OwnedFd stays open and the same for as long as it is held")]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        AsyncFd::with_interest(timer, Interest::READABLE).map(Self)
    }

    /// A wait that was dropped may cut the next one short.
    pub async fn wait(&self, time: Duration) {
        self.set(time);
        self.rung().await;
    }

    pub fn set(&self, time: Duration) {
        // Zero would switch the timer off.
        let it_value = time.max(Duration::from_nanos(1)).try_into().expect("a modest time");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)
            .expect("the timer and the time are valid");
    }

    pub async fn rung(&self) {
        match self.0.readable().await {
            Ok(mut rung) => rung.clear_ready(),
            // The runtime is ending, and this task with it.
            Err(_) => std::future::pending().await,
        }
    }
}
