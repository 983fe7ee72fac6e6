//! Carries out the steps of [`tidewater_model::updates`]. The driver finishes what a call leaves undone.

use crate::Control;
use crate::layout::Layout;
use crate::settings::Profile;
use crate::survey::Survey;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, tables};
use tidewater_model::config::Role;
use tidewater_model::home::GroupCall;
use tidewater_model::updates::{ClusterVersion, Listed, NodeVersion, OLDEST_SERVED, Seen, Step};
use tidewater_model::{Code, GroupId, NodeId, Result};
use tokio::time::{Instant, sleep};

/// It outlasts an election or a change of committer, which the update's last restart may have begun.
const PATIENCE: Duration = Duration::from_secs(20);
const SHORTEST_ROUND: Duration = Duration::from_millis(200);

/// How a lake node reads the version in `head`, and raises it.
pub(crate) struct HeadVersion {
    read: Box<dyn Fn() -> Option<ClusterVersion> + Send + Sync>,
    raise: Box<dyn Fn(ClusterVersion) -> BoxFuture<'static, Result<()>> + Send + Sync>,
}

impl Control {
    pub fn finalize_lake_with<Raising: Future<Output = Result<()>> + Send + 'static>(
        &self,
        read: impl Fn() -> Option<ClusterVersion> + Send + Sync + 'static,
        raise: impl Fn(ClusterVersion) -> Raising + Send + Sync + 'static,
    ) {
        let raise = Box::new(move |version| raise(version).boxed());
        self.0.head_version.get_or_init(|| HeadVersion { read: Box::new(read), raise });
    }

    pub(crate) fn head_version(&self) -> Option<ClusterVersion> {
        (self.0.head_version.get()?.read)()
    }

    pub(crate) async fn raise_head_version(&self, version: ClusterVersion) {
        if let Some(lake) = self.0.head_version.get()
            && let Err(error) = (lake.raise)(version).await
        {
            tracing::warn!(%error, "can't write the cluster's version in `head`");
        }
    }

    /// What any node may be sent, and the catalog may hold.
    pub async fn cluster_version(&self) -> Result<ClusterVersion> {
        Ok(self.listed_version(Timeouts::COMMIT).await?.in_force.max(OLDEST_SERVED))
    }

    pub(crate) async fn listed_version(&self, timeouts: Timeouts) -> Result<Listed> {
        let sql = Sql::new("SELECT decided, in_force FROM cluster_version");
        let catalog = self.catalog().within(timeouts);
        let listed =
            catalog.read(sql, |row| Listed { decided: row.get(), in_force: row.get() }).await?[0];
        self.net().learn_cluster_version(listed.decided);
        Ok(listed)
    }

    /// Returns the cluster's version before and after.
    pub(crate) async fn finalize(&self) -> Result<(ClusterVersion, ClusterVersion)> {
        let mut seen = self.look_at_versions().await?;
        let stores = self.stores_that_count().await;
        seen.nodes.extend(stores.clone());
        let version = seen.finalizable().map_err(|nodes| self.refusal(&seen, &nodes))?;
        if seen.listed.decided < version {
            self.take_step(Step::Decide, version).await?;
        }
        join_all(stores.into_keys().map(|store| self.take_step(Step::Bind(store), version))).await;
        self.finish_finalizing().await.map_err(|error| {
            Code::Unavailable.error(format!(
                "cluster version {version} is decided, and the rest follows by itself, but {}",
                error.message
            ))
        })?;
        Ok((seen.listed.in_force, version))
    }

    /// Nothing else needs a store's peer port, so one that is up and doesn't answer there is passed over.
    async fn stores_that_count(&self) -> BTreeMap<NodeId, Option<NodeVersion>> {
        let config = self.net().config();
        let asks = config.with_role(Role::Store).cloned().map(|store| async move {
            let version = self.net().ask_version(store.id, None).await.ok();
            (version.is_some() || !self.is_up(&store).await).then_some((store.id, version))
        });
        join_all(asks.collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }

    fn refusal(&self, seen: &Seen, nodes: &[NodeId]) -> tidewater_model::Error {
        let describe = |id: &NodeId| match &seen.nodes[id] {
            Some(NodeVersion { tidewater, speaks, .. }) => format!(
                "{} still runs Tidewater {tidewater}, of cluster version {speaks}",
                self.node_name(*id)
            ),
            None => format!("{} is not answering", self.node_name(*id)),
        };
        Code::Conflict.error(format!(
            "nothing was changed, as {}: update and start each node, or else drain it or declare it dead",
            Vec::from_iter(nodes.iter().map(describe)).join(", and ")
        ))
    }

    pub(crate) async fn finish_finalizing(&self) -> Result<()> {
        let give_up = Instant::now() + PATIENCE;
        let mut failure = Code::Unavailable.error("it is taking long");
        loop {
            let seen = self.look_at_versions().await?;
            let (steps, version) = (seen.next_steps(), seen.reached());
            if steps.is_empty() {
                return Ok(());
            } else if Instant::now() >= give_up {
                return Err(failure);
            }
            let taken = join_all(steps.into_iter().map(|step| self.take_step(step, version)));
            let (taken, ()) = futures::join!(taken, sleep(SHORTEST_ROUND));
            failure = taken.into_iter().find_map(Result::err).unwrap_or(failure);
        }
    }

    async fn take_step(&self, step: Step, version: ClusterVersion) -> Result<()> {
        tracing::info!(?step, %version, "writing the cluster's version");
        let waits_for = |what| Code::Unavailable.error(format!("it waits for {what}"));
        match step {
            Step::Decide => {
                let sql = Sql::new("UPDATE cluster_version SET decided = ?1 WHERE decided < ?1");
                self.catalog().write([sql.bind(version)]).await.map(drop)
            }
            Step::Bind(node) => {
                let bound = self.net().ask_version(node, Some(version)).await;
                bound.map(drop).map_err(|_| waits_for(self.node_name(node)))
            }
            Step::Head => {
                let lakes =
                    Vec::from_iter(self.net().config().with_role(Role::Lake).map(|it| it.id));
                for lake in lakes {
                    if self.finalize_head_at(lake, version).await >= Some(version) {
                        return Ok(());
                    }
                }
                Err(waits_for("the lake to commit".into()))
            }
            Step::Group(group) => {
                let call = GroupCall::Finalize(version);
                let logged = self.router().call_group(group, call, Timeouts::COMMIT).await;
                logged.map(drop).map_err(|_| waits_for(format!("group {group}")))
            }
            Step::Enforce => tables::put_in_force(self.router(), version).await,
        }
    }

    /// For a group that is about to open.
    pub(crate) async fn give_cluster_version(&self, group: GroupId) -> Result<()> {
        self.take_step(Step::Group(group), self.cluster_version().await?).await
    }

    pub(crate) async fn founding_version(&self) -> ClusterVersion {
        let config = self.net().config();
        let nodes = config.nodes.iter().filter(|it| it.role != Role::Store).map(|it| it.id);
        let nodes = self.versions_of(nodes.collect()).await;
        Seen { nodes, ..Seen::default() }.founding_version()
    }

    pub(crate) async fn versions_of(
        &self,
        nodes: Vec<NodeId>,
    ) -> BTreeMap<NodeId, Option<NodeVersion>> {
        let ask = |node| async move { (node, self.net().ask_version(node, None).await.ok()) };
        join_all(nodes.into_iter().map(ask)).await.into_iter().collect()
    }

    async fn look_at_versions(&self) -> Result<Seen> {
        let (layout, listed) =
            futures::try_join!(self.layout(), self.listed_version(Timeouts::COMMIT))?;
        let survey = self.survey(Vec::new(), layout.groups.keys().copied().collect()).await;
        let profiles =
            self.needed_nodes(&layout, &survey).into_iter().map(|id| self.profile_of(id));
        let profiles = Vec::from_iter(join_all(profiles).await.into_iter().flatten());
        Ok(self.versions_seen(listed, &layout, &survey, &profiles))
    }

    /// One that is being drained counts until it has left its last group.
    fn needed_nodes(&self, layout: &Layout, survey: &Survey) -> Vec<NodeId> {
        let is_seated = |id| survey.groups.values().any(|led| led.status.members.contains(&id));
        let config = self.net().config();
        let nodes = config.nodes.iter().filter(|node| layout.has_say(node)).map(|node| node.id);
        nodes.filter(|id| layout.is_needed(*id) || is_seated(*id) && !layout.is_dead(*id)).collect()
    }

    pub(crate) fn versions_seen<'a>(
        &self,
        listed: Listed,
        layout: &Layout,
        survey: &Survey,
        profiles: impl IntoIterator<Item = &'a Profile>,
    ) -> Seen {
        let profiles = BTreeMap::from_iter(profiles.into_iter().map(|it| (it.node.id, it)));
        let nodes = self.needed_nodes(layout, survey).into_iter();
        let groups = layout.groups.keys().filter(|id| !layout.written_off.contains(id));
        // A group that waits for an operator logs nothing, and so is as good as silent.
        let of_group = |id: &GroupId| {
            let status = survey.groups.get(id).map(|led| &led.status);
            let status = status.filter(|it| it.rift.is_none() && !it.awaits_witness);
            (*id, status.map(|it| it.cluster_version))
        };
        Seen {
            listed,
            nodes: nodes.map(|id| (id, profiles.get(&id).map(|it| it.version.clone()))).collect(),
            head: profiles.values().filter_map(|it| it.head_version).max(),
            groups: groups.map(of_group).collect(),
        }
    }
}
