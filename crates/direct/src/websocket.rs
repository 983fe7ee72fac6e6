//! WebSocket messages (RFC 6455), read from and written to buffers.
//!
//! `tungstenite` reads and writes the frames' headers. Its whole socket is not used, since that owns
//! its stream, and copies each message into buffers of its own.

use crate::{CLIENT_MESSAGE_BYTES, EDGE_MESSAGE_BYTES, Result, Violation};
use bytes::{Buf, BufMut, BytesMut};
use std::io::Cursor;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

const CONTROL_BYTES: usize = 125;

/// Close codes.
pub const NORMAL: u16 = 1000;
pub const GOING_AWAY: u16 = 1001;
pub const PROTOCOL_ERROR: u16 = 1002;

#[derive(Clone, Debug, PartialEq)]
pub enum Message<Bytes> {
    Binary(Bytes),
    Ping(Bytes),
    Pong(Bytes),
    /// A code and a reason, as [`close_payload`] joins them, or nothing.
    Close(Bytes),
}

/// Reads one connection's messages.
pub struct Reader {
    is_from_client: bool,
    /// What has come of a message that is sent in fragments.
    fragments: Option<BytesMut>,
}

impl Reader {
    pub fn of_client() -> Self {
        Self { is_from_client: true, fragments: None }
    }

    pub fn of_edge() -> Self {
        Self { is_from_client: false, fragments: None }
    }

    /// The size of the fragments that it has taken, of a message whose last has not come.
    pub fn held_bytes(&self) -> usize {
        self.fragments.as_ref().map_or(0, BytesMut::len)
    }

    /// Takes the next message off `input`, if all of it is there. One that would be too large is
    /// refused by its header, so `input` need never hold more than the limit.
    pub fn take(&mut self, input: &mut BytesMut) -> Result<Option<Message<BytesMut>>> {
        while let Some((header, payload)) = self.take_frame(input)? {
            let whole = match (header.opcode, self.fragments.take()) {
                (OpCode::Control(control), fragments) => {
                    self.fragments = fragments;
                    return Ok(Some(match control {
                        Control::Ping => Message::Ping(payload),
                        Control::Pong => Message::Pong(payload),
                        _ => Message::Close(payload),
                    }));
                }
                (OpCode::Data(Data::Binary), None) => payload,
                (OpCode::Data(Data::Continue), Some(mut earlier)) => {
                    earlier.unsplit(payload);
                    earlier
                }
                (OpCode::Data(Data::Text), _) => return Err(Violation("messages must be binary")),
                _ => return Err(Violation("a message's fragments are out of order")),
            };
            if header.is_final {
                return Ok(Some(Message::Binary(whole)));
            }
            self.fragments = Some(whole);
        }
        Ok(None)
    }

    fn take_frame(&self, input: &mut BytesMut) -> Result<Option<(FrameHeader, BytesMut)>> {
        let mut cursor = Cursor::new(&input[..]);
        let parsed = FrameHeader::parse(&mut cursor);
        let parsed = parsed.map_err(|_| Violation("a WebSocket frame has an unknown opcode"))?;
        let Some((header, length)) = parsed else { return Ok(None) };
        self.check(&header, length)?;
        let (start, length) = (cursor.position() as usize, length as usize);
        if input.len() < start + length {
            return Ok(None);
        }
        input.advance(start);
        let mut payload = input.split_to(length);
        header.mask.into_iter().for_each(|mask| apply_mask(&mut payload, mask));
        Ok(Some((header, payload)))
    }

    fn check(&self, header: &FrameHeader, length: u64) -> Result<()> {
        let most = if self.is_from_client { CLIENT_MESSAGE_BYTES } else { EDGE_MESSAGE_BYTES };
        let room = most - self.held_bytes();
        Err(Violation(match header.opcode {
            _ if header.rsv1 || header.rsv2 || header.rsv3 => "no WebSocket extension is in use",
            _ if header.mask.is_some() != self.is_from_client => {
                "a client masks its WebSocket frames, and an edge doesn't"
            }
            OpCode::Control(_) if !header.is_final || length > CONTROL_BYTES as u64 => {
                "a WebSocket control frame is fragmented or too long"
            }
            OpCode::Data(_) if length > room as u64 => {
                "a message is too large: send a request of over 256 KiB by HTTP"
            }
            _ => return Ok(()),
        }))
    }
}

impl Message<&[u8]> {
    /// Adds it to what is to be sent. A client gives a fresh random `mask`, and an edge none.
    pub fn put(&self, out: &mut BytesMut, mask: Option<[u8; 4]>) {
        let (opcode, payload) = match *self {
            Self::Binary(payload) => (OpCode::Data(Data::Binary), payload),
            Self::Ping(payload) => (OpCode::Control(Control::Ping), payload),
            Self::Pong(payload) => (OpCode::Control(Control::Pong), payload),
            Self::Close(payload) => (OpCode::Control(Control::Close), payload),
        };
        let header = FrameHeader { opcode, mask, ..FrameHeader::default() };
        out.reserve(header.len(payload.len() as u64) + payload.len());
        header.format(payload.len() as u64, &mut out.writer()).expect("memory takes any write");
        let start = out.len();
        out.extend_from_slice(payload);
        mask.into_iter().for_each(|mask| apply_mask(&mut out[start..], mask));
    }
}

/// A reason that is too long is cut short.
pub fn close_payload(code: u16, reason: &str) -> Vec<u8> {
    let reason = &reason[..reason.floor_char_boundary(CONTROL_BYTES - size_of_val(&code))];
    [&code.to_be_bytes(), reason.as_bytes()].concat()
}

fn apply_mask(bytes: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = bytes.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}
