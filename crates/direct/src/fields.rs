//! The numbers, texts and values that frames are made of.

use crate::{Result, SLOTS, Violation};
use tidewater_model::ValueRef;

const SHORT: Violation = Violation("a frame ends in the middle of a field");

/// What is left of a message or of a frame.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    /// Takes the first frame off a message, and returns its kind and its fields.
    pub fn of_frame(message: &mut &'a [u8]) -> Result<(u8, Self)> {
        let mut all = Self(message);
        let frame = all.u32().and_then(|length| all.bytes(length as usize));
        let mut frame = Self(frame.map_err(|_| Violation("a message ends inside a frame"))?);
        *message = all.0;
        Ok((frame.u8()?, frame))
    }

    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or(SHORT)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk().ok_or(SHORT)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn u8(&mut self) -> Result<u8> {
        self.array().map(u8::from_le_bytes)
    }

    pub fn u16(&mut self) -> Result<u16> {
        self.array().map(u16::from_le_bytes)
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_le_bytes)
    }

    pub fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_le_bytes)
    }

    pub fn slot_or_zero(&mut self) -> Result<u16> {
        let slot = self.u16()?;
        if slot <= SLOTS { Ok(slot) } else { Err(Violation("slots go from 1 to 4096")) }
    }

    pub fn slot(&mut self) -> Result<u16> {
        match self.slot_or_zero()? {
            0 => Err(Violation("slot 0 can't be filled")),
            slot => Ok(slot),
        }
    }

    fn text(&mut self, length: usize) -> Result<&'a str> {
        str::from_utf8(self.bytes(length)?).map_err(|_| Violation("a text is not valid UTF-8"))
    }

    pub fn text8(&mut self) -> Result<&'a str> {
        self.u8().and_then(|length| self.text(length.into()))
    }

    pub fn text16(&mut self) -> Result<&'a str> {
        self.u16().and_then(|length| self.text(length.into()))
    }

    pub fn text32(&mut self) -> Result<&'a str> {
        self.u32().and_then(|length| self.text(length as usize))
    }

    pub fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    pub fn rest_as_text(&mut self) -> Result<&'a str> {
        self.text(self.0.len())
    }

    /// A list of `count` items. No item is empty, so a false count reserves no more than the frame backs.
    pub fn list<T>(
        &mut self,
        count: impl Into<usize>,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let count = count.into();
        let mut items = Vec::with_capacity(count.min(self.0.len()));
        for _ in 0..count {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn value(&mut self) -> Result<ValueRef<'a>> {
        let (value, rest) = ValueRef::take(self.0).ok_or(Violation("a value is malformed"))?;
        self.0 = rest;
        Ok(value)
    }

    pub fn end<T>(self, frame: T) -> Result<T> {
        if self.0.is_empty() { Ok(frame) } else { Err(Violation("a frame has bytes left over")) }
    }
}

/// Adds a frame whose fields `fill` writes.
pub(crate) fn put_frame(out: &mut Vec<u8>, kind: u8, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0, 0, 0, 0, kind]);
    fill(out);
    let length: u32 = fitted(out.len() - start - size_of::<u32>());
    out[start..][..size_of::<u32>()].copy_from_slice(&length.to_le_bytes());
}

pub(crate) fn put_text8(out: &mut Vec<u8>, text: &str) {
    out.push(fitted(text.len()));
    out.extend_from_slice(text.as_bytes());
}

pub(crate) fn put_count16(out: &mut Vec<u8>, count: usize) {
    out.extend_from_slice(&fitted::<u16>(count).to_le_bytes());
}

pub(crate) fn put_text16(out: &mut Vec<u8>, text: &str) {
    put_count16(out, text.len());
    out.extend_from_slice(text.as_bytes());
}

pub(crate) fn put_count32(out: &mut Vec<u8>, count: usize) {
    out.extend_from_slice(&fitted::<u32>(count).to_le_bytes());
}

pub(crate) fn put_bytes32(out: &mut Vec<u8>, bytes: &[u8]) {
    put_count32(out, bytes.len());
    out.extend_from_slice(bytes);
}

pub(crate) fn fitted<T: TryFrom<usize>>(count: usize) -> T {
    T::try_from(count).ok().expect("whoever writes a frame keeps its fields within their sizes")
}
