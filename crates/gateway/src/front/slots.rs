//! What a direct connection remembers, so that it is sent only once: tokens, statements and columns.

use rustc_hash::FxHashMap;
use std::sync::Arc;
use tidewater_auth::Recalled;
use tidewater_direct::{Columns, FromEdge, Result, SLOT_BYTES, SLOTS, Violation};

const EMPTY: Violation = Violation("a request names a slot that is empty");
const SCHEME: &str = "Bearer ";
/// The columns' slots start afresh once they hold this much.
const COLUMN_BYTES: usize = 256 << 10;

pub struct Token {
    /// As an `Authorization` header.
    pub header: Box<str>,
    pub recalled: Recalled,
}

/// The slots that the client fills.
#[derive(Default)]
pub struct ClientSlots {
    tokens: Vec<Option<Box<Token>>>,
    statements: Vec<Option<Arc<str>>>,
    text_bytes: usize,
}

impl ClientSlots {
    pub fn fill_token(&mut self, slot: u16, token: &str) -> Result<()> {
        let new =
            || Token { header: [SCHEME, token].concat().into(), recalled: Recalled::default() };
        let old = replace(&mut self.tokens, slot, (!token.is_empty()).then(|| new().into()));
        self.recount(old.map_or(0, |old| old.header.len() - SCHEME.len()), token.len())
    }

    pub fn fill_statement(&mut self, slot: u16, text: &str) -> Result<()> {
        let old = replace(&mut self.statements, slot, (!text.is_empty()).then(|| text.into()));
        self.recount(old.map_or(0, |old| old.len()), text.len())
    }

    fn recount(&mut self, before: usize, now: usize) -> Result<()> {
        self.text_bytes = self.text_bytes + now - before;
        if self.text_bytes > SLOT_BYTES {
            return Err(Violation("a connection's slots may hold 2 MiB: empty some first"));
        }
        Ok(())
    }

    pub fn token(&mut self, slot: u16) -> Result<&mut Token> {
        self.tokens.get_mut(usize::from(slot)).and_then(Option::as_deref_mut).ok_or(EMPTY)
    }

    pub fn statement(&self, slot: u16) -> Result<Arc<str>> {
        self.statements.get(usize::from(slot)).cloned().flatten().ok_or(EMPTY)
    }

    pub fn held_bytes(&self) -> usize {
        self.text_bytes + self.tokens.len() * size_of::<Token>() + size_of_val(&self.statements[..])
    }
}

fn replace<T>(slots: &mut Vec<Option<T>>, slot: u16, new: Option<T>) -> Option<T> {
    let slot = usize::from(slot);
    slots.resize_with(slots.len().max(slot + 1), || None);
    std::mem::replace(&mut slots[slot], new)
}

/// The slots that the edge fills.
#[derive(Default)]
pub struct ColumnSlots {
    slots: FxHashMap<Box<[u8]>, u16>,
    bytes: usize,
}

impl ColumnSlots {
    /// Fills the slots that one reply needs, and adds the frames that say so.
    pub fn fill<'a>(&mut self, columns: impl Iterator<Item = &'a [u8]>, frames: &mut Vec<u8>) {
        if self.slots.len() > usize::from(SLOTS / 2) || self.bytes > COLUMN_BYTES {
            *self = Self::default();
        }
        for json in columns {
            let slot = self.slots.len() as u16 + 1;
            if slot <= SLOTS && !self.slots.contains_key(json) {
                self.slots.insert(json.into(), slot);
                self.bytes += json.len();
                FromEdge::Columns { slot, json }.put(frames);
            }
        }
    }

    pub fn name<'a>(&self, json: &'a [u8]) -> Columns<'a> {
        self.slots.get(json).map_or(Columns::Json(json), |slot| Columns::Slot(*slot))
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn emptied_slots_give_their_bytes_back() {
        let (mut slots, half) = (ClientSlots::default(), "x".repeat(SLOT_BYTES / 2));
        for _ in 0..3 {
            slots.fill_token(SLOTS, &half).unwrap();
            slots.fill_statement(1, &half).unwrap();
        }
        slots.fill_token(SLOTS, "").unwrap();
        assert!(slots.token(SLOTS).is_err() && slots.statement(2).is_err());
        slots.fill_statement(2, &half).unwrap();
        assert!(slots.fill_token(1, "x").is_err());
    }

    #[test]
    fn a_client_that_follows_the_frames_reads_every_replys_own_columns() {
        let (mut slots, mut clients) = (ColumnSlots::default(), FxHashMap::default());
        for reply in 0..40 {
            let columns = Vec::from_iter((0..1000).map(|it| format!("[{}]", reply * 700 + it)));
            let mut frames = Vec::new();
            slots.fill(columns.iter().map(String::as_bytes), &mut frames);
            let mut frames = &frames[..];
            while let Ok(Some(FromEdge::Columns { slot, json })) = FromEdge::take(&mut frames) {
                clients.insert(slot, json.to_vec());
            }
            for json in columns.iter().map(String::as_bytes) {
                let Columns::Slot(slot) = slots.name(json) else { panic!("there was room") };
                assert_eq!(clients[&slot], json);
            }
        }
    }
}
