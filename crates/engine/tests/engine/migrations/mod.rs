//! A migration does what SQLite does: seeded files run on the engine and on stock SQLite.
//!
//! The newest version must have SQLite's rows, rowids and verdict. The first must have lost nothing
//! that the files didn't update or delete. The log's changes must add up to what both can read.

mod cases;
mod dropped_keys;
mod files;
mod names;
mod old_clients;
mod retypes;
mod tools;
mod withdrawals;

use crate::schema_model::seeds;
use crate::support::{Home, answer, single, stored};
use files::{Author, Licence};
use std::collections::BTreeMap;
use tidewater_engine::{App, Budget, Engine, Upgraded};
use tidewater_model::changes::{Key, Op};
use tidewater_model::schema::Table;
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_model::{Value, Version};
use tidewater_schema::sql::{Tokens, commas, quote};
use tidewater_schema::{Migration, Mistake, compile, publish};
use tidewater_stock::{Rows, Stock};

/// An app with one database, and stock SQLite beside it.
pub struct Pair {
    app: App,
    home: Home,
    stock: Stock,
}

impl Pair {
    pub fn new(schema: &str, rows: &str) -> Self {
        let first = Migration { sql: schema.into(), ..Migration::default() };
        let app = Engine::new().publish(&App::default(), &first).expect(schema);
        let mut home = Home::new(&Engine::new(), Some(app.clone()));
        home.send(vec![Command::Sequence(rows.into())]).remove(0).expect(rows);
        let stock = Stock::new("");
        run_in_stock(&stock, schema).and(stock.run(rows)).expect(rows);
        Self { app, home, stock }
    }

    pub fn publish(&mut self, sql: &str, retires: bool) -> Result<(), Mistake> {
        let retire_before = retires.then(|| self.app.newest().next());
        let mut migration = Migration { sql: sql.into(), retire_before, ..Migration::default() };
        // These tests compare rows with SQLite's. Whether older clients' writes follow a copy is not their subject.
        if compile(&self.app, &migration).is_err_and(|it| it.cause.contains("--abandon-writes t."))
        {
            migration.abandon_writes = vec!["t".into()];
            migration.cluster_version = tidewater_formats::cluster::Spoken::BUILT.newest;
        }
        self.app = match self.home.engine.publish(&self.app, &migration) {
            Ok(app) => app,
            Err(error) => return Err(publish(&self.app, &migration).expect_err(&error.message)),
        };
        crate::images::assert_same_as_a_replay(&self.app);
        self.home.app = Some(self.app.clone());
        Ok(())
    }

    fn upgrade(&mut self) -> Result<(), String> {
        let engine = self.home.engine.clone();
        match engine.upgrade(self.home.context(Budget::Full), self.app.newest()) {
            Upgraded::Done { failure: Some((_, cause)), .. } => Err(cause),
            // The home does it again, and for some databases as it would for a large one.
            Upgraded::Done { .. } => self.home.sql("SELECT 1").map(drop).map_err(|it| it.message),
            _ => panic!("the upgrade didn't run"),
        }
    }

    pub fn read(&mut self, version: Version, sql: &str) -> Rows {
        let request = SqlRequest { version: Some(version), ..single(sql) };
        answer(self.home.request(request).unwrap().remove(0)).expect(sql)
    }

    /// Compares every table. Values of the `retyped` columns may be as they were written.
    pub fn assert_same_rows(&mut self, retyped: &[&str]) {
        let newest = self.app.newest();
        let list = "SELECT name, sql LIKE '%WITHOUT ROWID' FROM sqlite_schema \
                    WHERE type = 'table' AND name <> 'sqlite_sequence' ORDER BY name";
        let tables = self.stock.run(list).unwrap();
        assert_eq!(self.read(newest, list), tables);
        for table in tables {
            let Value::Text(name) = &table[0] else { panic!("{table:?}") };
            let rowid = if table[1] == Value::Integer(1) { "" } else { "_rowid_," };
            let select = format!(
                "SELECT {rowid} * FROM {} ORDER BY 1",
                quote(str::from_utf8(name).unwrap())
            );
            let (labels, theirs) = self.stock.run_labelled(&select).unwrap();
            let blurred = |mut rows: Rows| {
                let values = rows.iter_mut().flat_map(|row| row.iter_mut().zip(&labels));
                values
                    .filter(|(_, label)| retyped.contains(&label.as_str()))
                    .for_each(|(it, _)| blur(it));
                shown(&rows)
            };
            assert_eq!(blurred(self.read(newest, &select)), blurred(theirs), "{select}");
        }
        assert_eq!(self.read(newest, "PRAGMA integrity_check"), [["ok".into()]]);
    }

