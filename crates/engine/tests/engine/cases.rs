//! Scripts that trip change capture, one statement to a line. Some lines fail on purpose.

use crate::support::Twin;
use std::fs;
use std::path::Path;
use tidewater_engine::Engine;

fn run_folder(folder: &str) -> usize {
    let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(folder));
    let paths = files.into_iter().flatten().map(|file| file.unwrap().path());
    let scripts = paths.filter(|path| path.extension().is_some_and(|extension| extension == "sql"));
    let engine = Engine::new();
    scripts.map(|path| run_script(&engine, &path)).count()
}

fn run_script(engine: &Engine, path: &Path) {
    println!("{}", path.display());
    let script = fs::read_to_string(path).unwrap();
    let lines: Vec<_> = script.lines().filter(|line| !line.starts_with("--")).collect();
    let sizes: &[_] = if script.contains("1000000") { &[usize::MAX] } else { &[1, 3, usize::MAX] };
    for &statements_to_a_request in sizes {
        let mut twin = Twin::new(engine);
        for request in lines.chunks(statements_to_a_request) {
            twin.run(request);
            twin.check();
        }
    }
}

#[test]
fn every_case_matches_sqlite() {
    assert!(run_folder("tests/cases") >= 8);
}

#[test]
#[ignore = "needs the outside test data in ../shared"]
fn outside_cases_match_sqlite() {
    assert!(run_folder("../../../shared/cases") > 0);
}

#[test]
fn altering_an_own_column_is_like_rebuilding_its_table() {
    let mut twin = Twin::new(&Engine::new());
    twin.run(&[
        "CREATE TABLE t(id INTEGER PRIMARY KEY, meter TEXT)",
        "CREATE INDEX by_meter ON t(meter)",
        "CREATE TRIGGER no BEFORE UPDATE ON t BEGIN SELECT RAISE(ABORT, 'no'); END",
        "INSERT INTO t VALUES (1, '007'), (2, 'n/a'), (3, NULL)",
        "ALTER TABLE t ADD COLUMN crew TEXT DEFAULT 'old'",
    ]);
    for bad in [
        "meter TO meter INT NOT NULL",
        "meter TO meter UNIQUE",
        "id TO id TEXT",
        "meter TO meter, x",
    ] {
        assert!(twin.home.sql(&format!("ALTER TABLE t ALTER COLUMN {bad}")).is_err(), "{bad}");
    }
    twin.run(&["BEGIN"]);
    twin.run_as("ALTER TABLE t ALTER COLUMN meter TO meter REAL", "");
    twin.run(&["ROLLBACK", "INSERT INTO t(id, meter) VALUES (4, 5)", "UPDATE t SET meter = 1"]);
    twin.check();

    twin.run_as("ALTER TABLE t ALTER COLUMN crew TO crew TEXT DEFAULT 'new'", "");
    twin.run_as(
        r#"ALTER TABLE "t" ALTER COLUMN "meter" TO "meter" real COLLATE NOCASE;"#,
        "CREATE TABLE n(id INTEGER PRIMARY KEY, meter REAL, crew TEXT DEFAULT 'new');
         INSERT INTO n SELECT * FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t",
    );
    twin.run(&["INSERT INTO t(meter) VALUES ('8')", "SELECT * FROM t WHERE meter > 6 ORDER BY id"]);
    twin.check();
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "assertion")]
fn a_capture_that_keeps_undone_rows_is_caught() {
    tidewater_model::planted::plant(Some("capture-keeps-rolled-back-rows"));
    run_folder("tests/cases");
}
