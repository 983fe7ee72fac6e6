//! Works out what a route does to one `sqlite_schema`, without having SQLite parse it.

use super::super::{own_names, reshape};
use super::edits::{Anchors, Edits};
use super::route::Leg;
use super::{Part, Route, Shortcut, SurveyedLeg, SurveyedWrites, TreeChange, require};
use crate::text::{self, Row};
use crate::{App, COUNTERS};
use rusqlite::Connection;
use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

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
        let page_bytes = connection.pragma_query_value(None, "page_size", |row| row.get(0))?;
        let (mut rows, mut legs, mut written) = (Cow::from(&first), Vec::new(), HashSet::new());
        let roots = |rows: &[Row]| {
            let tables = rows.iter().filter(|it| it.kind == "table" && wanted(&it.name));
            HashMap::<_, _>::from_iter(tables.map(|it| (it.name.clone(), it.root_page)))
        };
        let first_roots = roots(&first);
        for leg in &route.legs {
            if legs.is_empty() {
                own_names::check(&first, app, &leg.from.lens, route.versions)?;
            }
            let surveyed = survey(leg, &mut rows, page_bytes)?;
            // One part serves for those before and after.
            let stays = |(name, root)| first_roots.get(name).is_none_or(|it| it == root);
            require(roots(&rows).iter().all(stays), "a wanted table moves")?;
            for name in surveyed.writes.iter().flat_map(|it| it.reach.tables()) {
                let of_app = leg.to.lens.table(name).map(|it| route.end().names.table(it.id));
                written.insert(of_app.unwrap_or_else(|| name.to_owned()));
            }
            legs.push(surveyed);
        }
        let written = Part::of_tables(&rows, |it| written.contains(it));
        let lens = route.end().lens.capturing(written.tables());
        let written = (written, lens);
        let part = Part::of_tables(&first, wanted);
        let counters = Part::of_tables(&first, |it| it == COUNTERS);
        let anchors = Anchors::new(first, legs.iter().map(|leg| &leg.edits));
        Ok((Self { anchors, legs, written, counters }, part))
    }
}

/// Takes `rows` to the end of the leg.
fn survey(leg: &Leg, rows: &mut Cow<[Row]>, page_bytes: u32) -> rusqlite::Result<SurveyedLeg> {
    let Leg { from, to, .. } = leg;
    let (mut trees, mut edits) = (Vec::new(), Edits::default());
    let narrowed = leg.losses.columns.iter().map(|it| (it.clone(), it.part(rows))).collect();
    if !reshape::is_same(from, to) {
        let counts = |it: &crate::storage::StoredTable| !it.counters.is_empty();
        let has_counters = rows.iter().any(|row| row.name == COUNTERS);
        require(has_counters || !to.storage.tables.iter().any(counts), "it begins to count")?;
        let own = Vec::from_iter(text::others(rows, &from.lens.entries).cloned());
        reshape::check_names_are_free(&own, from, to)?;
        let mut followed = own.clone();
        reshape::follow_in_own(&mut followed, &[], [from, to], true)?;
        require(followed == own, "the database's own objects change")?;

        let losses = &leg.losses;
        let mut losing = losses.objects.iter().chain(losses.columns.iter().map(|it| &it.table));
        let has_own =
            |table: &String| own.iter().any(|it| it.table_name.eq_ignore_ascii_case(table));
        require(
            !losing.any(has_own),
            "one of the database's own objects is on a table that changes",
        )?;
        // SQLite writes a file's format and encoding with its first table.
        require(last_root(rows) > 0, "the database has no table")?;

        let (indexes, tables): (Vec<_>, Vec<_>) =
            leg.made.iter().partition(|it| it.is_declared_index());
        let mut had = rows.to_vec();
        trees.extend(tables.into_iter().map(|row| create(&mut had, row, leg, page_bytes)));
        for name in &losses.objects {
            trees.extend(std::iter::from_fn(|| drop_last(&mut had, name)));
        }
        let is_new = |id| from.storage.table(id).is_none();
        let added = to.lens.entries.iter().filter(|entry| entry.table.is_some_and(is_new));
        let mut next = text::exchange(had, from.lens.entries.iter().chain(added), &to.lens.entries);
        trees.extend(indexes.into_iter().map(|row| create(&mut next, row, leg, page_bytes)));
        edits = Edits::between(rows, &mut next);
        *rows = next.into();
    }
    let is_empty = |table: &str| leg.made.iter().any(|row| row.name == table);
    let indexes =
        leg.made.iter().filter(|row| !is_empty(&row.table_name)).map(|index| {
            (index.name.clone(), Part::of_tables(rows, |name| name == index.table_name))
        });
    let writes = leg.writes.clone().map(|writes| -> rusqlite::Result<_> {
        let reach = Part::reached_by(writes.statements.iter().map(|it| &*it.0), rows, &to.lens)?;
        let lens = to.lens.capturing(reach.tables()).into();
        Ok(SurveyedWrites { writes, reach, lens })
    });
    let (indexes, dropped_counters) = (indexes.collect(), leg.losses.counters.clone());
    Ok(SurveyedLeg {
        narrowed,
        dropped_counters,
        trees,
        edits,
        indexes,
        writes: writes.transpose()?,
    })
}

fn last_root(rows: &[Row]) -> u32 {
    rows.iter().map(|row| row.root_page as u32).max().unwrap_or(0)
}

fn create(rows: &mut Vec<Row>, row: &Row, leg: &Leg, page_bytes: u32) -> TreeChange {
    let root = next_root(last_root(rows), page_bytes);
    rows.push(Row { rowid: None, root_page: root.into(), ..row.clone() });
    let has_rowids = leg.to.lens.table(&row.name).is_some_and(|it| !it.without_rowid);
    TreeChange::Create { root, has_rowids }
}

/// Drops the last that is left of an index's or a table's b-trees, which is the order that SQLite takes.
fn drop_last(rows: &mut Vec<Row>, name: &str) -> Option<TreeChange> {
    let is_its = |row: &Row| row.root_page > 0 && (row.name == name || row.table_name == name);
    let at =
        (0..rows.len()).filter(|at| is_its(&rows[*at])).max_by_key(|at| rows[*at].root_page)?;
    let (last, root) = (i64::from(last_root(rows)), rows.remove(at).root_page);
    let moving = rows.iter_mut().find(|row| row.root_page == last);
    let moved = moving.map_or(0, |row| std::mem::replace(&mut row.root_page, root));
    Some(TreeChange::Drop { root: root as u32, moved: moved as u32 })
}

/// Auto-vacuum keeps root pages together, around the pages that map each other page to its parent.
fn next_root(last: u32, page_bytes: u32) -> u32 {
    let is_map = (last - 1).is_multiple_of(page_bytes / 5 + 1);
    last + 1 + u32::from(is_map)
}
