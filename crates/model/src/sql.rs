//! A request to run SQL on one database, and its reply, free of any wire protocol.

use crate::record::Cause;
use crate::{Code, Error, Position, Value, ValueRef, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// All that one request commits is applied wholly or not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SqlRequest {
    pub commands: Vec<Command>,
    pub session: Session,
    /// Ends the session after the commands, rolling back a transaction that is still open.
    pub close: bool,
    /// The version that the client speaks, or `None` for the newest.
    pub version: Option<Version>,
    pub access: Access,
    pub idempotency_key: Option<String>,
    /// The cut-off that a database's token follows, so that the home can refuse a revoked one.
    pub token_issued_at: Option<crate::Timestamp>,
    /// The start of the past that the caller's token may read, if that is not all of it.
    pub token_earliest: Option<crate::Timestamp>,
    /// The app that the caller's token is for, if it is an app's.
    pub token_app: Option<crate::AppId>,
    /// How long other leaders have had it, which counts towards its time limits.
    #[serde(default)]
    pub ran_for_ms: u64,
}

/// Refuses an app's token at a database that isn't that app's.
pub fn check_app(token_app: Option<crate::AppId>, app: Option<crate::AppId>) -> crate::Result<()> {
    if token_app.is_none() || token_app == app {
        return Ok(());
    }
    Err(crate::Code::Forbidden.error(
        "this token is for an app, and this database is not one of that app's: \
         make one that covers it with `tidewater token create`",
    ))
}

/// How the idempotency key of a batch of an import or a fork begins. Its number follows, from 1.
const BATCH_KEY: &str = "tidewater load ";

pub fn batch_key(number: u64) -> String {
    format!("{BATCH_KEY}{number}")
}

/// What a batch gets that comes after its import or fork has ended.
pub fn late_batch() -> Error {
    Code::Conflict.error("the database is complete, and takes no more rows of an import or a fork")
}

impl SqlRequest {
    /// Its number, if it is a batch of an import or a fork.
    pub fn batch(&self) -> Option<u64> {
        let is_load = matches!(self.access, Access::Load | Access::Fork);
        self.idempotency_key.as_ref().filter(|_| is_load)?.strip_prefix(BATCH_KEY)?.parse().ok()
    }

    pub fn check_app(&self, app: Option<crate::AppId>) -> crate::Result<()> {
        check_app(self.token_app, app)
    }

    /// One statement in a session of its own.
    pub fn single(statement: Statement) -> Self {
        Self { commands: vec![Command::Execute(statement)], close: true, ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    ReadOnly,
    #[default]
    ReadWrite,
    /// For import and restore: rows land exactly as given. Triggers and foreign keys are off, and
    /// hidden columns and the tables behind virtual tables can be written. A lock still holds.
    Load,
    /// Like `Load`, for a copy of rows that may be older than their app's lock.
    Fork,
    /// Like `Load`, for a transaction that is too large for memory. Its first request only begins it.
    /// It can't be undone in part, so any failure ends it.
    LargeLoad,
}

impl Access {
    /// Of what it commits to a database that is not a copy being filled.
    pub fn cause(self) -> Cause {
        match self {
            Self::ReadOnly | Self::ReadWrite => Cause::Write,
            Self::Load | Self::LargeLoad => Cause::Restore,
            Self::Fork => Cause::Copy,
        }
    }
}

/// What a connection would remember. The client carries it, so an idle session costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Session {
    pub transaction: Option<TransactionId>,
    pub last_insert_rowid: i64,
    pub changes: u64,
    pub total_changes: u64,
    /// The pragmas that this session has set, such as `foreign_keys`.
    pub pragmas: Vec<(String, i64)>,
}

/// No `PRAGMA` sets this, and sessions are signed while clients carry them.
const OF_PUSH: &str = "tidewater_push";

impl Session {
    /// The session of a request by which sync applies a push. No other may move phones' marks.
    pub fn of_push() -> Self {
        Self { pragmas: vec![(OF_PUSH.into(), 1)], ..Self::default() }
    }

    pub fn is_of_push(&self) -> bool {
        self.pragmas.iter().any(|it| it.0 == OF_PUSH)
    }
}

/// An open transaction. It is random, and void once the term or epoch that it began in ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TransactionId(pub u128);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Execute(Statement),
    Batch(Vec<Step>),
    /// Statements separated by semicolons. It stops at the first that fails, and returns no rows.
    Sequence(String),
    Describe(String),
    GetAutocommit,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    pub args: Vec<Value>,
    pub named_args: Vec<(String, Value)>,
    pub want_rows: bool,
}

impl Statement {
    pub fn new(sql: impl Into<String>, args: Vec<Value>) -> Self {
        Self { sql: sql.into(), args, named_args: Vec::new(), want_rows: true }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub condition: Option<Condition>,
    pub statement: Statement,
}

/// Decides whether a step runs. Numbers are earlier steps of the same batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    Ok(u32),
    Error(u32),
    Not(Box<Condition>),
    And(Vec<Condition>),
    Or(Vec<Condition>),
    IsAutocommit,
}

