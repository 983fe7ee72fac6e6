//! Has SQLite carry the app's renames into a database's own objects, in a scratch database.
//!
//! SQLite doesn't follow a rename through a view's columns. So there each view that an object reads
//! stands as a table, whose columns are renamed as the view's turn out to be.

use super::{OwnRows, as_names, is_virtual, text};
use crate::names::{HIDDEN, INTERNAL, Names};
use crate::sql::{Edits, Tokens, cause, commas, mentioned, mentions, quote};
use crate::text::{Entry, Rename, renames};
use crate::virtual_table::VirtualTable;
use rusqlite::Connection;
use tidewater_model::schema::{Object, ObjectKind, Schema};

impl OwnRows<'_> {
    /// Returns the names of those that can't follow. They keep their text, and fail where it is wrong.
    pub fn follow(&mut self, old: &[Entry], new: &[Entry]) -> rusqlite::Result<Vec<String>> {
        if self.own.is_empty() {
            return Ok(Vec::new());
        }
        let mut all = renames(old, new);
        all.extend(vanishing(old, new));
        self.edit(|kind, sql| (kind == "trigger").then(|| with_columns_shown(sql, &all))?);
        let used = mentioned(self.own.iter().filter_map(|row| row.sql.as_ref()));
        let is_used = |name: &str| used.contains(&name.to_ascii_lowercase());
        let views = Vec::from_iter(old.iter().filter(|it| it.kind == "view" && is_used(&it.name)));
        if all.is_empty() || (views.is_empty() && !all.iter().any(|it| is_used(&it.table))) {
            return Ok(Vec::new());
        }
        let mut scene = Scene::new(old, &self.modules, all);
        if !views.is_empty() {
            let (before, after) = (scene.with_views(old)?, scene.with_views(new)?);
            for Entry { name, .. } in views {
                scene.add_view(name, columns(&before, name), &columns(&after, name));
            }
        }
        let is_table = |at: &usize| matches!(&*self.own[*at].kind, "table" | "index");
        let (made, mut waiting): (Vec<_>, Vec<_>) = (0..self.own.len()).partition(is_table);
        scene.made.extend(made.iter().map(|at| text(self.own[*at]).to_owned()));
        let mut lost = Vec::new();
        loop {
            let views =
                Vec::from_iter(waiting.iter().copied().filter(|at| self.own[*at].kind == "view"));
            if views.is_empty() {
                lost.extend(self.pass(&mut scene, &[waiting, made].concat())?);
                break;
            }
            let reads = |at: &usize, other: &usize| {
                at != other && mentions(text(self.own[*at]), &self.own[*other].name)
            };
            let ready = views.iter().copied().filter(|at| !views.iter().any(|it| reads(at, it)));
            let ready = Some(Vec::from_iter(ready)).filter(|it| !it.is_empty()).unwrap_or(views);
            lost.extend(self.pass(&mut scene, &ready)?);
            waiting.retain(|at| !ready.contains(at));
        }
        self.edit(|_, sql| follow_content(sql, &scene.renames));
        self.expose_hidden_names();
        Ok(lost)
    }

    /// Renames in the rows at these places, and adds the views among them to the scene.
    pub(super) fn pass(
        &mut self,
        scene: &mut Scene,
        places: &[usize],
    ) -> rusqlite::Result<Vec<String>> {
        let scratch = scene.open()?;
        let code = places.iter().map(|at| &self.own[*at]).filter(|row| row.kind != "table");
        // A view that stands as a table takes no INSTEAD OF trigger.
        code.for_each(|row| _ = scratch.execute(&retimed(text(row), "INSTEAD", "AFTER"), []));
        // This makes ALTER pass over what is broken already. Any rename first puts each string that has
        // double quotes in single ones.
        scratch.execute_batch(
            "PRAGMA writable_schema = ON; CREATE TABLE __tw_quotes(a); ALTER TABLE __tw_quotes RENAME a TO b",
        )?;
        let read = |at: &usize| {
            let (row, select) =
                (&self.own[*at], "SELECT sql FROM sqlite_schema WHERE type = ? AND name = ?");
            let sql = scratch
                .query_row(select, [&row.kind, &row.name], |found| found.get::<_, String>(0));
            (sql.ok(), if row.kind == "view" { columns(&scratch, &row.name) } else { Vec::new() })
        };
        let before = Vec::from_iter(places.iter().map(read));
        match (scene.rename(&scratch), places) {
            (Err(error), _) if !cause(&error).starts_with("cannot rename") => return Err(error),
            (Err(_), &[at]) => {
                let row = &mut self.own[at];
                row.sql = Some(failing(text(row), &row.name));
                return Ok(vec![row.name.clone()]);
            }
            (Err(_), _) => {
                let each = places.iter().map(|at| self.pass(scene, &[*at]));
                return Ok(each.collect::<Result<Vec<_>, _>>()?.concat());
            }
            (Ok(()), _) => {}
        }
        let after = Vec::from_iter(places.iter().map(read));
        let mut lost = Vec::new();
        for (at, ((old, had), (new, has))) in places.iter().zip(before.into_iter().zip(after)) {
            let (row, Some((old, mut new))) = (&mut self.own[*at], old.zip(new)) else { continue };
            if is_spoiled(&old, &new) {
                lost.push(row.name.clone());
                new = as_names(&old, |_| true).unwrap_or(old);
            } else if old == new {
                new = text(row).to_owned();
            }
            if retimed(text(row), "INSTEAD", "AFTER") != text(row) {
                new = retimed(&new, "AFTER", "INSTEAD OF");
            }
            row.sql = Some(new);
            scene.add_view(&row.name, had, &has);
        }
        Ok(lost)
    }
}

