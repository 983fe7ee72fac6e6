//! Databases and versions that 0.3.0 or earlier left behind.

use crate::support::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::sync::Arc;
use tidewater_engine::*;
use tidewater_model::changes::Op;
use tidewater_model::schema::AppVersion;
use tidewater_model::sql::{Access, SqlRequest};
use tidewater_model::{Value, Version};

fn published(name: &str) -> App {
    let path = format!("{}/../schema/tests/earlier/{name}.bin", env!("CARGO_MANIFEST_DIR"));
    let versions = tidewater_formats::earlier::versions(&std::fs::read(path).unwrap()).unwrap();
    let versions: Vec<Arc<AppVersion>> = tidewater_formats::codec::decode(&versions).unwrap();
    versions.into_iter().collect()
}

/// A database at version 1 of an app, with later ones still to reach it.
fn at_first_version(name: &str, script: &[&str]) -> Home {
    let app = published(name);
    let mut home = Home::new(&Engine::new(), Some(app.versions().take(1).collect()));
    script.iter().for_each(|sql| drop(home.sql(sql).unwrap()));
    home.app = Some(app);
    home
}

impl Home {
    fn reach_newest(&mut self, is_home: bool) {
        let (to, allowance) =
            (self.app.as_ref().unwrap().newest(), Allowance { is_home, ..Allowance::default() });
        match self.engine.clone().upgrade_within(self.context(Budget::Full), to, &allowance) {
            Upgraded::Done { commit, failure: None } => self.apply(commit),
            _ => panic!("the upgrade failed"),
        }
    }

    /// Headers of earlier versions of Tidewater end before the four marks that a new database's has
    /// last.
    pub fn forget_marks(&mut self) {
        let page = &mut self.pages.0[0];
        type FieldsBefore = ([u8; 5], [u8; 16], u32, bool, u32, u32, Vec<u32>);
        let marks = page.len() - postcard::take_from_bytes::<FieldsBefore>(page).unwrap().1.len();
        assert!(matches!(page[marks..][..4], [0 | 1, 1, 0, 1]));
        page[marks..][..4].fill(0);
    }

    /// As an earlier version of Tidewater did, which ran a version as a replay does.
    fn upgraded_earlier(mut self) -> Self {
        self.reach_newest(false);
        self.forget_marks();
        self
    }

    /// The last value of each row that the last record has changed.
    fn last_logged(&self) -> Vec<Value> {
        let changes = self.log.last().unwrap().changes.iter();
        let updates = changes.inspect(|change| assert_eq!(change.op, Op::Update));
        updates.map(|change| change.row.fields().last().unwrap().1.to_value()).collect()
    }

    fn assert_settled(&mut self) {
        let records = self.log.len();
        assert_eq!(self.value("PRAGMA integrity_check"), "ok".into());
        assert_eq!(self.log.len(), records, "it was examined again");
    }
}

const JOBS: &str = "INSERT INTO jobs(id, tag) VALUES (1, 'boiler'), (2, 'pump')";

/// Version 2 drops `jobs`, and version 3 makes it again.
#[test]
fn a_table_that_an_earlier_tidewater_made_again_inherits_no_children() {
    let mut home =
        at_first_version("again", &[JOBS, "INSERT INTO parts VALUES (2)"]).upgraded_earlier();
    home.sql("INSERT INTO jobs(tag) VALUES ('first')").unwrap();
    for adoption in [
        "INSERT INTO jobs(tag) VALUES ('second')",
        "INSERT OR IGNORE INTO jobs VALUES (7, 'a'), (2, 'b')",
        "REPLACE INTO jobs VALUES (2, 'b')",
        "UPDATE jobs SET id = 2",
    ] {
        let refusal = home.sql(adoption).unwrap_err();
        assert_eq!(refusal.code, "SQLITE_CONSTRAINT", "{adoption}");
        assert!(refusal.message.contains("would inherit rows of parts"), "{refusal:?}");
    }
    assert_eq!(home.value("SELECT count(*) FROM jobs"), 1.into());

    for sql in [
        "CREATE TABLE notes(job REFERENCES jobs)",
        "INSERT INTO notes VALUES (1)",
        "REPLACE INTO jobs VALUES (1, 'again')",
        "UPDATE jobs SET id = id",
        "BEGIN",
        "PRAGMA defer_foreign_keys = ON",
        "INSERT INTO parts VALUES (5), (5)",
        "INSERT INTO jobs VALUES (5, 'after its parts')",
        "COMMIT",
        "DELETE FROM parts WHERE job = 2",
        "INSERT INTO jobs VALUES (2, 'second')",
    ] {
        home.sql(sql).expect(sql);
    }
    home.assert_settled();
}

