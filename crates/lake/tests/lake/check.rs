//! Compares every kind of read with a replay of the databases' logs.

use crate::world::{APP, Db, Logged, World};
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int32Type, Int64Type, TimestampMicrosecondType};
use futures::TryStreamExt;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_lake::layout::{Envelope, OPS, Shred};
use tidewater_lake::{
    ALL_DATABASES, AddedDefault, Database, Focus, Lake, Picked, Rows, Scan, StoredRow,
};
use tidewater_model::changes::{Change, Key, Op};
use tidewater_model::record::{Cause, Event};
use tidewater_model::schema::Table;
use tidewater_model::*;

/// A change as a reader sees it: LSN, commit time, writer, operation, values and cause.
type Seen = (Lsn, Timestamp, Version, Op, Vec<Value>, Option<Cause>);

fn prefix(db: &Db, moment: Moment) -> &[Logged] {
    let length = db.log.partition_point(|logged| match moment {
        Moment::Snapshot(snapshot) => logged.landed.is_some_and(|landed| landed <= snapshot),
        Moment::Time(time) => logged.record.time <= time,
        Moment::Record { lsn, .. } => logged.record.lsn <= lsn,
    });
    &db.log[..length]
}

/// A table's changes, in order of key and then of the log.
fn replay(log: &[Logged], table: &Table, live: bool) -> Vec<Seen> {
    let mut by_key = BTreeMap::<Key, Vec<Seen>>::new();
    for Logged { record, .. } in log {
        for Change { op, key, row, .. } in record.changes.iter().filter(|c| c.table == table.id) {
            let values = table.columns.iter().map(|column| {
                let written = row.fields().find(|field| field.0 == column.id);
                let absent =
                    if op == Op::Delete { Value::Null } else { column.added_default.clone() };
                written.map_or(absent, |field| field.1.to_value())
            });
            let seen = (record.lsn, record.time, record.writer, op, values.collect(), record.cause);
            by_key.entry(key).or_default().push(seen);
        }
    }
    match live {
        true => by_key
            .into_values()
            .flat_map(|mut all| all.pop())
            .filter(|s| s.3 != Op::Delete)
            .collect(),
        false => by_key.into_values().flatten().collect(),
    }
}

fn seen(batches: Vec<Vec<StoredRow>>, table: &Table) -> Vec<Seen> {
    let values =
        |row: &StoredRow| row.values(&table.columns).iter().map(|v| v.to_value()).collect();
    batches
        .iter()
        .flatten()
        .map(|row| (row.lsn, row.time, row.writer, row.op, values(row), row.cause))
        .collect()
}

/// Checks support's reads of every database, and analysts' reads of every table.
pub async fn moment(lake: &Lake, world: &World, moment: Moment) -> Result<()> {
    for id in world.databases.keys() {
        database(lake, world, *id, moment).await?;
    }
    across_databases(lake, world, moment).await
}

pub async fn database(
    lake: &Lake,
    world: &World,
    id: DbId,
    moment: Moment,
) -> Result<Option<Database>> {
    let db = &world.databases[&id];
    if world.erased.contains(&id) {
        if let Some(found) = lake.database(id, Some(moment)).await? {
            let refusal = lake.rows(&found, TableId(1)).try_concat().await.err();
            assert_eq!(refusal.map(|it| it.code), Some(Code::Erased));
        }
        return Ok(None);
    }
    let (found, log) = (lake.database(id, Some(moment)).await?, prefix(db, moment));
    let lsn = found.as_ref().map_or(0, |found| found.position().lsn.0);
    assert_eq!(lsn, log.len() as u64, "the position of {id} at {moment}");
    let (Some(found), Some(Logged { record, group, .. })) = (found, log.last()) else {
        return Ok(None);
    };
    let own = log.iter().rev().find_map(|logged| logged.record.own_schema.clone());
    let own = own.filter(|_| record.event != Event::Delete);
    assert_eq!(
        (&found.name, found.app, found.version, found.group, &found.own_schema),
        (&db.name, record.app, record.version, *group, &own)
    );
    let last = &found.last;
    assert_eq!(
        (last.position.epoch, last.time, &last.event),
        (record.epoch, record.time, &record.event)
    );
    for table in
        world.app_tables(record.version).iter().chain(own.iter().flat_map(|own| &own.tables))
    {
        let rows = seen(lake.rows(&found, table.id).try_collect().await?, table);
        let expected = if found.is_deleted() { Vec::new() } else { replay(log, table, true) };
        assert_eq!(rows, expected, "table {} of {id} at {moment}", table.id);
    }
    Ok(Some(found))
}

