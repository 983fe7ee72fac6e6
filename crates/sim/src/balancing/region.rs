//! A region of machines that differ, in which calls are flows and not single requests.
//!
//! Each edge has the real [`Relief`], and the region the real [`Balancer`]. A handover takes one window, and
//! peers hear of each other one window late.

use crate::coverage::reached;
use rand::Rng;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_control::placing::{
    Balancer, GroupEntry, GroupState, Layout, LeaderReport, Survey, choose,
};
use tidewater_model::fitness::EdgeFitness;
use tidewater_model::home::{DatabaseInfo, GroupRoute, GroupStatus, NodeStatus};
use tidewater_model::updates::{Since, Spoken};
use tidewater_model::{DbId, GroupId, NodeId};
use tidewater_replication::relief::{Answers, Cores, Relief, Seat, Vitals, WINDOW, Window};

const REGION: &str = "uneven";
/// What a sound machine's core serves in a second as a leader. Following takes this share of that work.
const CALLS_OF_A_CORE: f32 = 4000.0;
const FOLLOWING: f32 = 0.08;
const DATABASES_IN_A_GROUP: usize = 15;
/// In windows: the driver's round, and the longest that a rate of requests looks back.
const ROUND: u32 = 4;
const RATE_WINDOWS: usize = 40;
const REPLACE_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct Machine {
    pub cores: f32,
    pub speed: f32,
    /// A quota keeps it to its cores, so it seems to have a whole one until it gets there.
    pub is_capped: bool,
}

pub struct Edge {
    pub machine: Machine,
    relief: Relief,
    vitals: Vitals,
    /// The share of its calls that it served in the last window, and whether it fell behind as a follower.
    pub served_share: f32,
    pub is_lagging: bool,
}

pub struct Group {
    pub members: Vec<usize>,
    pub leader: usize,
}

pub struct Database {
    pub group: usize,
    pub calls: f32,
    /// What it was served in the last windows, the newest first.
    served: VecDeque<f32>,
    /// How often it has got another leader.
    pub moves: u32,
}

pub struct Region {
    pub now: Duration,
    pub edges: Vec<Edge>,
    pub groups: Vec<Group>,
    pub databases: Vec<Database>,
    balancer: Balancer,
    windows: u32,
}

fn node(edge: usize) -> NodeId {
    NodeId(edge as u32)
}

fn group_id(group: usize) -> GroupId {
    GroupId(group as u32 + 1)
}

impl Region {
    /// Each edge leads `led` groups, which take `load` of its core in all.
    pub fn new(rng: &mut impl Rng, count: usize, led: usize, load: f32) -> Self {
        let machine = Machine { cores: 1.0, speed: 1.0, is_capped: false };
        let edge = |_| {
            let (relief, vitals) = Default::default();
            Edge { machine, relief, vitals, served_share: 1.0, is_lagging: false }
        };
        let (mut groups, mut databases) = (Vec::new(), Vec::new());
        let mean =
            load * CALLS_OF_A_CORE / (1.0 + 2.0 * FOLLOWING) / (led * DATABASES_IN_A_GROUP) as f32;
        for leader in 0..count {
            for steps in &[[0, 1, 2], [0, 2, 1], [0, 3, 4], [0, 4, 3]][..led] {
                databases.extend((0..DATABASES_IN_A_GROUP).map(|_| Database {
                    group: groups.len(),
                    calls: mean * rng.random_range(0.5..1.5),
                    served: VecDeque::new(),
                    moves: 0,
                }));
                groups
                    .push(Group { members: steps.map(|it| (leader + it) % count).into(), leader });
            }
        }
        let (now, balancer, windows) = Default::default();
        Self { now, edges: (0..count).map(edge).collect(), groups, databases, balancer, windows }
    }

    pub fn step(&mut self) {
        (self.now, self.windows) = (self.now + WINDOW, self.windows + 1);
        let mut calls = vec![0.0; self.groups.len()];
        self.databases.iter().for_each(|it| calls[it.group] += it.calls);
        self.serve(&calls);
        self.hand_over();
        self.review(&calls);
        if self.windows.is_multiple_of(ROUND) {
            self.replace_swamped_followers();
            self.balance();
        }
    }

    fn serve(&mut self, calls: &[f32]) {
        for (at, edge) in self.edges.iter_mut().enumerate() {
            let Machine { cores, speed, is_capped } = edge.machine;
            let (mut led, mut followed) = (0.0, 0.0);
            for (group, calls) in
                self.groups.iter().zip(calls).filter(|it| it.0.members.contains(&at))
            {
                *(if group.leader == at { &mut led } else { &mut followed }) += calls;
            }
            let [leading, following] =
                [led, followed * FOLLOWING].map(|it| it / CALLS_OF_A_CORE / speed);
            let used = cores.min(leading + following);
            edge.served_share = if leading + following <= cores {
                1.0
            } else {
                ((cores - following) / leading).max(0.0)
            };
            edge.is_lagging = following > cores;
            let [served, refused] = [edge.served_share, 1.0 - edge.served_share]
                .map(|share| (share * led * WINDOW.as_secs_f32()) as u32);
            let is_full = used > 0.95 * cores;
            let spare = if is_capped && !is_full { 1.0 - used } else { cores - used };
            edge.relief.note(Window {
                span: WINDOW,
                cores: Cores { used, spare, is_capped: is_capped && is_full },
                answers: Answers { served, late: if is_full { served / 2 } else { 0 }, refused },
                is_lagging: edge.is_lagging,
            });
        }
        for it in &mut self.databases {
            it.served.push_front(it.calls * self.edges[self.groups[it.group].leader].served_share);
            it.served.truncate(RATE_WINDOWS);
        }
    }

