//! Tells a stalled edge from a slow request, on one connection. The times are the package's.

use std::cell::Cell;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::time::{sleep, timeout};

pub const TICK: Duration = Duration::from_millis(100);
const PING_AFTER: Duration = Duration::from_millis(200);
/// After this much silence, new requests go elsewhere.
pub const SILENT: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct Watch {
    pub waiting: Cell<usize>,
    /// Counted in ticks, so that a stall of this process is not taken for the edge's.
    pub silence: Cell<Duration>,
}

impl Watch {
    /// `ping` ends when its answer has come.
    pub fn start(ping: impl AsyncFnMut() + 'static) -> Rc<Self> {
        let watch = Rc::default();
        tokio::task::spawn_local(count_silence(Rc::downgrade(&watch), ping));
        watch
    }
}

async fn count_silence(watch: Weak<Watch>, mut ping: impl AsyncFnMut()) -> Option<()> {
    let tick = |is_pinging: bool| {
        let watch = watch.upgrade()?;
        let is_awaited = is_pinging || watch.waiting.get() > 0;
        watch.silence.update(|time| if is_awaited { time + TICK } else { Duration::ZERO });
        Some(watch.silence.get())
    };
    loop {
        sleep(TICK).await;
        if tick(false)? >= PING_AFTER {
            let mut pong = pin!(ping());
            while timeout(TICK, &mut pong).await.is_err() {
                tick(true)?;
            }
            watch.upgrade()?.silence.take();
        }
    }
}