/// What the objects that are renamed may name.
pub(super) struct Scene {
    /// Each with its columns.
    tables: Vec<(String, Vec<String>)>,
    /// The statements that make the rest.
    pub made: Vec<String>,
    pub renames: Vec<Rename>,
}

impl Scene {
    pub fn new(entries: &[Entry], modules: &[String], renames: Vec<Rename>) -> Self {
        Self { tables: tables(entries), made: modules.to_vec(), renames }
    }

    fn open(&self) -> rusqlite::Result<Connection> {
        // What goes may leave its name to something that stays.
        let is_among = |name: &str, side: fn(&Rename) -> &str| {
            self.renames.iter().any(|it| !it.is_column && side(it).eq_ignore_ascii_case(name))
        };
        let stays = |name: &str| !is_among(name, |it| &it.to) || is_among(name, |it| &it.from);
        self.open_with(self.tables.iter().filter(|(name, _)| stays(name)))
    }

    fn open_with<'a>(
        &self,
        tables: impl Iterator<Item = &'a (String, Vec<String>)>,
    ) -> rusqlite::Result<Connection> {
        let scratch = Connection::open_in_memory()?;
        for (name, columns) in tables {
            let columns = commas(columns.iter().map(|column| quote(column)));
            scratch.execute(&format!("CREATE TABLE {}({columns})", quote(name)), [])?;
        }
        // A table behind a virtual table is already there.
        self.made.iter().for_each(|sql| _ = scratch.execute(sql, []));
        Ok(scratch)
    }

    pub fn with_views(&self, entries: &[Entry]) -> rusqlite::Result<Connection> {
        let scratch = self.open_with(tables(entries).iter())?;
        let views = entries.iter().filter(|entry| entry.kind == "view");
        views.for_each(|view| _ = scratch.execute(&view.sql, []));
        Ok(scratch)
    }

    /// A view that can't be read has no columns, and is left out.
    pub fn add_view(&mut self, name: &str, had: Vec<String>, has: &[String]) {
        let is_renamed = |(from, to): &(&String, &String)| {
            self.renames.iter().any(|it| it.is_column && it.from == **from && it.to == **to)
        };
        let pairs = Vec::from_iter(had.iter().zip(has).filter(is_renamed));
        let is_free = |to: &String| {
            !had.iter().any(|it| it.eq_ignore_ascii_case(to)) || pairs.iter().any(|it| it.0 == to)
        };
        self.renames.extend(pairs.iter().filter(|it| is_free(it.1)).map(|&(from, to)| Rename {
            table: name.to_owned(),
            from: from.clone(),
            to: to.clone(),
            is_column: true,
        }));
        if !had.is_empty() {
            self.tables.push((name.to_owned(), had));
        }
    }

    fn rename(&self, scratch: &Connection) -> rusqlite::Result<()> {
        let alter = |rename: &Rename, from: &str, to: &str| {
            let (table, from, to) = (quote(&rename.table), quote(from), quote(to));
            scratch.execute_batch(&match rename.is_column {
                true => format!("ALTER TABLE {table} RENAME {from} TO {to}"),
                false => format!("ALTER TABLE {from} RENAME TO {to}"),
            })
        };
        let mut present = Vec::new();
        for rename in &self.renames {
            present.extend(scratch.table_exists(None, &*rename.table)?.then_some(rename));
        }
        for is_column in [true, false] {
            // Names may be swapped, so each goes by way of one that is free.
            let each = present.iter().filter(|rename| rename.is_column == is_column).enumerate();
            each.clone()
                .try_for_each(|(at, it)| alter(it, &it.from, &format!("{INTERNAL}{at}")))?;
            each.clone().try_for_each(|(at, it)| alter(it, &format!("{INTERNAL}{at}"), &it.to))?;
        }
        Ok(())
    }
}

fn tables(entries: &[Entry]) -> Vec<(String, Vec<String>)> {
    let names = |entry: &Entry| entry.columns.iter().map(|(_, name)| name.clone()).collect();
    entries.iter().filter(|it| it.table.is_some()).map(|it| (it.name.clone(), names(it))).collect()
}

