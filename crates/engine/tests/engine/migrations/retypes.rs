//! What migrations see of a retyped column, and what older versions keep of it.

use super::Pair;
use super::cases::{COST_ROWS, COSTS, rebuilt, same_as_stock};
use tidewater_model::Version;

const ALTER: &str = "ALTER TABLE t ALTER COLUMN cost TO cost INTEGER";
const BY_FORM: [&str; 4] = [
    "DELETE FROM t WHERE length(cost) > 2",
    "DELETE FROM t WHERE cost LIKE '0%' OR typeof(cost) = 'real'",
    "CREATE VIEW v AS SELECT * FROM t; DELETE FROM t WHERE id IN (SELECT id FROM v WHERE cost GLOB '1?')",
    "UPDATE t SET note = quote(cost)",
];

/// Publishes `ours`, runs `theirs` in SQLite, and checks that version 1 reads no other value than it did.
pub fn check(rows: &str, ours: &[&str], theirs: &[&str]) {
    for upgrades_between in [false, true] {
        let mut pair = Pair::new(COSTS, rows);
        let written = pair.read(Version(1), "SELECT id, cost FROM t");
        for file in ours {
            pair.publish(file, false).expect(file);
            if upgrades_between {
                pair.upgrade().expect(file);
            }
        }
        pair.upgrade().unwrap();
        theirs.iter().for_each(|file| pair.run_in_stock(file).unwrap());
        pair.assert_same_rows(&["cost"]);
        pair.assert_history_agrees();
        let left = pair.read(Version(1), "SELECT id, cost FROM t");
        assert!(left.iter().all(|row| written.contains(row)), "{ours:?}: {left:?}");
    }
}

#[test]
fn alter_column_shows_later_statements_what_a_rebuild_would() {
    let rebuild = rebuilt("INTEGER", "*");
    for later in BY_FORM {
        check(COST_ROWS, &[ALTER, later], &[&rebuild, later]);
        check(COST_ROWS, &[&format!("{ALTER}; {later}")], &[&rebuild, later]);
    }
}

/// libSQL converts nothing, so there the copy has the zeros.
#[test]
fn a_copy_after_alter_column_keeps_what_was_written() {
    let mut pair = Pair::new(COSTS, COST_ROWS);
    let weeds = "DELETE FROM t WHERE length(cost) > 2 OR cost ISNULL";
    let file = format!("{ALTER}; {weeds}; UPDATE t SET note = cost WHERE cost > 0; {weeds}");
    pair.publish(&file, false).unwrap();
    pair.upgrade().unwrap();
    let notes = pair.read(Version(2), "SELECT note FROM t ORDER BY id");
    assert_eq!(notes, [["007".into()], ["12".into()]]);
    pair.assert_history_agrees();
}

#[test]
fn a_second_retype_goes_on_from_what_sqlite_stored() {
    let first = rebuilt("INTEGER", "*");
    for later in BY_FORM {
        for second in ["TEXT", "", "REAL"].map(|it| format!("{}; {later}", rebuilt(it, "*"))) {
            check(COST_ROWS, &[&first, &second], &[&first, &second]);
            check(COST_ROWS, &[ALTER, &second], &[&first, &second]);
            check(COST_ROWS, &[&format!("{first}; {second}")], &[&first, &second]);
        }
        let files = [&first, &rebuilt("TEXT", "*"), &rebuilt("REAL", "*"), later];
        check(COST_ROWS, &files, &files);
    }
}

#[test]
fn a_later_file_may_not_read_text_that_has_been_a_number_until_it_takes_it_as_written() {
    let [first, second] = ["INTEGER", "TEXT"].map(|it| rebuilt(it, "*"));
    for files in [vec![format!("{first}; {second}")], vec![first, second]] {
        let mut pair = Pair::new(COSTS, COST_ROWS);
        let trigger = "CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT length(old.cost); END";
        for file in files.iter().map(|it| &it[..]).chain([trigger, "UPDATE t SET note = id"]) {
            pair.publish(file, false).unwrap();
        }
        let others = [
            "DELETE FROM t",
            "ALTER TABLE t ADD digits AS (length(cost))",
            "CREATE UNIQUE INDEX one ON t(cost); CREATE TABLE child(cost REFERENCES t(cost))",
        ];
        for later in BY_FORM.into_iter().chain(others) {
            let refusal = pair.publish(later, false).unwrap_err().cause;
            assert!(refusal.contains("ALTER TABLE t ALTER COLUMN cost TO"), "{refusal}");
        }
        pair.publish("ALTER TABLE t ALTER COLUMN cost TO cost TEXT", false).unwrap();
        pair.publish("DELETE FROM t WHERE cost NOT LIKE '0%' OR cost ISNULL", false).unwrap();
        assert_eq!(pair.read(pair.app.newest(), "SELECT cost FROM t"), [["007".into()]]);
    }
}

