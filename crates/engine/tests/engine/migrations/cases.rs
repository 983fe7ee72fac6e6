//! Files that once gave other rows than SQLite does, and their near relatives.

use super::Pair;
use tidewater_model::Version;

#[track_caller]
pub fn same_as_stock(schema: &str, rows: &str, file: &str, retyped: &[&str]) -> Pair {
    let mut pair = Pair::new(schema, rows);
    pair.publish(file, false).unwrap();
    assert_eq!((pair.upgrade(), pair.run_in_stock(file)), (Ok(()), Ok(())));
    pair.assert_same_rows(retyped);
    pair.assert_history_agrees();
    pair
}

const SITES: &str = "CREATE TABLE sites(id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE jobs(site INTEGER REFERENCES sites ON DELETE CASCADE)";
const SITE_ROWS: &str =
    "INSERT INTO sites VALUES (1, NULL), (7, '007'); INSERT INTO jobs VALUES (1), (7)";

#[test]
fn transactions_and_pragmas_decide_when_foreign_keys_count() {
    let moves = "UPDATE sites SET id = 2 WHERE id = 1; UPDATE jobs SET site = 2 WHERE site = 1";
    let defer = "PRAGMA defer_foreign_keys = ON";
    for file in [
        format!("BEGIN; {defer}; {moves}; COMMIT"),
        format!("{defer}; BEGIN; {}; COMMIT", moves.replace(';', "; ALTER TABLE jobs ADD x;")),
        format!(
            "BEGIN; {defer}; UPDATE sites SET id = 2 WHERE id = 1; PRAGMA defer_foreign_keys = 0; END"
        ),
        "BEGIN; PRAGMA foreign_keys = OFF; DELETE FROM sites WHERE id = 1; COMMIT".into(),
        "PRAGMA main.foreign_keys = 'no'; BEGIN; DELETE FROM sites WHERE id = 1; COMMIT".into(),
    ] {
        same_as_stock(SITES, SITE_ROWS, &file, &[]);
    }
    for file in
        [format!("{defer}; {moves}"), format!("BEGIN; {defer}; COMMIT; BEGIN; {moves}; END")]
    {
        let mut pair = Pair::new(SITES, SITE_ROWS);
        pair.publish(&file, false).unwrap();
        let cause = pair.run_in_stock(&file).unwrap_err();
        assert_eq!(pair.upgrade(), Err(format!("line 1: {cause}")));
    }
}

#[test]
fn a_rebuild_through_a_backup_hides_no_broken_key() {
    let rebuild = "CREATE TABLE backup AS SELECT * FROM sites; DROP TABLE sites;
        CREATE TABLE sites(id INTEGER PRIMARY KEY, name TEXT, town);
        INSERT INTO sites(id, name) SELECT * FROM backup; DROP TABLE backup";
    let schema = SITES.replace("ON DELETE CASCADE", "DEFERRABLE INITIALLY DEFERRED");
    let breaks = "BEGIN; UPDATE jobs SET site = 9 WHERE site = 7";
    let mut pair = Pair::new(&schema, SITE_ROWS);
    pair.publish(&format!("{breaks}; {rebuild}; COMMIT"), false).unwrap();
    assert!(pair.upgrade().unwrap_err().ends_with("FOREIGN KEY constraint failed"));
}

#[test]
fn a_parent_that_is_made_again_orphans_no_child_while_foreign_keys_are_on() {
    let create = |name| format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY, name TEXT, town)");
    let backup = |change| {
        format!(
            "CREATE TABLE b AS SELECT * FROM sites; DROP TABLE sites; {change}; {};
             INSERT INTO sites(id, name) SELECT * FROM b; DROP TABLE b",
            create("sites")
        )
    };
    let swap = |change| {
        format!(
            "{}; INSERT INTO b(id, name) SELECT * FROM sites; {change}; DROP TABLE sites;
             ALTER TABLE b RENAME TO sites",
            create("b")
        )
    };
    let (deletes, schema) = ("DELETE FROM b WHERE id = 7", SITES.replace("ON DELETE CASCADE", ""));
    let rows = format!("{SITE_ROWS}; PRAGMA foreign_keys = OFF; INSERT INTO jobs VALUES (99)");
    for file in [
        backup(deletes),
        format!("BEGIN; {}; COMMIT", backup(deletes)),
        swap(deletes),
        swap("UPDATE b SET id = 8 WHERE id = 7"),
        format!("DROP TABLE sites; {}", create("sites")),
    ] {
        let mut pair = Pair::new(&schema, &rows);
        pair.publish(&file, false).unwrap();
        let cause = pair.upgrade().unwrap_err();
        pair.stock.run("PRAGMA foreign_keys = ON").unwrap();
        assert!(cause.contains(&pair.stock.run(&file).unwrap_err()), "{file}: {cause}");

        let off = format!("PRAGMA foreign_keys = OFF; {file}");
        let mut pair = Pair::new(&schema, &rows);
        pair.publish(&off, false).unwrap();
        assert_eq!((pair.upgrade(), pair.stock.run(&off).map(drop)), (Ok(()), Ok(())));
        pair.assert_same_rows(&[]);
    }
    same_as_stock(
        &schema,
        &rows,
        &format!("{}; DELETE FROM jobs WHERE site = 7", backup(deletes)),
        &[],
    );
}

