//! Golden bytes, for tests alone.
//!
//! Each file in `samples/` is one definition's. A line has a version of its format, some bytes in that
//! version, and what they mean, as JSON with the fields' names. Every line must go on meaning that, so
//! a field or variant that is moved, removed or narrowed fails, and so does a new field with no default.
//! One that is added as [`codec`] says needs no change here, and one that is renamed needs only its
//! name changed in the JSON.
//!
//! `TIDEWATER_ADD_SAMPLES=1 cargo test --workspace --lib golden` adds lines for whatever has none. Run it
//! for a format's new version. A line goes only when its version is no longer read.
//!
//! `shape.rs` says what more is asked of a definition once it has come out.

mod meaning;
mod sampler;
mod shape;

pub use shape::{Shape, check_shape};

use meaning::{Features, difference, meaning};
use sampler::Sampler;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::path::PathBuf;
use tidewater_formats::{Format, codec};

/// How many made-up values are tried in a test, and how many new lines are chosen from.
const TRIED: u64 = 300;
const CANDIDATES: u64 = 30_000;

pub struct Golden<'a, T> {
    pub name: &'a str,
    pub version: u8,
    pub encode: &'a dyn Fn(&T) -> Vec<u8>,
    /// It is given the version of the bytes.
    pub decode: &'a dyn Fn(u8, &'static [u8]) -> Result<T, String>,
}

struct Line {
    version: u8,
    bytes: &'static [u8],
    meaning: Value,
}

pub fn stored<T: Serialize + DeserializeOwned>(name: &str, format: Format) {
    let decode = |_, bytes| format.decode::<T>(bytes).map_err(|error| error.to_string());
    Golden { name, version: format.version, encode: &|it| format.encode(it), decode: &decode }
        .check();
}

/// For a value with no magic of its own, whose `version` is that of whatever holds it.
pub fn inner<T: Serialize + DeserializeOwned>(name: &str, version: u8) {
    Golden::<T> { name, version, encode: &codec::encode, decode: &decode_plain }.check();
}

/// As [`inner`], but it may have no lines yet, since messages are free until a version comes out.
pub fn message<T: Serialize + DeserializeOwned>(name: &str) {
    let name = &format!("message-{name}");
    Golden::<T> { name, version: 1, encode: &codec::encode, decode: &decode_plain }.check_lines();
}

/// For a definition that is stored or hashed in postcard, and so can't gain a field.
pub fn fixed<T: Serialize + DeserializeOwned>(name: &str) {
    let encode = |value: &T| postcard::to_stdvec(value).unwrap();
    let decode = |_, bytes: &[u8]| {
        let value = postcard::from_bytes(bytes).ok().filter(|value| encode(value) == bytes);
        value.ok_or_else(|| "it is stored or hashed in postcard, so it can't gain a field".into())
    };
    Golden { name, version: 1, encode: &encode, decode: &|version, bytes| decode(version, bytes) }
        .check();
}

fn decode_plain<T: DeserializeOwned>(_: u8, bytes: &'static [u8]) -> Result<T, String> {
    codec::decode(bytes).map_err(|error| error.to_string())
}

impl<T: Serialize + Deserialize<'static>> Golden<'_, T> {
    pub fn check(&self) {
        let has_some = self.check_lines().iter().any(|line| line.version == self.version);
        assert!(has_some, "version {} of {} has no golden bytes yet", self.version, self.name);
    }

    fn check_lines(&self) -> Vec<Line> {
        let freezes = std::env::var_os(shape::FREEZE).is_some();
        if freezes || std::env::var_os("TIDEWATER_ADD_SAMPLES").is_some() {
            self.add_lines();
        }
        // Freezing looks further, so that no test later finds a rare part that it missed.
        check_shape(self.name, &self.shape(if freezes { 10 * CANDIDATES } else { 10 * TRIED }));
        for seed in 0..TRIED {
            let line = self.line_of(&Sampler::make(seed));
            self.verify(&line)
                .unwrap_or_else(|why| panic!("{} comes back wrong: {why}", self.name));
        }
        let lines = self.read_lines();
        for (number, line) in (1..).zip(&lines) {
            if let Err(why) = self.verify(line) {
                panic!("line {number} of {} has lost its meaning: {why}", self.path().display());
            }
        }
        lines
    }

    fn shape(&self, values: u64) -> Shape {
        let mut shape = Sampler::shape::<T>(values);
        let first = shape.values().copied().min().unwrap_or_default();
        shape.insert(format!("format {}", self.version), first);
        shape
    }

    fn verify(&self, line: &Line) -> Result<(), String> {
        let found = meaning(&(self.decode)(line.version, line.bytes)?);
        difference(&line.meaning, &found).map_or(Ok(()), Err)
    }

    fn line_of(&self, value: &T) -> Line {
        Line { version: self.version, bytes: (self.encode)(value).leak(), meaning: meaning(value) }
    }

    fn path(&self) -> PathBuf {
        PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("samples/{}.txt", self.name))
    }

    fn read_lines(&self) -> Vec<Line> {
        let parse = |line: &str| {
            let (version, rest) = line.split_once(' ')?;
            let (bytes, meaning) = rest.split_once(' ')?;
            let (bytes, meaning) = (hex::decode(bytes).ok()?, serde_json::from_str(meaning).ok()?);
            Some(Line { version: version.parse().ok()?, bytes: bytes.leak(), meaning })
        };
        let text = std::fs::read_to_string(self.path()).unwrap_or_default();
        text.lines().map(|line| parse(line).expect("a version, bytes and JSON")).collect()
    }

    /// Adds few and short ones that together have every field and variant that this version's lack.
    fn add_lines(&self) {
        let current = self.read_lines().into_iter().filter(|line| line.version == self.version);
        let mut covered: Features = current.flat_map(|it| meaning::features(&it.meaning)).collect();
        let lines = (0..CANDIDATES).map(|seed| self.line_of(&Sampler::make(seed)));
        let mut candidates: Vec<_> = lines.map(|it| (meaning::features(&it.meaning), it)).collect();
        let mut text = std::fs::read_to_string(self.path()).unwrap_or_default();
        loop {
            candidates.iter_mut().for_each(|(new, _)| new.retain(|it| !covered.contains(it)));
            candidates.retain(|(new, _)| !new.is_empty());
            let worth =
                |(new, line): &&(Features, Line)| (new.len() << 20) / (line.bytes.len() + 99);
            let Some((new, line)) = candidates.iter().max_by_key(worth) else { break };
            text += &format!("{} {} {}\n", line.version, hex::encode(line.bytes), line.meaning);
            covered = new.clone();
        }
        std::fs::write(self.path(), text).unwrap();
    }
}

#[cfg(test)]
mod tests;
