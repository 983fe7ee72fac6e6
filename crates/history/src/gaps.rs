//! Finds out whether the lake lacks records that a group has let go of, by their databases' positions.
//!
//! That comes before the lake takes anything from a group of 0.2.0, and so before any later time is
//! complete. It is also when the copies that 0.2.0 left unfinished are hidden from analysts.

use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_control::Control;
use tidewater_lake::{FindGap, Lake};
use tidewater_model::home::GroupRoute;
use tidewater_model::shipping::GroupNews;
use tidewater_model::{Code, GroupId, Lsn, Result};

const ASKED_TOGETHER: usize = 10_000;

pub fn gap_finder(control: Control) -> FindGap {
    Arc::new(move |lake, group| {
        let control = control.clone();
        Box::pin(async move {
            let has_a_gap = has_a_gap(&control, &lake, group).await?;
            if !has_a_gap && group != GroupId::CATALOG {
                hide_unfinished_copies(&control, &lake, group).await?;
            }
            Ok(has_a_gap)
        })
    })
}

/// The driver may be deleting one, so the buffer is read after the holdings. A group that has neither
/// a hidden database nor a delete to ship does without the catalog.
async fn hide_unfinished_copies(control: &Control, lake: &Lake, group: GroupId) -> Result<()> {
    let route = GroupRoute { group, region: String::new(), members: Vec::new() };
    let hidden = control.holdings(&route).await?.into_iter().filter(|it| it.is_hidden);
    let mut suspects = Vec::from_iter(hidden.map(|it| it.db));
    let buffered = Vec::from_iter(control.buffered(group).await?.firsts.into_keys());
    for page in buffered.chunks(ASKED_TOGETHER) {
        suspects.extend(control.deleted_in(group, page).await?);
    }
    for page in suspects.chunks(ASKED_TOGETHER) {
        for db in control.give_up_earlier_copies(page).await? {
            lake.tell(&[group], GroupNews::GivenUp(db)).await?;
            let head = lake.head().await?;
            if head.given_up_by(head.snapshot).all(|it| it != db) {
                return Err(Code::Unavailable.error("the lake has not named its cluster yet"));
            }
        }
    }
    Ok(())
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
