//! Tells an overload from a queue that will soon be gone, and so sets the deadline of calls that wait.
//!
//! A crowd that comes at once, or clients that each wait for a reply, are best served in order and
//! to the last. Only when calls keep coming faster than they leave is it a gain to refuse any.

use crate::leader::LONGEST_WAIT;
use std::time::Duration;

/// An overload is over once no call has been refused for this long.
const CALM: Duration = Duration::from_secs(2);
/// A slow node takes in a crowd over many milliseconds, but over few bursts.
const BURSTS_IN_A_STRETCH: u32 = 8;
/// How often the calls' deadlines are looked at, for each [`OverloadLimits::deadline`].
const LOOKS: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct OverloadLimits {
    /// How long a client's call may wait to begin during an overload.
    pub deadline: Duration,
    /// The same at other times. A call that waits longer shows that there is an overload.
    pub patience: Duration,
    /// So does a queue that has stood for two deadlines and isn't draining, once the node's loops together
    /// have this many calls waiting. More would fill the app servers' connections, where light databases would then wait too.
    pub flood_calls: usize,
}

impl Default for OverloadLimits {
    fn default() -> Self {
        let (deadline, patience) = (Duration::from_millis(100), Duration::from_secs(2));
        Self { deadline, patience, flood_calls: 2048 }
    }
}

#[derive(Default)]
pub struct Overload {
    /// The queue's own, on which a stall of the node counts as one deadline. A stall is no overload.
    clock: Duration,
    looked: Duration,
    stretch: Stretch,
    /// These two are on the steady clock.
    last_burst: Duration,
    lasts_until: Duration,
}

/// At least one deadline in which the queue was never empty.
#[derive(Default)]
struct Stretch {
    began: Duration,
    bursts: u32,
    begun_calls: usize,
    /// The queue's length at its start, if another came just before it.
    first_length: Option<usize>,
}

impl Overload {
    /// For a burst that uses the queue, which still has `length` calls of earlier bursts. All of the node's
    /// loops have `in_all`.
    pub fn begin_burst(
        &mut self,
        now: Duration,
        [length, in_all]: [usize; 2],
        limits: &OverloadLimits,
    ) {
        self.clock += (now - std::mem::replace(&mut self.last_burst, now)).min(limits.deadline);
        let Stretch { began, bursts, begun_calls, first_length } = self.stretch;
        if length == 0 {
            self.stretch = Stretch { began: self.clock, ..Stretch::default() };
        } else if self.clock >= began + limits.deadline && bursts >= BURSTS_IN_A_STRETCH {
            let is_fed = first_length.is_some_and(|first| length + begun_calls / 2 >= first);
            if is_fed && in_all >= limits.flood_calls {
                self.prolong();
            }
            let first_length = Some(length);
            self.stretch = Stretch { began: self.clock, first_length, ..Stretch::default() };
        }
    }

    pub fn end_burst(&mut self, begun_calls: usize) {
        self.stretch.bursts += 1;
        self.stretch.begun_calls += begun_calls;
    }

    /// For a burst in which a call is refused.
    pub fn prolong(&mut self) {
        self.lasts_until = self.last_burst + CALM;
    }

    pub fn is_on(&self) -> bool {
        self.last_burst < self.lasts_until
    }

    /// The time at which a call comes in this burst.
    pub fn clock(&self) -> Duration {
        self.clock
    }

    /// If it is time to look for overdue calls, how long a client's and a listener's may have waited.
    pub fn deadlines_if_due(&mut self, limits: &OverloadLimits) -> Option<[Duration; 2]> {
        (self.clock >= self.looked + limits.deadline / LOOKS).then(|| {
            self.looked = self.clock;
            [if self.is_on() { limits.deadline } else { limits.patience }, LONGEST_WAIT]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When an overload is first seen, in ms, if each burst takes `gap` and begins 48 calls.
    fn first_seen(gap: u64, arrivals: impl Fn(u64) -> usize) -> Option<u64> {
        let (mut overload, mut length) = (Overload::default(), 0);
        (0..1000).find_map(|burst| {
            let now = Duration::from_millis(gap * burst);
            overload.begin_burst(now, [length; 2], &OverloadLimits::default());
            let begun = (length + arrivals(burst)).min(48);
            length = length + arrivals(burst) - begun;
            overload.end_burst(begun);
            overload.is_on().then_some(gap * burst)
        })
    }

    #[test]
    fn calls_that_keep_coming_are_an_overload_and_a_crowd_is_none() {
        assert_eq!(first_seen(5, |_| 3 * 48), Some(200));
        for gap in [5, 500] {
            assert_eq!(first_seen(gap, |burst| if burst < 8 { 1000 } else { 0 }), None);
            assert_eq!(first_seen(gap, |burst| if burst == 0 { 1500 } else { 48 }), None);
        }
    }

    #[test]
    fn short_queues_are_an_overload_if_the_nodes_loops_have_many() {
        let mut overload = Overload::default();
        for burst in 0..50 {
            let now = Duration::from_millis(5 * burst);
            overload.begin_burst(now, [500, 4000], &OverloadLimits::default());
            overload.end_burst(48);
        }
        assert!(overload.is_on());
    }

    #[test]
    fn a_stall_uses_up_little_of_a_calls_patience_and_an_overload_ends() {
        let (mut overload, limits) = (Overload::default(), OverloadLimits::default());
        overload.begin_burst(Duration::from_secs(60), [5; 2], &limits);
        assert_eq!(overload.clock(), limits.deadline);
        assert_eq!(overload.deadlines_if_due(&limits), Some([limits.patience, LONGEST_WAIT]));
        overload.prolong();
        for (seconds, deadline) in [(61, limits.deadline), (62, limits.patience)] {
            overload.begin_burst(Duration::from_secs(seconds), [5; 2], &limits);
            assert_eq!(overload.deadlines_if_due(&limits), Some([deadline, LONGEST_WAIT]));
        }
    }
}
