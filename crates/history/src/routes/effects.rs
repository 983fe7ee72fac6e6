//! What each of a run of records did: to the schema, and to how many rows of which tables.
//!
//! A record's counts are those of the [diff](super::diff) across it. So a row that is replaced was
//! updated, and one that is left as it was, or that a transaction adds and then deletes, is not counted.
//! Only a record that changes the schema is really compared so. The others are read from their changes.

use super::comparison::{describe_objects, describe_tables, op_of, pair_up};
use super::former_names::FormerNames;
use super::holdings::{Held, Holdings, Kind, key_places};
use super::json;
use super::pairing::{Pairing, Side, Strays};
use super::steps::{each_step, is_written};
use crate::{Shared, wait};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_lake::{Cut, Database, LoggedRecord};
use tidewater_model::changes::Op;
use tidewater_model::record::Event;
use tidewater_model::schema::Column;
use tidewater_model::{Lsn, Result, TableId, ValueRef};

const TABLES_AT_ONCE: usize = 8;
/// The rows of one table that a record's entry names.
const KEYS_LISTED: usize = 3;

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
        let lsn = record.position.lsn;
        let own_schema = own.iter().rfind(|(since, _)| *since <= lsn).map(|(_, it)| it.clone());
        let cut = Cut { snapshot: record.snapshot, time: None, lsn: Some(lsn) };
        Database { version: record.version, own_schema, last: record.clone(), cut, ..to.clone() }
    };
    // The snapshot of the record before may have expired, so its state is read through the first's.
    let mut start = LoggedRecord { version: before.unwrap_or(first).version, ..first.clone() };
    start.position.lsn.0 -= 1;
    let start = after(&start);

    let (mut holdings, mut state) = (Holdings::at(shared, start.clone())?, start.clone());
    let (mut effects, mut tables) = (BTreeMap::<_, Effect>::new(), Tables::default());
    tables.note(&holdings);
    let mut reshapings = BTreeMap::new();
    for record in records {
        let next = after(record);
        let is_reshaped = (state.version, &state.own_schema) != (next.version, &next.own_schema);
        if is_reshaped && record.event != Event::Delete {
            holdings = Holdings::at(shared, next.clone())?;
            tables.note(&holdings);
            reshapings.insert(record.position.lsn, [state, next.clone()]);
        }
        state = next;
    }

    let (span, mut written) = ([&start, to], BTreeSet::new());
    for (id, eras) in tables.written(shared, span)? {
        for (lsn, tally) in tally(shared, span, eras)? {
            if reshapings.contains_key(&lsn) {
                written.insert((lsn, id));
            } else if let Era { held, until, .. } = as_of(eras, lsn)
                // A reseed clears away the rows of dropped tables.
                && until.is_none_or(|until| lsn < until)
            {
                effects.entry(lsn).or_default().tables.extend(tally.describe(&held.name(), held));
            }
        }
    }
    for (lsn, [from, to]) in reshapings {
        let former = FormerNames::of(own.iter().filter(|it| it.0 <= lsn).map(|it| &*it.1));
        let (from, to) = (Holdings::at(shared, from)?, Holdings::at(shared, to)?);
        let (pairs, effect) = (pair_up(&from, &to, &former), effects.entry(lsn).or_default());
        effect.schema = describe_tables(&pairs, |_| true);
        effect.schema.extend(describe_objects(&from.objects, &to.objects));
        for pair in
            pairs.iter().filter(|it| !it.same || written.contains(&(lsn, it.held().table.id)))
        {
            let (lineup, mut tally) = (pair.line_up(), Tally::default());
            pair.compare(shared, &lineup, |op, sides| tally.add_row(op, &lineup.key, &sides))?;
            effect.tables.extend(tally.describe(&pair.name(), pair.held()));
        }
    }
    Ok(records.iter().map(|it| effects.remove(&it.position.lsn).unwrap_or_default()).collect())
}

/// Each table that the records could write to, as it was defined from each LSN on.
#[derive(Default)]
struct Tables(BTreeMap<TableId, Vec<Era>>);

struct Era {
    since: Lsn,
    /// The record that dropped it.
    until: Option<Lsn>,
    held: Held,
    columns: Vec<Column>,
    key: Vec<usize>,
    pairing: Pairing,
}

