//! Whether clients should be sent to this node. The answer comes from memory, so a balancer may ask
//! often, and it doesn't depend on the lake, or on the catalog once the node has started.

use crate::Control;
use crate::evacuation::takes_databases;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts};
use tidewater_model::{Code, Result};

const ASK_EVERY: Duration = Duration::from_millis(200);
/// How long an edge that already has homes waits for the catalog when it starts.
const WAIT_FOR_CATALOG: Duration = Duration::from_secs(3);

type Check = Box<dyn Fn() -> Result<()> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Readiness {
    has_joined: AtomicBool,
    is_stopping: AtomicBool,
    pub leave_to_stop: crate::stopping::Leave,
    check: OnceLock<Check>,
    pub loses_packets: AtomicBool,
}

impl Control {
    /// Makes the node ready, as far as `check` agrees, once the cluster has been seen to be set up.
    /// An edge that `has_homes` from an earlier run knows that already.
    pub fn become_ready(
        &self,
        has_homes: bool,
        check: impl Fn() -> Result<()> + Send + Sync + 'static,
    ) {
        assert!(self.0.readiness.check.set(Box::new(check)).is_ok(), "a node starts once");
        let control = self.clone();
        tokio::spawn(async move {
            let set_up = async {
                while control.check_cluster_is_ready().await.is_err() {
                    tokio::time::sleep(ASK_EVERY).await;
                }
            };
            // One region's trouble must not keep a node out of service.
            let was_set_up = async {
                tokio::time::sleep(WAIT_FOR_CATALOG).await;
                while !has_homes && !control.has_been_in_use().await {
                    tokio::time::sleep(WAIT_FOR_CATALOG).await;
                }
            };
            tokio::select! {
                () = set_up => {}
                () = was_set_up => {}
            }
            control.0.readiness.has_joined.store(true, Relaxed);
        });
    }

    async fn has_been_in_use(&self) -> bool {
        let sql = Sql::new(
            "SELECT 1 WHERE EXISTS (SELECT 1 FROM databases)
             OR EXISTS (SELECT 1 FROM groups WHERE state = 'retired')",
        );
        let read = self.catalog().within(Timeouts::STATUS).read(sql, |_| ()).await;
        read.is_ok_and(|rows| !rows.is_empty())
    }

    pub fn announce_stop(&self) {
        self.0.readiness.is_stopping.store(true, Relaxed);
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.0.readiness.is_stopping.load(Relaxed)
    }

    pub(crate) fn check_node_is_ready(&self) -> Result<()> {
        let Readiness { has_joined, is_stopping, check, .. } = &self.0.readiness;
        if is_stopping.load(Relaxed) {
            return Err(Code::Unavailable.error("this node is stopping: use another"));
        }
        match check.get().filter(|_| has_joined.load(Relaxed)) {
            Some(check) => check(),
            None => Err(Code::Unavailable
                .error("this node is starting: if that lasts, see `tidewater status`")),
        }
    }

    /// Succeeds once databases can be created in every open region, and this region's answer.
    pub(crate) async fn check_cluster_is_ready(&self) -> Result<()> {
        let layout = self.layout_within(Timeouts::STATUS).await?;
        let mut open = layout.regions.keys().filter(|region| layout.is_open(region));
        if let Some(region) = open.find(|region| !takes_databases(&layout, region)) {
            layout.check_receives(region).map_err(|it| Code::Unavailable.error(it.message))?;
            return Err(Code::Unavailable.error(format!("{region} is still founding its groups")));
        }
        let groups = layout.open_groups(&self.net().my_config().region);
        let asks = groups.map(|route| self.group_status(route.group, Timeouts::STATUS));
        futures::future::try_join_all(asks).await.map(drop)
    }
}
