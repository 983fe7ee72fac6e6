//! The files that a disk keeps open for scattered reads, since opening one costs as much as a read.
//!
//! Readers keep a `Weak` of each, so they come here only to open a file. Whatever is closed here is
//! closed for them too, once the reads that are under way have ended.

use super::File;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{io, sync::Arc};

pub struct Handles {
    most: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: BTreeMap<String, Arc<dyn File>>,
    removals: u64,
}

impl Handles {
    pub fn new(most: usize) -> Self {
        Self { most, state: Mutex::default() }
    }

    pub fn get(
        &self,
        path: &str,
        open: impl FnOnce() -> io::Result<Arc<dyn File>>,
    ) -> io::Result<Arc<dyn File>> {
        let state = self.state.lock();
        if let Some(file) = state.open.get(path) {
            return Ok(file.clone());
        }
        let removals = state.removals;
        drop(state);
        let file = open()?;
        let mut state = self.state.lock();
        // A file that was removed meanwhile would keep its room for as long as it stayed open.
        if state.removals != removals {
            return Ok(file);
        }
        if state.open.len() >= self.most {
            // Packs have random names, so the next by name is one at random.
            let mut later = state.open.range(path.to_owned()..).chain(&state.open);
            let closed = later.next().map(|(name, _)| name.clone());
            closed.inspect(|name| _ = state.open.remove(name));
        }
        Ok(state.open.entry(path.into()).or_insert(file).clone())
    }

    /// For a file or a folder that has lost this name.
    pub fn forget(&self, path: &str) {
        let mut state = self.state.lock();
        state.removals += 1;
        let named = path.to_owned()..format!("{path}{}", char::MAX);
        let closed: Vec<_> = state.open.extract_if(named, |_, _| true).collect();
        // Closing a removed file frees its blocks, which takes a while.
        drop(state);
        drop(closed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, SimDisk};

    #[test]
    fn files_stay_open_up_to_the_limit_and_until_they_lose_their_names() {
        let (disk, handles) = (SimDisk::default(), Handles::new(300));
        let get = |path: String| {
            Arc::downgrade(&handles.get(&path, || disk.create(&path).map(Arc::from)).unwrap())
        };
        let open = |files: &[std::sync::Weak<_>]| files.iter().flat_map(|it| it.upgrade()).count();
        let first = Vec::from_iter((0..200).map(|n| get(format!("a/{n}"))));
        assert_eq!(open(&first), 200);
        assert!(first[7].ptr_eq(&get("a/7".into())));
        let second = Vec::from_iter((0..200).map(|n| get(format!("b/{n}"))));
        assert_eq!(open(&first) + open(&second), 300);
        let kept = open(&second);
        handles.forget("a");
        assert_eq!((open(&first), open(&second)), (0, kept));
    }
}
