//! The catalog's part in leases: it grants them, and knows how long a write-off must wait for them.
//!
//! A grant is only a read, so it needs no room in any buffer. What is recorded is its opposite: that an
//! edge has been granted nothing since some time. A grant clears that note before it reads the fences,
//! and a write-off fences before it reads the note, so one of the two sees the other.

use crate::Control;
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_catalog::{CATALOG_CLOCK, Sql, Timeouts, json};
use tidewater_model::config::Role;
use tidewater_model::lease::{DEFAULT_LENGTH, Renewal};
use tidewater_model::{GroupId, NodeId, Result, Timestamp};

/// The `leases_end` of the groups that an operator has said are switched off.
const SWITCHED_OFF: Timestamp = Timestamp(0);

/// What the catalog knows of one edge's lease.
#[derive(Clone, Copy, PartialEq)]
pub struct LeaseNote {
    pub length: Duration,
    pub silent_for: Option<Duration>,
}

impl Control {
    /// For this edge. It counts from when this was called.
    pub async fn lease_from_catalog(&self) -> Result<Renewal> {
        let (me, length) = (self.net().me(), self.net().config().lease);
        if self.lease_notes(&[me].into()).await?[&me] != (LeaseNote { length, silent_for: None }) {
            let note = Sql::new("REPLACE INTO leases (node, millis) VALUES (?, ?)");
            self.catalog().write([note.bind(me).bind(length.as_millis() as u64)]).await?;
        }
        Ok(Renewal::whole(me, length, self.written_off().await?.into_iter().collect()))
    }

    async fn lease_notes(&self, edges: &BTreeSet<NodeId>) -> Result<BTreeMap<NodeId, LeaseNote>> {
        let sql = Sql::new(format!(
            "SELECT value, millis, max({CATALOG_CLOCK} - silent_since, 0)
             FROM json_each(?) LEFT JOIN leases ON node = value"
        ));
        let catalog = self.catalog().within(Timeouts::STATUS);
        let notes = catalog.read(sql.bind(json(edges)), |row| {
            let (edge, millis, micros): (_, Option<u64>, Option<u64>) =
                (row.get(), row.get(), row.get());
            let length = millis.map_or(DEFAULT_LENGTH, Duration::from_millis);
            (edge, LeaseNote { length, silent_for: micros.map(Duration::from_micros) })
        });
        Ok(notes.await?.into_iter().collect())
    }

    pub async fn silent_edges(&self) -> BTreeSet<NodeId> {
        let config = self.net().config();
        let ask = async |edge: NodeId| (!self.answers(edge).await).then_some(edge);
        let asks: Vec<_> = config.with_role(Role::Edge).map(|edge| ask(edge.id)).collect();
        join_all(asks).await.into_iter().flatten().collect()
    }

    pub async fn note_silence(&self, edges: &BTreeSet<NodeId>) -> Result<()> {
        if self.lease_notes(edges).await?.values().all(|note| note.silent_for.is_some()) {
            return Ok(());
        }
        let sql = Sql::new(format!(
            "INSERT INTO leases (node, silent_since) SELECT value, {CATALOG_CLOCK} FROM json_each(?)
             WHERE true ON CONFLICT DO UPDATE SET silent_since = excluded.silent_since
             WHERE silent_since ISNULL"
        ));
        self.catalog().write([sql.bind(json(edges))]).await.map(drop)
    }

    /// The edges under whose lease a lost group may serve. It may have voters that the catalog no longer
    /// lists, so only an edge that says that it is in none of them is left out.
    pub async fn lease_holders(&self, lost: &[GroupId]) -> Result<BTreeMap<NodeId, LeaseNote>> {
        let layout = self.layout().await?;
        let edges = layout.nodes.values().map(|it| &it.config).filter(|it| it.role == Role::Edge);
        let mut edges: BTreeSet<_> = edges.map(|edge| edge.id).collect();
        let living = edges.iter().copied().filter(|edge| !layout.is_dead(*edge));
        let answers = self.survey(living.collect(), Vec::new()).await.nodes;
        edges.retain(|edge| {
            answers.get(edge).is_none_or(|it| it.groups.iter().any(|id| lost.contains(id)))
        });
        let listed = lost.iter().filter_map(|group| layout.groups.get(group));
        edges.extend(listed.flat_map(|group| &group.route.members));
        let mut notes = self.lease_notes(&edges).await?;
        // An edge may have been cut off before it could note a new length.
        let length = self.net().config().lease;
        notes.values_mut().for_each(|note| note.length = note.length.max(length));
        Ok(notes)
    }

    /// Notes which `lost` groups an operator says are `off`, before they are fenced. Returns those of
    /// which that has never been said.
    pub async fn take_word_on_machines(
        &self,
        lost: &[GroupId],
        off: &[GroupId],
    ) -> Result<Vec<GroupId>> {
        let note = Sql::new(
            "UPDATE groups SET leases_end = ?2, leases_end_at_lake = ?2
             WHERE id IN (SELECT value FROM json_each(?1))",
        );
        self.catalog().write([note.bind(json(&off)).bind(SWITCHED_OFF)]).await?;
        let others = Sql::new(
            "SELECT id FROM groups WHERE id IN (SELECT value FROM json_each(?)) AND leases_end IS NOT ?",
        );
        self.catalog().read(others.bind(json(&lost)).bind(SWITCHED_OFF), |row| row.get()).await
    }

    /// Notes that the lost groups' leases end within `wait`, unless an earlier call knew of a sooner end.
    pub async fn note_end_of_leases(&self, lost: &[GroupId], wait: Duration) -> Result<()> {
        let sql = Sql::new(format!(
            "UPDATE groups SET leases_end = min(coalesce(leases_end, ?4), {CATALOG_CLOCK} + ?2),
                leases_end_at_lake = min(coalesce(leases_end_at_lake, ?4), ?3 + ?2)
             WHERE id IN (SELECT value FROM json_each(?1))"
        ));
        // Own clock: it is a second guard beside the catalog's.
        let sql = sql.bind(json(&lost)).bind(wait.as_micros() as u64).bind(Timestamp::now());
        self.catalog().write([sql.bind(Timestamp(i64::MAX))]).await.map(drop)
    }

    /// How long the unfinished write-off must still wait. One region's clocks may be set and take the
    /// catalog's with them, so the time must also have passed by this node's own.
    pub async fn wait_for_leases(&self) -> Result<Duration> {
        let sql = Sql::new(format!(
            "SELECT coalesce(max(max(leases_end - {CATALOG_CLOCK}, leases_end_at_lake - ?, 0)), 0)
             FROM groups WHERE state != 'retired'"
        ));
        // Own clock: it is that second guard.
        let sql = sql.bind(Timestamp::now());
        Ok(Duration::from_micros(self.catalog().read(sql, |row| row.get()).await?[0]))
    }
}