    /// Whether history, built from the log's changes, has what each live version reads at home.
    pub fn assert_history_agrees(&mut self) {
        for version in self.app.clone().between(self.app.oldest_live(), self.app.newest()) {
            for table in version.schema.tables.iter().filter(|table| !table.shadow) {
                let newest = &self.app.versions().next_back().unwrap().schema;
                let kept = newest.table(table.id).unwrap_or(table);
                let rowid = if kept.without_rowid { "0" } else { "_rowid_" };
                let columns = commas(stored(table).map(|column| quote(&column.name)));
                let select = format!("SELECT {rowid}, {columns} FROM {}", quote(&table.name));
                let mut sides = [self.replayed(table), self.read(version.version, &select)]
                    .map(|it| shown(&it));
                sides.iter_mut().for_each(|rows| rows.sort());
                assert_eq!(
                    sides[0], sides[1],
                    "the history of {} in {}",
                    table.name, version.version
                );
            }
        }
    }

    fn replayed(&self, table: &Table) -> Rows {
        let mut rows = BTreeMap::new();
        let changes = self.home.log.iter().flat_map(|commit| commit.changes.iter());
        for change in changes.filter(|change| change.table == table.id) {
            let (rowid, key) = match change.key {
                Key::Rowid(rowid) => (rowid, &[][..]),
                Key::Primary(key) => (0, key),
            };
            let fields: BTreeMap<_, _> = change.row.fields().collect();
            let values = stored(table).map(|column| {
                fields.get(&column.id).map_or(column.added_default.clone(), |it| it.to_value())
            });
            let row = [Value::Integer(rowid)].into_iter().chain(values).collect();
            let existed = match change.op {
                Op::Delete => rows.remove(&(rowid, key)).is_some(),
                _ => rows.insert((rowid, key), row).is_some(),
            };
            assert_eq!(existed, change.op != Op::Insert, "{change:?}");
        }
        rows.into_values().collect()
    }

    /// Runs a file as a new connection would.
    pub fn run_in_stock(&self, file: &str) -> Result<(), String> {
        run_in_stock(&self.stock, file)
    }
}