#[test]
fn its_other_databases_take_parents_as_sqlite_does() {
    let mut home = at_first_version("again", &[JOBS]).upgraded_earlier();
    for sql in [
        "PRAGMA foreign_keys = OFF",
        "INSERT INTO parts VALUES (1)",
        "PRAGMA foreign_keys = ON",
        "INSERT INTO jobs VALUES (1, 'late')",
    ] {
        home.sql(sql).expect(sql);
    }
}

/// Version 2 adds a column with `ON DELETE SET DEFAULT DEFAULT 1`.
#[test]
fn history_has_the_default_that_follows_set_default() {
    let mut home = at_first_version("default", &[JOBS]);
    assert!(home.checked_shortcut(Version(2)).is_none());
    home.reach_newest(true);
    assert_eq!(home.last_logged(), [1.into(), 1.into()]);
    home.assert_settled();

    let mut home = at_first_version("default", &[JOBS]).upgraded_earlier();
    assert_eq!(home.last_logged(), []);
    assert_eq!(home.value("SELECT sum(after) FROM jobs"), 2.into());
    assert_eq!(home.last_logged(), [1.into(), 1.into()]);
    home.assert_settled();
}

#[test]
fn a_later_copy_of_that_table_keeps_the_default() {
    let mut home = at_first_version("default", &[JOBS]);
    crate::large::release(&mut home, "ALTER TABLE jobs ADD at DEFAULT (1 + 1)", false);
    home.reach_newest(true);
    assert_eq!(home.value("SELECT sum(after) FROM jobs"), 2.into());
}

/// Version 2 inserts a value of 9 MB.
#[test]
fn an_app_whose_earlier_version_passes_a_limit_gets_a_new_database() {
    let mut home = at_first_version("seeded", &[]);
    crate::large::release(&mut home, "CREATE VIRTUAL TABLE notes USING fts5(body)", false);
    let engine = home.engine.clone();
    home.pages = MemoryPages::default();
    let created = engine.create_home(home.context(Budget::Full)).unwrap().commit;
    assert_eq!(created.version, Version(1));
    home.apply(Some(created));
    let upgraded = engine.upgrade(home.context(Budget::Full), Version(3));
    assert!(matches!(upgraded, Upgraded::Done { commit: None, failure: Some((Version(2), _)) }));

    home.pages = MemoryPages::default();
    let bare = engine.create_to_fill(home.context(Budget::Full), Version(3)).unwrap().commit;
    home.apply(Some(bare));
    home.sql("INSERT INTO notes VALUES ('a')").unwrap();
    assert_eq!(home.value("SELECT count(*) FROM notes('a') LEFT JOIN jobs"), 1.into());
    home.assert_settled();
}

fn searchable(module: &str) -> Twin {
    let mut twin = Twin::new(&Engine::new());
    twin.run(&[format!("CREATE VIRTUAL TABLE notes USING {module}")]);
    (0..2).for_each(|_| twin.run(&["INSERT INTO notes(body) VALUES ('a b')"]));
    twin
}

#[test]
fn an_index_whose_lost_root_was_merged_away_misses_no_row() {
    for module in ["fts3(body)", "fts4(body)", "FTS4(content, body, prefix=1)"] {
        for damage in ["DELETE FROM notes_segdir", "UPDATE notes_segdir SET root = NULL"] {
            let mut twin = searchable(module);
            let damage = single(&format!("{damage} WHERE idx = 0"));
            let damage = SqlRequest { access: Access::Load, ..damage };
            twin.home.request(damage).unwrap().remove(0).unwrap();
            twin.run(&["SELECT count(*) FROM notes WHERE notes MATCH 'a'"]);
            twin.check();
            twin.home.assert_settled();
        }
    }
}

#[test]
fn a_sound_index_is_examined_once_and_left_as_it_is() {
    let mut home = searchable("fts4(body)").home;
    home.forget_marks();
    let (pages, records) = (home.pages.clone(), home.log.len());
    home.writes = Writes::Refused(tidewater_model::Code::BufferFull.error("it is full"));
    home.assert_settled();
    home.writes = Writes::Allowed;
    home.sql("SELECT 1").unwrap();
    assert_eq!((home.log.len(), home.last_logged()), (records + 1, Vec::new()));
    assert!(home.pages.0[1..] == pages.0[1..]);
    home.assert_settled();
}

