//! Makes a push apply once, and only to the database that its file has pushed to before.
//!
//! Beside each client's cursor, the table of cursors has a row with its [`Trail`], which no copy gets.
//! That row's key also says whether the client has asked for its cursor since its last batch, so
//! that asking changes no generation or change in the table.

use crate::Pusher;
use crate::aside::Aside;
use crate::notes::{Origin, Placed, refused};
use crate::retired::Names;
use crate::trail::{Batch, Trail, overtaken};
use serde::de::DeserializeOwned;
use std::iter::repeat_n;
use tidewater_catalog::{Router, Sql, json};
use tidewater_model::schema::SYNC_CURSORS;
use tidewater_model::sql::{
    Command, Condition, Output, Rows, SqlError, SqlRequest, Statement, Step,
};
use tidewater_model::{Code, DbId, Error, Result, Value, ValueRef, Version};

const READ_CURSOR: &str =
    "SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?";
/// A trail's key is this and its client's id.
pub(crate) const TRAIL_PREFIX: &str = "tidewater/";
/// It stands between the two once the client has asked.
const ASKED: &str = "asked/";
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
        let note = format!(
            "UPDATE OR REPLACE {SYNC_CURSORS} SET client_id = '{TRAIL_PREFIX}{ASKED}' || ?1
             WHERE client_id = '{TRAIL_PREFIX}' || ?1"
        );
        // With no row, even a file of an earlier generation sends its changes, and hears why they fail.
        let read = format!(
            "SELECT * FROM (
               SELECT c.pull_gen, coalesce(t.change_id->>'$.marks[0].change', c.change_id) AS change_id
               FROM {SYNC_CURSORS} c LEFT JOIN {SYNC_CURSORS} t
                 ON t.client_id = '{TRAIL_PREFIX}{ASKED}' || c.client_id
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
    /// A step with it comes before the changes.
    origin: Option<Origin>,
}

/// What a database has of one client.
#[derive(Default)]
pub struct Stored {
    cursor: Option<(i64, i64)>,
    /// The trail's key and its text.
    trail: Option<[Value; 2]>,
    /// The text of the batches that it has put aside and that the push needs, the latest first.
    aside: Vec<Value>,
}

/// Leads from the reply to a trimmed push back to the client's.
#[derive(Default)]
pub struct Trimmed {
    removed: usize,
    added: usize,
    /// Why nothing but the trail was stored, if the client must push again.
    refusal: Option<Error>,
    pub file: Pusher,
}

impl Cursor {
    pub fn of(request: &SqlRequest) -> Option<Self> {
        let [Command::Batch(steps)] = &request.commands[..] else { return None };
        let [_, _, first, .., moving, _] = &steps[..] else { return None };
        let table = moving.statement.sql.strip_prefix("INSERT INTO ")?;
        let is_push = crate::push::is_push(steps) && table.starts_with(SYNC_CURSORS);
        match moving.statement.args[..] {
            [Value::Text(ref client), Value::Integer(generation), Value::Integer(change)]
                if is_push =>
            {
                let (client, origin) =
                    (String::from_utf8_lossy(client).into(), Origin::of(&first.statement));
                Some(Self { client, generation, change, origin })
            }
            _ => None,
        }
    }

