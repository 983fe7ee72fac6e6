//! Makes a push apply once, and only to the database that its file has pushed to before.
//!
//! Beside each client's cursor, the table of cursors has a row with its [`Trail`], which no copy gets.
//! That row's `pull_gen` says whether the client has asked for its cursor since its last batch.

use crate::trail::{Batch, Trail, overtaken};
use std::iter::repeat_n;
use tidewater_catalog::{Router, Sql, json};
use tidewater_model::schema::{CREATE_SYNC_CURSORS, SYNC_CURSORS};
use tidewater_model::sql::{
    Command, Condition, Output, Rows, SqlError, SqlRequest, Statement, Step,
};
use tidewater_model::{Code, DbId, Result, Value, ValueRef};

const READ_CURSOR: &str =
    "SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?";
/// A trail's key is this and its client's id.
pub(crate) const TRAIL_PREFIX: &str = "tidewater/";
/// The catalog remembers this many of a database's files, the newest.
const MOST_FILES: u32 = 10_000;
/// The steps of a push before its changes.
const OPENING: usize = 2;

type Results = [Result<Output, SqlError>];

/// The request with which a client begins each push.
pub struct CursorRead;

impl CursorRead {
    /// Leaves any other request as it is.
    pub fn rewrite(request: &mut SqlRequest) -> Option<Self> {
        let [Command::Batch(steps)] = &mut request.commands[..] else { return None };
        let [Step { statement, .. }] = &steps[..] else { return None };
        let client = (statement.sql == READ_CURSOR).then(|| statement.args.clone())?;
        // A database that is past its cap still takes an insert into this table.
        let note = format!(
            "INSERT INTO {SYNC_CURSORS} SELECT * FROM {SYNC_CURSORS}
             WHERE client_id = '{TRAIL_PREFIX}' || ? AND pull_gen = 0
             ON CONFLICT DO UPDATE SET pull_gen = 1"
        );
        // With no row, even a file of an earlier generation sends its changes, and hears why they fail.
        let read = format!(
            "SELECT * FROM (
               SELECT c.pull_gen, coalesce(t.change_id->>'$.marks[0].change', c.change_id) AS change_id
               FROM {SYNC_CURSORS} c LEFT JOIN {SYNC_CURSORS} t
                 ON t.client_id = '{TRAIL_PREFIX}' || c.client_id AND t.pull_gen = 1
                 AND t.change_id->>'generation' = c.pull_gen
                 AND t.change_id->>'$.marks[#-1].change' = c.change_id
               WHERE c.client_id = ?
             ) WHERE change_id > 0"
        );
        let is_open = Condition::Not(Condition::IsAutocommit.into());
        *steps = vec![
            step(None, "BEGIN IMMEDIATE", Vec::new()),
            // It must wait behind a push that the client has given up on, and a batch waits for the
            // lock only at its first write. This one needs no table, and changes nothing.
            step(Some(Condition::Ok(0)), "PRAGMA incremental_vacuum", Vec::new()),
            step(Some(Condition::Ok(0)), note, client.clone()),
            step(Some(Condition::Ok(0)), read, client),
            step(Some(Condition::And(vec![Condition::Ok(0), is_open])), "COMMIT", Vec::new()),
        ];
        Some(Self)
    }

    pub fn restore(self, results: &mut Results) {
        let [Ok(Output::Batch(ran))] = results else { return };
        let [begin, .., read, commit] = &ran[..] else { return };
        let failure = [begin, commit].into_iter().find(|it| matches!(it, Some(Err(_))));
        *ran = vec![failure.unwrap_or(read).clone()];
    }
}

/// The cursor that a push would leave.
pub struct Cursor {
    client: String,
    generation: i64,
    change: i64,
}

/// What a database has of one client.
#[derive(Default)]
pub struct Stored {
    cursor: Option<(i64, i64)>,
    /// The two values in the trail's row.
    trail: Option<[Value; 2]>,
}

/// Leads from the reply to a trimmed push back to the client's.
pub struct Trimmed {
    removed: usize,
    added: usize,
    is_in_doubt: bool,
}

impl Cursor {
    pub fn of(request: &SqlRequest) -> Option<Self> {
        let [Command::Batch(steps)] = &request.commands[..] else { return None };
        let [begin, create, _, .., moving, commit] = &steps[..] else { return None };
        let frame = [begin, create, commit].map(|step| step.statement.sql.as_str());
        let table = moving.statement.sql.strip_prefix("INSERT INTO ")?;
        let is_push = frame == ["BEGIN IMMEDIATE", CREATE_SYNC_CURSORS, "COMMIT"]
            && table.starts_with(SYNC_CURSORS);
        match moving.statement.args[..] {
            [Value::Text(ref client), Value::Integer(generation), Value::Integer(change)]
                if is_push =>
            {
                Some(Self { client: String::from_utf8_lossy(client).into(), generation, change })
            }
            _ => None,
        }
    }

    fn trail_key(&self) -> Value {
        format!("{TRAIL_PREFIX}{}", self.client).as_str().into()
    }

    /// Its result is for [`Stored::read`].
    pub fn look_up(&self) -> SqlRequest {
        let sql = format!(
            "SELECT client_id = ?1, pull_gen, change_id FROM {SYNC_CURSORS} WHERE client_id IN (?1, ?2)"
        );
        SqlRequest::internal(Statement::new(
            sql,
            vec![self.client.as_str().into(), self.trail_key()],
        ))
    }

