//! Finds out whether the lake lacks records that a group has let go of, by their databases' positions.

use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_control::Control;
use tidewater_lake::{FindGap, Lake};
use tidewater_model::home::GroupRoute;
use tidewater_model::{GroupId, Lsn, Result};

const ASKED_TOGETHER: usize = 10_000;

pub fn gap_finder(control: Control) -> FindGap {
    Arc::new(move |lake, group| {
        let control = control.clone();
        Box::pin(async move { has_a_gap(&control, &lake, group).await })
    })
}

/// A record goes from the log to the buffer to the lake, so those are read in that order.
pub(crate) async fn has_a_gap(control: &Control, lake: &Lake, group: GroupId) -> Result<bool> {
    let route = GroupRoute { group, region: String::new(), members: Vec::new() };
    let held = control.holdings(&route).await?;
    let mut let_go: BTreeMap<_, _> = held.iter().map(|it| (it.db, it.position.lsn)).collect();
    let firsts = control.buffered(group).await?.firsts;
    let_go.extend(firsts.iter().map(|(db, first)| (*db, Lsn(first.0.saturating_sub(1)))));
    let in_lake = lake.databases(|it| it.group == group || let_go.contains_key(&it.db)).await?;
    let last_in_lake = |db| in_lake.get(db).map_or(Lsn(0), |it| it.position().lsn);
    if let_go.iter().any(|(db, lsn)| last_in_lake(db) < *lsn) {
        return Ok(true);
    }
    let unheld = in_lake.values().filter(|it| !it.is_deleted() && !let_go.contains_key(&it.db));
    for page in Vec::from_iter(unheld.map(|it| it.db)).chunks(ASKED_TOGETHER) {
        if !control.deleted_in(group, page).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}
