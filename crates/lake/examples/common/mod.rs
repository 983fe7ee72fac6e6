//! The traffic of `tidewater bench`, as the records that edges would ship for it.
#![allow(dead_code, reason = "each benchmark uses a part")]

pub mod breakdown;
#[path = "../../tests/lake/support/mod.rs"]
pub mod support;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::time::Duration;
use tidewater_bench::fleet::{Answer, Fleet};
use tidewater_bench::rows::{COLUMNS, Cell, Place, TABLES};
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::record::{Cause, Event, Record};
use tidewater_model::schema::{AppVersion, Column, Schema, Table};
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::versions::StoredVersion;
use tidewater_model::*;

pub const APP: AppId = AppId(1);
pub const GROUP: GroupId = GroupId(2);
const FIRST_DB: u64 = 2;

pub struct Traffic {
    pub fleet: Fleet,
    pub random: SmallRng,
    lsns: Vec<u64>,
    pub changes: u64,
}

pub fn db_id(number: u32) -> DbId {
    DbId(FIRST_DB + u64::from(number))
}

impl Traffic {
    pub fn new(databases: u32, mean_rows: u32) -> Self {
        let (fleet, random) = (Fleet::new(1, databases, mean_rows), SmallRng::seed_from_u64(1));
        Self { fleet, random, lsns: vec![0; databases as usize], changes: 0 }
    }

    fn record(&mut self, db: u32, time: Timestamp, event: Event, changes: Vec<u8>) -> Record {
        self.lsns[db as usize] += 1;
        let (lsn, changes) = (Lsn(self.lsns[db as usize]), Changes(changes.into()));
        let (app, version, writer) = (Some(APP), Version(1), Version(1));
        Record {
            db: db_id(db),
            epoch: Epoch(1),
            lsn,
            time,
            app,
            version,
            writer,
            event,
            follows: Timestamp(0),
            own_schema: None,
            cause: Some(Cause::Write),
            changes,
        }
    }

    /// Creates a database with its first rows.
    pub fn create(&mut self, db: u32, time: Timestamp) -> Record {
        let mut bytes = Vec::new();
        for table in 0..TABLES.len() {
            for (id, cells) in (0..).zip(self.fleet.preloaded_rows(db, table)) {
                encode(table, Op::Insert, id, &cells, &mut bytes);
                self.changes += 1;
            }
        }
        let event =
            Event::Create { name: format!("workspace-{db}"), group: GROUP, region: "west".into() };
        self.record(db, time, event, bytes)
    }

    pub fn write(&mut self, time: Timestamp) -> Record {
        let request = self.fleet.next(&mut self.random, true);
        self.fleet.settle(&request, &Ok(Answer { rows: Vec::new(), affected: 1 }));
        self.change(&[(request.place, request.revisions[0])], time)
    }

    /// Takes some rows of one database to these revisions. Tables past the benchmark's have its rows too.
    pub fn change(&mut self, changes: &[(Place, u32)], time: Timestamp) -> Record {
        let row = |&(place, revision): &(Place, u32)| {
            let (table, round) = (place.table % TABLES.len(), (place.table / TABLES.len()) as u32);
            let like = Place { table, db: place.db + round * self.fleet.databases(), ..place };
            self.fleet.rows.row(like, revision, 10)
        };
        let rows = Vec::from_iter(changes.iter().map(row));
        self.change_to(changes, &rows, time)
    }

    /// The same, with these rows for those revisions.
    pub fn change_to(
        &mut self,
        changes: &[(Place, u32)],
        rows: &[Vec<Cell>],
        time: Timestamp,
    ) -> Record {
        let mut bytes = Vec::new();
        for (&(place, revision), row) in changes.iter().zip(rows) {
            let op = if revision == 1 { Op::Insert } else { Op::Update };
            encode(place.table, op, place.id, row, &mut bytes);
            self.changes += 1;
        }
        self.record(changes[0].0.db, time, Event::Write, bytes)
    }
}

pub fn value_of<'a>(cell: &'a Cell) -> ValueRef<'a> {
    match cell {
        Cell::Null => ValueRef::Null,
        Cell::Integer(n) => ValueRef::Integer(*n),
        Cell::Real(x) => ValueRef::Real(*x),
        Cell::Text(text) => ValueRef::Text(text.as_bytes()),
        Cell::Blob(_) | Cell::RawText(_) => unreachable!("the benchmark has no raw bytes"),
    }
}

pub fn encode_row(cells: &[Cell]) -> Vec<u8> {
    let mut row = Vec::with_capacity(300);
    for (column, cell) in (1..).zip(cells) {
        Row::push_field(&mut row, ColumnId(column), value_of(cell));
    }
    row
}

fn encode(table: usize, op: Op, id: u32, cells: &[Cell], out: &mut Vec<u8>) {
    let row = encode_row(cells);
    Change { table: TableId(table as u32 + 1), op, key: Key::Rowid(id.into()), row: Row(&row) }
        .encode(out);
}

/// Publishes the app, and registers its group.
pub fn opening(time: Timestamp, tables: u32) -> Shipment {
    let column = |(id, name): (u32, &str)| Column {
        id: ColumnId(id),
        name: name.into(),
        declared_type: String::new(),
        added_in: Version(1),
        added_default: Value::Null,
        generated: None,
    };
    let table = |id: u32| Table {
        id: TableId(id),
        name: format!("t{id}"),
        sql: String::new(),
        columns: (1..).zip(COLUMNS.split(", ")).map(column).collect(),
        primary_key: vec![ColumnId(1)],
        without_rowid: false,
        shadow: false,
    };
    let version = AppVersion {
        app: APP,
        app_name: "bench".into(),
        version: Version(1),
        published_at: time,
        sql: String::new(),
        locked: false,
        oldest_live: Version(1),
        schema: Schema { tables: (1..=tables).map(table).collect(), objects: Vec::new() },
        plan: Default::default(),
        restated: Vec::new(),
        withdraws: false,
    };
    let (versions, groups) = (
        vec![(Arc::new(StoredVersion::alone(&version)), time)],
        vec![(GROUP, GroupNews::Register)],
    );
    Shipment { versions, groups, ..Shipment::default() }
}

/// The CPU time of this process so far.
pub fn cpu() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}

/// The median, the 99th percentile and the largest.
pub fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |share: f64| {
        times.get(((times.len() as f64 - 1.0) * share) as usize).copied().unwrap_or_default()
    };
    format!("p50 {:.1?}, p99 {:.1?}, max {:.1?}", at(0.5), at(0.99), at(1.0))
}
