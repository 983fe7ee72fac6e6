//! Opens the file to import: a SQLite database, or the text that `.dump` writes. All of it is
//! checked before any is sent, and it is never written to.

use crate::shell::is_complete;
use anyhow::{Context, Result, anyhow, bail, ensure};
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tempfile::TempDir;
use tidewater_model::limits;
use tidewater_schema::is_sound_by_itself;
use tidewater_schema::sql::{Tokens, cause};
use tidewater_schema::{COUNTERS, making_counters};

const MAGIC: &[u8] = b"SQLite format 3\0";
/// The place in the header that has a 2 in WAL mode.
const WRITE_VERSION: usize = 18;
/// A dump spells a blob with two digits to the byte.
const STATEMENT_BYTES: usize = 4 * limits::ROW_BYTES;

pub struct Source {
    pub connection: Connection,
    /// Holds the database that a dump was run into.
    _scratch: Option<TempDir>,
    /// A file that is read with no lock, and its stamp from before that.
    unlocked: Option<(PathBuf, Stamp)>,
}

/// Changes whenever a file is written.
type Stamp = (u64, i64, i64);

fn stamp(path: &Path) -> Result<Stamp> {
    let file = path.metadata()?;
    Ok((file.len(), file.ctime(), file.ctime_nsec()))
}

impl Source {
    /// For when all has been read. Commits that are only in a new `-wal` file have changed nothing.
    pub fn check_unchanged(&self) -> Result<()> {
        let Some((path, before)) = &self.unlocked else { return Ok(()) };
        ensure!(
            stamp(path)? == *before,
            "it was written while it was being read: stop its app, or import a copy made with \
             `sqlite3 FILE .backup`"
        );
        Ok(())
    }
}

