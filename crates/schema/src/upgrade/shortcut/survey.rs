//! Works out what a route does to one `sqlite_schema`, without having SQLite parse it.

use super::super::{own_names, reshape};
use super::edits::{Anchors, Edits};
use super::route::Leg;
use super::{Part, Route, Shortcut, SurveyedLeg, require};
use crate::text::{self, Row};
use crate::{App, COUNTERS};
use rusqlite::Connection;
use std::borrow::Cow;
use std::collections::HashSet;

impl Shortcut {
    /// It only reads, and needs no schema loaded. The error says why there is none. It comes with the
    /// `wanted` tables and their indexes.
    pub fn new(
        connection: &Connection,
        app: &App,
        route: &Route,
        wanted: fn(&str) -> bool,
    ) -> rusqlite::Result<(Self, Part)> {
        let first = text::read(connection)?;
        own_names::check(&first, app, &route.legs[0].from.lens, route.versions)?;
        let page_bytes = connection.pragma_query_value(None, "page_size", |row| row.get(0))?;
        let (mut rows, mut legs, mut written) = (Cow::from(&first), Vec::new(), HashSet::new());
        for leg in &route.legs {
            let surveyed = survey(leg, &mut rows, page_bytes)?;
            for name in surveyed.reach.iter().flat_map(Part::tables) {
                let of_app = leg.to.lens.table(name).map(|it| route.end().names.table(it.id));
                written.insert(of_app.unwrap_or_else(|| name.to_owned()));
            }
            legs.push(surveyed);
        }
        let written = route.writes().then(|| Part::of_tables(&rows, |it| written.contains(it)));
        let part = Part::of_tables(&first, wanted);
        let anchors = Anchors::new(first, legs.iter().map(|leg| &leg.edits));
        Ok((Self { anchors, legs, written }, part))
    }
}

/// Takes `rows` to the end of the leg.
fn survey(leg: &Leg, rows: &mut Cow<[Row]>, page_bytes: u32) -> rusqlite::Result<SurveyedLeg> {
    let Leg { from, to, .. } = leg;
    let (mut trees, mut edits) = (Vec::new(), Edits::default());
    if !reshape::is_same(from, to) {
        let counts = |it: &crate::storage::StoredTable| !it.counters.is_empty();
        let has_counters = rows.iter().any(|row| row.name == COUNTERS);
        require(has_counters || !to.storage.tables.iter().any(counts), "it begins to count")?;
        let own = Vec::from_iter(text::others(rows, &from.lens.entries).cloned());
        reshape::check_names_are_free(&own, from, to)?;
        let mut followed = own.clone();
        reshape::follow_in_own(&mut followed, &[], [from, to], true)?;
        require(followed == own, "the database's own objects change")?;

        let mut made = leg.made.clone();
        let mut root = rows.iter().map(|row| row.root_page as u32).max().unwrap_or(0);
        // SQLite writes a file's format and encoding with its first table.
        require(root > 0, "the database has no table")?;
        for row in &mut made {
            root = next_root(root, page_bytes);
            (row.rowid, row.root_page) = (None, root.into());
            trees.push((root, to.lens.table(&row.name).is_some_and(|it| !it.without_rowid)));
        }
        let (indexes, tables): (Vec<_>, Vec<_>) =
            made.into_iter().partition(Row::is_declared_index);
        let is_new = |id| from.storage.table(id).is_none();
        let added = to.lens.entries.iter().filter(|entry| entry.table.is_some_and(is_new));
        let had = Vec::from_iter(rows.iter().cloned().chain(tables));
        let mut next = text::exchange(had, from.lens.entries.iter().chain(added), &to.lens.entries);
        next.extend(indexes);
        edits = Edits::between(rows, &mut next);
        *rows = next.into();
    }
    let is_empty = |table: &str| leg.made.iter().any(|row| row.name == table);
    let indexes =
        leg.made.iter().filter(|row| !is_empty(&row.table_name)).map(|index| {
            (index.name.clone(), Part::of_tables(rows, |name| name == index.table_name))
        });
    let reach = leg
        .writes
        .as_ref()
        .map(|writes| Part::reached_by(writes.statements.iter().map(|it| &*it.0), rows, &to.lens));
    Ok(SurveyedLeg { trees, edits, indexes: indexes.collect(), reach: reach.transpose()? })
}

/// Auto-vacuum keeps root pages together, around the pages that map each other page to its parent.
fn next_root(last: u32, page_bytes: u32) -> u32 {
    let is_map = (last - 1).is_multiple_of(page_bytes / 5 + 1);
    last + 1 + u32::from(is_map)
}
