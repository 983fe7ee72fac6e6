//! One client, from its first byte to its last. Until it has logged in it gets little time and
//! memory, and none of its SQL is read. After that its token is checked at every message.

use super::connection::Connection;
use super::frames::{Frames, Socket};
use super::{as_fatal, failure, fatal};
use futures::SinkExt;
use pgwire::api::NoopHandler;
use pgwire::api::cancel::DefaultCancelHandler;
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage as Asked};
use pgwire::tokio::TlsAcceptor;
use pgwire::tokio::server::{negotiate_tls, process_error, process_message};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{self, Interest};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};

/// For TLS, the greeting and the password to have come.
const LOGIN_TIME: Duration = Duration::from_secs(15);
const HANG_UP_CHECK_TIME: Duration = Duration::from_secs(1);
/// For the client to read why it is dropped.
const PARTING_TIME: Duration = Duration::from_secs(5);

pub struct Conversation {
    pub connection: Arc<Connection>,
    /// If there is no place for it, it may only cancel another's query. This is the limit.
    pub crowded_at: Option<usize>,
}

impl Conversation {
    /// Nothing reads while a query runs, so a second handle watches for the client hanging up.
    pub async fn hold(self, socket: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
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
            ended = self.talk(TcpStream::from_std(socket)?, tls) => ended,
            gone = hang_up => gone,
        }
    }

    async fn talk(&self, socket: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
        let deadline = Instant::now() + LOGIN_TIME;
        let Some(mut socket) = timeout_at(deadline, negotiate_tls(socket, tls)).await?? else {
            return Ok(());
        };
        let last_words = self.answer_all(&mut socket, deadline).await.err();
        let part = async {
            if let Some(error) = last_words {
                let error = ErrorInfo::from(as_fatal(error));
                socket.feed(PgWireBackendMessage::ErrorResponse(error.into())).await?;
            }
            socket.close().await?;
            // Closing with input unread would reset the connection, and lose the error.
            io::copy(socket.get_mut(), &mut io::sink()).await.map(drop)
        };
        timeout(PARTING_TIME, part).await?
    }

    /// An error here ends the connection.
    async fn answer_all(&self, socket: &mut Socket, deadline: Instant) -> PgWireResult<()> {
        let (connection, mut frames) = (&self.connection, Frames::new(socket));
        loop {
            let login = connection.login.get();
            let next = frames.next(socket, login.is_some());
            let too_slow = |_| fatal("57014", "the login took too long".into());
            let message = match login {
                Some(_) => next.await?,
                None => timeout_at(deadline, next).await.map_err(too_slow)??,
            };
            let Some(message) = message.filter(|it| !matches!(it, Asked::Terminate(_))) else {
                return Ok(());
            };
            let cancels_another = matches!(message, Asked::CancelRequest(_));
            if let Some(limit) = self.crowded_at.filter(|_| !cancels_another) {
                let advice = format!("too many clients already: this node takes {limit}");
                return Err(fatal("53300", advice));
            }
            if let Some(login) = login {
                connection.server.authority.verify(login.token.as_deref()).map_err(failure)?;
            }
            let is_extended = message.is_extended_query();
            match self.answer(socket, message).await {
                Ok(()) if cancels_another => return Ok(()),
                Ok(()) => {}
                Err(error) if login.is_none() || matches!(error, PgWireError::IoError(_)) => {
                    return Err(error);
                }
                Err(error) => process_error(socket, error, is_extended).await?,
            }
        }
    }

    async fn answer(&self, socket: &mut Socket, message: Asked) -> PgWireResult<()> {
        let own = || self.connection.clone();
        let cancels = DefaultCancelHandler::new(self.connection.server.cancels.clone());
        process_message(message, socket, own(), own(), own(), NoopHandler.into(), cancels.into())
            .await
    }
}