/// The name that SQLite gives one of a database's other files.
pub fn beside(database: &Path, suffix: &str) -> PathBuf {
    let mut name = database.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

pub fn open(path: &Path) -> Result<Source> {
    let mut file = BufReader::new(File::open(path)?);
    let start = file.fill_buf()?;
    ensure!(!start.is_empty(), "it is empty");
    if start.starts_with(MAGIC) {
        let in_wal_mode = start.get(WRITE_VERSION) == Some(&2);
        // Closing it later would release SQLite's lock too, as POSIX locks are the process's.
        drop(file);
        let (path, before) = (path.canonicalize()?, stamp(path)?);
        // Nothing has such a file open now. To lock it, SQLite would leave two new files beside it.
        let is_idle = in_wal_mode && !beside(&path, "-wal").exists();
        let connection = open_database(&path, is_idle)?;
        let unlocked = is_idle.then_some((path, before));
        return Ok(Source { connection, _scratch: None, unlocked });
    }
    let scratch = tempfile::tempdir()?;
    let database = scratch.path().join("dump.sqlite");
    run_dump(file, &database)?;
    Ok(Source {
        connection: open_database(&database, false)?,
        _scratch: Some(scratch),
        unlocked: None,
    })
}

fn open_database(path: &Path, takes_no_lock: bool) -> Result<Connection> {
    let path = path.canonicalize()?;
    let mut url = reqwest::Url::from_file_path(&path).map_err(|()| anyhow!("it is not a file"))?;
    if takes_no_lock {
        url.set_query(Some("immutable=1"));
    }
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(url.as_str(), flags)?;
    let damaged = |cause: String| {
        anyhow!(
            "it is damaged or cut short ({cause}): use another copy, or mend it with `sqlite3 FILE .recover`"
        )
    };
    let measure = || {
        // One transaction, so that all tables are read at the same instant.
        connection.execute_batch(
            "PRAGMA trusted_schema = OFF; PRAGMA ignore_check_constraints = ON; BEGIN",
        )?;
        let sql = "SELECT page_size, page_count - freelist_count
                   FROM temp.pragma_page_size, temp.pragma_page_count, temp.pragma_freelist_count";
        connection.query_row(sql, [], |row| <(u32, u32)>::try_from(row))
    };
    let (page_bytes, pages) = measure().map_err(|error| damaged(cause(&error)))?;
    if path.metadata()?.len() % u64::from(page_bytes) != 0 {
        return Err(damaged("its last page is incomplete".into()));
    }
    let most = limits::DATABASE_BYTES;
    ensure!(
        u64::from(page_bytes) * u64::from(pages) <= most,
        "it is over the limit of {} GiB",
        most >> 30
    );
    match first_fault(&connection) {
        Ok(None) => Ok(connection),
        Ok(Some(verdict)) => Err(damaged(verdict.replace('\n', " "))),
        Err(error) if error.sqlite_error_code() == Some(rusqlite::ErrorCode::DatabaseCorrupt) => {
            Err(damaged(cause(&error)))
        }
        Err(error) => bail!("it needs something that plain SQLite lacks: {}", cause(&error)),
    }
}

/// An FTS4 index that SQLite finds to differ from its `content` table is judged by itself.
fn first_fault(file: &Connection) -> rusqlite::Result<Option<String>> {
    let select = "SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0";
    let tables: Vec<(String, String)> =
        file.prepare(select)?.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    let check = format!("PRAGMA main.quick_check({})", tables.len() + 1);
    let verdicts: Vec<String> =
        file.prepare(&check)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    for verdict in verdicts.into_iter().filter(|it| it != "ok") {
        let name = verdict.strip_prefix("malformed inverted index for FTS4 table main.");
        match tables.iter().find(|it| Some(it.0.as_str()) == name) {
            Some((name, create)) if is_sound_by_itself(file, name, create)? => {}
            _ => return Ok(Some(verdict)),
        }
    }
    Ok(None)
}

fn run_dump(mut dump: impl BufRead, database: &Path) -> Result<()> {
    let connection = Connection::open(database)?;
    // So that the dump can't name other files.
    connection.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF")?;
    let (mut text, mut first_line) = (String::new(), 1);
    // How many rows had been written by the last `COMMIT`.
    let mut committed = None;
    for line in 1.. {
        let mut limited = (&mut dump).take(STATEMENT_BYTES as u64);
        let read = limited.read_line(&mut text).with_context(|| {
            format!("it is neither a SQLite database nor SQL in UTF-8 (line {line})")
        })?;
        ensure!(
            text.len() < STATEMENT_BYTES,
            "line {first_line} starts a statement of over {} MiB",
            STATEMENT_BYTES >> 20
        );
        let added = &text[text.len() - read..];
        ensure!(!added.contains('\0'), "line {line} has a zero byte, so it is not SQL in UTF-8");
        if read == 0 || (added.contains(';') && is_complete(&text)) {
            let sql = text.trim_start_matches('\u{feff}');
            ensure!(
                !has_bare_returns(sql),
                "a comment from line {first_line} on would hide the SQL after a bare carriage \
                 return: save the file with line feeds"
            );
            // After its `COMMIT`, apsw makes a table and rolls that back, so that the schema is read again.
            let is_harmless =
                committed == Some(connection.total_changes()) && sql.trim() == "ROLLBACK;";
            let was_open = !connection.is_autocommit();
            ensure!(
                is_harmless || !rolls_back(sql),
                "line {first_line} says that the dump failed, so rows are missing from it: make it \
                 again, or use `sqlite3 FILE .recover` if the file is damaged"
            );
            make_counters_for(&connection, sql)?;
            connection
                .execute_batch(sql)
                .map_err(|error| anyhow!("line {first_line}: {}", cause(&error)))?;
            if was_open && connection.is_autocommit() {
                committed = Some(connection.total_changes());
            }
            (text, first_line) = (String::new(), line + 1);
        }
        if read == 0 {
            break;
        }
    }
    ensure!(connection.is_autocommit(), "it is cut short, before its COMMIT: make the dump again");
    Ok(())
}

/// A dump empties `sqlite_sequence` even if none of its tables has made one.
fn make_counters_for(connection: &Connection, sql: &str) -> Result<()> {
    let empties = |start| {
        let tokens = Tokens::new(start);
        tokens.eat(&mut 0, &["DELETE", "FROM"]) && tokens.names(2, COUNTERS)
    };
    if Tokens::starts(sql, 3).any(empties) && !connection.table_exists(None, COUNTERS)? {
        connection.execute_batch(&making_counters("tidewater is loading").join(";"))?;
    }
    Ok(())
}

/// Whether a `--` comment goes on past a carriage return, which doesn't end it.
fn has_bare_returns(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    let edges = tokens.all().map(|at| tokens.bytes(at..at + 1)).flat_map(|it| [it.start, it.end]);
    let edges: Vec<_> = [0].into_iter().chain(edges).chain([sql.len()]).collect();
    let mut lines = edges.chunks(2).flat_map(|gap| sql[gap[0]..gap[1]].split('\n'));
    lines.any(|line| line.split_once("--").is_some_and(|(_, rest)| rest.trim_end().contains('\r')))
}

/// Whether any of these statements undoes the whole transaction.
fn rolls_back(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    let mut statements = tokens.statements().into_iter();
    statements.any(|mut it| tokens.is(it.start, "ROLLBACK") && !it.any(|at| tokens.is(at, "TO")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    fn read(path: &Path) -> Result<String, String> {
        let source = open(path).map_err(|error| format!("{error:#}"))?;
        Ok(source
            .connection
            .query_row("SELECT group_concat(a) FROM t", [], |row| row.get(0))
            .unwrap())
    }

    fn read_bytes(bytes: &[u8]) -> Result<String, String> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("a file?#%.db");
        fs::write(&path, bytes).unwrap();
        let outcome = read(&path);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1, "nothing is left beside it");
        outcome
    }

    #[test]
    fn any_page_size_encoding_and_journal_is_read_and_any_cut_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("live.db");
        let live = Connection::open(&path).unwrap();
        live.execute_batch(
            "PRAGMA page_size = 512; PRAGMA encoding = 'UTF-16be'; PRAGMA journal_mode = WAL;
             CREATE TABLE t(a, b); INSERT INTO t VALUES ('Zoë', randomblob(2000))",
        )
        .unwrap();
        assert_eq!(read(&path), Ok("Zoë".into()), "the row is only in the -wal file");
        drop(live);

        let bytes = fs::read(&path).unwrap();
        assert_eq!(read_bytes(&bytes), Ok("Zoë".into()));
        for kept in [20, 512, 1024, bytes.len() - 1] {
            assert!(read_bytes(&bytes[..kept]).unwrap_err().contains("cut short"), "{kept}");
        }
    }

    #[test]
    fn a_dump_is_run_whole_or_refused() {
        let dump = "\u{feff}BEGIN TRANSACTION;\r\nCREATE TABLE t(a);\nCREATE TRIGGER g AFTER DELETE ON t BEGIN\n\
                    SELECT 1;\nEND;\nINSERT INTO t VALUES('one;\ntwo'); -- note\nCOMMIT;";
        assert_eq!(read_bytes(dump.as_bytes()), Ok("one;\ntwo".into()));
        let undone = dump.replace("COMMIT;", "SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT;");
        assert_eq!(read_bytes(undone.as_bytes()), Ok("one;\ntwo".into()));
        let reread = format!("{dump}\nBEGIN;\nCREATE TABLE no_such_table(x);\nROLLBACK;\n");
        assert_eq!(read_bytes(reread.as_bytes()), Ok("one;\ntwo".into()));
        for (bad, cause) in [
            (format!("{dump}\nBEGIN;\nINSERT INTO t VALUES (3);\nROLLBACK;"), "the dump failed"),
            (dump.replace("COMMIT;", ""), "before its COMMIT"),
            (dump.replace("COMMIT;", "ROLLBACK; -- due to errors\n"), "the dump failed"),
            (dump.replace("COMMIT;", "/* why */\n rollback transaction;"), "the dump failed"),
            (dump.replace("-- note\nCOMMIT;", "ROLLBACK; BEGIN; COMMIT;"), "the dump failed"),
            (
                dump.replace("COMMIT;", "/****** CORRUPTION ERROR *******/\nROLLBACK;"),
                "the dump failed",
            ),
            (dump.replace("INTO t", "INTO u"), "line 6: no such table"),
            ("ATTACH ':memory:' AS other;".into(), "line 1"),
            (dump.replace("two", "t\0o"), "line 7 has a zero byte"),
            (dump.replace("\r\n", "\n").replace('\n', "\r"), "carriage return"),
            (String::new(), "empty"),
        ] {
            assert!(read_bytes(bad.as_bytes()).unwrap_err().contains(cause), "{cause}");
        }
        assert!(read_bytes(b"\x89PNG\xff").unwrap_err().contains("neither"));
    }
}