    /// Ties the file to the first database that it pushes to. The catalog keeps that, as it must
    /// outlast the database.
    pub async fn claim(&self, router: &Router, db: DbId) -> Result<()> {
        let claim = Sql::new(
            "INSERT INTO sync_files (file, db) VALUES (?, ?)
             ON CONFLICT DO UPDATE SET db = db RETURNING db",
        );
        let trim = Sql::new(
            "DELETE FROM sync_files WHERE id IN
               (SELECT id FROM sync_files WHERE db = ? ORDER BY id DESC LIMIT -1 OFFSET ?)",
        );
        let claim = claim.bind(crate::digest(self.client.as_bytes()).cast_signed()).bind(db);
        let written = router.catalog().write([claim, trim.bind(db).bind(MOST_FILES)]).await;
        let [mut owner, _] = written.map_err(|error| Code::Unavailable.error(error.message))?;
        if owner[0].get::<DbId>() == db { Ok(()) } else { Err(crate::of_another_database()) }
    }

    /// Takes out of the push what has been applied, and has it store its trail.
    pub fn trim(&self, request: &mut SqlRequest, db: DbId, stored: Stored) -> Result<Trimmed> {
        let [Command::Batch(steps)] = &mut request.commands[..] else {
            unreachable!("the cursor is from this request")
        };
        let before = stored.trail(db)?;
        let (mut trail, changes) = (before.clone(), &steps[OPENING..steps.len() - 2]);
        let batch = Batch { generation: self.generation, end: self.change, changes };
        let applied = trail.take(batch, !matches!(stored.trail, Some([Value::Integer(0), _])))?;
        // The cursor moves only with a change.
        let removed = applied.filter(|it| *it < changes.len()).unwrap_or(changes.len() + 1);
        let storing = if trail == before { Vec::new() } else { self.store(&trail, stored).into() };
        let added = storing.len();
        steps.splice(OPENING..OPENING + removed, storing);
        Ok(Trimmed { removed, added, is_in_doubt: applied.is_none() })
    }

    /// The second step breaks a constraint if the row has changed since it was read.
    fn store(&self, trail: &Trail, stored: Stored) -> [Step; 2] {
        let [was_asked, old] = stored.trail.unwrap_or_default();
        let delete = format!(
            "DELETE FROM {SYNC_CURSORS} WHERE client_id = ? AND pull_gen IS ? AND change_id IS ?"
        );
        let insert = format!("INSERT INTO {SYNC_CURSORS} VALUES (?, 0, ?)");
        [
            step(None, delete, vec![self.trail_key(), was_asked, old]),
            step(None, insert, vec![self.trail_key(), json(trail).as_str().into()]),
        ]
    }
}

impl Stored {
    pub fn read(result: Result<Output, SqlError>) -> Result<Self> {
        let mut stored = Self::default();
        let rows = match result {
            Ok(Output::Execute(rows)) => rows.to_vecs(),
            Err(error) if !error.message.contains("no such table") => return Err(error.into()),
            _ => Vec::new(),
        };
        for row in rows {
            match &row[..] {
                [Value::Integer(0), was_asked, trail] => {
                    stored.trail = Some([was_asked.clone(), trail.clone()]);
                }
                [_, Value::Integer(generation), Value::Integer(change)] => {
                    stored.cursor = Some((*generation, *change));
                }
                _ => {}
            }
        }
        Ok(stored)
    }

    pub fn is_of_a_new_file(&self) -> bool {
        self.trail.is_none()
    }

    fn trail(&self, db: DbId) -> Result<Trail> {
        let cursor = self.cursor.unwrap_or_default();
        let found = match &self.trail {
            Some([_, Value::Text(json)]) => serde_json::from_slice::<Trail>(json).ok(),
            _ => None,
        };
        match found {
            // It came with the rows of a fork or an import.
            Some(trail) if trail.db != db => Err(crate::of_another_database()),
            Some(trail) if trail.agrees_with(cursor) => Ok(trail),
            _ => Ok(Trail::new(db, cursor)),
        }
    }
}

impl Trimmed {
    pub fn restore(self, results: &mut Results) -> Result<()> {
        if self.is_in_doubt {
            return Err(overtaken());
        }
        let [Ok(Output::Batch(ran))] = results else { return Ok(()) };
        let added = OPENING..OPENING + self.added;
        match ran.get(added.clone()) {
            Some([_, Some(Err(error))]) if error.code.starts_with("SQLITE_CONSTRAINT") => {
                return Err(overtaken());
            }
            Some(_) => drop(ran.splice(added, repeat_n(Some(Ok(Rows::default())), self.removed))),
            None => {}
        }
        Ok(())
    }
}

/// `key` is the row's first value.
pub(crate) fn is_trail(table: &str, key: Option<ValueRef<'_>>) -> bool {
    table == SYNC_CURSORS
        && matches!(key, Some(ValueRef::Text(key)) if key.starts_with(TRAIL_PREFIX.as_bytes()))
}

fn step(condition: Option<Condition>, sql: impl Into<String>, args: Vec<Value>) -> Step {
    Step { condition, statement: Statement::new(sql, args) }
}