/// Checks a database just after one of its records, which is refused only if that state ended at or
/// before the oldest snapshot.
pub async fn record(lake: &Lake, world: &World, id: DbId, lsn: Lsn) {
    let oldest = lake.status().await.unwrap().oldest_snapshot;
    let has_expired = prefix(&world.databases[&id], Moment::Snapshot(oldest)).len() as u64 > lsn.0;
    let outcome = database(lake, world, id, Moment::Record { lsn, db: None }).await;
    let expected = has_expired.then_some(Code::PastRetention);
    assert_eq!(outcome.err().map(|error| error.code), expected, "record {lsn} of {id}");
}

/// Checks one database's records and changes from one moment to a later one.
pub async fn between(lake: &Lake, world: &World, id: DbId, moments: [Moment; 2]) -> Result<()> {
    let from = lake.database(id, Some(moments[0])).await?;
    let Some((from, to)) = from.zip(lake.database(id, Some(moments[1])).await?) else {
        return Ok(());
    };
    let log =
        &world.databases[&id].log[from.position().lsn.0 as usize..to.position().lsn.0 as usize];
    let records = lake.records(Some(&from), &to).try_concat().await?;
    let records: Vec<_> = records.into_iter().map(|r| (r.position.lsn, r.time, r.event)).collect();
    let logged =
        log.iter().map(|Logged { record, .. }| (record.lsn, record.time, record.event.clone()));
    assert_eq!(records, logged.collect::<Vec<_>>());
    for table in &world.app_tables(to.version) {
        let changes = seen(lake.changes(&from, &to, table.id).try_collect().await?, table);
        assert_eq!(changes, replay(log, table, false), "table {} of {id} in {moments:?}", table.id);
    }
    Ok(())
}

pub async fn across_databases(lake: &Lake, world: &World, moment: Moment) -> Result<()> {
    let view = lake.view(Some(moment)).await?;
    let Some(app) = lake.app("app", view.cut).await? else { return Ok(()) };
    if let Moment::Time(time) = moment {
        let published = world.versions.iter().filter(|(_, logged)| *logged <= time).count();
        assert_eq!(app.version.version.0 as usize, published);
    }
    let after = lake.status().await?.oldest_snapshot;
    for table in &app.version.schema.tables {
        let shreds = app.shreds.get(&table.id).cloned().unwrap_or_default();
        assert_eq!(shreds, held(world, table, moment), "the classes of table {}", table.id);
        let changes = Rows::Changes { after_snapshot: Some(after), after_time: None };
        for (shard, rows) in
            ShardId::all(view.shards).flat_map(|shard| [(shard, Rows::Live), (shard, changes)])
        {
            let scan = Scan {
                cut: view.cut,
                shard,
                app: APP,
                table: table.id,
                rows,
                databases: ALL_DATABASES,
                envelope: vec![
                    Envelope::DbName,
                    Envelope::Lsn,
                    Envelope::Time,
                    Envelope::Writer,
                    Envelope::Op,
                    Envelope::Cause,
                ],
                shreds: shreds.iter().copied().collect(),
                defaults: table.columns.iter().filter_map(AddedDefault::of).collect(),
                focus: Focus::default(),
            };
            let (mut expected, mut of_some) = (Vec::new(), Vec::new());
            let some = Vec::from_iter(world.databases.keys().copied().step_by(2));
            for (id, db) in world.databases.iter().filter(|(id, _)| id.shard(view.shards) == shard)
            {
                let mut log = if world.erased.contains(id) { &[] } else { prefix(db, moment) };
                if rows != Rows::Live {
                    log = &log
                        [log.partition_point(|l| l.landed.is_some_and(|landed| landed <= after))..];
                } else if log.last().is_some_and(|last| last.record.event == Event::Delete) {
                    continue;
                }
                let changes = replay(log, table, rows == Rows::Live).into_iter();
                let before = expected.len();
                expected.extend(changes.map(|seen| (db.name.clone(), as_valid_text(seen))));
                of_some.extend(expected[before..].iter().filter(|_| some.contains(id)).cloned());
            }
            scan_both_ways(lake, &scan, table, expected).await?;
            scan_both_ways(lake, &Scan { focus: Focus::on(some), ..scan }, table, of_some).await?;
        }
    }
    Ok(())
}

pub type Picks = std::collections::BTreeMap<(ShardId, TableId), (SnapshotId, Vec<Picked>)>;