/// The one difference that the seeds run into is made here: a dropped table takes no children along,
/// and with foreign keys on, the one that takes its place may orphan none of them.
fn run_in_stock(stock: &Stock, file: &str) -> Result<(), String> {
    stock.run(
        "PRAGMA foreign_keys = ON; PRAGMA defer_foreign_keys = OFF; DROP TABLE IF EXISTS temp.kept;
         CREATE TEMP TABLE IF NOT EXISTS tally AS
           WITH n(key) AS (SELECT 1 UNION ALL SELECT key + 1 FROM n LIMIT 200) SELECT * FROM n;
         CREATE TEMP TABLE zero(x); INSERT INTO zero(rowid) VALUES (0); DELETE FROM zero WHERE 0;
         PRAGMA foreign_keys = OFF; DROP TABLE zero; PRAGMA foreign_keys = ON",
    )?;
    let orphans = |parent: &str| {
        let select = format!("SELECT 1 FROM pragma_foreign_key_check WHERE parent = '{parent}'");
        stock.run(&select).unwrap().len()
    };
    let compare = |dropped: &mut Vec<(String, usize)>| {
        let exists = |parent| stock.run(&format!("SELECT * FROM {parent}")).is_ok();
        match dropped
            .drain(..)
            .any(|(parent, had)| exists(parent.clone()) && orphans(&parent) > had)
        {
            true => Err("a rebuild left orphans".to_owned()),
            false => Ok(()),
        }
    };
    let (tokens, mut dropped) = (Tokens::new(file), Vec::new());
    for statement in tokens.statements() {
        let keys_are_on = stock.run("PRAGMA foreign_keys")? == [[Value::Integer(1)]];
        if !keys_are_on {
            compare(&mut dropped)?;
        }
        let mut at = statement.start;
        if keys_are_on && tokens.eat(&mut at, &["DROP", "TABLE"]) && !tokens.is(at, "IF") {
            let name = tokens.eat_name(&mut at);
            dropped.push((name.clone(), orphans(&name)));
            // Renamed like this, it leaves its children behind.
            stock.enforce_foreign_keys(false);
            stock.run(&format!(
                "PRAGMA legacy_alter_table = ON; ALTER TABLE {} RENAME TO doomed;
                 PRAGMA legacy_alter_table = OFF",
                quote(&name)
            ))?;
            stock.enforce_foreign_keys(true);
            // The rows that go with it don't count in `changes()`.
            let changes = stock.run("SELECT changes()")?.concat();
            let [Value::Integer(changes)] = changes[..] else { panic!("{changes:?}") };
            stock.run(&format!(
                "DROP TABLE doomed; UPDATE tally SET key = 0 WHERE rowid <= {changes}"
            ))?;
        } else {
            stock.run(tokens.text(statement))?;
        }
    }
    compare(&mut dropped)?;
    stock.run("PRAGMA foreign_keys = ON").map(drop)
}

/// Makes all spellings of one number alike.
fn blur(value: &mut Value) {
    match value {
        Value::Integer(n) => *value = Value::Real(*n as f64),
        Value::Text(text) if let Ok(x) = String::from_utf8_lossy(text).parse() => {
            *value = Value::Real(x)
        }
        _ => {}
    }
}

fn shown(rows: &Rows) -> Vec<String> {
    let value = |value: &Value| match value {
        Value::Text(text) => format!("'{}'", String::from_utf8_lossy(text)),
        other => format!("{other:?}"),
    };
    rows.iter().map(|row| row.iter().map(value).collect::<Vec<_>>().join(" ")).collect()
}

const FIRST_VIEW: &str = "SELECT n, a, gone FROM t WHERE n < 100";

