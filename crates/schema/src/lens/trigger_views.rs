//! The newest triggers must use the newest views, whoever fires them. An older client has views of its
//! own, so it gets hidden copies of the newest, in its names for tables and columns.
//!
//! Only SQLite knows what a name refers to. So in a scratch database each view stands as a table,
//! which can be renamed, beside a view of its query.

use crate::COUNTERS;
use crate::names::{HIDDEN, INTERNAL, Names};
use crate::publish::{marking_renames, scratch, spelled_out};
use crate::sql::{Edits, Tokens, commas, mentioned, quote, target};
use crate::storage::{Storage, StoredTable};
use std::collections::{HashMap, HashSet};
use tidewater_model::schema::{Object, ObjectKind, Schema};
use tidewater_sqlite::clients::VIEWS_TRIGGER;

#[derive(Default)]
pub struct TriggerViews {
    /// The hidden views and then their triggers, as templates.
    pub objects: Vec<Object>,
    /// By name, the templates that take the place of those triggers' which use a view.
    pub triggers: HashMap<String, String>,
}

/// The newest views that these words lead to, and their triggers.
pub fn reached(newest: &Schema, mut words: HashSet<String>) -> Vec<&Object> {
    let mut count = 0;
    loop {
        let is_view = |name: &str| {
            words.contains(&name.to_ascii_lowercase()) && newest.table_named(name).is_none()
        };
        let found = Vec::from_iter(newest.objects.iter().filter(|object| match object.kind {
            ObjectKind::View => is_view(&object.name),
            ObjectKind::Trigger => is_view(&target(&object.sql)),
            _ => false,
        }));
        if std::mem::replace(&mut count, found.len()) == found.len() {
            return found;
        }
        words.extend(mentioned(found.iter().map(|object| &object.sql)));
    }
}

impl TriggerViews {
    pub fn new(storage: &Storage, newest: &Schema, client: &Schema) -> rusqlite::Result<Self> {
        if std::ptr::eq(newest, client)
            || !newest.objects.iter().any(|it| it.kind == ObjectKind::View)
        {
            return Ok(Self::default());
        }
        let objects = reached(newest, mentioned(storage.triggers.iter().map(|it| &it.template)));
        let words = mentioned(objects.iter().map(|object| &object.sql));
        let mut tables =
            newest.tables.iter().filter(|it| words.contains(&it.name.to_ascii_lowercase()));
        let is_counted_otherwise = |table: &StoredTable| {
            let [new, old] = [newest, client].map(|it| it.table(table.id).map(|it| &it.name));
            !table.counters.is_empty() && new != old
        };
        if objects.is_empty()
            || (objects == reached(client, words.clone())
                && !(words.contains(COUNTERS) && storage.tables.iter().any(is_counted_otherwise))
                && tables.all(|table| client.table(table.id) == Some(table)))
        {
            return Ok(Self::default());
        }
        Self::copy(storage, newest, client, &objects)
    }

    /// For a client that can have no copies. Each trigger that needs one refuses the write.
    pub fn refusing(storage: &Storage, newest: &Schema) -> Self {
        let users = storage.triggers.iter().filter(|it| uses_a_view(newest, &it.template));
        let triggers = users.map(|trigger| {
            let tokens = Tokens::new(&trigger.template);
            let on = tokens.until(0, |at| tokens.is(at, "ON"));
            let mut end = on.end + 1;
            tokens.eat_name(&mut end);
            let refusal =
                "'a trigger needs a view that this schema version cannot have: update the client'";
            let head = tokens.text(0..end);
            (trigger.name.clone(), format!("{head} BEGIN SELECT RAISE(ABORT, {refusal}); END"))
        });
        Self { objects: Vec::new(), triggers: triggers.collect() }
    }

