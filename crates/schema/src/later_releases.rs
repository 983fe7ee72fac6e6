//! Tells whether a write that was made offline, under a version that is no longer served, still means
//! the same after the releases since then.

use crate::following::is_same_key;
use crate::plan::Plan;
use crate::sql::affinity::Affinity;
use crate::{App, Flow, Lineage};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Table};
use tidewater_model::{ColumnId, Result, TableId, Version};

pub struct LaterReleases {
    app: App,
    written_at: Version,
    harms: BTreeMap<TableId, Harms>,
}

/// What releases did to one table. Each harm is the end of a sentence.
#[derive(Default)]
struct Harms {
    to_any_write: Option<String>,
    to_columns: BTreeMap<ColumnId, String>,
    /// A row that comes or goes now would miss what a release did with all of the rows.
    to_whole_rows: Option<String>,
}

impl LaterReleases {
    pub fn after(app: &App, written_at: Version) -> Self {
        Self { app: app.clone(), written_at, harms: BTreeMap::new() }
    }

    /// Why a write to these columns is no longer safe, if so. An insert or a delete `is_of_whole_row`.
    pub fn harm_to(
        &mut self,
        table: TableId,
        columns: &[ColumnId],
        is_of_whole_row: bool,
    ) -> Result<Option<String>> {
        if !self.harms.contains_key(&table) {
            self.harms.insert(table, self.work_out(table)?);
        }
        let harms = &self.harms[&table];
        let of_column = columns.iter().find_map(|it| harms.to_columns.get(it));
        let of_row = harms.to_whole_rows.as_ref().filter(|_| is_of_whole_row);
        let written = format!("it was written under schema version {}", self.written_at);
        let harm = harms.to_any_write.as_ref().or(of_column).or(of_row);
        Ok(harm.map(|harm| format!("{written}, which is no longer served, and {harm}")))
    }

    /// A withdrawn version's own release counts too, as its clients wrote what that had made of the rows.
    /// Any other that was withdrawn does not, since the version before it goes on writing as it did.
    fn work_out(&self, id: TableId) -> Result<Harms> {
        let (app, mut harms) = (&self.app, Harms::default());
        let written = app.version(self.written_at);
        let Some(table) = written.as_ref().and_then(|it| it.schema.table(id)) else {
            harms.to_any_write = Some("that version has no such table".into());
            return Ok(harms);
        };
        let [before, after] =
            [App::last_standing, App::first_standing].map(|it| it(app, self.written_at));
        let releases = (before.0 + 1..=after.0).map(Version).chain(app.path(after, app.newest()));
        for release in releases.filter_map(|it| app.version(it)) {
            if release.version > self.written_at {
                harms.note_definition(table, &release);
            }
            if release.changes_rows() {
                harms.note_statements(app, table, &release)?;
            }
        }
        Ok(harms)
    }
}

impl Harms {
    fn note_column(&mut self, table: &Table, id: ColumnId, harm: String) {
        if table.primary_key.contains(&id) {
            self.to_any_write.get_or_insert(harm.clone());
        }
        self.to_columns.entry(id).or_insert(harm);
    }

    fn note_definition(&mut self, table: &Table, release: &AppVersion) {
        let (name, version) = (&table.name, release.version);
        let now = release
            .schema
            .table(table.id)
            .filter(|it| is_same_key(&it.primary_key, &table.primary_key));
        let Some(now) = now else {
            let harm = format!("version {version} dropped {name}, or changed its primary key");
            self.to_any_write.get_or_insert(harm);
            return;
        };
        for column in &table.columns {
            let affinity = |declared| Affinity::of(declared, false);
            let verb = match now.columns.iter().find(|it| it.id == column.id) {
                None => "dropped",
                Some(it) if it.generated != column.generated => "rewrote",
                Some(it) if affinity(&it.declared_type) != affinity(&column.declared_type) => {
                    "retyped"
                }
                Some(_) => continue,
            };
            self.note_column(
                table,
                column.id,
                format!("version {version} {verb} {name}.{}", column.name),
            );
        }
    }

    fn note_statements(
        &mut self,
        app: &App,
        table: &Table,
        release: &Arc<AppVersion>,
    ) -> Result<()> {
        let (id, name, version) = (table.id, &table.name, release.version);
        let Some(before) = app.version(Version(version.0 - 1)) else { return Ok(()) };
        let (effects, lineage) = (app.effects(version)?, Lineage::of(app, id, [version; 2])?);
        let merges = Plan::of(release)?.stages.into_iter().filter_map(|it| it.merge);
        let rebuilds = Vec::from_iter(merges.filter(|it| it.table == id));
        let replaces_rows = effects.deletes_from(id) || effects.copies_back(id);
        if replaces_rows || (rebuilds.is_empty() && effects.adds_or_removes(id)) {
            self.to_any_write
                .get_or_insert(format!("version {version} added or removed rows of {name}"));
        }
        let moves = |columns| {
            let mut flow = Flow { table: id, columns, ..Flow::default() };
            flow.follow(&effects, &before.schema, &lineage);
            // Triggers keep a search index up.
            let is_index = |it: &TableId| release.schema.table(*it).is_some_and(|it| it.shadow);
            !flow.inserts.iter().chain(flow.updates.iter().map(|it| &it.0)).all(is_index)
        };
        let columns = |version: &AppVersion| {
            Vec::from_iter(version.schema.table(id).into_iter().flat_map(|it| it.columns.clone()))
        };
        let (had, has) = (columns(&before), columns(release));
        for column in had.iter().chain(&has).filter(|it| it.generated.is_none()) {
            let is_kept = [&had, &has].iter().all(|all| all.iter().any(|it| it.id == column.id));
            let is_converted =
                is_kept && rebuilds.iter().any(|it| !it.unchanged.contains(&column.id));
            let verb = if is_converted || effects.sets(id, column.id) {
                "rewrote"
            } else if moves(Some(vec![column.id])) {
                "copied"
            } else {
                continue;
            };
            let harm = format!("version {version} {verb} {name}.{}", column.name);
            self.to_whole_rows.get_or_insert(harm.clone());
            // To copy a key elsewhere leaves it as good as it was for finding its row.
            match verb {
                "rewrote" => self.note_column(table, column.id, harm),
                _ => _ = self.to_columns.entry(column.id).or_insert(harm),
            }
        }
        if moves(None) {
            self.to_whole_rows
                .get_or_insert(format!("version {version} copied the rows of {name}"));
        }
        Ok(())
    }
}
