//! Sees erasures to their end: takes the edges through each batch that the lake begins, and notes in
//! the catalog when a database's bytes have left both. Each step is safe to repeat, on any node.

use crate::Control;
use crate::checkup::LakeHealth;
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::erasure::{Purge, Purged, Waves};
use tidewater_model::home::{NodeCall, NodeStatus};
use tidewater_model::updates::Since;
use tidewater_model::{DbId, NodeId, Result, SnapshotId, Timestamp};

/// The first wave waits for this fraction of an erasure's time, at most.
const PATIENCE_DIVISOR: u32 = 16;
/// With less time than this, the edges' usual pace of checkpoints is too slow.
const URGENT_TIME: Duration = Duration::from_secs(60 * 60);
/// Each call to an edge names at least so many of the last finished erasures, in case it was put back.
const LEAST_REPEATED: usize = 10_000;

/// A place that an erased database's bytes must leave.
#[derive(Clone, Copy)]
pub enum Place {
    Lake,
    Edges,
}

impl Place {
    fn column(self) -> &'static str {
        match self {
            Self::Lake => "left_lake",
            Self::Edges => "left_edges",
        }
    }
}

/// The edges' way through one batch.
pub struct EdgePurge {
    pub batch: SnapshotId,
    began: Timestamp,
    waves: Waves,
    /// What the catalog was last told that each database waits for.
    noted: BTreeMap<DbId, String>,
}

impl Control {
    pub async fn count_erasures(&self) -> Result<usize> {
        Ok(self.catalog().read(Sql::new("SELECT count(*) FROM erasures"), |row| row.get()).await?
            [0])
    }

    /// A catalog that was put back has them live again.
    pub async fn delete_again(&self, databases: &[DbId]) -> Result<()> {
        let live = Sql::new(
            "SELECT id FROM databases
             WHERE id IN (SELECT value FROM json_each(?)) AND state NOT IN ('deleting', 'deleted')",
        );
        match &self.catalog().read(live.bind(json(&databases)), |row| row.get()).await?[..] {
            [] => Ok(()),
            live => self.begin_deletes(live).await.map(drop),
        }
    }

    /// The erased databases whose bytes may still be there, in order.
    pub async fn yet_to_leave(&self, place: Place) -> Result<Vec<DbId>> {
        let sql = Sql::new(format!(
            "SELECT db FROM erasures INDEXED BY erasures_unfinished
             WHERE (left_lake ISNULL OR left_edges ISNULL) AND {} ISNULL ORDER BY db",
            place.column()
        ));
        self.catalog().read(sql, |row| row.get()).await
    }

    /// With `false`, they have come back with an older copy.
    pub async fn note_left(&self, place: Place, databases: &[DbId], have_left: bool) -> Result<()> {
        if databases.is_empty() {
            return Ok(());
        }
        let (column, is_of_edges) = (place.column(), matches!(place, Place::Edges));
        let sql = Sql::new(format!(
            "UPDATE erasures SET {column} = ?, waits_for = iif(? OR left_edges NOTNULL, NULL, waits_for)
             WHERE db IN (SELECT value FROM json_each(?))"
        ));
        let sql = sql.bind(have_left.then(|| self.now())).bind(is_of_edges).bind(json(&databases));
        self.catalog().write([sql]).await.map(drop)
    }

    /// Says why these have yet to leave the lake. While they wait for the edges too, that is said instead.
    pub async fn note_lake_waits_for(&self, databases: &[DbId], why: &str) -> Result<()> {
        let unsaid =
            "db IN (SELECT value FROM json_each(?1)) AND left_lake ISNULL AND left_edges NOTNULL
            AND waits_for IS NOT ?2";
        let of =
            |sql: &str| Sql::new(format!("{sql} WHERE {unsaid}")).bind(json(&databases)).bind(why);
        if databases.is_empty()
            || self.catalog().read(of("SELECT 1 FROM erasures"), |_| ()).await?.is_empty()
        {
            return Ok(());
        }
        self.catalog().write([of("UPDATE erasures SET waits_for = ?2")]).await.map(drop)
    }

