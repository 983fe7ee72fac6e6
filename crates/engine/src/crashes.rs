//! Keeps work that has crashed this node from crashing it again.
//!
//! A thread says what it is running. If it then brings the process down, its last act is to add
//! that to a file, and after a restart the same work is refused. A kill or a power cut adds nothing.

use crate::sqlite::last_words;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::OnceLock;
use std::{fmt, hash::Hasher};
use tidewater_model::planted::planted;
use tidewater_model::{Code, DbId, Error, Version};

/// In the node's folder. Each line is a version of Tidewater and what crashed it.
const CRASHES_FILE: &str = "crashes";
const TIDEWATER: &str = concat!(env!("CARGO_PKG_VERSION"), ": ");

/// What has crashed this version here.
static KNOWN: OnceLock<Vec<String>> = OnceLock::new();

#[derive(Clone, Copy)]
pub enum Work<'a> {
    Statement(DbId, &'a str),
    LoadingSchema(DbId),
    Upgrade(DbId, Version),
}

/// Starts to note crashes in `folder`, and returns the work that is refused for earlier ones.
pub fn remember_crashes(folder: &Path) -> io::Result<&'static [String]> {
    let mut file =
        File::options().read(true).append(true).create(true).open(folder.join(CRASHES_FILE))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let known = text.lines().filter_map(|line| line.strip_prefix(TIDEWATER)).map(String::from);
    last_words::write_to(file)?;
    Ok(KNOWN.get_or_init(|| known.collect()))
}

impl Work<'_> {
    /// Runs `work`, unless it has crashed this node before.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> Result<T, Error> {
        let known = KNOWN.get().filter(|known| !known.is_empty());
        if known.is_some_and(|known| known.contains(&self.to_string())) {
            return Err(Code::BadRequest.error(format!(
                "{self} has crashed this node before, so it is refused: write it another way, and \
                 see `tidewater status`"
            )));
        }
        Ok(last_words::during(&format_args!("\n{TIDEWATER}{self}\n"), work))
    }
}

/// For tests of what follows a panic or a crash. It does nothing unless the bug is planted.
pub fn plant_in(sql: &str) {
    if planted("crash-on-request") {
        assert!(!sql.contains("planted panic"), "a planted panic");
        if sql.contains("planted crash") {
            std::process::abort();
        }
    }
}

impl fmt::Display for Work<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Statement(db, sql) => {
                let mut hasher = rustc_hash::FxHasher::default();
                hasher.write(sql.as_bytes());
                write!(out, "statement {:016x} on database {db}", hasher.finish())
            }
            Self::LoadingSchema(db) => write!(out, "loading the schema of database {db}"),
            Self::Upgrade(db, to) => write!(out, "the upgrade of database {db} to version {to}"),
        }
    }
}
