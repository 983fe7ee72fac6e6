//! Keeps an idle lake from replacing `head` for nothing, as a versioned bucket keeps every copy.
//!
//! With no writes, all that groups say is that more time has passed. The committer's node holds that
//! news back until something else is committed, a reader needs it, or `head` is [`REST`] old. To the
//! protocol it is then an offer that came late. News that is lost is replaced by the group's next.

use crate::Lake;
use crate::manifest::Head;
use crate::node::Call;
use crate::protocol::Offer;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::lineage::Sender;
use tidewater_model::shipping::GroupNews;
use tidewater_model::{GroupId, Timestamp};
use tidewater_net::Service;
use tokio::time::Instant;

/// The longest between commits, unless a hundredth of the retention is shorter. It is well under
/// the promised lag, so that `head` alone never makes an idle lake look unhealthy.
const REST: Duration = Duration::from_secs(20);
/// How long nothing is held back after a write or a reader, so that history is complete past both.
const ALERT: Duration = Duration::from_secs(3);
const ANSWER_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Idle {
    alert_until: Instant,
    complete: BTreeMap<GroupId, Timestamp>,
    senders: BTreeMap<GroupId, Sender>,
    /// The latest time that was ever held for each group. It may still be on its way into `head`.
    latest: BTreeMap<GroupId, Timestamp>,
}

impl Default for Idle {
    fn default() -> Self {
        let (complete, senders, latest) = Default::default();
        Self { alert_until: Instant::now() + ALERT, complete, senders, latest }
    }
}

impl Idle {
    pub fn wake(&mut self) {
        self.alert_until = Instant::now() + ALERT;
    }

    pub fn held(&self) -> BTreeMap<GroupId, Timestamp> {
        self.latest.clone()
    }

    /// Takes the news out of an offer that has nothing else, or returns what was held back before.
    pub fn sift(&mut self, offer: &mut Offer, may_rest: bool) -> Option<Offer> {
        let news = std::mem::take(&mut offer.groups);
        let time_of = |(group, news): &(GroupId, GroupNews)| match news {
            GroupNews::CompleteTo(time) => Some((*group, *time)),
            _ => None,
        };
        let times: Option<Vec<_>> = news.iter().map(time_of).collect();
        // Upkeep is committed at once, but is no sign that more will follow.
        let upkeep = (offer.horizon.take(), offer.rewrite.take());
        let times = times.filter(|_| offer.is_empty());
        if times.is_none() {
            self.wake();
        }
        if let Some(times) = times
            && may_rest
            && matches!(upkeep, (None, None))
            && self.alert_until <= Instant::now()
        {
            for (group, time) in times {
                self.complete.insert(group, time);
                self.latest.insert(group, time);
                let sender = offer.senders.iter().rfind(|sender| sender.group == group);
                self.senders.extend(sender.map(|sender| (group, sender.clone())));
            }
            return None;
        }
        (offer.groups, (offer.horizon, offer.rewrite)) = (news, upkeep);
        let complete = std::mem::take(&mut self.complete).into_iter();
        let held = Offer {
            groups: complete.map(|(group, time)| (group, GroupNews::CompleteTo(time))).collect(),
            senders: std::mem::take(&mut self.senders).into_values().collect(),
            ..Offer::default()
        };
        Some(held).filter(|held| !held.is_empty())
    }
}

impl Lake {
    fn rest(&self) -> Duration {
        if self.options.automatic {
            REST.min(self.options.retention() / 100)
        } else {
            Duration::ZERO
        }
    }

    pub(crate) fn may_rest(&self) -> bool {
        let head = self.objects.latest();
        head.committer == self.net.me() && self.options.now().since(head.stamp().time) < self.rest()
    }

    /// Has the committer commit what it is holding back.
    pub(crate) fn wake(&self, head: &Head) {
        self.net.send(head.committer, Service::Lake, &Call::Wake);
    }

    /// As [`Head::slowest_group`], counting what is held back: the lake has those groups' writes.
    /// A `head` that is overdue speaks for itself, as commits may be failing.
    pub(crate) async fn slowest_group(&self, head: &Head) -> Option<(Timestamp, GroupId)> {
        let mut held = BTreeMap::<GroupId, Timestamp>::new();
        let now = self.options.now();
        let lags = head.slowest_group().is_some_and(|(since, _)| now.since(since) > ALERT);
        if lags && now.since(head.stamp().time) < self.rest() + ALERT {
            let asked = self.net.call(head.committer, Service::Lake, &Call::Held, ANSWER_TIME);
            held = asked.await.unwrap_or_default();
        }
        let with_held = |(since, group): (Timestamp, GroupId)| {
            (held.get(&group).map_or(since, |held| since.max(*held)), group)
        };
        head.lags().map(with_held).min()
    }
}
