//! The driver: the node that leads the catalog, and brings the cluster to what the catalog says.
//!
//! Each round reads the catalog, asks every node and group how it is, and starts the jobs that are
//! called for. It remembers nothing that matters, so a new driver just carries on. Every job is
//! safe beside a former driver's, because each write to the catalog names the state it builds on.

use crate::Control;
use crate::balance::{Balancer, Shift};
use crate::distances::Distances;
use crate::layout::{GroupState, Layout, NodeState, RegionState};
use crate::placement::{Change, Placement};
use crate::release_notes::{RowsChanged, rows_changed_in};
use crate::settings::Profile;
use crate::spreading::forgotten;
use crate::stages::{Stop, stops_due};
use crate::survey::Survey;
use futures::FutureExt;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_catalog::{Sql, Timeouts};
use tidewater_model::config::Role;
use tidewater_model::{DbId, GroupId, NodeId, Result};
use tokio::sync::{Notify, oneshot};
use tokio_util::task::AbortOnDropHandle;

const ROUND: Duration = Duration::from_secs(2);
/// How often an edge looks whether it has become the driver.
const STANDBY: Duration = Duration::from_millis(250);
/// A failed job waits twice as long each time, from the first of these to the second.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(8));
/// How long the wrong member may lead, so that a node that has just come back can settle first.
const LEADER_GRACE: Duration = Duration::from_secs(5);

/// A call's unfinished work is taken over once it is this old.
pub(crate) const ABANDONED_AFTER: Duration = Duration::from_secs(5);

/// What the rest of the node shares with the driver.
#[derive(Default)]
pub(crate) struct Signals {
    pub wake: Notify,
    pub troubles: Mutex<Vec<String>>,
    /// Members whose groups are about to lose another.
    pub missed: Mutex<BTreeSet<NodeId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Job {
    Found(GroupId),
    SetMembers(GroupId, Vec<NodeId>),
    Empty(GroupId),
    FinishEvacuation(String),
    Balance(String),
    TellOfDead(NodeId),
    FinishDatabases(GroupId),
    FinishMoves { source: GroupId, target: GroupId },
    FreeStranded { source: GroupId, target: GroupId },
    Spread(String),
    SpreadAgain(String),
    Finalize,
    StopRollout(Stop),
    NoteRows,
    SetFloors,
    TellOfFloors(GroupId),
}

impl std::fmt::Display for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Found(group) => write!(f, "founding group {group}"),
            Self::SetMembers(group, _) => write!(f, "changing the members of group {group}"),
            Self::Empty(group) => write!(f, "emptying group {group}"),
            Self::FinishEvacuation(region) => write!(f, "finishing the evacuation of {region}"),
            Self::Balance(region) => write!(f, "balancing {region}"),
            Self::TellOfDead(node) => write!(f, "telling node {node} of dead nodes"),
            Self::FinishDatabases(group) => write!(f, "creating or deleting in group {group}"),
            Self::FinishMoves { source, target } | Self::FreeStranded { source, target } => {
                write!(f, "moving from group {source} to group {target}")
            }
            Self::Spread(app) | Self::SpreadAgain(app) => write!(f, "publishing {app}"),
            Self::NoteRows => write!(f, "noting what releases changed"),
            Self::SetFloors => write!(f, "skipping the LSNs that reused names have had"),
            Self::TellOfFloors(group) => write!(f, "telling group {group} about reused names"),
            Self::Finalize => write!(f, "spreading the cluster's version"),
            Self::StopRollout(stop) => write!(f, "stopping the rollout of app {}", stop.app),
        }
    }
}

/// What a round has found for its jobs to work on.
#[derive(Default)]
struct Material {
    shifts: BTreeMap<String, Vec<Shift>>,
    /// The lowest and the highest id of each group's abandoned databases.
    abandoned: BTreeMap<GroupId, [DbId; 2]>,
    rows_changed: Vec<RowsChanged>,
}

/// Since when each of some things has been true without a break.
struct TrueSince<Key>(BTreeMap<Key, Instant>);

impl<Key: Ord + Clone> TrueSince<Key> {
    /// Takes what is true now, and returns what has been for at least `time`.
    fn lasting(&mut self, now: impl IntoIterator<Item = Key>, time: Duration) -> BTreeSet<Key> {
        let since =
            |key: Key| (key.clone(), self.0.get(&key).copied().unwrap_or_else(Instant::now));
        self.0 = now.into_iter().map(since).collect();
        let lasting = self.0.iter().filter(|(_, since)| since.elapsed() >= time);
        lasting.map(|(key, _)| key.clone()).collect()
    }
}