impl Tables {
    fn note(&mut self, holdings: &Holdings) {
        let since = holdings.state.position().lsn;
        let ids = BTreeSet::from_iter(holdings.tables.iter().map(|held| held.table.id));
        let gone = self.0.iter_mut().filter(|(id, _)| !ids.contains(id));
        for era in gone.filter_map(|(_, eras)| eras.last_mut()) {
            era.until.get_or_insert(since);
        }
        for held in &holdings.tables {
            let eras = self.0.entry(held.table.id).or_default();
            if eras.last().is_none_or(|era| era.held != *held || era.until.is_some()) {
                let columns = held.columns();
                let key = key_places(&held.table, &columns);
                let strays_by = if held.is_stored_by_key() { Vec::new() } else { key.clone() };
                let pairing = Pairing { key: strays_by, values: Vec::new() };
                eras.push(Era { since, until: None, held: held.clone(), columns, key, pairing });
            }
        }
    }

    fn written(&self, shared: &Shared, span: [&Database; 2]) -> Result<Vec<(TableId, &[Era])>> {
        let asked = self.0.iter().map(async |(id, eras)| -> Result<_> {
            for source in eras[0].held.sources() {
                if is_written(shared, span, source).await? {
                    return Ok(Some((*id, &eras[..])));
                }
            }
            Ok(None)
        });
        let answers = wait(stream::iter(asked).buffered(TABLES_AT_ONCE).try_collect::<Vec<_>>())?;
        Ok(answers.into_iter().flatten().collect())
    }
}

fn as_of(eras: &[Era], lsn: Lsn) -> &Era {
    &eras[eras.partition_point(|era| era.since <= lsn).saturating_sub(1)]
}

/// What one record did to one table.
#[derive(Default)]
struct Tally {
    /// By [`Op`].
    counts: [u64; 3],
    keys: Vec<Value>,
}

impl Tally {
    fn add(&mut self, op: Op, key: impl FnOnce() -> Value) {
        self.counts[op as usize] += 1;
        self.keys.extend((self.keys.len() < KEYS_LISTED).then(key));
    }

    fn add_row(&mut self, op: Op, key: &[usize], sides: &[Option<Side<'_>>; 2]) {
        let row = sides.iter().flatten().next_back().expect("a row at one moment");
        self.add(op, || match key {
            [] => json::values(&[row.rowid]),
            key => key.iter().map(|at| json::value(row.values[*at])).collect(),
        });
    }

    fn describe(&self, name: &str, held: &Held) -> Option<Value> {
        let [inserted, updated, deleted] = self.counts;
        (!self.keys.is_empty()).then(|| {
            json!({
                "table": name,
                "inserted": inserted,
                "updated": updated,
                "deleted": deleted,
                "key_columns": json::key_names(&json::key_columns(&held.table)),
                "keys": self.keys,
            })
        })
    }
}

/// One for each record that wrote to a table, even if it changed nothing.
fn tally(shared: &Shared, span: [&Database; 2], eras: &[Era]) -> Result<BTreeMap<Lsn, Tally>> {
    let (held, mut tallies) = (&eras[0].held, BTreeMap::<_, Tally>::new());
    let _turn = shared.turn_to_scan(&span.map(|state| (state, held.table.id)))?;
    if let Kind::Tree(tree) = &held.kind {
        tree.each_change(shared, span, |lsn, op, id| {
            tallies.entry(lsn).or_default().add(op, || json::values(&[ValueRef::Integer(id)]));
        })?;
        return Ok(tallies);
    }
    let mut count = |lsn: Lsn, sides: [Option<Side<'_>>; 2]| {
        let (era, tally) = (as_of(eras, lsn), tallies.entry(lsn).or_default());
        if let Some(op) = op_of(&sides, era.columns.len()) {
            tally.add_row(op, &era.key, &sides);
        }
    };
    let mut strays = Strays::new(shared);
    each_step(shared, span, held.table.id, |lsn, rows| {
        let era = as_of(eras, lsn);
        let sides = rows.map(|row| row.map(|row| Side::of(row, &era.columns)));
        count(lsn, era.pairing.without_strays(sides, &lsn.0.to_be_bytes(), &mut strays)?);
        Ok(())
    })?;
    strays.show(|key, sides| {
        count(Lsn(u64::from_be_bytes(*key.first_chunk().expect("it begins with one"))), sides);
    })?;
    Ok(tallies)
}
