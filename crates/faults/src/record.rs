//! The record of a run: every request and its reply, and every fault, as lines of JSON.
//!
//! It is all that the checks see, so a record can be checked again, anywhere.

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, LineWriter, Write as _};
use std::path::Path;
use std::time::Instant;
use tidewater_dev::Failure;

const FORMAT: &str = "tidewater-faults 1";

/// Microseconds since 1970, by the recorder's clock.
pub type Micros = i64;
pub const SECOND: Micros = 1_000_000;

/// The first line.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub app: String,
    pub databases: Vec<String>,
    /// The cluster keeps history for at least this long.
    pub retention: Micros,
    /// How far the nodes' clocks may be from the recorder's.
    pub skew: Micros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub sent: Micros,
    pub received: Micros,
    pub node: String,
    pub call: Call,
    pub outcome: Outcome,
}

impl Event {
    /// Forks belong to the app, so answers across databases have their rows. The history that those
    /// answers are held against doesn't.
    pub fn leave_out_forks(&mut self) {
        if let Ok(Answer::Rows(table)) = &mut self.outcome {
            let mut rows = std::mem::take(&mut table.rows);
            let is_fork = |db: &str| db.contains(FORK_INFIX);
            rows.retain(|row| !table.cell(row, "_db").as_str().is_some_and(is_fork));
            table.rows = rows;
        }
    }
}

pub type Outcome = Result<Answer, Failure>;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    /// One attempt. A write with an idempotency key may have many.
    Write(Write),
    /// Reads the tip at the home.
    Read {
        db: String,
    },
    Look(Look),
    /// The changes after one snapshot, up to another. Those up to the newest follow one another.
    Feed {
        after: u64,
        to: Option<u64>,
    },
    Listen(Listen),
    LakeStatus,
    Publish {
        version: u32,
    },
    /// A move, an evacuation or the like, which must change no answer.
    Manage {
        path: String,
    },
    /// A step in the life of a database that has no app, and soon gives its name to another.
    Name {
        db: String,
        step: NameStep,
    },
    /// Concerns the database whose upgrades rewrite all its rows.
    Bulk(BulkStep),
    Fork {
        fork: Fork,
        step: ForkStep,
    },
    Token(TokenStep),
    /// Concerns an app of its own, whose releases are staged.
    Rollout {
        app: String,
        step: RolloutStep,
    },
    Note(Note),
}

/// One connection to a database's changes, or with no `db` to the app's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listen {
    pub db: Option<String>,
    pub after: Option<String>,
    pub version: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heard {
    pub transactions: Vec<Transaction>,
    /// Where the listener would resume.
    pub cursor: Option<String>,
}

/// Only the app's stream names a database and a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub db: Option<String>,
    pub snapshot: Option<u64>,
    pub lsn: i64,
    /// The one whose columns it has, unless the listener named one.
    pub version: u32,
    /// Its changes to that table.
    pub entries: Vec<Value>,
}

