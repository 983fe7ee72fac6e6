//! The course of one run: set-up, storm, recovery, and the last checks.

use crate::choices::{ms, pick};
use crate::clients::Client;
use crate::coverage::reached;
use crate::faults::{self, Fault};
use crate::operator::{self, FAR_GROUP, insist, start_task, tell};
use crate::plan::Story;
use crate::sim::Sim;
use crate::waits::{lake_catches_up, lake_has_every_write, until, within};
use crate::world::{LONGEST_DELAY, World};
use futures::future::join_all;
use std::time::Duration;
use tidewater_model::home::{GroupCall, GroupReply, NodeCall};
use tidewater_model::mend::{Mend, Mended};
use tidewater_model::{DbId, GroupId, NodeId, Version};

const RECOVERY_TIME: Duration = ms(90_000);
/// P8.
const LAG: Duration = ms(30_000);

pub async fn run(sim: &Sim, erases: bool) {
    recovers(sim, "a healthy cluster could not be set up", set_up(sim)).await;
    let storms = sim.world().plan.storms;
    for number in 0..storms {
        if number > 0 {
            sim.with(pick_new_victim);
        }
        weather_a_storm(sim).await;
    }
    if sim.with(|world| world.plan.story == Story::Storm) && erases {
        sim.with(pick_new_victim);
        crate::erasures::erase_during(sim, weather_a_storm(sim)).await;
    }
    sim.with(|world| world.history.check_against(&world.store.ledger));
    sim.with(|world| crate::listeners::check(&world.heard, &world.store.ledger));
    crate::endings::end(sim).await;
}

async fn weather_a_storm(sim: &Sim) {
    storm(sim).await;
    recovers(sim, "the groups did not regain their members", recover_groups(sim)).await;
    let tasks = until(sim, |world| world.directory.tasks == 0);
    recovers(sim, "the operator's work did not finish", tasks).await;
    recovers(sim, "a database does not serve", use_every_database(sim)).await;
    let answered = until(sim, |world| world.unanswered_calls() == 0);
    recovers(sim, "a call was never answered", answered).await;
    recovers(sim, "a member can't lead", read_from_other_members(sim)).await;
    within(sim, LAG, "P8: the lake did not catch up in 30 s", lake_catches_up(sim)).await;
    recovers(sim, "a group lacks a queue for some shard", queues_split(sim)).await;
    // A client may have gone on repeating a write from the storm until just now.
    let shipped = until(sim, |world| lake_has_every_write(world));
    within(sim, LAG, "P8: the lake did not catch up in 30 s", shipped).await;
}

/// A cluster that has recovered must survive the loss of another disk, though it has no more spares.
fn pick_new_victim(world: &mut World) {
    reached("story: a second storm");
    let edges = world.live_edges();
    world.plan.victim = pick(&mut world.rng, &edges);
    world.plan.faults.retain(|&fault| fault != Fault::DestroyedNode);
}

pub async fn recovers(sim: &Sim, failure: &str, work: impl Future<Output = ()>) {
    within(sim, RECOVERY_TIME, &format!("recovery: {failure}"), work).await;
}

pub fn groups(sim: &Sim) -> Vec<GroupId> {
    sim.world().directory.groups.keys().copied().collect()
}

pub async fn set_up(sim: &Sim) {
    let plan = sim.world().plan.clone();
    reached(format!("story: {:?}", plan.story));
    sim.with(|world| {
        world.history.published = Version(1);
        plan.edges().into_iter().chain(plan.lakes.clone()).for_each(|node| world.start(node));
    });
    let far = (plan.regions.len() > 1).then_some(FAR_GROUP);
    let first = [GroupId(2), GroupId(3)].into_iter().chain(far);
    join_all(first.map(|group| operator::found(sim, group))).await;
    let homes = (0..plan.databases).map(|number| match plan.story {
        Story::Evacuation if number != 1 => FAR_GROUP,
        _ => sim.pick(&groups(sim)),
    });
    join_all(homes.map(|group| operator::create(sim, group))).await;
}

async fn storm(sim: &Sim) {
    let plan = sim.world().plan.clone();
    sim.world().is_stormy = true;
    sim.spawn(faults::inject);
    for _ in 0..plan.clients {
        sim.spawn(async |sim| Client::new(&sim).work().await);
    }
    if sim.chance(0.6) {
        sim.spawn(crate::listeners::listen);
    }
    if sim.chance(0.4) {
        sim.spawn(operator::reshard);
    }
    if sim.chance(0.4) {
        start_task(sim, crate::updates::finalize);
    }
    let lasts = plan.storm_time * plan.slowness;
    match plan.story {
        Story::Outage => _ = sim.world().inflict(Fault::StoreOutage, lasts * 2),
        Story::Storm => sim.spawn(operator::operate),
        Story::Evacuation => {
            sim.spawn(operator::operate);
            start_task(sim, async |sim| {
                sim.sleep(ms(1500)).await;
                operator::evacuate(sim).await;
            });
        }
    }
    sim.sleep(lasts).await;
    sim.world().back_up_edges();
    if plan.story == Story::Outage {
        for node in plan.edges() {
            let status = sim.node_call(node, NodeCall::Status).await.expect("P9: edges go on");
            let (used, cap) = (status.buffer_bytes, status.buffer_cap_bytes);
            // A follower hears of each group's writes after they were admitted.
            assert!(
                used <= cap * (1 + status.groups.len() as u64),
                "P9: {used} bytes are buffered"
            );
        }
    }
    sim.world().end_storm();
    if plan.message_faults > 0.0 || plan.faults.contains(&Fault::EchoedMoves) {
        // A doubled message may be late twice over.
        sim.sleep_until(sim.now() + LONGEST_DELAY * 2).await;
    }
}

