//! Chooses the groups that databases move to: reachable, with room, and the emptiest first.

use crate::Control;
use crate::evacuation::emptying::batches;
use crate::layout::Layout;
use crate::moves::Mover;
use bytesize::ByteSize;
use rand::seq::SliceRandom;
use std::collections::{BTreeSet, VecDeque};
use tidewater_model::home::GroupRoute;
use tidewater_model::{Code, Error, Result};

/// What a move must leave free on each of its target's disks.
const HEADROOM: ByteSize = ByteSize::mib(256);
/// What a database weighs beyond its bytes, so that empty ones spread too.
const DATABASE_WEIGHT: u64 = 256 << 10;

/// The open groups of some regions that answered.
#[derive(Debug)]
pub struct Targets {
    regions: String,
    groups: Vec<Target>,
    /// Why a jurisdiction keeps one of the regions from taking any database.
    barred: Option<Error>,
}

#[derive(Debug)]
struct Target {
    route: GroupRoute,
    weight: u64,
    room: u64,
}

impl Targets {
    pub fn count(&self) -> usize {
        self.groups.len()
    }

    /// Gives each batch of movers a group. Those that fit none are left out, with the first reason.
    pub(crate) fn deal(
        &mut self,
        movers: &[Mover],
    ) -> (Vec<(GroupRoute, Vec<Mover>)>, Option<Error>) {
        let (mut dealt, mut refusal) = (Vec::new(), None);
        let mut waiting = VecDeque::from(batches(movers, self.count()));
        while let Some(mut batch) = waiting.pop_front() {
            match self.take(batch.len(), batch.iter().map(|it| it.bytes).sum()) {
                Ok(target) => dealt.push((target, batch)),
                Err(_) if batch.len() > 1 => {
                    waiting.extend([batch.split_off(batch.len() / 2), batch])
                }
                Err(error) => refusal = refusal.or(Some(error)),
            }
        }
        (dealt, refusal)
    }

    /// Picks a group for so many databases of so many bytes in all, and counts them against it.
    pub fn take(&mut self, count: usize, bytes: u64) -> Result<GroupRoute> {
        let regions = &self.regions;
        let Some(most_room) = self.groups.iter().map(|target| target.room).max() else {
            self.barred.clone().map_or(Ok(()), Err)?;
            return Err(Code::Unavailable.error(format!(
                "{regions} is unreachable, as none of its groups answers: \
                 try again later, or choose another region"
            )));
        };
        let fits = self.groups.iter_mut().filter(|target| target.room > bytes);
        let target = fits.min_by_key(|target| target.weight).ok_or_else(|| {
            Code::BufferFull.error(format!(
                "{regions} is full, with room for {} where {} is needed: \
                 add nodes there, or choose another region",
                ByteSize(most_room),
                ByteSize(bytes)
            ))
        })?;
        target.weight += bytes + count as u64 * DATABASE_WEIGHT;
        target.room -= bytes;
        Ok(target.route.clone())
    }
}

impl Control {
    pub(crate) async fn targets(&self, layout: &Layout, regions: &[String]) -> Targets {
        let routes: Vec<_> =
            regions.iter().flat_map(|region| layout.receiving_groups(region)).collect();
        let nodes: BTreeSet<_> = routes.iter().flat_map(|route| route.members.clone()).collect();
        let ids = routes.iter().map(|route| route.group).collect();
        let survey = self.survey(nodes.into_iter().collect(), ids).await;
        let target = |route: &GroupRoute| {
            let status = &survey.groups.get(&route.group)?.status;
            let disks = route.members.iter().filter_map(|member| survey.nodes.get(member));
            let room = disks.map(|node| node.disk_free_bytes).min()?.saturating_sub(HEADROOM.0);
            let weight = status.size_bytes + status.databases * DATABASE_WEIGHT;
            Some(Target { route: route.clone(), weight, room })
        };
        let mut groups: Vec<_> = routes.into_iter().filter_map(target).collect();
        // Several sources choose at once, and must not all break ties the same way.
        groups.shuffle(&mut rand::rng());
        let barred = regions.iter().find_map(|region| layout.check_receives(region).err());
        Targets { regions: format!("region {}", regions.join(" or ")), groups, barred }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{DbId, GroupId};

    #[test]
    fn a_database_that_fits_no_group_holds_up_no_other() {
        let route = GroupRoute { group: GroupId(2), region: "oslo".into(), members: vec![] };
        let groups = vec![Target { route, weight: 0, room: 1000 }];
        let mut targets = Targets { regions: "region oslo".into(), groups, barred: None };
        let mover = |(db, bytes)| Mover { db: DbId(db), epoch: <_>::default(), bytes };
        let (dealt, refusal) =
            targets.deal(&[(1, 2 << 30), (2, 10), (3, 5000), (4, 10)].map(mover));
        let moved: BTreeSet<_> = dealt.iter().flat_map(|it| &it.1).map(|it| it.db.0).collect();
        assert_eq!(moved, [2, 4].into());
        assert_eq!(refusal.unwrap().code, Code::BufferFull);
    }

    #[test]
    fn batches_go_to_the_emptiest_group_with_room_until_all_are_full() {
        let target = |id, weight, room| {
            let route = GroupRoute { group: GroupId(id), region: "oslo".into(), members: vec![] };
            Target { route, weight, room }
        };
        let groups = vec![target(2, 500, 250), target(3, 0, 150)];
        let mut targets = Targets { regions: "region oslo".into(), groups, barred: None };
        let taken: Vec<_> = (0..3).map(|_| targets.take(0, 100).unwrap().group.0).collect();
        assert_eq!(taken, [3, 2, 2]);
        assert!(targets.take(0, 100).unwrap_err().message.starts_with("region oslo is full"));
        targets.groups.clear();
        assert_eq!(targets.take(0, 1).unwrap_err().code, Code::Unavailable);
    }
}
