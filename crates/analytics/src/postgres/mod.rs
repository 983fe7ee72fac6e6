//! The Postgres protocol. The database's name is the app, and the password is a token.
//!
//! Outside `tidewater dev`, a client that hasn't started TLS is refused before it is asked for its
//! token. The token is checked again at each message, so one that expires ends its connection.

mod allowed;
mod amended;
mod arrays;
mod catalog;
mod connection;
mod conversation;
mod copy;
mod cursors;
mod describe;
mod duckdb;
mod extended;
mod frames;
mod functions;
mod information;
mod jdbc;
mod listing;
mod names;
mod noted;
mod numerics;
mod parameters;
mod queries;
mod reading;
mod results;
mod rows;
mod settings;
mod simple;
mod sources;
mod startup;
mod statements;
mod told;
mod tools;
mod transaction;
mod untyped;
mod values;

pub use queries::PostgresQueries;

use crate::Engine;
use connection::Connection;
use conversation::Conversation;
use pgwire::api::ConnectionManager;
use pgwire::error::{ErrorInfo, PgWireError};
use pgwire::tokio::TlsAcceptor;
use std::sync::Arc;
use std::time::Duration;
use tidewater_auth::Authority;
use tidewater_model::{Code, Error};
use tidewater_net::client_files;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

const CONNECTIONS: usize = 1024;
/// Clients past the limit that are told so at once. Any more are just dropped.
const REFUSALS: usize = 64;
/// See [`Conversation::hold`].
const FILES_PER_SESSION: u32 = 2;

struct Server {
    engine: Engine,
    authority: Authority,
    needs_tls: bool,
    queries: PostgresQueries,
    cancels: Arc<ConnectionManager>,
    lister: listing::Lister,
    results: results::Results,
}

/// Serves clients until the process ends, on the engine's threads.
pub fn serve(
    engine: Engine,
    authority: Authority,
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    queries: PostgresQueries,
) {
    let threads = engine.threads().clone();
    let (needs_tls, (cancels, lister, results)) = (tls.is_some(), Default::default());
    let server =
        Arc::new(Server { engine, authority, needs_tls, queries, cancels, lister, results });
    // Idle sessions stay for ever, so they leave a third of the files to HTTP, which edges use too.
    let limit = CONNECTIONS.min(client_files::limit() * 2 / 3 / FILES_PER_SESSION as usize);
    let refused = REFUSALS.min(limit.div_ceil(16));
    let [places, refusals] = [limit, refused].map(|most| Arc::new(Semaphore::new(most)));
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => {
                    let (taken, files) =
                        (limit - places.available_permits(), client_files::take(FILES_PER_SESSION));
                    let place = places.clone().try_acquire_owned().ok().filter(|_| files.is_some());
                    let crowded_at = place.is_none().then_some(taken);
                    let Some(place) = place.or_else(|| refusals.clone().try_acquire_owned().ok())
                    else {
                        continue;
                    };
                    let connection = Arc::new(Connection::new(server.clone()));
                    let session = Conversation { connection, crowded_at }.hold(socket, tls.clone());
                    threads.spawn(async move { (session.await, place, files).0 });
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a Postgres client");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    });
}

fn error_info(severity: &str, sqlstate: &str, message: String) -> Box<ErrorInfo> {
    // A NUL would end the field early, and the rest would be read as other fields.
    ErrorInfo::new(severity.into(), sqlstate.into(), message.replace('\0', "\\0")).into()
}

fn error(sqlstate: &str, message: String) -> PgWireError {
    PgWireError::UserError(error_info("ERROR", sqlstate, message))
}

fn fatal(sqlstate: &str, message: String) -> PgWireError {
    PgWireError::UserError(error_info("FATAL", sqlstate, message))
}

fn as_fatal(error: PgWireError) -> PgWireError {
    let error = ErrorInfo::from(error);
    fatal(&error.code, error.message)
}

/// An error that ends a statement. Where Postgres has no like code, the message starts with ours.
fn failure(error: Error) -> PgWireError {
    let (sqlstate, own) = match error.code {
        Code::ReadOnly => ("25006", false),
        Code::Unauthorized => ("28P01", false),
        Code::Forbidden => ("42501", false),
        Code::NotFound => ("3D000", false),
        Code::TooLarge => ("54000", false),
        Code::PastRetention | Code::Erased => ("72000", true),
        code if code.is_transient() => ("40001", true),
        _ if error.message.starts_with(crate::mixed::UNDETERMINED) => ("42P18", false),
        _ if error.message.contains(crate::subqueries::SEVERAL_ROWS) => ("21000", false),
        _ => ("42000", false),
    };
    let message = if own { format!("{}: {error}", error.code.name()) } else { error.message };
    self::error(sqlstate, message)
}
