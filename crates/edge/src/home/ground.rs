//! The pages that a request runs on.

use crate::pages::{Fetched, Lasting, Reader, View};
use tidewater_replication::Disk;

pub enum Ground {
    /// The database's newest state, when the request started.
    Newest(View),
    /// A read-only transaction's state. Nothing can commit on it.
    Snapshot(Lasting),
}

impl Ground {
    /// A snapshot needs no pin, as it is given the pages that it would lose.
    pub fn reader<'a>(&'a mut self, disk: &'a dyn Disk, pins: bool) -> Reader<'a> {
        match self {
            Self::Newest(view) => match pins {
                true => view.pinned_reader(disk),
                false => view.reader(disk),
            },
            Self::Snapshot(view) => view.reader(disk),
        }
    }

    pub fn inline_reader(&mut self) -> Reader<'_> {
        match self {
            Self::Newest(view) => view.inline_reader_of_clone(),
            Self::Snapshot(view) => view.inline_reader(),
        }
    }

    pub fn fetched(&self) -> Fetched {
        match self {
            Self::Newest(view) => view.fetched(),
            Self::Snapshot(view) => view.fetched(),
        }
    }
}
