//! The cluster's time, which is the median of the clocks of the catalog's voters.
//!
//! A node knows it only as an interval, as wide as its round trips to them. That is kept against the
//! node's steady clock, so it holds whatever is done to its wall clock, and widens while no voter answers.

use crate::limits::CLOCK_SKEW;
use crate::planted::planted;
use crate::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// An interval up to this wide is waited out, which takes no longer than a commit does anyway.
pub const NARROW: Duration = Duration::from_millis(2);
/// Two clocks that NTP isn't slewing differ in rate by less than one part in this many.
const DRIFT: u32 = 20_000;
/// Linux lets NTP change a clock's rate by less than one part in this many.
pub const SLEW: u32 = 9;
/// Commit times never fall, so a time that is further ahead than this could not be taken back.
const LONG_WAY_AHEAD: Duration = Duration::from_secs(10);

/// What some clock read, at the least and at the most, when the steady one read `at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interval {
    pub at: Duration,
    pub early: Timestamp,
    pub late: Timestamp,
}

/// How far a node's commit times may be from the cluster's time, and how far its own clock is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Uncertainty {
    pub ahead: Duration,
    pub behind: Duration,
    pub own_clock_is_out_by: Duration,
}

impl Uncertainty {
    /// Whether the node goes by its own clock, though the cluster's time is a long way ahead of that.
    pub fn is_doubting(&self) -> bool {
        self.own_clock_is_out_by > LONG_WAY_AHEAD && self.behind >= self.own_clock_is_out_by
    }
}

impl Interval {
    #[must_use]
    pub fn moved_to(self, at: Duration) -> Self {
        let span = at.abs_diff(self.at);
        let shift = |time: Timestamp| if at < self.at { time.minus(span) } else { time.plus(span) };
        // A microsecond more makes up for rounding.
        let drift = span / DRIFT + Duration::from_micros(1);
        Self { at, early: shift(self.early).minus(drift), late: shift(self.late).plus(drift) }
    }

    /// For a node whose own clock NTP has made gain this much on the steady one, or lose. The other
    /// clock may have been slewed alike, as when they share a source, or not at all.
    #[must_use]
    pub fn allowing_for_slew(self, gained_micros: i64) -> Self {
        let early = Timestamp(self.early.0 + gained_micros.min(0));
        Self { early, late: Timestamp(self.late.0 + gained_micros.max(0)), ..self }
    }

    /// The nearest to a node's own time that may be the cluster's.
    pub fn correct(&self, own: Timestamp) -> Timestamp {
        if planted("trust-the-own-clock") { own } else { own.clamp(self.early, self.late) }
    }

    pub fn is_narrow(&self) -> bool {
        self.late.since(self.early) <= NARROW
    }

    pub fn uncertainty(&self, own: Timestamp) -> Uncertainty {
        let time = self.correct(own);
        let own_clock_is_out_by = Duration::from_micros(time.0.abs_diff(own.0));
        match self.is_narrow() {
            true => Uncertainty { own_clock_is_out_by, ..Uncertainty::default() },
            false => Uncertainty {
                ahead: time.since(self.early),
                behind: self.late.since(time),
                own_clock_is_out_by,
            },
        }
    }
}

/// What one node knows of other nodes' clocks.
#[derive(Debug, Default)]
pub struct Clocks {
    heard: BTreeMap<NodeId, Interval>,
    /// The node's steady clock and its own time, when that last agreed with the cluster's.
    agreed: Option<(Duration, Timestamp)>,
}

impl Clocks {
    /// Takes a node's word that its clock read `time`, at some instant between two of the steady clock.
    pub fn hear(&mut self, node: NodeId, asked: Duration, answered: Duration, time: Timestamp) {
        let read_at_once = Interval { at: asked, early: time, late: time }.moved_to(answered);
        let heard = Interval { early: time, ..read_at_once };
        let both = self.heard.get(&node).map(|known| {
            let Interval { at, early, late } = known.moved_to(answered);
            Interval { at, early: early.max(heard.early), late: late.min(heard.late) }
        });
        // If both can't be true, that clock has been set.
        self.heard.insert(node, both.filter(|it| it.early <= it.late).unwrap_or(heard));
    }

    /// As [`Interval::allowing_for_slew`], for all that it has heard so far.
    pub fn allow_for_slew(&mut self, gained_micros: i64) {
        self.heard.values_mut().for_each(|it| *it = it.allowing_for_slew(gained_micros));
    }

