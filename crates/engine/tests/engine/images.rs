//! A database that starts as its version's image is the one that a replay of every migration makes.

use crate::support::{Home, answer, single};
use std::collections::BTreeMap;
use tidewater_engine::{App, Context, Engine, MemoryPages};
use tidewater_model::{TableId, Timestamp, Value, Version};
use tidewater_schema::Migration;
use tidewater_schema::sql::quote;

fn with(app: &App, sql: &str, live: u32) -> App {
    let version = app.newest().next();
    let migration = Migration {
        sql: sql.into(),
        retire_before: Some(Version((version.0 + 1).saturating_sub(live))),
        published_at: Timestamp(i64::from(version.0) << 40),
        ..Migration::default()
    };
    Engine::new().publish(app, &migration).expect(sql)
}

/// What a new database's first record says, and then all that its clients can read.
fn new_database(app: &App, seed: u128) -> Vec<String> {
    let (engine, mut pages) = (Engine::new(), MemoryPages::default());
    let commit = engine.create(Context { seed, ..Context::new(&mut pages, Some(app)) }).unwrap();
    pages.apply(&commit.delta);
    // A counter's rowid says only which was made first.
    let changes = commit.changes.iter().map(|it| match it.table {
        TableId::SEQUENCE => format!("{:?}", (it.table, it.op, it.row.0)),
        _ => format!("{:?}", (it.table, it.op, it.key, it.row.0)),
    });
    let mut facts = Vec::from_iter(changes);
    facts.sort();
    let mut home = Home::new(&engine, Some(app.clone()));
    home.pages = pages;
    let mut read = |sql: &str| answer(home.request(single(sql)).unwrap().remove(0)).expect(sql);
    let list =
        "SELECT type, name, sql FROM sqlite_schema WHERE name <> 'sqlite_sequence' ORDER BY 1, 2";
    for object in read(list) {
        if let (true, Value::Text(name)) = (object[0] == "table".into(), &object[1]) {
            let select = format!("SELECT * FROM {}", quote(str::from_utf8(name).unwrap()));
            facts.push(format!("{:?}", read(&select)));
        }
        facts.push(format!("{object:?}"));
    }
    assert_eq!(read("PRAGMA integrity_check"), [["ok".into()]]);
    facts
}

pub fn assert_same_as_a_replay(app: &App) {
    let without_images: App = app.versions().collect();
    let files = Vec::from_iter(app.versions().map(|it| it.sql.clone()));
    assert_eq!(new_database(app, 7), new_database(&without_images, 7), "{files:#?}");
}

const FILES: [&str; 16] = [
    "CREATE TABLE kinds (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT, made DEFAULT CURRENT_TIMESTAMP);
     CREATE TABLE jobs (id INTEGER PRIMARY KEY AUTOINCREMENT, kind REFERENCES kinds, cost TEXT);
     CREATE TABLE keyed (name TEXT PRIMARY KEY, n TEXT) WITHOUT ROWID; CREATE TABLE notes (body);
     INSERT INTO kinds (name) VALUES (SEED), ('b'), ('c')",
    "UPDATE jobs SET cost = id",
    "INSERT INTO keyed SELECT name, id FROM kinds; DELETE FROM kinds WHERE name = 'c'",
    "ALTER TABLE kinds ADD rank INTEGER DEFAULT 1",
    "ALTER TABLE kinds ALTER rank TO rank INTEGER DEFAULT 2; INSERT INTO kinds (name) VALUES (date())",
    "INSERT INTO jobs (cost) VALUES (1); DELETE FROM jobs",
    "CREATE VIRTUAL TABLE search USING fts5(name); INSERT INTO search SELECT name FROM kinds",
    "ALTER TABLE search RENAME TO found",
    "CREATE TABLE new (id INTEGER PRIMARY KEY AUTOINCREMENT, kind REFERENCES kinds, cost TEXT);
     INSERT INTO new SELECT id, kind, cost || '0' FROM jobs; DROP TABLE jobs; ALTER TABLE new RENAME TO jobs",
    "CREATE TABLE new (name TEXT PRIMARY KEY, n INTEGER); INSERT INTO new SELECT name, n + 1 FROM keyed;
     DROP TABLE keyed; ALTER TABLE new RENAME TO keyed",
    "CREATE TABLE some (name); INSERT INTO some SELECT name FROM kinds WHERE name BETWEEN '8' AND 'G'",
    "UPDATE some SET name = lower(name) || '!'",
    "ALTER TABLE kinds DROP made; ALTER TABLE kinds RENAME name TO title",
    "DROP TABLE found",
    "UPDATE notes SET body = 2",
    "DROP TABLE keyed",
];

#[test]
fn an_image_has_the_rows_counters_and_times_of_a_replay() {
    for seed in ["'a'", "hex(randomblob(8))"] {
        for live in [1, 3] {
            FILES.iter().fold(App::default(), |app, file| {
                let needs_retiring = file.contains("found") || file.contains("TABLE new");
                let app =
                    with(&app, &file.replace("SEED", seed), if needs_retiring { 1 } else { live });
                assert_eq!(app.image(app.newest()).unwrap().has_drawn, seed != "'a'");
                assert_same_as_a_replay(&app);
                app
            });
        }
    }
}

#[test]
fn each_database_draws_its_own_rows_and_replays_only_the_versions_that_bear_on_them() {
    let add = |app, file: &&str| with(&app, &file.replace("SEED", "hex(randomblob(8))"), 1);
    let app = FILES[..15].iter().fold(App::default(), add);
    let replayed = app.image(app.newest()).unwrap().replayed;
    assert!([2, 15].iter().all(|it| !replayed.contains(&Version(*it))), "{replayed:?}");
    let made = BTreeMap::from_iter((0..8).map(|seed| (new_database(&app, seed), seed)));
    assert_eq!(made.len(), 8);
    let without_images: App = app.versions().collect();
    made.iter().for_each(|(facts, seed)| assert_eq!(*facts, new_database(&without_images, *seed)));
}

#[test]
fn a_backfill_of_a_wide_app_stores_about_its_own_text_and_no_create_runs_it() {
    let table = |n| format!("CREATE TABLE t{n} (a{n}, b, c, d); CREATE INDEX i{n} ON t{n} (b);");
    let first = with(&App::default(), &(0..100).map(table).collect::<String>(), 2);
    let app = with(&first, "UPDATE t7 SET b = c", 2);
    let bytes = app.last().unwrap().bytes();
    assert!(bytes < 1000, "{bytes}");
    let created =
        Engine::new().create(Context::new(&mut MemoryPages::default(), Some(&app))).unwrap();
    assert_eq!(created.delta.0.as_ptr(), app.image(Version(2)).unwrap().pages.as_ptr());
}

#[test]
fn copying_an_empty_table_to_another_storage_gives_it_no_counter() {
    let first = "CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT, n REAL UNIQUE, old)";
    for file in ["ALTER TABLE t ALTER n TO n TEXT UNIQUE", "ALTER TABLE t DROP old"] {
        let first = with(&App::default(), first, 1);
        let (second, engine) = (with(&first, file, 1), Engine::new());
        assert_same_as_a_replay(&second);
        let mut upgraded = Home::new(&engine, Some(first));
        upgraded.app = Some(second);
        assert_eq!(upgraded.value("SELECT count(*) FROM sqlite_sequence"), 0.into());
    }
}
