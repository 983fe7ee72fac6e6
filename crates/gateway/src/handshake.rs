//! A client's TLS handshake, which gives it HTTP/2 only if that is its first choice.
//!
//! Node's `fetch` offers HTTP/2 second, and is worse off with it: while it sends a body of over
//! 10 MB, it throws away the replies to all other requests on the connection.

use std::io;
use std::sync::Arc;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::rustls::{ServerConfig, ServerConnection};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor};

const HTTP2: &[u8] = b"h2";
/// What a new session of rustls holds for a client that is behind.
const UNSENT_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub struct Tls {
    http1: Arc<ServerConfig>,
    http2: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(acceptor: &TlsAcceptor) -> Self {
        let http1 = acceptor.config().clone();
        let mut http2 = ServerConfig::clone(&http1);
        http2.alpn_protocols = vec![HTTP2.into()];
        Self { http1, http2: http2.into() }
    }

    pub async fn accept<S>(self, socket: S) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let first_choice = start.client_hello().alpn().and_then(|mut offers| offers.next());
        let config = if first_choice == Some(HTTP2) { self.http2 } else { self.http1 };
        start.into_stream(config).await
    }

    /// Goes on with a session that has long had its handshake.
    pub async fn resume<S>(
        &self,
        socket: S,
        mut session: ServerConnection,
    ) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        session.set_buffer_limit(Some(UNSENT_BYTES));
        TlsAcceptor::from(self.http1.clone()).accept_with(socket, |fresh| *fresh = session).await
    }
}
