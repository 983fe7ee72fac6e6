//! Endings in which a group's log gets two histories, and members come back from either.
//!
//! The history that must last has acknowledged writes of its own. Whatever image a member is then
//! given, the group must keep those, show none of the other's, and have every member in step.

use crate::choices::{ms, pick};
use crate::clients::Client;
use crate::coverage::reached;
use crate::endings::{home_of, stops, write_row};
use crate::operator::{insist, tell};
use crate::script::{groups, lead_from, recover_group};
use crate::sim::Sim;
use crate::waits::within;
use crate::world::{OUTSIDE, World};
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute, NodeCall};
use tidewater_model::mend::{Mend, Rejoin};
use tidewater_model::sql::{Output, SqlRequest, Statement};
use tidewater_model::{DbId, GroupId, NodeId, Timestamp, Value};
use tidewater_replication::{Disk, SimDisk};

const REJOIN_TIME: Duration = ms(120_000);

type Images = Vec<(NodeId, SimDisk)>;

struct Story<'a> {
    sim: &'a Sim,
    db: DbId,
    group: GroupId,
    /// The rows that were acknowledged in the history that lasts, and those sent to the other.
    kept: BTreeSet<i64>,
    lost: BTreeSet<i64>,
    /// How many of each edge's backups are from before the lost history first began again, if it did.
    undisputed: Option<BTreeMap<NodeId, usize>>,
    /// The edges whose disks are of the history that lasts, with how often each had set the group aside.
    owners: BTreeMap<NodeId, usize>,
}

impl World {
    fn images(&self) -> Images {
        self.live_edges().into_iter().map(|node| (node, self.edges[&node].disk.copy())).collect()
    }

    pub fn back_up_edges(&mut self) {
        self.images().into_iter().for_each(|(node, image)| self.edge(node).backups.push(image));
    }

    fn put_in(&mut self, images: Images) {
        for (node, image) in images {
            self.kill(node);
            // An image may be from a time when its disk was full, or about to fail.
            image.set_capacity(None);
            image.mend();
            self.edge(node).disk = image;
        }
    }

    fn times_set_aside(&self, group: GroupId) -> BTreeMap<NodeId, usize> {
        let count = |node| {
            let names = self.edges[&node].disk.list("parted").unwrap_or_default();
            (node, names.iter().filter(|name| name.starts_with(&format!("{group}-"))).count())
        };
        self.live_edges().into_iter().map(count).collect()
    }

    fn set_edges_clocks(&mut self, error_ms: i64) {
        self.live_edges().into_iter().for_each(|node| self.machine(node).clock_error_ms = error_ms);
    }

    /// The end of one of the storm's faults must not start them meanwhile.
    fn switch_lakes(&mut self, on: bool) {
        for lake in self.plan.lakes.clone() {
            self.machine(lake).is_destroyed = !on;
            if on { self.start(lake) } else { self.kill(lake) }
        }
    }
}

/// Every edge goes back to before a time of which the lake knows nothing. With `reseeds`, the
/// catalog has heard of the writes since, so the group stops until it is reseeded.
pub async fn return_from_a_lost_history(sim: &Sim, db: DbId, reseeds: bool) {
    let mut story = Story::new(sim, db);
    sim.world().switch_lakes(false);
    sim.sleep(ms(1000)).await;
    let images = sim.world().images();
    // A mark from the future lies in no gap, so it would stop no group.
    if !reseeds && sim.chance(0.5) {
        reached("ending: a lost history under fast clocks");
        story.note_new_beginning();
        story.restart_with_clocks(sim.with(|world| world.images()), 3_600_000).await;
    }
    let mark = story.live_a_lost_history().await;
    story.restart_with_clocks(images, 0).await;
    if reseeds {
        story.reseed(mark).await;
    }
    sim.world().switch_lakes(true);
    story.write().await;
    for _ in 0..3 {
        story.put_back_any_image().await;
    }
}

/// Every edge starts on an old image or an empty disk, and the group stops. The newest disks then
/// come back one at a time.
pub async fn return_to_the_newest(sim: &Sim, db: DbId, is_emptied: bool) {
    let mut story = Story::new(sim, db);
    let members = story.members().await;
    let mut old = sim.world().images();
    old.iter_mut().filter(|_| is_emptied).for_each(|(_, disk)| *disk = SimDisk::default());
    story.write().await;
    crate::waits::lake_catches_up(sim).await;
    sim.sleep(ms(3000)).await;
    let mut newest = sim.world().images();
    newest.shuffle(&mut sim.world().rng);
    story.restart_on(old).await;
    let group = story.group;
    for &node in members.iter().filter(|_| is_emptied) {
        let route = GroupRoute { group, region: String::new(), members: members.clone() };
        tell(sim, node, NodeCall::FoundGroup(route)).await;
    }
    stops(sim, group).await;
    for image in newest {
        story.restart_on(vec![image]).await;
        match is_emptied {
            true => sim.sleep(ms(sim.pick(&[10, 1000, 4000]))).await,
            // The groups that were idle have gone on, and must not lose every disk at once.
            false => story.recover_groups().await,
        }
    }
    story.check().await;
}