    /// As Raft chooses a successor.
    fn hand_over(&mut self) {
        for at in 0..self.groups.len() {
            let (id, Group { members, leader }) = (group_id(at), &self.groups[at]);
            let preferred = members.iter().take_while(|it| *it != leader);
            let mut willing =
                preferred.take_while(|it| !self.edges[**it].vitals.lent.contains(&id));
            let heir = self.edges[*leader].relief.heir(id).map(|it| it.0 as usize);
            if let Some(heir) = heir.or_else(|| willing.find(|it| self.is_able(**it)).copied()) {
                self.make_leader(at, heir);
            }
        }
    }

    fn make_leader(&mut self, group: usize, leader: usize) {
        if std::mem::replace(&mut self.groups[group].leader, leader) != leader {
            self.databases.iter_mut().filter(|it| it.group == group).for_each(|it| it.moves += 1);
        }
    }

    fn is_able(&self, edge: usize) -> bool {
        !self.edges[edge].is_lagging && self.edges[edge].relief.ailment(self.now).is_none()
    }

    fn review(&mut self, calls: &[f32]) {
        let heard = Vec::from_iter(self.edges.iter().map(|it| it.vitals.clone()));
        for at in 0..self.edges.len() {
            let own = self.groups.iter().enumerate().filter(|(_, it)| it.members.contains(&at));
            let others = |group: &Group| {
                Vec::from_iter(group.members.iter().copied().filter(|it| *it != at))
            };
            let seats =
                Vec::from_iter(
                    own.clone().map(|(index, group)| Seat {
                        group: group_id(index),
                        calls: (group.leader == at).then_some(calls[index]),
                        heirs: others(group)
                            .into_iter()
                            .filter(|it| self.is_able(*it))
                            .map(node)
                            .collect(),
                    }),
                );
            let peers =
                own.flat_map(|(_, it)| others(it)).map(|it| (node(it), &heard[it])).collect();
            let edge = &mut self.edges[at];
            edge.relief.review(&seats, &peers, self.now);
            edge.vitals = edge.relief.vitals(&seats, &peers, self.now);
        }
    }

    /// Stands in for the driver's placement, which seats the edges that have the fewest groups.
    fn replace_swamped_followers(&mut self) {
        for at in 0..self.groups.len() {
            let has_lasted = |edge: &usize| {
                self.edges[*edge]
                    .relief
                    .ailment(self.now)
                    .is_some_and(|it| it.lasted >= REPLACE_AFTER)
            };
            let members = &self.groups[at].members;
            let seats =
                |edge: &usize| self.groups.iter().filter(|it| it.members.contains(edge)).count();
            let spares =
                (0..self.edges.len()).filter(|it| !members.contains(it) && self.is_able(*it));
            if let Some((seat, spare)) =
                members.iter().position(has_lasted).zip(spares.min_by_key(seats))
            {
                reached("balance: a swamped follower was replaced");
                let group = &mut self.groups[at];
                let gone = group.members.remove(seat);
                group.members.push(spare);
                let leader = if group.leader == gone { group.members[0] } else { group.leader };
                self.make_leader(at, leader);
            }
        }
    }

    fn infos(&self, group: GroupId) -> Vec<DatabaseInfo> {
        let its = self.databases.iter().enumerate().filter(|(_, it)| group_id(it.group) == group);
        let info = |(at, it): (usize, &Database)| DatabaseInfo {
            db: DbId(at as u64),
            requests_per_second: it.served.iter().sum::<f32>() / it.served.len() as f32,
            ..DatabaseInfo::default()
        };
        its.map(info).collect()
    }

    fn balance(&mut self) {
        let (mut layout, mut survey) = (Layout::default(), Survey::default());
        for (at, Group { members, leader }) in self.groups.iter().enumerate() {
            let (group, members) =
                (group_id(at), Vec::from_iter(members.iter().copied().map(node)));
            let infos = self.infos(group);
            let status = GroupStatus {
                healthy: members
                    .iter()
                    .copied()
                    .filter(|it| !self.edges[it.0 as usize].is_lagging)
                    .collect(),
                members: members.clone(),
                databases: infos.len() as u64,
                requests_per_second: infos.iter().map(|it| it.requests_per_second).sum(),
                ..GroupStatus::default()
            };
            survey.groups.insert(group, LeaderReport { leader: node(*leader), status });
            let route = GroupRoute { group, region: REGION.into(), members };
            layout
                .groups
                .insert(group, GroupEntry { route, state: GroupState::Open, settled: true });
        }
        survey.nodes = BTreeMap::from_iter(self.edges.iter().enumerate().map(|(at, edge)| {
            let fitness = EdgeFitness { load: edge.vitals.load, ..EdgeFitness::default() };
            (
                node(at),
                NodeStatus {
                    fitness: Since::new(Spoken::BUILT.newest, fitness),
                    ..NodeStatus::default()
                },
            )
        }));
        for shift in self.balancer.due(&layout, &survey, REGION, self.now) {
            for info in choose(&shift, self.infos(shift.from.group)) {
                reached("balance: a database moved");
                let database = &mut self.databases[info.db.0 as usize];
                (database.group, database.moves) =
                    (shift.to.group.0 as usize - 1, database.moves + 1);
                self.balancer.forget(REGION);
            }
        }
    }
}
