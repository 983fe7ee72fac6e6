//! SQLite carries on after some refusals as if nothing had happened. None of ours may be lost so.

use crate::support::*;
use tidewater_engine::Engine;
use tidewater_model::Value;
use tidewater_model::sql::{Access, SqlRequest};

fn insert(repeats: usize) -> String {
    format!("INSERT INTO notes VALUES (replace(printf('%.*c', {repeats}, '.'), '.', 'a '))")
}

#[test]
fn a_words_list_may_outgrow_any_value_that_runs_inline() {
    for module in ["fts3", "fts4"] {
        let mut twin = Twin::new(&Engine::new());
        twin.run(&[format!("CREATE VIRTUAL TABLE notes USING {module}(body)")]);
        for _ in 0..520 {
            twin.run(&[insert(600)]);
        }
        twin.run(&["SELECT count(*) FROM notes WHERE notes MATCH 'a'"]);
        twin.check();
    }
}

#[test]
fn a_words_list_that_outgrows_a_row_fails_the_write_that_stores_it() {
    let mut home = Home::with("CREATE VIRTUAL TABLE notes USING fts4(body)");
    for _ in 0..15 {
        home.sql(&insert(600_000)).unwrap();
    }
    assert_eq!(home.code("INSERT INTO notes(notes) VALUES ('optimize')"), "TOO_LARGE");
    home.sql(&insert(1)).unwrap();
    // The next segment sets off a merge, and these each write out what was held back.
    for flush in ["COMMIT", "SAVEPOINT s", "INSERT INTO notes SELECT 'b' UNION SELECT 'c'"] {
        home.sql("BEGIN").unwrap();
        home.sql(&insert(1)).unwrap();
        assert_eq!(home.code(flush), "TOO_LARGE");
        if flush != "COMMIT" {
            assert_eq!(home.code("COMMIT"), "CONFLICT");
        }
        assert!(home.transaction.is_none(), "{flush}");
    }
    assert_eq!(home.value("SELECT count(*) FROM notes WHERE notes MATCH 'a'"), 16.into());
    assert_eq!(home.value("PRAGMA integrity_check"), "ok".into());
}

#[test]
fn an_index_that_has_lost_a_block_is_found_and_can_be_rebuilt() {
    let mut home = Home::with("CREATE VIRTUAL TABLE notes USING fts4(body)");
    home.sql(&insert(5000)).unwrap();
    home.sql("INSERT INTO notes VALUES ('b')").unwrap();
    home.sql("INSERT INTO notes(notes) VALUES ('optimize')").unwrap();
    let damage = single("UPDATE notes_segments SET block = NULL");
    home.request(SqlRequest { access: Access::Load, ..damage }).unwrap().remove(0).unwrap();
    // A load has no examination.
    home.access = Access::Load;
    assert_ne!(home.sql("PRAGMA integrity_check(notes)"), Ok(vec![vec!["ok".into()]]));
    home.sql("INSERT INTO notes(notes) VALUES ('rebuild')").unwrap();
    assert_eq!(home.value("SELECT count(*) FROM notes WHERE notes MATCH 'a'"), 1.into());
}

/// An index of two rows, to which 0.2.0 did `damage`. Its text is in another table, so no home rebuilds it.
fn damaged(options: &str, damage: &str) -> Home {
    let mut home = Home::with(&format!(
        "CREATE TABLE texts(body); INSERT INTO texts VALUES ('a'), ('a');
         CREATE VIRTUAL TABLE notes USING fts4(body, content=texts{options});
         INSERT INTO notes(docid, body) VALUES (1, 'a'); INSERT INTO notes(docid, body) VALUES (2, 'a')",
    ));
    let damage = SqlRequest { access: Access::Load, ..single(damage) };
    home.request(damage).unwrap().remove(0).unwrap();
    home
}

const SEARCH: &str = "SELECT count(*) FROM notes WHERE notes MATCH 'a'";

