//! Folders that Django 5.2, drizzle-kit 0.31 and Prisma 7's schema engine wrote, published as they are.

use crate::fleet::Fleet;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use std::path::Path;
use tidewater_model::Version;
use tidewater_schema::sql::Tokens;

fn migrations(tool: &str) -> Vec<String> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/folders").join(tool);
    let mut paths: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    let file = |path: &Path| if path.is_dir() { path.join("migration.sql") } else { path.into() };
    paths.iter().map(|path| std::fs::read_to_string(file(path)).unwrap()).collect()
}

/// Publishes a folder onto a database with rows in it, with each kind of line ending.
fn each_way(tool: &str, sites: &str, jobs: &str, check: impl Fn(&mut Fleet)) {
    let windows = |sql: &String| format!("\u{feff}{}", sql.replace('\n', "\r\n"));
    let bare = migrations(tool).iter().map(|sql| sql.replace('\n', "\r")).collect();
    for files in [migrations(tool), migrations(tool).iter().map(windows).collect(), bare] {
        let mut fleet = Fleet::new(&files[0]);
        fleet.sql(1, &format!("INSERT INTO {sites}(name) VALUES ('mill')"));
        fleet.sql(
            1,
            &format!("INSERT INTO {jobs} VALUES (1, 1, 'a', '007', 'x'), (2, 1, 'b', NULL, 'y')"),
        );
        files[1..].iter().for_each(|sql| fleet.publish(sql));
        assert_eq!(
            fleet.sql(1, &format!("INSERT INTO {jobs} VALUES (NULL, 1, 'c', 5, 'z') RETURNING *")),
            "3|1|'c'|'5'|'z'"
        );
        check(&mut fleet);
        fleet.sql(1, &format!("DELETE FROM {sites}"));
        assert_eq!(fleet.sql(4, &format!("SELECT * FROM {jobs}")), "");
    }
}

#[test]
fn a_drizzle_folder_publishes_as_it_is() {
    each_way("drizzle", "sites", "jobs", |fleet| {
        assert_eq!(
            fleet.sql(4, "SELECT * FROM jobs"),
            "1|1|0|'a'|'007' 2|1|0|'b'|NULL 3|1|0|'c'|'5'"
        );
        assert_eq!(fleet.sql(2, "SELECT * FROM jobs LIMIT 1"), "1|1|'a'|'007'|'x'|0");
        assert!(fleet.try_sql(1, "UPDATE jobs SET title = ''").unwrap_err().contains("titled"));
    });
}

#[test]
fn a_prisma_folder_publishes_as_it_is() {
    each_way("prisma", "Site", "Job", |fleet| {
        assert_eq!(fleet.sql(1, "SELECT cost, note FROM Job"), "'007'|'x' 0|'y' '5'|'z'");
        assert_eq!(
            fleet.sql(4, "SELECT * FROM Job LIMIT 1"),
            "1|1|0|'a'|'007'|'2027-01-15 08:00:01'"
        );
    });
}

#[test]
fn django_renames_models_and_their_tables_of_links() {
    let files = migrations("django");
    for later in [files[1..].to_vec(), vec![files[1..].concat()]] {
        let mut fleet = Fleet::new(&files[0]);
        fleet.sql(1, "INSERT INTO field_tag VALUES (1), (2)");
        fleet.sql(1, "INSERT INTO field_job VALUES (5), (6)");
        fleet.sql(1, "INSERT INTO field_job_tags VALUES (1, 5, 1), (2, 6, 1)");
        later.iter().for_each(|sql| fleet.publish(sql));
        let newest = fleet.app.newest().0;
        fleet.sql(1, "DELETE FROM field_job_tags WHERE job_id = 6");
        fleet.sql(1, "INSERT INTO field_job_tags(job_id, tag_id) VALUES (6, 2)");
        fleet.sql(1, "INSERT OR IGNORE INTO field_job_tags(job_id, tag_id) VALUES (6, 2)");
        fleet.sql(1, "INSERT INTO field_job_after VALUES (1, 5, 6)");
        assert_eq!(fleet.sql(newest, "SELECT id, visit_id, tag_id FROM lab"), "1|5|1 3|6|2");
        assert_eq!(fleet.sql(newest, "SELECT to_visit_id FROM field_visit_after"), "6");
        fleet.sql(newest, "DELETE FROM lab WHERE id = 1");
        assert_eq!(fleet.sql(1, "SELECT job_id FROM field_job_tags"), "6");
    }
}

#[test]
fn a_copy_that_is_no_rename_is_a_risk_to_older_clients() {
    let mut fleet = Fleet::new("CREATE TABLE jobs(id INTEGER PRIMARY KEY, done)");
    fleet.sql(1, "INSERT INTO jobs VALUES (1, 0), (2, 1)");
    fleet.publish_abandoning(
        "CREATE TABLE archive(id INTEGER PRIMARY KEY, done);
         INSERT INTO archive SELECT * FROM jobs WHERE done; DROP TABLE jobs",
        "jobs",
    );
    assert_eq!(fleet.sql(1, "SELECT id FROM jobs"), "1 2");
    let outlooks = tidewater_schema::outlooks(&fleet.app, Version(1)).unwrap();
    assert_eq!(outlooks[0].risks, ["its writes to jobs won't reach the copy in archive"]);
}

