//! The frames that an edge sends, and the rows in its replies.

use crate::fields::{Fields, put_bytes32, put_count32, put_frame, put_text8};
use crate::{Result, Violation};
use tidewater_model::{NodeId, ValueRef};

const REPLY: u8 = 1;
const MORE: u8 = 2;
const COLUMNS: u8 = 3;
const CLOSING: u8 = 4;

const HAS_MORE: u8 = 1;
const IS_ROWS: u8 = 2;
const IS_BROKEN: u8 = 4;
const NO_LEADER: u32 = u32::MAX;

#[derive(Clone, Debug, PartialEq)]
pub enum FromEdge<'a> {
    Reply {
        head: ReplyHead<'a>,
        body: &'a [u8],
    },
    More {
        id: u32,
        has_more: bool,
        body: &'a [u8],
    },
    /// A `MORE` which says that the rest of the reply is lost.
    BrokenOff {
        id: u32,
    },
    Columns {
        slot: u16,
        json: &'a [u8],
    },
    Closing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ReplyHead<'a> {
    pub id: u32,
    /// Whether a [`FromEdge::More`] follows.
    pub has_more: bool,
    /// Whether the whole body is a series of [`StatementRows`], and not JSON.
    pub is_rows: bool,
    pub status: u16,
    pub leader: Option<NodeId>,
    /// Which of the leader's loops ran the request.
    pub leaders_loop: u8,
    /// `Tidewater-Position`, or empty.
    pub position: &'a str,
}

impl<'a> FromEdge<'a> {
    /// Takes the first frame off what is left of a message. One of an unknown kind gives `None`.
    pub fn take(message: &mut &'a [u8]) -> Result<Option<Self>> {
        let (kind, mut fields) = Fields::of_frame(message)?;
        Ok(Some(match kind {
            REPLY => Self::Reply { head: ReplyHead::read(&mut fields)?, body: fields.rest() },
            MORE => {
                let (id, flags) = (fields.u32()?, fields.u8()?);
                match flags & IS_BROKEN {
                    0 => Self::More { id, has_more: flags & HAS_MORE != 0, body: fields.rest() },
                    _ => Self::BrokenOff { id },
                }
            }
            COLUMNS => Self::Columns { slot: fields.slot()?, json: fields.rest() },
            CLOSING => Self::Closing,
            _ => return Ok(None),
        }))
    }

    /// Adds it to a message.
    pub fn put(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Reply { head, body } => head.put_with(out, |out| out.extend_from_slice(body)),
            Self::More { id, has_more, body } => put_frame(out, MORE, |out| {
                out.extend(id.to_le_bytes());
                out.push(if has_more { HAS_MORE } else { 0 });
                out.extend_from_slice(body);
            }),
            Self::BrokenOff { id } => put_frame(out, MORE, |out| {
                out.extend(id.to_le_bytes());
                out.push(IS_BROKEN);
            }),
            Self::Columns { slot, json } => put_frame(out, COLUMNS, |out| {
                out.extend(slot.to_le_bytes());
                out.extend_from_slice(json);
            }),
            Self::Closing => put_frame(out, CLOSING, |_| ()),
        }
    }
}

impl<'a> ReplyHead<'a> {
    fn read(fields: &mut Fields<'a>) -> Result<Self> {
        let (id, flags, status) = (fields.u32()?, fields.u8()?, fields.u16()?);
        let leader = Some(fields.u32()?).filter(|it| *it != NO_LEADER).map(NodeId);
        let (leaders_loop, position) = (fields.u8()?, fields.text8()?);
        let (has_more, is_rows) = (flags & HAS_MORE != 0, flags & IS_ROWS != 0);
        Ok(Self { id, has_more, is_rows, status, leader, leaders_loop, position })
    }

    /// Adds a `REPLY` to a message, with a body that `body` writes in place.
    pub fn put_with(&self, out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
        put_frame(out, REPLY, |out| {
            out.extend(self.id.to_le_bytes());
            out.push(u8::from(self.has_more) * HAS_MORE + u8::from(self.is_rows) * IS_ROWS);
            out.extend(self.status.to_le_bytes());
            out.extend(self.leader.map_or(NO_LEADER, |node| node.0).to_le_bytes());
            out.push(self.leaders_loop);
            put_text8(out, self.position);
            body(out);
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Columns<'a> {
    Slot(u16),
    Json(&'a [u8]),
}

/// What one statement of a `RUN` returned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StatementRows<'a> {
    pub columns: Columns<'a>,
    pub affected: u64,
    pub last_insert_rowid: Option<i64>,
    /// Row after row, as [`ValueRef::encode`] writes them.
    pub values: &'a [u8],
}

impl<'a> StatementRows<'a> {
    /// Takes the first statement's part off what is left of a body.
    pub fn take(body: &mut &'a [u8]) -> Result<Self> {
        let mut fields = Fields(body);
        let columns = match fields.slot_or_zero()? {
            0 => Columns::Json(fields.text32()?.as_bytes()),
            slot => Columns::Slot(slot),
        };
        let affected = fields.u64()?;
        let last_insert_rowid = match fields.value()? {
            ValueRef::Null => None,
            ValueRef::Integer(rowid) => Some(rowid),
            _ => return Err(Violation("a rowid is not an integer")),
        };
        let values = fields.u32().and_then(|length| fields.bytes(length as usize))?;
        *body = fields.0;
        Ok(Self { columns, affected, last_insert_rowid, values })
    }

    /// It ends after the first that is malformed.
    pub fn values(&self) -> impl Iterator<Item = Result<ValueRef<'a>>> + use<'a> {
        let mut fields = Fields(self.values);
        std::iter::from_fn(move || {
            (!fields.0.is_empty()).then(|| fields.value().inspect_err(|_| fields.0 = &[]))
        })
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        self.put_all_but_values(out);
        out.extend_from_slice(self.values);
    }

    /// For a sender that follows it with the values from where they are.
    pub fn put_all_but_values(&self, out: &mut Vec<u8>) {
        match self.columns {
            Columns::Slot(slot) => out.extend(slot.to_le_bytes()),
            Columns::Json(json) => {
                out.extend([0, 0]);
                put_bytes32(out, json);
            }
        }
        out.extend(self.affected.to_le_bytes());
        self.last_insert_rowid.map_or(ValueRef::Null, ValueRef::Integer).encode(out);
        put_count32(out, self.values.len());
    }
}
