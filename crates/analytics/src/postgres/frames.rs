//! Reads a client's messages. pgwire would buffer a gigabyte for anybody, and panics at a message
//! that is shorter than its fields, so it is given only whole ones that have been checked.

use super::fatal;
use crate::memory::claim_bytes;
use bytes::{Buf, BytesMut};
use pgwire::api::{ClientInfo, PgWireConnectionState};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::PgWireFrontendMessage;
use pgwire::tokio::server::{MaybeTls, PgWireMessageServerCodec};
use tidewater_model::limits::REQUEST_BYTES;
use tokio::io::AsyncReadExt;
use tokio_util::codec::{Decoder, Framed};

pub type Socket = Framed<MaybeTls, PgWireMessageServerCodec<String>>;

const BYTES_BEFORE_LOGIN: usize = 10_000;
const READ_BYTES: usize = 8 << 10;
const KEPT_WRITE_BYTES: usize = 32 << 10;
const CANCEL_REQUEST: [u8; 4] = 80_877_102_u32.to_be_bytes();

/// What has arrived of the next messages.
pub struct Frames(BytesMut);

impl Frames {
    pub fn new(socket: &mut Socket) -> Self {
        Self(socket.read_buffer_mut().split())
    }

    /// `None` once the client has gone. Every error is fatal.
    pub async fn next(
        &mut self,
        socket: &mut Socket,
        is_logged_in: bool,
    ) -> PgWireResult<Option<PgWireFrontendMessage>> {
        // Or an idle connection would keep the room of its largest row.
        let unsent = socket.write_buffer_mut();
        if unsent.is_empty() && unsent.try_reclaim(KEPT_WRITE_BYTES) {
            *unsent = BytesMut::new();
        }
        // The first message has no letter before its length.
        let letters =
            usize::from(!matches!(socket.state(), PgWireConnectionState::AwaitingStartup));
        if !self.fill(socket, letters + 4).await? {
            return Ok(None);
        }
        let length = (&self.0[letters..]).get_u32() as usize;
        let most = if is_logged_in { REQUEST_BYTES } else { BYTES_BEFORE_LOGIN };
        if !(4..=most).contains(&length) {
            return Err(fatal("08P01", format!("a message may have at most {most} bytes here")));
        }
        let _memory = (length > READ_BYTES).then(|| claim_bytes(2 * length)).transpose();
        let _memory = _memory.map_err(|error| fatal("53200", error.message))?;
        if !self.fill(socket, letters + length).await? {
            return Ok(None);
        }
        let mut frame = self.0.split_to(letters + length);
        if length > READ_BYTES {
            // Or the connection would keep the room of its largest message.
            self.0 = self.0[..].into();
        }
        let letter = frame[..letters].first().copied();
        Fields(&frame[letters + 4..]).check(letter).ok_or_else(malformed)?;
        socket.codec_mut().decode(&mut frame).ok().flatten().ok_or_else(malformed).map(Some)
    }

    async fn fill(&mut self, socket: &mut Socket, bytes: usize) -> PgWireResult<bool> {
        while self.0.len() < bytes {
            self.0.reserve(READ_BYTES);
            if socket.get_mut().read_buf(&mut self.0).await? == 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn malformed() -> PgWireError {
    fatal("08P01", "this is not a valid message of the Postgres protocol".into())
}

/// The rest of a message's body.
struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    /// `None` unless it holds every field of its kind of message.
    fn check(mut self, letter: Option<u8>) -> Option<()> {
        match letter {
            None if self.0.starts_with(&CANCEL_REQUEST) => self.skip(12),
            None => self.skip(4).filter(|()| self.0.ends_with(b"\0")),
            Some(b'Q' | b'p' | b'f') => self.texts(1),
            Some(b'P') => self.texts(2).and_then(|()| self.list(|it| it.skip(4))),
            Some(b'B') => {
                self.texts(2)?;
                self.list(|it| it.skip(2))?;
                self.list(|it| {
                    let length = it.0.try_get_i32().ok().filter(|length| *length >= -1)?;
                    it.skip(length.max(0) as usize)
                })?;
                self.list(|it| it.skip(2))
            }
            Some(b'D' | b'C') => self.skip(1).and_then(|()| self.texts(1)),
            Some(b'E') => self.texts(1).and_then(|()| self.skip(4)),
            Some(_) => Some(()),
        }
    }

    fn skip(&mut self, bytes: usize) -> Option<()> {
        self.0.split_off(..bytes).map(drop)
    }

    fn texts(&mut self, count: usize) -> Option<()> {
        (0..count).try_for_each(|_| self.skip(self.0.iter().position(|byte| *byte == 0)? + 1))
    }

    fn list(&mut self, item: impl Fn(&mut Self) -> Option<()>) -> Option<()> {
        (0..self.0.try_get_u16().ok()?).try_for_each(|_| item(self))
    }
}
