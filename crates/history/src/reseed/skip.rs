//! Keeps a recovered database from giving out again the numbers of records that are lost.
//!
//! Before it is rebuilt, its log in the lake gets a reseed that changes no rows and only skips LSNs.

use crate::recover::Recovery;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_control::Control;
use tidewater_lake::{Database, Lake, manifest::Head};
use tidewater_model::home::DatabaseInfo;
use tidewater_model::record::{Cause, Event, Record, Reseed};
use tidewater_model::{Epoch, GroupId, Lsn, Result, Timestamp};

/// Far more than one database can commit.
const MOST_RECORDS_A_SECOND: u64 = 1_000_000;
const BATCH: usize = 1024;
const BATCHES_AT_ONCE: usize = 8;

/// An LSN that no history can have reached by `now`, if it was at `lsn` at the time `then`.
pub(super) fn lsn_past(lsn: Lsn, then: Timestamp, now: Timestamp) -> Lsn {
    let reach = lsn.0 + (now.since(then).as_secs() + 1) * MOST_RECORDS_A_SECOND;
    Lsn(reach.next_multiple_of(MOST_RECORDS_A_SECOND))
}

/// Tells the catalog how far these databases, which end, may have come. It assumes one LSN for each
/// microsecond of a database's life, but one that has skipped LSNs may be past that.
pub(crate) async fn note_last_lsns(
    control: &Control,
    ended: impl Iterator<Item = &Database>,
    now: Timestamp,
) -> Result<()> {
    let last = |it: &Database| match it.is_deleted() {
        true => (it.db, it.position().lsn),
        false => (it.db, lsn_past(it.position().lsn, it.last.time, now)),
    };
    let high = ended.filter(|it| it.position().lsn.0 >= MOST_RECORDS_A_SECOND);
    control.bound_last_lsns(&Vec::from_iter(high.map(last))).await
}

/// Brings each recovery's state up to the record that skips. Until it is adopted, the lake has
/// the database in the group that `home` gives. A home that is `written_off` may have given its
/// listeners records that it never shipped.
pub(crate) async fn skip_lost_records(
    lake: &Lake,
    recoveries: &mut [Recovery],
    written_off: bool,
    home: impl Fn(&Database) -> GroupId,
) -> Result<()> {
    let head = lake.head().await?;
    let due = recoveries
        .iter()
        .map(|it| &it.database)
        .filter(|it| may_have_gone_on(&head, it, written_off));
    let records: Vec<_> = due.map(|it| skip(&head, it, home(it), lake.now())).collect();
    let adding: Vec<_> = records.chunks(BATCH).map(|batch| lake.add_records(batch)).collect();
    stream::iter(adding).buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
    let mut skipped = lake.newest_of(&records.iter().map(|it| it.db).collect::<Vec<_>>()).await?;
    for Recovery { database, .. } in recoveries {
        // Any later record is another recovery's, which this one must not follow.
        if let Some(newest) = skipped.remove(&database.db).filter(is_a_skip) {
            *database = newest;
        }
    }
    Ok(())
}

/// The same for databases that go back to the `source` of their move, as the lake has nothing after
/// their seals.
pub(crate) async fn skip_after_seals(
    lake: &Lake,
    source: GroupId,
    sealed: &[DatabaseInfo],
) -> Result<()> {
    let head = lake.head().await?;
    let held = lake.newest_of(&Vec::from_iter(sealed.iter().map(|it| it.db))).await?;
    let at_seal =
        |it: &DatabaseInfo| held.get(&it.db).filter(|held| held.position() == it.position);
    let records: Vec<_> =
        sealed.iter().filter_map(at_seal).map(|it| skip(&head, it, source, lake.now())).collect();
    lake.add_records(&records).await
}

/// Any other reseed outranks.
pub(super) fn is_a_skip(database: &Database) -> bool {
    matches!(database.last.event, Event::Reseed(_)) && !database.position().epoch.is_outranking()
}

/// Whether records after the lake's last may have been read, and lost since.
fn may_have_gone_on(head: &Head, database: &Database, written_off: bool) -> bool {
    if written_off && !is_a_skip(database) {
        return true;
    }
    let Some(lineage) = &head.lineage else { return false };
    let last = &database.last;
    if is_a_skip(database) {
        // It is an interrupted recovery's, and holds unless the store may have been put back since.
        return lineage.skipped.iter().any(|ids| ids.start > last.snapshot);
    }
    lineage.lost.iter().any(|(group, times)| times.end > last.time && database.is_in(&[*group]))
}

fn skip(head: &Head, database: &Database, group: GroupId, now: Timestamp) -> Record {
    let Database { db, app, version, ref last, .. } = *database;
    // As early as it can be, so that no clock can date the adoption before it.
    let vouched = head.completeness().filter(|it| database.is_in(&[it.0])).map(|it| it.1);
    let time = Timestamp(vouched.fold(last.time, Ord::max).0 + 1);
    let reseed = Reseed {
        name: database.name.clone(),
        group,
        region: database.region.clone(),
        lost_after: head.lost_after(database.group, group).max(last.time),
        is_first: false,
        parts: Vec::new(),
    };
    Record {
        db,
        epoch: Epoch(last.position.epoch.0 + 1),
        lsn: lsn_past(last.position.lsn, last.time, now.max(time)),
        time,
        follows: last.time,
        app,
        version,
        writer: version,
        event: Event::Reseed(reseed.into()),
        own_schema: None,
        changes: Default::default(),
        cause: Some(Cause::Reseed),
    }
}
