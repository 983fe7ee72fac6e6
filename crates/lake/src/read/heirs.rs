//! Reading a shard that has since been split, from the files of its heirs.

use super::plan::{Source, Target};
use crate::manifest::{Head, Heritage, Inherited};
use crate::objects::{Objects, Outcome};
use futures::future::try_join_all;
use tidewater_model::ShardId;

impl Target {
    /// No two heirs have a key in common, so their plans can follow each other in any order.
    pub(super) async fn plan_in_heirs(
        &self,
        objects: &Objects,
        head: &Head,
    ) -> Outcome<Vec<Source>> {
        let only = Some(*self.databases.start()).filter(|db| db == self.databases.end());
        let heirs = self.shard.among(head.shard_count());
        let heirs = Vec::from_iter(heirs.filter(|heir| only.is_none_or(|db| heir.holds(db))));
        let targets = Vec::from_iter(heirs.iter().map(|&shard| Self { shard, ..self.clone() }));
        let plans = targets.iter().map(|target| target.plan_in_shard(objects, head));
        let plans = try_join_all(plans.collect::<Vec<_>>()).await?;

        // What none of them has rewritten is read once for all.
        let is_common = |at: &usize| plans.iter().all(|plan| plan.get(*at) == plans[0].get(*at));
        let common = (0..plans[0].len()).take_while(is_common).count();
        let mut sources = Vec::new();
        for (place, (heir, plan)) in heirs.into_iter().zip(plans).enumerate() {
            let own = plan.into_iter().enumerate().skip(if place == 0 { 0 } else { common });
            sources.extend(own.map(|(at, source)| source.named_by(heir, at < common)));
        }
        Ok(sources)
    }
}

impl Source {
    fn named_by(mut self, heir: ShardId, is_common: bool) -> Self {
        let place = Inherited { folder: heir.number, heirs: 1 };
        self.files.iter_mut().for_each(|file| file.id.pass_on(place));
        Self { heir: (!is_common).then_some(heir), ..self }
    }
}
