//! What each of a run of records did: to the schema, and to how many rows of which tables.
//!
//! Rows are known by their primary key and counted once for each record, so one that is replaced
//! was updated, and one that a transaction adds and then deletes is not counted.

use super::{diff, json};
use crate::{Shared, tables, wait};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_lake::{Cut, Database, LoggedRecord};
use tidewater_model::changes::Op;
use tidewater_model::record::Event;
use tidewater_model::schema::Table;
use tidewater_model::{Lsn, Result, SnapshotId, TableId};

const TABLES_AT_ONCE: usize = 8;
/// The rows of one table that a record's entry names.
const KEYS_LISTED: usize = 3;
/// Past this many, a row that was replaced under a distant rowid counts as deleted and inserted.
const ROWS_PAIRED: usize = 100_000;

#[derive(Default)]
pub struct Effect {
    pub schema: Vec<String>,
    pub tables: Vec<Value>,
}

/// One for each of `records`, which end at `to`. `before` is the record before the first.
pub fn of(
    shared: &Shared,
    to: &Database,
    before: Option<&LoggedRecord>,
    records: &[LoggedRecord],
) -> Result<Vec<Effect>> {
    let Some(first) = records.first() else { return Ok(Vec::new()) };
    let own: Vec<_> = (wait(shared.lake.own_schemas(to))?.into_iter())
        .map(|record| (record.row.lsn, Arc::new(record.schema)))
        .collect();
    let after = |record: &LoggedRecord| {
        let own_schema = own.iter().rfind(|(lsn, _)| *lsn <= record.position.lsn);
        let own_schema = own_schema.map(|(_, schema)| schema.clone());
        Database { version: record.version, own_schema, last: record.clone(), ..to.clone() }
    };
    // Changes from the first record's snapshot on, less those of the records before it.
    let mut start = Database { cut: Cut::at(SnapshotId(first.snapshot.0 - 1)), ..after(first) };
    start.last.position.lsn.0 -= 1;
    let mut state = match before {
        Some(before) => after(before),
        None => Database { version: first.version, ..after(&start.last) },
    };

    let (mut effects, mut written) = (Vec::new(), Tables::default());
    for record in records {
        let next = after(record);
        let is_reshaped = (state.version, &state.own_schema) != (next.version, &next.own_schema);
        let schema = match is_reshaped && record.event != Event::Delete {
            true => diff::schema_changes(shared, &state, &next)?,
            false => Vec::new(),
        };
        effects.push(Effect { schema, tables: Vec::new() });
        written.note(shared, &next)?;
        state = next;
    }
    let tallies = written.0.iter().map(|(id, named)| tally(shared, &start, to, *id, named));
    let tallies = stream::iter(tallies).buffered(TABLES_AT_ONCE).try_collect::<Vec<_>>();
    for (named, tallies) in written.0.values().zip(wait(tallies)?) {
        for (record, effect) in records.iter().zip(&mut effects) {
            let lsn = record.position.lsn;
            effect.tables.extend(tallies.get(&lsn).map(|it| it.describe(as_of(named, lsn))));
        }
    }
    Ok(effects)
}

/// Each table that the records could write to, as it was defined from each LSN on.
#[derive(Default)]
struct Tables(BTreeMap<TableId, Vec<(Lsn, Table)>>);

impl Tables {
    /// An older client can still write to a table that the database's version has dropped.
    fn note(&mut self, shared: &Shared, state: &Database) -> Result<()> {
        let visible = |version| -> Result<_> {
            let release = shared.release(state.app, version)?;
            Ok(tables::visible(release.app.as_ref(), &Database { version, ..state.clone() }))
        };
        let mut tables = visible(state.version)?;
        if (1..state.version.0).contains(&state.last.writer.0) {
            let mut older = visible(state.last.writer)?;
            older.retain(|old| tables.iter().all(|table| table.id != old.id));
            tables.append(&mut older);
        }
        for table in tables {
            let named = self.0.entry(table.id).or_default();
            if named.last().is_none_or(|(_, known)| *known != table) {
                named.push((state.position().lsn, table));
            }
        }
        Ok(())
    }
}

fn as_of(named: &[(Lsn, Table)], lsn: Lsn) -> &Table {
    &named[named.partition_point(|(since, _)| *since <= lsn).saturating_sub(1)].1
}

/// What one record did to one table.
#[derive(Default)]
struct Tally {
    /// By [`Op`].
    counts: [u64; 3],
    keys: Vec<Value>,
}

impl Tally {
    fn describe(&self, table: &Table) -> Value {
        let [inserted, updated, deleted] = self.counts;
        json!({
            "table": table.name,
            "inserted": inserted,
            "updated": updated,
            "deleted": deleted,
            "key_columns": json::key_names(&json::key_columns(table)),
            "keys": self.keys,
        })
    }
}

/// One record's changes to one key.
struct Net {
    key: Value,
    /// The place in the record of the first, and whether that was an insert.
    first: (u32, bool),
    inserts_less_deletes: i64,
}

async fn tally(
    shared: &Shared,
    from: &Database,
    to: &Database,
    table: TableId,
    named: &[(Lsn, Table)],
) -> Result<BTreeMap<Lsn, Tally>> {
    let keys: Vec<_> = named.iter().map(|(lsn, it)| (*lsn, json::key_columns(it))).collect();
    let (mut tallies, mut nets) = (BTreeMap::new(), BTreeMap::new());
    let mut batches = shared.lake.changes(from, to, table);
    while let Some(rows) = batches.try_next().await? {
        for row in rows {
            let (_, columns) = keys.iter().rfind(|(lsn, _)| *lsn <= row.lsn).unwrap_or(&keys[0]);
            let (key, first) = (json::key(&row, columns), (row.sequence, row.op == Op::Insert));
            // Many rows may have a key with a NULL in it.
            let has_null = key.as_array().is_some_and(|key| key.contains(&Value::Null));
            let rowid = json::rowid(&row).filter(|_| has_null);
            let net = nets.entry((row.lsn, key.to_string(), rowid));
            let net = net.or_insert(Net { key, first, inserts_less_deletes: 0 });
            net.first = net.first.min(first);
            net.inserts_less_deletes +=
                i64::from(row.op == Op::Insert) - i64::from(row.op == Op::Delete);
        }
        if nets.len() > ROWS_PAIRED {
            count(std::mem::take(&mut nets), &mut tallies);
        }
    }
    count(nets, &mut tallies);
    Ok(tallies)
}

fn count(nets: BTreeMap<(Lsn, String, Option<i64>), Net>, tallies: &mut BTreeMap<Lsn, Tally>) {
    for ((lsn, ..), Net { key, first: (_, is_new), inserts_less_deletes }) in nets {
        let op = match inserts_less_deletes {
            1.. => Op::Insert,
            ..0 => Op::Delete,
            0 if is_new => continue,
            0 => Op::Update,
        };
        let tally = tallies.entry(lsn).or_default();
        tally.counts[op as usize] += 1;
        if tally.keys.len() < KEYS_LISTED {
            tally.keys.push(key);
        }
    }
}