#[test]
fn only_a_whole_copy_into_a_twin_is_a_rename() {
    const TWIN: &str = "(id INTEGER PRIMARY KEY, x, y)";
    const COPY: &str = "INSERT INTO n SELECT id, a, b FROM t";
    let is_rename = |beside: &str, definition: &str, copy: &str, after: &str| {
        let mut fleet =
            Fleet::new(&format!("CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); {beside}"));
        fleet.publish_abandoning(
            &format!("CREATE TABLE n{definition}; {copy}; DROP TABLE t; {after}"),
            "t",
        );
        fleet.sql(1, "INSERT INTO t VALUES (7, 7, 7)");
        fleet.sql(2, "SELECT count(*) FROM n WHERE id = 7") == "1"
    };
    let unique = "CREATE UNIQUE INDEX i ON t(a)";
    assert!(is_rename("", TWIN, COPY, ""));
    assert!(is_rename(unique, TWIN, COPY, "CREATE UNIQUE INDEX j ON n(x)"));
    assert!(!is_rename(unique, TWIN, COPY, "CREATE UNIQUE INDEX j ON n(y)"));
    assert!(!is_rename(unique, TWIN, &format!("DROP INDEX i; {COPY}"), ""));
    for beside in [unique, "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END"] {
        assert!(!is_rename(beside, TWIN, COPY, ""), "{beside}");
    }
    assert!(!is_rename("", "(id INTEGER PRIMARY KEY, x, y NOT NULL)", COPY, ""));
    for copy in [
        "INSERT INTO n(id, x) SELECT id, a FROM t",
        "INSERT INTO n SELECT a, id, b FROM t",
        &format!("{COPY}; DELETE FROM t"),
        &format!("{COPY}; CREATE TABLE m(a); INSERT INTO m SELECT a FROM t"),
    ] {
        assert!(!is_rename("", TWIN, copy, ""), "{copy}");
    }
    for after in ["INSERT INTO n(x) VALUES (1)", "DELETE FROM n WHERE x", "UPDATE n SET x = 0"] {
        assert!(!is_rename("", TWIN, COPY, after), "{after}");
    }
}

#[test]
fn the_part_of_a_file_that_undoes_it_is_not_run() {
    for (up, down) in [
        ("-- migrate:up", "-- migrate:down transaction:false"),
        ("-- +goose Up", "-- +goose Down"),
        ("-- +migrate Up", "-- +migrate Down"),
        ("-- Up", "-- Down"),
    ] {
        let table = "CREATE TABLE votes(a, -- up\n b -- down\n); INSERT INTO votes VALUES (1, 2);";
        let mut fleet = Fleet::new(&format!("{up}\n{table}\n{down}\nDROP TABLE votes;"));
        assert_eq!(fleet.sql(1, "SELECT * FROM votes"), "1|2");
    }
}

#[test]
fn what_sqlite_would_quietly_misread_is_refused() {
    let mut fleet = Fleet::new("CREATE TABLE t(a DEFAULT '\u{a0}') -- a\u{a0}note");
    for (sql, refusal) in [
        ("\nALTER TABLE t ADD b\u{a0}TEXT", "line 2: SQLite takes U+00A0"),
        ("/* a */\n/* b *\nDELETE FROM t;", "line 2: this comment never ends"),
        ("-- a\rDELETE FROM t;\n", "line 1: a carriage return"),
        ("-- +goose Down\nDROP TABLE t;\n-- +goose Up\n", "line 3: put the up part"),
        ("PRAGMA case_sensitive_like = ON", "line 1: a migration can't turn"),
    ] {
        assert!(fleet.refusal(sql).starts_with(refusal), "{sql}: {}", fleet.refusal(sql));
    }
}

/// Drops, repeats or swaps a few tokens.
fn mangle(sql: &str, random: &mut ChaCha8Rng) -> String {
    let tokens = Tokens::new(sql);
    let mut words: Vec<_> = tokens.all().map(|at| tokens.word(at)).collect();
    for _ in 0..=random.next_u32() % 2 {
        let [a, b] = [(); 2].map(|()| random.next_u32() as usize % words.len());
        match random.next_u32() % 4 {
            0 => drop(words.remove(a)),
            1 => words.insert(a, words[b]),
            2 => words[a] = words[b],
            _ => words.swap(a, b),
        }
    }
    words.join(" ")
}

/// Whatever is published must leave a sound database, which every query here checks.
#[test]
fn mangled_sql_is_refused_or_does_no_damage() {
    let count = std::env::var("TIDEWATER_SEEDS").map_or(300, |count| count.parse().unwrap());
    let write = "WITH s AS (SELECT * FROM Job j JOIN (Site) USING (id)) REPLACE INTO Job(id, siteId, title, cost)
        SELECT 1, 1, 'a', 2 FROM s WHERE 1 ON CONFLICT DO UPDATE SET (cost, title) = (1, 2), cost = 3 RETURNING *";
    let files = migrations("prisma");
    for seed in 0..count {
        let (mut fleet, random) = (Fleet::new(&files[0]), &mut ChaCha8Rng::seed_from_u64(seed));
        fleet.sql(1, "INSERT INTO Site VALUES (1, 'mill')");
        fleet.sql(1, "INSERT INTO Job VALUES (1, 1, 'a', '007', 'x')");
        for sql in &files[1..] {
            if fleet.try_publish(&mangle(sql, random), None).is_err() {
                fleet.try_publish(sql, None).ok();
            }
        }
        if fleet.upgrade().is_ok() {
            fleet.sql(1, "SELECT * FROM Job");
            let lens = fleet.app.lens(fleet.stored, Some(Version(1))).unwrap();
            (0..20).for_each(|_| drop(lens.rewrite(&mangle(write, random))));
        }
    }
}
