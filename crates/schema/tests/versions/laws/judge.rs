//! Judges an app's newest release by its outcome, with no knowledge of its triggers.
//!
//! A *goal* is a sample database to which version 1 made one write before any release. The laws are these:
//!
//! 1. Order doesn't matter: after the releases, that write gives every version the goal's rows.
//! 2. Saving loses nothing: any version may write its rows again, by `UPDATE` or by `REPLACE`.
//! 3. Writes come back: if any version brings its own rows to the goal's, the others read the goal's too.
//! 4. Writes still work: only a `REPLACE` that gives a row another key may be refused, and it then changes nothing.
//!
//! Tables named `log`, and columns named `stamp`, tell how often rows were written, and are not compared. Before
//! it is written to, each database gets what only newer clients know: a `note` in every row, and `photos` of them.

use crate::fleet::Fleet;
use std::collections::BTreeMap;
use tidewater_model::Version;
use tidewater_model::schema::{Column, ObjectKind, Table};
use tidewater_schema::App;

/// By table and then by `id`.
type View = BTreeMap<String, BTreeMap<String, Row>>;
/// Each column's name, with its value as a literal.
type Row = Vec<(String, String)>;

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    OneColumn,
    WholeRow,
    Replace,
}

/// The first write that breaks a law.
pub fn broken_law(app: &App) -> Option<String> {
    let first = app.version(Version(1)).unwrap();
    let tables = Vec::from_iter(first.schema.tables.iter().filter(|it| is_written(it)));
    let seeds = Vec::from_iter(
        tables
            .iter()
            .flat_map(|it| [1, 2].map(|id| insert("INSERT", &it.name, &sample(it, id, id)))),
    );
    let mut start = Database::upgraded(app, &seeds);
    let unchanged = start.views();
    for version in 1..=app.newest().0 {
        for manner in start.manners(version).filter(|it| *it != Manner::OneColumn) {
            let view = start.view(version);
            let rows =
                view.iter().flat_map(|(table, rows)| rows.values().map(move |row| (table, row)));
            let saves = rows.filter(|it| start.may_write(version, it.0));
            let saves = Vec::from_iter(saves.map(|(table, row)| save(table, row, manner)));
            let outcome = start.trying(|it| saves.iter().try_for_each(|sql| it.run(version, sql)));
            if outcome.as_ref() != Ok(&unchanged) {
                return Some(format!(
                    "law 2: version {version} sent {saves:?}, and {}",
                    difference(&outcome, &unchanged)
                ));
            }
        }
    }
    for (write, moves_key) in tables.iter().flat_map(|it| writes(it)) {
        let goal =
            Database::upgraded(app, &[&seeds[..], std::slice::from_ref(&write)].concat()).views();
        match start.trying(|it| it.run(1, &write)) {
            Err(_) if moves_key => {}
            Err(error) => return Some(format!("law 4: {write} fails with {error}")),
            Ok(views) if views != goal => {
                return Some(format!("law 1: after {write}, {}", difference(&Ok(views), &goal)));
            }
            Ok(_) => {}
        }
        for (version, wanted) in (1..).zip(&goal).filter(|_| !moves_key) {
            for manner in
                start.manners(version).filter(|_| unchanged[version as usize - 1] != *wanted)
            {
                let mut sent = Vec::new();
                let outcome = start.trying(|it| it.reach(version, wanted, manner, &mut sent));
                if !sent.is_empty() && outcome.as_ref() != Ok(&goal) {
                    return Some(format!(
                        "law 3: version {version} sent {sent:?}, and {}",
                        difference(&outcome, &goal)
                    ));
                }
            }
        }
    }
    None
}

fn difference(outcome: &Result<Vec<View>, String>, goal: &[View]) -> String {
    let Ok(views) = outcome else { return format!("that gave {outcome:?}") };
    let (version, (got, wanted)) =
        (1..).zip(views.iter().zip(goal)).find(|(_, it)| it.0 != it.1).unwrap();
    let [got, wanted] = [got, wanted].map(|view| {
        let rows = view.values().flat_map(|rows| rows.values());
        Vec::from_iter(rows.map(|row| Vec::from_iter(row.iter().map(|it| &*it.1)).join("|")))
    });
    format!("version {version} reads {got:?}, and not {wanted:?}")
}

fn is_written(table: &Table) -> bool {
    !table.shadow && table.columns[0].name == "id" && table.name != "log"
}

fn is_given(column: &Column) -> bool {
    column.generated.is_none() && column.name != "stamp"
}

fn sample(table: &Table, id: u32, nth: u32) -> Row {
    let value = |it: &Column| match &*it.name {
        "id" => id.to_string(),
        name if it.declared_type == "TEXT" => format!("'{name} {nth}'"),
        _ => (3 * nth).to_string(),
    };
    table.columns.iter().filter(|it| is_given(it)).map(|it| (it.name.clone(), value(it))).collect()
}

/// Each comes with whether it gives a row another key.
fn writes(table: &Table) -> Vec<(String, bool)> {
    let (name, fresh) = (&table.name, sample(table, 3, 7));
    let mut all = vec![insert("INSERT", name, &fresh), format!("DELETE FROM {name} WHERE id = 1")];
    for (at, (column, value)) in fresh.iter().enumerate().skip(1).filter(|it| it.1.0 != "ref") {
        all.push(insert("INSERT", name, &[&fresh[..at], &fresh[at + 1..]].concat()));
        all.extend(
            [value, "NULL", "0"]
                .map(|it| format!("UPDATE {name} SET {column} = {it} WHERE id = 1")),
        );
    }
    let mut all = Vec::from_iter(all.into_iter().map(|it| (it, false)));
    if let Some(at) = fresh.iter().position(|it| it.0 == "ref") {
        let mut row = fresh.clone();
        row[at] = sample(table, 1, 1).remove(at);
        all.push((insert("REPLACE", name, &row[1..]), true));
    }
    all
}

