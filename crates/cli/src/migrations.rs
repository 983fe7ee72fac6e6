//! Reads a folder of migrations, as people, drizzle-kit and Prisma lay them out.
//!
//! A migration is `NUMBER….sql`, or `NUMBER…/migration.sql`. Its version is its rank by number, so
//! numbering may start at 0 or be a timestamp.

use anyhow::{Context, Result, bail, ensure};
use std::path::{Path, PathBuf};

#[derive(Debug)]
pub struct Migration {
    pub version: u32,
    pub file: PathBuf,
    pub sql: String,
}

/// In order, and never empty.
impl Migration {
    /// That of its file, or of the folder that Prisma or drizzle-kit made for it.
    pub fn name(&self) -> String {
        let name = self.file.iter().rfind(|it| *it != "migration.sql");
        name.unwrap_or_default().to_string_lossy().into()
    }
}

pub fn read_folder(folder: &Path) -> Result<Vec<Migration>> {
    let unreadable = || format!("can't read the folder {}", folder.display());
    let mut files = Vec::new();
    for entry in std::fs::read_dir(folder).with_context(unreadable)? {
        let path = entry.with_context(unreadable)?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        let file = if path.is_dir() { path.join("migration.sql") } else { path.clone() };
        let is_sql = if path.is_dir() {
            file.exists() || number_of(&name).is_some()
        } else {
            name.ends_with(".sql")
        };
        if is_sql && !name.starts_with('.') && !name.ends_with(".down.sql") {
            let number = number_of(&name).with_context(|| {
                format!("{} has no number to place it by: name it like 3_jobs.sql", path.display())
            })?;
            files.push((number, file));
        }
    }
    ensure!(!files.is_empty(), "{} has no numbered .sql files, like 1_init.sql", folder.display());
    files.sort();
    if let Some([(_, a), (_, b)]) = files.array_windows().find(|[a, b]| a.0 == b.0) {
        bail!("{} and {} have the same number: renumber one", a.display(), b.display());
    }
    let read = |(version, (_, file)): (u32, (u128, PathBuf))| {
        let sql = std::fs::read_to_string(&file);
        let sql = sql.with_context(|| format!("can't read {} as UTF-8 text", file.display()))?;
        Ok(Migration { version, file, sql })
    };
    (1..).zip(files).map(read).collect()
}

/// Flyway's names start with a `V`.
fn number_of(name: &str) -> Option<u128> {
    name.strip_prefix('v').unwrap_or(name).split(|c: char| !c.is_ascii_digit()).next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each file holds its own name.
    fn read(files: &[&str]) -> Result<Vec<String>, String> {
        let folder = tempfile::tempdir().unwrap();
        for file in files {
            let path = folder.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, file).unwrap();
        }
        let migrations = read_folder(folder.path()).map_err(|error| error.to_string())?;
        Ok(migrations.iter().map(|m| format!("{} {}", m.version, m.sql)).collect())
    }

    #[test]
    fn versions_follow_the_numbers_in_every_layout() {
        let plain = read(&["10.sql", "2_b.SQL", "2_b.down.sql", "README.md", "._2_b.sql"]);
        assert_eq!(plain.unwrap(), ["1 2_b.SQL", "2 10.sql"]);
        let drizzle = read(&["0001_b.sql", "0000_a.sql", "meta/_journal.json"]);
        assert_eq!(drizzle.unwrap(), ["1 0000_a.sql", "2 0001_b.sql"]);
        let prisma = read(&["20270105140300_init/migration.sql", "migration_lock.toml"]);
        assert_eq!(prisma.unwrap(), ["1 20270105140300_init/migration.sql"]);
    }

    #[test]
    fn a_folder_whose_order_is_unclear_is_refused() {
        assert!(read(&["1_a.sql", "01_b.sql"]).unwrap_err().contains("the same number"));
        assert!(read(&["1.sql", "jobs.sql"]).unwrap_err().contains("jobs.sql has no number"));
        assert!(read(&["1.sql", "2_b/up.sql"]).unwrap_err().contains("2_b/migration.sql"));
        assert!(read(&["notes.txt"]).unwrap_err().contains("no numbered .sql files"));
    }
}
