//! Finds the releases that some of a group's databases are kept from.
//!
//! No record tells such a database from an idle one, which would upgrade before it answered.

use crate::replica::Replica;
use tidewater_model::shipping::GroupNews;
use tidewater_model::updates::Since;
use tidewater_model::{DbId, Version};

pub fn news(replica: &Replica) -> impl Iterator<Item = GroupNews> {
    let Replica { state, census, .. } = replica;
    state.versions.apps.iter().filter_map(|(&id, app)| {
        let rollout = app.rollout();
        let is_staged = rollout.is_some_and(|it| it.is_staged());
        let is_paused = !is_staged && rollout.is_some_and(|it| it.halt.is_some());
        let mut failed = census.failed_upgrades.range((id, DbId(0))..=(id, DbId(u64::MAX)));
        let released = Version(app.newest().0 - u32::from(is_staged));
        let (oldest, _) = census.by_version.range((id, Version(1))..).next()?;
        let holds_back = (is_paused || failed.next().is_some()) && *oldest < (id, released);
        holds_back.then(|| GroupNews::HeldBack(Since::always((id, released))))
    })
}
