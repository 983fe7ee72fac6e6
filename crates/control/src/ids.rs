//! Ids that are never given out twice, even by a catalog that has been put back from an old copy.
//!
//! Each is at least what the clock says, and so is past any that the lost catalog gave out. Groups'
//! ids and versions' numbers are counted, so those wait until the catalog is known to be whole.

use crate::Control;
use futures::future::join_all;
use tidewater_catalog::Timeouts;
use tidewater_model::planted::planted;
use tidewater_model::{AppId, Code, DbId, GroupId, Result, Timestamp, Version};

/// 2026-01-01.
const START: Timestamp = Timestamp(1_767_225_600_000_000);
/// More than a catalog can create, and few enough to stay exact in JavaScript for 4,000 years.
const DATABASES_A_MILLISECOND: u64 = 64;

pub(crate) fn least_database(now: Timestamp) -> DbId {
    let by_clock = now.since(START).as_millis() as u64 * DATABASES_A_MILLISECOND;
    DbId(if planted("count-ids") { 0 } else { by_clock })
}

/// SQL for the time at which a database was created, as its `id` shows it.
pub(crate) fn created_at_sql(id: &str) -> String {
    format!("({} + {id} / {DATABASES_A_MILLISECOND} * 1000)", START.0)
}

pub(crate) fn least_app(now: Timestamp) -> AppId {
    AppId(now.since(START).as_secs() as u32)
}

impl Control {
    /// Unless the lake has vouched for the catalog, asks the groups whether they have this version.
    pub(crate) async fn check_unpublished(&self, name: &str, number: Version) -> Result<()> {
        let catalog = self.group_status(GroupId::CATALOG, Timeouts::COMMIT).await;
        if catalog.is_ok_and(|led| led.status.is_checked) {
            return Ok(());
        }
        let layout = self.layout().await?;
        let asks = layout.homes().map(|route| self.apps_in(route.group, Timeouts::STATUS));
        let apps = join_all(asks.collect::<Vec<_>>()).await.into_iter().flatten().flatten();
        let in_groups = apps.filter(|app| app.1 == name).map(|app| app.2).max().unwrap_or_default();
        // The catalog is read last, as it has every version before any group does.
        if in_groups < number || in_groups <= self.app(name).await?.versions.newest() {
            return Ok(());
        }
        Err(Code::Conflict.error(format!(
            "groups have version {in_groups} of {name}, and the catalog doesn't: it was put back \
             from an older copy. Run `tidewater lake reseed`"
        )))
    }
}