/// A token goes by a number, so that the record holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenStep {
    /// With no `db`, it is the app's token. With no `maker`, an admin makes it.
    Make {
        token: i64,
        db: Option<String>,
        maker: Option<i64>,
    },
    Revoke(Revoked),
    Use {
        token: i64,
        how: TokenUse,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Revoked {
    Database(String),
    Token(i64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenUse {
    Home,
    Past,
    /// On a WebSocket that was opened before the revocation.
    OpenSocket,
}

/// A short-lived copy of one of the run's databases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fork {
    pub name: String,
    pub source: String,
    pub at: Moment,
    #[serde(default)]
    pub import: Option<Import>,
}

impl Fork {
    pub fn is_padded(&self) -> bool {
        self.import.is_some_and(|import| !import.into_app)
    }
}

/// The copy is made from an export, which had this tip and version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Import {
    pub tip: i64,
    pub version: u32,
    /// If not, the file was padded, so that it takes several batches.
    pub into_app: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ForkStep {
    Make,
    /// A read while it is being made.
    Peek,
    Read,
    /// An analyst's read of its entries, as they are once this time has come.
    Query(Micros),
    Spoil,
    /// Spoils it further, unless it has been restored.
    Scribble {
        deletes: bool,
    },
    /// To a time before it was spoilt.
    Restore(Micros),
    Delete,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BulkStep {
    Publish(u32),
    /// Counts a hit in this row.
    Write(i64),
    /// At the home, in this version.
    Read(u32),
    Past(Micros),
    /// As an analyst.
    Query(Micros),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NameStep {
    Create,
    /// Makes its one table, which holds this tag.
    Fill(i64),
    Read,
    Move,
    Delete,
}

/// Databases go by their numbers in the app.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutStep {
    Found,
    Create(u32),
    /// Publishes this version for database 0.
    Stage(u32),
    /// Adds database 1 to this version's stage.
    Widen(u32),
    Pause,
    Release(u32),
    Withdraw,
    Move(u32),
    /// Reads which migrations a database has run.
    Read(u32),
    /// Reads which columns analysts get.
    Query,
    Delete(u32),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub db: String,
    /// Unique in the run.
    pub tag: i64,
    pub version: u32,
    pub shape: Shape,
    pub keyed: bool,
    /// A reply on a WebSocket names no LSN.
    #[serde(default)]
    pub over_socket: bool,
    /// Its value has a type that a locked app refuses.
    pub misfit: bool,
    pub ballast_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    Statement,
    Batch,
    Interactive,
    /// A batch whose last statement fails.
    FailingBatch,
    /// An interactive transaction that the client rolls back.
    Abandoned,
}

/// Reads every live row of one database, or with no `db` of all of them through the lake.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Look {
    pub db: Option<String>,
    pub at: Moment,
    pub version: Option<u32>,
    #[serde(default)]
    pub via: Via,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    /// Hrana, or the query API.
    #[default]
    Sql,
    Export,
    Postgres,
    /// The present is the catalog's snapshot, and a snapshot is a table that was loaded earlier.
    Iceberg,
    /// A file that earlier pulls have built, after one more.
    Sync,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Moment {
    /// At the home, or in the lake's newest snapshot.
    Now,
    Snapshot(u64),
    Time(Micros),
}

impl Moment {
    /// As a request names it. The present goes without saying.
    pub fn to_json(self) -> Option<Value> {
        match self {
            Self::Now => None,
            Self::Snapshot(snapshot) => Some(snapshot.into()),
            Self::Time(time) => Some(show_time(time).into()),
        }
    }
}

/// What happened to the cluster, as opposed to what it said.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    Fault {
        kind: String,
        target: String,
    },
    /// Every fault is mended and every node is back, until the next fault.
    Healthy,
    /// The store was out of reach, and nothing else was wrong, from `sent` to `received`.
    Outage,
    /// A node ended by itself or didn't come back, or the cluster didn't recover.
    Trouble(String),
    Resources(Resources),
    /// Whether the cluster has its build's newest version from now on. It has, unless this says otherwise.
    Finalized(bool),
    /// The bulk has this many rows, from now on.
    BulkFilled(i64),
    /// How many databases were erased without a trace, or how that promise broke.
    Erased(Result<usize, String>),
    /// The regions of each.
    Jurisdictions(Vec<BTreeSet<String>>),
    /// A jurisdiction kept a fork from a region. Its source had this home just afterwards.
    ForkRefused {
        fork: String,
        home: String,
        to: String,
    },
    /// How often the edges outside a jurisdiction were searched in vain, or how that promise broke.
    Resided(Result<usize, String>),
    /// The lake has had time to take every write, and has been read to its end.
    End,
}

/// Each is the sum over all nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Resources {
    pub edge_memory_bytes: u64,
    pub lake_memory_bytes: u64,
    pub open_files: u64,
    pub edge_disk_bytes: u64,
    pub store_objects: u64,
    pub store_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Done,
    /// The write became entry `n`, after the one tagged `prev`.
    Appended {
        n: i64,
        prev: i64,
        lsn: Option<i64>,
    },
    Tip {
        n: i64,
        tag: i64,
    },
    Rows(Table),
    /// A read under a reused name, and the LSN that its reply named.
    RowsAt(Table, Option<i64>),
    Heard(Heard),
    Lake {
        snapshot: u64,
        oldest_snapshot: u64,
        files: u64,
    },
    /// A release that named groups which don't have it yet.
    GroupsBehind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub snapshot: Option<u64>,
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
}