    /// A node's `own` time, but no later than half of all the clocks that it knows, counting its own. It
    /// stands in for the median, and errs early, since a time that is ahead can't be taken back.
    pub fn held_back(&self, own: Timestamp, now: Duration) -> Timestamp {
        let mut times: Vec<_> =
            self.heard.values().map(|it| it.moved_to(now).late).chain([own]).collect();
        times.sort();
        own.min(times[(times.len() - 1) / 2])
    }

    /// As [`Clocks::median`]. If the node's `own` clock has fallen behind since it last agreed with the
    /// cluster's time, then it is not the others that have run ahead, and they are followed.
    pub fn measure(
        &mut self,
        voters: &[(NodeId, &str)],
        now: Duration,
        own: Timestamp,
    ) -> Option<Interval> {
        let undisturbed = self.agreed.map_or(own, |(at, time)| time.plus(now.saturating_sub(at)));
        let median = self.median(voters, now, own.max(undisturbed))?;
        if median.late.since(own).max(own.since(median.early)) <= 2 * CLOCK_SKEW {
            self.agreed = Some((now, own));
        }
        Some(median)
    }

    /// Where the median of the voters' clocks is, whatever those that never answered read. Each voter
    /// comes with its region. `None` if too few have answered.
    ///
    /// One region may hold most of the voters. If its clocks alone are a long way ahead of this node's
    /// `own`, they are not followed while another voter disagrees, or one elsewhere has yet to answer.
    pub fn median(
        &self,
        voters: &[(NodeId, &str)],
        now: Duration,
        own: Timestamp,
    ) -> Option<Interval> {
        let known = |&(node, region)| Some((self.heard.get(&node)?.moved_to(now), region));
        let mut known: Vec<(Interval, &str)> = voters.iter().filter_map(known).collect();
        known.sort_by_key(|(it, _)| it.late);
        let late = known.get(voters.len() / 2)?.0.late;
        known.sort_by_key(|(it, _)| std::cmp::Reverse(it.early));
        let early = known[voters.len() / 2].0.early;
        let (ahead, others) =
            known.split_at(known.partition_point(|(it, _)| it.early.since(own) > LONG_WAY_AHEAD));
        let is_one_regions_word = BTreeSet::from_iter(ahead.iter().map(|it| it.1)).len() == 1;
        let may_be_disputed = !others.is_empty() || voters.iter().any(|it| it.1 != voters[0].1);
        let is_doubted =
            early.since(own) > LONG_WAY_AHEAD && is_one_regions_word && may_be_disputed;
        (!is_doubted).then_some(Interval { at: now, early, late })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: i64 = 86_400_000;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// In milliseconds, for voters that answer within one. `None` never answers.
    fn median(voters: &[(Option<i64>, &str)]) -> Option<(i64, i64)> {
        let mut clocks = Clocks::default();
        for (node, (time, _)) in (0..).zip(voters) {
            time.inspect(|it| clocks.hear(NodeId(node), ms(0), ms(1), Timestamp(it * 1000)));
        }
        let voters: Vec<_> = (0..).map(NodeId).zip(voters.iter().map(|it| it.1)).collect();
        let Interval { early, late, .. } = clocks.median(&voters, ms(1), Timestamp(0))?;
        Some(((early.0 + 500).div_euclid(1000), (late.0 + 500).div_euclid(1000)))
    }

    #[test]
    fn the_interval_holds_the_median_of_any_number_of_voters_whoever_is_silent() {
        let of = |times: &[Option<i64>]| median(&Vec::from_iter(times.iter().map(|it| (*it, "a"))));
        assert_eq!(of(&[Some(-DAY), Some(5), Some(DAY)]), Some((5, 6)));
        assert_eq!(of(&[Some(5), None, Some(DAY)]), Some((5, DAY + 1)));
        assert_eq!(of(&[Some(5), None, None]), None);
        assert_eq!(of(&[Some(1), Some(3), Some(7), Some(9)]), Some((3, 8)));
        assert_eq!(of(&[Some(DAY), Some(DAY), Some(7), Some(5), Some(3)]), Some((7, 8)));
        assert_eq!(of(&[None, None, Some(7), Some(5), Some(3)]), Some((3, 8)));
    }

    #[test]
    fn with_no_median_one_fast_clock_dates_nothing_ahead() {
        let held_back = |own: i64, others: &[i64]| {
            let mut clocks = Clocks::default();
            for (node, time) in (0..).zip(others) {
                clocks.hear(NodeId(node), ms(0), ms(0), Timestamp(time * 1000));
            }
            clocks.held_back(Timestamp(own * 1000), ms(0)).0 / 1000
        };
        assert_eq!(held_back(DAY, &[5]), 5);
        assert_eq!(held_back(DAY, &[5, 6, 7]), 6);
        assert_eq!(held_back(5, &[DAY, DAY]), 5);
        assert_eq!(held_back(5, &[-DAY, 6]), 5);
        assert_eq!(held_back(5, &[]), 5);
    }

    #[test]
    fn one_regions_voters_cannot_take_another_region_far_ahead() {
        assert_eq!(median(&[(Some(DAY), "a"), (Some(DAY), "a"), (Some(0), "b")]), None);
        assert_eq!(median(&[(Some(DAY), "a"), (Some(DAY), "a"), (None, "b")]), None);
        let followed = Some((DAY, DAY + 1));
        assert_eq!(median(&[(Some(DAY), "a"), (Some(DAY), "c"), (Some(0), "b")]), followed);
        assert_eq!(median(&[(Some(DAY), "a"), (Some(DAY), "a"), (Some(DAY), "a")]), followed);
    }

    #[test]
    fn a_node_follows_one_regions_voters_if_it_is_its_own_clock_that_has_fallen_behind() {
        let voters = [(NodeId(0), "a"), (NodeId(1), "a"), (NodeId(2), "b")];
        // Each step gives the errors of that region's clocks and of the node's, in milliseconds.
        let follows = |steps: &[(i64, i64)]| {
            let (mut clocks, mut known) = (Clocks::default(), None);
            for (second, (theirs, own)) in (0..).zip(steps) {
                let (now, time) =
                    (ms(second as u64 * 1000), |error| Timestamp((second * 1000 + error) * 1000));
                for ((node, _), error) in voters.iter().zip([theirs, theirs, own]) {
                    clocks.hear(*node, now, now, time(error));
                }
                known = clocks.measure(&voters, now, time(own));
            }
            known.is_some()
        };
        assert!(follows(&[(0, 0), (0, -DAY), (0, -DAY)]));
        assert!(follows(&Vec::from_iter((0..200).map(|step| (0, -100 * step)))));
        assert!(!follows(&[(0, 0), (DAY, 0)]));
        assert!(!follows(&[(0, 0), (0, DAY), (DAY, 0)]));
        assert!(!follows(&Vec::from_iter((0..200).map(|step| (100 * step, 0)))));
    }

    #[test]
    fn a_slewed_clock_is_left_alone_if_the_voters_are_slewed_alike_and_corrected_if_it_is_wrong() {
        let second_later =
            Interval { at: ms(0), early: Timestamp(0), late: Timestamp(0) }.moved_to(ms(1000));
        for gained in [80_000, -80_000] {
            let known = second_later.allowing_for_slew(gained);
            assert_eq!(known.correct(Timestamp(1_000_000 + gained)), Timestamp(1_000_000 + gained));
            let on_its_way_back = Timestamp(1_000_000 - 50 * gained);
            assert!(known.correct(on_its_way_back).0.abs_diff(1_000_000) < 100);
        }
    }

    #[test]
    fn answers_narrow_the_interval_until_a_clock_is_set_and_silence_widens_it() {
        let (mut clocks, voter) = (Clocks::default(), [(NodeId(1), "a")]);
        let width = |clocks: &Clocks, now| {
            let known = clocks.median(&voter, now, Timestamp(0)).unwrap();
            known.late.since(known.early)
        };
        // The first question was slow on its way there, and the second answer on its way back.
        clocks.hear(NodeId(1), ms(0), ms(50), Timestamp(50_000));
        clocks.hear(NodeId(1), ms(100), ms(150), Timestamp(100_000));
        assert!(width(&clocks, ms(150)) < ms(1));
        assert!((ms(360)..ms(361)).contains(&width(&clocks, ms(3_600_150))));
        clocks.hear(NodeId(1), ms(200), ms(250), Timestamp(-DAY * 1000));
        assert!(clocks.median(&voter, ms(250), Timestamp(0)).unwrap().late < Timestamp(0));
    }
}
