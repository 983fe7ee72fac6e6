//! A live version's statements mean what they did: seeded releases change collations, take unique keys
//! away, and drop tables and columns that have cascades and triggers.
//!
//! The first version's client must then get what stock SQLite gives on the first schema, which no
//! release has touched. The newest version must have what SQLite has after the releases.

use super::{Pair, Story, run_in_stock, shown};
use crate::schema_model::seeds;
use crate::support::{answer, single};
use rand::prelude::*;
use tidewater_model::Version;
use tidewater_model::sql::SqlRequest;
use tidewater_stock::Stock;

const COLLATIONS: &[&str] = &["BINARY", "NOCASE", "RTRIM"];
const SKUS: &[&str] = &["'a'", "'A'", "'a '", "'b'", "'B'", "'c'", "NULL"];
/// Each as a constraint or an index, and as a conflict target.
const KEYS: &[(&str, &str, &str)] = &[
    (", UNIQUE (sku)", "", "(sku)"),
    (", CONSTRAINT one UNIQUE (n DESC, sku)", "", "(sku, n)"),
    ("", "(sku)", "(sku)"),
    ("", "(sku COLLATE NOCASE)", "(sku)"),
    ("", "(lower(sku), n)", "(lower(sku), n)"),
    ("", "(sku) WHERE n < 2", "(sku) WHERE n < 2"),
];
const ACTIONS: &[&str] = &[
    "",
    "ON DELETE CASCADE",
    "ON DELETE CASCADE ON UPDATE CASCADE",
    "ON UPDATE SET NULL ON DELETE SET NULL",
    "ON DELETE RESTRICT",
    "DEFERRABLE INITIALLY DEFERRED",
];
const AUDIT: &str = "CREATE TRIGGER audit AFTER UPDATE OF n ON jobs BEGIN
    INSERT OR IGNORE INTO photos(job, url) VALUES (NEW.id, 'n' || NEW.n); END";
/// `$i` is an id, `$n` a small number, `$s` a sku and `$k` the conflict target.
const STATEMENTS: &[&str] = &[
    "INSERT INTO jobs VALUES ($i, $s, $n) ON CONFLICT $k DO NOTHING ON CONFLICT (id) DO NOTHING",
    "INSERT INTO jobs(id, sku, n) VALUES (50 + $i, $s, $n), (60 + $i, $s, $n) ON CONFLICT DO NOTHING",
    "INSERT INTO jobs VALUES ($i, $s, $n) ON CONFLICT $k DO UPDATE SET n = n ON CONFLICT DO NOTHING \
     RETURNING id",
    "INSERT OR IGNORE INTO jobs VALUES ($i, $s, $n)",
    "REPLACE INTO jobs VALUES ($i, $s, $n)",
    "DELETE FROM jobs WHERE sku = $s",
    "DELETE FROM jobs WHERE id = $i",
    "UPDATE jobs SET id = id + 20 WHERE id = $i",
    "UPDATE jobs SET n = n WHERE sku >= $s",
    "INSERT INTO photos(job, url) VALUES ($i, $s)",
    "INSERT INTO photos(job, url) VALUES ($i, $s) ON CONFLICT (job, url) DO UPDATE SET url = url",
    "DELETE FROM photos WHERE job = $i",
    "INSERT INTO tags SELECT max(id) FROM photos",
    "INSERT INTO visits(job) VALUES ($i)",
    "SELECT id FROM jobs WHERE sku = $s OR $s > sku ORDER BY id",
    "SELECT id FROM jobs WHERE sku = 'a' AND n >= 0 ORDER BY id",
    "SELECT id FROM jobs WHERE sku IN ($s, $s) ORDER BY sku DESC, id",
    "SELECT id FROM jobs WHERE sku IN (SELECT url FROM photos) ORDER BY id",
    "SELECT count(DISTINCT sku), (SELECT count(*) FROM (SELECT DISTINCT sku FROM jobs)) FROM jobs",
    "SELECT min(id), count(*) FROM jobs GROUP BY sku ORDER BY 1",
    "SELECT a.id, b.id FROM jobs a JOIN jobs b USING (sku) ORDER BY 1, 2",
    "SELECT id, rank() OVER (ORDER BY sku) FROM (SELECT * FROM jobs LIMIT 99) ORDER BY id",
];
const TABLES: [&str; 5] = ["jobs", "photos", "tags", "visits", "log"];