#[test]
fn an_index_that_has_lost_a_root_fails_its_searches_and_merges_until_it_is_rebuilt() {
    let mut home = damaged("", "UPDATE notes_segdir SET root = NULL WHERE idx = 0");
    assert_eq!(home.code(SEARCH), "SQLITE_CORRUPT");
    assert_eq!(home.code("INSERT INTO notes(notes) VALUES ('optimize')"), "SQLITE_CORRUPT");
    assert_eq!(home.value("SELECT count(*) FROM notes"), 2.into());
    home.sql("INSERT INTO notes(notes) VALUES ('rebuild')").unwrap();
    assert_eq!(home.value(SEARCH), 2.into());
}

#[test]
fn one_that_has_lost_words_in_a_merge_fails_only_its_searches() {
    for options in ["", ", prefix='1,2'"] {
        let mut home = damaged(options, "DELETE FROM notes_segdir WHERE idx = 0");
        assert_eq!(home.code(SEARCH), "SQLITE_CORRUPT");
        for id in 3..40 {
            home.sql(&format!("INSERT INTO notes(docid, body) VALUES ({id}, 'b')")).unwrap();
        }
        assert_eq!(home.code(SEARCH), "SQLITE_CORRUPT");
        home.sql("INSERT INTO notes(notes) VALUES ('rebuild')").unwrap();
        assert_eq!(home.value(SEARCH), 2.into());
    }
}

#[test]
fn an_index_with_neither_its_text_nor_its_sizes_misses_no_row_after_a_merge() {
    let mut home = damaged(", matchinfo=fts3", "DELETE FROM notes_segdir WHERE idx = 0");
    home.forget_marks();
    home.sql("CREATE VIEW found AS SELECT 1 FROM Notes WHERE body match 'a'").unwrap();
    for search in [SEARCH, "SELECT * FROM found"] {
        assert_eq!(home.code(search), "SQLITE_CORRUPT");
    }
    home.sql("INSERT INTO notes(docid, body) VALUES (3, 'b')").unwrap();
    assert_eq!(home.value("SELECT count(*) FROM notes"), 2.into());
    for sql in ["BEGIN", "INSERT INTO notes(notes) VALUES ('rebuild')", "ROLLBACK"] {
        home.sql(sql).unwrap();
    }
    assert_eq!(home.code(SEARCH), "SQLITE_CORRUPT");
    home.sql("INSERT INTO notes(notes) VALUES ('rebuild')").unwrap();
    assert_eq!(home.value(SEARCH), 2.into());
}

#[test]
fn such_an_index_that_this_version_made_misses_no_row_after_a_merge_and_is_never_doubted() {
    // The text of row 41 is left out on purpose, so the index doesn't match its content.
    let mut home = Home::with(
        "CREATE TABLE texts(body); INSERT INTO texts(rowid, body) VALUES (41, 'a');
         CREATE VIRTUAL TABLE notes USING fts4(body, content=texts, matchinfo=fts3)",
    );
    for id in 1..=40 {
        home.sql(&format!("INSERT INTO texts(rowid, body) VALUES ({id}, 'a')")).unwrap();
        home.sql(&format!("INSERT INTO notes(docid, body) VALUES ({id}, 'a')")).unwrap();
        assert_eq!(home.value(SEARCH), id.into());
    }
    home.sql("INSERT INTO notes(notes) VALUES ('optimize')").unwrap();
    assert_eq!(home.value(SEARCH), 40.into());
}

/// A fork loads the rows behind the index into a database of this version.
#[test]
fn such_an_index_that_was_loaded_with_its_damage_misses_no_row() {
    let made = || damaged(", matchinfo=fts3", "DELETE FROM notes_segdir WHERE idx = 0");
    let (mut source, mut fork) = (made(), made());
    source.forget_marks();
    assert_eq!(source.code(SEARCH), "SQLITE_CORRUPT");
    assert_eq!(source.log.last().unwrap().changes.iter().count(), 1, "the lake gets the doubt");
    let rows = "SELECT group_concat('(' || id || ', ' || quote(value) || ')') FROM notes_stat";
    let Value::Text(rows) = source.value(rows) else { panic!("it has rows") };
    let load =
        single(&format!("REPLACE INTO notes_stat VALUES {}", String::from_utf8_lossy(&rows)));
    fork.request(SqlRequest { access: Access::Load, ..load }).unwrap().remove(0).unwrap();
    assert_eq!(fork.code(SEARCH), "SQLITE_CORRUPT");
}