/// Declares a destroyed node dead and replaces it, as an operator would.
pub async fn recover_groups(sim: &Sim) {
    declare_victim_dead(sim);
    join_all(groups(sim).into_iter().map(|group| recover_group(sim, group))).await;
}

/// Like the catalog's driver it keeps declaring, since a node may crash before it has synced what it was told.
pub fn declare_victim_dead(sim: &Sim) {
    let (victim, edges) = sim.with(|world| (world.plan.victim, world.live_edges()));
    if !edges.contains(&victim) {
        for node in edges {
            sim.spawn(async move |sim| {
                loop {
                    tell(&sim, node, NodeCall::DeclareDead(vec![victim])).await;
                    sim.sleep(ms(2000)).await;
                }
            });
        }
    }
}

pub async fn recover_group(sim: &Sim, group: GroupId) {
    while let Some(GroupReply::Status(status)) = insist(sim, group, GroupCall::Status).await {
        let edges = sim.world().live_edges();
        let is_doomed = group == FAR_GROUP && sim.world().plan.story == Story::Evacuation;
        if is_doomed {
            return;
        } else if status.closed {
            insist(sim, group, GroupCall::SetClosed(false)).await;
        } else if status.members.iter().any(|node| !edges.contains(node)) {
            reached("operator: dead member replaced");
            let members = sim.with(|world| world.some_members(group));
            insist(sim, group, GroupCall::SetMembers(members, None)).await;
        } else if status.members.iter().all(|node| status.healthy.contains(node)) {
            return;
        }
        tracing::debug!("group {group} is recovering: {status:?}");
        sim.sleep(ms(300)).await;
    }
}

async fn queues_split(sim: &Sim) {
    for group in groups(sim) {
        while let Some(GroupReply::Mended(Mended::Shards(queues))) =
            insist(sim, group, GroupCall::Mend(Mend::Shards)).await
            && sim.with(|world| world.store.head().is_some_and(|it| it.shard_count() != queues))
        {
            sim.sleep(ms(300)).await;
        }
    }
}

fn databases(sim: &Sim) -> Vec<DbId> {
    sim.world().directory.databases.keys().copied().collect()
}

pub async fn use_every_database(sim: &Sim) {
    let use_one = async |db| {
        let mut client = Client::new(sim);
        if sim.world().history.deleted.contains_key(&db) {
            while !sim.world().is_lost(db)
                && !operator::is_not_found(&client.call_home(db, &GroupCall::Describe(db)).await)
            {
                sim.sleep(ms(200)).await;
            }
        } else {
            while !client.write(db).await {
                sim.sleep(ms(200)).await;
            }
        }
    };
    join_all(databases(sim).into_iter().map(use_one)).await;
}

/// Gives a group these members, and waits until the first leads.
pub async fn lead_from(sim: &Sim, group: GroupId, members: Vec<NodeId>) {
    let heir = members[0];
    insist(sim, group, GroupCall::SetMembers(members, None)).await;
    while sim.node_call(heir, NodeCall::Status).await.is_none_or(|it| !it.leading.contains(&group))
    {
        sim.sleep(ms(200)).await;
    }
}

/// Followers run no SQL, so their pages are seen only once they lead. The victim goes first.
async fn read_from_other_members(sim: &Sim) {
    let victim = sim.world().plan.victim;
    let rotate = async |group| {
        let Some(GroupReply::Status(status)) = insist(sim, group, GroupCall::Status).await else {
            return;
        };
        let mut members = status.members;
        let heir = if members.contains(&victim) { victim } else { sim.pick(&members) };
        members.sort_by_key(|&node| node != heir);
        lead_from(sim, group, members).await;
    };
    join_all(groups(sim).into_iter().map(|group| recover_group(sim, group))).await;
    join_all(groups(sim).into_iter().map(rotate)).await;
    let read = async |db| {
        let mut client = Client::new(sim);
        while !sim.world().history.deleted.contains_key(&db) && !client.read(db).await {
            sim.sleep(ms(200)).await;
        }
    };
    join_all(databases(sim).into_iter().map(read)).await;
}
