//! The frames that a client sends.

use crate::fields::{Fields, fitted, put_bytes32, put_count16, put_frame, put_text8, put_text16};
use crate::{Result, Violation};
use std::borrow::Cow;
use tidewater_model::{Value, ValueRef};

const TOKEN: u8 = 1;
const SQL: u8 = 2;
const POST: u8 = 3;
const RUN: u8 = 4;
const CANCEL: u8 = 5;

#[derive(Clone, Debug, PartialEq)]
pub enum FromClient<'a> {
    Token { slot: u16, token: &'a str },
    Sql { slot: u16, text: &'a str },
    Post { head: Head<'a>, body: &'a [u8] },
    Run { head: Head<'a>, mode: Mode, statements: Vec<Statement<'a>> },
    Cancel { id: u32 },
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Head<'a> {
    pub id: u32,
    /// A slot, or 0 for no token.
    pub token: u16,
    /// The `Idempotency-Key`, or empty.
    pub key: &'a str,
    pub path: &'a str,
    pub headers: Vec<(&'a str, &'a str)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Exactly one statement, with no transaction round it.
    Alone,
    Write,
    Read,
    Deferred,
}

impl Mode {
    pub const ALL: [Self; 4] = [Self::Alone, Self::Write, Self::Read, Self::Deferred];

    /// The statement that starts its transaction, as `@libsql/client` spells it.
    pub fn begin(self) -> Option<&'static str> {
        match self {
            Self::Alone => None,
            Self::Write => Some("BEGIN IMMEDIATE"),
            Self::Read => Some("BEGIN TRANSACTION READONLY"),
            Self::Deferred => Some("BEGIN DEFERRED"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sql<'a> {
    Slot(u16),
    Text(&'a str),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Statement<'a> {
    pub sql: Sql<'a>,
    pub args: Cow<'a, [Value]>,
    pub named_args: Cow<'a, [(String, Value)]>,
}

impl<'a> FromClient<'a> {
    /// Takes the first frame off what is left of a message.
    pub fn take(message: &mut &'a [u8]) -> Result<Self> {
        let (kind, mut fields) = Fields::of_frame(message)?;
        let frame = match kind {
            TOKEN => Self::Token { slot: fields.slot()?, token: fields.rest_as_text()? },
            SQL => Self::Sql { slot: fields.slot()?, text: fields.rest_as_text()? },
            POST => Self::Post { head: Head::read(&mut fields)?, body: fields.rest() },
            RUN => {
                let (head, mode) = (Head::read(&mut fields)?, usize::from(fields.u8()?));
                let mode = *Mode::ALL.get(mode).ok_or(Violation("modes go from 0 to 3"))?;
                let count = fields.u16()?;
                if mode == Mode::Alone && count != 1 {
                    return Err(Violation("mode 0 takes exactly one statement"));
                }
                Self::Run { head, mode, statements: fields.list(count, Statement::read)? }
            }
            CANCEL => Self::Cancel { id: fields.u32()? },
            _ => return Err(Violation("a frame is of an unknown kind")),
        };
        fields.end(frame)
    }

    /// Adds it to a message. It panics if a text or a list is too long for its field.
    pub fn put(&self, out: &mut Vec<u8>) {
        match self {
            Self::Token { slot, token } => put_slot(out, TOKEN, *slot, token),
            Self::Sql { slot, text } => put_slot(out, SQL, *slot, text),
            Self::Post { head, body } => put_frame(out, POST, |out| {
                head.put(out);
                out.extend_from_slice(body);
            }),
            Self::Run { head, mode, statements } => put_frame(out, RUN, |out| {
                head.put(out);
                out.push(*mode as u8);
                put_count16(out, statements.len());
                statements.iter().for_each(|statement| statement.put(out));
            }),
            Self::Cancel { id } => put_frame(out, CANCEL, |out| out.extend(id.to_le_bytes())),
        }
    }
}

fn put_slot(out: &mut Vec<u8>, kind: u8, slot: u16, text: &str) {
    put_frame(out, kind, |out| {
        out.extend(slot.to_le_bytes());
        out.extend_from_slice(text.as_bytes());
    });
}

impl<'a> Head<'a> {
    fn read(fields: &mut Fields<'a>) -> Result<Self> {
        let (id, token) = (fields.u32()?, fields.slot_or_zero()?);
        let (key, path, count) = (fields.text8()?, fields.text16()?, fields.u8()?);
        let headers = fields.list(count, |it| Ok((it.text8()?, it.text16()?)))?;
        Ok(Self { id, token, key, path, headers })
    }

    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.id.to_le_bytes());
        out.extend(self.token.to_le_bytes());
        put_text8(out, self.key);
        put_text16(out, self.path);
        out.push(fitted(self.headers.len()));
        for (name, value) in &self.headers {
            put_text8(out, name);
            put_text16(out, value);
        }
    }
}

impl<'a> Statement<'a> {
    pub fn new(sql: Sql<'a>, args: impl Into<Cow<'a, [Value]>>) -> Self {
        Self { sql, args: args.into(), named_args: Cow::Borrowed(&[]) }
    }

    fn read(fields: &mut Fields<'a>) -> Result<Self> {
        let sql = match fields.slot_or_zero()? {
            0 => Sql::Text(fields.text32()?),
            slot => Sql::Slot(slot),
        };
        let value = |fields: &mut Fields<'a>| fields.value().map(ValueRef::to_value);
        let count = fields.u16()?;
        let args = fields.list(count, value)?.into();
        let count = fields.u16()?;
        let named_args = fields.list(count, |it| Ok((it.text16()?.into(), value(it)?)))?.into();
        Ok(Self { sql, args, named_args })
    }

    fn put(&self, out: &mut Vec<u8>) {
        match self.sql {
            Sql::Slot(slot) => out.extend(slot.to_le_bytes()),
            Sql::Text(text) => {
                out.extend([0, 0]);
                put_bytes32(out, text.as_bytes());
            }
        }
        put_count16(out, self.args.len());
        self.args.iter().for_each(|value| value.as_ref().encode(out));
        put_count16(out, self.named_args.len());
        for (name, value) in &*self.named_args {
            put_text16(out, name);
            value.as_ref().encode(out);
        }
    }
}
