//! How the cluster is, what is wrong with it and what to do. It answers even without the catalog.
//!
//! This is the one verdict that every client shows. A problem is something that breaks a promise or
//! soon will. A warning is about a layout that works, and would not survive some loss.

use crate::checkup::{Checkup, LakeHealth};
use crate::evacuation::Progress;
use crate::layout::{GroupEntry, GroupState, Layout, MEMBERS, NodeState};
use crate::links::{name_broken, place};
use crate::survey::{LeaderReport, Survey};
use crate::{Control, settings};
use bytesize::ByteSize;
use futures::future::join_all;
use serde::Serialize;
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_catalog::Timeouts;
use tidewater_model::config::{ClusterConfig, NodeConfig, Role};
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply};
use tidewater_model::hosts::{count_hosts, region_that_the_catalog_needs};
use tidewater_model::lineage::Rift;
use tidewater_model::{DbId, GroupId, NodeId};

/// The promised bound on lag.
const LAG_SECONDS: f64 = 30.0;
const SHORTEST_ERASURE: std::time::Duration = std::time::Duration::from_secs(300);
const LOW_DISK: ByteSize = ByteSize::gib(1);

#[derive(Debug, PartialEq, Serialize)]
struct Problem {
    what: String,
    remedy: String,
}

/// The databases that a group has sealed for a target that doesn't answer it.
struct Stalled {
    source: GroupId,
    target: GroupId,
    sealed: Vec<DatabaseInfo>,
    /// Those that the target has taken, so that both hold them.
    adopted: BTreeSet<DbId>,
}

/// Everything that was found out for one report.
struct Findings<'a> {
    config: &'a ClusterConfig,
    layout: Layout,
    survey: Survey,
    checkups: BTreeMap<NodeId, Checkup>,
    /// The nodes that this one reached, or that one of those did.
    up: BTreeSet<NodeId>,
    problems: Vec<Problem>,
    warnings: Vec<Problem>,
}

impl Control {
    /// The groups that were written off, and that some edge turns out to be running.
    async fn returned(&self, survey: &Survey, layout: &Layout) -> BTreeMap<GroupId, LeaderReport> {
        let is_unlisted =
            |id: &GroupId| !layout.groups.is_empty() && !layout.groups.contains_key(id);
        let running = survey.nodes.values().flat_map(|node| node.groups.iter().copied());
        let unlisted: BTreeSet<_> = running.filter(is_unlisted).collect();
        if unlisted.is_empty() {
            return BTreeMap::new();
        }
        let mut groups = self.written_off().await.unwrap_or_default();
        groups.retain(|id| unlisted.contains(id));
        self.survey(Vec::new(), groups).await.groups
    }

    async fn stalled(&self, survey: &Survey) -> Vec<Stalled> {
        let ask = async |source, target| {
            let call = GroupCall::SealedFor(vec![target]);
            let sealed = match self.router().call_group(source, call, Timeouts::STATUS).await {
                Ok((GroupReply::Databases(sealed), _)) => sealed,
                _ => Vec::new(),
            };
            let mut adopted = BTreeSet::new();
            let asked = sealed.iter().map(|it| (it.db, it.position.epoch.next()));
            let call = GroupCall::Adopted(asked.collect());
            if survey.groups.contains_key(&target)
                && let Ok((GroupReply::Moved(moved), _)) =
                    self.router().call_group(target, call, Timeouts::STATUS).await
            {
                adopted.extend(moved.into_iter().map(|it| it.0));
            }
            Stalled { source, target, sealed, adopted }
        };
        let mut asks = Vec::new();
        for (source, led) in &survey.groups {
            asks.extend(led.status.stalled_on.iter().map(|target| ask(*source, *target)));
        }
        join_all(asks).await
    }