    fn changes<'a>(&self, request: &'a SqlRequest) -> &'a [Step] {
        let [Command::Batch(steps)] = &request.commands[..] else { return &[] };
        &steps[OPENING + usize::from(self.origin.is_some())..steps.len() - 2]
    }

    /// Puts `added` in place of the origin and of `skipped` steps after it.
    fn splice(&self, request: &mut SqlRequest, skipped: usize, added: Vec<Step>) -> Trimmed {
        let [Command::Batch(steps)] = &mut request.commands[..] else {
            unreachable!("the cursor is from this request")
        };
        let removed = usize::from(self.origin.is_some()) + skipped;
        let trimmed = Trimmed { removed, added: added.len(), ..Trimmed::default() };
        steps.splice(OPENING..OPENING + removed, added);
        trimmed
    }

    /// Makes a batch that has only its origin into one that moves no cursor. Further batches may follow, so
    /// the trail of a `writable` database keeps an origin that it wants, that first tells the file's
    /// version, or that is not of this database and the `url`'s version.
    pub fn trim_if_idle(
        &self,
        request: &mut SqlRequest,
        (writable, stored): (Option<DbId>, &Stored),
        url: Option<Version>,
    ) -> Option<Trimmed> {
        self.changes(request).is_empty().then(|| {
            let storing = writable.and_then(|db| self.keep_origin(db, stored, url));
            self.splice(request, 1, storing.map(Vec::from).unwrap_or_default())
        })
    }

    fn keep_origin(&self, db: DbId, stored: &Stored, url: Option<Version>) -> Option<[Step; 2]> {
        let (origin, mut trail) = (self.origin.as_ref()?, stored.trail(db));
        let known = trail.file.version().or(trail.file.former_version);
        // Before any pull, an origin comes alone only if nothing follows.
        let is_news = origin.db != db || known.is_none() && origin.version.is_some();
        let matters = trail.wants_origin
            || is_news && self.generation > 0
            || url.is_some() && origin.version != url;
        let is_new = trail.lone_origin.as_ref().is_none_or(|it| it.0 < self.generation);
        (matters && is_new).then(|| {
            // Only a batch that has claimed its file may tie it to this database.
            trail.db = stored.parsed_trail().map_or(db, |it| it.db);
            trail.lone_origin = Some((self.generation, origin.clone()));
            trail.file.former_version = known.or(origin.version);
            self.store(&trail, stored, if self.is_first(stored) { ASKED } else { "" })
        })
    }

    /// Whether the client has asked for its cursor since its last batch of changes.
    fn is_first(&self, stored: &Stored) -> bool {
        stored.trail.as_ref().is_none_or(|[key, _]| *key != self.trail_key(""))
    }

    /// If the push may repeat batches that were put aside, the request for [`Stored::read_aside`].
    pub fn look_back(&self, push: &SqlRequest, db: DbId, stored: &Stored) -> Option<SqlRequest> {
        let trail = Some(stored.trail(db)).filter(|it| it.generation < self.generation)?;
        let after = trail.applied.wanted_after(trail.generation, self.changes(push))?;
        Some(Aside::new(&self.client, trail.generation).read(after))
    }

    fn trail_key(&self, mark: &str) -> Value {
        format!("{TRAIL_PREFIX}{mark}{}", self.client).as_str().into()
    }

    /// Its result is for [`Stored::read`].
    pub fn look_up(&self) -> SqlRequest {
        let sql = format!(
            "SELECT client_id = ?1, iif(client_id = ?1, pull_gen, client_id), change_id
             FROM {SYNC_CURSORS} WHERE client_id IN (?1, ?2, ?3)"
        );
        SqlRequest::single(Statement::new(
            sql,
            vec![self.client.as_str().into(), self.trail_key(""), self.trail_key(ASKED)],
        ))
    }

    /// Ties the file to the first database that it pushes to, which must be its own or a fork of that.
    /// The catalog keeps the tie, as it must outlast the database.
    /// A fork or an import that has the file's cursor takes its pushes too.
    pub async fn claim(&self, router: &Router, db: DbId, stored: &Stored) -> Result<()> {
        let trail = stored.parsed_trail();
        let is_tied = trail.as_ref().is_some_and(|it| it.db == db && it.file.is_finalized);
        if is_tied || crate::may_roll_back(router) {
            return Ok(());
        }
        let lone = trail.as_ref().and_then(|it| it.lone_origin_of(self.generation));
        let origin = self.origin.as_ref().or(lone);
        if let Some(origin) = origin.filter(|it| it.db != db && stored.cursor.is_none()) {
            let is_fork = Sql::new(
                "WITH RECURSIVE made(id) AS (SELECT ? UNION SELECT copy FROM forks, made WHERE source = id)
                 SELECT 1 FROM made WHERE id = ?",
            );
            if router.catalog().read(is_fork.bind(origin.db).bind(db), |_| ()).await?.is_empty() {
                return Err(crate::of_another_database());
            }
        }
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
        match written.map(|[mut owner, _]| owner[0].get::<DbId>()) {
            _ if stored.cursor.is_some() => Ok(()),
            Ok(owner) if owner == db => Ok(()),
            Ok(_) => Err(crate::of_another_database()),
            // The table comes with cluster version 3.
            Err(error) if error.message.contains("no such table") => Ok(()),
            Err(error) => Err(Code::Unavailable.error(error.message)),
        }
    }

    /// A client sends its origin only if it is told no cursor. So the version of its pages may be unknown,
    /// which matters if the push has a name that means another table or column under the `url`'s.
    pub async fn needs_origin(
        &self,
        router: &Router,
        request: &SqlRequest,
        (db, stored): (DbId, &Stored),
        (database, url): (&str, Option<Version>),
    ) -> Result<bool> {
        let trail = self.origin.is_none().then(|| stored.trail(db));
        let trail = trail.filter(|it| it.lone_origin_of(self.generation).is_none());
        let unknown = trail.filter(|it| !it.has_asked_for_origin()).and_then(|it| {
            let has_pulled = it.generation < self.generation;
            let file = if has_pulled { it.file.after_pull() } else { it.file };
            file.former_version.filter(|former| file.origin.is_none() && Some(*former) != url)
        });
        let Some(former) = unknown else { return Ok(false) };
        Names::of(self.changes(request)).are_reused_since(router, database, former, url).await
    }

    /// Has the push change nothing but the trail, so that the client's next try begins with its origin.
    pub fn ask_for_origin(&self, request: &mut SqlRequest, db: DbId, stored: Stored) -> Trimmed {
        let mut trail = stored.trail(db);
        trail.ask_for_origin();
        let (all, storing) = (self.changes(request).len() + 1, self.store(&trail, &stored, ""));
        let refusal = Some(refused("this file has yet to say its schema version: push again"));
        Trimmed { refusal, ..self.splice(request, all, storing.into()) }
    }

    /// Takes out of the push what has been applied, and has it store its trail.
    pub fn trim(
        &self,
        request: &mut SqlRequest,
        db: DbId,
        stored: Stored,
        may_roll_back: bool,
    ) -> Result<Trimmed> {
        let before = stored.trail(db);
        let (mut trail, changes) = (before.clone(), self.changes(request));
        stored.aside.iter().filter_map(parsed).for_each(|it| trail.applied.take_back(it));
        let (is_first, lone) = (self.is_first(&stored), before.lone_origin_of(self.generation));
        let batch = Batch {
            generation: self.generation,
            end: self.change,
            changes,
            has_origin: self.origin.is_some() || is_first && lone.is_some(),
        };
        let applied = trail.take(batch, is_first)?;
        if may_roll_back {
            // The next push may reach a node of 0.4.0, which applies all that it is sent.
            trail.ask_for_none_again();
        }
        let moves_cursor = !trail.agrees_with(stored.cursor.unwrap_or_default());
        let removed = applied.filter(|_| moves_cursor).unwrap_or(changes.len() + 1);
        trail.file.learn(self.origin.as_ref().or(lone), changes);
        trail.lone_origin = lone.map(|it| (self.generation, it.clone()));
        trail.wants_origin &= trail.file.origin.is_none();
        trail.file.is_finalized = !may_roll_back;
        let (repeated, fresh) = changes.split_at(removed.min(changes.len()));
        trail.file.learn_drops(repeated);
        let mut file = trail.file.clone();
        file.placed =
            (!may_roll_back).then(|| Placed::new(&self.client, self.generation, self.change));
        trail.file.learn_drops(fresh);
        trail.file.departures.add(fresh);
        let mut storing = Vec::new();
        if trail != before {
            let (aside, batches) =
                (Aside::new(&self.client, trail.generation), trail.applied.put_aside());
            storing.extend(self.store(&trail, &stored, ""));
            storing.extend((trail.generation > before.generation).then(|| aside.forget_earlier()));
            storing.extend(batches.into_iter().flat_map(|(end, it)| aside.add(end, &it)));
        }
        Ok(Trimmed {
            refusal: applied.is_none().then(overtaken),
            file,
            ..self.splice(request, removed, storing)
        })
    }

    /// The second step breaks a constraint if the row has changed since it was read.
    fn store(&self, trail: &Trail, stored: &Stored, mark: &str) -> [Step; 2] {
        let [key, old] = stored.trail.clone().unwrap_or_default();
        let delete = format!("DELETE FROM {SYNC_CURSORS} WHERE client_id = ? AND change_id IS ?");
        let insert = format!("INSERT INTO {SYNC_CURSORS} VALUES (?, 0, ?)");
        [
            step(None, delete, vec![key, old]),
            step(None, insert, vec![self.trail_key(mark), json(trail).as_str().into()]),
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
                [Value::Integer(0), key, trail] => {
                    stored.trail = Some([key.clone(), trail.clone()]);
                }
                [_, Value::Integer(generation), Value::Integer(change)] => {
                    stored.cursor = Some((*generation, *change));
                }
                _ => {}
            }
        }
        Ok(stored)
    }

    pub fn read_aside(&mut self, result: Result<Output, SqlError>) -> Result<()> {
        if let Output::Execute(rows) = result? {
            self.aside = rows.to_vecs().concat();
        }
        Ok(())
    }

    fn parsed_trail(&self) -> Option<Trail> {
        parsed(&self.trail.as_ref()?[1])
    }

    fn trail(&self, db: DbId) -> Trail {
        let cursor = self.cursor.unwrap_or_default();
        let found = self.parsed_trail().filter(|it| it.agrees_with(cursor));
        let mut trail = found.unwrap_or_else(|| Trail::new(db, cursor));
        trail.db = db;
        trail
    }
}

