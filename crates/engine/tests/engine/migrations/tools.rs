//! The files in `tests/tools`, as these commands wrote them for a changing model of sites and jobs:
//!
//! - Alembic 1.20.1: `revision --autogenerate` in batch mode, with `copy_from`, and `upgrade --sql`.
//! - Django 5.2.20: `makemigrations` and `sqlmigrate`.
//! - drizzle-kit 0.31.11: `generate --dialect sqlite`.
//! - Prisma 7.10.1: `migrate diff --script`.

use super::Pair;
use std::path::Path;
use tidewater_model::{Value, Version};

/// The first job leaves a gap in the rowids, and the keys are out of order.
const ROWS: &str = "INSERT INTO sites(id, name) VALUES (2, 'mill'), (1, NULL);
    INSERT INTO jobs(id, site_id, title, cost, note)
    VALUES (4, 1, 'a', 1, 'w'), (9, 2, 'b', '007', 'x'), (3, 1, 'c', NULL, 'y'), (5, 2, 'd', 'n/a', 'z');
    DELETE FROM jobs WHERE id = 4";

fn files(tool: &str) -> Vec<String> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/tools").join(tool);
    let mut paths: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    let file = |path: &Path| if path.is_dir() { path.join("migration.sql") } else { path.into() };
    paths.iter().map(|path| std::fs::read_to_string(file(path)).unwrap()).collect()
}

/// `costs` are those that the first version reads in the end.
fn check(tool: &str, rows: &str, costs: [Value; 3]) {
    for sleeps in [false, true] {
        let files = files(tool);
        let mut pair = Pair::new(&files[0], rows);
        let kept = "SELECT id, site_id, title, note FROM jobs ORDER BY title";
        let before = pair.read(Version(1), kept);
        for (place, file) in files.iter().enumerate().skip(1) {
            pair.publish(file, false).unwrap();
            pair.run_in_stock(file).unwrap();
            if !sleeps || place + 1 == files.len() {
                pair.upgrade().unwrap();
                pair.assert_same_rows(&["cost"]);
                pair.assert_history_agrees();
            }
        }
        assert_eq!(pair.read(Version(1), kept), before);
        assert_eq!(pair.read(Version(1), "SELECT cost FROM jobs ORDER BY title").concat(), costs);
        pair.read(Version(1), "INSERT INTO jobs(id, site_id, title, cost) VALUES (6, 1, 'e', 1)");
        let newest = pair.app.newest();
        assert_eq!(pair.read(newest, "SELECT urgent FROM jobs WHERE id = 6"), [[0.into()]]);
    }
}

/// Its copy casts a retyped column, which would make `'n/a'` 0 for the first version too.
#[test]
fn alembics_files_do_what_they_do_in_sqlite() {
    let mend = "UPDATE jobs SET cost = '12' WHERE cost = 'n/a'";
    check("alembic", &format!("{ROWS}; {mend}"), ["007".into(), Value::Null, "12".into()]);

    let files = files("alembic");
    let mut pair = Pair::new(&files[0], ROWS);
    files[1..].iter().for_each(|file| pair.publish(file, false).unwrap());
    let cause = pair.upgrade().unwrap_err();
    assert!(cause.contains("the CAST of jobs.cost to INTEGER would lose a value"), "{cause}");
}

#[test]
fn djangos_files_do_what_they_do_in_sqlite() {
    check("django", ROWS, ["007".into(), 0.into(), "n/a".into()]);
}

#[test]
fn drizzles_files_do_what_they_do_in_sqlite() {
    check("drizzle", ROWS, ["007".into(), Value::Null, "n/a".into()]);
}

#[test]
fn prismas_files_do_what_they_do_in_sqlite() {
    check("prisma", ROWS, ["007".into(), 0.into(), "n/a".into()]);
}
