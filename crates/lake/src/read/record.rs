//! One database just after one of its records.
//!
//! Neither a snapshot nor a time can name that state, since a snapshot brings many records and
//! several can share a commit time. Its cut is the snapshot that brought the record, less the
//! changes of later records.

use super::scan::read;
use super::source::{Values, Want};
use super::{Cut, Database, Rows};
use crate::Lake;
use crate::cache::CacheKey;
use crate::files::{Columns, log};
use crate::layout::Envelope;
use crate::manifest::{Head, Lane};
use crate::objects::Outcome;
use futures::TryStreamExt;
use tidewater_model::{Code, DbId, Lsn, Moment, SnapshotId};

/// The search looks this many snapshots back, and then this many times as far, and so on.
const STRIDE: u64 = 64;

impl Lake {
    /// Fails with `NOT_YET` if `head` doesn't have the record.
    pub(super) async fn record_cut(&self, head: &Head, db: DbId, lsn: Lsn) -> Outcome<Cut> {
        let known = CacheKey::Database(db, Moment::Record { lsn, db: None });
        if let Some(Some(known)) = self.objects.cache.peek::<Option<Database>>(&known).as_deref()
            && head.horizon.check(known.cut).is_ok()
        {
            return Ok(known.cut);
        }
        let newest = self.database_at(db, Cut::at(head.snapshot)).await?;
        let last = newest.as_ref().map_or(Lsn(0), |newest| newest.position().lsn);
        let Some(newest) = newest.clone().filter(|_| lsn <= last) else {
            let (code, remedy) = match newest.is_some_and(|it| it.is_deleted()) {
                true => (Code::NotFound, "it deleted the database"),
                false => (Code::NotYet, "try again, or ask for an earlier one"),
            };
            let message = format!("the lake has no record {lsn}. Its last is {last}: {remedy}");
            return Err(code.error(message).into());
        };
        let horizon = head.horizon.snapshot;
        let brought = match lsn == last {
            true => Some(newest.last.snapshot),
            false => self.snapshot_of(&newest, lsn, horizon).await?,
        };
        if let Some(snapshot) = brought.filter(|snapshot| *snapshot > horizon) {
            return Ok(Cut { snapshot, time: None, lsn: Some(lsn) });
        }
        // However old a record is, the state that it left is kept while it lasts. The horizon moves
        // on, so the last record is read at the newest snapshot.
        if lsn == last {
            return Ok(Cut::at(head.snapshot));
        }
        let oldest = self.database_at(db, Cut::at(horizon)).await?;
        let message = match oldest.map_or(Lsn(0), |oldest| oldest.position().lsn) {
            // Any other is read at the last snapshot that has that state.
            oldest if oldest == lsn => {
                let next = self.snapshot_of(&newest, Lsn(lsn.0 + 1), horizon).await?;
                let before = next.map(|next| head.at_or_before(SnapshotId(next.0 - 1)));
                return Ok(Cut::at(before.map_or(horizon, |before| before.max(horizon))));
            }
            oldest if oldest > lsn => Code::PastRetention.error(format!(
                "record {lsn} is past retention: the lake keeps this database from r{oldest}"
            )),
            _ => Code::NotFound
                .error(format!("the database's log skips record {lsn}: see its timeline")),
        };
        Err(message.into())
    }

    /// The snapshot after `horizon` that brought a record. A recent one costs little to find.
    async fn snapshot_of(
        &self,
        newest: &Database,
        lsn: Lsn,
        horizon: SnapshotId,
    ) -> Outcome<Option<SnapshotId>> {
        let (mut to, mut stride) = (newest.last.snapshot, STRIDE);
        while to > horizon {
            let after = SnapshotId(to.0.saturating_sub(stride)).max(horizon);
            let rows = Rows::Changes { after_snapshot: Some(after), after_time: None };
            let envelope = [Envelope::Rowid, Envelope::Lsn, Envelope::Snapshot];
            let want = self.want(newest.db, Lane::Log, Cut::at(to), rows, &envelope).await?;
            let mut batches = read(self.objects.clone(), Want { values: Values::NONE, ..want });
            while let Some(batch) = batches.try_next().await? {
                let [rowids, lsns, snapshots] = envelope.map(|column| batch.longs(column));
                let is_it =
                    |row: &usize| rowids[*row] == log::POSITION_ROW && lsns[*row] as u64 == lsn.0;
                if let Some(row) = (0..batch.num_rows()).find(is_it) {
                    return Ok(Some(SnapshotId(snapshots[row] as u64)));
                }
            }
            (to, stride) = (after, stride.saturating_mul(STRIDE));
        }
        Ok(None)
    }
}
