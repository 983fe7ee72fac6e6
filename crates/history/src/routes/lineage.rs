//! One table over time: the names and columns that it had, and the tables that it was rebuilt from
//! and into.
//!
//! An app's table keeps its id through all of that. One of a database's own gets a new id with each
//! rebuild, and so has several generations.

use super::former_names::FormerNames;
use super::json;
use super::rebuilds::{Aside, Rebuild, took_a_free_name};
use crate::{Shared, wait};
use tidewater_lake::{Database, OwnSchemaRecord, StoredRow};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{ColumnId, Lsn, Result, TableId, Value, ValueRef, Version};

/// The id of a column that a generation never had. No row has a value for it.
const NO_COLUMN: ColumnId = ColumnId(0);

pub struct Generation {
    pub id: TableId,
    /// Lined up with those of every other generation.
    pub columns: Vec<Column>,
    /// Its columns that stand for the key by which the row was asked for.
    pub key: Vec<Column>,
    /// The log's row for the record that replaced the generation before it.
    pub rebuilt: Option<StoredRow>,
    /// If that generation lived on beside it for a while.
    pub put_aside: Option<Aside>,
    /// The record in which it took the name of a table that was gone before it was made.
    pub took_name_in: Option<Lsn>,
    /// Whether the database no longer had it in the end.
    pub is_dropped: bool,
    /// The version from which its rows have another key.
    pub rekeyed_in: Option<Version>,
    /// Oldest first, each with the version, or for an own table the LSN, from which it held.
    definitions: Vec<(u64, Table)>,
}

/// The generations of a table that `at` has, up to `to`, newest first.
pub fn of(shared: &Shared, at: &Database, to: &Database, table: &Table) -> Result<Vec<Generation>> {
    let mut generations = match table.id.belongs_to_app() {
        true => vec![of_app(shared, at, to, table)?],
        false => own(&wait(shared.lake.own_schemas(to))?, table),
    };
    let asked = generations.iter().find(|it| it.id == table.id).expect("the table itself");
    let place = |id: &ColumnId| asked.columns.iter().position(|column| column.id == *id);
    let places: Vec<_> = table.primary_key.iter().filter_map(place).collect();
    for generation in &mut generations {
        generation.key = places.iter().map(|place| generation.columns[*place].clone()).collect();
    }
    Ok(generations)
}

fn of_app(shared: &Shared, at: &Database, to: &Database, table: &Table) -> Result<Generation> {
    let release = shared.release(to.app, to.version)?;
    let app = release.app.as_ref().expect("its table's app");
    let definitions: Vec<_> = app
        .versions()
        .filter_map(|it| Some((u64::from(it.version.0), it.schema.table(table.id)?.clone())))
        .collect();
    let rekeyed = definitions.iter().find(|(version, later)| {
        *version > at.version.0.into()
            && !table.primary_key.is_empty()
            && later.primary_key != table.primary_key
    });
    Ok(Generation {
        rekeyed_in: rekeyed.map(|(version, _)| Version(*version as u32)),
        is_dropped: definitions.last().is_some_and(|(version, _)| *version < to.version.0.into()),
        ..Generation::new(table.id, definitions, Vec::new())
    })
}

fn own(schemas: &[OwnSchemaRecord], table: &Table) -> Vec<Generation> {
    let generation = |id, columns| {
        let defined = |it: &OwnSchemaRecord| Some((it.row.lsn.0, it.schema.table(id)?.clone()));
        let definitions = schemas.iter().filter_map(defined).collect();
        let is_dropped = schemas.last().is_some_and(|last| last.schema.table(id).is_none());
        let took_name_in = took_a_free_name(schemas, id);
        Generation { is_dropped, took_name_in, ..Generation::new(id, definitions, columns) }
    };
    let former = FormerNames::of(schemas.iter().map(|it| &it.schema));
    let newest = std::iter::successors(Some(table.id), |id| successor(schemas, *id)).last();
    let mut generations = vec![generation(newest.unwrap_or(table.id), Vec::new())];
    while let Some(later) = generations.last_mut()
        && let Some(rebuild) = Rebuild::of(schemas, later.id)
    {
        later.rebuilt = Some(rebuild.record.row.clone());
        let earlier = generation(rebuild.old.id, rebuild.as_before(&later.columns, &former));
        later.put_aside = rebuild.put_aside;
        for later in &mut generations {
            let lacked = earlier.columns[later.columns.len()..].iter().cloned();
            let none = |it| Column { id: NO_COLUMN, added_default: Value::Null, ..it };
            later.columns.extend(lacked.map(none));
        }
        generations.push(earlier);
    }
    generations
}