    /// Notes that these, of which the bucket had nothing by `snapshot`, have left the lake, once that holds of
    /// every lake node's caches too. A node drops those as it reads such a `head`, and so must say that it has.
    pub async fn note_left_the_lake(&self, databases: &[DbId], snapshot: SnapshotId) -> Result<()> {
        if databases.is_empty() {
            return Ok(());
        }
        let (layout, config) = (self.layout().await?, self.net().config());
        let doubt = async |node: &NodeConfig| {
            let Some(checkup) = self.checkup_of(node.id, &[]).await else {
                return Some(silence_of(&node.name));
            };
            let health = checkup.lake.and_then(|it| serde_json::from_str(&it.ok()?).ok());
            let has_read = health.is_some_and(|it: LakeHealth| it.snapshot >= snapshot);
            let name = &node.name;
            (!has_read)
                .then(|| format!("{name} can't read the store, and may have cached its rows"))
        };
        let lakes = config.with_role(Role::Lake).filter(|it| !layout.is_dead(it.id));
        match join_all(Vec::from_iter(lakes.map(&doubt))).await.into_iter().flatten().next() {
            Some(why) => self.note_lake_waits_for(databases, &why).await,
            None => self.note_left(Place::Lake, databases, true).await,
        }
    }

    /// The erased databases under whose names the audit trail has a restore, in order.
    pub async fn erased_after_restores(&self) -> Result<Vec<DbId>> {
        let sql = Sql::new(
            "SELECT erasures.db FROM erasures CROSS JOIN databases d ON d.id = erasures.db WHERE EXISTS (
                SELECT 1 FROM audit INDEXED BY audit_by_db WHERE audit.db = d.name AND action = 'restore')
             ORDER BY erasures.db",
        );
        self.catalog().read(sql, |row| row.get()).await
    }

    pub fn begin_edge_purge(&self, batch: SnapshotId, began: Timestamp) -> EdgePurge {
        let patience = self.net().config().lake.erase_time() / PATIENCE_DIVISOR;
        let waves = Waves::new(self.now().plus(patience.max(Duration::from_secs(10))));
        EdgePurge { batch, began, waves, noted: BTreeMap::new() }
    }

    /// Asks each edge once. That goes on after the last of `databases` has left, since an edge may be
    /// put back, and must then wait to be rid of those that have `left` too. Each of those comes with
    /// the snapshot that ended it, latest first, and is unfinished again while an edge may have its bytes.
    pub async fn purge_edges(
        &self,
        purge: &mut EdgePurge,
        mut databases: Vec<DbId>,
        left: &[(DbId, SnapshotId)],
    ) -> Result<()> {
        let layout = self.layout().await?;
        let edges = layout.nodes.values().map(|node| &node.config);
        let edges = Vec::from_iter(edges.filter(|it| it.role == Role::Edge));
        let ask = async |edge: NodeId| {
            let mut repeated = left;
            if left.len() > LEAST_REPEATED && !layout.is_dead(edge) {
                let status = self.call_node(edge, &NodeCall::Status, Timeouts::STATUS).await?;
                repeated = to_repeat(left, status.residue.and_then(|it| it.purged_to));
            }
            let call = NodeCall::Purge(Purge {
                batch: purge.batch,
                wave: purge.waves.wave(),
                databases: databases
                    .iter()
                    .copied()
                    .chain(repeated.iter().map(|it| it.0))
                    .collect(),
                deleted_by: purge.began,
                is_urgent: self.net().config().lake.erase_time() < URGENT_TIME,
                is_open: Some(Since::always(!databases.is_empty())),
            });
            self.call_node(edge, &call, Timeouts::STATUS).await
        };
        let replies = join_all(Vec::from_iter(edges.iter().map(|edge| ask(edge.id)))).await;
        let answers = edges.iter().zip(&replies).filter_map(|(edge, reply)| {
            Some(returned_with(reply.as_ref().ok()?, layout.is_dead(edge.id), left))
        });
        let returned = Vec::from_iter(BTreeSet::from_iter(answers.flatten()));
        self.note_left(Place::Edges, &returned, false).await?;
        let replies = edges.into_iter().zip(replies.into_iter().map(|reply| reply.ok()?.purged));
        // One that was declared dead counts for as long as it answers.
        let (edges, replies): (Vec<_>, Vec<_>) =
            replies.filter(|(edge, reply)| reply.is_some() || !layout.is_dead(edge.id)).unzip();
        let is_over = purge.waves.hear(&replies, self.now());

        // A lake node drops its copies when it hears of an erasure, and when it starts.
        let config = self.net().config();
        let lakes = config.with_role(Role::Lake).filter(|it| !layout.is_dead(it.id));
        let lakes = Vec::from_iter(lakes.filter(|_| !databases.is_empty()));
        let are_up = join_all(Vec::from_iter(lakes.iter().map(|it| self.is_up(it)))).await;
        let silent = lakes.iter().zip(are_up).filter(|(_, is_up)| !is_up);
        let silent = Vec::from_iter(silent.map(|(node, _)| (&*node.name, &None)));
        let names = edges.iter().map(|edge| &*edge.name);
        let mut waits = waits_of(&databases, names.zip(&replies).chain(silent));
        waits.retain(|db, _| databases.binary_search(db).is_ok());
        if waits != purge.noted {
            let sql = Sql::new(
                "UPDATE erasures SET waits_for = given.value FROM json_each(?) given
                 WHERE db = CAST(given.key AS INTEGER) AND left_edges ISNULL",
            );
            self.catalog().write([sql.bind(json(&waits))]).await?;
        }
        databases.retain(|db| is_over && !waits.contains_key(db));
        purge.noted = waits;
        self.note_left(Place::Edges, &databases, true).await
    }

    /// For `tidewater status`.
    pub(crate) async fn overdue_erasures(&self) -> Option<String> {
        if self.net().erased().count() == 0 {
            return None;
        }
        let sql = Sql::new(
            "SELECT count(*), (SELECT name FROM databases WHERE id = db), min(at)
             FROM erasures INDEXED BY erasures_unfinished
             WHERE (left_lake ISNULL OR left_edges ISNULL) AND at < ?",
        );
        let sql = sql.bind(self.now().minus(self.net().config().lake.erase_time()));
        let read = self.catalog().within(Timeouts::STATUS).read(sql, |row| (row.get(), row.get()));
        let (count, name): (u64, Option<String>) = read.await.ok()?.pop()?;
        Some(format!(
            "{count} erased databases still have bytes after `lake.erase_seconds`: \
             `tidewater db show {}` says where",
            name?
        ))
    }
}