impl Condition {
    /// A step that was skipped, or has not come yet, neither succeeded nor failed.
    pub fn holds(&self, earlier: &[Option<Result<Rows, SqlError>>], is_autocommit: bool) -> bool {
        let holds = |inner: &Self| inner.holds(earlier, is_autocommit);
        match self {
            Self::Ok(step) => matches!(earlier.get(*step as usize), Some(Some(Ok(_)))),
            Self::Error(step) => matches!(earlier.get(*step as usize), Some(Some(Err(_)))),
            Self::Not(inner) => !holds(inner),
            Self::And(all) => all.iter().all(holds),
            Self::Or(any) => any.iter().any(holds),
            Self::IsAutocommit => is_autocommit,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SqlReply {
    /// One for each command.
    pub results: Vec<Result<Output, SqlError>>,
    pub session: Session,
    pub position: Position,
}

impl SqlReply {
    /// The size of its rows and their columns' names.
    pub fn bytes(&self) -> usize {
        let of_output = |output: &Output| match output {
            Output::Execute(rows) => rows.bytes(),
            Output::Batch(steps) => steps.iter().flatten().flatten().map(Rows::bytes).sum(),
            _ => 0,
        };
        self.results.iter().flatten().map(of_output).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Output {
    Execute(Rows),
    /// `None` for a step whose condition was false.
    Batch(Vec<Option<Result<Rows, SqlError>>>),
    Sequence,
    Describe(Description),
    Autocommit(bool),
}

/// The rows of every statement that succeeded.
pub fn rows_in(results: &mut [Result<Output, SqlError>]) -> impl Iterator<Item = &mut Rows> {
    results.iter_mut().flatten().flat_map(|output| {
        let (only, steps) = match output {
            Output::Execute(rows) => (Some(rows), &mut [][..]),
            Output::Batch(steps) => (None, &mut steps[..]),
            _ => (None, &mut [][..]),
        };
        only.into_iter().chain(steps.iter_mut().flatten().flatten())
    })
}

/// What one statement returned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    pub columns: Columns,
    /// Encoded values, row after row.
    pub values: Bytes,
    pub affected: u64,
    pub last_insert_rowid: Option<i64>,
}

impl Rows {
    pub fn bytes(&self) -> usize {
        self.values.len() + self.columns.json().len()
    }

    pub fn values(&self) -> impl Iterator<Item = ValueRef<'_>> + Clone {
        ValueRef::decode_all(&self.values)
    }

    pub fn to_vecs(&self) -> Vec<Vec<Value>> {
        let values: Vec<_> = self.values().map(ValueRef::to_value).collect();
        values.chunks(self.columns.len().max(1)).map(<[_]>::to_vec).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultColumn {
    pub name: String,
    #[serde(rename = "decltype")]
    pub declared_type: Option<String>,
}

/// A statement's result columns. Every reply repeats them, so they are spelled out once, when the
/// statement is prepared, and pass from node to node and to the client as one piece of text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Columns {
    count: usize,
    json: Bytes,
}

impl Columns {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// An array with a `name` and a `decltype` for each.
    pub fn json(&self) -> &[u8] {
        &self.json
    }

    pub fn to_vec(&self) -> Vec<ResultColumn> {
        serde_json::from_slice(&self.json).expect("it was written from a list of columns")
    }
}

impl Default for Columns {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl FromIterator<ResultColumn> for Columns {
    fn from_iter<I: IntoIterator<Item = ResultColumn>>(columns: I) -> Self {
        let columns = Vec::from_iter(columns);
        let json = serde_json::to_vec(&columns).expect("strings are always JSON");
        Self { count: columns.len(), json: json.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub params: Vec<Option<String>>,
    pub columns: Columns,
    pub is_explain: bool,
    pub is_readonly: bool,
}

/// The failure of one statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct SqlError {
    /// libSQL's name for it, such as `SQLITE_CONSTRAINT`, or a [`Code`]'s name.
    pub code: String,
    pub message: String,
}

impl SqlError {
    pub fn is(&self, code: Code) -> bool {
        self.code == code.name()
    }
}

impl From<Error> for SqlError {
    fn from(error: Error) -> Self {
        Self { code: error.code.name().into(), message: error.message }
    }
}

impl From<SqlError> for Error {
    /// SQLite's own failures are the request's fault.
    fn from(error: SqlError) -> Self {
        let code = serde_json::from_value(error.code.into()).unwrap_or(Code::BadRequest);
        code.error(error.message)
    }
}

/// Asks a lake node to run a request on a database as it was. The reply is a `Result<SqlReply>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastRequest {
    pub name: String,
    /// Every database that has had this name, newest first. The oldest that existed is meant.
    /// With none, the lake node finds them.
    pub candidates: Vec<crate::DbId>,
    pub moment: crate::Moment,
    /// The caller may see only the states that the database has been in since this time.
    pub earliest: Option<crate::Timestamp>,
    pub request: SqlRequest,
}