/// Dropping it stops its jobs.
struct Driver {
    control: Control,
    running: BTreeMap<Job, AbortOnDropHandle<Result<()>>>,
    /// Each job's last error, and how long it waits before its next try.
    failed: BTreeMap<Job, (String, Duration)>,
    down: TrueSince<NodeId>,
    wrongly_led: TrueSince<GroupId>,
    balancer: Balancer,
    began: Instant,
    distances: Distances,
    /// How many rows releases had changed in each group, when that was last noted.
    noted_rows: BTreeMap<GroupId, u64>,
}

impl Control {
    pub(crate) async fn drive_when_leading(self) {
        while self.net().my_config().role == Role::Edge {
            if !self.router().leads(GroupId::CATALOG) {
                tokio::time::sleep(STANDBY).await;
            } else if let Err(error) = self.prepare_catalog().await {
                tracing::warn!(%error, "the catalog is not ready");
                tokio::time::sleep(STANDBY).await;
            } else {
                tracing::info!("this node now drives the cluster");
                self.0.driver.missed.lock().clear();
                if let Err(error) = self.drive_on_own_thread().await {
                    tracing::warn!(%error, "the driver has no thread");
                    tokio::time::sleep(STANDBY).await;
                }
                self.0.driver.troubles.lock().clear();
            }
        }
    }

    /// The driver and its jobs then wait for no client's task, and no client waits for a large plan.
    async fn drive_on_own_thread(&self) -> std::io::Result<()> {
        let (driver, (mut ending, ended)) = (Driver::new(self.clone()), oneshot::channel());
        let drive = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let outcome = runtime.map(|runtime| {
                runtime.block_on(async {
                    tokio::select! {
                        () = driver.run() => {}
                        () = ending.closed() => {}
                    }
                });
            });
            let _ = ending.send(outcome);
        };
        std::thread::Builder::new().name("driver".into()).spawn(drive)?;
        ended.await.expect("the driver doesn't panic")
    }
}

impl Driver {
    fn new(control: Control) -> Self {
        Self {
            control,
            running: BTreeMap::new(),
            failed: BTreeMap::new(),
            down: TrueSince(BTreeMap::new()),
            wrongly_led: TrueSince(BTreeMap::new()),
            balancer: Balancer::default(),
            began: Instant::now(),
            distances: Distances::default(),
            noted_rows: BTreeMap::new(),
        }
    }

    async fn run(mut self) {
        while self.control.router().leads(GroupId::CATALOG) {
            if let Err(error) = self.round().await {
                tracing::warn!(%error, "the driver could not finish its round");
            }
            let _ = tokio::time::timeout(ROUND, self.control.0.driver.wake.notified()).await;
        }
    }

