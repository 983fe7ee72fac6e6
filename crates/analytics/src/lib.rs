//! SQL across all of an app's databases at one moment, over HTTP and the Postgres protocol, and
//! the Iceberg catalog for outside engines.
//!
//! A query at a snapshot or a past time always gives the same rows in the same order, on any node.
//! It can read the app's tables and nothing else.

mod admission;
mod cells;
mod computed;
mod declared;
mod dialect;
mod engine;
mod erasures;
mod errors;
mod http;
mod iceberg;
mod joins;
mod memory;
mod mixed;
mod notes;
mod optimizer;
mod postgres;
mod producer;
mod repeatable;
mod rewrite;
mod runs;
mod spread;
mod sql;
mod subqueries;
mod tables;
mod walk;

pub use dialect::accepted;
pub use engine::{Answer, Engine, Resources};
pub use postgres::PostgresQueries;
pub use runs::{Process, guard_memory, note_allocated, note_freed};

use std::io;
use tidewater_auth::Authority;
use tidewater_lake::Lake;
use tidewater_net::Net;

/// Starts a lake node's query engine and its Postgres port, and returns its HTTP routes.
pub fn start(
    net: Net,
    lake: Lake,
    authority: Authority,
    queries: PostgresQueries,
) -> io::Result<axum::Router> {
    let engine = Engine::new(lake, Some(net.clone()), &Resources::of(&net)?)?;
    let tls = net.certificates().map(|it| it.for_clients());
    let has_tls = tls.is_some();
    if let Some(port) = net.my_config().postgres_port {
        postgres::serve(engine.clone(), authority, net.listen(port)?, tls, queries);
    }
    Ok(engine.routes().merge(iceberg::routes(engine, has_tls)))
}
