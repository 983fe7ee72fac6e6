//! Says for groups that are lost for good what they can no longer say themselves: that their
//! databases have ended, and that nothing more will come.
//!
//! Both go through ingest like any shipment. A database's end is dated now, and a group is retired
//! only afterwards, so no moment that has been answered changes, even if the group runs again.

use crate::objects::CONCURRENCY;
use crate::{Database, Lake};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::{GroupNews, Receipt, Shipment};
use tidewater_model::{Code, DbId, GroupId, NodeId, Result, Timestamp};
use tidewater_net::Service;

/// How often, and how many times, a step is tried.
const TRIES: (Duration, usize) = (Duration::from_millis(250), 40);
const SHIP_TIMEOUT: Duration = Duration::from_secs(20);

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

    /// Ends those of `databases` that are in a lost group, or sealed for one. Returns the others
    /// that are alive.
    pub async fn end_lost(&self, lost: &[GroupId], databases: &[DbId]) -> Result<Vec<Database>> {
        let is_lost = |database: &Database| {
            lost.contains(&database.group)
                || matches!(database.last.event, Event::Seal { target } if lost.contains(&target))
        };
        for _ in 0..TRIES.1 {
            let reads: Vec<_> = databases.iter().map(|db| self.database(*db, None)).collect();
            let found: Vec<_> = stream::iter(reads).buffered(CONCURRENCY).try_collect().await?;
            let living = found.into_iter().flatten().filter(|database| !database.is_deleted());
            let (ending, others): (Vec<_>, Vec<_>) = living.partition(is_lost);
            if ending.is_empty() {
                return Ok(others);
            }
            let (head, mut shipments) = (self.objects.latest(), BTreeMap::<_, Shipment>::new());
            for database in ending {
                let shard = &head.shards[database.db.shard(head.shards.len() as u32).0 as usize];
                shipments.entry(shard.ingester).or_default().records.push(self.end_of(&database));
            }
            try_join_all(shipments.iter().map(|(to, shipment)| self.ship(*to, shipment))).await?;
        }
        Err(Code::OutcomeUnknown.error("the lake did not take every database's end: try again"))
    }

    pub async fn retire_lost(&self, lost: &[GroupId]) -> Result<()> {
        let groups = lost.iter().map(|group| (*group, GroupNews::Retire)).collect();
        self.ship(self.net.me(), &Shipment { groups, ..Shipment::default() }).await
    }

    fn end_of(&self, database: &Database) -> Record {
        let position = database.position();
        Record {
            db: database.db,
            epoch: position.epoch,
            lsn: position.lsn.next(),
            time: self.options.now().max(database.last.time),
            app: database.app,
            version: database.version,
            writer: database.version,
            event: Event::Delete,
            own_schema: None,
            changes: Default::default(),
        }
    }

    async fn ship(&self, to: NodeId, shipment: &Shipment) -> Result<()> {
        let reply: Result<Receipt> =
            self.net.call(to, Service::Ship, shipment, SHIP_TIMEOUT).await?;
        reply.map(drop)
    }
}