    async fn round(&mut self) -> Result<()> {
        // Reaped before the catalog is read, so that no job starts again on a view from before it.
        self.reap().await;
        let control = self.control.clone();
        let (mut layout, (mut jobs, material), spread_apps) =
            futures::try_join!(control.layout(), control.unfinished_jobs(), control.spread_apps())?;
        jobs.extend(jobs_in(&layout));
        self.start(&jobs, &layout, material);

        let (survey, profiles, listed, are_floors_due) = futures::join!(
            control.survey_all(&layout),
            control.compare_settings(&layout),
            control.listed_version(Timeouts::STATUS),
            control.are_floors_due().map(|due| due.ok().flatten().map(|due| *due))
        );
        control.record_jurisdictions(&mut layout).await?;
        control.correct_hosts(&layout, &profiles).await?;
        // A catalog that was put back would found groups under ids that are in use.
        // The lake can't tell if it has lost as much, but the edges still have those groups.
        let mut held = survey.nodes.values().flat_map(|node| &node.groups);
        let unlisted = held.find(|id| **id > layout.last_group);
        let is_whole = unlisted.is_none()
            && survey.groups.get(&GroupId::CATALOG).is_some_and(|led| led.status.is_checked);
        let mut changes = self.plan(&layout, &survey, &profiles).await;
        if changes.pop_if(|it| matches!(it, Change::Found(_)) && !is_whole).is_some() {
            let control = control.clone();
            tokio::spawn(async move {
                tokio::time::sleep(STANDBY).await;
                control.0.driver.wake.notify_one();
            });
        }
        if !changes.is_empty() {
            control.apply(&changes).await?;
            control.0.driver.wake.notify_one();
        }
        let mut late = self.repairs(&layout, &survey);
        let shifts = self.shifts(&layout, &survey);
        late.extend(shifts.keys().cloned().map(Job::Balance));
        let versions = listed.map(|it| control.versions_seen(it, &layout, &survey, &profiles));
        late.extend(versions.is_ok_and(|it| !it.next_steps().is_empty()).then_some(Job::Finalize));
        late.extend(stops_due(&survey).map(Job::StopRollout));
        let mut rows_changed = Vec::new();
        if is_whole {
            rows_changed = self.rows_to_note(&survey);
            late.extend((!rows_changed.is_empty()).then_some(Job::NoteRows));
            late.extend(floor_jobs(are_floors_due, &layout, &survey));
            late.extend(forgotten(spread_apps, &layout, &survey).into_iter().map(Job::SpreadAgain));
        }
        self.start(&late, &layout, Material { shifts, rows_changed, ..Material::default() });

        jobs.append(&mut late);
        self.failed.retain(|job, _| jobs.contains(job));
        self.running.retain(|job, _| {
            !matches!(job, Job::SetMembers(..) | Job::Empty(_)) || jobs.contains(job)
        });
        let troubles = self.failed.iter().map(|(job, (error, _))| format!("{job}: {error}"));
        let unlisted = unlisted.map(|id| {
            format!("the catalog lacks group {id}, and founds none until `tidewater lake reseed` has run")
        });
        *control.0.driver.troubles.lock() = troubles.chain(unlisted).collect();
        Ok(())
    }

    async fn plan(
        &mut self,
        layout: &Layout,
        survey: &Survey,
        profiles: &[Profile],
    ) -> Vec<Change> {
        let config = self.control.net().config();
        // A node that its groups can reach is up, even if the driver can't.
        let vouched = survey.groups.values().flat_map(|led| &led.status.healthy);
        let mut up: BTreeSet<_> = survey.nodes.keys().chain(vouched).copied().collect();
        up.retain(|node| survey.nodes.get(node).is_none_or(|it| !it.has_hung_disk));
        let down = layout.active_edges().filter(|node| layout.is_needed(node.id));
        let down = down.map(|node| node.id).filter(|node| !up.contains(node));
        let patience = Duration::from_secs(config.edge.replace_after_seconds);
        let mut gone = self.down.lasting(down, patience);
        // An edge that stands aside gets no new seat, and loses those that it has if that lasts.
        for (node, ailment) in survey.ailments().filter(|(_, it)| it.fault.is_for_a_spare()) {
            up.remove(&node);
            gone.extend((ailment.lasted >= patience).then_some(node));
        }
        let missed = std::mem::take(&mut *self.control.0.driver.missed.lock());
        gone.extend(missed.into_iter().filter(|node| self.down.0.contains_key(node)));
        // A written-off group stays on the disks that have its last writes.
        let led = survey.groups.iter().filter(|(id, _)| !layout.written_off.contains(id));
        let led = led.map(|(id, led)| (*id, led.status.members.clone())).collect();
        // A catalog that was rebuilt may not know of ids that edges have left, and would refuse.
        let left = survey.nodes.values().flat_map(|node| node.left.keys().copied());
        let layout =
            &Layout { last_group: left.fold(layout.last_group, Ord::max), ..layout.clone() };
        let is_agreed = self.control.net().has_heard_all_settings();
        let loops = profiles.iter().filter_map(|it| Some((it.node.id, usize::from(*it.loops?))));
        let loops = &loops.collect();
        let (config, up, led, gone) = (&config, &up, &led, &gone);
        let plan = |distances: &Distances| {
            Placement { layout, config, is_agreed, up, led, gone, distances, loops }.changes()
        };
        let changes = plan(&self.distances);
        if !changes.iter().any(|change| change.seats_abroad(layout)) {
            return changes;
        }
        self.control.refresh(&mut self.distances, layout, survey).await;
        plan(&self.distances)
    }

