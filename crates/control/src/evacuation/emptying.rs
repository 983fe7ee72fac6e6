//! Empties one closed group and retires it.
//!
//! Moves go by the batch, several at a time, so that round trips are paid for once for hundreds of
//! databases, and one batch's catalog writes overlap another's copying.

use crate::Control;
use crate::databases::{Entry, State};
use crate::moves::Mover;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts};
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply, GroupRoute};
use tidewater_model::{Code, DbId, Result};

/// A batch is sealed together, so these also bound how many databases wait, and for how long.
const BATCH: (usize, u64) = (250, 64 << 20);
const BATCHES_AT_ONCE: usize = 12;
/// The databases that get this share of a group's requests go first.
const ACTIVE_SHARE: f32 = 0.95;
/// Targets are chosen afresh for each page.
const PAGE: u32 = 5000;
const HINTS_AT_ONCE: usize = 64;
const RETIRING: Timeouts = Timeouts { answer: Duration::from_secs(30), ..Timeouts::COMMIT };

impl Control {
    /// One pass. If anything is left, the driver runs another.
    pub(crate) async fn empty(&self, source: &GroupRoute) -> Result<()> {
        loop {
            let creating = self.hinted_at(source, "d.state = 'creating'").await?;
            if creating.is_empty() {
                break;
            }
            if let Err(error) = self.finish_creates(creating.iter().collect()).await {
                // The group must stay open for these, but the others needn't wait.
                return self.move_everything(source).await.and(Err(error));
            }
        }
        self.router()
            .call_group(source.group, GroupCall::SetClosed(true), Timeouts::COMMIT)
            .await?;
        self.move_everything(source).await?;
        self.repoint_hints(source).await?;
        let pending = Sql::new("SELECT 1 FROM moves WHERE ? IN (source, target) LIMIT 1");
        if !self.catalog().read(pending.bind(source.group), |_| ()).await?.is_empty() {
            return Err(Code::Unavailable.error("an earlier move to or from it is under way"));
        }
        self.note_rows_changed(source.group).await?;
        self.router().call_group(source.group, GroupCall::Retire, RETIRING).await.map_err(
            |error| error.code.error(format!("it is empty, but the lake must hear so: {error}")),
        )?;
        let retire = Sql::new(
            "UPDATE groups SET state = 'retired' WHERE id = ?1
             AND NOT EXISTS (SELECT 1 FROM databases WHERE home = ?1 AND state != 'deleted')",
        );
        self.catalog().write([retire.bind(source.group)]).await.map(drop)
    }

    /// A database that won't move holds up the end of the pass, but none of the others.
    async fn move_everything(&self, source: &GroupRoute) -> Result<()> {
        let (mut after, mut refusal) = (DbId::default(), None);
        loop {
            let (busiest, page) =
                (self.busiest_in(source, PAGE), self.list_group(source, after, PAGE));
            let (busiest, page, layout) = futures::try_join!(busiest, page, self.layout())?;
            let Some(last) = page.last() else { return refusal.map_or(Ok(()), Err) };
            after = last.db;
            let region = &source.region;
            let regions = match layout.is_open(region) {
                true => std::slice::from_ref(region),
                false => &layout.destinations(region, &layout.regions[region].targets)?,
            };
            let (mut targets, mut dealt) = (self.targets(&layout, regions).await, Vec::new());
            let rates = busiest.iter().map(|it| (it.into(), it.requests_per_second)).collect();
            for movers in active_and_rest(rates, page.iter().map(Mover::from).collect()) {
                let (batches, no_room) = targets.deal(&movers);
                dealt.extend(batches);
                refusal = refusal.or(no_room);
            }
            let moves: Vec<_> = dealt
                .iter()
                .map(|(target, batch)| self.move_batch(source, target, batch))
                .collect();
            let errors = stream::iter(moves).buffer_unordered(BATCHES_AT_ONCE).try_concat().await?;
            let stayed = |code| !matches!(code, Code::NotHome | Code::NotFound);
            refusal = refusal.or(errors.into_iter().find(|error| stayed(error.code)));
        }
    }

    /// The busiest comes first.
    pub(crate) async fn busiest_in(
        &self,
        route: &GroupRoute,
        count: u32,
    ) -> Result<Vec<DatabaseInfo>> {
        let call = GroupCall::Busiest(count);
        match self.router().call_group(route.group, call, Timeouts::COMMIT).await? {
            (GroupReply::Databases(busiest), _) => Ok(busiest),
            _ => unreachable!("Busiest is answered with databases"),
        }
    }