#[test]
fn a_dropped_table_takes_its_broken_deferred_keys_along() {
    let schema = SITES.replace("ON DELETE CASCADE", "DEFERRABLE INITIALLY DEFERRED");
    let rows = format!(
        "{SITE_ROWS}; PRAGMA foreign_keys = OFF; INSERT INTO jobs VALUES (99); PRAGMA foreign_keys = ON"
    );
    let rebuild = |site| {
        format!(
            "CREATE TABLE n(site {site}, more); INSERT INTO n(site) SELECT site FROM jobs;
             DROP TABLE jobs; ALTER TABLE n RENAME TO jobs"
        )
    };
    for file in [
        format!("INSERT INTO jobs VALUES (5); {}", rebuild("INTEGER")),
        "INSERT INTO jobs VALUES (5); DROP TABLE jobs".into(),
        rebuild("INTEGER REFERENCES sites DEFERRABLE INITIALLY DEFERRED"),
    ] {
        let (mut pair, file) = (Pair::new(&schema, &rows), format!("BEGIN; {file}; COMMIT"));
        pair.publish(&file, false).unwrap();
        assert_eq!((pair.upgrade(), pair.stock.run(&file).map(drop)), (Ok(()), Ok(())), "{file}");
        pair.assert_same_rows(&[]);
    }
}

pub const COSTS: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, cost TEXT, note TEXT)";
pub const COST_ROWS: &str =
    "INSERT INTO t(cost) VALUES ('007'), ('abc'), ('12'), ('1.50'), (NULL), ('1e2')";

pub fn rebuilt(cost: &str, values: &str) -> String {
    format!(
        "CREATE TABLE n(id INTEGER PRIMARY KEY, cost {cost}, note TEXT);
         INSERT INTO n SELECT {values} FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t"
    )
}

#[test]
fn a_later_file_sees_retyped_values_as_sqlite_stored_them() {
    for later in [
        "DELETE FROM t WHERE length(cost) > 2",
        "DELETE FROM t WHERE cost LIKE '0%' OR quote(cost) GLOB '?12?'",
        "UPDATE t SET note = cost || '!'",
        "CREATE VIEW bad AS SELECT id FROM t WHERE typeof(cost) = 'text';
         DELETE FROM t WHERE id IN bad",
        "CREATE TEMP TABLE kept(id, c, note); INSERT INTO kept SELECT * FROM t;
         DELETE FROM t WHERE id IN (SELECT id FROM kept WHERE typeof(c) = 'text')",
        "CREATE TRIGGER weeds AFTER UPDATE ON t WHEN typeof(new.cost) = 'text'
         BEGIN DELETE FROM t WHERE id = new.id; END; UPDATE t SET note = 'seen'",
        "ALTER TABLE t ADD digits; UPDATE t SET digits = length(cost); ALTER TABLE t DROP note",
    ] {
        let files = [&rebuilt("INTEGER", "*"), later];
        super::retypes::check(COST_ROWS, &files, &files);
    }
}

#[test]
fn converting_by_typeof_gives_what_sqlite_stored() {
    let convert = "UPDATE t SET cost = CAST(cost AS INTEGER) WHERE typeof(cost) = 'text'";
    for later in [convert.to_owned(), format!("DELETE FROM t WHERE cost LIKE 'a%'; {convert}")] {
        let mut pair = same_as_stock(COSTS, COST_ROWS, &rebuilt("INTEGER", "*"), &["cost"]);
        pair.publish(&later, false).unwrap();
        assert_eq!((pair.upgrade(), pair.run_in_stock(&later)), (Ok(()), Ok(())));
        pair.assert_same_rows(&[]);
        pair.assert_history_agrees();
    }
}

