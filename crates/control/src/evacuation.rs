//! Evacuates and reopens regions.
//!
//! An evacuation closes the region's groups in the catalog, and the driver does the rest, so it
//! carries on whichever node dies. It is done when nothing depends on the region any more: its
//! groups are retired, no hint points at them, and no other group has a member there.

pub(crate) mod emptying;

use crate::Control;
use crate::layout::{GroupState, Layout, MEMBERS, Region, RegionState};
use crate::survey::Survey;
use futures::future::join_all;
use serde::Serialize;
use std::time::{Duration, Instant};
use tidewater_catalog::{Sql, json};
use tidewater_model::{Code, Result};

/// How often a waiting call looks at the catalog.
const POLL: Duration = Duration::from_millis(250);
/// A call that has seen no progress for this long says why, and leaves the driver to carry on.
const STALLED: Duration = Duration::from_secs(120);
/// Targets are added, nearest first, until they have this many edges for each evacuated one.
const EDGES_FOR_EACH: usize = 2;

#[derive(Debug, Serialize)]
pub struct Progress {
    pub name: String,
    pub state: RegionState,
    pub to: Vec<String>,
    pub moved: u64,
    pub moved_bytes: u64,
    /// In the groups that answered.
    pub databases: u64,
    pub size_bytes: u64,
    pub homes_per_minute: Option<f64>,
    pub seconds_left: Option<f64>,
}

impl Control {
    /// Returns how many databases the evacuation moved, counting from its first call.
    pub(crate) async fn evacuate(&self, name: &str, to: Vec<String>) -> Result<u64> {
        loop {
            let layout = self.layout().await?;
            if layout.region(name)?.state == RegionState::Evacuated {
                break;
            }
            let (to, same) =
                (self.choose_regions(&layout, name, to.clone()).await?, layout.has_same_room());
            let close = Sql::new(format!(
                "UPDATE regions SET state = 'evacuating', targets = ?1,
                    started = iif(state = 'open', ?2, started),
                    moved = iif(state = 'open', 0, moved),
                    moved_bytes = iif(state = 'open', 0, moved_bytes)
                 WHERE name = ?3 AND state != 'evacuated' AND {same}",
            ));
            let close_groups = Sql::new(
                "UPDATE groups SET state = 'closed' WHERE region = ?1 AND state = 'open'
                 AND (SELECT state FROM regions WHERE name = ?1) = 'evacuating'",
            );
            let close = close.bind(json(&to)).bind(self.now()).bind(name);
            let is_same = Sql::new(format!("SELECT 1 WHERE {same}"));
            let [is_same, ..] =
                self.catalog().write([is_same, close, close_groups.bind(name)]).await?;
            if !is_same.is_empty() {
                break;
            }
        }
        let done = |layout: &Layout| {
            match layout.regions[name].state {
            RegionState::Evacuating => None,
            RegionState::Evacuated => Some(Ok(layout.regions[name].moved)),
            RegionState::Open => Some(Err(Code::OutcomeUnknown.error(format!(
                "{name} was reopened, or a target was closed, and the databases that had moved stay \
                 where they are: see `tidewater status`"
            )))),
        }
        };
        self.wait_for(&format!("the evacuation of {name}"), done).await?
    }

    /// Checks the given targets, or picks the nearest regions that answer and have room.
    async fn choose_regions(
        &self,
        layout: &Layout,
        name: &str,
        given: Vec<String>,
    ) -> Result<Vec<String>> {
        let edges_in = |region: &str| layout.active_edges().filter(|n| n.region == region).count();
        let others = layout.regions.keys().filter(|other| *other != name && layout.is_open(other));
        let left = layout.active_edges().filter(|n| n.region != name && layout.is_open(&n.region));
        if layout.room(left) < MEMBERS {
            return Err(Code::Conflict.error(format!(
                "evacuating {name} would leave fewer than three edges on hosts of their own: \
                 reopen or add a region first"
            )));
        }
        self.check_spanning(layout, &format!("evacuating {name}"), |edge| edge.region == name)?;
        let feeds_it = |(_, other): &(_, &Region)| {
            other.state == RegionState::Evacuating && other.targets.iter().any(|to| to == name)
        };
        if let Some((other, _)) = layout.regions.iter().find(feeds_it) {
            return Err(Code::Conflict.error(format!(
                "{other} is being evacuated to {name}: wait for that, or give it other targets"
            )));
        }
        for target in &given {
            layout.check_open(target)?;
            if target == name {
                return Err(Code::BadRequest.error(format!("{name} can't be its own target")));
            }
            layout.jurisdictions.check_allow(name, target)?;
        }
        let asked = match given.is_empty() {
            true => layout.default_destinations(name, &Vec::from_iter(others.cloned()))?,
            false => given.clone(),
        };
        layout.check_room_inside(&format!("evacuating {name}"), |edge| edge.region == name)?;
        let (mut chosen, mut edges, mut refusal) = (Vec::new(), 0, None);
        for (distance, region) in self.by_distance(layout, name, asked).await? {
            if given.is_empty() && edges >= EDGES_FOR_EACH * edges_in(name).max(1) {
                break;
            }
            let usable = match distance {
                Some(_) => self.targets(layout, std::slice::from_ref(&region)).await.take(0, 0),
                None => Err(Code::Unavailable.error(format!(
                    "region {region} is unreachable from {name}: try later, or choose another"
                ))),
            };
            match usable {
                Ok(_) => {
                    edges += edges_in(&region);
                    chosen.push(region);
                }
                Err(error) if given.is_empty() => refusal = Some(error),
                Err(error) => return Err(error),
            }
        }
        refusal.filter(|_| chosen.is_empty()).map_or(Ok(chosen), Err)
    }

