//! Virtual tables, which all versions share, under each version's names.

use crate::fleet::Fleet;

/// An index of `table`, with the triggers that FTS5's manual gives or with their simpler kin.
fn search(table: &str, key: &str, columns: &[&str], reads_content: bool) -> String {
    let of = |row: &str| columns.iter().map(|it| format!(", {row}.{it}")).collect::<String>();
    let (list, old, new) = (columns.join(", "), of("old"), of("new"));
    let add = format!("INSERT INTO search(rowid, {list}) VALUES (new.{key}{new});");
    let first = columns[0];
    let remove = match reads_content {
        true => format!("DELETE FROM search WHERE rowid = old.{key} AND {first} IS old.{first};"),
        false => {
            format!("INSERT INTO search(search, rowid, {list}) VALUES ('delete', old.{key}{old});")
        }
    };
    format!(
        "CREATE VIRTUAL TABLE search USING fts5({list}, content = '{table}', content_rowid={key});
         INSERT INTO search(search) VALUES ('rebuild');
         CREATE TRIGGER added AFTER INSERT ON {table} BEGIN {add} END;
         CREATE TRIGGER removed BEFORE DELETE ON {table} BEGIN {remove} END"
    )
}

const DOCS: &str = "CREATE TABLE docs(id INTEGER PRIMARY KEY, title TEXT, body TEXT)";
const DROP: &str = "DROP TRIGGER added; DROP TRIGGER removed; DROP TABLE search";

#[test]
fn each_version_searches_external_content_by_its_own_names() {
    let alter = "ALTER TABLE docs";
    for (change, table, key, columns) in [
        (format!("{alter} RENAME title TO name"), "docs", "id", &["name", "body"][..]),
        (format!("{alter} RENAME id TO number"), "docs", "number", &["title", "body"]),
        (format!("{alter} RENAME TO notes"), "notes", "id", &["title", "body"]),
        (format!("{alter} ADD tags DEFAULT 'new'"), "docs", "id", &["title", "body", "tags"]),
        (
            format!(
                "{alter} RENAME title TO x; {alter} RENAME body TO title; {alter} RENAME x TO body"
            ),
            "docs",
            "id",
            &["body", "title"],
        ),
    ] {
        for reads_content in [false, true] {
            let mut fleet = Fleet::new(DOCS);
            fleet.publish(&search("docs", "id", &["title", "body"], reads_content));
            fleet.sql(2, "INSERT INTO docs VALUES (1, 'big pump', 'leaks')");
            let again = search(table, key, columns, reads_content);
            fleet.publish(&format!("{DROP}; {change}; {again}"));
            for version in [1, 2] {
                fleet.sql(version, "INSERT INTO docs VALUES (2, 'old pump', ''), (3, 'x', 'pump')");
                let found = "SELECT rowid, *, highlight(search, 0, '[', ']') FROM search";
                assert_eq!(
                    fleet.sql(2, &format!("{found}('title: pump') WHERE title > 'a'")),
                    "1|'big pump'|'leaks'|'big [pump]' 2|'old pump'|''|'old [pump]'",
                    "{change}"
                );
                fleet.sql(version, "DELETE FROM docs WHERE id > 1");
            }
            let first = columns[0];
            let found = format!("SELECT {first} FROM search('{first}: pump')");
            assert_eq!(fleet.sql(3, &found), "'big pump'");
            for version in [2, 3] {
                fleet
                    .sql(version, "INSERT INTO search(search, rank) VALUES ('integrity-check', 1)");
            }
        }
    }
}

#[test]
fn each_version_writes_a_search_table_by_its_own_names() {
    let mut fleet = Fleet::new(&format!("{DOCS}; CREATE VIRTUAL TABLE search USING fts5(title)"));
    fleet.publish(
        "DROP TABLE search; CREATE VIRTUAL TABLE search USING fts5(name, tags UNINDEXED);
         INSERT INTO search(name) SELECT title FROM docs;
         CREATE TRIGGER added AFTER INSERT ON docs BEGIN
            INSERT INTO search VALUES (new.title, 'a');
            UPDATE search SET name = name || '!', tags = 'b' WHERE search.name = new.title;
         END",
    );
    fleet.sql(1, "INSERT INTO search VALUES ('pump')");
    fleet.sql(1, "INSERT INTO docs VALUES (1, 'valve', '')");
    assert_eq!(fleet.sql(1, "SELECT * FROM search"), "'pump' 'valve!'");
    assert_eq!(fleet.sql(2, "SELECT * FROM search"), "'pump'|NULL 'valve!'|'b'");
    let listed = fleet.sql(1, "SELECT sql FROM sqlite_schema WHERE name = 'search'");
    assert_eq!(listed, "'CREATE VIRTUAL TABLE search USING fts5(title)'");
}

#[test]
fn a_virtual_table_that_a_live_version_would_misread_is_refused() {
    let renamed = "ALTER TABLE docs RENAME title TO name;";
    for (first, change, second) in [
        ("fts5(title, body)", "", "fts5(body, title)"),
        ("fts5(title, body)", "", "fts5(body)"),
        ("fts5(title, content=docs)", "", "fts5(body, content=docs)"),
        ("fts5(title)", "", "fts4(title)"),
        ("rtree(id, west, east)", "", "rtree(id, low, high)"),
        ("fts4(title, content=docs)", renamed, "fts4(name, content=docs)"),
        ("fts4(content=docs)", "ALTER TABLE docs RENAME TO notes;", "fts4(content=notes)"),
        (
            "fts5(title, content=docs)",
            "CREATE VIEW v AS SELECT * FROM docs;",
            "fts5(title, content=v, content_rowid=id)",
        ),
    ] {
        let create = "CREATE VIRTUAL TABLE search USING";
        let mut fleet = Fleet::new(&format!("{DOCS}; {create} {first}"));
        let sql = format!("DROP TABLE search; {change} {create} {second}");
        let refusal = fleet.try_publish(&sql, None).expect_err(second).cause;
        assert!(refusal.contains("version 1 is live and would break"), "{second}: {refusal}");
        fleet.try_publish(&sql, Some(2)).unwrap();
    }
}

#[test]
fn an_older_replace_keeps_a_search_column_or_is_refused() {
    for options in ["", ", content='', contentless_delete=1"] {
        let mut fleet = Fleet::new(&format!("CREATE VIRTUAL TABLE s USING fts5(a{options})"));
        fleet.publish(&format!(
            "DROP TABLE s; CREATE VIRTUAL TABLE s USING fts5(a, b{options});
             INSERT INTO s(rowid, a, b) VALUES (1, 'x', 'kept')"
        ));
        let replaced =
            fleet.try_sql(1, "INSERT OR REPLACE INTO s(a, oid) VALUES ('y', 1), ('y', 2)");
        assert_eq!(fleet.sql(2, "SELECT rowid FROM s('kept')"), "1");
        match replaced {
            Ok(_) => assert_eq!(fleet.sql(2, "SELECT * FROM s"), "'y'|'kept' 'y'|NULL"),
            Err(refusal) => assert!(!options.is_empty() && refusal.contains("keeps no content")),
        }
    }
}
