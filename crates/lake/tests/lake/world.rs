//! Edges that write at random and ship late, twice and out of turn, with all that they wrote.

use crate::support::{Clock, Node};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::record::{Cause, Event, Record};
use tidewater_model::schema::{AppVersion, Column, Schema, Table};
use tidewater_model::shipping::{GroupNews, Part, Receipt, Shipment};
use tidewater_model::versions::{Chain, StoredVersion};
use tidewater_model::*;

pub const APP: AppId = AppId(7);
pub const GROUPS: [GroupId; 3] = [GroupId(2), GroupId(3), GroupId(4)];
/// The app's tables. The second is WITHOUT ROWID, and the third is dropped in version 4.
pub const TABLES: [TableId; 3] = [TableId(1), TableId(2), TableId(3)];

pub struct Logged {
    pub record: Record,
    pub group: GroupId,
    /// The snapshot that it landed in.
    pub landed: Option<SnapshotId>,
}

pub struct Db {
    pub name: String,
    pub log: Vec<Logged>,
    own: Schema,
    own_tables_made: u32,
    keys: BTreeSet<(TableId, i64)>,
}

pub struct World {
    pub rng: StdRng,
    pub clock: Clock,
    pub databases: BTreeMap<DbId, Db>,
    pub versions: Vec<(Arc<AppVersion>, Timestamp)>,
    pub stored_versions: Vec<(Arc<StoredVersion>, Timestamp)>,
    /// Groups that ship nothing.
    pub cut_off: BTreeSet<GroupId>,
    /// Whether upgrades change rows, and send those ahead in parts.
    pub has_large_upgrades: bool,
    pub parts: BTreeMap<(DbId, Lsn), Vec<bytes::Bytes>>,
    /// No read may give their rows.
    pub erased: BTreeSet<DbId>,
}

fn table(id: TableId, columns: Vec<Column>) -> Table {
    let (name, sql) = (format!("t{id}"), String::new());
    let (primary_key, without_rowid) = (vec![ColumnId(1)], id == TABLES[1]);
    Table { id, name, sql, columns, primary_key, without_rowid, shadow: false }
}

fn column(id: u32, added_in: u32, added_default: Value) -> Column {
    let (name, declared_type) = (format!("c{id}"), String::new());
    Column {
        id: ColumnId(id),
        name,
        declared_type,
        added_in: Version(added_in),
        added_default,
        generated: None,
    }
}

impl World {
    pub fn new(seed: u64, clock: &Clock) -> Self {
        let (databases, versions, cut_off, has_large_upgrades, parts) = Default::default();
        let rng = StdRng::seed_from_u64(seed);
        let mut world = Self {
            rng,
            clock: clock.clone(),
            databases,
            versions,
            stored_versions: Vec::new(),
            cut_off,
            has_large_upgrades,
            parts,
            erased: BTreeSet::new(),
        };
        world.publish();
        world
    }

    fn value(&mut self) -> Value {
        match self.rng.random_range(0..12) {
            0 | 1 => Value::Null,
            2..=4 => Value::Integer(self.rng.random_range(-5..5)),
            5 => Value::Integer(i64::MAX - self.rng.random_range(0..5)),
            6 => Value::Real(self.rng.random_range(-2..2).into()),
            7 => Value::Text(b"not \xff UTF-8".into()),
            8 => Value::Blob(vec![self.rng.random(); self.rng.random_range(0..20)]),
            _ => Value::Text("007é".repeat(self.rng.random_range(0..5)).into()),
        }
    }

    /// Each version adds a column to one table and may drop one, and retires all before it.
    pub fn publish(&mut self) {
        let number = self.versions.len() as u32 + 1;
        let first = || (1..=2).map(|id| column(id, 1, Value::Null)).collect();
        let mut tables = match self.versions.last() {
            Some((previous, _)) => previous.schema.tables.clone(),
            None => TABLES.map(|id| table(id, first())).into(),
        };
        tables.retain(|table| number < 4 || table.id != TABLES[2]);
        let place = self.rng.random_range(0..tables.len());
        if tables[place].columns.len() > 2 && self.rng.random() {
            tables[place].columns.pop();
        }
        tables[place].columns.push(column(number + 2, number, self.value()));
        let version = AppVersion {
            app: APP,
            app_name: "app".into(),
            version: Version(number),
            published_at: self.clock.now(),
            sql: String::new(),
            locked: false,
            oldest_live: Version(number),
            schema: Schema { tables, objects: Vec::new() },
            plan: Default::default(),
            restated: Vec::new(),
            withdraws: false,
        };
        // Every third from the second on is a checkpoint, so that a short history has packs too.
        let since_checkpoint =
            &self.stored_versions[(self.versions.len().div_ceil(3) * 3).saturating_sub(2)..];
        let chain = Chain(since_checkpoint.iter().map(|it| it.0.clone()).collect());
        let time = self.clock.advance(Duration::from_micros(1));
        self.stored_versions.push((Arc::new(chain.next(&version)), time));
        self.versions.push((Arc::new(version), time));
    }

