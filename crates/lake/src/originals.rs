//! The fresh and shared files that this node has just written, which it keeps until it has compacted them.
//!
//! Each has many databases' rows, and is too young for any backup. Compaction reads these bytes and not the store's. So damage
//! to such an object stops nothing, and the store is spared the request.

use crate::manifest::{File, ObjectId};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tidewater_model::Timestamp;

/// By then a fresh file has been shredded, and a shared one has a [spare](crate::compact::spares).
const LIFE: Duration = Duration::from_secs(2 * 60);

pub(crate) struct Originals {
    most_bytes: usize,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    files: FxHashMap<ObjectId, Bytes>,
    bytes: usize,
}

impl Held {
    fn remove(&mut self, id: ObjectId) {
        self.bytes -= self.files.remove(&id).map_or(0, |it| it.len());
    }
}

impl Originals {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, held: Mutex::default() }
    }

    /// `object` is all of the object that the file lies in. Past the bound, it keeps nothing.
    pub fn keep(&self, file: &File, object: &Bytes) {
        let (start, bytes) = (crate::files::start_of(file.id) as usize, file.bytes as usize);
        let mut held = self.held.lock();
        if held.bytes + bytes <= self.most_bytes {
            held.remove(file.id);
            // A copy, since the other files of its bundle may stay for longer or less long.
            held.files.insert(file.id, Bytes::copy_from_slice(&object[start..start + bytes]));
            held.bytes += bytes;
        }
    }

    pub fn get(&self, id: ObjectId) -> Option<Bytes> {
        self.held.lock().files.get(&id).cloned()
    }

    pub fn forget(&self, ids: impl IntoIterator<Item = ObjectId>) {
        let mut held = self.held.lock();
        ids.into_iter().for_each(|id| held.remove(id));
    }

    pub fn expire(&self, now: Timestamp) {
        let all = Vec::from_iter(self.held.lock().files.keys().copied());
        self.forget(all.into_iter().filter(|id| now.since(id.born) >= LIFE));
    }

    pub fn clear(&self) {
        *self.held.lock() = Held::default();
    }
}