    /// Jobs for what the catalog calls settled, but the survey finds otherwise.
    fn repairs(&mut self, layout: &Layout, survey: &Survey) -> BTreeSet<Job> {
        let led = survey.groups.iter().filter(|(id, _)| !layout.written_off.contains(id));
        let wrongly_led = led.filter_map(|(id, led)| {
            let wanted = &layout.groups[id].route.members;
            let set = |members: &[NodeId]| members.iter().copied().collect::<BTreeSet<_>>();
            let usurped = led.leader != wanted[0] && led.status.healthy.contains(&wanted[0]);
            (usurped || set(wanted) != set(&led.status.members)).then_some(*id)
        });
        let wrongly_led = self.wrongly_led.lasting(wrongly_led, LEADER_GRACE);
        // A member that stands aside, or has lent the group, leads no sooner for being asked in every round.
        let is_declined = |id: &GroupId| survey.declines_groups(layout.groups[id].route.members[0]);
        self.wrongly_led.0.retain(|id, _| !(wrongly_led.contains(id) && is_declined(id)));
        let wrongly_led = wrongly_led
            .into_iter()
            .map(|id| Job::SetMembers(id, layout.groups[&id].route.members.clone()));
        let is_dead = |id| layout.nodes.get(id).is_some_and(|node| node.state == NodeState::Dead);
        // Dead nodes that return together need each other, to give up what they hold.
        let waiting = survey.nodes.iter().filter(|(node, status)| {
            !is_dead(node)
                && status.coming_back.iter().flat_map(|(_, awaited)| awaited).any(is_dead)
        });
        let stranded = survey.groups.iter().flat_map(|(&source, led)| {
            let retired = led.status.stalled_on.iter().filter(|it| !layout.groups.contains_key(it));
            retired.map(move |&target| Job::FreeStranded { source, target })
        });
        wrongly_led.chain(waiting.map(|(node, _)| Job::TellOfDead(*node))).chain(stranded).collect()
    }

    fn rows_to_note(&mut self, survey: &Survey) -> Vec<RowsChanged> {
        if self.running.contains_key(&Job::NoteRows) {
            return Vec::new();
        } else if self.failed.contains_key(&Job::NoteRows) {
            self.noted_rows.clear();
        }
        let due = survey.groups.iter().filter(|(group, led)| {
            let rows = led.status.apps.iter().flat_map(|it| it.rows_changed.values()).sum();
            self.noted_rows.insert(**group, rows).unwrap_or_default() != rows
        });
        due.flat_map(|(group, led)| rows_changed_in(*group, &led.status)).collect()
    }

    fn shifts(&mut self, layout: &Layout, survey: &Survey) -> BTreeMap<String, Vec<Shift>> {
        let mut all = BTreeMap::new();
        for region in layout.regions.keys() {
            if self.running.contains_key(&Job::Balance(region.clone())) {
                self.balancer.forget(region);
            } else {
                let shifts = self.balancer.due(layout, survey, region, self.began.elapsed());
                all.extend((!shifts.is_empty()).then(|| (region.clone(), shifts)));
            }
        }
        all
    }

    fn start(&mut self, jobs: &BTreeSet<Job>, layout: &Layout, material: Material) {
        let due = Vec::from_iter(jobs.iter().filter(|job| !self.running.contains_key(job)));
        if due.is_empty() {
            return;
        }
        let shared = Arc::new((layout.clone(), material));
        for job in due {
            let delay = self.failed.get(job).map_or(Duration::ZERO, |(_, delay)| *delay);
            let (control, shared, work) = (self.control.clone(), shared.clone(), job.clone());
            let task = tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                // During a sweep there is always more to note, so the rounds would never pause. Nor
                // would they for a group that answers, and still lacks what it was given.
                let wakes = !matches!(work, Job::NoteRows | Job::SpreadAgain(_));
                let outcome = run_job(&control, work, &shared.0, &shared.1).await;
                if wakes {
                    control.0.driver.wake.notify_one();
                }
                outcome
            });
            self.running.insert(job.clone(), AbortOnDropHandle::new(task));
        }
    }

    async fn reap(&mut self) {
        let finished: Vec<_> = self.running.extract_if(.., |_, task| task.is_finished()).collect();
        for (job, task) in finished {
            let previous = self.failed.remove(&job);
            if let Err(error) = task.await.expect("a job doesn't panic") {
                tracing::warn!(%error, "{job} failed, and will be tried again");
                metrics::counter!("tidewater_job_failures_total").increment(1);
                let delay = previous.map_or(BACKOFF.0, |(_, delay)| BACKOFF.1.min(2 * delay));
                self.failed.insert(job, (error.message, delay));
            }
        }
    }
}

