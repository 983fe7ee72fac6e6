//! The app that a run uses, made so that one number tells all that a database must hold.
//!
//! Each write appends entry `n` with a unique tag and the tag before it, points `tip` at it, replaces
//! some ballast and deletes an old entry. Each version renames and retypes the entries' value, and
//! swaps one column with a default for another. Some change rows, some lock the app, and all
//! retire an older one.

use crate::record::Write;
use serde_json::{Value, json};

/// An entry is deleted by the write this many after it.
pub const WINDOW: i64 = 6;

/// These entries stay for ever, so that live rows outlast retention.
pub fn is_kept(n: i64) -> bool {
    n & (n - 1) == 0
}

/// The entries that are left once there have been `tip` of them, in order.
pub fn live_entries(tip: i64) -> impl Iterator<Item = i64> {
    let kept = (0..63).map(|power| 1 << power).take_while(move |n| *n <= tip - WINDOW);
    kept.chain((tip - WINDOW + 1).max(1)..=tip)
}

pub fn blanks_ballast(version: u32) -> bool {
    version.is_multiple_of(3)
}

pub fn is_locked(version: u32) -> bool {
    version % 4 >= 2
}

/// The oldest version that is live once `version` is published.
pub fn oldest_live(version: u32) -> u32 {
    version.saturating_sub(2).max(1)
}

/// How a pull is refused at another version than its file's, since each version drops a column.
pub const NEEDS_A_NEW_FILE: &str = "columns have been dropped or moved";

fn holds_text(version: u32) -> bool {
    version % 2 == 1
}

/// The body that publishes a version.
pub fn release(version: u32) -> Value {
    let (v, before) = (version, version - 1);
    let sql = match version {
        1 => format!(
            "CREATE TABLE tip(id TEXT PRIMARY KEY, n INTEGER NOT NULL, tag INTEGER NOT NULL) WITHOUT ROWID;
             CREATE TABLE ballast(id INTEGER PRIMARY KEY, bytes BLOB);
             CREATE TABLE entries(n INTEGER PRIMARY KEY, tag INTEGER NOT NULL, prev INTEGER NOT NULL,
                 by_trigger INTEGER, value_1 TEXT, extra_1 INTEGER DEFAULT 1);
             CREATE INDEX entries_by_tag ON entries(tag);
             CREATE TRIGGER finish AFTER INSERT ON entries WHEN new.by_trigger BEGIN {}; END;",
            finish("new.tag", "new.by_trigger").join("; ")
        ),
        _ => format!(
            "ALTER TABLE entries RENAME COLUMN value_{before} TO value_{v};
             ALTER TABLE entries ALTER COLUMN value_{v} TO value_{v} {};
             ALTER TABLE entries ADD COLUMN extra_{v} INTEGER DEFAULT {v};
             ALTER TABLE entries DROP COLUMN extra_{before};
             {}",
            if holds_text(version) { "TEXT" } else { "INTEGER" },
            if blanks_ballast(version) { "UPDATE ballast SET bytes = x'00';" } else { "" }
        ),
    };
    json!({"sql": sql, "locked": is_locked(version), "retire_before": oldest_live(version)})
}

/// The first statement of a write. With `tip`, the client has read the tip itself.
pub fn append(write: &Write, tip: Option<(i64, i64)>, by_trigger: bool) -> String {
    let Write { tag, version, .. } = write;
    let look_up = |column| format!("coalesce((SELECT {column} FROM tip), 0)");
    let (n, prev) = match tip {
        Some((n, tag)) => (n.to_string(), tag.to_string()),
        None => (look_up("n"), look_up("tag")),
    };
    let value = if write.misfit { "x'00ff00'".into() } else { format!("'0{tag}'") };
    let by_trigger = if by_trigger { write.ballast_bytes } else { 0 };
    format!(
        "INSERT INTO entries(n, tag, prev, by_trigger, value_{version}, extra_{version})
         VALUES ({n} + 1, {tag}, {prev}, {by_trigger}, {value}, -{tag}) RETURNING n, prev"
    )
}

