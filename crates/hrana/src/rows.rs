//! Rows as JSON, which is most of what a large result costs.
//!
//! They are written in a small buffer, where each short piece is a store of a fixed size, and text is
//! checked and copied eight bytes at a time.

use base64::prelude::BASE64_STANDARD_NO_PAD;
use base64::write::EncoderWriter;
use std::io::{Result, Write};
use tidewater_model::ValueRef;

const BUFFER_BYTES: usize = 2048;
const WORD_BYTES: usize = size_of::<u64>();

/// Writes encoded values as arrays of `width`, with commas between the arrays.
pub(crate) fn write(out: &mut impl Write, values: &[u8], width: usize) -> Result<()> {
    if values.is_empty() {
        return Ok(());
    }
    let mut json = Json { out, buffer: [0; _], len: 0 };
    let mut column = 0;
    json.put(b"[")?;
    for value in ValueRef::decode_all(values) {
        if column >= width.max(1) {
            json.put(b"],[")?;
            column = 0;
        } else if column > 0 {
            json.put(b",")?;
        }
        column += 1;
        json.value(value)?;
    }
    json.put(b"]")?;
    json.drain()
}

struct Json<'a, W> {
    out: &'a mut W,
    buffer: [u8; BUFFER_BYTES],
    len: usize,
}