/// Every edge starts on an old image while the lake is away, so the groups only wait. The newest
/// disks then come back one at a time, and one member's lacks the last write.
pub async fn return_to_copies_that_wait(sim: &Sim, db: DbId) {
    let mut story = Story::new(sim, db);
    let absent = sim.pick(&story.members().await);
    sim.world().switch_lakes(false);
    sim.sleep(ms(1000)).await;
    let old = sim.world().images();
    sim.world().kill(absent);
    story.write().await;
    let mut newest = sim.world().images();
    newest.shuffle(&mut sim.world().rng);
    story.restart_on(old).await;
    for image in newest {
        sim.sleep(ms(sim.pick(&[10, 3000, 8000]))).await;
        sim.world().kill(image.0);
        sim.sleep(ms(sim.pick(&[10, 8000]))).await;
        story.restart_on(vec![image]).await;
    }
    sim.sleep(ms(3000)).await;
    sim.world().switch_lakes(true);
    story.check().await;
}

/// No disk is put back. One member misses a write during an outage of the lake, and after a restart
/// of all it misses a long run of elections, of which nobody vouches for any.
pub async fn elect_often_in_an_outage(sim: &Sim, db: DbId) {
    let mut story = Story::new(sim, db);
    story.recover_groups().await;
    let mut members = story.members().await;
    members.shuffle(&mut sim.world().rng);
    let (laggard, link) = (members[0], [(members[1], members[2]), (members[2], members[1])]);
    sim.world().switch_lakes(false);
    sim.world().kill(laggard);
    story.write().await;
    story.restart_on(sim.with(|world| world.images())).await;
    story.owners = sim.with(|world| world.times_set_aside(story.group));
    // The two take the laggard's floor, and it hears nothing from a leader.
    sim.world().cuts.extend(link);
    sim.sleep(ms(3000)).await;
    sim.world().kill(laggard);
    for _ in 0..sim.pick(&[5, 20, 70]) {
        sim.world().cuts.extend(link);
        sim.sleep(ms(1200)).await;
        sim.world().cuts.retain(|cut| !link.contains(cut));
        sim.sleep(ms(1500)).await;
    }
    sim.world().start(laggard);
    sim.sleep(ms(3000)).await;
    story.check_owners();
    sim.world().switch_lakes(true);
    story.check().await;
}

impl<'a> Story<'a> {
    fn new(sim: &'a Sim, db: DbId) -> Self {
        let (kept, lost, undisputed, owners) = Default::default();
        Self { sim, db, group: home_of(sim, db), kept, lost, undisputed, owners }
    }

    async fn members(&self) -> Vec<NodeId> {
        match insist(self.sim, self.group, GroupCall::Status).await {
            Some(GroupReply::Status(status)) => status.members,
            other => panic!("recovery: a group's status is {other:?}"),
        }
    }

    async fn restart_on(&self, images: Images) {
        let nodes: Vec<_> = images.iter().map(|it| it.0).collect();
        tracing::info!("nodes {nodes:?} start on other disks");
        self.sim.world().put_in(images);
        // Nothing that the last disks said may still be on its way.
        self.sim.sleep(ms(500)).await;
        nodes.into_iter().for_each(|node| self.sim.world().start(node));
    }

    async fn restart_with_clocks(&self, images: Images, error_ms: i64) {
        self.sim.world().set_edges_clocks(error_ms);
        self.restart_on(images).await;
    }

    fn note_new_beginning(&mut self) {
        let backups = self
            .sim
            .with(|world| world.edges.iter().map(|(node, it)| (*node, it.backups.len())).collect());
        self.undisputed.get_or_insert(backups);
    }

    /// Restarts, changes of members and writes, with images along the way. Returns a write's time.
    async fn live_a_lost_history(&mut self) -> Timestamp {
        let (sim, group) = (self.sim, self.group);
        for _ in 0..sim.pick(&[0, 1, 3, 6]) {
            if sim.chance(0.3) {
                self.note_new_beginning();
                self.restart_on(sim.with(|world| world.images())).await;
            } else {
                self.members().await;
                self.vouch().await;
                lead_from(sim, group, sim.with(|world| world.some_members(group))).await;
            }
            sim.world().back_up_edges();
        }
        for _ in 0..sim.pick(&[1, 10]) {
            loop {
                self.vouch().await;
                let (row, is_acknowledged) = write_row(sim, self.db).await;
                self.lost.insert(row);
                if is_acknowledged {
                    break;
                }
            }
        }
        sim.sleep(ms(sim.pick(&[10, 5000]))).await;
        sim.world().back_up_edges();
        loop {
            if let Some(GroupReply::Status(status)) = insist(sim, group, GroupCall::Status).await
                && let Some(sender) = status.sender
            {
                return sender.mark;
            }
        }
    }

    async fn vouch(&self) {
        for node in self.sim.with(|world| world.live_edges()) {
            tell(self.sim, node, NodeCall::Vouch(None)).await;
        }
    }

