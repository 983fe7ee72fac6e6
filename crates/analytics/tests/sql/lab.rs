//! Real lake nodes in one process, over a store in memory, fed with made-up records.

use axum::body::Body;
use axum::http::Request;
use object_store::memory::InMemory;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_analytics::{Engine, Resources};
use tidewater_auth::Grant;
use tidewater_lake::{Lake, Options};
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::config::{LAKE_REGION, Role};
use tidewater_model::home::NodeStatus;
use tidewater_model::record::{Cause, Event, Record};
use tidewater_model::schema::{AppVersion, Column, Schema, Table};
use tidewater_model::shipping::{GroupNews, Receipt, Shipment};
use tidewater_model::updates::{ClusterVersion, Spoken};
use tidewater_model::versions::StoredVersion;
use tidewater_model::*;
use tidewater_net::loopback::{self, Ports};
use tidewater_net::{Net, Service};
use tidewater_schema::Migration;
use tower::ServiceExt;

pub const APP: &str = "field";
const GROUP: GroupId = GroupId(2);

pub struct Lab {
    pub nodes: Vec<(Net, Lake)>,
    edge: Net,
    versions: Vec<Arc<AppVersion>>,
    /// The one under which it publishes migrations.
    cluster_version: ClusterVersion,
    unsent: Shipment,
    lsns: BTreeMap<DbId, Lsn>,
    folder: tempfile::TempDir,
    _ports: Ports,
}

/// A table whose columns have the ids 1, 2, 3…
pub fn table(id: u32, name: &str, columns: &[&str]) -> Table {
    let column = |(id, name): (u32, &&str)| Column {
        id: ColumnId(id),
        name: (*name).into(),
        declared_type: String::new(),
        added_in: Version(1),
        added_default: Value::Null,
        generated: None,
    };
    Table {
        id: TableId(id),
        name: name.into(),
        sql: String::new(),
        columns: (1..).zip(columns).map(column).collect(),
        primary_key: Vec::new(),
        without_rowid: false,
        shadow: false,
    }
}

pub fn value(json: &Json) -> Value {
    match json {
        Json::Number(n) => n.as_i64().map_or_else(|| Value::Real(n.as_f64().unwrap()), Value::from),
        Json::String(text) => text.as_str().into(),
        Json::Array(bytes) => {
            Value::Blob(bytes.iter().map(|b| b.as_u64().unwrap() as u8).collect())
        }
        _ => Value::Null,
    }
}

/// Encodes a change to the row whose first value, and rowid, is `values[0]`.
pub fn encode(out: &mut Vec<u8>, table: u32, op: Op, values: &[Value]) {
    encode_as(out, TableId(table), op, (1..).map(ColumnId), values);
}

fn encode_as(
    out: &mut Vec<u8>,
    table: TableId,
    op: Op,
    columns: impl Iterator<Item = ColumnId>,
    values: &[Value],
) {
    let Value::Integer(rowid) = values[0] else { panic!("a row starts with its rowid") };
    let mut row = Vec::new();
    columns.zip(values).for_each(|(id, it)| Row::push_field(&mut row, id, it.as_ref()));
    Change { table, op, key: Key::Rowid(rowid), row: Row(&row) }.encode(out);
}

impl Lab {
    pub async fn start(lake_nodes: u32, tables: Vec<Table>) -> Self {
        Self::start_with(lake_nodes, tables, Options::new(Default::default())).await
    }

    pub async fn start_with(lake_nodes: u32, tables: Vec<Table>, options: Options) -> Self {
        let mut lab = Self::without_app(lake_nodes, options).await;
        lab.publish(tables);
        lab.commit().await;
        lab
    }

    /// With an app whose first version is a real migration's.
    pub async fn migrated(lake_nodes: u32, sql: &str) -> Self {
        Self::migrated_with(lake_nodes, sql, Options::new(Default::default())).await
    }

    pub async fn migrated_with(lake_nodes: u32, sql: &str, options: Options) -> Self {
        let mut lab = Self::without_app(lake_nodes, options).await;
        lab.cluster_version = Spoken::BUILT.newest;
        lab.migrate(sql);
        lab
    }

    /// Under cluster version 3, columns have the types of their values.
    pub async fn migrated_under(version: ClusterVersion, lake_nodes: u32, sql: &str) -> Self {
        let mut lab = Self::without_app(lake_nodes, Options::new(Default::default())).await;
        lab.cluster_version = version;
        lab.migrate(sql);
        lab
    }