impl<W: Write> Json<'_, W> {
    #[inline(always)]
    fn value(&mut self, value: ValueRef<'_>) -> Result<()> {
        match value {
            ValueRef::Null => self.put(br#"{"type":"null"}"#),
            ValueRef::Integer(n) => {
                self.put(br#"{"type":"integer","value":""#)?;
                self.write_all(itoa::Buffer::new().format(n).as_bytes())?;
                self.put(br#""}"#)
            }
            ValueRef::Real(x) => {
                self.put(br#"{"type":"float","value":"#)?;
                match x {
                    // JSON has no infinity, but these round to it. SQLite has no NaN.
                    f64::INFINITY => self.put(b"1e999")?,
                    f64::NEG_INFINITY => self.put(b"-1e999")?,
                    _ => serde_json::to_writer(&mut *self, &x)?,
                }
                self.put(b"}")
            }
            ValueRef::Text(text) => {
                self.put(br#"{"type":"text","value":""#)?;
                self.text(text)?;
                self.put(br#""}"#)
            }
            ValueRef::Blob(bytes) => {
                self.put(br#"{"type":"blob","base64":""#)?;
                self.base64(bytes)?;
                self.put(br#""}"#)
            }
        }
    }

    fn base64(&mut self, bytes: &[u8]) -> Result<()> {
        let mut encoder = EncoderWriter::new(self, &BASE64_STANDARD_NO_PAD);
        encoder.write_all(bytes)?;
        encoder.finish().map(drop)
    }

    /// Most text is plain ASCII, and needs no check of its encoding.
    #[inline(always)]
    fn text(&mut self, text: &[u8]) -> Result<()> {
        match self.copy_until(text, |word| to_escape(word) | word & each(0x80))? {
            [] => Ok(()),
            rest => self.escape(rest, text),
        }
    }

    fn escape(&mut self, rest: &[u8], whole: &[u8]) -> Result<()> {
        match str::from_utf8(rest) {
            Ok(valid) => self.escape_valid(valid),
            // A JSON string can't hold it, so its bytes follow in a field that libSQL's clients skip.
            Err(_) => {
                self.escape_valid(&String::from_utf8_lossy(rest))?;
                self.put(br#"","base64":""#)?;
                self.base64(whole)
            }
        }
    }

    fn escape_valid(&mut self, text: &str) -> Result<()> {
        let mut text = text.as_bytes();
        while let [byte, rest @ ..] = self.copy_until(text, to_escape)? {
            match byte {
                b'"' | b'\\' => self.put(&[b'\\', *byte])?,
                b'\x08' => self.put(br"\b")?,
                b'\x0c' => self.put(br"\f")?,
                b'\n' => self.put(br"\n")?,
                b'\r' => self.put(br"\r")?,
                b'\t' => self.put(br"\t")?,
                _ => {
                    let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
                    self.put(&[b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)])?;
                }
            }
            text = rest;
        }
        Ok(())
    }

    /// Copies text up to the first byte in which `stops` sets a bit, and returns the rest.
    #[inline(always)]
    fn copy_until<'t>(&mut self, text: &'t [u8], stops: impl Fn(u64) -> u64) -> Result<&'t [u8]> {
        let mut rest = text;
        while let Some((word, after)) = rest.split_first_chunk::<WORD_BYTES>() {
            if stops(u64::from_le_bytes(*word)) != 0 {
                break;
            }
            self.put(word)?;
            rest = after;
        }
        // Zeros fill a short word, and a zero is always a stop.
        let word = match (rest.first_chunk(), text.last_chunk()) {
            (Some(first), _) => u64::from_le_bytes(*first),
            (None, Some(last)) => {
                u64::from_le_bytes(*last).unbounded_shr(64 - 8 * rest.len() as u32)
            }
            (None, None) => rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
        };
        let plain = stops(word).trailing_zeros() as usize / 8;
        self.put(&word.to_le_bytes())?;
        self.len -= WORD_BYTES - plain;
        Ok(&rest[plain..])
    }

    #[inline(always)]
    fn put<const BYTES: usize>(&mut self, bytes: &[u8; BYTES]) -> Result<()> {
        if self.len > BUFFER_BYTES - BYTES {
            self.drain()?;
        }
        let len = self.len;
        self.buffer[len..len + BYTES].copy_from_slice(bytes);
        self.len = len + BYTES;
        Ok(())
    }

    #[cold]
    fn drain(&mut self) -> Result<()> {
        self.out.write_all(&self.buffer[..std::mem::take(&mut self.len)])
    }
}

impl<W: Write> Write for Json<'_, W> {
    /// It takes every byte, since the base64 encoder fails on a writer that takes only some.
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        for part in bytes.chunks(BUFFER_BYTES) {
            if self.len + part.len() > BUFFER_BYTES {
                self.drain()?;
            }
            self.buffer[self.len..][..part.len()].copy_from_slice(part);
            self.len += part.len();
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> Result<()> {
        self.drain()
    }
}

const fn each(byte: u8) -> u64 {
    u64::from_le_bytes([byte; WORD_BYTES])
}

/// Its lowest set bit is in the first byte that JSON escapes: a control, a quote or a backslash.
/// A subtraction borrows only from later bytes, so those may be marked wrongly.
#[inline(always)]
fn to_escape(word: u64) -> u64 {
    let below = |word: u64, limit| word.wrapping_sub(each(limit));
    let marks = below(word, 0x20) | below(word ^ each(b'"'), 1) | below(word ^ each(b'\\'), 1);
    marks & !word & each(0x80)
}

#[cfg(test)]
mod tests {
    use super::*;
    use base64::Engine;
    use proptest::prelude::*;

    /// The text, after enough of a row that it crosses the buffer's end anywhere.
    fn check(filler: usize, text: &[u8]) {
        let (filler, mut values, mut json) = ("x".repeat(filler), Vec::new(), Vec::new());
        ValueRef::Text(filler.as_bytes()).encode(&mut values);
        ValueRef::Text(text).encode(&mut values);
        write(&mut json, &values, 2).unwrap();
        let exact = match str::from_utf8(text) {
            Ok(_) => String::new(),
            Err(_) => format!(r#","base64":"{}""#, BASE64_STANDARD_NO_PAD.encode(text)),
        };
        let [filler, text] = [filler.as_bytes(), text]
            .map(|it| serde_json::to_string(&String::from_utf8_lossy(it)).unwrap());
        let wanted = format!(
            r#"[{{"type":"text","value":{filler}}},{{"type":"text","value":{text}{exact}}}]"#
        );
        assert_eq!(String::from_utf8(json).unwrap(), wanted);
    }

    #[test]
    fn any_byte_at_any_place_is_written_as_serde_json_writes_it() {
        for length in 1..=3 * WORD_BYTES {
            for (place, byte) in (0..length).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
                let mut text = vec![b'a'; length];
                text[place] = byte;
                check(0, &text);
            }
        }
    }

    #[test]
    fn a_blob_of_any_length_is_written_whole() {
        for length in (0..3 * BUFFER_BYTES).chain([1 << 20]) {
            let blob: Vec<_> = (0..length).map(|at| at as u8).collect();
            let (mut values, mut json) = (Vec::new(), Vec::new());
            ValueRef::Blob(&blob).encode(&mut values);
            write(&mut json, &values, 1).unwrap();
            let base64 = base64::Engine::encode(&BASE64_STANDARD_NO_PAD, &blob);
            assert!(json == format!(r#"[{{"type":"blob","base64":"{base64}"}}]"#).as_bytes());
        }
    }

    proptest! {
        #[test]
        fn mixed_text_is_written_as_serde_json_writes_it(
            filler in BUFFER_BYTES - 200..BUFFER_BYTES,
            text in r#"[ !#a\]\x00-\x1f"\\\x7fé€😀]{0,80}"#,
            bytes in prop::collection::vec(any::<u8>(), 0..40),
        ) {
            check(filler, text.as_bytes());
            check(filler, &[text.as_bytes(), &bytes].concat());
        }
    }
}