    pub fn app_tables(&self, version: Version) -> Vec<Table> {
        let definition = version.0.checked_sub(1).map(|place| &self.versions[place as usize].0);
        definition.map_or(Vec::new(), |version| version.schema.tables.clone())
    }

    pub fn create(&mut self) -> DbId {
        let db = DbId(self.rng.random());
        let (name, group) =
            (format!("a-database-called-{}", db.0), *GROUPS.choose(&mut self.rng).unwrap());
        let app = self.rng.random_bool(0.8).then_some(APP);
        let version = Version(app.map_or(0, |_| self.versions.len() as u32));
        let record = Record {
            db,
            epoch: Epoch(1),
            lsn: Lsn(1),
            time: self.clock.advance(Duration::from_micros(1)),
            app,
            version,
            writer: version,
            event: Event::Create { name: name.clone(), group, region: "west".into() },
            follows: Timestamp(0),
            own_schema: None,
            changes: Changes::default(),
            cause: Some(Cause::Upgrade),
        };
        let (log, (own, own_tables_made, keys)) =
            (vec![Logged { record, group, landed: None }], Default::default());
        self.databases.insert(db, Db { name, log, own, own_tables_made, keys });
        db
    }

    /// Logs one record in a database, unless it was deleted.
    pub fn log(&mut self, db: DbId, event: Event) {
        let Logged { record: last, group, .. } = self.databases[&db].log.last().unwrap();
        let (mut record, mut group) = (last.clone(), *group);
        record.event = match last.event {
            Event::Delete => return,
            Event::Seal { target } => {
                (group, record.epoch) = (target, record.epoch.next());
                Event::Adopt { group, region: "east".into() }
            }
            _ => event,
        };
        (record.lsn, record.follows) = (record.lsn.next(), record.time);
        record.time = self.clock.advance(Duration::from_micros(self.rng.random_range(1..1000)));
        (record.own_schema, record.changes) = (None, Changes::default());
        // Every cause in turn, and then none.
        record.cause = Cause::ALL.get(record.lsn.0 as usize % (Cause::ALL.len() + 1)).copied();
        if record.event == Event::Upgrade && record.app.is_some() {
            record.version = Version(self.versions.len() as u32);
            if self.has_large_upgrades {
                (record.writer, record.changes) = (record.version, self.sorted(db, record.version));
            }
        }
        if record.event == Event::Write {
            record.writer =
                Version(self.rng.random_range(record.version.0.min(1)..=record.version.0));
            record.own_schema = self.rng.random_bool(0.1).then(|| self.change_own_schema(db));
            record.changes = self.changes(db, record.version);
        }
        self.databases.get_mut(&db).unwrap().log.push(Logged { record, group, landed: None });
    }

    fn change_own_schema(&mut self, db: DbId) -> Arc<Schema> {
        let (choice, default) = (self.rng.random_range(0..4), self.value());
        let Db { own, own_tables_made, .. } = self.databases.get_mut(&db).unwrap();
        match own.tables.first_mut() {
            Some(_) if choice == 0 => drop(own.tables.remove(0)),
            Some(table) if choice < 3 => {
                table.columns.push(column(table.columns.len() as u32 + 1, 0, default))
            }
            _ => {
                let id = TableId(TableId::FIRST_OWN.0 + *own_tables_made);
                *own_tables_made += 1;
                own.tables.push(table(id, vec![column(1, 0, Value::Null)]));
            }
        }
        Arc::new(own.clone())
    }

    fn changes(&mut self, db: DbId, version: Version) -> Changes {
        let tables = [self.app_tables(version), self.databases[&db].own.tables.clone()].concat();
        let mut bytes = Vec::new();
        for _ in 0..self.rng.random_range(0..6) {
            let Some(table) = tables.choose(&mut self.rng) else { break };
            let (number, delete) = (self.rng.random_range(-2..4), self.rng.random_bool(0.2));
            let keys = &mut self.databases.get_mut(&db).unwrap().keys;
            let op = match keys.insert((table.id, number)) {
                true => Op::Insert,
                false if delete && keys.remove(&(table.id, number)) => Op::Delete,
                false => Op::Update,
            };
            let mut row = Vec::new();
            Row::push_field(&mut row, ColumnId(1), ValueRef::Integer(number));
            for column in table.columns.iter().skip(1).filter(|_| op != Op::Delete) {
                Row::push_field(&mut row, column.id, self.value().as_ref());
            }
            let primary = number.to_string().repeat(number.unsigned_abs() as usize * 5);
            let key = if table.without_rowid {
                Key::Primary(primary.as_bytes())
            } else {
                Key::Rowid(number)
            };
            Change { table: table.id, op, key, row: Row(&row) }.encode(&mut bytes);
        }
        Changes(bytes.into())
    }

