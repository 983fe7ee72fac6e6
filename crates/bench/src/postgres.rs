//! PostgreSQL as the system under test: the same rows and indexes behind a workspace column, with
//! prepared statements over its own protocol.

use crate::fleet::{Answer, Failure, Fleet, Request, Totals};
use crate::postgres_servers::{SLOT, Servers, USER};
use crate::rows::{COLUMNS, Cell, Kind, TABLES};
use crate::traffic::{self, Target, on_threads};
use anyhow::Result;
use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering};
use tokio::sync::Semaphore;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, NoTls, Row, Statement};

pub struct Postgres {
    pub servers: Servers,
    pub connections: AtomicUsize,
}

impl Postgres {
    pub fn start_loaded(fleet: &Fleet) -> Result<Self> {
        let mut this = Self { servers: Servers::start_primary()?, connections: 64.into() };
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
            for table in TABLES {
                for kind in Kind::ALL {
                    statements.push(client.prepare(&with_workspace(&kind.sql(table))).await?);
                }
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
        }
    };
    cells.iter().map(parameter).collect()
}

pub fn cells(row: &Row) -> Vec<Cell<'_>> {
    let cell = |(at, column): (usize, &tokio_postgres::Column)| match *column.type_() {
        Type::INT8 => Cell::Integer(row.get(at)),
        Type::FLOAT8 => Cell::Real(row.get(at)),
        _ => Cell::Text(row.get::<_, &str>(at).into()),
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
        let statement = &statements[request.place.table * Kind::ALL.len() + request.kind as usize];
        let mut values = fleet.parameters(request);
        values.push(Cell::Integer(request.place.db.into()));
        let outcome = match request.is_write() {
            true => client.execute(statement, &parameters(&values)).await.map(|n| (Vec::new(), n)),
            false => client.query(statement, &parameters(&values)).await.map(|rows| (rows, 0)),
        };
        self.idle.borrow_mut().push((client, statements));
        on_outcome(match &outcome {
            Ok((rows, n)) => Ok(Answer { rows: rows.iter().map(cells).collect(), affected: *n }),
            Err(error) => Err(Failure::Unknown(format!("{error:?}"))),
        });
    }
}
