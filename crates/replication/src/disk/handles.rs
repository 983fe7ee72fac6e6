//! The files that a real disk keeps open for scattered reads, since opening one costs as much as a read.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{fs, io, sync::Arc};

const OPEN_FILES: usize = 128;

#[derive(Default)]
pub struct Handles(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each with the count of uses at its last one.
    open: BTreeMap<String, (Arc<fs::File>, u64)>,
    uses: u64,
    removals: u64,
}

impl Handles {
    pub fn get(
        &self,
        path: &str,
        open: impl FnOnce() -> io::Result<fs::File>,
    ) -> io::Result<Arc<fs::File>> {
        let mut state = self.0.lock();
        state.uses += 1;
        let (uses, removals) = (state.uses, state.removals);
        if let Some((file, last_use)) = state.open.get_mut(path) {
            *last_use = uses;
            return Ok(file.clone());
        }
        drop(state);
        let file = Arc::new(open()?);
        let mut state = self.0.lock();
        // A file that was removed meanwhile would keep its room for as long as it stayed open.
        if state.removals == removals {
            if state.open.len() == OPEN_FILES {
                let oldest = state.open.values().map(|it| it.1).min();
                state.open.retain(|_, it| Some(it.1) != oldest);
            }
            state.open.insert(path.into(), (file.clone(), uses));
        }
        Ok(file)
    }

    /// For a file or a folder that has lost this name.
    pub fn forget(&self, path: &str) {
        let mut state = self.0.lock();
        state.removals += 1;
        let closed: Vec<_> = state.open.extract_if(.., |open, _| open.starts_with(path)).collect();
        // Closing a removed file frees its blocks, which takes a while.
        drop(state);
        drop(closed);
    }
}