    /// The lake has nothing that the group lacks, so a reseed only stops it and lets it rejoin.
    async fn reseed(&self, lost_mark: Timestamp) {
        let (sim, group) = (self.sim, self.group);
        for node in sim.with(|world| world.live_edges()) {
            tell(sim, node, NodeCall::Marks(vec![(group, lost_mark)])).await;
        }
        stops(sim, group).await;
        insist(sim, group, GroupCall::Mend(Mend::Halt)).await;
        let rejoin = sim.with(|world| Rejoin {
            heard: Default::default(),
            time: world.wall_clock(OUTSIDE),
            kept: world.directory.databases.keys().map(|db| (*db, Timestamp(0))).collect(),
            stubs: Vec::new(),
        });
        insist(sim, group, GroupCall::Mend(Mend::Rejoin(rejoin))).await;
    }

    async fn write(&mut self) {
        loop {
            if let (row, true) = write_row(self.sim, self.db).await {
                self.kept.insert(row);
                return;
            }
        }
    }

    async fn put_back_any_image(&mut self) {
        let sim = self.sim;
        let all_restart = sim.chance(0.3);
        let mut images = if all_restart { sim.world().images() } else { Vec::new() };
        let (node, place) = sim.with(|world| {
            let edges = world.live_edges();
            let node = pick(&mut world.rng, &edges);
            let all = Vec::from_iter(0..world.edges[&node].backups.len());
            let among = pick(&mut world.rng, &[&all[all.len() - 1..], &all[..]]);
            (node, pick(&mut world.rng, among))
        });
        let image = sim.world().edges[&node].backups[place].copy();
        images.retain(|it| it.0 != node);
        images.push((node, image));
        reached("ending: a member put back from any image");
        self.owners = sim.with(|world| world.times_set_aside(self.group));
        self.owners.remove(&node);
        self.restart_on(images).await;
        // It may be in the middle of giving up its log.
        for _ in 0..sim.pick(&[0, 0, 1, 3]) {
            sim.sleep(ms(sim.pick(&[2, 20, 200]))).await;
            sim.with(|world| {
                world.cut_power(node);
                world.start(node);
            });
        }
        // Any other image must rejoin with no operator.
        if all_restart && self.undisputed.as_ref().is_some_and(|it| place >= it[&node]) {
            self.empty_if_disputed(node).await;
        }
        self.check().await;
    }

    /// The lake never heard of the lost history, so if no member serves, only an operator can place it.
    /// Each dispute must then be with this node, and be reported on both sides.
    async fn empty_if_disputed(&self, node: NodeId) {
        self.sim.sleep(ms(10_000)).await;
        let mut disputes = BTreeSet::new();
        for edge in self.sim.with(|world| world.live_edges()) {
            for it in self.sim.node_call(edge, NodeCall::Status).await.unwrap_or_default().disputes
            {
                disputes.extend(it.rivals.iter().map(|rival| (it.group, edge, *rival)));
            }
        }
        for &(group, edge, rival) in &disputes {
            assert!(
                [edge, rival].contains(&node),
                "one history: {edge} and {rival} dispute their own"
            );
            assert!(
                disputes.contains(&(group, rival, edge)),
                "one history: {rival} hides a dispute"
            );
        }
        if !disputes.is_empty() {
            self.check_owners();
            reached("ending: an operator settled a dispute");
            self.restart_on(vec![(node, SimDisk::default())]).await;
        }
    }

    /// Whatever else returns, no member may give up the history that has the acknowledged writes.
    fn check_owners(&self) {
        let now = self.sim.with(|world| world.times_set_aside(self.group));
        for (node, before) in &self.owners {
            assert!(now[node] <= *before, "one history: node {node} gave up the log that lasts");
        }
    }

    async fn check(&mut self) {
        let (sim, group) = (self.sim, self.group);
        let failure = "one history: a member that was put back never rejoined";
        within(sim, REJOIN_TIME, failure, async {
            self.write().await;
            self.recover_groups().await;
            self.check_owners();
            let mut members = self.members().await;
            for _ in 0..members.len() {
                members.rotate_left(1);
                lead_from(sim, group, members.clone()).await;
                let rows = self.read().await;
                assert!(rows.is_superset(&self.kept), "one history: a put-back lost a write");
                assert!(rows.is_disjoint(&self.lost), "one history: a lost write is back");
            }
        })
        .await;
    }

    async fn recover_groups(&self) {
        for group in groups(self.sim) {
            recover_group(self.sim, group).await;
        }
    }

    async fn read(&self) -> BTreeSet<i64> {
        let request = SqlRequest::single(Statement::new("SELECT id FROM items", Vec::new()));
        let call = GroupCall::Sql { db: self.db, request, witness: None };
        loop {
            if let Some(Ok(GroupReply::Sql(reply))) =
                Client::new(self.sim).call_group(self.group, &call).await
                && let Some(Ok(Output::Execute(rows))) = reply.results.last()
            {
                let id = |row: Vec<Value>| match row[0] {
                    Value::Integer(id) => id,
                    ref other => panic!("P3: a row has the id {other:?}"),
                };
                return rows.to_vecs().into_iter().map(id).collect();
            }
            self.sim.sleep(ms(200)).await;
        }
    }
}
