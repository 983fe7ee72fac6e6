//! A large reply's body, which leaves a piece at a time as its client reads it.

use crate::encoding::{Encoded, Pieces};
use bytes::Bytes;
use futures::StreamExt;
use std::task::{Context, Poll, Waker, ready};

/// Other replies wait behind no more than this.
pub const PIECE_BYTES: usize = 64 << 10;

pub struct Body {
    at_hand: Bytes,
    /// From the thread that encodes them.
    further: Option<Pieces>,
}

pub enum Piece {
    More(Bytes),
    /// It may be empty.
    Last(Bytes),
    BrokenOff,
}

impl From<Encoded> for Body {
    fn from(encoded: Encoded) -> Self {
        match encoded {
            Encoded::Whole(bytes) => Self { at_hand: bytes, further: None },
            Encoded::Pieces(pieces) => Self { at_hand: Bytes::new(), further: Some(pieces) },
        }
    }
}

impl Body {
    pub fn bytes_at_hand(&self) -> usize {
        self.at_hand.len()
    }

    pub fn poll_piece(&mut self, waker: &Waker) -> Poll<Piece> {
        if let Some(further) = self.further.as_mut().filter(|_| self.at_hand.is_empty()) {
            match ready!(further.poll_next_unpin(&mut Context::from_waker(waker))) {
                Some(Ok(bytes)) => self.at_hand = bytes,
                Some(Err(_)) => return Poll::Ready(Piece::BrokenOff),
                None => self.further = None,
            }
        }
        let piece = self.at_hand.split_to(self.at_hand.len().min(PIECE_BYTES));
        let is_last = self.at_hand.is_empty() && self.further.is_none();
        Poll::Ready(if is_last { Piece::Last(piece) } else { Piece::More(piece) })
    }
}