/// The rest of a write.
pub fn finish(tag: &str, ballast_bytes: &str) -> [String; 3] {
    let old = format!("(SELECT n FROM tip) - {WINDOW}");
    [
        format!(
            "INSERT INTO tip VALUES ('tip', 1, {tag})
             ON CONFLICT (id) DO UPDATE SET n = n + 1, tag = excluded.tag"
        ),
        format!("REPLACE INTO ballast VALUES ({tag} % 3, randomblob({ballast_bytes}))"),
        format!("DELETE FROM entries WHERE n = {old} AND n & (n - 1) != 0"),
    ]
}

/// Changes that a transaction makes and takes back.
pub const UNDONE: [&str; 3] = ["SAVEPOINT s", "DELETE FROM entries", "ROLLBACK TO s"];
pub const FAIL: &str = "INSERT INTO tip SELECT * FROM tip";
pub const READ: &str = "SELECT coalesce(max(n), 0), coalesce(max(tag), 0) FROM tip";
/// Always fails, with the tip in the message: errors have to be linearizable too.
pub const READ_BY_ERROR: &str = "SELECT json_extract('{}', \
    '<' || coalesce(max(n), 0) || ' ' || coalesce(max(tag), 0) || '>') FROM tip";

/// Marks a fork in two tables, and changes every entry.
pub const SPOIL: &str =
    "BEGIN; REPLACE INTO tip VALUES ('tip', -1, -1); UPDATE entries SET prev = -1;
    INSERT INTO entries(n, tag, prev) VALUES (-1, -1, -1); COMMIT";
/// One adds an entry and one deletes one, but only while the mark is there.
pub const SCRIBBLES: [&str; 2] = [
    "INSERT INTO entries(n, tag, prev) SELECT (SELECT min(n) FROM entries) - 1, 0, 0 FROM tip
     WHERE tag = -1",
    "DELETE FROM entries WHERE n = (SELECT min(n) FROM entries WHERE n > 0)
     AND (SELECT tag FROM tip) = -1",
];

/// Adds more to a file than one batch of an import holds, or one record of a restore.
pub const PAD: &str = "CREATE TABLE padding AS SELECT zeroblob(1000000) AS bytes
    FROM (VALUES (1), (2), (3), (4), (5))";
pub const PADDING_BYTES: i64 = 5_000_000;

/// As [`SPOIL`], so that the restore must bring the padding back too.
pub fn spoil_padded() -> String {
    SPOIL.replace("COMMIT", "UPDATE padding SET bytes = x'00'; COMMIT")
}

pub const ENTRY_COLUMNS: [&str; 3] = ["n", "tag", "prev"];

/// As [`look_in`], in a database whose file was padded.
pub fn look_padded() -> String {
    format!("SELECT *, (SELECT sum(length(bytes)) FROM padding) AS padding FROM ({})", look("1"))
}

/// Every live entry, beside its database's tip.
pub fn look(join_on: &str) -> String {
    format!(
        "SELECT e.*, t.n AS tip_n, t.tag AS tip_tag FROM entries e FULL JOIN tip t ON {join_on}"
    )
}

/// The same in one database. Under a known version, each entry is also found by its value, which must
/// compare as that version's type whoever wrote it.
pub fn look_in(version: Option<u32>) -> String {
    let Some(version) = version else { return look("1") };
    let forms = if holds_text(version) { "e.tag || '', '0' || e.tag" } else { "+e.tag" };
    format!("{} WHERE e.n IS NULL OR e.value_{version} IN ({forms}, x'00ff00')", look("1"))
}

/// What the value must read as, under any version.
pub fn stored_value(write: &Write) -> Value {
    match write {
        Write { misfit: true, .. } => json!({"base64": "AP8A"}),
        Write { tag, version, .. } if holds_text(*version) => json!(format!("0{tag}")),
        Write { tag, .. } => json!(tag),
    }
}

/// What the column that only `version` knows must read as.
pub fn stored_extra(write: &Write, version: u32) -> Value {
    if write.version == version { json!(-write.tag) } else { json!(version) }
}