fn insert(verb: &str, table: &str, row: &[(String, String)]) -> String {
    let (names, values): (Vec<_>, Vec<_>) = row.iter().cloned().unzip();
    format!("{verb} INTO {table}({}) VALUES ({})", names.join(", "), values.join(", "))
}

/// `row` begins with its id.
fn save(table: &str, row: &[(String, String)], manner: Manner) -> String {
    if manner == Manner::Replace {
        return insert("REPLACE", table, row);
    }
    let set = Vec::from_iter(row[1..].iter().map(|(name, value)| format!("{name} = {value}")));
    format!("UPDATE {table} SET {} WHERE id = {}", set.join(", "), row[0].1)
}

/// One that is at the app's newest version.
struct Database(Fleet);

impl Database {
    fn upgraded(app: &App, writes: &[String]) -> Self {
        let mut database = Self(Fleet::of(app.up_to(Version(1))));
        writes.iter().for_each(|sql| database.run(1, sql).expect(sql));
        database.0.app = app.clone();
        let newest = app.version(app.newest()).unwrap();
        for table in &newest.schema.tables {
            if table.columns.iter().any(|it| it.name == "note") {
                database
                    .run(
                        newest.version.0,
                        &format!("UPDATE {} SET note = 'kept' WHERE id = 2", table.name),
                    )
                    .unwrap();
            }
        }
        if newest.schema.table_named("photos").is_some() {
            database.run(newest.version.0, "INSERT INTO photos VALUES (2, 'pump.jpg')").unwrap();
        }
        database
    }

    fn run(&mut self, version: u32, sql: &str) -> Result<(), String> {
        self.0.unchecked_sql(version, sql).map(drop)
    }

    /// What every version reads after some work on a copy.
    fn trying(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<(), String>,
    ) -> Result<Vec<View>, String> {
        let mut copy = Self(self.0.fork());
        work(&mut copy).map(|()| copy.views())
    }

    /// A version that has the photos deletes them by its `REPLACE`, as in SQLite.
    fn manners(&self, version: u32) -> impl Iterator<Item = Manner> + use<> {
        let has_photos =
            self.0.app.version(Version(version)).unwrap().schema.table_named("photos").is_some();
        [Manner::OneColumn, Manner::WholeRow]
            .into_iter()
            .chain((!has_photos).then_some(Manner::Replace))
    }

    fn may_write(&self, version: u32, table: &str) -> bool {
        self.0
            .app
            .version(Version(version))
            .unwrap()
            .schema
            .table_named(table)
            .is_some_and(is_written)
    }

    fn views(&mut self) -> Vec<View> {
        (1..=self.0.app.newest().0).map(|it| self.view(it)).collect()
    }

    fn view(&mut self, version: u32) -> View {
        let schema = &self.0.app.version(Version(version)).unwrap().schema;
        let tables = schema.tables.iter().filter(|it| !it.shadow && it.name != "log");
        let columns = |table: &Table| {
            Vec::from_iter(table.columns.iter().filter(|it| is_given(it)).map(|it| it.name.clone()))
        };
        let searches = schema.objects.iter().filter(|it| it.kind == ObjectKind::VirtualTable);
        let searches = searches.map(|it| (&it.name, vec!["rowid".into(), "title".into()]));
        let mut view = View::new();
        for (table, columns) in tables.map(|it| (&it.name, columns(it))).chain(searches) {
            let select = format!(
                "SELECT group_concat(quote({}), char(10)) FROM {table}",
                columns.join(") || '|' || quote(")
            );
            let text = self.0.unchecked_sql(version, &select).unwrap();
            let lines = text
                .strip_prefix('\'')
                .and_then(|it| it.strip_suffix('\''))
                .unwrap_or_default()
                .lines();
            let rows = lines.map(|line| {
                Row::from_iter(columns.iter().cloned().zip(line.split('|').map(String::from)))
            });
            view.insert(table.clone(), rows.map(|row| (row[0].1.clone(), row)).collect());
        }
        view
    }

    /// Has a version write until it reads what is `wanted`. Triggers may do some of that for it.
    fn reach(
        &mut self,
        version: u32,
        wanted: &View,
        manner: Manner,
        sent: &mut Vec<String>,
    ) -> Result<(), String> {
        while sent.len() < 8 {
            let now = self.view(version);
            // Both ends of a conversion get their turn to be written first.
            let mut tables =
                Vec::from_iter(wanted.iter().filter(|it| self.may_write(version, it.0)));
            if manner == Manner::WholeRow {
                tables.reverse();
            }
            let Some(sql) =
                tables.iter().find_map(|(table, rows)| edit(table, [&now[*table], rows], manner))
            else {
                break;
            };
            sent.push(sql.clone());
            self.run(version, &sql)?;
        }
        Ok(())
    }
}

fn edit(table: &str, [now, wanted]: [&BTreeMap<String, Row>; 2], manner: Manner) -> Option<String> {
    if let Some(id) = now.keys().find(|it| !wanted.contains_key(*it)) {
        return Some(format!("DELETE FROM {table} WHERE id = {id}"));
    }
    let (id, row) = wanted.iter().find(|(id, row)| now.get(*id) != Some(row))?;
    Some(match (now.get(id), manner) {
        (None, Manner::OneColumn | Manner::WholeRow) => insert("INSERT", table, row),
        (Some(old), Manner::OneColumn) => {
            let changed = row.iter().rfind(|it| !old.contains(it))?;
            save(table, &[row[0].clone(), changed.clone()], manner)
        }
        _ => save(table, row, manner),
    })
}