#[test]
fn such_an_index_is_searched_if_it_matches_its_content_or_is_vouched_for() {
    for (content, rows, is_doubted) in
        [("texts", "('a')", false), ("texts", "('a'), ('a')", true), ("''", "('a')", true)]
    {
        let mut home = Home::with(&format!(
            "CREATE TABLE texts(body); INSERT INTO texts VALUES {rows};
             CREATE VIRTUAL TABLE old USING fts4(body, content={content}, matchinfo=fts3);
             INSERT INTO old(docid, body) VALUES (1, 'a'); CREATE VIRTUAL TABLE other USING fts4(body)"
        ));
        home.forget_marks();
        home.sql("SELECT * FROM other WHERE other MATCH 'a'").unwrap();
        home.sql("ALTER TABLE old RENAME TO notes").unwrap();
        assert_eq!(home.sql(SEARCH).is_err(), is_doubted, "{content}, {rows}");
        let index = ["SELECT * FROM notes_segdir", "SELECT * FROM notes_stat WHERE id >= 0"];
        let before = index.map(|sql| home.sql(sql).unwrap());
        home.sql("INSERT INTO notes(notes) VALUES ('trust');").unwrap();
        assert_eq!(index.map(|sql| home.sql(sql).unwrap()), before);
        assert!(home.sql("DELETE FROM main.\"notes_stat\" WHERE id = -1").is_err());
        assert_eq!(home.value(SEARCH), 1.into());
    }
}

#[test]
fn a_large_schema_object_troubles_no_other_statement() {
    let mut twin = Twin::new(&Engine::new());
    twin.run(&["CREATE TABLE jobs(title)"]);
    for (n, length) in [70_000, 200_000, 2_000_000].into_iter().enumerate() {
        twin.run(&[format!(
            "CREATE VIEW v{n} AS SELECT title, '{}' FROM jobs",
            "x".repeat(length)
        )]);
        twin.run(&[format!("CREATE INDEX i{n} ON jobs(title)")]);
        twin.run(&[format!("ALTER TABLE jobs ADD COLUMN c{n}")]);
        twin.run(&[format!("PRAGMA user_version = {n}")]);
        twin.run(&["INSERT INTO jobs(title) VALUES (1)", "SELECT count(*) FROM v0"]);
    }
    twin.check();
}

#[test]
fn a_reply_is_bounded_in_its_names_as_well_as_its_rows() {
    let mut home = Home::with(&format!("CREATE TABLE t({})", "x".repeat(1 << 20)));
    let commands = vec![execute("SELECT * FROM t"); 65];
    let refusal = home.request(SqlRequest { commands, ..SqlRequest::default() }).unwrap_err();
    assert_eq!(refusal.code, tidewater_model::Code::TooLarge);
}

#[test]
fn only_the_temporary_files_that_are_open_count_against_their_limit() {
    let mut twin = Twin::new(&Engine::new());
    // Each of the 150 sorts fills a file of 10 MB.
    twin.run(&["WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 150)
        SELECT sum((SELECT sum(unicode(t) * length(t)) FROM (SELECT printf('%d%.*c', a.i * b.i, 70001, '.') t
        FROM n a GROUP BY t))) FROM n b"]);
}

#[test]
fn errors_have_the_codes_that_libsql_server_sends() {
    let mut home = Home::with("CREATE TABLE t(a UNIQUE NOT NULL); INSERT INTO t VALUES (1)");
    for (sql, code) in [
        ("INSERT INTO t VALUES (1)", "SQLITE_CONSTRAINT"),
        ("INSERT INTO t VALUES (NULL)", "SQLITE_CONSTRAINT"),
        ("INSERT INTO t(rowid, a) VALUES ('x', 2)", "SQLITE_MISMATCH"),
        ("SELEKT 1", "SQL_PARSE_ERROR"),
        ("SELECT 1 +", "SQL_PARSE_ERROR"),
        ("SELECT 'open", "SQL_PARSE_ERROR"),
        ("SELECT b FROM t", "SQL_INPUT_ERROR"),
        ("SELECT * FROM u", "SQLITE_UNKNOWN"),
        ("SELECT json('{')", "SQLITE_UNKNOWN"),
        ("COMMIT", "SQLITE_UNKNOWN"),
    ] {
        assert_eq!(home.code(sql), code, "{sql}");
    }
}
