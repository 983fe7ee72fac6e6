//! PostgreSQL as the system under test: the same rows and indexes behind a workspace column, with
//! prepared statements over its own protocol.

use crate::fleet::{Answer, Failure, Fleet, Request, Totals};
use crate::orm::Dialect;
use crate::postgres_servers::{SLOT, Servers, USER};
use crate::rows::{COLUMNS, Cell, TABLES};
use crate::traffic::{self, Target, Traffic, on_threads};
use anyhow::Result;
use futures::future::try_join_all;
use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering};
use tokio::sync::Semaphore;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, NoTls, Row, Statement};

pub struct Postgres {
    pub servers: Servers,
    pub connections: AtomicUsize,
    traffic: Traffic,
}

impl Postgres {
    pub fn start_loaded(fleet: &Fleet, traffic: Traffic) -> Result<Self> {
        let mut this = Self { servers: Servers::start_primary()?, connections: 64.into(), traffic };
        on_threads(TABLES.len(), async |table| this.load(fleet, table).await)?;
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

    async fn load(&self, fleet: &Fleet, table: usize) -> Result<()> {
        let (client, name) = (self.connect().await?, TABLES[table]);
        let create = format!(
            "CREATE TABLE {name} (id bigint, revision bigint NOT NULL, status text NOT NULL, \
             title text NOT NULL, customer bigint NOT NULL, due bigint, updated bigint NOT NULL, \
             amount float8, detail text, note text, workspace bigint) WITH (fillfactor = 90)"
        );
        client.batch_execute(&create).await?;
        let all = client.prepare(&format!("SELECT {COLUMNS}, workspace FROM {name}")).await?;
        let types: Vec<_> = all.columns().iter().map(|column| column.type_().clone()).collect();
        let copy = client.copy_in(&format!("COPY {name} FROM STDIN BINARY")).await?;
        let mut copy = std::pin::pin!(BinaryCopyInWriter::new(copy, &types));
        for db in 0..fleet.databases() {
            for mut row in fleet.preloaded_rows(db, table) {
                row.push(Cell::Integer(db.into()));
                copy.as_mut().write(&parameters(&row)).await?;
            }
        }
        copy.finish().await?;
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
            let mut wrong = 0;
            for (table, name) in TABLES.iter().enumerate() {
                let sums = format!("SELECT {} FROM {name}", Totals::SQL);
                let sql = format!("SELECT a::int8, b::int8, c::int8 FROM ({sums}) s (a, b, c)");
                let row = client.query_one(&sql, &[]).await?;
                let found = [0, 1, 2].map(|column| row.get::<_, Option<i64>>(column).unwrap_or(0));
                wrong += u64::from(found != fleet.totals(table).live);
            }
            Ok(wrong)
        })
    }

    pub async fn connect(&self) -> Result<Client> {
        let mut config = tokio_postgres::Config::new();
        config.host("127.0.0.1").port(self.servers.port).user(USER).dbname("postgres");
        let (client, connection) = config.connect(NoTls).await?;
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
            let (client, mut statements) = (self.connect().await?, Vec::new());
            for sql in self.traffic.statements(Dialect::Postgres) {
                statements.push(client.prepare(&sql).await?);
            }
            idle.push((client, statements));
        }
        Ok(Sessions { permits: Semaphore::new(idle.len()), idle: idle.into() })
    }

    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        let servers = self.servers.processes.iter().filter(|(role, _)| *role != "consumer");
        servers
            .map(|(role, child)| (role.to_string(), crate::cpu::tree_seconds(child.id())))
            .collect()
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

/// The statement in PostgreSQL's spelling, with the workspace as its last parameter.
pub fn with_workspace(sql: &str) -> String {
    let sql = sql.replace('?', "$");
    let last = sql.matches('$').count() + 1;
    sql.replace("WHERE", &format!("WHERE workspace = ${last} AND"))
        .replace("note) VALUES", "note, workspace) VALUES")
        .replace("$10)", "$10, $11)")
}

pub fn parameters<'a>(cells: &'a [Cell<'_>]) -> Vec<&'a (dyn ToSql + Sync)> {
    let parameter = |cell: &'a Cell<'_>| -> &'a (dyn ToSql + Sync) {
        match cell {
            Cell::Null => &None::<i64>,
            Cell::Integer(n) => n,
            Cell::Real(x) => x,
            Cell::Text(text) => text,
            Cell::Blob(_) => unreachable!("the benchmark has no blobs"),
        }
    };
    cells.iter().map(parameter).collect()
}

pub fn cells(row: &Row) -> Vec<Cell<'_>> {
    let cell = |(at, column): (usize, &tokio_postgres::Column)| match *column.type_() {
        Type::INT8 => row.get::<_, Option<_>>(at).map_or(Cell::Null, Cell::Integer),
        Type::FLOAT8 => row.get::<_, Option<_>>(at).map_or(Cell::Null, Cell::Real),
        _ => row.get::<_, Option<&str>>(at).map_or(Cell::Null, |text| Cell::Text(text.into())),
    };
    row.columns().iter().enumerate().map(cell).collect()
}

/// One thread's share of the connections. The last one used goes first, as it is the warmest.
pub struct Sessions {
    idle: RefCell<Vec<(Client, Vec<Statement>)>>,
    permits: Semaphore,
}

impl traffic::Client for Sessions {
    async fn send(
        &self,
        fleet: &Fleet,
        request: &Request,
        on_outcome: impl FnOnce(Result<Answer<'_>, Failure>),
    ) {
        let _permit = self.permits.acquire().await;
        let (client, statements) = self.idle.borrow_mut().pop().expect("one for each permit");
        let run = async |step: &Request| {
            let (statement, mut values) = (&statements[step.statement], fleet.parameters(step));
            values.push(Cell::Integer(step.place.db.into()));
            match step.is_write() {
                true => client.execute(statement, &parameters(&values)).await.map(|n| (vec![], n)),
                false => client.query(statement, &parameters(&values)).await.map(|rows| (rows, 0)),
            }
        };
        let outcome = match request.steps().count() {
            1 => run(request).await,
            // All are sent together, in this order, as Tidewater's batch is.
            _ => {
                let steps = try_join_all(request.steps().map(run));
                let [begin, commit] = ["BEGIN", "COMMIT"].map(|sql| client.batch_execute(sql));
                let (begun, steps, committed) = futures::join!(begin, steps, commit);
                let affected = |steps: Vec<(_, u64)>| (vec![], steps.iter().map(|it| it.1).sum());
                begun.and(committed).and(steps).map(affected)
            }
        };
        self.idle.borrow_mut().push((client, statements));
        on_outcome(match &outcome {
            Ok((rows, n)) => Ok(Answer { rows: rows.iter().map(cells).collect(), affected: *n }),
            Err(error) => Err(Failure::Unknown(format!("{error:?}"))),
        });
    }
}
