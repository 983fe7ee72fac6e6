//! Gives each group that is out of step its turn, and several groups theirs at once.
//!
//! A turn is mostly spent waiting for the lake's commits and the group's elections. It reads and changes
//! only what concerns the group's own databases. So groups that have none in common take their turns
//! together, each with its share of what the survey found. Those that have one go in order.

use super::group::Stopped;
use super::plan::Owed;
use super::{Reseeding, describe};
use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_control::{GROUPS_AT_ONCE, several_at_once};
use tidewater_model::home::{GroupRoute, GroupStatus};
use tidewater_model::{DbId, GroupId, Result};

/// Groups that are stopped together slow each other's comparisons, and their clients wait for those.
/// So no group joins others if they would have more databases than this between them.
const MOST_DATABASES: usize = 4096;

/// A group that is to be reseeded, and its status from before it was stopped.
type Due<'a> = (&'a GroupRoute, GroupStatus);

/// For each group, the databases that its turn may concern.
type Concerns = BTreeMap<GroupId, BTreeSet<DbId>>;

impl Reseeding {
    /// Returns the groups that were out of step, and adds to `troubled` why each was.
    pub(super) async fn reseed_the_troubled(
        &mut self,
        mut queue: VecDeque<&GroupRoute>,
        troubled: &mut Vec<Value>,
    ) -> Result<Vec<GroupId>> {
        let (sizes, mut reseeded) = (self.sizes(), Vec::new());
        while !queue.is_empty() {
            let next = Vec::from_iter(queue.drain(..how_many_fit(&queue, &sizes)));
            let judged = several_at_once(next.iter().map(|it| self.examine(it.group)).collect());
            let (mut due, mut again) = (Vec::new(), Vec::new());
            for (route, (status, is_troubled)) in next.iter().copied().zip(judged.await?) {
                let because =
                    |cause| json!({"id": route.group, "region": route.region, "cause": cause});
                if self.emptied.contains(&route.group) {
                    // It has been reported already.
                } else if is_troubled {
                    troubled.push(describe(route, &status));
                } else if self.lacks_databases(route.group).await? {
                    troubled.push(because("lacks databases, which are rebuilt from the lake"));
                } else if self.serves_a_stale_copy(route.group).await? {
                    let cause =
                        "serves a database that has moved to another group, or been deleted";
                    troubled.push(because(cause));
                } else {
                    // An earlier group's turn may yet show that it is out of step.
                    again.extend((!due.is_empty()).then_some(route));
                    continue;
                }
                reseeded.push(route.group);
                due.push((route, status));
            }
            self.reseed_together(due).await?;
            again.into_iter().rev().for_each(|route| queue.push_front(route));
        }
        Ok(reseeded)
    }

    pub(super) async fn reseed_all(&mut self, mut queue: VecDeque<&GroupRoute>) -> Result<()> {
        let sizes = self.sizes();
        while !queue.is_empty() {
            let next = Vec::from_iter(queue.drain(..how_many_fit(&queue, &sizes)));
            let judged = several_at_once(next.iter().map(|it| self.judge(it.group)).collect());
            let due = next.into_iter().zip(judged.await?).collect();
            self.reseed_together(due).await?;
        }
        Ok(())
    }

    /// How many databases the catalog has in each group.
    fn sizes(&self) -> BTreeMap<GroupId, usize> {
        let mut sizes = BTreeMap::new();
        for listing in self.listings.values().filter(|it| !it.has_ended()) {
            *sizes.entry(listing.home).or_default() += 1;
        }
        sizes
    }

    /// A group's status, and whether that alone shows it to be out of step.
    async fn examine(&self, group: GroupId) -> Result<(GroupStatus, bool)> {
        let status = self.judge(group).await?;
        let is_troubled =
            !self.emptied.contains(&group) && self.is_troubled(group, &status).await?;
        Ok((status, is_troubled))
    }

    async fn reseed_together(&mut self, mut due: Vec<Due<'_>>) -> Result<()> {
        while !due.is_empty() {
            self.plan.owe(Owed::CompareAgain).await?;
            let unretired = due.iter().take_while(|it| !self.retired.contains(&it.0.group));
            let rest = due.split_off(unretired.count());
            if due.is_empty() {
                due = rest;
                self.reseed_retired(due.remove(0)).await?;
            } else {
                due = self.take_turns(due).await?;
                due.extend(rest);
            }
        }
        Ok(())
    }

    /// It can retire then, and its members remove it. So it goes alone, while no other turn asks it.
    async fn reseed_retired(&mut self, (route, status): Due<'_>) -> Result<()> {
        self.reseed_group(route, &status).await?;
        self.wait_for_the_rejoining().await?;
        self.routes.retain(|id, _| self.is_preview || *id != route.group);
        Ok(())
    }