fn assert_nothing_lost(before: &Rows, after: &Rows, licence: &Licence) {
    for old in before {
        let Value::Integer(n) = old[0] else { panic!("{old:?}") };
        let mut heirs = after.iter().filter(|row| row[0] == old[0]).peekable();
        assert!(licence.deletes || heirs.peek().is_some(), "row {n} is lost");
        for row in heirs {
            assert_eq!(row[2], old[2], "gone, in row {n}");
            if old[1] != Value::Null && !licence.assigns.contains(&n) {
                assert_eq!(row[1], old[1], "a, in row {n}");
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Upgraded,
    UpgradedOnceRetired,
    FailedOnBoth,
    /// It was refused, or failed, to keep a value for an older version.
    Stopped,
}

fn trial(seed: u64) -> Outcome {
    let mut author = Author::new(seed);
    let (schema, rows) = (author.schema(), author.rows());
    let mut story = Story(format!("{schema};\n{rows};\n"), seed);
    let mut pair = Pair::new(&schema, &rows);
    let before = pair.read(Version(1), FIRST_VIEW);
    let mut outcome = Outcome::Upgraded;
    for is_last in [false, true].into_iter().skip(seed as usize % 2) {
        let file = author.file();
        story.0 += &format!("-- the next version\n{file};\n");
        let mut ours = pair.publish(&file, false);
        assert!(ours.is_err() || !author.licence.drops_rowids, "a live version lost its rowids");
        if let Some(refusal) = ours.as_ref().err().filter(|it| it.cause.contains("is live")) {
            let Licence { drops_rowids, may_be_refused, .. } = author.licence;
            let is_for_rowids = refusal.cause.contains("it may use the rowids of t");
            assert!(if is_for_rowids { drops_rowids } else { may_be_refused }, "{refusal}");
            (ours, outcome) = (pair.publish(&file, true), Outcome::UpgradedOnceRetired);
        }
        if ours.as_ref().is_err_and(|it| it.cause.contains("through two retypes")) {
            assert!(author.licence.detours, "{ours:?}");
            return Outcome::Stopped;
        }
        let theirs = pair.run_in_stock(&file);
        // Some databases sleep through a version.
        let sleeps = !is_last && seed.is_multiple_of(4) && theirs.is_ok();
        let ours = match ours {
            // A new database could not be made with it, whatever this one's rows would allow.
            Err(refusal) if refusal.cause.contains("fails on a new database") => {
                let empty = Stock::new(&schema);
                let mut files =
                    pair.app.versions().skip(1).map(|it| it.sql.clone()).chain([file.clone()]);
                assert!(files.any(|file| run_in_stock(&empty, &file).is_err()), "{refusal}");
                return Outcome::FailedOnBoth;
            }
            Err(refusal) => Err(refusal.cause),
            Ok(()) if sleeps => Ok(()),
            Ok(()) => pair.upgrade(),
        };
        if ours.as_ref().is_err_and(|cause| cause.contains("would lose a value")) {
            assert!(author.licence.casts, "{ours:?}");
            return Outcome::Stopped;
        }
        assert_eq!(ours.is_ok(), theirs.is_ok(), "ours: {ours:?}, SQLite's: {theirs:?}");
        if ours.is_err() {
            return Outcome::FailedOnBoth;
        }
    }
    pair.assert_same_rows(if author.licence.retypes { &["a"] } else { &[] });
    pair.assert_history_agrees();
    let counter = "SELECT seq FROM sqlite_sequence WHERE name = 't'";
    if let Some(Value::Integer(theirs)) = pair.stock.run(counter).unwrap_or_default().concat().pop()
    // An id that an UPDATE gave is counted only by a copy that runs.
    && !story.0.contains("SET id")
    {
        let ours =
            pair.read(pair.app.newest(), &format!("SELECT ifnull(({counter}), 0) >= {theirs}"));
        assert_eq!(ours, [[1.into()]], "the counter is below {theirs}");
    }
    if outcome == Outcome::Upgraded {
        assert_nothing_lost(&before, &pair.read(Version(1), FIRST_VIEW), &author.licence);
    }
    outcome
}

/// Tells all that was run, if the seed fails.
struct Story(String, u64);

impl Drop for Story {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}replay it with TIDEWATER_SEED={}", self.0, self.1);
        }
    }
}

#[test]
fn a_migration_does_what_sqlite_does() {
    let mut outcomes = BTreeMap::new();
    let seeds = seeds(400);
    seeds.clone().for_each(|seed| *outcomes.entry(trial(seed)).or_insert(0) += 1);
    println!("{outcomes:?}");
    // Seeds that all failed, or were all refused, would prove little.
    let share = seeds.count() / 20;
    assert!(outcomes.remove(&Outcome::Stopped).unwrap_or(0) <= 2 * share || share == 0);
    assert!(share == 0 || (outcomes.len() == 3 && outcomes.values().all(|count| *count > share)));
}

#[test]
fn so_do_the_seeds_that_once_did_not() {
    let seeds = [60184, 60205, 61366, 61378, 61590, 62202, 102311, 104014, 201487];
    for seed in seeds {
        // These two end at the refusal of a rule on text that has been a number. That refusal is
        // their fix, and `retypes` follows both rules past it.
        assert_eq!(trial(seed) == Outcome::Stopped, [60184, 60205].contains(&seed), "seed {seed}");
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "assertion")]
fn a_copy_that_is_wrongly_skipped_is_caught() {
    tidewater_model::planted::plant(Some("skipped-copy-ignores-triggers"));
    (0..1000).for_each(|seed| _ = trial(seed));
}
