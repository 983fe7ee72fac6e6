//! Upgrades and transactions that go through scratch files, against the same in memory.

use crate::support::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::{collections::BTreeSet, io, time::Duration};
use tidewater_engine::*;
use tidewater_model::changes::{Changes, Op};
use tidewater_model::sql::{Access, SqlRequest};
use tidewater_model::{Value, Version};
use tidewater_schema::{Migration, publish};

/// Lends this many files, and is then called off.
struct Files(AtomicI64);

impl Scratch for Files {
    fn file(&self) -> io::Result<Box<dyn ScratchFile>> {
        self.0.fetch_sub(1, Relaxed);
        Ok(Box::new(tempfile::tempfile()?))
    }

    fn is_wanted(&self) -> bool {
        self.0.load(Relaxed) >= 0
    }
}

fn allowance(memory_bytes: usize, files: i64) -> Allowance {
    Allowance { memory_bytes, scratch: Some(Arc::new(Files(files.into()))), ..Allowance::default() }
}

fn as_set(changes: &Changes) -> BTreeSet<String> {
    changes.iter().map(|change| format!("{change:?}")).collect()
}

impl Home {
    /// Takes a large upgrade, which must have changed the rows that `expected` did.
    pub fn upgrade_in_files(&mut self, to: Version, expected: &Commit) {
        let allowance = Allowance { is_large: true, ..allowance(4 << 10, i64::MAX) };
        let upgraded =
            self.engine.clone().upgrade_within(self.context(Budget::Full), to, &allowance);
        let Upgraded::Rewritten { rewrite, failure: None } = upgraded else { panic!("it failed") };
        self.apply_rewrite(*rewrite);
        let commit = self.log.last().unwrap();
        assert!(as_set(&commit.changes) == as_set(&expected.changes), "the changes differ");
        assert_eq!(commit.own_schema, expected.own_schema);
    }

    pub fn apply_rewrite(&mut self, Rewrite { commit, pages, mut rows }: Rewrite) {
        let mut changes = Vec::new();
        while let Some(batch) = rows.pop().unwrap() {
            assert_eq!(batch.iter().map(|it| it.table).collect::<BTreeSet<_>>().len(), 1);
            changes.extend_from_slice(&batch.0);
        }
        let batched = Changes(changes.clone().into());
        // A key comes twice only if its rowid has passed to another primary key.
        let order = batched.iter().map(|it| (it.table, it.key, it.op != Op::Delete));
        assert!(order.is_sorted_by(|a, b| a < b));
        changes.extend_from_slice(&commit.changes.0);
        let changes = Changes(changes.into());

        // A delta that replaces every page.
        let (mut delta, mut page) = (postcard::to_stdvec(&pages.count()).unwrap(), [0; PAGE_BYTES]);
        for number in 0..pages.count() {
            pages.read(&mut self.pages, number, &mut page).unwrap();
            let runs = postcard::to_stdvec(&(0usize, &page[..])).unwrap();
            delta = postcard::to_extend(&(number, true, runs), delta).unwrap();
        }
        self.apply(Some(Commit { changes, delta: Delta(delta.into()), ..commit }));
    }
}

pub fn release(home: &mut Home, sql: &str, retire: bool) {
    let app = home.app.as_mut().unwrap();
    let retire_before = retire.then(|| app.newest().next());
    let migration = Migration { sql: sql.into(), retire_before, ..Migration::default() };
    app.push(Arc::new(publish(app, &migration).unwrap()));
}

fn first_version(sql: &str) -> App {
    let first = publish(&App::default(), &Migration { sql: sql.into(), ..Migration::default() });
    App::from_iter([Arc::new(first.unwrap())])
}

/// About a megabyte in each of two tables.
fn filled() -> Home {
    let sql = "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, cost REAL, body BLOB); \
               CREATE TABLE tags(name TEXT PRIMARY KEY, body BLOB) WITHOUT ROWID";
    let mut home = Home::new(&Engine::new(), Some(first_version(sql)));
    let numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000)";
    home.sql(&format!("{numbers} INSERT INTO jobs SELECT i, i, randomblob(200) FROM n")).unwrap();
    home.sql("INSERT INTO tags SELECT hex(randomblob(8)), body FROM jobs").unwrap();
    home
}

fn upgrade(home: &mut Home, allowance: &Allowance) -> Upgraded {
    let to = home.app.as_ref().unwrap().newest();
    home.engine.clone().upgrade_within(home.context(Budget::Full), to, allowance)
}