/// The jobs that the layout alone calls for.
fn jobs_in(layout: &Layout) -> BTreeSet<Job> {
    let mut jobs = BTreeSet::new();
    for (id, group) in &layout.groups {
        match group.state {
            GroupState::Founding => jobs.insert(Job::Found(*id)),
            // Its databases are recovered from the lake, and its own copies must stay as they are.
            GroupState::Closed if layout.written_off.contains(id) => false,
            GroupState::Closed => jobs.insert(Job::Empty(*id)),
            GroupState::Open | GroupState::Retired => false,
        };
        if !group.settled && !layout.written_off.contains(id) {
            jobs.insert(Job::SetMembers(*id, group.route.members.clone()));
        }
    }
    for (name, region) in &layout.regions {
        if region.state == RegionState::Evacuating
            && layout.groups_in(name).next().is_none()
            && layout.is_clear_of(|node| node.region == *name)
        {
            jobs.insert(Job::FinishEvacuation(name.clone()));
        }
    }
    jobs
}

/// `are_due` is `None` if the catalog keeps no floors yet, or could not be asked.
fn floor_jobs(are_due: Option<bool>, layout: &Layout, survey: &Survey) -> Vec<Job> {
    let is_untold = |group: &GroupId| {
        survey.groups.get(group).is_some_and(|led| led.status.floors_are_set.is_none())
    };
    let homes = layout.homes().map(|route| route.group);
    let untold = homes.filter(|it| !layout.written_off.contains(it)).filter(is_untold);
    match are_due {
        Some(true) => vec![Job::SetFloors],
        Some(false) => untold.map(Job::TellOfFloors).collect(),
        None => Vec::new(),
    }
}

async fn run_job(control: &Control, job: Job, layout: &Layout, material: &Material) -> Result<()> {
    match job {
        Job::Found(group) => control.found(&layout.groups[&group].route).await,
        Job::SetMembers(group, members) => control.set_members(group, members).await,
        Job::Empty(group) => control.empty(&layout.groups[&group].route).await,
        Job::FinishEvacuation(region) => control.finish_evacuation(&region, layout).await,
        Job::Balance(region) => control.shift(&material.shifts[&region]).await,
        Job::TellOfDead(node) => control.tell_of_dead(node, layout).await,
        Job::FinishDatabases(group) => {
            control.finish_databases(group, material.abandoned[&group]).await
        }
        Job::FinishMoves { source, target } => control.finish_moves(source, target).await,
        Job::FreeStranded { source, target } => control.free_stranded(source, target).await,
        Job::Spread(app) | Job::SpreadAgain(app) => control.spread_to_all(&app).await,
        Job::NoteRows => control.note_rows(&material.rows_changed).await,
        Job::SetFloors => control.set_floors().await,
        Job::TellOfFloors(group) => control.tell_that_floors_are_set(group).await,
        Job::Finalize => control.finish_finalizing().await,
        Job::StopRollout(stop) => control.stop_rollout(stop).await,
    }
}

impl Control {
    /// Calls that began long enough ago that whoever took them has probably died.
    async fn unfinished_jobs(&self) -> Result<(BTreeSet<Job>, Material)> {
        let abandoned = self.now().minus(ABANDONED_AFTER);
        let [databases, moves, apps] = self
            .catalog()
            .read_all([
                Sql::new(
                    "SELECT home, min(id), max(id) FROM databases INDEXED BY databases_unsettled
                     WHERE state NOT IN ('live', 'deleted') AND since < ? GROUP BY home",
                )
                .bind(abandoned),
                Sql::new("SELECT DISTINCT source, target FROM moves WHERE since < ?")
                    .bind(abandoned),
                Sql::new("SELECT name FROM apps WHERE everywhere < newest"),
            ])
            .await?;
        let ranges = databases.into_iter().map(|mut row| (row.get(), [row.get(), row.get()]));
        let material = Material { abandoned: ranges.collect(), ..Material::default() };
        let databases = material.abandoned.keys().copied().map(Job::FinishDatabases);
        let moves = moves
            .into_iter()
            .map(|mut row| Job::FinishMoves { source: row.get(), target: row.get() });
        let apps = apps.into_iter().map(|mut row| Job::Spread(row.get()));
        Ok((databases.chain(moves).chain(apps).collect(), material))
    }
}