    /// Stops the groups, and reseeds each that has no database in common with an earlier one. Returns
    /// the others. A turn that fails breaks off no other, which would leave that group stopped too.
    async fn take_turns<'a>(&mut self, due: Vec<Due<'a>>) -> Result<Vec<Due<'a>>> {
        let stops = due.iter().map(|(route, status)| self.stop(route, status));
        let stopped = several_at_once(stops.collect()).await?;
        self.between_steps()?;
        let mut concerns = self.concerns(due.iter().map(|it| it.0.group));
        let (mut claimed, mut turns, mut later) = (BTreeSet::new(), Vec::new(), Vec::new());
        for ((route, status), stopped) in due.into_iter().zip(stopped) {
            let mut own = concerns.remove(&route.group).unwrap_or_default();
            own.extend(stopped.held.iter().map(|it| &it.db).chain(&stopped.buffered));
            match claimed.is_disjoint(&own) {
                true => turns.push(self.share(&own).take_turn(route, status, stopped)),
                false => later.push((route, status)),
            }
            claimed.append(&mut own);
        }
        for share in join_all(turns).await {
            self.take_back(share?);
        }
        Ok(later)
    }

    async fn take_turn(
        mut self,
        route: &GroupRoute,
        status: GroupStatus,
        stopped: Stopped,
    ) -> Result<Self> {
        self.reseed_stopped(route, &status, stopped).await.map(|()| self)
    }

    /// What the survey, the catalog or the lake places in each of these groups, or would rebuild there.
    fn concerns(&self, groups: impl Iterator<Item = GroupId>) -> Concerns {
        let mut concerns = Concerns::from_iter(groups.map(|group| (group, BTreeSet::new())));
        let places = (self.owners.iter().map(|(db, owner)| (owner.1, *db)))
            .chain(self.listings.values().map(|it| (it.home, it.db)))
            .chain(self.in_lake.values().map(|it| (it.group, it.db)))
            .chain(self.homeless().map(|it| (self.target_of(it), it.db)))
            .chain(self.recovered.iter().map(|(db, group)| (*group, *db)));
        for (group, db) in places {
            concerns.entry(group).and_modify(|own| _ = own.insert(db));
        }
        concerns
    }

    /// Hands over all that is known of these databases, until [`Self::take_back`].
    fn share(&mut self, own: &BTreeSet<DbId>) -> Self {
        Self {
            history: self.history.clone(),
            is_preview: self.is_preview,
            consent: self.consent.clone(),
            most_counted: self.most_counted,
            was_behind: self.was_behind,
            lake: self.lake.clone(),
            room: self.room.clone(),
            routes: self.routes.clone(),
            strays: self.strays.clone(),
            emptied: self.emptied.clone(),
            retired: self.retired.clone(),
            in_lake: own.iter().filter_map(|db| self.in_lake.remove_entry(db)).collect(),
            listings: own.iter().filter_map(|db| self.listings.remove_entry(db)).collect(),
            owners: own.iter().filter_map(|db| self.owners.remove_entry(db)).collect(),
            recovered: own.iter().filter_map(|db| self.recovered.remove_entry(db)).collect(),
            seen_to: own.iter().filter_map(|db| self.seen_to.take(db)).collect(),
            deleted: own.iter().filter_map(|db| self.deleted.take(db)).collect(),
            unrecovered: self.unrecovered.take(own),
            waiting: Vec::new(),
            rejoining: Vec::new(),
            steps: Mutex::default(),
            // No turn needs these.
            outranked: BTreeMap::new(),
            naming: Default::default(),
            plan: Default::default(),
            merging: Default::default(),
        }
    }

    fn take_back(&mut self, share: Self) {
        self.in_lake.extend(share.in_lake);
        self.listings.extend(share.listings);
        self.owners.extend(share.owners);
        self.recovered.extend(share.recovered);
        self.seen_to.extend(share.seen_to);
        self.deleted.extend(share.deleted);
        self.unrecovered.append(share.unrecovered);
        self.waiting.extend(share.waiting);
        self.rejoining.extend(share.rejoining);
        self.steps.lock().extend(share.steps.into_inner());
    }
}

/// How many of the first groups may be stopped together. That is at least one.
fn how_many_fit(queue: &VecDeque<&GroupRoute>, sizes: &BTreeMap<GroupId, usize>) -> usize {
    let mut databases = 0;
    let fits = |route: &&&GroupRoute| {
        databases += sizes.get(&route.group).unwrap_or(&0);
        databases <= MOST_DATABASES
    };
    queue.iter().take(GROUPS_AT_ONCE).take_while(fits).count().max(1)
}