#[test]
fn every_kind_of_rewrite_comes_out_as_it_does_in_memory() {
    let rebuild = "CREATE TABLE new(id INTEGER PRIMARY KEY AUTOINCREMENT, cost REAL NOT NULL, \
        body BLOB); INSERT INTO new SELECT id, cost + 1, body FROM jobs WHERE id % 7; \
        DROP TABLE jobs; ALTER TABLE new RENAME TO jobs";
    for migrations in [
        &["UPDATE jobs SET cost = random(), body = body || 'more'"][..],
        &["UPDATE tags SET name = lower(name); DELETE FROM jobs WHERE id % 2"],
        &["INSERT INTO jobs(body) SELECT body FROM tags"],
        &["CREATE UNIQUE INDEX by_body ON jobs(body)"],
        &[rebuild],
        &["ALTER TABLE jobs ADD n DEFAULT 1", "ALTER TABLE jobs ALTER n TO n DEFAULT 2"],
        &["ALTER TABLE jobs ALTER COLUMN cost TO cost TEXT"],
        &["ALTER TABLE jobs DROP COLUMN cost"],
    ] {
        let (mut small, mut large) = (filled(), filled());
        for sql in migrations {
            [&mut small, &mut large].into_iter().for_each(|home| release(home, sql, true));
        }
        let tight = Allowance { memory_bytes: 256 << 10, ..Allowance::default() };
        assert!(matches!(upgrade(&mut large, &tight), Upgraded::TooLarge), "{migrations:?}");
        let Upgraded::Done { commit: Some(commit), failure: None } =
            upgrade(&mut small, &Allowance::default())
        else {
            panic!("{migrations:?} failed");
        };
        large.upgrade_in_files(commit.version, &commit);
        small.apply(Some(commit));
        for table in ["jobs", "tags", "sqlite_sequence", "sqlite_schema", "pragma_auto_vacuum"] {
            let select = format!("SELECT * FROM {table}");
            assert!(small.sql(&select).unwrap() == large.sql(&select).unwrap(), "{migrations:?}");
        }
        assert_eq!(large.value("PRAGMA integrity_check"), "ok".into());
        assert_eq!(large.value("PRAGMA freelist_count"), Value::Integer(0), "{migrations:?}");
    }
}

#[test]
fn a_large_upgrade_goes_as_far_as_the_rows_allow() {
    let mut home = filled();
    release(&mut home, "UPDATE jobs SET cost = min(id, 3999)", false);
    release(&mut home, "CREATE UNIQUE INDEX one ON jobs(cost)", false);
    (0..9).for_each(|n| release(&mut home, &format!("CREATE TABLE later{n}(a)"), false));
    let Upgraded::Rewritten { rewrite, failure: Some((Version(3), cause)) } =
        upgrade(&mut home, &allowance(64 << 10, i64::MAX))
    else {
        panic!("it should stop before version 3");
    };
    assert_eq!(
        (rewrite.commit.version, &*cause),
        (Version(2), "UNIQUE constraint failed: jobs.cost")
    );
}

#[test]
fn a_large_upgrade_that_is_called_off_blames_no_version() {
    let mut home = filled();
    release(&mut home, "UPDATE jobs SET cost = 0", false);
    assert!(matches!(upgrade(&mut home, &allowance(64 << 10, 1)), Upgraded::Refused(_)));
}

#[test]
fn an_upgrade_that_would_never_end_fails() {
    let mut home = filled();
    let endless = "UPDATE jobs SET cost = (WITH RECURSIVE n(i) AS \
        (SELECT id UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n)";
    release(&mut home, endless, false);
    let allowance = Allowance { least_time: Duration::ZERO, ..allowance(64 << 10, i64::MAX) };
    let Upgraded::Done { commit: None, failure: Some((Version(2), cause)) } =
        upgrade(&mut home, &allowance)
    else {
        panic!("it should stay at version 1");
    };
    assert!(cause.starts_with("the upgrade ran for over"), "{cause}");
}

#[test]
fn only_a_version_that_a_preview_has_shown_outlasts_its_time() {
    for (shown, reached) in [(0, None), (2, Some(Version(2)))] {
        let mut home = Home::new(&Engine::new(), Some(first_version("CREATE TABLE jobs(cost)")));
        home.sql("INSERT INTO jobs VALUES (1)").unwrap();
        for limit in [20_000, -1] {
            let slow = format!(
                "UPDATE jobs SET cost = (WITH RECURSIVE n(i) AS \
                 (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {limit}) SELECT max(i) FROM n)"
            );
            release(&mut home, &slow, false);
        }
        let allowance =
            Allowance { least_time: Duration::ZERO, shown: Version(shown), ..Allowance::default() };
        let Upgraded::Done { commit, failure: Some(_) } = upgrade(&mut home, &allowance) else {
            panic!("version 3 never ends");
        };
        assert_eq!(commit.map(|it| it.version), reached);
    }
}

