//! Carries a past moment's rows through the releases since, and says what each does to them.
//!
//! A release can be left out: its schema still applies, but none of its changes to rows.

use crate::file::OpenFile;
use crate::{Shared, failed, tables};
use rusqlite::{Connection, params_from_iter};
use serde::Serialize;
use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use tidewater_lake::Database;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Code, Result, TableId, ValueRef, Version};
use tidewater_schema::sql::{commas, quote, rowid_name};
use tidewater_schema::{Displaced, from_sqlite, to_sqlite};

/// Enough overwritten values to tell whether a release makes different ones alike.
const REMEMBERED_VALUES: usize = 1 << 20;

pub struct Carried {
    pub file: OpenFile,
    /// The version that the file has.
    pub version: Version,
    /// Those that change the rows, or were left out.
    pub releases: Vec<Release>,
    /// The first version that the rows don't fit, and why.
    pub misfit: Option<(Version, String)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Release {
    pub version: Version,
    pub left_out: bool,
    pub loses: bool,
    pub tables: Vec<Effect>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Effect {
    pub table: String,
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
    /// It deletes rows, blanks values or makes different ones alike, so there is no way back.
    pub loses: bool,
    /// It deletes a row or replaces a value, whether or not that loses anything.
    #[serde(skip)]
    pub overwrites: bool,
}

/// The rows at one version.
struct Stop {
    file: OpenFile,
    tables: Vec<Table>,
}

impl Carried {
    pub fn toward(
        shared: &Shared,
        past: &Database,
        to: Version,
        without: &[Version],
    ) -> Result<Self> {
        check_between(without, past.version, to)?;
        let cached = shared.copy(past.clone(), None);
        let mut file = cached.change(|copy| copy.open_as_file(shared));
        let (mut version, mut releases, mut misfit) = (past.version, Vec::new(), None);
        if let Some(app) = shared.release(past.app, to)?.app.as_ref().filter(|_| to > version) {
            let copy = cached.change(|copy| copy.roll_forward(shared, &copy.database))?;
            let mut copy = copy.expect("a copy has its own schema");
            let app = app.unpacked_from(version);
            let mut stops: BTreeSet<_> = app.changing_rows(version).chain([to]).collect();
            stops.extend(without);
            let (whole, app) = (&app, app.without_changes_to_rows(without)?);
            let stored =
                |version| tables::stored(Some(&app), &Database { version, ..past.clone() });
            let mut before = Stop { file: file?, tables: stored(version)? };
            for stop in stops {
                let migrated = copy.migrate(shared, Some(&app), stop)?;
                misfit = migrated.failure;
                version = misfit.as_ref().map_or(stop, |(misfit, _)| Version(misfit.0 - 1));
                let after =
                    Stop { file: OpenFile::new(shared, &copy.store)?, tables: stored(version)? };
                let mut release = Release::new(stop, without.contains(&stop));
                let displaced = whole.displaced(stop);
                release.compare(&before, &after, &migrated.touched, &displaced).map_err(failed)?;
                before = after;
                if misfit.is_some() {
                    break;
                }
                releases.extend(Some(release).filter(|it| it.left_out || !it.tables.is_empty()));
            }
            file = Ok(before.file);
        }
        Ok(Self { file: file?, version, releases, misfit })
    }
}

/// Refuses releases that rows don't pass through on their way from one version to another.
pub fn check_between(releases: &[Version], from: Version, to: Version) -> Result<()> {
    let Some(stray) = releases.iter().find(|it| **it <= from || to < **it) else { return Ok(()) };
    Err(Code::BadRequest.error(match from == to {
        true => format!("release {stray} didn't come after that moment, and nor did any other"),
        false => format!(
            "release {stray} is not among those since that moment, which are {} to {to}",
            from.next()
        ),
    }))
}

impl Release {
    fn new(version: Version, left_out: bool) -> Self {
        Self { version, left_out, loses: false, tables: Vec::new() }
    }

    fn compare(
        &mut self,
        before: &Stop,
        after: &Stop,
        touched: &BTreeSet<TableId>,
        displaced: &[Displaced],
    ) -> rusqlite::Result<()> {
        let is_users = |table: &&Table| table.id != TableId::SEQUENCE && tables::is_visible(table);
        let is_changed = |id| touched.contains(&id) || displaced.iter().any(|it| it.table == id);
        for new in after.tables.iter().filter(is_users).filter(|it| is_changed(it.id)) {
            let mut effect = Effect { table: new.name.clone(), ..Effect::default() };
            let count = format!("SELECT count(*) FROM {}", quote(&new.name));
            let rows: i64 = after.file.connection.query_row(&count, [], |row| row.get(0))?;
            let mut kept = 0;
            if let Some(old) = before.tables.iter().find(|old| old.id == new.id) {
                let sides = [(&before.file.connection, old), (&after.file.connection, new)];
                kept = effect.follow_rows(sides, displaced)?;
            }
            effect.inserted = (rows as u64).saturating_sub(kept);
            // A row that gets a new key counts as both.
            effect.loses |= effect.deleted > effect.inserted;
            effect.overwrites |= effect.deleted > 0;
            self.loses |= effect.loses;
            if effect.inserted + effect.updated + effect.deleted > 0 {
                self.tables.push(effect);
            }
        }
        Ok(())
    }
}

impl Effect {
    /// Looks for each old row among the new ones, and returns how many are there.
    fn follow_rows(
        &mut self,
        [(before, old), (after, new)]: [(&Connection, &Table); 2],
        displaced: &[Displaced],
    ) -> rusqlite::Result<u64> {
        let columns: Vec<_> = new.columns.iter().filter(|it| it.generated.is_none()).collect();
        let name_in = |table: &Table, id| table.columns.iter().find(|it| it.id == id).map(name);
        let earlier = |id| {
            displaced.iter().find(|it| (it.table, it.new) == (new.id, id)).map_or(id, |it| it.old)
        };
        let old_names: Vec<_> =
            columns.iter().map(|column| name_in(old, earlier(column.id))).collect();
        let [old_key, new_key] = shared_key(old, new);
        let selected = old_names.iter().map(|name| name.as_deref().unwrap_or("NULL"));
        let selected = commas(selected.chain(old_key.iter().map(String::as_str)));
        let mut all = before.prepare(&format!("SELECT {selected} FROM {}", quote(&old.name)))?;
        let tests: Vec<_> = new_key.iter().map(|column| format!("{column} IS ?")).collect();
        let mut find = after.prepare(&format!(
            "SELECT {} FROM {} WHERE {}",
            commas(columns.iter().copied().map(name)),
            quote(&new.name),
            tests.join(" AND ")
        ))?;
        let (mut rows, mut kept, mut overwritten) = (all.raw_query(), 0, Overwritten::default());
        while let Some(was) = rows.next()? {
            let key = (columns.len()..columns.len() + old_key.len())
                .map(|place| to_sqlite(from_sqlite(was.get_ref_unwrap(place))));
            let mut found = find.query(params_from_iter(key))?;
            let Some(now) = found.next()? else {
                self.deleted += 1;
                continue;
            };
            let mut differs = false;
            for (place, column) in columns.iter().enumerate() {
                let [was, now] = [was, now].map(|row| from_sqlite(row.get_ref_unwrap(place)));
                if old_names[place].is_none() {
                    differs |= now != column.added_default.as_ref();
                } else if was != now {
                    differs = true;
                    self.overwrites |= was != ValueRef::Null;
                    self.loses = self.loses || overwritten.loses(place, was, now);
                }
            }
            (kept, self.updated) = (kept + 1, self.updated + u64::from(differs));
        }
        Ok(kept)
    }
}

fn name(column: &Column) -> String {
    quote(&column.name)
}

/// What a row is found by in both tables: the new primary key if both have its columns, or its rowid.
fn shared_key(old: &Table, new: &Table) -> [Vec<String>; 2] {
    let named = |table: &Table, key: &[_]| -> Option<Vec<String>> {
        key.iter().map(|id| table.columns.iter().find(|it| it.id == *id).map(name)).collect()
    };
    let rowid = |table: &Table| {
        let rowid = rowid_name(table.columns.iter().map(|column| column.name.as_str()));
        vec![rowid.filter(|_| !table.without_rowid).unwrap_or("NULL").to_owned()]
    };
    match (named(old, &new.primary_key), named(new, &new.primary_key)) {
        (Some(old), Some(new)) if !new.is_empty() => [old, new],
        _ => [rowid(old), rowid(new)],
    }
}

/// For each column and new value, the old value that it replaced. Both are kept as hashes.
#[derive(Default)]
struct Overwritten {
    hasher: RandomState,
    old_by_new: HashMap<u64, u64>,
}

impl Overwritten {
    /// Whether the old value can no longer be told from the new one.
    fn loses(&mut self, column: usize, old: ValueRef<'_>, new: ValueRef<'_>) -> bool {
        if is_blank(old) || is_blank(new) {
            return !is_blank(old);
        }
        let [old, new] = [old, new].map(|value| {
            let mut bytes = Vec::new();
            value.encode(&mut bytes);
            self.hasher.hash_one((column, bytes))
        });
        if self.old_by_new.len() < REMEMBERED_VALUES {
            self.old_by_new.entry(new).or_insert(old);
        }
        self.old_by_new.get(&new).is_some_and(|known| *known != old)
    }
}

fn is_blank(value: ValueRef<'_>) -> bool {
    match value {
        ValueRef::Null
        | ValueRef::Integer(0)
        | ValueRef::Text(b"" | b"0")
        | ValueRef::Blob(b"") => true,
        ValueRef::Real(real) => real == 0.0,
        _ => false,
    }
}