#[test]
fn a_copy_computes_no_new_values_for_a_column_that_a_live_version_reads() {
    for cost in ["nullif(cost, '12')", "cost || note", "CAST(substr(cost, 2) AS TEXT)"] {
        let file = rebuilt("TEXT", &format!("id, {cost}, note"));
        let mut pair = Pair::new(COSTS, COST_ROWS);
        let refusal = pair.publish(&file, false).unwrap_err().cause;
        assert!(refusal.contains("could lose values of t.cost"), "{refusal}");
        pair.publish(&file, true).unwrap();
        assert_eq!((pair.upgrade(), pair.run_in_stock(&file)), (Ok(()), Ok(())));
        pair.assert_same_rows(&[]);
    }
}

#[test]
fn ddl_leaves_the_last_rowid_and_the_counts_of_changes_alone() {
    let file = "INSERT INTO sites(name) VALUES ('a'), ('b');
        ALTER TABLE jobs ADD team REFERENCES sites; ALTER TABLE jobs ADD counts;
        CREATE TABLE copied AS SELECT * FROM sites;
        UPDATE jobs SET team = last_insert_rowid(), counts = changes() || ' ' || total_changes()";
    let mut pair = Pair::new(SITES, SITE_ROWS);
    pair.publish(file, false).unwrap();
    assert_eq!(
        pair.read(Version(2), "SELECT DISTINCT team, counts FROM jobs"),
        [[9.into(), "2 2".into()]]
    );
}

#[test]
fn a_table_may_share_its_name_with_a_column_or_an_alias() {
    for name in ["comment", "old", "new"] {
        let file = format!(
            "CREATE TABLE copy(id INTEGER PRIMARY KEY, {name} TEXT NOT NULL DEFAULT '');
             INSERT INTO copy SELECT id, coalesce({name}, '') FROM {name};
             DROP TABLE {name}; ALTER TABLE copy RENAME TO {name}"
        );
        let schema = format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY, {name} TEXT)");
        same_as_stock(&schema, &format!("INSERT INTO {name} VALUES (1, NULL)"), &file, &[]);
    }
}

#[test]
fn children_and_own_objects_stay_with_a_rebuilt_table() {
    let rows = format!(
        "{SITE_ROWS}; CREATE TABLE notes(site REFERENCES sites(id) ON DELETE CASCADE);
         INSERT INTO notes VALUES (1), (7)"
    );
    let create = |name| format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY, name TEXT NOT NULL)");
    let copy = |to, from| format!("INSERT INTO {to} SELECT id, coalesce(name, '') FROM {from}");
    let first = "DELETE FROM sites WHERE id = 1";
    for file in [
        format!(
            "{}; {}; DROP TABLE sites; ALTER TABLE n RENAME TO sites; {first}",
            create("n"),
            copy("n", "sites")
        ),
        format!(
            "CREATE TEMP TABLE b AS SELECT * FROM sites; DROP TABLE sites; {}; {}; {first};
             DELETE FROM b WHERE id = 1",
            create("sites"),
            copy("sites", "b")
        ),
    ] {
        let mut pair = same_as_stock(SITES, &rows, &file, &[]);
        assert_eq!(pair.read(Version(1), "SELECT * FROM notes, jobs"), [[7.into(), 7.into()]]);
    }
}

#[test]
fn a_copy_fires_the_new_tables_triggers() {
    let file = "ALTER TABLE notes RENAME TO old_notes;
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT NOT NULL);
        CREATE VIRTUAL TABLE search USING fts5(body, content='notes', content_rowid='id');
        CREATE TRIGGER indexed_note AFTER INSERT ON notes BEGIN
          INSERT INTO search(rowid, body) VALUES (new.id, new.body);
        END;
        INSERT INTO notes SELECT * FROM old_notes;
        DROP TABLE old_notes";
    let schema = "CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT)";
    let mut pair = same_as_stock(schema, "INSERT INTO notes VALUES (1, 'red pump')", file, &[]);
    assert_eq!(pair.read(Version(2), "SELECT rowid FROM search('pump')"), [[1.into()]]);
}