    async fn without_app(lake_nodes: u32, options: Options) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let lakes = (1..=lake_nodes).map(|n| (format!("lake-{n}"), Role::Lake, LAKE_REGION));
        let nodes = lakes.chain([("edge".into(), Role::Edge, LAKE_REGION)]);
        let (config, _ports) = loopback::cluster(folder.path(), nodes).unwrap();
        let store = Arc::new(InMemory::new());
        let mut nodes = Vec::new();
        for id in 1..=lake_nodes {
            let net = Net::start(config.clone(), NodeId(id), None).await.unwrap();
            let lake = tidewater_lake::start_with(net.clone(), store.clone(), options.clone());
            nodes.push((net, lake));
        }
        let edge = Net::start(config, NodeId(lake_nodes + 1), None).await.unwrap();
        // A lake node serves only once a leader has told it how far the lake has come.
        let mut calls = edge.serve(Service::Node);
        tokio::spawn(async move {
            while let Some(call) = calls.recv().await {
                call.reply(&Result::<_>::Ok(NodeStatus {
                    leading: vec![GROUP],
                    ..Default::default()
                }));
            }
        });
        let (versions, cluster_version, unsent, lsns) = Default::default();
        let mut lab = Self { nodes, edge, versions, cluster_version, unsent, lsns, folder, _ports };
        lab.unsent.groups.push((GROUP, GroupNews::Register));
        lab
    }

    pub fn publish(&mut self, tables: Vec<Table>) {
        self.add_version(AppVersion {
            app: AppId(1),
            app_name: APP.into(),
            version: self.version().next(),
            published_at: Timestamp::now(),
            sql: String::new(),
            locked: false,
            oldest_live: Version(1),
            schema: Schema { tables, objects: Vec::new() },
            plan: Default::default(),
            restated: Vec::new(),
            withdraws: false,
        });
    }

    pub fn migrate(&mut self, sql: &str) {
        let migration = Migration {
            app: AppId(1),
            app_name: APP.into(),
            sql: sql.into(),
            cluster_version: self.cluster_version,
            published_at: Timestamp::now(),
            ..Migration::default()
        };
        self.add_version(
            tidewater_schema::publish(&self.versions.iter().cloned().collect(), &migration)
                .unwrap(),
        );
    }

    fn add_version(&mut self, version: AppVersion) {
        let version = Arc::new(version);
        self.versions.push(version.clone());
        self.unsent.versions.push((StoredVersion::alone(&version).into(), Timestamp::now()));
    }

    fn version(&self) -> Version {
        Version(self.versions.len() as u32)
    }

    /// Inserts into a table of the newest version. Each row starts with its rowid.
    pub fn insert(&mut self, db: u64, table: &str, rows: &[Vec<Value>]) {
        let table = self.versions.last().unwrap().schema.table_named(table).unwrap();
        let mut changes = Vec::new();
        for row in rows {
            let ids = table.columns.iter().map(|column| column.id);
            encode_as(&mut changes, table.id, Op::Insert, ids, row);
        }
        self.log(db, Event::Write, changes);
    }

    /// One transaction in the database named `dbN`, with a JSON array for each row.
    pub fn write(&mut self, db: u64, table: u32, op: Op, rows: Json) {
        let mut changes = Vec::new();
        for row in rows.as_array().unwrap() {
            let values: Vec<_> = row.as_array().unwrap().iter().map(value).collect();
            encode(&mut changes, table, op, &values);
        }
        self.log(db, Event::Write, changes);
    }

    pub fn create(&mut self, number: u64, name: &str) {
        self.lsns.insert(DbId(100 + number), Lsn::default());
        let event = Event::Create { name: name.into(), group: GROUP, region: "here".into() };
        self.log(number, event, Vec::new());
    }

    /// Creates the database first, if it is new.
    pub fn log(&mut self, number: u64, event: Event, changes: Vec<u8>) {
        let db = DbId(100 + number);
        if !self.lsns.contains_key(&db) {
            self.create(number, &format!("db{number}"));
        }
        let lsn = self.lsns[&db].next();
        self.lsns.insert(db, lsn);
        self.unsent.records.push(Record {
            db,
            epoch: Epoch(1),
            lsn,
            time: Timestamp::now(),
            app: Some(AppId(1)),
            version: self.version(),
            writer: self.version(),
            event,
            follows: Timestamp(0),
            own_schema: None,
            cause: Some(Cause::Write),
            changes: Changes(changes.into()),
        });
    }

    /// Ships what was written, and gives a snapshot that has it.
    pub async fn commit(&mut self) -> SnapshotId {
        let mut shipment = std::mem::take(&mut self.unsent);
        for _ in 0..600 {
            let mut answered = true;
            for (node, _) in &self.nodes {
                let receipt = self.ship(node.me(), &shipment).await;
                answered &= receipt.is_some();
                let marks: BTreeMap<_, _> =
                    receipt.into_iter().flat_map(|r| r.watermarks).collect();
                shipment.records.retain(|it| marks.get(&it.db).is_none_or(|mark| it.lsn > *mark));
            }
            if answered && shipment.records.is_empty() {
                return self.nodes[0].1.view(None).await.unwrap().cut.snapshot;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        panic!("the lake didn't take the records");
    }

    /// Commits, and gives a time up to which history is complete.
    pub async fn complete(&mut self) -> Timestamp {
        self.commit().await;
        let now = Timestamp::now();
        self.unsent.groups.push((GROUP, GroupNews::CompleteTo(now)));
        self.commit().await;
        now
    }

    /// Holds back a database's unsent records, and sends those that were `held` before instead.
    pub fn delay(&mut self, number: u64, held: Vec<Record>) -> Vec<Record> {
        let records = &mut self.unsent.records;
        let late = records.extract_if(.., |it| it.db == DbId(100 + number)).collect();
        records.extend(held);
        late
    }

    pub async fn compact(&self) {
        self.manage("compact", json!({})).await;
    }

    pub async fn manage(&self, verb: &str, body: Json) {
        let request =
            Request::post(format!("/v1/lake/{verb}")).header("content-type", "application/json");
        let request = request.body(Body::from(body.to_string())).unwrap();
        let reply = self.nodes[0].1.routes().oneshot(request).await.unwrap();
        assert!(reply.status().is_success(), "{reply:?}");
    }

    /// An engine with cold caches on one of the nodes. Those that `spread` share their queries.
    pub fn analyst(&self, node: usize, cores: usize, memory_bytes: usize, spread: bool) -> Analyst {
        self.analyst_with(node, self.resources(cores, memory_bytes), spread)
    }

    /// One whose joins are all of the kind that spills.
    pub fn merging_analyst(&self, cores: usize) -> Analyst {
        self.analyst_with(
            0,
            Resources { hash_joins: false, ..self.resources(cores, 1 << 30) },
            false,
        )
    }

    fn resources(&self, cores: usize, memory_bytes: usize) -> Resources {
        let spill_folder = tempfile::tempdir_in(&self.folder).unwrap().keep();
        Resources { cores, memory_bytes, spill_folder, hash_joins: true }
    }

    fn analyst_with(&self, node: usize, resources: Resources, spread: bool) -> Analyst {
        let (net, lake) = self.nodes[node].clone();
        let engine = Engine::new(lake, spread.then_some(net), &resources).unwrap();
        Analyst(engine.clone().routes().layer(axum::Extension(Grant::UNCHECKED)), engine)
    }

    async fn ship(&self, node: NodeId, shipment: &Shipment) -> Option<Receipt> {
        let call = self.edge.call(node, Service::Ship, shipment, Duration::from_secs(60));
        let receipt: Result<Receipt> = call.await.ok()?;
        receipt.ok()
    }
}

pub struct Analyst(pub axum::Router, pub Engine);

impl Analyst {
    pub async fn post(&self, request: Json) -> (u16, bytes::Bytes) {
        let request = Request::post("/v1/lake/query").body(Body::from(request.to_string()));
        let reply = self.0.clone().oneshot(request.unwrap()).await.unwrap();
        (
            reply.status().as_u16(),
            axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap(),
        )
    }

    /// The whole reply, be it rows or an error.
    pub async fn reply(&self, sql: &str, at: Json) -> Json {
        serde_json::from_slice(&self.post(json!({"app": APP, "sql": sql, "at": at})).await.1)
            .unwrap()
    }

    pub async fn rows_at(&self, sql: &str, at: Json) -> Json {
        let mut reply = self.reply(sql, at).await;
        assert!(reply["rows"].is_array(), "{sql}: {reply}");
        reply["rows"].take()
    }

    pub async fn rows(&self, sql: &str) -> Json {
        self.rows_at(sql, Json::Null).await
    }

    pub async fn refuses(&self, sql: &str, code: &str, words: &str) {
        let reply = self.reply(sql, Json::Null).await;
        let message = reply["message"].as_str().unwrap_or_default();
        assert!(reply["code"] == code && message.contains(words), "{sql:.200}: {reply}");
    }
}
