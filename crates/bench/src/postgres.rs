//! PostgreSQL as the system under test: the same rows and indexes behind a workspace column, with
//! prepared statements over its own protocol.

use crate::app::{self, releases};
use crate::cpu;
use crate::fleet::{Answer, Failure, Fleet, Request, Totals};
use crate::orm::Dialect;
use crate::postgres_servers::{SLOT, Servers, Setup, USER};
use crate::postgres_values::{Value, cells, run};
use crate::rows::{Cell, TABLES};
use crate::traffic::{self, Target, Traffic, on_threads};
use anyhow::{Result, ensure};
use futures::future::try_join_all;
use std::cell::RefCell;
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::{Client, NoTls, Statement};

const HOST: &str = "127.0.0.1";
/// The protocol's message that asks for TLS.
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
const LOADING_THREADS: usize = 8;

pub struct Postgres {
    pub servers: Servers,
    pub connections: AtomicUsize,
    statements: Arc<[String]>,
    /// This many are prepared as a connection opens, and the rest when they are first sent.
    prepared_at_once: usize,
}

impl Postgres {
    pub fn start_loaded(fleet: &Fleet, traffic: Traffic, setup: Setup) -> Result<Self> {
        let statements: Arc<[_]> = traffic.statements(Dialect::Postgres).into();
        let prepared_at_once = match fleet.is_app() {
            true => app::statements::first_count(&fleet.rows.tables),
            false => statements.len(),
        };
        let servers = Servers::start_primary(setup)?;
        let mut this = Self { servers, connections: 64.into(), statements, prepared_at_once };
        if fleet.is_app() {
            this.load_app(fleet)?;
        } else {
            on_threads(TABLES.len(), async |table| this.load(fleet, table).await)?;
        }
        this.on_primary(async |client| {
            Ok(client.batch_execute("CREATE PUBLICATION lake FOR ALL TABLES").await?)
        })?;
        this.servers.start_standbys_and_consumer()?;
        this.on_primary(async |client| {
            let quorum =
                "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (standby1, standby2)'";
            client.batch_execute(quorum).await?;
            Ok(client.batch_execute("SELECT pg_reload_conf()").await?)
        })?;
        Ok(this)
    }

    fn load_app(&self, fleet: &Fleet) -> Result<()> {
        (1..=app::FIRST_VERSION).try_for_each(|version| self.release(fleet, version))?;
        let next = AtomicUsize::new(0);
        on_threads(LOADING_THREADS, async |_| {
            let client = self.connect().await?;
            // Tables are loaded side by side, so a child may come before its parent.
            client.batch_execute("SET session_replication_role = replica").await?;
            let taken = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            for table in taken.take_while(|table| *table < fleet.rows.tables.len()) {
                copy_rows(&client, fleet, table).await?;
            }
            Ok(())
        })?;
        self.on_primary(async |client| {
            client.batch_execute(&releases::postgres_settings(fleet.databases())).await?;
            Ok(client.batch_execute("VACUUM (FREEZE, ANALYZE)").await?)
        })
    }

    async fn load(&self, fleet: &Fleet, table: usize) -> Result<()> {
        let (client, name) = (self.connect().await?, TABLES[table]);
        let create = format!(
            "CREATE TABLE {name} (id bigint, revision bigint NOT NULL, status text NOT NULL, \
             title text NOT NULL, customer bigint NOT NULL, due bigint, updated bigint NOT NULL, \
             amount float8, detail text, note text, workspace bigint) WITH (fillfactor = 90)"
        );
        client.batch_execute(&create).await?;
        copy_rows(&client, fleet, table).await?;
        for sql in [
            format!("ALTER TABLE {name} ADD PRIMARY KEY (workspace, id)"),
            format!("CREATE INDEX ON {name} (workspace, customer, id)"),
            format!("CREATE INDEX ON {name} (workspace, status, due)"),
            format!("VACUUM (FREEZE, ANALYZE) {name}"),
        ] {
            client.batch_execute(&sql).await?;
        }
        Ok(())
    }

    /// Returns how many tables differ from what was acknowledged.
    pub fn audit(&self, fleet: &Fleet) -> Result<u64> {
        self.on_primary(async |client| {
            let (mut wrong, totals) = (0, fleet.all_totals());
            for (table, totals) in fleet.rows.tables.iter().zip(&totals) {
                let name = &table.name;
                let sums = format!("SELECT {} FROM {name}", Totals::SQL);
                let sql = format!("SELECT a::int8, b::int8, c::int8 FROM ({sums}) s (a, b, c)");
                let row = client.query_one(&sql, &[]).await?;
                let found = [0, 1, 2].map(|column| row.get::<_, Option<i64>>(column).unwrap_or(0));
                wrong += u64::from(found != totals.live);
            }
            if fleet.is_app() {
                let found = client.query_one("SELECT count(*) FROM activity", &[]).await?;
                wrong += u64::from(found.get::<_, i64>(0) != fleet.activity(&totals));
            }
            Ok(wrong)
        })
    }

    pub async fn connect(&self) -> Result<Client> {
        let mut config = tokio_postgres::Config::new();
        config.user(USER).dbname("postgres");
        let mut socket = tokio::net::TcpStream::connect((HOST, self.servers.port)).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn crate::http::Stream> = match &self.servers.tls {
            Some(tls) => {
                socket.write_all(&SSL_REQUEST).await?;
                ensure!(socket.read_u8().await? == b'S', "PostgreSQL was built without TLS");
                Box::new(tls.connect(HOST.try_into()?, socket).await?)
            }
            None => Box::new(socket),
        };
        let (client, connection) = config.connect_raw(stream, NoTls).await?;
        tokio::task::spawn_local(connection);
        Ok(client)
    }