/// None, if it can't be read.
pub(super) fn columns(scratch: &Connection, view: &str) -> Vec<String> {
    let read = || -> rusqlite::Result<_> {
        let mut select = scratch.prepare("SELECT name FROM pragma_table_xinfo(?)")?;
        select.query_map([view], |row| row.get(0))?.collect()
    };
    read().unwrap_or_default()
}

/// A column that goes at once takes the name that it would have had while hidden, unless a new
/// column takes over its own.
fn vanishing(old: &[Entry], new: &[Entry]) -> Vec<Rename> {
    let mut renames = Vec::new();
    for (old, table) in old.iter().filter_map(|entry| Some((entry, entry.table?))) {
        let Some(new) = new.iter().find(|new| new.table == old.table) else { continue };
        let is_in = |entry: &Entry, id| entry.columns.iter().any(|(it, _)| *it == id);
        for (id, name) in
            old.columns.iter().filter(|(id, name)| !is_in(new, *id) && !name.starts_with(HIDDEN))
        {
            if !new.columns.iter().any(|(id, it)| it.eq_ignore_ascii_case(name) && !is_in(old, *id))
            {
                let (from, to) = (name.clone(), Names::default().column(table, *id));
                renames.push(Rename { table: old.name.clone(), from, to, is_column: true });
            }
        }
    }
    renames
}

/// Gives the columns of a dropped table their names again, for a client that still has it. SQLite renames
/// nothing in a trigger that inserts into or deletes from a table whose columns are all hidden. No two
/// hidden columns share a name, so that needs no parser.
fn with_columns_shown(sql: &str, renames: &[Rename]) -> Option<String> {
    sql.contains(HIDDEN).then_some(())?;
    let tokens = Tokens::new(sql);
    let mut edits = Edits::new(&tokens);
    for rename in renames.iter().filter(|it| it.is_column && it.table.starts_with(HIDDEN)) {
        for at in
            tokens.all().filter(|at| !tokens.is_literal(*at) && tokens.names(*at, &rename.from))
        {
            edits.replace(at..at + 1, format!("`{}`", rename.to.replace('`', "``")));
        }
    }
    (!edits.is_empty()).then(|| edits.apply(tokens.all()))
}

/// Whether a rename stopped halfway, or left a name in double quotes to be taken for a string.
fn is_spoiled(before: &str, after: &str) -> bool {
    let count = |sql: &str| {
        let tokens = Tokens::new(sql);
        let is_string = |at: usize| tokens.word(at).starts_with('\'');
        tokens.all().filter(|at| is_string(*at) || tokens.name(*at).starts_with(INTERNAL)).count()
    };
    count(after) > count(before)
}

/// A view or trigger that joins on a renamed column's name would join on others. This one fails instead.
fn failing(sql: &str, name: &str) -> String {
    let tokens = Tokens::new(sql);
    let mut edits = Edits::new(&tokens);
    let table = quote(&format!("{name} joins on a column that has another name in this version"));
    for at in tokens.all().filter(|at| tokens.is(*at, "FROM")) {
        if !tokens.follows(at, &["DELETE", "DISTINCT"]) {
            edits.replace(at..at + 1, format!(" FROM {table}, "));
        }
    }
    edits.apply(tokens.all())
}

/// A trigger that runs at the time `to`, if it ran at `from`.
fn retimed(sql: &str, from: &str, to: &str) -> String {
    let tokens = Tokens::new(sql);
    let mut edits = Edits::new(&tokens);
    if tokens.is(1, "TRIGGER") && tokens.is(3, from) {
        edits.replace(3..4 + usize::from(tokens.is(4, "OF")), to);
    }
    if edits.is_empty() { sql.to_owned() } else { edits.apply(tokens.all()) }
}

/// A full-text table finds its content by names that SQLite never renames.
fn follow_content(sql: &str, renames: &[Rename]) -> Option<String> {
    is_virtual(sql).then_some(())?;
    let object = Object { kind: ObjectKind::VirtualTable, name: String::new(), sql: sql.into() };
    let schema = Schema { tables: Vec::new(), objects: vec![object] };
    let VirtualTable { tokens, places, content, key, .. } = &VirtualTable::all(&schema).next()?;
    let (content, mut edits) = ((*content)?, Edits::new(tokens));
    for rename in renames.iter().filter(|rename| tokens.names(content, &rename.table)) {
        let named =
            if rename.is_column { [&places[..], key.as_slice()].concat() } else { vec![content] };
        for at in named.into_iter().filter(|at| tokens.names(*at, &rename.from)) {
            edits.replace(at..at + 1, quote(&rename.to));
        }
    }
    (!edits.is_empty()).then(|| edits.apply(tokens.all()))
}
