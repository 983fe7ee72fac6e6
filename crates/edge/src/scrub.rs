//! Reads every file now and then, on every member.
//!
//! Followers never read their cold pages. Without this, damage would gather there unseen until the
//! last good copy went.

use crate::env::{Env, Lane};
use crate::group::Group;
use crate::pages::file::PageFile;
use crate::pages::{Extent, FileId};
use std::{io, ops::Range};
use tidewater_model::DbId;
use tidewater_replication::Disk;

/// What one group checks each second: about 40 GB a day.
const PAGES: u32 = 512;
/// Opening a file costs about as much as checking this many pages.
const PAGES_FOR_OPENING: u32 = 16;

/// Where the next step begins.
#[derive(Default)]
pub struct Scrub {
    db: DbId,
    page: u32,
    running: bool,
    /// Until then, a file with changes to come may still be torn from a crash.
    pub has_checkpointed: bool,
}

struct Stretch {
    file: FileId,
    filed: Extent,
    pages: Range<u32>,
}

impl Stretch {
    fn damaged(&self, disk: &dyn Disk, folder: &str) -> io::Result<Vec<u32>> {
        let mut file = PageFile::open(disk, folder, self.file, self.filed)?;
        Ok(self.pages.clone().filter(|number| !matches!(file.read(*number), Ok(Some(_)))).collect())
    }
}

impl Group {
    pub fn scrub_some(&mut self, env: &mut Env) {
        if self.scrub.running || !self.replica.is_settled() {
            return;
        }
        let stretches = self.next_stretches();
        if stretches.is_empty() {
            return;
        }
        self.scrub.running = true;
        let folder = self.replica.pages.folder.clone();
        let check = move |disk: &dyn Disk| -> Vec<_> {
            stretches
                .iter()
                .map(|it| (it.file, it.damaged(disk, &folder).unwrap_or_default()))
                .collect()
        };
        env.spawn_for(self.key(), Lane::Files, check, |group, _, found| {
            group.scrub.running = false;
            found.iter().for_each(|(file, pages)| group.repairs.want_pages(*file, pages));
        });
    }

    fn next_stretches(&mut self) -> Vec<Stretch> {
        let (scrub, mut stretches, mut room) = (&mut self.scrub, Vec::new(), PAGES);
        for (db, database) in self.replica.state.databases.range(scrub.db..) {
            let (stored, start) = (database.stored, if *db == scrub.db { scrub.page } else { 0 });
            let filed = self.replica.pages.filed(*db, &stored);
            let is_steady = scrub.has_checkpointed || filed == stored.extent;
            let count = if is_steady { filed.pages.min(stored.extent.pages) } else { 0 };
            let pages = start..count.min(start + room);
            room = room.saturating_sub(pages.len() as u32 + PAGES_FOR_OPENING);
            (scrub.db, scrub.page) =
                if pages.end < count { (*db, pages.end) } else { (db.next(), 0) };
            stretches.extend((!pages.is_empty()).then_some(Stretch {
                file: stored.file(*db),
                filed,
                pages,
            }));
            if room == 0 {
                return stretches;
            }
        }
        (scrub.db, scrub.page) = (DbId(0), 0);
        stretches
    }
}