/// The finished erasures that an edge is told of. They include all that came after its last purge.
fn to_repeat(left: &[(DbId, SnapshotId)], purged_to: Option<SnapshotId>) -> &[(DbId, SnapshotId)] {
    let missed = left.partition_point(|(_, ended)| purged_to.is_some_and(|batch| batch < *ended));
    &left[..missed.max(LEAST_REPEATED).min(left.len())]
}

fn silence_of(node: &str) -> String {
    format!("{node} doesn't answer: start it, or declare it dead")
}

/// Those that had `left` the edges, and that this one may have. One that `is_dead` had no say in that.
fn returned_with(edge: &NodeStatus, is_dead: bool, left: &[(DbId, SnapshotId)]) -> Vec<DbId> {
    let purged_to = edge.residue.as_ref().and_then(|it| it.purged_to);
    let kept = match &edge.purged {
        Some(Purged::Done(folders)) if is_dead => folders.iter().flat_map(|it| &it.1).collect(),
        _ => BTreeSet::new(),
    };
    let may_have = |(db, ended): &&(DbId, SnapshotId)| {
        kept.contains(db) || purged_to.is_some_and(|batch| batch < *ended)
    };
    left.iter().filter(may_have).map(|it| it.0).collect()
}

/// What an operator must see to comes before what only takes time.
fn waits_of<'a>(
    databases: &[DbId],
    replies: impl Iterator<Item = (&'a str, &'a Option<Purged>)> + Clone,
) -> BTreeMap<DbId, String> {
    let silent = replies.clone().find(|(_, reply)| reply.is_none());
    let silent = silent.map(|(name, _)| silence_of(name));
    let busy = replies.clone().find_map(|reply| match reply {
        (name, Some(Purged::Underway(why))) => Some(format!("{name} {why}")),
        _ => None,
    });
    let of_all = silent.or(busy);
    let mut waits =
        BTreeMap::from_iter(databases.iter().filter_map(|db| Some((*db, of_all.clone()?))));
    for (name, reply) in replies {
        let Some(Purged::Done(folders)) = reply else { continue };
        for (folder, kept) in folders {
            let why = format!(
                "{name} keeps {folder}, which may have other databases' writes that are nowhere else: \
                 delete it once you don't want those"
            );
            waits.extend(kept.iter().map(|db| (*db, why.clone())));
        }
    }
    waits
}

#[test]
fn an_edge_that_was_put_back_is_told_of_every_erasure_since_its_image() {
    let left = Vec::from_iter((1..=25_000).rev().map(|it| (DbId(it), SnapshotId(it))));
    let told = [Some(25_000), Some(3), None].map(|it| to_repeat(&left, it.map(SnapshotId)).len());
    assert_eq!(told, [LEAST_REPEATED, 24_997, LEAST_REPEATED]);
}
