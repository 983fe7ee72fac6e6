//! A connection inside another, for when no new socket can be opened to a peer that is well. A firewall
//! that drops only new connections does that.
//!
//! The inner connection has its own TLS, greeting and calls, so nothing above knows of the tunnel. Its bytes go
//! in pieces, of which only a few are on their way at once, so that no heartbeat waits long behind them.

use crate::connection::Connection;
use crate::frame::{self, Traffic};
use crate::{Net, dial};
use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use std::{io, sync::Arc};
use tidewater_model::updates::Since;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::{Semaphore, mpsc};

const PIECE_BYTES: usize = 32 << 10;
const PIECES_ON_THEIR_WAY: usize = 8;

/// The body of a [`Kind::Piece`](frame::Kind::Piece), whose call number names the tunnel.
#[derive(Serialize, Deserialize)]
pub(crate) enum Piece {
    Open,
    Bytes(Bytes),
    /// The receiver has passed some bytes on, and has room for more.
    Taken,
    End,
}

/// One end's queue. It holds at most twice [`PIECES_ON_THEIR_WAY`], and the end.
pub(crate) type Mouth = mpsc::UnboundedSender<Piece>;

/// One end of a tunnel, on the connection that carries it.
struct Tunnel {
    carrier: Arc<Connection>,
    number: u64,
    version: Since<4, ()>,
}

impl Net {
    /// For a connection for large frames, whose socket has failed to open with this error.
    pub(crate) fn tunnel_for(&self, inner: &Connection, error: &io::Error) -> Option<DuplexStream> {
        let is_for_large =
            matches!(inner.traffic, Traffic::Overflow | Traffic::Copy | Traffic::Bulk);
        let is_turned_away =
            error.raw_os_error().is_some() || error.kind() == io::ErrorKind::TimedOut;
        let carrier =
            self.existing(inner.peer, Traffic::Fast).filter(|_| is_for_large && is_turned_away)?;
        let carrier = Some(carrier).filter(|it| it.is_open() && !it.is_silent(self))?;
        let version = Since::new(self.own_version().bound_to?, ())?;
        Some(Tunnel { carrier, number: rand::random(), version }.start(self, Some(Piece::Open)))
    }

    pub(crate) fn take_piece(&self, carrier: &Arc<Connection>, number: u64, body: &[u8]) {
        let Some(piece) = frame::decode::<Since<4, Piece>>(body) else { return };
        if !matches!(*piece, Piece::Open) {
            return carrier.pass_to_tunnel(number, piece.into_inner());
        }
        let tunnel = Tunnel { carrier: carrier.clone(), number, version: piece.map(drop) };
        let stream = tunnel.start(self, None);
        if !self.0.closing.is_cancelled() {
            self.0.runtime.spawn(dial::adopt_tunnel(self.clone(), stream));
        }
    }
}

impl Tunnel {
    /// The stream ends when its other end is dropped, or the carrier closes.
    fn start(self, net: &Net, first: Option<Piece>) -> DuplexStream {
        let ((near, far), (mouth, pieces)) =
            (tokio::io::duplex(PIECE_BYTES), mpsc::unbounded_channel());
        self.carrier.set_tunnel(self.number, Some(mouth));
        first.into_iter().for_each(|piece| self.send(piece));
        net.0.runtime.spawn(async move {
            let _ = self.pump(far, pieces).await;
            self.send(Piece::End);
            self.carrier.set_tunnel(self.number, None);
        });
        near
    }

    fn send(&self, piece: Piece) {
        self.carrier.send_piece(self.number, &self.version.map(|()| piece));
    }

    async fn pump(
        &self,
        stream: DuplexStream,
        mut pieces: mpsc::UnboundedReceiver<Piece>,
    ) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let room = Semaphore::new(PIECES_ON_THEIR_WAY);
        let inward = async {
            loop {
                match pieces.recv().await {
                    Some(Piece::Bytes(bytes)) => {
                        writer.write_all(&bytes).await?;
                        self.send(Piece::Taken);
                    }
                    Some(Piece::Taken) => room.add_permits(1),
                    Some(Piece::Open | Piece::End) | None => return Ok(()),
                }
            }
        };
        let outward = async {
            loop {
                room.acquire().await.expect("it is never closed").forget();
                let mut bytes = BytesMut::with_capacity(PIECE_BYTES);
                if reader.read_buf(&mut bytes).await? == 0 {
                    return Ok(());
                }
                self.send(Piece::Bytes(bytes.freeze()));
            }
        };
        tokio::select! {
            ended = inward => ended,
            ended = outward => ended,
        }
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Since<4, Piece>>("piece");
}