#[test]
fn later_statements_see_converted_values_and_older_versions_the_written_ones() {
    for (key, rest) in [
        ("id INTEGER PRIMARY KEY, cost {}", ")"),
        ("id INT, cost {} PRIMARY KEY", ") WITHOUT ROWID"),
        ("id INT, cost {}", ", twice AS (cost * 2) STORED)"),
        ("id INTEGER PRIMARY KEY, cost {}", ", tested CHECK (tested ISNULL))"),
    ] {
        let create = |name, kind| format!("CREATE TABLE {name}({}{rest}", key.replace("{}", kind));
        let file = format!(
            "{}; INSERT INTO n(id, cost) SELECT id, cost FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t;
             DELETE FROM t WHERE typeof(cost) <> 'integer' OR length(cost) > 2;
             UPDATE t SET cost = cost WHERE id = 3",
            create("n", "INTEGER")
        );
        let rows = "INSERT INTO t(id, cost) VALUES (1, '007'), (2, 'n/a'), (3, '08')";
        let mut pair = same_as_stock(&create("t", "TEXT"), rows, &file, &["cost"]);
        let costs = pair.read(Version(1), "SELECT cost FROM t ORDER BY id");
        assert_eq!(costs, [["007".into()], [8.into()]]);
    }
}

#[test]
fn a_check_or_a_strict_table_tests_converted_values_and_loses_no_written_one() {
    let file = |definition| {
        format!(
            "CREATE TABLE n{definition}; INSERT INTO n SELECT * FROM sites;
         DROP TABLE sites; ALTER TABLE n RENAME TO sites"
        )
    };
    let checked = file("(id INTEGER PRIMARY KEY, name INT CHECK (typeof(name) <> 'text'))");
    let mut pair = same_as_stock(SITES, SITE_ROWS, &checked, &["name"]);
    assert_eq!(pair.read(Version(1), "SELECT name FROM sites WHERE id = 7"), [["007".into()]]);
    let strict = file("(id INTEGER PRIMARY KEY, name INT) STRICT");
    same_as_stock(SITES, SITE_ROWS, &strict, &["name"]);
    let mut pair = Pair::new(SITES, "INSERT INTO sites VALUES (1, 'n/a')");
    pair.publish(&strict, false).unwrap();
    assert_eq!(pair.upgrade(), Err(format!("line 1: {}", pair.run_in_stock(&strict).unwrap_err())));
}

#[test]
fn history_tells_keys_apart_by_their_bytes() {
    let copy = |key| {
        format!(
            "CREATE TABLE new(k {key}, v){}; INSERT INTO new SELECT k + 0.0, v FROM t; DROP TABLE t;
             ALTER TABLE new RENAME TO t",
            if key == "PRIMARY KEY" { " WITHOUT ROWID" } else { "" }
        )
    };
    let (zero, update) = ("(-0.0, 1)", "UPDATE t SET k = k + 0.0");
    for (table, rows, file) in [
        ("(k PRIMARY KEY, v) WITHOUT ROWID", zero, update),
        ("(k PRIMARY KEY, v)", zero, update),
        ("(k PRIMARY KEY, v) WITHOUT ROWID", zero, &copy("PRIMARY KEY")),
        ("(k, v)", zero, &copy("")),
        (
            "(k COLLATE NOCASE, v, PRIMARY KEY (k COLLATE BINARY)) WITHOUT ROWID",
            "('a', 1), ('A', 2)",
            "UPDATE t SET v = v + 1",
        ),
    ] {
        let mut pair =
            Pair::new(&format!("CREATE TABLE t{table}"), &format!("INSERT INTO t VALUES {rows}"));
        pair.publish(file, true).unwrap();
        pair.upgrade().unwrap();
        pair.assert_history_agrees();
    }
}

#[test]
fn rows_that_were_copied_without_a_column_keep_its_value() {
    for (options, key) in [("", "k INTEGER PRIMARY KEY"), ("WITHOUT ROWID", "k PRIMARY KEY")] {
        for (old, new) in [
            ("TEXT DEFAULT 'a'", "TEXT DEFAULT 'b'"),
            ("TEXT DEFAULT 'a'", "TEXT"),
            ("TEXT", "TEXT DEFAULT 'b'"),
            ("TEXT DEFAULT 7", "INTEGER DEFAULT 7"),
        ] {
            let create = format!("CREATE TABLE t({key}) {options}");
            let mut pair = Pair::new(&create, "INSERT INTO t VALUES (1)");
            for file in [
                format!("ALTER TABLE t ADD c {old}"),
                format!(
                    "CREATE TABLE copy({key}, c {old}) {options}; INSERT INTO copy SELECT * FROM t"
                ),
                "CREATE INDEX by_c ON copy(c)".into(),
                format!("ALTER TABLE copy ALTER COLUMN c TO c {new}"),
            ] {
                pair.publish(&file, false).unwrap();
                pair.upgrade().unwrap();
            }
            let [kept, copied] =
                ["t", "copy"].map(|it| pair.read(Version(5), &format!("SELECT * FROM {it}")));
            assert_eq!(kept, copied, "{old} to {new}");
            assert_eq!(pair.read(Version(5), "PRAGMA integrity_check"), [["ok".into()]]);
            pair.assert_history_agrees();
        }
    }
}