    pub(crate) async fn list_group(
        &self,
        route: &GroupRoute,
        after: DbId,
        limit: u32,
    ) -> Result<Vec<DatabaseInfo>> {
        let call = GroupCall::List { after, limit };
        match self.router().call_group(route.group, call, Timeouts::COMMIT).await? {
            (GroupReply::Databases(page), _) => Ok(page),
            _ => unreachable!("List is answered with databases"),
        }
    }

    async fn hinted_at(&self, route: &GroupRoute, condition: &str) -> Result<Vec<Entry>> {
        let sql = Entry::select(&format!("d.home = ? AND {condition} LIMIT 1000"));
        self.catalog().read(sql.bind(route.group), Entry::read).await
    }

    /// Hints that still point here belong to moves or deletes whose callers died.
    async fn repoint_hints(&self, source: &GroupRoute) -> Result<()> {
        let find = async |entry: &Entry| {
            if entry.state == State::Deleting {
                return self.finish_delete(entry).await.map(|()| Vec::new());
            }
            let (home, info, _) = self.ask_home(entry).await?;
            if home.group() == source.group {
                return Err(Code::Unavailable.error(format!("{} has just arrived", entry.name)));
            }
            Ok(vec![(entry.db, home.group(), info.position.epoch, info.size_bytes)])
        };
        loop {
            let entries = self.hinted_at(source, "true").await?;
            if entries.is_empty() {
                return Ok(());
            }
            let finds: Vec<_> = entries.iter().map(&find).collect();
            let hints = stream::iter(finds).buffer_unordered(HINTS_AT_ONCE).try_concat().await?;
            self.update_hints(source, &hints, None).await?;
        }
    }
}

/// The active ones are in the order of their ids, so that the very busiest don't all go to one target.
fn active_and_rest(busiest: Vec<(Mover, f32)>, mut page: Vec<Mover>) -> [Vec<Mover>; 2] {
    let mut left = ACTIVE_SHARE * busiest.iter().map(|(_, rate)| rate).sum::<f32>();
    let mut active = BTreeMap::new();
    for (mover, rate) in busiest {
        active.extend((left > 0.0).then_some((mover.db, mover)));
        left -= rate;
    }
    page.retain(|mover| !active.contains_key(&mover.db));
    [active.into_values().collect(), page]
}

/// Makes enough batches for each of so many targets to get one. A database too large to share a
/// batch goes alone.
pub(crate) fn batches(movers: &[Mover], targets: usize) -> Vec<Vec<Mover>> {
    let most = BATCH.0.min(movers.len().div_ceil(targets.max(1)));
    let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for &mover in movers {
        bytes += mover.bytes;
        match batches.last_mut() {
            Some(batch) if batch.len() < most && bytes <= BATCH.1 => batch.push(mover),
            _ => {
                batches.push(vec![mover]);
                bytes = mover.bytes;
            }
        }
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_databases_that_get_nearly_all_requests_go_first_whichever_page_they_are_on() {
        let mover = |db| Mover { db: DbId(db), epoch: <_>::default(), bytes: 1 };
        let busiest = [(9000, 70.0), (3, 28.0), (2, 2.0)].map(|(db, rate)| (mover(db), rate));
        let lots = active_and_rest(busiest.into(), (1..=4).map(mover).collect());
        let ids = lots.map(|lot| Vec::from_iter(lot.iter().map(|it| it.db.0)));
        assert_eq!(ids, [vec![3, 9000], vec![1, 2, 4]]);
    }

    #[test]
    fn batches_are_bounded_in_count_and_bytes_and_a_large_database_goes_alone() {
        let sizes = std::iter::repeat_n(1024, BATCH.0 + 5).chain([2 << 30, 1, 1]);
        let mover = |bytes| Mover { db: DbId(2), epoch: <_>::default(), bytes };
        let movers: Vec<_> = sizes.map(mover).collect();
        let counts = |batches: Vec<Vec<_>>| batches.iter().map(Vec::len).collect::<Vec<_>>();
        assert_eq!(counts(batches(&movers, 1)), [BATCH.0, 5, 1, 2]);
        assert_eq!(counts(batches(&movers[..10], 3)), [4, 4, 2]);
    }
}