/// A pick that starts from the last one gives what one from nothing does.
pub async fn picking_again(lake: &Lake, last: &mut Picks) -> Result<()> {
    let view = lake.view(None).await?;
    let Some(app) = lake.app("app", view.cut).await? else { return Ok(()) };
    let live = |files: &[Picked]| {
        Vec::from_iter(files.iter().filter(|it| it.keep.count_set_bits() > 0).cloned())
    };
    for table in app.version.schema.tables.iter().map(|table| table.id) {
        for shard in ShardId::all(view.shards) {
            let scan = Scan { shard, table, ..crate::retention::scan(view.cut, Rows::Live) };
            let (then, earlier) = last.remove(&(shard, table)).unwrap_or_default();
            let picked = lake.pick_after(&scan, then, &earlier).await?;
            assert_eq!(live(&picked), live(&lake.pick(&scan).await?), "after {then}: {scan:?}");
            last.insert((shard, table), (view.cut.snapshot, picked));
        }
    }
    Ok(())
}

async fn scan_both_ways(
    lake: &Lake,
    scan: &Scan,
    table: &Table,
    expected: Vec<(String, Seen)>,
) -> Result<()> {
    let batches: Vec<_> = lake.scan(scan.clone()).try_collect().await?;
    let rows =
        |batches: &[RecordBatch]| batches.iter().flat_map(|b| typed(b, table)).collect::<Vec<_>>();
    assert_eq!(rows(&batches), expected, "{scan:?}");

    let mut batches = Vec::new();
    for picked in lake.pick(scan).await? {
        for group in 0..picked.row_groups.len() {
            let Some(read) = lake.read_picked(scan, &picked, group).await? else { return Ok(()) };
            batches.extend(read);
        }
    }
    let sorted = |rows: Vec<_>| rows.iter().map(|row| format!("{row:?}")).collect::<BTreeSet<_>>();
    assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), expected.len());
    assert_eq!(sorted(rows(&batches)), sorted(expected), "picked for {scan:?}");
    Ok(())
}

fn held(world: &World, table: &Table, moment: Moment) -> BTreeSet<Shred> {
    let records = world.databases.values().flat_map(|db| prefix(db, moment));
    let changes = records.flat_map(|logged| logged.record.changes.iter());
    let written = changes.filter(|change| change.table == table.id).flat_map(|c| c.row.fields());
    let defaults = table.columns.iter().map(|column| (column.id, column.added_default.as_ref()));
    written
        .chain(defaults)
        .filter_map(|(column, value)| Some(Shred { column, class: value.class()? }))
        .collect()
}

fn as_valid_text(mut seen: Seen) -> Seen {
    for value in &mut seen.4 {
        if let Value::Text(bytes) = value {
            *bytes = String::from_utf8_lossy(bytes).as_bytes().into();
        }
    }
    seen
}

fn typed(batch: &RecordBatch, table: &Table) -> Vec<(String, Seen)> {
    let value = |column, row| {
        let mut held = StorageClass::ALL.into_iter().filter_map(|class| {
            let array = batch.column_by_name(&Shred { column, class }.name())?;
            array.is_valid(row).then(|| match class {
                StorageClass::Integer => {
                    Value::Integer(array.as_primitive::<Int64Type>().value(row))
                }
                StorageClass::Real => Value::Real(array.as_primitive::<Float64Type>().value(row)),
                StorageClass::Text => array.as_string_view().value(row).into(),
                StorageClass::Blob => Value::Blob(array.as_binary_view().value(row).into()),
            })
        });
        let value = held.next().unwrap_or_default();
        assert_eq!(held.next(), None, "a value has one class");
        value
    };
    let causes = batch["_cause"].as_primitive::<Int32Type>();
    let row = |row| {
        let seen = (
            Lsn(batch["_lsn"].as_primitive::<Int64Type>().value(row) as u64),
            Timestamp(batch["_time"].as_primitive::<TimestampMicrosecondType>().value(row)),
            Version(batch["_schema_version"].as_primitive::<Int32Type>().value(row) as u32),
            OPS[batch["_op"].as_primitive::<Int32Type>().value(row) as usize],
            table.columns.iter().map(|column| value(column.id, row)).collect(),
            causes.is_valid(row).then(|| Cause::ALL[causes.value(row) as usize]),
        );
        (batch["_db"].as_string_view().value(row).into(), seen)
    };
    (0..batch.num_rows()).map(row).collect()
}
