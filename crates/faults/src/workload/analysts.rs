//! Analysts who come with tools of their own: over the Postgres protocol, or through Iceberg.
//!
//! Both read the app's two tables apart, and join them here. That gives the rows which the query API
//! would, so the same checks judge them.

use super::{Workload, iceberg, postgres};
use crate::record::{Answer, Call, Look, Moment, Outcome, SECOND, Table, Via};
use rand::prelude::*;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

const TIMEOUT_SECONDS: u64 = 15;
/// A loaded table can be read for ten minutes. This leaves one for the read.
const LOAD_LIFE: i64 = 540 * SECOND;
const KEPT_LOADS: usize = 8;

pub type Row = BTreeMap<String, Value>;

pub struct Rows {
    pub columns: Vec<String>,
    pub rows: Vec<Row>,
}

impl Workload {
    pub(super) fn use_postgres(&self, rng: &mut StdRng) {
        self.rest(rng, 1_000);
        let remembered = self.seen.lock().moments.choose(rng).copied();
        let at = remembered.filter(|_| rng.random()).unwrap_or(Moment::Now);
        let _ = self.look_over_postgres(rng, at);
    }

    pub(super) fn look_over_postgres(&self, rng: &mut StdRng, at: Moment) -> Outcome {
        let (node, address) = self.tools().postgres.choose(rng).expect("there are lake nodes");
        let call = Call::Look(Look { db: None, at, version: None, via: Via::Postgres });
        self.recorder.record(node, call, || {
            postgres::look(address, &self.header.app, at, TIMEOUT_SECONDS).map(Answer::Rows)
        })
    }

    /// Loads the tables, or reads again those that it loaded some time ago.
    pub(super) fn use_iceberg(&self, rng: &mut StdRng) {
        self.rest(rng, 3_000);
        let mut loads = self.loads.lock();
        loads.retain(|(time, _)| self.recorder.now() < time + LOAD_LIFE);
        if let Some((_, load)) = loads.choose(rng).filter(|_| rng.random()) {
            let call = iceberg_look(Moment::Snapshot(load.snapshot));
            let _ = self.ask_any(rng, TIMEOUT_SECONDS, call, |it| load.look(it).map(Answer::Rows));
            return;
        }
        let time = self.recorder.now();
        let Some(load) = self.load_iceberg(rng) else { return };
        // The first places are kept for longest.
        if loads.len() == KEPT_LOADS {
            loads.remove(rng.random_range(0..KEPT_LOADS).max(rng.random_range(0..KEPT_LOADS)));
        }
        loads.push((time, load));
    }

    pub(super) fn load_iceberg(&self, rng: &mut StdRng) -> Option<iceberg::Load> {
        let mut loaded = None;
        let outcome = self.ask_any(rng, TIMEOUT_SECONDS, iceberg_look(Moment::Now), |client| {
            let load = loaded.insert(iceberg::Load::new(client, &self.header.app)?);
            load.look(client).map(Answer::Rows)
        });
        outcome.ok().and(loaded)
    }
}

const CLASSES: [&str; 4] = ["_integer", "_real", "_text", "_blob"];

fn iceberg_look(at: Moment) -> Call {
    Call::Look(Look { db: None, at, version: None, via: Via::Iceberg })
}

/// As [`crate::app::look`] does, in a fixed order. A value that came as a column for each storage
/// class becomes one column again.
pub fn join(snapshot: u64, mut entries: Rows, tips: Rows) -> Table {
    // A column goes by another name just while one of its values doesn't fit it. Otherwise it is left
    // with a name that the checker doesn't know.
    let has_misfit = |shown: &str, name: &str| {
        let is_beside = |it: &str| it.strip_prefix(name).is_some_and(|it| CLASSES.contains(&it));
        entries.rows.iter().any(|row| {
            row.get(shown).is_none_or(Value::is_null)
                && row.iter().any(|(it, value)| is_beside(it) && !value.is_null())
        })
    };
    let own_name = |shown: &String| match shown.strip_suffix("_fitting") {
        Some(name) if has_misfit(shown, name) => name.into(),
        None if has_misfit(shown, shown) => format!("{shown}_hiding_a_misfit"),
        _ => shown.clone(),
    };
    let own_names =
        BTreeMap::from_iter(entries.columns.iter().map(|it| (it.clone(), own_name(it))));
    let own = |column: &str| own_names.get(column).map_or(column, String::as_str).to_string();
    entries.columns.iter_mut().for_each(|column| *column = own(column));
    for row in &mut entries.rows {
        *row = std::mem::take(row).into_iter().map(|(name, value)| (own(&name), value)).collect();
    }
    let whole = |column: &str| {
        CLASSES.iter().find_map(|class| column.strip_suffix(class)).unwrap_or(column).to_string()
    };
    let tip_columns = [("tip_n", "n"), ("tip_tag", "tag")];
    for tip in tips.rows {
        if !entries.rows.iter().any(|entry| entry["_db"] == tip["_db"]) {
            entries.rows.push([("_db".into(), tip["_db"].clone())].into());
        }
        for entry in entries.rows.iter_mut().filter(|entry| entry["_db"] == tip["_db"]) {
            for (name, column) in tip_columns {
                // A second tip must not pass for the first.
                let both = |first: &mut Value| *first = [first.take(), tip[column].clone()].into();
                entry.entry(name.into()).and_modify(both).or_insert(tip[column].clone());
            }
        }
    }
    let names = entries.columns.iter().map(|column| whole(column));
    let columns: BTreeSet<_> = names.chain(tip_columns.map(|it| it.0.into())).collect();
    let cell = |row: &Row, column: &str| {
        let parts = row.iter().filter(|(name, value)| whole(name) == column && !value.is_null());
        // In Iceberg a retyped column is also there in its new type, under its plain name. Until
        // the second version retypes the value, that name has the values that fit.
        let is_split =
            column != "value_1" && row.keys().any(|name| name != column && whole(name) == column);
        let parts = parts.filter(|(name, _)| !is_split || *name != column);
        match &parts.map(|(_, value)| value.clone()).collect::<Vec<_>>()[..] {
            [] => Value::Null,
            [value] => value.clone(),
            several => several.into(),
        }
    };
    let cells = |row| columns.iter().map(|column| cell(row, column)).collect::<Vec<_>>();
    let mut rows: Vec<_> = entries.rows.iter().map(cells).collect();
    rows.sort_by_cached_key(|row| format!("{row:?}"));
    Table { snapshot: Some(snapshot), columns: columns.into_iter().collect(), rows }
}
