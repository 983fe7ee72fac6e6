//! Says for groups that are lost for good what they can no longer say themselves: that a
//! database never reached them, that their own have ended, and that nothing more will come.
//!
//! All of it goes through ingest like any shipment. A database's end is dated now, and a group is retired
//! only afterwards, so no moment that has been answered changes, even if the group runs again.

use crate::{Database, Lake};
use futures::future::try_join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::home::{DatabaseInfo, GroupRoute, Verdict};
use tidewater_model::record::{Cause, Event, Record};
use tidewater_model::shipping::{LONGEST_WAIT, Receipt, Shipment};
use tidewater_model::updates::Since;
use tidewater_model::{Code, DbId, Epoch, GroupId, Lsn, NodeId, Result, Timestamp};
use tidewater_net::Service;

/// How often, and how many times, a step is tried.
const TRIES: (Duration, usize) = (Duration::from_millis(250), 40);
/// How soon, and for how long, a shipment that was turned away is sent again.
const SHIP_AGAIN: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(15));
const SHIP_TIMEOUT: Duration = LONGEST_WAIT.saturating_add(Duration::from_secs(6));

impl Lake {
    /// Waits until every other group has vouched for this moment, which it returns. From then on
    /// the lake knows of each database that left the lost groups.
    pub async fn settle_without(&self, lost: &[GroupId]) -> Result<Timestamp> {
        let (now, mut late) = (self.options.now(), None);
        for _ in 0..TRIES.1 {
            let head = self.objects.newest().await?;
            late = head.completeness().find(|(group, to)| *to < now && !lost.contains(group));
            if late.is_none() {
                break;
            }
            tokio::time::sleep(TRIES.0).await;
        }
        late.map_or(Ok(now), |(group, _)| {
            Err(Code::NotYet.error(format!(
                "group {group} may have taken over a database, and is not reaching the lake: \
                 bring it back, or declare its members dead too"
            )))
        })
    }

    /// Decides about a group's databases that are sealed for a lost one. Each is given back, unless
    /// the lake has its log beyond the seal. A record that only skips LSNs for the source doesn't count.
    pub async fn give_back(
        &self,
        source: &GroupRoute,
        sealed: Vec<DatabaseInfo>,
    ) -> Result<Vec<Verdict>> {
        let seals: BTreeMap<_, _> = sealed.iter().map(|it| (it.db, it.position)).collect();
        let epoch = |it: &Database| Verdict::epoch_after(seals[&it.db].epoch);
        let has_skipped = |it: &Database| {
            matches!(it.last.event, Event::Reseed(_))
                && (it.group, it.position().epoch.next()) == (source.group, epoch(it))
        };
        let adoption = |_, database: Option<&Database>| {
            let database = database?;
            let event = Event::Adopt { group: source.group, region: source.region.clone() };
            let is_sealed = database.position() == seals[&database.db] || has_skipped(database);
            is_sealed.then(|| self.record_after(database, epoch(database), event))
        };
        let found = self.append(&seals.keys().copied().collect::<Vec<_>>(), adoption).await?;
        // One that is behind was sealed after the lake had settled.
        if found.len() < seals.len() || found.iter().any(|it| it.position().lsn < seals[&it.db].lsn)
        {
            let group = source.group;
            return Err(Code::NotYet.error(format!("group {group} has yet to ship a seal")));
        }
        let verdict = |it: &Database| {
            let (seal, before) = (seals[&it.db], Lsn(it.position().lsn.0 - 1));
            let is_back = matches!(it.last.event, Event::Adopt { .. })
                && (it.group, it.position().epoch) == (source.group, epoch(it));
            Verdict {
                db: it.db,
                sealed_in: seal.epoch,
                given_back: is_back.then_some(it.last.time),
                skipped_to: (is_back && before > seal.lsn).then(|| Since::always(before)),
            }
        };
        Ok(found.iter().map(verdict).collect())
    }

    /// Deletes those of `databases` that have `ended`, and returns the others that are alive. Those
    /// that can be given back must have been.
    pub async fn end(
        &self,
        databases: &[DbId],
        ended: impl Fn(&Database) -> bool,
    ) -> Result<Vec<Database>> {
        let end = |_, database: Option<&Database>| {
            let database = database.filter(|it| ended(it) && !it.is_deleted())?;
            Some(self.record_after(database, database.position().epoch, Event::Delete))
        };
        let mut found = self.append(databases, end).await?;
        found.retain(|database| !database.is_deleted());
        Ok(found)
    }

    /// Ships each database's `next` record until none has one, and returns them as they then are.
    pub(crate) async fn append(
        &self,
        databases: &[DbId],
        next: impl Fn(DbId, Option<&Database>) -> Option<Record>,
    ) -> Result<Vec<Database>> {
        for tried in 0..TRIES.1 {
            if tried > 1 {
                // An ingester that has yet to hear of a reseed passes records over at once.
                tokio::time::sleep(TRIES.0).await;
            }
            let found = self.newest_of(databases).await?;
            let (head, mut shipments) = (self.objects.latest(), BTreeMap::<_, Shipment>::new());
            for record in databases.iter().filter_map(|db| next(*db, found.get(db))) {
                let shard = &head.shards[record.db.shard(head.shard_count()).number as usize];
                shipments.entry(shard.ingester).or_default().records.push(record);
            }
            if shipments.is_empty() {
                return Ok(found.into_values().collect());
            }
            try_join_all(shipments.iter().map(|(to, shipment)| self.ship(*to, shipment))).await?;
        }
        Err(Code::OutcomeUnknown.error("the lake did not take every database's fate: try again"))
    }

    pub(crate) fn record_after(&self, database: &Database, epoch: Epoch, event: Event) -> Record {
        Record {
            db: database.db,
            epoch,
            lsn: database.position().lsn.next(),
            time: self.options.now().max(database.last.time),
            follows: database.last.time,
            app: database.app,
            version: database.version,
            writer: database.version,
            event,
            own_schema: None,
            changes: Default::default(),
            cause: Some(Cause::Write),
        }
    }

    /// An ingester turns a shipment away if it shares a round with a group that has parted from the
    /// lake, as many have during a reseed. So this ships again, as an edge would.
    pub(crate) async fn ship(&self, to: NodeId, shipment: &Shipment) -> Result<()> {
        let began = tokio::time::Instant::now();
        loop {
            match self.ship_once(to, shipment).await? {
                Err(error) if error.code.is_transient() && began.elapsed() < SHIP_AGAIN.1 => {
                    tokio::time::sleep(SHIP_AGAIN.0).await;
                }
                reply => return reply.map(drop),
            }
        }
    }

    /// The inner result is the node's reply.
    pub(crate) async fn ship_once(
        &self,
        to: NodeId,
        shipment: &Shipment,
    ) -> Result<Result<Receipt>> {
        Ok(self.net.call(to, Service::Ship, shipment, SHIP_TIMEOUT).await?)
    }
}
