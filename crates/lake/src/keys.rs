//! The idempotency keys in the log, which outlast a retention that is shorter than their life.

use crate::files::log;
use crate::manifest::{Head, Lane, LaneFiles, Run};
use crate::objects::Outcome;
use crate::{Cut, Database, Horizon, Lake, Rows, StoredRow};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::changes::UsedKey;
use tidewater_model::record::Event;
use tidewater_model::{Result, SnapshotId, Timestamp, limits};

impl Lake {
    /// The keys of its records, of those that have not expired.
    pub fn used_keys(&self, database: &Database) -> BoxStream<'static, Result<Vec<UsedKey>>> {
        let (lake, database, now) = (self.clone(), database.clone(), self.options.now());
        let rows = stream::once(async move {
            let after_snapshot = Some(lake.snapshot_before_keys(&database).await?);
            let rows = Rows::Changes { after_snapshot, after_time: Some(lake.keys_live_after()) };
            Result::<_>::Ok(lake.stored(&database, Lane::LOG_TABLE, rows))
        });
        let keys = move |rows: Vec<StoredRow>| {
            rows.iter().flat_map(StoredRow::used_keys).filter(|key| key.expires > now).collect()
        };
        rows.try_flatten().map_ok(keys).boxed()
    }

    /// When the keys expire that the database's writes `before` some time may have had, if any may
    /// still be alive. A write whose key is in the log doesn't count.
    pub async fn end_of_unlogged_keys(
        &self,
        database: &Database,
        before: Timestamp,
    ) -> Result<Option<Timestamp>> {
        let after = self.keys_live_after();
        if before <= after {
            return Ok(None);
        }
        let (horizon, mut last) = (self.objects.latest().horizon, None);
        // Under a short retention, the last record that has expired stands for all before it.
        if horizon.time > after && horizon.snapshot > SnapshotId(0) {
            let expired = self.database_at(database.db, Cut::at(horizon.snapshot)).await?;
            last = expired.map(|it| it.last.time.min(before)).filter(|time| *time > after);
        }
        let (after_snapshot, after_time) = (Some(horizon.snapshot), Some(after));
        let rows = Rows::Changes { after_snapshot, after_time };
        let mut batches = self.stored(database, Lane::LOG_TABLE, rows);
        while let Some(rows) = batches.try_next().await? {
            for row in rows.iter().filter(|it| it.rowid == log::POSITION_ROW && it.time < before) {
                if row.logged_record()?.event == Event::Write && row.used_keys().is_empty() {
                    last = last.max(Some(row.time));
                }
            }
        }
        Ok(last.map(|time| time.plus(self.key_life())))
    }

    /// How far a shard's log may expire, if its keys hold that back from the horizon.
    pub(crate) fn horizon_for_keys(&self, log: &LaneFiles, horizon: Horizon) -> Option<Horizon> {
        let after = self.keys_live_after();
        let first = log.runs.iter().find(|run| has_keys(run, after))?.span.first;
        let snapshot = SnapshotId(first.0 - 1);
        (snapshot < horizon.snapshot && after < horizon.time)
            .then_some(Horizon { snapshot, ..horizon })
    }

    /// Every key that is alive came after it, and nothing after it has expired.
    async fn snapshot_before_keys(&self, database: &Database) -> Outcome<SnapshotId> {
        let (horizon, after) = (self.objects.latest().horizon, self.keys_live_after());
        if horizon.time <= after {
            return Ok(horizon.snapshot);
        }
        let last_keyless = |head: Arc<Head>| async move {
            let shard = database.db.shard(head.shards.len() as u32);
            let Some(log) = self.manifest(&head, shard).await?.lanes.get(&Lane::Log).cloned()
            else {
                return Ok(SnapshotId(0));
            };
            let log = self.whole_lane(shard, &log).await?;
            let last = log.runs.iter().take_while(|run| !has_keys(run, after)).last();
            Ok(last.map_or(log.expired.unwrap_or_default().snapshot, |run| run.span.last))
        };
        let last = self.objects.planned(database.cut.snapshot, last_keyless).await?;
        Ok(last.min(self.objects.latest().horizon.snapshot))
    }

    /// The key of a record up to this time has expired.
    fn keys_live_after(&self) -> Timestamp {
        self.options.now().minus(self.key_life())
    }

    fn key_life(&self) -> Duration {
        // The setting may have been lowered from its default since.
        let life = Duration::from_secs(self.net.config().edge.idempotency_key_seconds.into());
        life.max(limits::IDEMPOTENCY_KEY_LIFE)
    }
}

fn has_keys(run: &Run, after: Timestamp) -> bool {
    run.span.latest > after && run.shreds.iter().any(|shred| log::holds_keys(shred.column))
}
