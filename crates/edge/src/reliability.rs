//! Tells a disk that keeps failing to read from one that has had a bad block.
//!
//! Repair cures a bad block. While errors go on in spite of it, the node leads only the groups that
//! no other member can, so that requests are served from a sound disk.

use std::time::Duration;
use tidewater_model::fitness::{Ailment, Fault};

/// Errors count as going on once this many looks at the disk have found new ones.
const BAD_LOOKS: u32 = 3;
/// They are forgotten after this long without any.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Reliability {
    read_errors: u64,
    bad_looks: u32,
    last_bad_look: Duration,
}

impl Reliability {
    /// Takes the disk's count of read errors, about once a second.
    pub fn is_failing(&mut self, read_errors: u64, now: Duration) -> bool {
        let new = read_errors - std::mem::replace(&mut self.read_errors, read_errors);
        if new > 0 {
            metrics::counter!("tidewater_disk_read_errors_total").increment(new);
            (self.bad_looks, self.last_bad_look) = (self.bad_looks.saturating_add(1), now);
            if self.bad_looks == BAD_LOOKS {
                tracing::error!("the disk keeps failing to read, so other members will lead");
            }
        } else if now > self.last_bad_look + MEMORY {
            self.bad_looks = 0;
        }
        self.bad_looks >= BAD_LOOKS
    }

    pub fn ailment(&self, now: Duration) -> Option<Ailment> {
        let (fault, quiet_for) = (Fault::FailingReads, now.saturating_sub(self.last_bad_look));
        (self.bad_looks >= BAD_LOOKS).then_some(Ailment {
            fault,
            lasted: Duration::ZERO,
            quiet_for,
        })
    }
}