#[test]
fn a_copy_keeps_the_values_of_stored_columns() {
    let schema =
        "CREATE TABLE t(k PRIMARY KEY, body, unused, wrapped AS (json_array(body)) STORED UNIQUE,
        shown AS (wrapped || k), longer AS (shown || '.') STORED NOT NULL)";
    let rows = "INSERT INTO t(k, body) VALUES (1, json('[1]')), (2, '[1]')";
    for options in ["", "WITHOUT ROWID"] {
        for file in
            ["ALTER TABLE t DROP unused", "ALTER TABLE t ADD more AS (length(wrapped)) STORED"]
        {
            let mut pair = Pair::new(&format!("{schema} {options}"), rows);
            let select = "SELECT wrapped, shown, longer FROM t ORDER BY k";
            pair.publish(file, true).unwrap();
            pair.upgrade().unwrap();
            assert_eq!(pair.read(Version(2), select), pair.stock.run(select).unwrap(), "{file}");
            pair.assert_history_agrees();
        }
    }
}

#[test]
fn a_stored_column_that_is_computed_again_nests_the_json_of_one_that_is_kept() {
    let schema = "CREATE TABLE t(k PRIMARY KEY, body, tag TEXT,
        outermost AS (json_array(passed, spelled, tag)) STORED, passed AS (coalesce(wrapped, 0)),
        wrapped TEXT AS (json_array(body)) STORED, spelled AS (wrapped || '') STORED)";
    let rows = "INSERT INTO t(k, body, tag) VALUES (1, json('[1]'), 'a'), (2, '[1]', 'b')";
    let select = "SELECT wrapped, spelled, outermost FROM t ORDER BY k";
    for options in ["", "WITHOUT ROWID"] {
        let mut pair = Pair::new(&format!("{schema} {options}"), rows);
        pair.publish("ALTER TABLE t ALTER COLUMN tag TO tag TEXT COLLATE NOCASE", true).unwrap();
        pair.upgrade().unwrap();
        assert_eq!(pair.read(Version(2), select), pair.stock.run(select).unwrap());

        pair.publish("ALTER TABLE t ADD more AS (json_array(passed, spelled, tag)) STORED", true)
            .unwrap();
        pair.upgrade().unwrap();
        let added = select.replace("outermost", "more");
        assert_eq!(pair.read(Version(3), &added), pair.stock.run(select).unwrap());
        pair.assert_history_agrees();
    }
}

#[test]
fn rows_that_a_file_spells_out_adopt_no_children_of_a_dropped_table() {
    let create = |name| format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY, name TEXT)");
    let seed = |name| format!("INSERT INTO {name} VALUES (7, 'stranger')");
    let again = format!("{}; {}", create("sites"), seed("sites"));
    let swap =
        format!("{}; {}; DROP TABLE sites; ALTER TABLE n RENAME TO sites", create("n"), seed("n"));
    let rows = "INSERT INTO sites VALUES (7, 'old'); INSERT INTO jobs VALUES (7), (NULL)";
    let schema =
        |action| format!("{}; CREATE TABLE jobs(site REFERENCES sites {action})", create("sites"));
    let at_once = format!("DROP TABLE sites; {again}");
    for action in ["", "ON DELETE CASCADE", "ON DELETE SET NULL"] {
        for files in [&[&*at_once][..], &[&*swap], &["DROP TABLE sites", &again]] {
            let mut pair = Pair::new(&schema(action), rows);
            files.iter().for_each(|file| pair.publish(file, true).unwrap());
            let cause = pair.upgrade().unwrap_err();
            assert!(cause.contains("would inherit the rows of jobs"), "{files:?}: {cause}");
        }
        for file in [
            format!("PRAGMA foreign_keys = OFF; {at_once}"),
            format!("DELETE FROM jobs WHERE site = 7; {at_once}; INSERT INTO jobs VALUES (7)"),
            format!("UPDATE jobs SET site = NULL; {swap}"),
        ] {
            same_as_stock(&schema(action), rows, &file, &[]);
        }
    }
    same_as_stock(&schema("ON DELETE CASCADE"), rows, &format!("{at_once}; DELETE FROM jobs"), &[]);
    let deferred = format!("BEGIN; PRAGMA defer_foreign_keys = ON; {at_once}; COMMIT");
    same_as_stock(&schema(""), rows, &deferred, &[]);
}