#[test]
fn a_migration_that_cascades_into_an_own_table_records_its_rows() {
    let mut home = filled();
    home.sql("CREATE TABLE mine(job REFERENCES jobs ON DELETE CASCADE)").unwrap();
    home.sql("INSERT INTO mine VALUES (1), (2)").unwrap();
    release(&mut home, "PRAGMA foreign_keys = ON; DELETE FROM jobs WHERE id = 1", false);
    assert_eq!(home.value("SELECT count(*) FROM mine"), Value::Integer(1));
    let changes = &home.log.last().unwrap().changes;
    let changes: Vec<_> = changes.iter().map(|it| (it.table.belongs_to_app(), it.op)).collect();
    assert_eq!(changes, [(true, Op::Delete), (false, Op::Delete)]);
}

const TABLES: [&str; 8] = [
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, n REAL, twice AS (n * 2), body)",
    "CREATE TABLE parts(code TEXT PRIMARY KEY, job UNIQUE)",
    "CREATE TABLE tags(tag COLLATE NOCASE PRIMARY KEY, n) WITHOUT ROWID",
    "CREATE VIRTUAL TABLE words USING fts5(body)",
    "CREATE TABLE gone(a)",
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 900)
     INSERT INTO jobs(n, body) SELECT i, printf('%.*c', i * 3, 'b') FROM n",
    "INSERT INTO parts SELECT 'p' || id, id FROM jobs",
    "INSERT INTO tags SELECT 't' || id, id FROM jobs",
];

fn in_a_large_transaction() -> Twin {
    let mut twin = Twin::new(&Engine::new());
    twin.run(&TABLES);
    twin.home.access = Access::LargeLoad;
    twin.run(&["BEGIN"]);
    twin.home.transaction.as_mut().unwrap().make_large(Arc::new(Files(i64::MAX.into())), 16 << 10);
    twin
}

#[test]
fn a_large_transaction_ends_as_sqlites_does_and_holds_little_memory() {
    let mut twin = in_a_large_transaction();
    for sql in [
        "INSERT INTO jobs(n, body) SELECT -n, body FROM jobs",
        "DELETE FROM jobs WHERE id % 3 = 0",
        "UPDATE jobs SET body = body || 'x' WHERE id % 5 = 0",
        "REPLACE INTO jobs(id, n) SELECT id + 1, 7 FROM jobs WHERE id % 7 = 2",
        "UPDATE OR REPLACE parts SET job = job + 1, code = code || 'q' WHERE job % 4 = 0",
        "UPDATE tags SET tag = upper(tag) WHERE n % 2",
        "INSERT INTO words SELECT 'word' || id || ' and more' FROM jobs",
        "DELETE FROM words WHERE rowid % 2",
        "INSERT INTO gone SELECT body FROM jobs",
        "DROP TABLE gone",
        "CREATE TABLE made AS SELECT id, n FROM jobs",
        "CREATE INDEX by_body ON jobs(body)",
    ] {
        twin.run(&[sql]);
        assert!(twin.home.transaction.as_ref().unwrap().bytes() <= 16 << 10, "{sql}");
    }
    let records = twin.home.log.len();
    twin.run(&["COMMIT"]);
    assert_eq!(twin.home.log.len(), records + 1);
    twin.check();
}

#[test]
fn a_large_transaction_that_does_not_end_in_its_commit_changes_nothing() {
    for (last, close) in [
        (&["INSERT INTO parts SELECT 'new' || id, 1000 - id FROM jobs"][..], false),
        (&["ROLLBACK"], false),
        (&["SAVEPOINT a", "DELETE FROM tags", "ROLLBACK TO a", "COMMIT"], false),
        (&["COMMIT", "DELETE FROM tags"], false),
        (&["DELETE FROM tags"], true),
    ] {
        let mut home = in_a_large_transaction().home;
        let pages = home.pages.clone();
        home.sql("UPDATE jobs SET body = body || body").unwrap();
        let commands = last.iter().map(|sql| execute(sql)).collect();
        let ended = home.request(SqlRequest { commands, close, ..SqlRequest::default() });
        assert!(ended.is_err() && home.transaction.is_none() && home.pages == pages, "{last:?}");
        assert_eq!(home.value("SELECT count(*) FROM tags"), 900.into());
    }
}