impl Table {
    /// NULL if there is no such column.
    pub fn cell<'a>(&self, row: &'a [Value], column: &str) -> &'a Value {
        let index = self.columns.iter().position(|name| name == column);
        index.and_then(|index| row.get(index)).unwrap_or(&Value::Null)
    }

    /// How many entries the database has had, if the rows are those of one.
    pub fn tip(&self) -> i64 {
        self.rows.first().and_then(|row| self.cell(row, "tip_n").as_i64()).unwrap_or(0)
    }

    /// Zero if the columns are those of no version.
    pub fn version(&self) -> u32 {
        let numbered = self.columns.iter().filter_map(|column| {
            column.strip_prefix("value_").or(column.strip_prefix("extra_"))?.parse().ok()
        });
        match numbered.collect::<Vec<u32>>()[..] {
            [value, extra] if value == extra => value,
            [value] if self.columns.contains(&format!("value_{value}")) => value,
            _ => 0,
        }
    }

    /// The commit time of a row from the lake.
    pub fn time(&self, row: &[Value]) -> Option<Micros> {
        let time: jiff::Timestamp = self.cell(row, "_time").as_str()?.parse().ok()?;
        Some(time.as_microsecond())
    }
}

pub struct Recorder {
    file: Mutex<LineWriter<File>>,
    started: (Instant, Micros),
}

impl Recorder {
    pub fn create(path: &Path, header: &Header) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("can't write {}", path.display()))?;
        let mut file = LineWriter::new(file);
        writeln!(file, "{}", serde_json::to_string(&(FORMAT, header))?)?;
        let started = (Instant::now(), jiff::Timestamp::now().as_microsecond());
        Ok(Self { file: Mutex::new(file), started })
    }

    /// Never goes back, whatever the system's clock does.
    pub fn now(&self) -> Micros {
        self.started.1 + self.started.0.elapsed().as_micros() as Micros
    }

    pub fn record(&self, node: &str, call: Call, send: impl FnOnce() -> Outcome) -> Outcome {
        let sent = self.now();
        let outcome = send();
        let event = Event { sent, received: self.now(), node: node.into(), call, outcome };
        let line = serde_json::to_string(&event).expect("an event is plain data") + "\n";
        self.file.lock().write_all(line.as_bytes()).expect("the record's disk has room");
        event.outcome
    }

    pub fn note(&self, note: Note) {
        if let Note::Trouble(text) = &note {
            eprintln!("{} {text}", show_time(self.now()));
        }
        let _ = self.record("", Call::Note(note), || Ok(Answer::Done));
    }
}

/// Events come with their line numbers, and in the order in which they ended, give or take.
pub fn read(path: &Path) -> Result<(Header, impl Iterator<Item = Result<(usize, Event)>>)> {
    let file = File::open(path).with_context(|| format!("can't read {}", path.display()))?;
    let mut lines = BufReader::new(file).lines();
    let first = lines.next().context("the record is empty")??;
    let (format, header): (String, Value) =
        serde_json::from_str(&first).context("this is not the record of a fault run")?;
    ensure!(format == FORMAT, "the record's format is {format:?}, and this reads {FORMAT:?}");
    let events = lines.zip(2..).map(|(text, line)| {
        Ok((line, serde_json::from_str(&text?).with_context(|| format!("line {line}"))?))
    });
    Ok((serde_json::from_value(header)?, events))
}

/// As replies spell a blob.
pub fn blob(bytes: &[u8]) -> Value {
    json!({"base64": BASE64_STANDARD.encode(bytes)})
}

/// For a client that has no HTTP status to go by.
pub fn failure(code: &str, message: impl std::fmt::Display) -> Failure {
    Failure { status: 0, code: code.into(), message: message.to_string() }
}

pub fn show_time(time: Micros) -> String {
    jiff::Timestamp::from_microsecond(time).map_or_else(|_| time.to_string(), |it| it.to_string())
}

/// What a fork's name has, and no other.
pub const FORK_INFIX: &str = "-fork-";
