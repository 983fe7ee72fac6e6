//! 0.1.0 and 0.2.0 could lose part of an FTS3 or FTS4 index, and a merge then left it well formed.
//!
//! One that keeps its own text is rebuilt. Of any other, only the app knows what belongs in it. So
//! that is made to fail its searches, if it has fewer words than it was given. If those can't be counted,
//! it is [in doubt](super::index_doubts) unless it matches its content.

use super::{NamedStorage, Upgrader, steps};
use crate::sql::{Tokens, cause, quote};
use rusqlite::{Connection, ErrorCode};

/// Each language has a tree for its words, and one for each length of prefix. A tree has this many levels.
const LEVELS: i64 = 1024;

impl Upgrader<'_> {
    pub(super) fn repair_indexes(&mut self, shape: &NamedStorage) -> rusqlite::Result<()> {
        let connection = self.connection;
        for (name, sql) in &indexes(connection)? {
            let repair = match keeps_its_text(sql) {
                true => rebuilding(connection, &quote(name)),
                false => refusing(connection, name, sql),
            };
            match repair {
                Ok(sql) => self.recorded(shape, |connection| connection.execute_batch(&sql))?,
                // Its searches fail as it is.
                Err(error)
                    if is_corrupt(&error) || cause(&error).starts_with("unknown tokenizer") => {}
                Err(error) => return Err(error),
            }
        }
        steps::drop_temporary_tables(connection)
    }
}

/// Each FTS3 or FTS4 table's name and definition.
pub(super) fn indexes(connection: &Connection) -> rusqlite::Result<Vec<(String, String)>> {
    let select = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0";
    let mut tables: Vec<(String, String)> = connection
        .prepare(select)?
        .query_map([], |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    tables.retain(|(_, sql)| may_have_lost_words(sql));
    Ok(tables)
}

/// The table behind an index that lists its segments. Its id outlasts the index's name.
pub fn segments_of(index: &str) -> String {
    format!("{index}_segdir")
}

/// Whether this makes an FTS3 or FTS4 table.
pub fn may_have_lost_words(create: &str) -> bool {
    has_module(&Tokens::new(create), "fts3") || has_module(&Tokens::new(create), "fts4")
}

fn has_module(tokens: &Tokens, module: &str) -> bool {
    let at = tokens.all().find(|at| tokens.follows(*at, &["USING"]));
    at.is_some_and(|at| tokens.names(at, module))
}

pub(super) fn keeps_its_text(create: &str) -> bool {
    let tokens = Tokens::new(create);
    has_module(&tokens, "fts3")
        || !tokens.all().any(|at| tokens.is(at, "content") && tokens.is(at + 1, "="))
}

pub(super) fn is_contentless(create: &str) -> bool {
    let tokens = Tokens::new(create);
    let is_empty = |at| tokens.is_any(at, &[",", ")"]) || tokens.name(at).is_empty();
    tokens.all().any(|mut at| tokens.eat(&mut at, &["content", "="]) && is_empty(at))
}

pub(super) fn keeps_sizes(create: &str) -> bool {
    let tokens = Tokens::new(create);
    !tokens.all().any(|at| tokens.is(at, "matchinfo") && tokens.is(at + 1, "="))
}

fn is_corrupt(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
}

pub(super) fn is_malformed(connection: &Connection, table: &str) -> rusqlite::Result<bool> {
    let check = format!("PRAGMA main.integrity_check({table})");
    match connection.query_row(&check, [], |row| row.get::<_, String>(0)) {
        Err(error) if is_corrupt(&error) => Ok(true),
        verdict => Ok(verdict?.starts_with("malformed inverted index")),
    }
}

/// The SQL that an index needs, which is none if it matches its text.
fn rebuilding(connection: &Connection, table: &str) -> rusqlite::Result<String> {
    Ok(match is_malformed(connection, table)? {
        true => format!("INSERT INTO {table}({table}) VALUES ('rebuild'); {}", steps::FLUSH),
        false => String::new(),
    })
}

/// The same for one whose text is elsewhere. A segment with no root fails each search, and no write
/// merges one on the last level.
fn refusing(connection: &Connection, name: &str, create: &str) -> rusqlite::Result<String> {
    let Some(given) = given_words(connection, name, create)? else { return Ok(String::new()) };
    let Some(trees) = trees(connection, name)? else { return Ok(String::new()) };
    let held = held_words(connection, name, &of_whole_words(&trees, create))?;
    let rootless = |tree: &i64| {
        let (segments, level) = (quote(&segments_of(name)), (tree + 1) * LEVELS - 1);
        format!("REPLACE INTO main.{segments} VALUES ({level}, 0, 0, 0, 0, NULL);")
    };
    Ok(trees.iter().filter(|_| held < given).map(rootless).collect())
}

/// Whether this is an FTS4 index whose text is elsewhere, all of which can be read, and which has lost
/// no words. SQLite calls such an index malformed if it differs from that text, as it rightly may.
pub fn is_sound_by_itself(
    connection: &Connection,
    name: &str,
    create: &str,
) -> rusqlite::Result<bool> {
    if !may_have_lost_words(create) || keeps_its_text(create) {
        return Ok(false);
    }
    let Some(trees) = trees(connection, name)? else { return Ok(false) };
    let words = of_whole_words(&trees, create);
    let of_prefixes = Vec::from_iter(trees.into_iter().filter(|it| !words.contains(it)));
    let held = held_words(connection, name, &of_prefixes)
        .and_then(|_| held_words(connection, name, &words));
    match held {
        Err(error) if is_corrupt(&error) => Ok(false),
        held => Ok(held? >= given_words(connection, name, create)?.unwrap_or_default()),
    }
}

/// What the sizes of an index's rows add up to, if it keeps them. An app can leave stale words in it,
/// but never fewer.
fn given_words(connection: &Connection, name: &str, create: &str) -> rusqlite::Result<Option<i64>> {
    if !keeps_sizes(create) {
        return Ok(None);
    }
    let (mut given, sizes) = (0, quote(&format!("{name}_docsize")));
    let mut select = connection.prepare(&format!("SELECT size FROM main.{sizes}"))?;
    for size in select.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
        given += size?.split_inclusive(|byte| *byte < 0x80).map(varint).sum::<i64>();
    }
    Ok(Some(given))
}