#[test]
fn a_cast_in_a_copy_takes_no_value_from_an_older_version() {
    let numbers = "INSERT INTO t(cost) VALUES ('007'), ('12'), (NULL), ('7.0')";
    let cast = |kind, to| rebuilt(kind, &format!("id, CAST(cost AS {to}) AS cost, note"));
    for later in BY_FORM {
        for file in [cast("INTEGER", "INTEGER"), cast("FLOAT", "FLOAT"), cast("TEXT", "VARCHAR(2)")]
        {
            check(numbers, &[&file, later], &[&file, later]);
            let both = format!("{file}; {later}");
            check(numbers, &[&both], &[&both]);
        }
    }
    for (value, file) in [
        ("'abc'", cast("INTEGER", "INTEGER")),
        ("'1.5'", cast("INTEGER", "INTEGER")),
        ("''", cast("REAL", "REAL")),
        ("'2027-01-05'", cast("DATETIME", "DATETIME")),
        ("'007'", cast("TEXT", "INTEGER")),
        ("x'37'", cast("TEXT", "TEXT")),
    ] {
        let rows = format!("INSERT INTO t(cost) VALUES ({value})");
        let mut pair = Pair::new(COSTS, &rows);
        pair.publish(&file, false).unwrap();
        assert!(pair.upgrade().unwrap_err().contains("would lose a value"), "{value}");

        let mut pair = Pair::new(COSTS, &rows);
        pair.publish(&file, true).unwrap();
        assert_eq!((pair.upgrade(), pair.run_in_stock(&file)), (Ok(()), Ok(())));
        pair.assert_same_rows(&[]);
    }
    let refusal = Pair::new(COSTS, numbers).publish(&cast("BLOB", "BLOB"), false).unwrap_err();
    assert!(refusal.cause.contains("could lose values of t.cost"), "{refusal}");
}

#[test]
fn a_migration_sees_an_integer_that_no_real_holds_as_the_real_that_sqlite_stored() {
    let rows = "INSERT INTO t(cost) VALUES ('9007199254740993'), ('7'), ('x')";
    let files = [&rebuilt("REAL", "*"), "DELETE FROM t WHERE typeof(cost) <> 'real'"];
    check(rows, &files, &files);
}

#[test]
fn a_generated_column_takes_a_retyped_value_as_sqlite_stored_it() {
    let more = "INTEGER, a AS (length(cost)) STORED, b AS (cost || '!'), c AS (cost), \
                d AS (CASE WHEN cost > '5' THEN cost END), e AS (CAST(cost AS TEXT) LIKE '0%')";
    same_as_stock(COSTS, COST_ROWS, &rebuilt(more, "*"), &["cost"]);
}

#[test]
fn a_full_text_index_stays_true_to_a_column_that_a_migration_converts() {
    let schema = format!(
        "{COSTS}; CREATE VIRTUAL TABLE s USING fts5(cost, content = t, content_rowid = id);
         CREATE TRIGGER forgets AFTER DELETE ON t BEGIN
           INSERT INTO s(s, rowid, cost) VALUES ('delete', old.id, old.cost); END"
    );
    let mut pair = Pair::new(&schema, &format!("{COST_ROWS}; INSERT INTO s(s) VALUES ('rebuild')"));
    pair.publish(&format!("{ALTER}; DELETE FROM t WHERE cost = 100"), false).unwrap();
    pair.upgrade().unwrap();
    let found = pair.read(Version(2), "SELECT rowid FROM s('007 OR 1e2 OR 100')");
    assert_eq!(found, [[1.into()]]);
    pair.read(Version(2), "INSERT INTO s(s, rank) VALUES ('integrity-check', 1)");
}

#[test]
fn a_unique_expression_makes_a_migration_replace_no_row_that_sqlite_keeps() {
    let retype = rebuilt("INTEGER", "*");
    for (index, write) in [
        ("(length(cost))", "REPLACE INTO t VALUES (9, 123, 'new')"),
        ("(note) WHERE typeof(cost) = 'text'", "REPLACE INTO t VALUES (9, 'abc', 'old')"),
    ] {
        let publish = |retires| {
            let mut pair = Pair::new(COSTS, "INSERT INTO t VALUES (1, '007', 'old')");
            for file in [&retype, &format!("CREATE UNIQUE INDEX one ON t{index}"), write] {
                pair.publish(file, retires).unwrap();
                pair.run_in_stock(file).unwrap();
            }
            pair
        };
        // Beside the new row, '007' as version 1 reads it would break the index.
        let cause = publish(false).upgrade().unwrap_err();
        assert!(cause.contains("only fits once it is converted"), "{cause}");
        let mut pair = publish(true);
        pair.upgrade().unwrap();
        pair.assert_same_rows(&[]);
    }
}

#[test]
fn text_that_has_been_a_number_is_no_key_until_it_is_taken_as_written() {
    let text = rebuilt("TEXT", "*");
    for keyed in [
        format!("{text}; CREATE UNIQUE INDEX one ON t(cost)"),
        rebuilt("TEXT UNIQUE", "*"),
        rebuilt("TEXT", "*").replace("note TEXT", "note TEXT, UNIQUE (note, cost)"),
    ] {
        let mut pair = Pair::new(COSTS, COST_ROWS);
        pair.publish(&rebuilt("INTEGER", "*"), false).unwrap();
        let refusal = pair.publish(&keyed, false).unwrap_err().cause;
        assert!(refusal.contains("ALTER TABLE t ALTER COLUMN cost TO"), "{refusal}");
        let unique = if keyed.contains("TEXT UNIQUE") { "UNIQUE" } else { "" };
        let taken = format!("{keyed}; ALTER TABLE t ALTER COLUMN cost TO cost TEXT {unique}");
        pair.publish(&taken, false).unwrap();
        assert_eq!(pair.read(Version(3), "SELECT cost FROM t WHERE id = 1"), [["007".into()]]);
    }
}

