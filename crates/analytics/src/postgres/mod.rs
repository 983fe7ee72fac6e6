//! The Postgres protocol. The database's name is the app, and the password is a token.
//!
//! Outside `tidewater dev`, a client that hasn't started TLS is refused before it is asked for its
//! token. The token is checked again for each statement, so one that expires ends its access.

mod allowed;
mod amended;
mod catalog;
mod connection;
mod copy;
mod cursors;
mod duckdb;
mod extended;
mod functions;
mod information;
mod names;
mod parameters;
mod reading;
mod rows;
mod settings;
mod simple;
mod startup;
mod statements;
mod tools;
mod transaction;

use crate::Engine;
use connection::Connection;
use pgwire::api::auth::StartupHandler;
use pgwire::api::cancel::{CancelHandler, DefaultCancelHandler};
use pgwire::api::query::{ExtendedQueryHandler, SimpleQueryHandler};
use pgwire::api::{ConnectionManager, PgWireServerHandlers};
use pgwire::error::{ErrorInfo, PgWireError};
use pgwire::tokio::{TlsAcceptor, process_socket};
use std::sync::Arc;
use std::time::Duration;
use tidewater_auth::Authority;
use tidewater_model::{Code, Error};
use tokio::io::{self, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// Further clients wait in the kernel's queue.
const CONNECTIONS: usize = 1024;
const HANG_UP_CHECK_TIME: Duration = Duration::from_secs(1);

struct Server {
    engine: Engine,
    authority: Authority,
    needs_tls: bool,
    cancels: Arc<ConnectionManager>,
}

/// Serves clients until the process ends, on the engine's threads.
pub fn serve(
    engine: Engine,
    authority: Authority,
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
) {
    let threads = engine.threads().clone();
    let (needs_tls, cancels) = (tls.is_some(), Arc::default());
    let server = Arc::new(Server { engine, authority, needs_tls, cancels });
    let places = Arc::new(Semaphore::new(CONNECTIONS));
    tokio::spawn(async move {
        while let Ok(place) = places.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, _)) => {
                    let handlers = Handlers(Arc::new(Connection::new(server.clone())));
                    let session = converse(socket, tls.clone(), handlers);
                    threads.spawn(async move { (session.await, place).0 });
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a Postgres client");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    });
}

/// pgwire doesn't read while a query runs, so a second handle watches for the client hanging up.
async fn converse(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    handlers: Handlers,
) -> io::Result<()> {
    let socket = socket.into_std()?;
    let watched = TcpStream::from_std(socket.try_clone()?)?;
    let hang_up = async {
        while !watched.ready(Interest::READABLE).await?.is_read_closed() {
            tokio::time::sleep(HANG_UP_CHECK_TIME).await;
        }
        // A request to cancel is sent and closed at once, and must still be read.
        tokio::time::sleep(HANG_UP_CHECK_TIME).await;
        Ok(())
    };
    tokio::select! {
        ended = process_socket(TcpStream::from_std(socket)?, tls, handlers) => ended,
        gone = hang_up => gone,
    }
}

struct Handlers(Arc<Connection>);

impl PgWireServerHandlers for Handlers {
    fn startup_handler(&self) -> Arc<impl StartupHandler> {
        self.0.clone()
    }

    fn simple_query_handler(&self) -> Arc<impl SimpleQueryHandler> {
        self.0.clone()
    }

    fn extended_query_handler(&self) -> Arc<impl ExtendedQueryHandler> {
        self.0.clone()
    }

    fn cancel_handler(&self) -> Arc<impl CancelHandler> {
        Arc::new(DefaultCancelHandler::new(self.0.server.cancels.clone()))
    }
}

fn error_info(severity: &str, sqlstate: &str, message: String) -> Box<ErrorInfo> {
    // A NUL would end the field early, and the rest would be read as other fields.
    ErrorInfo::new(severity.into(), sqlstate.into(), message.replace('\0', "\\0")).into()
}

fn error(sqlstate: &str, message: String) -> PgWireError {
    PgWireError::UserError(error_info("ERROR", sqlstate, message))
}

/// An error that ends a statement. Where Postgres has no like code, the message starts with ours.
fn failure(error: Error) -> PgWireError {
    let (sqlstate, own) = match error.code {
        Code::ReadOnly => ("25006", false),
        Code::Unauthorized => ("28P01", false),
        Code::Forbidden => ("42501", false),
        Code::NotFound => ("3D000", false),
        Code::TooLarge => ("54000", false),
        Code::PastRetention => ("72000", true),
        code if code.is_transient() => ("40001", true),
        _ => ("42000", false),
    };
    let message = if own { format!("{}: {error}", error.code.name()) } else { error.message };
    self::error(sqlstate, message)
}