    async fn nodes_up(&self, config: &ClusterConfig) -> BTreeSet<NodeId> {
        let asks = config.nodes.iter().map(async |node| self.is_up(node).await.then_some(node.id));
        join_all(asks.collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }

    pub(crate) async fn cluster(&self) -> Json {
        let config = self.net().config();
        let versions = self.versions_of(config.nodes.iter().map(|node| node.id).collect());
        let (up, versions) = futures::join!(self.nodes_up(&config), versions);
        let mut seen = BTreeSet::new();
        let regions = config.with_role(Role::Edge).filter(|node| seen.insert(&node.region));
        let regions: Vec<_> = regions.map(|node| json!({"name": node.region})).collect();
        let nodes: Vec<_> = config.nodes.iter().map(|node| brief(&config, node, &up)).collect();
        let mut report = json!({"regions": regions, "nodes": nodes});
        versions::add_versions(&mut report, &config, &versions);
        report
    }

    pub(crate) async fn status(&self) -> Json {
        let (layout, listed) = futures::join!(
            self.layout_within(Timeouts::STATUS),
            self.listed_version(Timeouts::STATUS)
        );
        let (layout, mut problems) = match layout {
            Ok(layout) => (layout, Vec::new()),
            Err(error) => {
                let led = self.group_status(GroupId::CATALOG, Timeouts::STATUS).await;
                let (what, remedy) = match led.ok().and_then(|led| led.status.rift) {
                    Some(rift) if rift.stops_the_group() => {
                        (format!("the catalog {rift}"), rift.remedy())
                    }
                    _ => (
                        error.message,
                        "bring back most of its members. Meanwhile, each region serves its own \
                         databases, but nothing can be created, moved or published",
                    ),
                };
                (Layout::default(), vec![Problem { what, remedy: remedy.into() }])
            }
        };
        let config = self.net().config();
        let edges = config.with_role(Role::Edge).map(|node| node.id).collect();
        let survey = self.survey(edges, layout.groups.keys().copied().collect());
        let peers = config.nodes.iter().filter(|n| n.role != Role::Store && layout.is_needed(n.id));
        let peers: Vec<_> = peers.map(|node| node.id).collect();
        let checkups =
            peers.iter().map(async |id| Some((*id, self.checkup_of(*id, &peers).await?)));
        let checkups = join_all(checkups.collect::<Vec<_>>());
        let versions = self.versions_of(config.nodes.iter().map(|node| node.id).collect());
        let shortages = join_all(Vec::from_iter(peers.iter().map(|id| self.shortages_of(*id))));
        let (mut survey, mut up, troubles, checkups, versions, shortages) = futures::join!(
            survey,
            self.nodes_up(&config),
            self.troubles(),
            checkups,
            versions,
            shortages
        );
        // A catalog that only waits to be vouched for is reported as that.
        let mut waiting = survey.nodes.values().flat_map(|node| &node.unvouched);
        if waiting.any(|(group, _)| *group == GroupId::CATALOG) {
            problems.clear();
        }
        let checkups: BTreeMap<_, _> = checkups.into_iter().flatten().collect();
        let is_reached = |id: &&NodeId| checkups.values().any(|it| !it.unreached.contains(id));
        up.extend(peers.iter().filter(is_reached));
        problems.extend(troubles.into_iter().map(|what| Problem {
            what,
            remedy: "remove the cause; it is tried again by itself".into(),
        }));
        let profiles = checkups.values().flat_map(|it| &it.profile);
        let update = listed.map(|it| self.versions_seen(it, &layout, &survey, profiles));
        let (returned, stalled, overdue, using_libsql, slow_sweeps) = futures::join!(
            self.returned(&survey, &layout),
            self.stalled(&survey),
            self.overdue_erasures(),
            self.apps_using_python_libsql(),
            self.slow_sweeps(&survey)
        );
        problems
            .extend(overdue.map(|what| Problem { what, remedy: "mend what it waits for".into() }));
        // A living member keeps its copy of a group that was written off, and owes that group nothing.
        let is_needed = |group: &GroupId| !self.router().is_written_off(*group);
        for (_, node) in survey.nodes.iter_mut().filter(|(id, _)| !layout.is_dead(**id)) {
            node.groups.retain(is_needed);
            node.coming_back.retain(|(group, _)| is_needed(group));
        }
        let mut findings = Findings {
            config: &config,
            layout,
            survey,
            checkups,
            up,
            problems: Vec::new(),
            warnings: slow_sweeps,
        };
        findings.check_links(self.net().me(), &peers);
        findings.check_disputes();
        findings.check_parted();
        findings.check_vouching();
        findings.check_leases();
        findings.check_lake();
        findings.check_rifts(&returned);
        config.nodes.iter().for_each(|node| findings.check_node(node));
        peers.iter().zip(shortages).for_each(|(id, it)| findings.check_shortages(*id, it));
        findings.check_groups();
        findings.check_seats();
        findings.check_moves(&stalled);
        findings.check_layout();
        findings.check_zones();
        findings.check_headroom();
        findings.check_residency();
        findings.check_stopping();
        findings.check_settings();
        findings.check_clocks();
        findings.warnings.extend(using_libsql.iter().map(|app| Problem {
            what: format!("Python's libsql, which hides errors, has used {app} in the last week"),
            remedy: format!(
                "move its programs to the Python package `tidewater`, and then run \
                 `tidewater schema python-libsql {app} --refuse`"
            ),
        }));
        update.iter().for_each(|seen| findings.check_versions(seen));
        findings.check_outdated(|node| self.net().is_outdated(node));
        findings.problems.append(&mut problems);
        findings.count_once(&stalled);
        let mut report = findings.report();
        versions::add_versions(&mut report, &config, &versions);
        report
    }
}

fn brief(config: &ClusterConfig, node: &NodeConfig, up: &BTreeSet<NodeId>) -> Json {
    let (url, up) = (config.url(node), up.contains(&node.id));
    json!({"name": node.name, "role": node.role, "region": node.region, "url": url, "up": up})
}

/// Rounded up to a tenth, so that a trickle of requests doesn't read as none.
fn shown_rate(per_second: f32) -> f64 {
    // A sum of no rates is -0.
    (f64::from(per_second).abs() * 10.0).ceil() / 10.0
}

impl Findings<'_> {
    fn problem(&mut self, what: String, remedy: impl Into<String>) {
        self.problems.push(Problem { what, remedy: remedy.into() });
    }