    pub fn on_primary<T: Send>(
        &self,
        work: impl AsyncFn(&Client) -> Result<T> + Sync,
    ) -> Result<T> {
        Ok(on_threads(1, async |_| work(&self.connect().await?).await)?.remove(0))
    }
}

impl Target for Postgres {
    type Client = Sessions;

    async fn client(&self, threads: usize) -> Result<Sessions> {
        let mut idle = Vec::new();
        for _ in 0..self.connections.load(Ordering::Relaxed).div_ceil(threads) {
            let client = self.connect().await?;
            let texts = &self.statements[..self.prepared_at_once];
            let prepared = try_join_all(texts.iter().map(|sql| client.prepare(sql))).await?;
            idle.push((client, prepared.into_iter().enumerate().collect()));
        }
        let texts = self.statements.clone();
        Ok(Sessions { permits: Semaphore::new(idle.len()), idle: idle.into(), texts })
    }

    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        self.servers.counted().map(|(role, pid)| (role.into(), cpu::tree_seconds(pid))).collect()
    }

    fn device_bytes(&self) -> u64 {
        self.servers.counted().map(|(_, pid)| cpu::tree_device_bytes(pid)).sum()
    }

    fn data_folders(&self) -> Vec<PathBuf> {
        self.servers.folders()
    }

    fn release(&self, fleet: &Fleet, version: u32) -> Result<()> {
        self.on_primary(async |client| {
            for sql in releases::migration(&fleet.rows.tables, version, Dialect::Postgres) {
                client.batch_execute(&sql).await?;
            }
            Ok(())
        })
    }

    fn lag_seconds(&self) -> Result<f64> {
        let sql = "SELECT coalesce(extract(epoch FROM write_lag), 0)::float8 \
                   FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid \
                   WHERE slot_name = $1";
        self.on_primary(async |client| {
            Ok(client.query_opt(sql, &[&SLOT]).await?.map_or(f64::INFINITY, |row| row.get(0)))
        })
    }
}

async fn copy_rows(client: &Client, fleet: &Fleet, table: usize) -> Result<()> {
    let name = &fleet.rows.tables[table].name;
    let columns = fleet.rows.tables[table].written_columns().chain(["workspace"]);
    let columns = columns.collect::<Vec<_>>().join(", ");
    let all = client.prepare(&format!("SELECT {columns} FROM {name}")).await?;
    let types: Vec<_> = all.columns().iter().map(|column| column.type_().clone()).collect();
    let copy = client.copy_in(&format!("COPY {name} ({columns}) FROM STDIN BINARY")).await?;
    let mut copy = std::pin::pin!(BinaryCopyInWriter::new(copy, &types));
    for db in 0..fleet.databases() {
        for mut row in fleet.preloaded_rows(db, table) {
            row.push(Cell::Integer(db.into()));
            copy.as_mut().write_raw(row.iter().map(Value)).await?;
        }
    }
    copy.finish().await?;
    Ok(())
}

/// The statement in PostgreSQL's spelling, with the workspace as its last parameter.
pub fn with_workspace(sql: &str) -> String {
    let sql = sql.replace('?', "$");
    let last = sql.matches('$').count() + 1;
    sql.replace("WHERE", &format!("WHERE workspace = ${last} AND"))
        .replace("note) VALUES", "note, workspace) VALUES")
        .replace("$10)", "$10, $11)")
}

/// One thread's share of the connections. The last one used goes first, as it is the warmest.
pub struct Sessions {
    idle: RefCell<Vec<(Client, HashMap<usize, Statement>)>>,
    texts: Arc<[String]>,
    permits: Semaphore,
}

impl Sessions {
    async fn run(
        &self,
        client: &Client,
        prepared: &mut HashMap<usize, Statement>,
        fleet: &Fleet,
        request: &Request,
    ) -> Result<(Vec<tokio_postgres::Row>, u64), tokio_postgres::Error> {
        for Request { statement, .. } in request.steps() {
            if !prepared.contains_key(statement) {
                prepared.insert(*statement, client.prepare(&self.texts[*statement]).await?);
            }
        }
        let run = async |step: &Request| {
            let mut values = fleet.parameters(step);
            values.push(Cell::Integer(step.place.db.into()));
            run(client, &prepared[&step.statement], &values).await
        };
        if request.steps().count() == 1 {
            return run(request).await;
        }
        // All are sent together, in this order, as Tidewater's batch is.
        let steps = try_join_all(request.steps().map(run));
        let [begin, commit] = ["BEGIN", "COMMIT"].map(|sql| client.batch_execute(sql));
        let (begun, steps, committed) = futures::join!(begin, steps, commit);
        begun.and(committed).and(steps).map(|steps| (vec![], steps.iter().map(|it| it.1).sum()))
    }
}

impl traffic::Client for Sessions {
    async fn send(
        &self,
        fleet: &Fleet,
        request: &Request,
        on_outcome: impl FnOnce(Result<Answer<'_>, Failure>),
    ) {
        let _permit = self.permits.acquire().await;
        let (client, mut statements) = self.idle.borrow_mut().pop().expect("one for each permit");
        let outcome = self.run(&client, &mut statements, fleet, request).await;
        self.idle.borrow_mut().push((client, statements));
        on_outcome(match &outcome {
            Ok((rows, n)) => Ok(Answer { rows: rows.iter().map(cells).collect(), affected: *n }),
            Err(error) => Err(Failure::Unknown(format!("{error:?}"))),
        });
    }
}