    /// Measured from where the region's databases are, nearest first.
    async fn by_distance(
        &self,
        layout: &Layout,
        from: &str,
        regions: Vec<String>,
    ) -> Result<Vec<(Option<Duration>, String)>> {
        let edges: Vec<_> = layout.active_edges().filter(|n| regions.contains(&n.region)).collect();
        // Groups that span regions outlive their own, and are then copied from their other members.
        let groups = layout.groups_in(from).map(|group| group.route.group).collect();
        let led = self.survey(Vec::new(), groups).await.groups;
        let is_led = led.len() == layout.groups_in(from).count();
        let leaders = led.values().filter(|_| is_led).map(|led| led.leader).take(MEMBERS);
        let own = layout.active_edges().filter(|node| node.region == from).take(MEMBERS);
        for source in own.map(|node| node.id).chain(leaders) {
            let ids = edges.iter().map(|edge| edge.id).collect();
            let Some(times) = self.round_trips(source, ids).await else { continue };
            let nearest = |region: String| {
                let there = edges.iter().zip(&times).filter(|(edge, _)| edge.region == region);
                (there.filter_map(|(_, time)| *time).min(), region)
            };
            let mut distances: Vec<_> = regions.into_iter().map(nearest).collect();
            distances.sort_by_key(|(time, region)| (time.is_none(), *time, region.clone()));
            distances.dedup();
            return Ok(distances);
        }
        Err(Code::Unavailable.error(format!(
            "region {from} is unreachable, and its databases can only be copied from it: \
             try again when it is back"
        )))
    }

    /// Does nothing if the catalog has moved on from `layout`.
    pub(crate) async fn finish_evacuation(&self, name: &str, layout: &Layout) -> Result<()> {
        let sql = Sql::new(
            "UPDATE regions SET state = 'evacuated'
             WHERE name = ? AND state = 'evacuating' AND started = ?",
        );
        self.catalog().write([sql.bind(name).bind(layout.regions[name].started)]).await.map(drop)
    }

    /// The region gets new groups. Databases that were still waiting to leave go to those.
    pub(crate) async fn reopen(&self, name: &str) -> Result<()> {
        let layout = self.layout().await?;
        layout.region(name)?;
        let edges = layout.active_edges().filter(|edge| edge.region == name);
        if !join_all(edges.map(|edge| self.is_up(edge))).await.contains(&true) {
            let message = format!("none of the edges of {name} answers: start them first");
            return Err(Code::Unavailable.error(message));
        }
        let sql = Sql::new("UPDATE regions SET state = 'open' WHERE name = ?");
        self.catalog().write([sql.bind(name)]).await?;
        let done = |layout: &Layout| match layout.check_open(name) {
            Ok(()) => {
                (takes_databases(layout, name) || layout.lacks_room_inside(name)).then_some(Ok(()))
            }
            Err(_) => Some(Err(Code::OutcomeUnknown
                .error(format!("{name} was reopened, and an evacuation has closed it again")))),
        };
        self.wait_for(&format!("reopening {name}"), done).await?
    }

    pub(crate) async fn progress(&self, name: &str) -> Result<Progress> {
        let layout = self.layout().await?;
        layout.region(name)?;
        let groups = layout.groups_in(name).map(|group| group.route.group).collect();
        Ok(Progress::of(name, &layout, &self.survey(Vec::new(), groups).await))
    }

    /// Waits for the driver to bring the layout to what `done` looks for.
    pub(crate) async fn wait_for<T>(
        &self,
        what: &str,
        done: impl Fn(&Layout) -> Option<T>,
    ) -> Result<T> {
        self.nudge_driver();
        let (mut seen, mut changed) = (None, Instant::now());
        while changed.elapsed() < STALLED {
            if let Ok(layout) = self.layout().await {
                if let Some(outcome) = done(&layout) {
                    return Ok(outcome);
                }
                let moved: u64 = layout.regions.values().map(|region| region.moved).sum();
                let groups = layout.groups.values().map(|group| (group.state, group.settled));
                let now = Some((moved, groups.collect::<Vec<_>>()));
                if now != seen {
                    (seen, changed) = (now, Instant::now());
                }
            }
            tokio::time::sleep(POLL).await;
        }
        let troubles = self.troubles().await;
        let cause = troubles.first().map_or("a large copy may be under way", String::as_str);
        Err(Code::OutcomeUnknown.error(format!(
            "{what} carries on, but has made no progress for {} s ({cause}): \
             repeat this call to go on waiting",
            STALLED.as_secs()
        )))
    }
}

pub(crate) fn takes_databases(layout: &Layout, region: &str) -> bool {
    layout.open_groups(region).next().is_some()
        && layout.groups_in(region).all(|group| group.state != GroupState::Founding)
}

impl Progress {
    pub fn of(name: &str, layout: &Layout, survey: &Survey) -> Self {
        let region = &layout.regions[name];
        let groups = layout.groups_in(name).filter_map(|g| survey.groups.get(&g.route.group));
        let databases: u64 = groups.clone().map(|led| led.status.databases).sum();
        let seconds = survey.at.since(region.started).as_secs_f64();
        let under_way = region.state == RegionState::Evacuating && region.moved > 0;
        let rate = under_way.then(|| region.moved as f64 / seconds);
        Self {
            name: name.into(),
            state: region.state,
            to: if layout.is_open(name) { Vec::new() } else { region.targets.clone() },
            moved: region.moved,
            moved_bytes: region.moved_bytes,
            databases,
            size_bytes: groups.map(|led| led.status.size_bytes).sum(),
            homes_per_minute: rate.map(|rate| (60.0 * rate).round()),
            seconds_left: rate.map(|rate| (databases as f64 / rate).ceil()),
        }
    }
}
