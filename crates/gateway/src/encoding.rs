//! Turns a reply into JSON: a small one at once, and a large one on another thread as its client
//! reads it, because JSON can be many times the size of the rows.

use crate::encoders::Turn;
use crate::unsent::{Unsent, counted_json};
use axum::body::Body;
use bytes::Bytes;
use futures::Stream;
use std::io::{self, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use tidewater_hrana::Encode;
use tidewater_threads::workers::{self, Priority};
use tokio::sync::mpsc;

/// Past this, parsing or encoding would keep the node's other requests waiting too long.
pub const HEAVY_BYTES: usize = 128 << 10;
pub const PIECE_BYTES: usize = 128 << 10;
const PIECES_AHEAD: usize = 2;

pub enum Encoded {
    Whole(Bytes),
    Pieces(Pieces),
}

/// The pieces break off only if their memory, or that of `unsent`, is revoked.
pub fn encode(
    message: impl Encode + Send + 'static,
    database: &str,
    unsent: Option<Unsent>,
) -> Encoded {
    let weight = message.weight();
    if weight < HEAVY_BYTES {
        let mut json = Vec::with_capacity(512 + 3 * weight);
        message.encode(&mut json).expect("memory takes any write");
        return Encoded::Whole(counted_json(json, database));
    }
    let ((sender, pieces), database) = (mpsc::channel(PIECES_AHEAD), Arc::from(database));
    tokio::spawn(async move {
        tokio::select! {
            _ = send_pieces(message, database, &sender) => {}
            () = sender.closed() => {}
            Some(_) = async { Some(unsent?.revoked().await) } => {}
        }
    });
    Encoded::Pieces(Pieces(Some(pieces)))
}

/// An empty piece marks the end. If this is dropped, the thread's next write fails.
async fn send_pieces(
    message: impl Encode + Send + 'static,
    database: Arc<str>,
    sender: &mpsc::Sender<Bytes>,
) -> Option<()> {
    let turn = Turn::take(&database).await?;
    let (writer, mut written) = mpsc::channel(1);
    let mut out = PieceWriter { piece: Vec::with_capacity(PIECE_BYTES), sender: writer };
    let encoded = workers::run(Priority::Client, move || message.encode(&mut out).and(out.flush()));
    let mut next = None;
    while let Some(piece) = written.recv().await {
        tokio::select! {
            biased;
            room = sender.reserve() => room.ok()?.send(counted_json(piece, &database)),
            () = turn.is_wanted() => {
                next = Some(piece);
                break;
            }
        }
    }
    match next {
        Some(next) => send_from_memory(next, (written, turn), &database, sender).await?,
        None => drop(turn),
    }
    encoded.await.ok()?;
    sender.send(Bytes::new()).await.ok()
}

/// Frees the turn by taking the rest of the pieces at once. They count as an unread reply until they have left.
async fn send_from_memory(
    next: Vec<u8>,
    (mut written, turn): (mpsc::Receiver<Vec<u8>>, Turn),
    database: &str,
    sender: &mpsc::Sender<Bytes>,
) -> Option<()> {
    let (unsent, mut pieces) = (Unsent::new(database), vec![next]);
    unsent.recount(0, PIECE_BYTES);
    let send = async {
        while let Some(piece) = written.recv().await {
            unsent.recount(0, PIECE_BYTES);
            pieces.push(piece);
        }
        drop(turn);
        for piece in pieces {
            sender.reserve().await.ok()?.send(counted_json(piece, database));
            unsent.recount(PIECE_BYTES, 0);
        }
        Some(())
    };
    tokio::select! {
        biased;
        _ = unsent.revoked() => None,
        sent = send => sent,
    }
}

/// It fails if it breaks off, so that no client takes a part for the whole.
pub struct Pieces(Option<mpsc::Receiver<Bytes>>);

impl Stream for Pieces {
    type Item = io::Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Some(pieces) = &mut self.0 else { return Poll::Ready(None) };
        let piece = ready!(pieces.poll_recv(cx));
        self.0.take_if(|_| piece.as_ref().is_none_or(Bytes::is_empty));
        let piece = piece.ok_or_else(|| io::ErrorKind::OutOfMemory.into());
        Poll::Ready(Some(piece).filter(|piece| !piece.as_ref().is_ok_and(Bytes::is_empty)))
    }
}

impl From<Encoded> for Body {
    fn from(encoded: Encoded) -> Self {
        match encoded {
            Encoded::Whole(json) => json.into(),
            Encoded::Pieces(pieces) => Self::from_stream(pieces),
        }
    }
}

/// Hands on each piece once it is full, without copying it.
struct PieceWriter {
    piece: Vec<u8>,
    sender: mpsc::Sender<Vec<u8>>,
}

impl Write for PieceWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == PIECE_BYTES {
            self.flush()?;
            self.piece.reserve_exact(PIECE_BYTES);
        }
        let taken = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        let piece = std::mem::take(&mut self.piece);
        let sent = if piece.is_empty() { Ok(()) } else { self.sender.blocking_send(piece) };
        sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::TryStreamExt;

    const BYTES: usize = 8 * PIECE_BYTES;

    struct Large;

    impl Encode for Large {
        fn weight(&self) -> usize {
            BYTES
        }

        fn encode(self, out: &mut impl Write) -> io::Result<()> {
            (0..BYTES / 1024).try_for_each(|_| out.write_all(&[b'x'; 1024]))
        }
    }

    #[tokio::test]
    async fn a_reply_whose_turn_is_wanted_arrives_whole() {
        let mut replies = Vec::new();
        // Each has begun before the next is asked for, so the last needs another's turn.
        for number in 0..=crate::encoders::TURNS {
            let Encoded::Pieces(mut pieces) = encode(Large, &number.to_string(), None) else {
                panic!("it is large");
            };
            replies.push((pieces.try_next().await.unwrap().unwrap().len(), pieces));
        }
        for (first, rest) in replies {
            let add = async |sum, piece: Bytes| Ok(sum + piece.len());
            assert_eq!(rest.try_fold(first, add).await.unwrap(), BYTES);
        }
    }
}
