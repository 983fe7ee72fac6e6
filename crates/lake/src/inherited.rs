//! Compares a group of 0.2.0 or earlier with the store, before taking anything from it.
//!
//! Such a group knows of no snapshot until its first receipt, so its shipments can't show that the
//! store was put back. Only its databases' positions can.

use crate::Lake;
use crate::manifest::Group;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::lineage::{Heard, Rift, Sender};
use tidewater_model::shipping::{GroupNews, Receipt, Shipment};
use tidewater_model::{Code, GroupId, NodeId, Result};

const TRY_AGAIN: Duration = Duration::from_secs(1);
/// A gap is then looked for again, as the store's newest copy may have been put back.
const GAP_STANDS: Duration = Duration::from_secs(30);

/// Says whether this lake lacks records that the group has let go of. It asks the group first.
pub type FindGap = Arc<dyn Fn(Lake, GroupId) -> BoxFuture<'static, Result<bool>> + Send + Sync>;

#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Unknown,
    InStep,
    Gap,
}

/// One task looks at each group, until that is in step.
#[derive(Default)]
pub(crate) struct Findings(Mutex<BTreeMap<GroupId, Finding>>);

/// Whether a group is of that age, and has had no receipt since its upgrade.
pub fn awaits_comparison(sender: &Sender) -> bool {
    sender.is_inherited && sender.heard == Heard::default() && !sender.is_retired
}

impl Lake {
    /// The answer to a shipment that must not be taken, for now or until a reseed.
    pub(crate) fn hold_back_inherited(
        &self,
        from: NodeId,
        shipment: &Shipment,
    ) -> Option<Result<Receipt>> {
        let (sender, find_gap) = shipment.sender.as_ref().zip(self.options.find_gap.as_ref())?;
        if !awaits_comparison(sender) || shipment.is_question || from == self.net.me() {
            return None;
        }
        let finding = *self.inherited.0.lock().entry(sender.group).or_insert_with(|| {
            self.spawn(self.clone().keep_comparing(sender.clone(), find_gap.clone()));
            Finding::Unknown
        });
        let wait = "the lake is comparing this group with the store: ship again shortly";
        match finding {
            Finding::Unknown => Some(Err(Code::Unavailable.error(wait))),
            Finding::InStep => None,
            Finding::Gap => Some(Ok(Receipt { rift: Some(Rift::Awaited), ..Receipt::default() })),
        }
    }

    async fn keep_comparing(self, sender: Sender, find_gap: FindGap) {
        let group = sender.group;
        loop {
            let finding = match self.compare(&sender, &find_gap).await {
                Ok(finding) => finding,
                Err(error) => {
                    tracing::warn!(%group, %error, "a group will be compared with the store again");
                    tokio::time::sleep(TRY_AGAIN).await;
                    continue;
                }
            };
            self.inherited.0.lock().insert(group, finding);
            if finding == Finding::InStep {
                return;
            }
            tokio::time::sleep(GAP_STANDS).await;
        }
    }

    async fn compare(&self, sender: &Sender, find_gap: &FindGap) -> Result<Finding> {
        let (group, stored) = (sender.group, self.stored_as(true).await?.0);
        if let Some(finding) = stored.known_finding(group).await? {
            return Ok(finding);
        }
        if !find_gap(stored.clone(), group).await? {
            return Ok(Finding::InStep);
        }
        if let Some(finding) = stored.known_finding(group).await? {
            return Ok(finding);
        }
        tracing::error!(%group, "the store lacks a group's records: run `tidewater lake reseed`");
        // The sender gives `head` the cluster's name, without which it keeps no loss.
        let loss = (group != GroupId::CATALOG).then_some((group, GroupNews::Reseeding));
        let (sender, groups) = (Some(sender.clone()), loss.into_iter().collect());
        self.ship(self.net.me(), &Shipment { sender, groups, ..Shipment::default() }).await?;
        Ok(Finding::Gap)
    }

    /// What `head` shows that some node has found. The catalog has no losses, so it shows nothing of that.
    async fn known_finding(&self, group: GroupId) -> Result<Option<Finding>> {
        let head = self.head().await?;
        let has_shipped = head.lineage.as_ref().is_some_and(|it| it.standings.contains_key(&group));
        let has_ended = head.groups.get(&group) == Some(&Group::Retired)
            || head.being_written_off().any(|it| it == group);
        Ok(match () {
            () if has_ended => Some(Finding::InStep),
            () if head.is_reseeding(group) => Some(Finding::Gap),
            () => (has_shipped && group != GroupId::CATALOG).then_some(Finding::InStep),
        })
    }
}