    /// Changes in order of table and key, and one to a key.
    fn sorted(&mut self, db: DbId, version: Version) -> Changes {
        let batches = [(); 4].map(|()| self.changes(db, version));
        let all = batches.iter().flat_map(Changes::iter);
        let (last, mut bytes) =
            (BTreeMap::from_iter(all.map(|it| ((it.table, it.key), it))), Vec::new());
        last.values().for_each(|change| change.encode(&mut bytes));
        Changes(bytes.into())
    }

    /// Sends the changes of each upgrade ahead, two to a part.
    pub async fn send_parts(&mut self, node: &Node) {
        for Db { name, log, .. } in self.databases.values() {
            for record in log.iter().map(|logged| &logged.record) {
                let (at, changes) =
                    ((record.db, record.lsn), Vec::from_iter(record.changes.iter()));
                if record.event != Event::Upgrade || self.parts.contains_key(&at) {
                    continue;
                }
                let mut first_sequence = 0;
                for pair in changes.chunk_by(|a, b| a.table == b.table).flat_map(|it| it.chunks(2))
                {
                    let mut bytes = Vec::new();
                    pair.iter().for_each(|change| change.encode(&mut bytes));
                    let (changes, time) = (Changes(bytes.into()), Timestamp(0));
                    let record = Record { changes, time, ..record.clone() };
                    let part = Some(Part { record, name: name.clone(), first_sequence }.into());
                    let receipt =
                        node.ship(&Shipment { part, ..Shipment::default() }).await.unwrap();
                    self.parts.entry(at).or_default().push(receipt.part.unwrap());
                    first_sequence += pair.len() as u32;
                }
            }
        }
    }

    fn as_shipped(&self, record: &Record) -> Record {
        let Some(parts) = self.parts.get(&(record.db, record.lsn)).cloned() else {
            return record.clone();
        };
        Record {
            event: Event::LargeUpgrade { parts },
            changes: Changes::default(),
            ..record.clone()
        }
    }

    pub fn act(&mut self, times: usize) {
        for _ in 0..times {
            let ids: Vec<_> = self.databases.keys().copied().collect();
            let db = ids.choose(&mut self.rng).copied().unwrap_or_else(|| self.create());
            match self.rng.random_range(0..400) {
                0..8 => drop(self.create()),
                8..10 => self.log(db, Event::Delete),
                10..12 => self.publish(),
                12..24 => self.log(db, Event::Seal { target: GROUPS[db.0 as usize % 3] }),
                24..60 => self.log(db, Event::Upgrade),
                _ => self.log(db, Event::Write),
            }
        }
    }

    /// With `faithful`, all that is unconfirmed. Otherwise any stretch of some databases' logs.
    pub fn shipment(&mut self, faithful: bool) -> Shipment {
        let mut shipment =
            Shipment { versions: self.stored_versions.clone(), ..Shipment::default() };
        for Db { log, .. } in self.databases.values() {
            let (mut start, mut end) = (log.partition_point(|l| l.landed.is_some()), log.len());
            if !faithful {
                start = (start + self.rng.random_range(0..6)).saturating_sub(4).min(end);
                end = self.rng.random_range(start..=end + 2).min(end);
            }
            let reachable = log[start..end].iter().filter(|l| !self.cut_off.contains(&l.group));
            shipment.records.extend(reachable.map(|logged| self.as_shipped(&logged.record)));
        }
        for group in GROUPS.into_iter().filter(|group| !self.cut_off.contains(group)) {
            let logs = self.databases.values().flat_map(|db| &db.log);
            let unconfirmed = logs.filter(|l| l.landed.is_none() && l.group == group);
            let first = unconfirmed.map(|logged| Timestamp(logged.record.time.0 - 1)).min();
            shipment.groups.push((group, GroupNews::CompleteTo(first.unwrap_or(self.clock.now()))));
        }
        shipment
    }

    pub fn confirm(&mut self, receipt: &Receipt) {
        for (db, watermark) in &receipt.watermarks {
            for logged in &mut self.databases.get_mut(db).unwrap().log[..watermark.0 as usize] {
                logged.landed.get_or_insert(receipt.snapshot);
            }
        }
    }

    pub async fn ship(&mut self, node: &Node, faithful: bool) -> Receipt {
        self.send_parts(node).await;
        let receipt = node.ship(&self.shipment(faithful)).await.unwrap();
        self.confirm(&receipt);
        receipt
    }

    /// Ships everything, and then the news that history is complete.
    pub async fn settle(&mut self, node: &Node) -> Receipt {
        let receipt = node.land(&self.shipment(true)).await;
        self.confirm(&receipt);
        self.ship(node, true).await
    }

    pub fn is_confirmed(&self) -> bool {
        self.databases.values().flat_map(|db| &db.log).all(|logged| logged.landed.is_some())
    }
}
