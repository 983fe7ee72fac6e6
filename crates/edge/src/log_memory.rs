//! A member's memory for the large writes in its groups' logs, which it promises to their leaders in advance.
//!
//! A member can't refuse what is logged, and holds each large write until a checkpoint has it. It follows
//! several leaders, so each [asks](crate::leader::Asking) before it begins. They are answered in order.

use crate::env::Env;
use crate::staged::COPIES;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::GroupId;

/// A leader repeats its request for as long as it needs the room.
const REQUEST_LIFE: Duration = Duration::from_secs(2);

/// A group, and the id of an item that its leader logs in chunks.
pub type ItemKey = (GroupId, u64);

/// The node's loops share it.
#[derive(Clone, Default)]
pub struct LogMemory(Arc<Mutex<Vec<Request>>>);

struct Request {
    item: ItemKey,
    bytes: u64,
    is_granted: bool,
    heard: Duration,
}

impl LogMemory {
    /// Says whether the item has room, beside the `applied` bytes that wait for a checkpoint. One that
    /// is larger than `most` gets it once it would be alone.
    fn ask(&self, item: ItemKey, bytes: u64, [applied, most]: [u64; 2], now: Duration) -> bool {
        let mut requests = self.0.lock();
        let place = requests.iter().position(|it| it.item == item).unwrap_or_else(|| {
            requests.push(Request { item, bytes, is_granted: false, heard: now });
            requests.len() - 1
        });
        let held = applied + requests[..place].iter().map(|it| it.bytes).sum::<u64>();
        let request = &mut requests[place];
        request.is_granted |= held == 0 || held.saturating_add(bytes) <= most;
        request.heard = now;
        request.is_granted
    }

    /// For an item that has been applied or dropped.
    pub fn release(&self, item: ItemKey) {
        self.0.lock().retain(|it| it.item != item);
    }

    /// Forgets what no leader asks for any more, unless the item has begun to arrive.
    pub fn upkeep(&self, now: Duration, is_arriving: impl Fn(ItemKey) -> bool) {
        self.0.lock().retain_mut(|request| {
            if is_arriving(request.item) {
                request.heard = now;
            }
            now < request.heard + REQUEST_LIFE
        });
    }

    /// Whether some write waits for memory that only a checkpoint frees.
    pub fn is_awaited(&self) -> bool {
        self.0.lock().iter().any(|it| !it.is_granted)
    }
}

impl Env {
    /// Takes a leader's request for room, and says whether this node has it.
    pub fn ask_for_memory(&self, item: ItemKey, item_bytes: u64) -> bool {
        let counts = [self.large_bytes.total(), self.config.large_write_bytes];
        self.log_memory.ask(item, COPIES as u64 * item_bytes, counts, self.now.steady)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_goes_to_leaders_in_order_and_comes_back() {
        let memory = LogMemory::default();
        let ask = |group, bytes, applied| {
            memory.ask((GroupId(group), 1), bytes, [applied, 100], Duration::ZERO)
        };
        assert_eq!([ask(1, 60, 0), ask(2, 150, 0), ask(3, 10, 0)], [true, false, false]);
        memory.release((GroupId(1), 1));
        assert!(!ask(2, 150, 60) && memory.is_awaited());
        assert!(ask(2, 150, 0) && !ask(3, 10, 0));
        memory.upkeep(REQUEST_LIFE, |item| item.0 == GroupId(2));
        assert!(!memory.is_awaited() && !ask(4, 10, 0));
        memory.upkeep(2 * REQUEST_LIFE, |_| false);
        assert!(ask(4, 10, 0));
    }
}