struct Author {
    random: StdRng,
    key: (&'static str, &'static str, &'static str),
    actions: [&'static str; 3],
    has_key: bool,
    has_photos: bool,
    has_visits_job: bool,
    collation: &'static str,
    serial: u32,
}

impl Author {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let actions = [(); 3].map(|()| *ACTIONS.choose(&mut random).unwrap());
        let (key, collation) =
            (*KEYS.choose(&mut random).unwrap(), *COLLATIONS.choose(&mut random).unwrap());
        let (has_key, has_photos, has_visits_job) = (true, true, true);
        Self { random, key, actions, has_key, has_photos, has_visits_job, collation, serial: 0 }
    }

    fn pick(&mut self, from: &[&'static str]) -> &'static str {
        from.choose(&mut self.random).unwrap()
    }

    fn jobs(&self, name: &str) -> String {
        let (collation, key) = (self.collation, if self.has_key { self.key.0 } else { "" });
        format!(
            "CREATE TABLE {name}(id INTEGER PRIMARY KEY, sku TEXT COLLATE {collation}, n INT{key})"
        )
    }

    fn around_jobs(&self) -> String {
        let mut sql =
            "CREATE INDEX by_sku ON jobs(sku); CREATE INDEX of_a ON jobs(n) WHERE sku = 'a';"
                .to_owned();
        if self.has_key && !self.key.1.is_empty() {
            sql += &format!("CREATE UNIQUE INDEX one ON jobs{};", self.key.1);
        }
        sql + if self.has_photos { AUDIT } else { "" }
    }

    fn schema(&self) -> String {
        let [photos, tags, visits] = self.actions;
        format!(
            "{}; CREATE TABLE log(what);
             CREATE TABLE photos(id INTEGER PRIMARY KEY, job INT REFERENCES jobs {photos}, url TEXT);
             CREATE UNIQUE INDEX one_photo ON photos(job, url);
             CREATE TRIGGER added AFTER INSERT ON photos BEGIN INSERT INTO log VALUES (NEW.url); END;
             CREATE TRIGGER gone BEFORE DELETE ON photos BEGIN INSERT INTO log VALUES (OLD.id); END;
             CREATE TABLE tags(photo INT, FOREIGN KEY (photo) REFERENCES photos(id) {tags});
             CREATE TABLE visits(id INTEGER PRIMARY KEY, job INT REFERENCES jobs(id) {visits});
             CREATE INDEX by_job ON visits(job); {}",
            self.jobs("jobs"),
            self.around_jobs()
        )
    }

    /// A key that stays must not get stricter, as every version obeys the newest.
    fn rebuild_jobs(&mut self) -> String {
        self.has_key &= self.random.random::<bool>();
        self.collation = self.pick(if self.has_key { &["BINARY"] } else { COLLATIONS });
        format!(
            "{}; INSERT INTO new SELECT id, sku, n FROM jobs; DROP TABLE jobs;
             ALTER TABLE new RENAME TO jobs; {}",
            self.jobs("new"),
            self.around_jobs()
        )
    }

    fn change(&mut self) -> String {
        self.serial += 1;
        match self.random.random_range(0..7) {
            0 | 1 => self.rebuild_jobs(),
            2 if self.has_key && !self.key.1.is_empty() => {
                self.has_key = false;
                let partial = format!("CREATE UNIQUE INDEX one ON jobs{}", self.key.1);
                let and = if partial.contains("WHERE") { "AND" } else { "WHERE" };
                format!("DROP INDEX one; {partial} {and} id < 0")
            }
            3 | 4 if std::mem::take(&mut self.has_photos) => {
                let again = "CREATE TABLE photos(url); CREATE INDEX one_photo ON photos(url)";
                let (before, after) =
                    (self.pick(&["", "DROP INDEX by_job"]), self.pick(&["", again]));
                let before = before.replace("INDEX", "INDEX IF EXISTS");
                format!("{before}; DROP TRIGGER audit; DROP TABLE tags; DROP TABLE photos; {after}")
            }
            5 if std::mem::take(&mut self.has_visits_job) => {
                "DROP INDEX IF EXISTS by_job; ALTER TABLE visits DROP job".into()
            }
            _ => {
                // The triggers of `photos` list no columns of `log`.
                let table = if self.has_photos { "visits" } else { "log" };
                format!("ALTER TABLE {table} ADD x{0}; UPDATE {table} SET x{0} = 1", self.serial)
            }
        }
    }

    fn file(&mut self) -> String {
        let changes = Vec::from_iter((0..self.random.random_range(1..3)).map(|_| self.change()));
        format!("PRAGMA foreign_keys = OFF; {}", changes.join(";\n"))
    }

    fn statement(&mut self) -> String {
        let mut pieces = self.pick(STATEMENTS).split('$');
        let start = pieces.next().unwrap().to_owned();
        pieces.fold(start, |sql, piece| {
            let value = match &piece[..1] {
                "i" => self.pick(&["1", "2", "3", "4", "5", "6"]),
                "n" => self.pick(&["0", "1", "2"]),
                "s" => self.pick(SKUS),
                _ => self.key.2,
            };
            sql + value + &piece[1..]
        })
    }
}

/// Runs a statement as the first version's client, and beside it on the first schema.
fn compare(pair: &mut Pair, untouched: &Stock, sql: &str) {
    let request = SqlRequest { version: Some(Version(1)), ..single(sql) };
    let ours = pair.home.request(request).map_err(|it| it.message);
    let ours =
        ours.and_then(|mut results| answer(results.remove(0)).map_err(|it| format!("{it:?}")));
    let theirs = untouched.run(sql);
    assert_eq!(
        ours.as_ref().map(shown).ok(),
        theirs.as_ref().map(shown).ok(),
        "{ours:?} {theirs:?}"
    );
    for select in TABLES.map(|table| format!("SELECT * FROM {table} ORDER BY rowid")) {
        let mut sides = [pair.read(Version(1), &select), untouched.run(&select).unwrap()];
        // SQLite promises no order among a parent's actions.
        let [ours, theirs] = sides.each_mut().map(|rows| {
            let mut rows = shown(rows);
            rows.sort();
            rows
        });
        assert_eq!(ours, theirs, "{select}");
    }
}

fn trial(seed: u64) {
    let mut author = Author::new(seed);
    let (schema, untouched) = (author.schema(), Stock::new(""));
    let mut story = Story(format!("{schema};\n"), seed);
    let mut pair = Pair::new(&schema, "SELECT 1");
    run_in_stock(&untouched, &schema).unwrap();
    for sql in std::iter::repeat_with(|| author.statement()).take(25) {
        story.0 += &format!("{sql};\n");
        compare(&mut pair, &untouched, &sql);
        _ = pair.stock.run(&sql);
    }
    for _ in 0..author.random.random_range(1..4) {
        let file = author.file();
        story.0 += &format!("-- the next version\n{file};\n");
        pair.publish(&file, false).unwrap();
        pair.run_in_stock(&file).unwrap();
        if author.random.random() {
            pair.upgrade().unwrap();
        }
    }
    pair.upgrade().unwrap();
    pair.assert_same_rows(&[]);
    for sql in std::iter::repeat_with(|| author.statement()).take(40) {
        story.0 += &format!("{sql};\n");
        compare(&mut pair, &untouched, &sql);
    }
    delete_parents(&mut pair, &mut author);
    for version in [Version(1), pair.app.newest()] {
        assert_eq!(pair.read(version, "PRAGMA integrity_check"), [["ok".into()]]);
    }
    pair.assert_history_agrees();
}

/// What is dropped refuses no newer client's or release's delete, which takes its actions.
fn delete_parents(pair: &mut Pair, author: &mut Author) {
    if author.has_photos || author.has_visits_job {
        return;
    }
    pair.read(pair.app.newest(), "DELETE FROM jobs WHERE id % 2");
    pair.publish("DELETE FROM jobs WHERE id % 4 = 0", false).unwrap();
    pair.upgrade().unwrap();
    for (table, action) in [("photos", author.actions[0]), ("visits", author.actions[2])] {
        if action.contains("CASCADE") || action.contains("SET NULL") {
            let orphans = pair.read(Version(1), &format!("PRAGMA foreign_key_check({table})"));
            assert_eq!(shown(&orphans), [""; 0]);
        }
    }
    for pragma in ["foreign_key_check", "foreign_key_list(visits)", "index_list(visits)"] {
        assert_eq!(shown(&pair.read(pair.app.newest(), &format!("PRAGMA {pragma}"))), [""; 0]);
    }
}

#[test]
fn an_old_clients_statements_mean_what_they_did() {
    seeds(150).for_each(trial);
}