    fn copy(
        storage: &Storage,
        newest: &Schema,
        client: &Schema,
        objects: &[&Object],
    ) -> rusqlite::Result<Self> {
        let (mut views, triggers): (Vec<&Object>, Vec<_>) =
            objects.iter().partition(|object| object.kind == ObjectKind::View);
        views.sort_by_key(|view| &view.name);
        let others = newest
            .objects
            .iter()
            .filter(|it| matches!(it.kind, ObjectKind::VirtualTable | ObjectKind::Index));
        let bare = Schema { tables: newest.tables.clone(), objects: others.cloned().collect() };
        let (whole, connection) = (scratch(newest)?, scratch(&bare)?);
        let (names, stars) = (Names::of(newest), spelled_out(newest, &[client]));
        let mut made = Vec::new();
        for (place, view) in views.iter().enumerate() {
            let select = whole.prepare(&format!("SELECT * FROM {}", quote(&view.name)))?;
            let columns = commas(select.column_names().map(quote));
            connection.execute(&format!("CREATE TABLE {}({columns})", quote(&view.name)), [])?;
            let tokens = Tokens::new(&view.sql);
            let query =
                tokens.text(tokens.until(0, |at| tokens.is(at, "AS")).end..tokens.all().end);
            let name = hidden_view(place);
            let sql = format!("CREATE VIEW {name}({columns}) {query}");
            made.push(Object { kind: ObjectKind::View, name, sql });
        }
        for (number, trigger) in triggers.iter().enumerate() {
            let on = target(&trigger.sql);
            let place = views.iter().position(|view| view.name.eq_ignore_ascii_case(&on));
            let name = format!("{VIEWS_TRIGGER}{number}");
            let sql = moved(&trigger.sql, &name, &hidden_view(place.unwrap_or_default()));
            made.push(Object { kind: ObjectKind::Trigger, name, sql });
        }
        let users =
            Vec::from_iter(storage.triggers.iter().filter(|it| uses_a_view(newest, &it.template)));
        let mut texts = Vec::from_iter(made.iter().map(|it| stars.rewrite(&it.sql).into_owned()));
        texts.extend(users.iter().map(|trigger| names.render(&trigger.template)));
        texts.iter().try_for_each(|sql| connection.execute(sql, []).map(drop))?;

        let words = mentioned(&texts);
        let mut renames =
            marking_renames(newest, &[client], &|name| words.contains(&name.to_ascii_lowercase()));
        let stand_in = |place| quote(&format!("{INTERNAL}view{place}"));
        renames.extend(views.iter().enumerate().map(|(place, view)| {
            format!("ALTER TABLE {} RENAME TO {}", quote(&view.name), stand_in(place))
        }));
        renames.iter().try_for_each(|sql| connection.execute_batch(sql))?;
        let read = |kind: &str, name: &str| {
            let select = "SELECT sql FROM sqlite_schema WHERE type = ? AND name = ?";
            let sql: String = connection.query_row(select, [kind, name], |row| row.get(0))?;
            let real =
                |sql: String, place| sql.replace(&stand_in(place), &quote(&hidden_view(place)));
            Ok::<_, rusqlite::Error>((0..views.len()).fold(sql, real))
        };
        for object in &mut made {
            let kind = if object.kind == ObjectKind::View { "view" } else { "trigger" };
            object.sql = read(kind, &object.name)?;
        }
        let triggers = users.iter().map(|it| Ok((it.name.clone(), read("trigger", &it.name)?)));
        Ok(Self { objects: made, triggers: triggers.collect::<rusqlite::Result<_>>()? })
    }
}

fn uses_a_view(newest: &Schema, template: &String) -> bool {
    !reached(newest, mentioned([template])).is_empty()
}

fn hidden_view(place: usize) -> String {
    format!("{HIDDEN}view{place}")
}

/// A trigger with another name, on another view.
fn moved(sql: &str, name: &str, view: &str) -> String {
    let tokens = Tokens::new(sql);
    let (mut edits, on) = (Edits::new(&tokens), tokens.until(0, |at| tokens.is(at, "ON")).end);
    let mut end = on + 1;
    tokens.eat_name(&mut end);
    edits.replace(2..3, format!(" {name} "));
    edits.replace(on + 1..end, format!(" {view} "));
    edits.apply(tokens.all())
}