/// None if they can't all be read, as what counts the words takes a tree's number in 32 bits.
pub(super) fn trees(connection: &Connection, name: &str) -> rusqlite::Result<Option<Vec<i64>>> {
    let segments = quote(&segments_of(name));
    let select = format!("SELECT level / {LEVELS} FROM main.{segments} UNION SELECT 0");
    let trees: Vec<i64> =
        connection.prepare(&select)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    Ok(trees.iter().all(|tree| i32::try_from(*tree).is_ok()).then_some(trees))
}

fn of_whole_words(trees: &[i64], create: &str) -> Vec<i64> {
    let trees_each = 1 + prefixes(&Tokens::new(create));
    trees.iter().copied().filter(|tree| tree % trees_each == 0).collect()
}

/// It leaves a temporary table.
fn held_words(connection: &Connection, name: &str, trees: &[i64]) -> rusqlite::Result<i64> {
    let (words, name) = (quote(&format!("__tw_words_of_{name}")), quote(name));
    let create =
        format!("CREATE VIRTUAL TABLE IF NOT EXISTS temp.{words} USING fts4aux(main, {name})");
    connection.execute(&create, [])?;
    // It knows of no prefixes, so what it takes for a language is a tree.
    let count = format!(
        "SELECT coalesce(sum(occurrences), 0) FROM temp.{words} WHERE col = '*' AND languageid = ?"
    );
    trees.iter().map(|tree| connection.query_row(&count, [tree], |row| row.get::<_, i64>(0))).sum()
}

/// How many lengths of prefix a table indexes. SQLite leaves out those that are out of range.
fn prefixes(tokens: &Tokens) -> i64 {
    let option = tokens.all().rfind(|at| tokens.is(*at, "prefix") && tokens.is(at + 1, "="));
    let lengths = option.map(|at| tokens.name(at + 2)).unwrap_or_default();
    let is_kept = |it: &&str| it.parse().is_ok_and(|it: u32| (1..=10_000_000).contains(&it));
    lengths.split(|it: char| !it.is_ascii_digit()).filter(is_kept).count() as i64
}

/// Seven bits to a byte, with the lowest first. No size has more than 32.
fn varint(bytes: &[u8]) -> i64 {
    bytes.iter().take(5).rev().fold(0, |number, byte| number << 7 | i64::from(byte & 0x7f))
}
