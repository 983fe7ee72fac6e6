//! Compares a group of 0.2.0 or earlier with the store, before taking anything from it.
//!
//! Such a group knows of no snapshot until its first receipt, so its shipments can't show that the
//! store was put back. Only its databases' positions can.
//!
//! While damage keeps those from being read, the records that continue a log are taken all the same.
//! The group is then told of no snapshot and vouches for no time, so it is still compared later.

use crate::Lake;
use crate::manifest::Group;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::lineage::{Heard, Rift, Sender};
use tidewater_model::shipping::{GroupNews, Receipt, Shipment};
use tidewater_model::{Code, Error, GroupId, NodeId, Result, Timestamp};

const TRY_AGAIN: Duration = Duration::from_secs(1);
/// A gap is then looked for again, as the store's newest copy may have been put back.
const GAP_STANDS: Duration = Duration::from_secs(30);

/// Says whether this lake lacks records that the group has let go of. It asks the group first.
pub type FindGap = Arc<dyn Fn(Lake, GroupId) -> BoxFuture<'static, Result<bool>> + Send + Sync>;

#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Unknown,
    /// The comparison needs a damaged object.
    Unreadable,
    InStep,
    Gap,
}

/// What becomes of a shipment that can't be taken as any other is.
pub(crate) enum Held {
    Refused(Box<Result<Receipt>>),
    /// It is for [`Lake::take_uncompared`].
    Uncompared,
}

/// One task looks at each group, until that is in step.
#[derive(Default)]
pub(crate) struct Findings(Mutex<BTreeMap<GroupId, Finding>>);

/// Whether a group is of that age, and has had no receipt since its upgrade.
pub fn awaits_comparison(sender: &Sender) -> bool {
    sender.is_inherited && sender.heard == Heard::default() && !sender.is_retired
}

impl Lake {
    pub(crate) fn hold_back_inherited(&self, from: NodeId, shipment: &Shipment) -> Option<Held> {
        let (sender, find_gap) = shipment.sender.as_ref().zip(self.options.find_gap.as_ref())?;
        if !awaits_comparison(sender) || shipment.is_question || from == self.net.me() {
            return None;
        }
        let finding = *self.inherited.0.lock().entry(sender.group).or_insert_with(|| {
            self.spawn(self.clone().keep_comparing(sender.clone(), find_gap.clone()));
            Finding::Unknown
        });
        let wait = "the lake is comparing this group with the store: ship again shortly";
        let gap = Receipt { rift: Some(Rift::Awaited), ..Receipt::default() };
        match finding {
            Finding::Unknown => Some(Held::Refused(Err(Code::Unavailable.error(wait)).into())),
            Finding::Unreadable => Some(Held::Uncompared),
            Finding::InStep => None,
            Finding::Gap => Some(Held::Refused(Ok(gap).into())),
        }
    }

    pub(crate) async fn take_uncompared(&self, mut shipment: Shipment) -> Result<Receipt> {
        shipment.groups.retain(|(_, news)| !matches!(news, GroupNews::CompleteTo(_)));
        let receipt = self.ship_once(self.net.me(), &shipment).await??;
        Ok(Receipt { heard: Heard::default(), ..receipt })
    }

    async fn keep_comparing(self, sender: Sender, find_gap: FindGap) {
        let (group, began) = (sender.group, self.options.now());
        loop {
            let finding = match self.compare(&sender, began, &find_gap).await {
                Ok(finding) => finding,
                Err(error) => {
                    warn_of_retry(group, &error);
                    tokio::time::sleep(TRY_AGAIN).await;
                    continue;
                }
            };
            self.inherited.0.lock().insert(group, finding);
            match finding {
                Finding::InStep => return,
                Finding::Gap => tokio::time::sleep(GAP_STANDS).await,
                _ => tokio::time::sleep(TRY_AGAIN).await,
            }
        }
    }

    async fn compare(
        &self,
        sender: &Sender,
        began: Timestamp,
        find_gap: &FindGap,
    ) -> Result<Finding> {
        let (group, stored) = (sender.group, self.stored_as(true).await?.0);
        if let Some(finding) = stored.known_finding(group, began).await? {
            return Ok(finding);
        }
        let has_gap = find_gap(stored.clone(), group).await;
        if let Err(error) = &has_gap
            && !stored.objects.damage.all().is_empty()
        {
            warn_of_retry(group, error);
            return Ok(Finding::Unreadable);
        } else if !has_gap? {
            return Ok(Finding::InStep);
        }
        if let Some(finding) = stored.known_finding(group, began).await? {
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
    async fn known_finding(&self, group: GroupId, began: Timestamp) -> Result<Option<Finding>> {
        let head = self.head().await?;
        let has_shipped = head.lineage.as_ref().is_some_and(|it| it.standings.contains_key(&group));
        // It may have shipped uncompared, but has then neither vouched for a time nor been reseeded.
        let was_compared = head.completeness().any(|(of, to)| of == group && to > began)
            || head.losses_of(group).next().is_some();
        let has_ended = head.groups.get(&group) == Some(&Group::Retired)
            || head.being_written_off().any(|it| it == group);
        Ok(match () {
            () if has_ended => Some(Finding::InStep),
            () if head.is_reseeding(group) => Some(Finding::Gap),
            () => (has_shipped && was_compared && group != GroupId::CATALOG)
                .then_some(Finding::InStep),
        })
    }
}

fn warn_of_retry(group: GroupId, error: &Error) {
    tracing::warn!(%group, %error, "a group will be compared with the store again");
}