impl Trimmed {
    pub fn restore(self, results: &mut Results) -> Result<()> {
        if let Some(refusal) = self.refusal {
            return Err(refusal);
        }
        let [Ok(Output::Batch(ran))] = results else { return Ok(()) };
        let added = OPENING..OPENING + self.added;
        match ran.get(added.clone()) {
            Some([_, Some(Err(error)), ..]) if error.code.starts_with("SQLITE_CONSTRAINT") => {
                return Err(overtaken());
            }
            Some(_) => drop(ran.splice(added, repeat_n(Some(Ok(Rows::default())), self.removed))),
            None => {}
        }
        Ok(())
    }
}

fn parsed<T: DeserializeOwned>(json: &Value) -> Option<T> {
    let Value::Text(json) = json else { return None };
    serde_json::from_slice(json).ok()
}

/// `key` is the row's first value.
pub(crate) fn is_trail(table: &str, key: Option<ValueRef<'_>>) -> bool {
    table == SYNC_CURSORS
        && matches!(key, Some(ValueRef::Text(key)) if key.starts_with(TRAIL_PREFIX.as_bytes()))
}

pub(crate) fn step(condition: Option<Condition>, sql: impl Into<String>, args: Vec<Value>) -> Step {
    Step { condition, statement: Statement::new(sql, args) }
}