fn successor(schemas: &[OwnSchemaRecord], id: TableId) -> Option<TableId> {
    let tables = || schemas.iter().flat_map(|record| &record.schema.tables);
    let mut names: Vec<_> = tables().filter(|it| it.id == id).map(|it| &it.name).collect();
    names.dedup();
    let is_namesake = |it: &&Table| names.iter().any(|name| name.eq_ignore_ascii_case(&it.name));
    let mut later: Vec<_> = tables().filter(is_namesake).map(|it| it.id).collect();
    later.sort();
    later.dedup();
    later.into_iter().find(|later| Rebuild::of(schemas, *later).is_some_and(|it| it.old.id == id))
}

impl Generation {
    /// To `columns` it adds each other one that the table ever had, as that last was.
    fn new(id: TableId, definitions: Vec<(u64, Table)>, mut columns: Vec<Column>) -> Self {
        for column in definitions.iter().rev().flat_map(|(_, table)| json::stored_columns(table)) {
            if !columns.iter().any(|known| known.id == column.id) {
                columns.push(column);
            }
        }
        let (key, rebuilt, put_aside, took_name_in, is_dropped, rekeyed_in) = Default::default();
        Self {
            id,
            columns,
            key,
            rebuilt,
            put_aside,
            took_name_in,
            is_dropped,
            rekeyed_in,
            definitions,
        }
    }

    pub fn has_retyped_key(&self) -> bool {
        let mut columns = self.definitions.iter().flat_map(|(_, table)| &table.columns);
        columns.any(|was| {
            self.key.iter().any(|it| it.id == was.id && it.declared_type != was.declared_type)
        })
    }

    /// As it last was.
    pub fn table(&self) -> &Table {
        &self.definitions.last().expect("it was defined").1
    }

    /// Whether a row's key has always been its rowid. `DESC` can keep an integer key from being that.
    pub fn is_keyed_by_rowid(&self) -> bool {
        let is_rowid = |(_, table): &(u64, Table)| {
            let mut words = table.sql.split(|sign: char| !sign.is_alphanumeric());
            let key = json::key_columns(table);
            matches!((&key[..], &self.key[..]), ([its], [ours]) if its.id == ours.id
                && its.declared_type.eq_ignore_ascii_case("INTEGER"))
                && !words.any(|word| word.eq_ignore_ascii_case("desc"))
                && !table.without_rowid
        };
        self.key.is_empty() || self.definitions.iter().all(is_rowid)
    }

    pub fn ever_had(&self, place: usize) -> bool {
        self.columns[place].id != NO_COLUMN
    }

    pub fn still_has(&self, place: usize) -> bool {
        self.table().columns.iter().any(|column| column.id == self.columns[place].id)
    }

    /// The places of the columns that didn't exist when a row was written. A dropped one exists for
    /// as long as older clients can use it.
    pub fn absent_from(&self, row: &StoredRow) -> Vec<usize> {
        let defined_at = |point: u64| {
            let held = self.definitions.partition_point(|(since, _)| *since <= point);
            &self.definitions[held.saturating_sub(1)].1
        };
        let of_app = self.id.belongs_to_app();
        let known_to = match of_app {
            true => [row.version, row.writer].map(|version| defined_at(version.0.into())),
            false => [defined_at(row.lsn.0); 2],
        };
        let values = row.values(&self.columns);
        let exists = |place: usize, column: &Column| {
            known_to.iter().flat_map(|table| &table.columns).any(|it| it.id == column.id)
                || (of_app && column.added_in <= row.version && values[place] != ValueRef::Null)
        };
        (0..self.columns.len()).filter(|place| !exists(*place, &self.columns[*place])).collect()
    }
}