#[test]
fn so_is_one_that_its_app_has_not_kept_like_its_content() {
    let words =
        ["NULL", "''", "'a'", "'a a a b'", "'b c'", "replace(hex(zeroblob(200)), '0', 'a ')"];
    let options = [
        "content=t",
        "content=t, prefix='1,3', notindexed=b",
        "content=t, languageid=l, prefix=2",
        "content=''",
    ];
    for (seed, options) in (0..40).zip(options.iter().cycle()) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut home = Home::with(&format!(
            "CREATE TABLE t(a, b, l); CREATE VIRTUAL TABLE notes USING fts4(a, b, {options})"
        ));
        for _ in 0..60 {
            let [a, b] = [(); 2].map(|()| words[random.random_range(0..words.len())]);
            let (id, language) = (random.random_range(1..6), random.random_range(0..3) * 5);
            _ = home.sql(&match random.random_range(0..7) {
                0 | 1 => {
                    format!("REPLACE INTO t(rowid, a, b, l) VALUES ({id}, {a}, {b}, {language})")
                }
                2 => format!("INSERT INTO notes(docid, a, b) VALUES ({id}, {a}, {b})"),
                3 => format!("INSERT INTO notes(docid, a, l) VALUES ({id}, {a}, {language})"),
                4 => format!("UPDATE notes SET a = {a} WHERE docid = {id}"),
                5 => format!("DELETE FROM notes WHERE docid = {id}"),
                _ => format!("DELETE FROM t WHERE rowid = {id}"),
            });
        }
        home.forget_marks();
        let records = home.log.len();
        home.sql("SELECT 1").unwrap();
        assert_eq!((home.log.len(), home.last_logged()), (records + 1, Vec::new()), "seed {seed}");
    }
}

#[test]
fn logging_a_missed_default_computes_no_stored_column_again() {
    let mut home = at_first_version("default", &[]);
    crate::large::release(&mut home, "ALTER TABLE jobs ADD doc AS (json_array(tag)) STORED", false);
    home = home.upgraded_earlier();
    let insert =
        SqlRequest { access: Access::Load, ..single("INSERT INTO jobs(tag) VALUES (json('[1]'))") };
    home.request(insert).unwrap().remove(0).unwrap();
    let records = home.log.len();
    assert_eq!(home.value("SELECT doc FROM jobs"), "[[1]]".into());
    assert_eq!((home.log.len(), home.last_logged()), (records + 1, vec!["[[1]]".into()]));
}

#[test]
fn an_index_that_an_earlier_tidewater_left_stale_is_built_again() {
    // What the index was filled by, and what its definition says.
    for (schema, was, is) in [
        ("CREATE INDEX i ON t(n) WHERE name LIKE 'b%'", "LIKE 'b%'", "LIKE 'a%'"),
        ("CREATE INDEX i ON t(likely(n) = 9)", "= 9)", "= 1)"),
        ("CREATE INDEX i ON t(n + 9, doc)", "n + 9", "n + 0"),
    ] {
        let stored = if schema.contains("doc") { "AS (json_array(n)) STORED" } else { "" };
        let mut home = Home::with(&format!(
            "CREATE TABLE t(name, n, doc {stored}); INSERT INTO t(name, n) VALUES ('a', 1); {schema}"
        ));
        let page = &mut home.pages.0[1];
        let at = page.windows(was.len()).position(|it| it == was.as_bytes()).unwrap();
        page[at..][..is.len()].copy_from_slice(is.as_bytes());
        home.engine = Engine::new();
        assert_ne!(home.value("PRAGMA integrity_check"), "ok".into());
        home.forget_marks();
        assert_eq!(home.value("PRAGMA integrity_check"), "ok".into(), "{schema}");
        home.assert_settled();
    }
}

#[test]
fn an_index_that_is_made_today_is_never_examined_as_an_earlier_tidewater_s() {
    let mut home = Home::with("CREATE TABLE t(a)");
    home.forget_marks();
    home.sql("CREATE VIRTUAL TABLE notes USING fts4(body, content='', matchinfo=fts3)").unwrap();
    home.sql("INSERT INTO notes(docid, body) VALUES (1, 'a')").unwrap();
    assert_eq!(home.value("SELECT count(*) FROM notes WHERE notes MATCH 'a'"), 1.into());
}
