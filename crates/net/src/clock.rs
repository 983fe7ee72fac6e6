//! Measures this node against the cluster's time. See [`tidewater_model::clock`].

use crate::boot_clock::{boot_clock, slewed_micros};
use crate::{Net, Service};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::clock::{Clocks, Interval, Uncertainty};
use tidewater_model::config::Role;
use tidewater_model::{NodeId, Timestamp};
use tokio::time::sleep;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A node that has just started asks more often, as its first answers came over new connections.
const ASK_AT_FIRST: (Duration, usize) = (Duration::from_millis(100), 20);
const ANSWER_TIME: Duration = Duration::from_secs(1);
const CALLS_AT_ONCE: usize = 256;

/// A node's own clock, and the catalog's voters if it has been told them.
type Answer = (Timestamp, Option<Vec<NodeId>>);

/// All are kept against the [`boot_clock`].
#[derive(Default)]
pub(crate) struct Measurements {
    clocks: Clocks,
    voters: Option<Vec<NodeId>>,
    median: Option<Interval>,
    /// The same, even if it is too far ahead to follow.
    undoubted: Option<Interval>,
    /// What [`slewed_micros`] read when they were last brought up to date.
    slewed_micros: i64,
}

impl Measurements {
    fn as_of_now(&self, known: Interval) -> Interval {
        known.moved_to(boot_clock()).allowing_for_slew(slewed_micros() - self.slewed_micros)
    }
}

impl Net {
    /// Returns once the cluster's time is known, or every edge has had its time to answer, so that a node
    /// that starts with a wrong clock dates nothing by it.
    pub async fn start_keeping_time(&self) {
        let net = self.clone();
        self.answer(Service::Clock, CALLS_AT_ONCE, move |_, ()| {
            std::future::ready::<Answer>((Timestamp::now(), net.0.time.lock().voters.clone()))
        });
        // The catalog may have left its founders, so any edge may be a voter.
        let config = self.config();
        let mut nodes = self.stand_ins();
        nodes.extend(config.with_role(Role::Edge).map(|edge| edge.id));
        let asks = nodes.into_iter().map(|node| self.clone().ask_time(node));
        let mut asks: FuturesUnordered<_> = asks.map(tokio::spawn).collect();
        while asks.next().await.is_some() && self.0.time.lock().median.is_none() {}
        tokio::spawn(self.0.closing.clone().run_until_cancelled_owned(self.clone().keep_time()));
    }

    pub fn set_catalog_voters(&self, voters: Vec<NodeId>) {
        self.0.time.lock().voters = Some(voters);
    }

    /// As last heard, or else its founders.
    pub fn catalog_voters(&self) -> Vec<NodeId> {
        let voters = self.0.time.lock().voters.clone();
        voters.unwrap_or_else(|| self.config().founders())
    }

    /// The cluster's time, against the [`boot_clock`].
    pub fn cluster_time(&self) -> Option<Interval> {
        let time = self.0.time.lock();
        Some(time.as_of_now(time.median?))
    }

    /// This node's time, unless that is known not to be the cluster's.
    pub fn now(&self) -> Timestamp {
        let (known, own) = (self.cluster_time(), Timestamp::now());
        match known {
            Some(known) => known.correct(own),
            None if self.my_config().role != Role::Lake => own,
            None => self.0.time.lock().clocks.held_back(own, boot_clock()),
        }
    }

    /// The time by which 0.3.1's catalog dated tokens, even if this node doesn't follow that.
    pub fn now_at_the_catalog(&self) -> Timestamp {
        let (time, own) = (self.0.time.lock(), Timestamp::now());
        time.undoubted.map_or(own, |known| time.as_of_now(known).correct(own))
    }

    pub fn clock_uncertainty(&self) -> Option<Uncertainty> {
        let (time, own) = (self.0.time.lock(), Timestamp::now());
        let known = time.as_of_now(time.median.or(time.undoubted)?);
        let measured = known.uncertainty(own);
        // A node that doubts the voters goes by its own clock, so it may be all that far behind.
        let doubting =
            Uncertainty { ahead: Duration::ZERO, behind: known.late.since(own), ..measured };
        Some(if time.median.is_some() { measured } else { doubting })
    }

    /// Whose clocks a lake node goes by while too few voters have answered. An edge needs none, as it
    /// doesn't lead unless its peers agree with it.
    fn stand_ins(&self) -> BTreeSet<NodeId> {
        let needs_them = self.my_config().role == Role::Lake && self.cluster_time().is_none();
        let config = self.config();
        let others = config.nodes.iter().filter(|it| it.role != Role::Store && it.id != self.me());
        others.filter(|_| needs_them).map(|node| node.id).collect()
    }

    async fn keep_time(self) {
        for round in 0.. {
            let mut nodes = self.stand_ins();
            nodes.extend(self.catalog_voters());
            for node in nodes {
                tokio::spawn(self.clone().ask_time(node));
            }
            let is_new = round < ASK_AT_FIRST.1 || self.0.time.lock().median.is_none();
            sleep(if is_new { ASK_AT_FIRST.0 } else { ASK_EVERY }).await;
        }
    }

    async fn ask_time(self, node: NodeId) {
        let (patience, asked) = (ANSWER_TIME + 4 * self.round_trip(node), boot_clock());
        let answer = self.call::<_, Answer>(node, Service::Clock, &(), patience).await;
        let (Ok((theirs, voters)), config) = (answer, self.config()) else { return };
        let mut time = self.0.time.lock();
        let (now, slewed) = (boot_clock(), slewed_micros());
        let gained = slewed - std::mem::replace(&mut time.slewed_micros, slewed);
        time.clocks.allow_for_slew(gained);
        time.clocks.hear(node, asked, now, theirs);
        time.voters = time.voters.take().or(voters);
        let region = |id| config.node(id).map_or("", |node| &*node.region);
        let voters = time.voters.clone().unwrap_or_else(|| config.founders());
        let voters: Vec<_> = voters.into_iter().map(|id| (id, region(id))).collect();
        time.median = time.clocks.measure(&voters, now, Timestamp::now());
        time.undoubted = time.clocks.median(&voters, now, Timestamp(i64::MAX));
    }
}