    fn names<'n>(&self, nodes: impl IntoIterator<Item = &'n NodeId>) -> Vec<&str> {
        nodes.into_iter().filter_map(|id| Some(self.config.node(*id)?.name.as_str())).collect()
    }

    fn check_links(&mut self, me: NodeId, peers: &[NodeId]) {
        let up = peers.iter().filter(|id| self.up.contains(id));
        let unreached = self.checkups.iter().flat_map(|(node, checkup)| {
            checkup.unreached.iter().filter(|id| self.up.contains(id)).map(|id| (*node, *id))
        });
        let unheard = up.clone().filter(|id| !self.checkups.contains_key(id)).map(|id| (me, *id));
        let nodes = up.chain([&me]).collect::<BTreeSet<_>>().into_iter();
        let nodes: Vec<_> = nodes.filter_map(|id| self.config.node(*id)).collect();
        for (near, far) in name_broken(&nodes, &unreached.chain(unheard).collect()) {
            self.problem(
                format!("the link between {near} and {far} is down"),
                "both ends are running, so check the network between them, and their peer ports",
            );
        }
    }

    fn check_rifts(&mut self, returned: &BTreeMap<GroupId, LeaderReport>) {
        let rifts = self.survey.groups.iter().filter_map(|(id, led)| Some((*id, led.status.rift?)));
        for (id, rift) in rifts.collect::<Vec<_>>() {
            self.problem(format!("{} {rift}", self.group_name(id)), rift.remedy());
        }
        for id in self.layout.written_off.clone() {
            self.problem(
                format!("the write-off of {} has not finished", self.group_name(id)),
                "unless it is running now, or waiting for leases, run `tidewater cluster write-off` again",
            );
        }
        for (id, LeaderReport { status, .. }) in returned {
            let members = self.names(&status.members).join(", ");
            let back = format!("group {id} was written off, and has come back on {members}");
            match status.oldest_unconfirmed {
                _ if status.rift != Some(Rift::WrittenOff) => self.problem(
                    format!("{back}, and has not yet heard that it must stop"),
                    "let those nodes reach the catalog or the lake, or switch them off",
                ),
                Some(time) => self.problem(
                    format!("{back}, with writes from {time} on that the lake never confirmed"),
                    Rift::WrittenOff.remedy(),
                ),
                None => self.warnings.push(Problem {
                    what: format!(
                        "{back}. It serves nothing, and has no write that the lake lacks"
                    ),
                    remedy: "switch those nodes off".into(),
                }),
            }
        }
    }

    fn check_vouching(&mut self) {
        // A leader may have been elected after its node answered, or the node may not have.
        let led = self.survey.groups.iter().filter(|(_, led)| led.status.awaits_witness);
        let led = led.filter_map(|(id, _)| Some((id, &self.layout.groups.get(id)?.route.region)));
        let listed = self.survey.nodes.values().flat_map(|node| &node.unvouched);
        let groups: BTreeMap<_, _> = led.chain(listed.map(|(id, region)| (id, region))).collect();
        let mut waiting = BTreeMap::<_, usize>::new();
        for (id, region) in groups {
            let is_on_copies = self.survey.nodes.values().any(|node| node.on_copies.contains(id))
                || self.survey.groups.get(id).is_some_and(|led| led.status.rests_on_copies);
            *waiting.entry((region.clone(), is_on_copies)).or_default() += 1;
        }
        for ((region, is_on_copies), count) in waiting {
            let groups = match region.is_empty() {
                true => "the catalog".into(),
                false => format!("{count} of the groups in {region}"),
            };
            let vouch = format!("tidewater cluster vouch {region}");
            let vouch = vouch.trim_end();
            match is_on_copies {
                true => self.problem(
                    format!(
                        "most members of {groups} have started on copies of their folders, which \
                         may lack the last writes, so nothing is served there"
                    ),
                    format!(
                        "if the folders were only moved while their nodes were stopped, run \
                         `{vouch}`. If they were put back from a backup, run `tidewater lake reseed`"
                    ),
                ),
                false => self.problem(
                    format!(
                        "every member of {groups} has restarted, and nothing is served there until \
                         a lake node says that their disks are not old copies"
                    ),
                    format!(
                        "let them reach a lake node that has read the store. Or, if no disk was put \
                         back from a copy, run `{vouch}`"
                    ),
                ),
            }
        }
    }

    fn check_lake(&mut self) {
        let config = self.config;
        if !config.with_role(Role::Lake).any(|node| self.layout.is_needed(node.id)) {
            self.problem("the cluster has no lake node left".into(), "add one");
        }
        for node in config.with_role(Role::Lake) {
            let name = &node.name;
            let what = match self.checkups.get(&node.id).map(|checkup| &checkup.lake) {
                None => continue,
                Some(Some(Ok(text))) => {
                    if serde_json::from_str::<LakeHealth>(text).is_ok_and(|it| it.has_hung_disk) {
                        let remedy = "check it, or replace the machine. Meanwhile, edges send \
                                      queries to the other lake nodes";
                        self.problem(format!("the disk of {name} hangs"), remedy);
                    }
                    continue;
                }
                Some(None) => format!("{name} is starting, and is waiting for the store"),
                Some(Some(Err(error))) => {
                    format!("{name} can't read the lake from the store: {error}")
                }
            };
            let remedy = format!(
                "check the store, the link between it and {name}, and that node's log. \
                 Meanwhile, edges keep writes in their buffers"
            );
            self.problem(what, remedy);
        }
        let read = self.checkups.values().filter_map(|it| it.lake.as_ref()?.as_ref().ok());
        let read = read.filter_map(|text| serde_json::from_str::<LakeHealth>(text).ok());
        let read = Vec::from_iter(read);
        for object in read.iter().flat_map(|lake| &lake.damaged).collect::<BTreeSet<_>>() {
            self.problem(
                format!("the object {object} in the store is damaged or missing"),
                "copy it back from a backup of the bucket. Meanwhile, reads that need it are refused",
            );
        }
        let unheard = read.iter().flat_map(|lake| &lake.retention_waits_for).map(String::as_str);
        let unheard = Vec::from_iter(unheard.collect::<BTreeSet<_>>()).join(", ");
        if !unheard.is_empty() {
            self.warnings.push(Problem {
                what: format!(
                    "a lake node expires no history until it has heard the retention of {unheard}"
                ),
                remedy: "start them, or declare them dead if they are gone for good".into(),
            });
        }
        let Ok(lake) = serde_json::from_value::<LakeHealth>(self.lake()) else { return };
        self.warnings.extend(lake.slow_nodes.iter().map(|name| Problem {
            what: format!(
                "{name} fell behind the other lake nodes, which have taken over its work"
            ),
            remedy:
                "check its CPU, its links and its firewall. It gets another try by itself".into(),
        }));
        if lake.lag_seconds <= LAG_SECONDS {
            return;
        }
        let behind = format!("the lake is {:.0} s behind", lake.lag_seconds);
        if let Some(error) = read.into_iter().find_map(|lake| lake.write_error) {
            self.problem(
                format!("{behind}, and can't write to the store: {error}"),
                "check the store's free space and the rights of the lake's keys. Meanwhile, edges \
                 keep writes in their buffers",
            );
        } else {
            let slowest = lake.slowest_group.map(|id| self.group_name(id));
            let slowest = slowest.unwrap_or("the edges".into());
            let remedy = "check that group, its link to the lake, and that the store takes writes";
            self.problem(format!("{behind}, and waits for {slowest}"), remedy);
        }
    }

    /// The newest status that a lake node read, or null.
    fn lake(&self) -> Json {
        let read = self.checkups.values().filter_map(|it| it.lake.as_ref()?.as_ref().ok());
        let read = read.filter_map(|text| serde_json::from_str::<Json>(text).ok());
        read.max_by_key(|lake| lake["snapshot"].as_u64()).unwrap_or_default()
    }

    fn check_layout(&mut self) {
        let members = |id: &GroupId| -> Vec<_> {
            let wanted = &self.layout.groups[id].route.members;
            let members = self.survey.groups.get(id).map_or(wanted, |led| &led.status.members);
            self.layout.configs(members).collect()
        };
        let is_crowded = |id: &&GroupId| count_hosts(members(id)) < members(id).len();
        let crowded = self.layout.groups.keys().filter(|_| !self.config.is_trial());
        let crowded = crowded.filter(is_crowded).map(|id| {
            let hosts: Vec<_> = members(id).iter().map(|node| &*node.host).collect();
            let (name, hosts) = (self.group_name(*id), hosts.join(", "));
            Problem {
                what: format!("members of {name} share a host ({hosts}), so its loss loses writes"),
                remedy: "see that edges are up on three hosts, and it moves apart by itself".into(),
            }
        });
        self.problems.extend(crowded.collect::<Vec<_>>());
        for region in &self.config.spanning_regions {
            let is_at_risk = |group: &&GroupEntry| {
                let route = &group.route;
                let voters = self.survey.groups.get(&route.group).map(|led| &led.status.members);
                // In a swap, the two that stay can do without both of the others.
                let now = voters.filter(|it| it.len() <= MEMBERS).unwrap_or(&route.members);
                [now, &route.members]
                    .iter()
                    .any(|it| 2 * self.layout.count_in(region, it) >= it.len())
            };
            let at_risk = self.layout.groups_in(region).filter(is_at_risk).count();
            if at_risk > 0 {
                self.problems.push(Problem {
                    what: format!(
                        "{region} is listed as spanning, but {at_risk} of its groups would not \
                         survive its loss"
                    ),
                    remedy: "see that two edges are up in other open regions, inside its \
                             jurisdiction if it has one, and they spread by themselves"
                        .into(),
                });
            }
        }
        let catalog =
            self.layout.groups.get_key_value(&GroupId::CATALOG).map(|(id, _)| members(id));
        if let Some(region) = region_that_the_catalog_needs(&catalog.unwrap_or_default()) {
            self.warnings.push(Problem {
                what: format!(
                    "the catalog can't survive the loss of {region}, and recovering databases \
                     from the lake needs it"
                ),
                remedy: "keep an edge open in each of three regions".into(),
            });
        }
    }

    fn check_settings(&mut self) {
        let profiles =
            self.checkups.iter().filter_map(|(id, it)| Some((*id, it.profile.as_ref()?)));
        for (what, remedy) in settings::remarks(&profiles.collect()) {
            self.warnings.push(Problem { what, remedy: remedy.into() });
        }
        if self.config.lake.erase_time() < SHORTEST_ERASURE {
            self.warnings.push(Problem {
                what: "`lake.erase_seconds` is shorter than an erasure may take".into(),
                remedy: format!("raise it to at least {}", SHORTEST_ERASURE.as_secs()),
            });
        }
    }

    fn group_name(&self, id: GroupId) -> String {
        match self.layout.groups.get(&id) {
            _ if id == GroupId::CATALOG => "the catalog's group".into(),
            Some(group) => format!("group {id} in {}", group.route.region),
            None => format!("group {id}"),
        }
    }

    fn check_node(&mut self, node: &NodeConfig) {
        let name = &node.name;
        if !self.up.contains(&node.id) && self.layout.is_needed(node.id) {
            let remedy = match node.role {
                Role::Store => "start it. Until then, edges keep writes in their buffers".into(),
                _ => format!(
                    "start it, or if it is gone for good, run `tidewater cluster declare-dead {name}`"
                ),
            };
            let askers = self.checkups.keys().filter_map(|id| self.config.node(*id));
            let askers = BTreeSet::from_iter(askers.map(|asker| place(&asker.region)));
            let what = match Vec::from_iter(askers) {
                askers if (1..=3).contains(&askers.len()) => format!(
                    "{name} is not answering: it is down, or its link to {} is",
                    askers.join(" and ")
                ),
                _ => format!("{name} is not answering: it is down, or all its links are"),
            };
            self.problem(what, remedy);
        }
        for work in self.checkups.get(&node.id).map(|it| it.crashes.clone()).unwrap_or_default() {
            self.problem(
                format!("{name} refuses {work}, which has crashed it"),
                "report the bug, with that node's log. To let it try again, delete the file \
                 `crashes` in its folder and restart it",
            );
        }
        if self.checkups.get(&node.id).is_some_and(|it| it.loses_packets) {
            self.problem(
                format!("{name} loses packets to or from its neighbours, and takes no clients"),
                "check its network and its MTU",
            );
        }
        let Some(status) = self.survey.nodes.get(&node.id).cloned() else { return };
        if !self.layout.nodes.is_empty() && !self.layout.nodes.contains_key(&node.id) {
            let remedy = format!("run `tidewater cluster add {name}`");
            self.problem(format!("{name} is running, but has not joined"), remedy);
        }
        let mut awaited: BTreeSet<_> = status.coming_back.iter().flat_map(|it| &it.1).collect();
        awaited.retain(|node| !status.disputes.iter().any(|it| it.rivals.contains(node)));
        if !awaited.is_empty() {
            let awaited = self.names(awaited).join(" and ");
            let what =
                format!("{name} has restarted, and can't vote until it hears from {awaited}");
            self.problem(
                what,
                format!("start {awaited}, or declare it dead if it is gone for good"),
            );
        }
        if status.buffer_bytes > status.buffer_cap_bytes / 2 {
            let (used, cap) = (ByteSize(status.buffer_bytes), ByteSize(status.buffer_cap_bytes));
            let what = format!("{name} has used {used} of its {cap} buffer");
            self.problem(
                what,
                "restore its link to the lake, or the store, before writes are refused",
            );
        }
        status.fitness.iter().for_each(|it| self.check_fitness(node, it));
        if status.has_hung_disk {
            let what = format!("the disk of {name} hangs");
            self.problem(what, format!("check it, and see that {} has a spare", node.region));
        }
        if status.disk_free_bytes < LOW_DISK.0 {
            let what = format!("{name} has {} of disk left", ByteSize(status.disk_free_bytes));
            self.problem(what, format!("free some room, or add a node to {}", node.region));
        }
    }

    /// Counts each database that has arrived only at its new home.
    fn count_once(&mut self, stalled: &[Stalled]) {
        for Stalled { source, sealed, adopted, .. } in stalled {
            let Some(LeaderReport { status, .. }) = self.survey.groups.get_mut(source) else {
                continue;
            };
            for database in sealed.iter().filter(|it| adopted.contains(&it.db)) {
                status.databases = status.databases.saturating_sub(1);
                status.size_bytes = status.size_bytes.saturating_sub(database.size_bytes);
            }
        }
    }

    fn check_moves(&mut self, stalled: &[Stalled]) {
        for Stalled { source, target, sealed, .. } in stalled {
            let members = self.layout.groups.get(target).map_or(&[][..], |it| &it.route.members);
            let running = members.iter().filter(|it| self.up.contains(it)).count();
            let remedy = match self.survey.groups.contains_key(target)
                || 2 * running > members.len()
            {
                true => {
                    "that group is running, so check the link between the two. The move then goes on by itself"
                }
                false => "bring that group or its links back. Write it off only if it is lost",
            };
            let which = match &sealed[..] {
                [] => "some databases".into(),
                [only] => only.name.clone(),
                [first, others @ ..] => format!("{} and {} more", first.name, others.len()),
            };
            let (source, target) = (self.group_name(*source), self.group_name(*target));
            self.problem(
                format!(
                    "{source} can't serve {which}, since the move to {target} has had no answer"
                ),
                remedy,
            );
        }
    }

    fn is_dead(&self, node: NodeId) -> bool {
        self.layout.nodes.get(&node).is_some_and(|node| node.state == NodeState::Dead)
    }

    /// A member that the cluster has let go is not reported as down, though its groups miss it.
    fn check_shortages(&mut self, node: NodeId, lacking: Vec<String>) {
        for what in lacking {
            self.problem(
                format!("{} is refusing work for lack of {what}", self.names([&node]).concat()),
                "send it less at once, or raise that limit. It recovers by itself",
            );
        }
    }

    fn check_seats(&mut self) {
        for node in self.layout.nodes.values().map(|node| &node.config) {
            let is_missed = self.is_dead(node.id)
                || !self.layout.is_needed(node.id) && !self.up.contains(&node.id);
            let seats = self.layout.groups.iter().filter(|(id, group)| {
                let voters = self.survey.groups.get(id).map(|led| &led.status.members);
                voters.unwrap_or(&group.route.members).contains(&node.id)
            });
            let (name, seats) = (&node.name, seats.count());
            if !is_missed && seats > 0 && self.layout.nodes[&node.id].state == NodeState::Draining {
                self.problems.push(Problem {
                    what: format!("{name} is being drained, and is still a member of {seats} groups"),
                    remedy: format!(
                        "wait for it. If that lasts, add an edge, or run `tidewater cluster add {name}`"
                    ),
                });
            }
            if is_missed && seats > 0 {
                let state = if self.is_dead(node.id) { "was declared dead" } else { "is down" };
                self.problems.push(Problem {
                    what: format!(
                        "{name} {state}, and is still a member of {seats} groups, which stop if \
                         another member does"
                    ),
                    remedy: format!(
                        "add an edge on another host in {}, unless it has a spare, and wait for \
                         that to take its place",
                        node.region
                    ),
                });
            }
        }
    }

    fn check_groups(&mut self) {
        let mut found = Vec::new();
        // Without the catalog, only the edges say what groups there are.
        let nodes = self.survey.nodes.values().filter(|_| self.layout.groups.is_empty());
        let held: BTreeSet<_> = nodes.clone().flat_map(|node| &node.groups).collect();
        for id in held.into_iter().filter(|id| !nodes.clone().any(|it| it.leading.contains(id))) {
            let what =
                format!("{} has no leader that can be reached from here", self.group_name(*id));
            found
                .push((what, "see that two of its members are up and can reach each other".into()));
        }
        for region in BTreeSet::from_iter(self.layout.active_edges().map(|edge| &edge.region)) {
            if self.layout.is_open(region)
                && !self.layout.lacks_room_inside(region)
                && self.layout.groups_in(region).all(|group| group.state == GroupState::Closed)
            {
                let what = format!("{region} has no group that takes databases");
                found.push((what, "wait for it, and see that its edges are up".into()));
            }
        }
        for (id, group) in &self.layout.groups {
            let name = self.group_name(*id);
            let Some(led) = self.survey.groups.get(id) else {
                if let Some((node, _)) =
                    self.survey.nodes.iter().find(|it| it.1.leading.contains(id))
                {
                    let leader = self.names([node]).join("");
                    let what = format!("{leader} leads {name}, but did not report on it in time");
                    found.push((
                        what,
                        "ask again, and check its load and links if this lasts".into(),
                    ));
                    continue;
                }
                let members = self.names(&group.route.members).join(", ");
                let remedy = format!(
                    "see that two of {members} are up and can reach each other. If all their \
                     disks were emptied, run `tidewater lake reseed`"
                );
                let is_heard = |member| self.survey.nodes.contains_key(member);
                let what = match group.route.members.iter().any(is_heard) {
                    true => format!("{name} has no leader, so it serves nothing"),
                    false => format!("{name} has no leader that can be reached from here"),
                };
                found.push((what, remedy));
                continue;
            };
            let behind = led.status.members.iter().filter(|m| !led.status.healthy.contains(m));
            let behind = behind.filter(|member| !self.is_dead(**member));
            // One that is down has been reported already.
            let behind = self.names(behind.filter(|member| self.up.contains(member))).join(" and ");
            if !behind.is_empty() {
                let remedy = "wait for it to catch up, and check its links and disk if this lasts";
                found.push((format!("{behind} is behind in {name}"), remedy.into()));
            }
            for db in &led.status.unmended {
                let what = format!("{db} has a damaged page that no member of {name} has lent");
                let remedy = format!(
                    "start any member that is down. If none is, make the database again from the \
                     lake: note the time, delete it, and run `tidewater db create {db} --region \
                     REGION --from {db}@TIME`"
                );
                found.push((what, remedy));
            }
            for db in &led.status.unrebuilt {
                let what =
                    format!("{db} is not served, as a reseed could not rebuild it in {name}");
                let remedy = "remove the cause that the reseed gave, and run `tidewater lake \
                              reseed` again. Or delete the database";
                found.push((what, remedy.into()));
            }
            if self.survey.lag_seconds(led) > LAG_SECONDS {
                let what =
                    format!("the lake is {:.0} s behind {name}", self.survey.lag_seconds(led));
                found.push((what, "check the lake nodes, the store and the links to them".into()));
            }
            if group.state == GroupState::Founding || !group.settled {
                found.push((format!("{name} is taking on members"), "wait for it".into()));
            }
        }
        found.into_iter().for_each(|(what, remedy)| self.problem(what, remedy));
    }

    fn report(&self) -> Json {
        let regions = self.layout.regions.keys().map(|name| {
            let groups = self.layout.groups_in(name);
            let led = groups.filter_map(|group| self.survey.groups.get(&group.route.group));
            let mut region = json!(Progress::of(name, &self.layout, &self.survey));
            let load: f32 = led.clone().map(|led| led.status.requests_per_second).sum();
            region["jurisdiction"] = json!(self.layout.jurisdictions.of(name));
            region["requests_per_second"] = json!(shown_rate(load));
            region["lag_seconds"] =
                json!(led.map(|led| self.survey.lag_seconds(led)).fold(0.0, f64::max));
            region
        });
        let nodes = self.config.nodes.iter().map(|node| {
            let mut report = brief(self.config, node, &self.up);
            report["state"] = json!(self.layout.nodes.get(&node.id).map(|node| node.state));
            report["zone"] =
                json!(self.layout.nodes.get(&node.id).map_or(node, |it| &it.config).zone);
            report["safe_to_stop"] = json!(self.is_safe_to_stop(node));
            if let Some(status) = self.survey.nodes.get(&node.id) {
                report["groups"] = json!(status.groups.len());
                report["leading"] = json!(status.leading.len());
                report["buffer_bytes"] = json!(status.buffer_bytes);
                report["buffer_cap_bytes"] = json!(status.buffer_cap_bytes);
                report["disk_free_bytes"] = json!(status.disk_free_bytes);
                report["lease_seconds"] = json!(status.lease.map(|(left, _)| left.as_secs()));
            }
            report
        });
        let groups = self.layout.groups.iter().map(|(id, group)| {
            let led = self.survey.groups.get(id);
            let leaders = led.and_then(|led| led.status.leaders.as_deref()).into_iter().flatten();
            let leaders = Vec::from_iter(leaders.map(|(node, since)| {
                json!({"name": self.names([node]).pop(), "since": since.to_string()})
            }));
            json!({
                "id": id,
                "region": (*id != GroupId::CATALOG).then_some(&group.route.region),
                "state": group.state,
                "leader": self.names(led.map(|led| &led.leader)).pop(),
                "leader_since": leaders.first().map(|it| &it["since"]),
                "leaders": leaders,
                "members": self.names(led.map_or(&group.route.members, |led| &led.status.members)),
                "databases": led.map(|led| led.status.databases),
                "size_bytes": led.map(|led| led.status.size_bytes),
                "requests_per_second": led.map(|led| shown_rate(led.status.requests_per_second)),
                "lag_seconds": led.map(|led| self.survey.lag_seconds(led)),
            })
        });
        json!({
            "healthy": self.problems.is_empty(),
            "problems": self.problems,
            "warnings": self.warnings,
            "lake": self.lake(),
            "time_uncertainty_seconds": self.time_uncertainty_seconds(),
            "regions": regions.collect::<Vec<_>>(),
            "nodes": nodes.collect::<Vec<_>>(),
            "groups": groups.collect::<Vec<_>>(),
        })
    }
}

mod ailments;
mod clocks;
mod disputes;
mod headroom;
mod leases;
mod residency;
mod stopping;
mod sweeps;
#[cfg(test)]
mod tests;
mod versions;
mod zones;
