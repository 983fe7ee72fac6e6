//! Folders that drizzle-kit 0.31 and Prisma 7's schema engine wrote, published as they are.

use crate::fleet::Fleet;
use std::path::Path;

fn migrations(tool: &str) -> Vec<String> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/folders").join(tool);
    let mut paths: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    let file = |path: &Path| if path.is_dir() { path.join("migration.sql") } else { path.into() };
    paths.iter().map(|path| std::fs::read_to_string(file(path)).unwrap()).collect()
}

/// Publishes a folder onto a database with rows in it, as saved on Unix and on Windows.
fn each_way(tool: &str, sites: &str, jobs: &str, check: impl Fn(&mut Fleet)) {
    let windows = |sql: &String| format!("\u{feff}{}", sql.replace('\n', "\r\n"));
    for files in [migrations(tool), migrations(tool).iter().map(windows).collect()] {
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