#[test]
fn a_full_text_table_shows_a_migration_its_content_as_sqlite_stored_it() {
    let schema = format!(
        "{COSTS}; CREATE VIRTUAL TABLE s USING fts5(cost, content = t, content_rowid = id);
         CREATE VIRTUAL TABLE words USING fts5vocab(s, row)"
    );
    let retype = format!("{}; INSERT INTO s(s) VALUES ('rebuild')", rebuilt("INTEGER", "*"));
    let deletes = "DELETE FROM t WHERE id IN (SELECT rowid FROM s('007 OR 100'))";
    let mut pair = Pair::new(&schema, COST_ROWS);
    let kinds = "CREATE TABLE kinds AS SELECT typeof(cost) AS kind FROM s";
    for file in [&retype, "CREATE TABLE terms AS SELECT term FROM words", deletes, kinds] {
        pair.publish(file, false).unwrap();
        assert_eq!((pair.upgrade(), pair.run_in_stock(file)), (Ok(()), Ok(())));
    }
    for select in ["SELECT id FROM t", "SELECT * FROM kinds", "SELECT * FROM terms"] {
        assert_eq!(pair.read(Version(5), select), pair.stock.run(select).unwrap());
    }
    assert_eq!(pair.read(Version(1), "SELECT rowid FROM s('007')"), [[1.into()]]);

    pair.publish(&rebuilt("TEXT", "*"), false).unwrap();
    let refusal = pair.publish("DELETE FROM kinds WHERE kind IN (SELECT cost FROM s)", false);
    assert!(refusal.unwrap_err().cause.contains("through two retypes"));
}

#[test]
fn a_databases_own_trigger_sees_what_sqlite_stored_when_a_migration_fires_it() {
    let schema = format!("{COSTS}; CREATE TABLE sites(id INTEGER PRIMARY KEY)");
    let rows = format!(
        "{COST_ROWS}; INSERT INTO sites VALUES (1), (2);
         CREATE TABLE pins(site REFERENCES sites ON DELETE CASCADE); INSERT INTO pins VALUES (1), (2);
         CREATE TABLE seen(form); CREATE VIEW forms AS SELECT quote(cost) FROM t;
         CREATE TRIGGER weeds AFTER DELETE ON pins BEGIN
           DELETE FROM t WHERE typeof(cost) = 'text'; INSERT INTO seen SELECT * FROM forms; END"
    );
    let rebuild = format!("PRAGMA legacy_alter_table = ON; {}", rebuilt("INTEGER", "*"));
    let later = "DELETE FROM sites WHERE id = 1; PRAGMA foreign_keys = OFF; UPDATE t SET note = id;
                 PRAGMA foreign_keys = ON; DELETE FROM sites";
    let both = format!("{rebuild}; {later}");
    for files in [&[&rebuild, later][..], &[&both], &[ALTER, later]] {
        let mut pair = Pair::new(&schema, &rows);
        files.iter().for_each(|file| pair.publish(file, false).unwrap());
        pair.upgrade().unwrap();
        pair.stock.run(&both).unwrap();
        pair.assert_same_rows(&["cost"]);
        pair.assert_history_agrees();
        assert_eq!(pair.read(Version(1), "SELECT cost FROM t WHERE id = 1"), [["007".into()]]);
    }
}

/// In SQLite such a rule sees `'7.0'` where the older version still reads `'007'`.
#[test]
fn a_rule_on_text_that_has_been_a_number_is_refused_until_the_values_are_declared_right() {
    let (check, stored) = ("CHECK (cost NOT LIKE '1e_')", "g AS (cost > 5) STORED");
    for rule in [check, stored] {
        let mut pair = Pair::new(COSTS, "INSERT INTO t(cost) VALUES ('007'), ('1e2')");
        pair.publish(&rebuilt("REAL", "*"), false).unwrap();
        let second = rebuilt("TEXT", "*").replace("note TEXT", &format!("note TEXT, {rule}"));
        let refusal = pair.publish(&second, false).unwrap_err();
        assert!(refusal.cause.contains("a CHECK, a key or a generated column reads t.cost"));

        pair.publish(&format!("{second}; ALTER TABLE t ALTER COLUMN cost TO cost TEXT"), false)
            .unwrap();
        if rule == check {
            assert!(pair.upgrade().unwrap_err().contains("CHECK"));
        } else {
            pair.upgrade().unwrap();
            pair.assert_history_agrees();
            let rows = [["007".into(), 0.into()], ["1e2".into(), 0.into()]];
            assert_eq!(pair.read(Version(3), "SELECT cost, g FROM t"), rows);
        }
    }
}
