//! Schema versions on the engine: the model's seeds, and the bugs that they must catch.

use crate::schema_model::{self, DATABASES, Subject, Table};
use crate::support::Home;
use rand::rngs::StdRng;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_engine::{App, Commit, Engine, MemoryPages};
use tidewater_model::changes::{Key, Op};
use tidewater_model::planted::plant;
use tidewater_model::sql::{Output, SqlError, SqlRequest, Statement};
use tidewater_model::{Code, Value, Version};
use tidewater_schema::{Migration, publish};

const STEPS: usize = 120;

#[derive(Default)]
struct Fleet {
    engine: Engine,
    app: App,
    homes: Vec<Home>,
}

impl Fleet {
    fn release(&mut self, migration: Migration) {
        let version = publish(&self.app, &migration);
        self.app.push(Arc::new(
            version.unwrap_or_else(|mistake| panic!("{}: {mistake}", migration.sql)),
        ));
        // History builds every stored column from the definition that some version gave it.
        for table in self.app.lens(self.app.newest(), None).unwrap().tables() {
            let versions = Vec::from_iter(self.app.versions());
            let known = versions.iter().filter_map(|it| it.schema.table(table.id));
            let known: Vec<_> = known.flat_map(|it| &it.columns).map(|column| column.id).collect();
            assert!(table.columns.iter().all(|it| known.contains(&it.id)), "{}", migration.sql);
        }
        self.homes.resize_with(DATABASES, || Home::new(&self.engine, Some(self.app.clone())));
        self.homes.iter_mut().for_each(|home| home.app = Some(self.app.clone()));
    }
}

fn run(home: &mut Home, version: usize, sql: &str) -> Result<Json, SqlError> {
    let request = SqlRequest::single(Statement::new(sql, Vec::new()));
    let mut results =
        home.request(SqlRequest { version: Some(Version(version as u32)), ..request })?;
    let Output::Execute(rows) = results.remove(0)? else { unreachable!("it was one statement") };
    Ok(rows.to_vecs().iter().map(|row| row.iter().map(to_json).collect::<Json>()).collect())
}

fn to_json(value: &Value) -> Json {
    match value {
        Value::Null => Json::Null,
        Value::Integer(n) => json!(n),
        Value::Real(x) => json!(x),
        Value::Text(bytes) | Value::Blob(bytes) => json!(String::from_utf8_lossy(bytes)),
    }
}

impl Subject for Fleet {
    type Mark = (App, Vec<Vec<Commit>>);

    fn publish(&mut self, _: usize, sql: &str, retire_before: usize) {
        let retire_before = Some(Version(retire_before as u32));
        self.release(Migration { sql: sql.into(), retire_before, ..Migration::default() });
    }

    fn sql(&mut self, db: usize, version: usize, sql: &str) -> Json {
        run(&mut self.homes[db], version, sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    fn disturb(&mut self, _: &mut StdRng) {
        let version = self.app.newest().0 as usize;
        assert_eq!(self.sql(0, version, "PRAGMA integrity_check"), json!([["ok"]]));
    }

    fn mark(&mut self) -> Self::Mark {
        (self.app.clone(), self.homes.iter().map(|home| home.log.clone()).collect())
    }

    fn past(&mut self, (app, logs): &Self::Mark, db: usize, version: usize, sql: &str) -> Json {
        let mut home = Home::new(&self.engine, None);
        (home.app, home.pages) = (Some(app.clone()), MemoryPages::default());
        logs[db].iter().for_each(|commit| home.pages.apply(&commit.delta));
        run(&mut home, version, sql).unwrap()
    }

    fn lake(&mut self, (app, logs): &Self::Mark, db: usize, table: &Table) -> (Json, Vec<usize>) {
        let newest = app.version(app.newest()).unwrap();
        let table = newest.schema.table_named(&table.name).unwrap();
        let mut rows = BTreeMap::new();
        for commit in &logs[db] {
            for change in commit.changes.iter().filter(|change| change.table == table.id) {
                let Key::Rowid(key) = change.key else { unreachable!("every table has a rowid") };
                let fields: BTreeMap<_, _> = change.row.fields().collect();
                let row = table.columns.iter().map(|column| match fields.get(&column.id) {
                    Some(value) => to_json(&value.to_value()),
                    None => to_json(&column.added_default),
                });
                match change.op {
                    Op::Delete => rows.remove(&key),
                    _ => rows.insert(key, (row.collect::<Json>(), commit.writer.0 as usize)),
                };
            }
        }
        let (rows, writers): (Vec<_>, _) = rows.into_values().unzip();
        (rows.into(), writers)
    }
}

#[test]
fn p6_every_version_and_the_changes_match_the_model() {
    for seed in schema_model::seeds(40) {
        schema_model::run(&mut Fleet::default(), seed, STEPS)
            .unwrap_or_else(|wrong| panic!("{wrong}"));
    }
}

#[test]
fn p6_the_model_catches_planted_bugs() {
    for bug in
        ["retype-keeps-affinity", "replace-forgets-hidden", "default-change-reaches-old-rows"]
    {
        plant(Some(bug));
        let is_caught = |seed| schema_model::run(&mut Fleet::default(), seed, STEPS).is_err();
        assert!(!cfg!(debug_assertions) || (0..100).any(is_caught), "{bug} went unnoticed");
    }
}

/// The statements that got past a lock, of those that must not.
fn ways_round_a_lock() -> Vec<&'static str> {
    let mut fleet = Fleet::default();
    let first = "CREATE TABLE t(id INTEGER PRIMARY KEY, n INTEGER, code TEXT, free)";
    fleet.release(Migration { sql: first.into(), ..Migration::default() });
    fleet.sql(0, 1, "INSERT INTO t VALUES (1, 'from before', '007', 0), (2, 2, 'x', 0)");
    let second = "ALTER TABLE t ALTER code TO code INTEGER; CREATE TABLE log(n INTEGER);
        CREATE TRIGGER logged AFTER UPDATE OF free ON t BEGIN INSERT INTO log VALUES (NEW.free); END";
    fleet.release(Migration { sql: second.into(), locked: Some(true), ..Migration::default() });
    // What a writer leaves alone isn't checked, and each version allows its own type.
    fleet.sql(0, 2, "UPDATE t SET free = 1");
    fleet.sql(0, 1, "UPDATE t SET code = 'text' WHERE id = 2");
    let before = fleet.sql(0, 2, "SELECT * FROM t, log");
    let mut breaches = vec![
        (1, "INSERT INTO t(n) VALUES (1), ('one')"),
        (1, "UPDATE t SET n = id / 2.0"),
        (1, "UPDATE t SET code = x'00'"),
        (1, "UPDATE t SET free = 'into the log'"),
        (1, "INSERT INTO t(id) VALUES (1) ON CONFLICT DO UPDATE SET n = 'one'"),
        (2, "UPDATE t SET code = 'text' || id"),
        (2, "CREATE TABLE mine(x)"),
    ];
    breaches.retain(|(version, sql)| {
        let refused =
            run(&mut fleet.homes[0], *version, sql).is_err_and(|e| e.is(Code::SchemaLocked));
        !refused || fleet.sql(0, 2, "SELECT * FROM t, log") != before
    });
    breaches.into_iter().map(|(_, sql)| sql).collect()
}

#[test]
fn p7_computed_values_and_triggers_are_no_way_round_a_lock() {
    assert_eq!(ways_round_a_lock(), [""; 0]);
    plant(Some("lock-skips-triggers"));
    assert!(!cfg!(debug_assertions) || !ways_round_a_lock().is_empty());
}
