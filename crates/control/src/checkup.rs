//! What a node finds when it tries its own links, now: to every other node, and to the store.

use crate::Control;
use crate::settings::Profile;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewater_model::clock::Uncertainty;
use tidewater_model::{Code, GroupId, NodeId, Result, SnapshotId};

pub(crate) const STORE_TIME: Duration = Duration::from_secs(3);

pub(crate) type LakeReader = Box<dyn Fn() -> BoxFuture<'static, Result<String>> + Send + Sync>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checkup {
    pub unreached: Vec<NodeId>,
    pub profile: Option<Profile>,
    /// The work that it refuses, for having crashed it.
    pub crashes: Vec<String>,
    /// From a lake node that has started: `GET /v1/lake`'s JSON, or why it couldn't be read.
    pub lake: Option<Result<String>>,
    /// `None` if it doesn't know the cluster's time.
    pub clock: Option<Uncertainty>,
    #[serde(default)]
    pub loses_packets: bool,
}

/// The part of `GET /v1/lake` that bears on health.
#[derive(Deserialize)]
pub(crate) struct LakeHealth {
    /// That of a `head` which the node has read since it was asked.
    pub snapshot: SnapshotId,
    pub lag_seconds: f64,
    pub slowest_group: Option<GroupId>,
    pub damaged: Vec<String>,
    pub write_error: Option<String>,
    #[serde(default)]
    pub retention_waits_for: Vec<String>,
    #[serde(default)]
    pub slow_nodes: Vec<String>,
    #[serde(default)]
    pub has_hung_disk: bool,
}

impl Control {
    /// Says how this lake node reads the lake's status from the store. An error is a problem.
    pub fn check_lake_with<Status: Serialize, Reading>(
        &self,
        read: impl Fn() -> Reading + Send + Sync + 'static,
    ) where
        Reading: Future<Output = Result<Status>> + Send + 'static,
    {
        let as_json = |status: Result<Status>| status.map(|it| tidewater_catalog::json(&it));
        self.0.read_lake.get_or_init(|| Box::new(move || read().map(as_json).boxed()));
    }

    /// Names the work that this node refuses, for having crashed it.
    pub fn report_crashes(&self, crashes: &'static [String]) {
        self.0.crashes.get_or_init(|| crashes);
    }

    pub(crate) async fn check_up(&self, peers: Vec<NodeId>) -> Checkup {
        let pings = peers.into_iter().map(async |peer| (!self.answers(peer).await).then_some(peer));
        let lake = async {
            let read = tokio::time::timeout(STORE_TIME, self.0.read_lake.get()?()).await;
            let late = |_| Err(Code::Unavailable.error(format!("no answer in {STORE_TIME:?}")));
            Some(read.unwrap_or_else(late))
        };
        let (unreached, lake) = futures::join!(join_all(pings.collect::<Vec<_>>()), lake);
        let profile = Some(self.own_profile());
        let crashes = self.0.crashes.get().copied().unwrap_or_default().to_vec();
        let unreached = unreached.into_iter().flatten().collect();
        let loses_packets = self.0.readiness.loses_packets.load(Relaxed);
        Checkup {
            loses_packets,
            unreached,
            profile,
            crashes,
            lake,
            clock: self.net().clock_uncertainty(),
        }
    }
}
