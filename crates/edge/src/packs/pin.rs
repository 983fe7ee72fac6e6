//! Keeps one file's blocks readable as they are now, whatever checkpoints do. Packs are never
//! overwritten, so it is enough to remember where the blocks lie, and to delete none of those packs.

use super::writer::WriterState;
use super::{Head, Packs};
use crate::pages::FileId;
use std::collections::BTreeSet;
use std::sync::Arc;

/// It holds until it is dropped.
pub struct Pin {
    heads: Vec<Head>,
    packs: BTreeSet<u32>,
}

impl Pin {
    pub(super) fn head(&self, block: u32) -> Head {
        self.heads.get(block as usize).copied().unwrap_or_default()
    }

    pub(super) fn keeps(&self, pack: u32) -> bool {
        self.packs.contains(&pack)
    }
}

impl Packs {
    /// It waits for a checkpoint's step to end.
    pub fn pin(&self, file: FileId) -> Arc<Pin> {
        let mut state = self.state.lock();
        let (heads, packs) = (self.index.read().heads(file).to_vec(), state.packs.keys().copied());
        let pin = Pin { heads, packs: packs.collect() };
        state.hold(pin)
    }

    /// Keeps the packs of an earlier checkpoint of these, which has been loaded beside them.
    pub fn pin_packs_of(&self, earlier: &Self) -> Arc<Pin> {
        let packs = earlier.state.lock().packs.keys().copied().collect();
        self.state.lock().hold(Pin { heads: Vec::new(), packs })
    }
}

impl WriterState {
    fn hold(&mut self, pin: Pin) -> Arc<Pin> {
        let pin = Arc::new(pin);
        self.pins.retain(|pin| pin.strong_count() > 0);
        self.pins.push(Arc::downgrade(&pin));
        pin
    }
}
