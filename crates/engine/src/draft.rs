//! The pages that a call has written, laid over the caller's, which it never touches.
//!
//! SQLite may write pages before it commits them. Those are kept apart, so that a request which
//! commits one transaction and leaves another open yields a delta of the first alone.

use crate::header::Header;
use crate::pages::DeltaWriter;
use crate::scratch::SpilledPages;
use crate::sqlite::File;
use crate::{Delta, PAGE_BYTES, Page, PageFault, Pages};
use rustc_hash::FxHashMap;

/// Fields of SQLite's file header.
const CHANGE_COUNTERS: [usize; 2] = [24, 92];
const SCHEMA_COOKIE: usize = 40;
/// Where the root of `sqlite_schema` begins, and how a table's root does if that has no rows.
const SCHEMA_TREE: usize = 100;
const EMPTY_LEAF: [u8; 8] = [13, 0, 0, 0, 0, (PAGE_BYTES >> 8) as u8, 0, 0];

/// What the open transaction has written to the main file, by its own page numbers.
#[derive(Default)]
pub struct Uncommitted {
    pages: FxHashMap<u32, Box<Page>>,
    page_count: Option<u32>,
}

impl Uncommitted {
    pub fn bytes(&self) -> usize {
        self.pages.len() * PAGE_BYTES
    }
}

pub struct Draft<'a> {
    base: &'a mut dyn Pages,
    pub header: Header,
    base_header: Option<Header>,
    committed: FxHashMap<u32, Box<Page>>,
    pub uncommitted: Uncommitted,
    /// In a large upgrade or transaction, which is never rolled back: the main file's pages but its first.
    pub spilled: Option<SpilledPages>,
    /// Whether the schema cookie reads as zero, which a connection expects that has loaded only a part.
    pub hides_cookie: bool,
}

impl<'a> Draft<'a> {
    /// `header` is `None` for a database that has no pages yet.
    pub fn new(base: &'a mut dyn Pages, header: Option<Header>) -> Self {
        Self {
            base,
            header: header.clone().unwrap_or_default(),
            base_header: header,
            committed: FxHashMap::default(),
            uncommitted: Uncommitted::default(),
            spilled: None,
            hides_cookie: false,
        }
    }

    pub fn page_count(&self, file: File) -> u32 {
        match (file, self.uncommitted.page_count) {
            (File::Main, Some(count)) => count,
            _ => self.header.pages_in(file),
        }
    }

    pub fn bytes(&self) -> usize {
        self.committed.len() * PAGE_BYTES + self.uncommitted.bytes()
    }

    pub fn read(&mut self, file: File, number: u32, page: &mut Page) -> Result<(), PageFault> {
        if let (File::Main, Some(written)) = (file, self.uncommitted.pages.get(&number)) {
            *page = **written;
        } else if let (File::Main, Some(spilled)) = (file, &self.spilled)
            && spilled.read(self.header.locate(file, number), page)?
        {
        } else if number < self.header.pages_in(file) {
            let place = self.header.locate(file, number);
            match self.committed.get(&place) {
                Some(written) => *page = **written,
                None if place < self.base.count() => self.base.read(place, page)?,
                None => page.fill(0),
            }
        } else {
            page.fill(0);
        }
        if self.hides_cookie && (file, number) == (File::Main, 0) {
            page[SCHEMA_COOKIE..][..4].fill(0);
        }
        Ok(())
    }

    /// The other files are written only once nothing else can fail, so they need no such care.
    pub fn write(&mut self, file: File, number: u32, page: &Page) -> std::io::Result<()> {
        let count = self.page_count(file).max(number + 1);
        self.resize(file, count);
        if let (File::Main, 1.., Some(spilled)) = (file, number, &mut self.spilled) {
            return spilled.write(self.header.locate(file, number), page);
        }
        match file {
            File::Main => self.uncommitted.pages.insert(number, Box::new(*page)),
            _ => self.committed.insert(self.header.locate(file, number), Box::new(*page)),
        };
        Ok(())
    }

    pub fn resize(&mut self, file: File, count: u32) {
        match file {
            File::Main => self.uncommitted.page_count = Some(count),
            _ => self.header.resize(file, count),
        }
    }

    pub fn commit(&mut self) {
        let Some(count) = self.uncommitted.page_count.take() else { return };
        self.header.resize(File::Main, count);
        for (number, page) in self.uncommitted.pages.drain().filter(|(number, _)| *number < count) {
            self.committed.insert(self.header.locate(File::Main, number), page);
        }
    }

    /// Makes the main file's first page part of the commit, so that its cookie is settled.
    pub fn touch_first_page(&mut self) -> Result<(), PageFault> {
        let mut page = [0; PAGE_BYTES];
        self.read(File::Main, 0, &mut page)?;
        self.committed.insert(self.header.locate(File::Main, 0), Box::new(page));
        Ok(())
    }

    /// The main file's first page, as the open transaction found it.
    pub fn committed_first_page(&mut self) -> Result<Page, PageFault> {
        let (mut page, uncommitted) = ([0; PAGE_BYTES], std::mem::take(&mut self.uncommitted));
        let read = self.read(File::Main, 0, &mut page);
        self.uncommitted = uncommitted;
        read.map(|()| page)
    }

    /// Makes `sqlite_schema` look empty until the next rollback.
    pub fn hide_schema(&mut self) -> Result<(), PageFault> {
        let mut page = [0; PAGE_BYTES];
        self.read(File::Main, 0, &mut page)?;
        page[SCHEMA_TREE..][..EMPTY_LEAF.len()].copy_from_slice(&EMPTY_LEAF);
        self.uncommitted.pages.insert(0, Box::new(page));
        Ok(())
    }

    pub fn roll_back(&mut self) {
        self.uncommitted = Uncommitted::default();
    }

    /// Whether anything has been committed.
    pub fn is_written(&self) -> bool {
        !self.committed.is_empty() || self.base_header.as_ref() != Some(&self.header)
    }

    pub fn delta(&mut self) -> Result<Delta, PageFault> {
        if self.base_header.as_ref() != Some(&self.header) {
            self.committed.insert(0, Box::new(self.header.encode()));
        }
        self.settle_file_headers();

        let (old_count, new_count) = (self.base.count(), self.header.page_count());
        let mut places: Vec<u32> = self.committed.keys().copied().collect();
        places.sort_unstable();
        let mut writer = DeltaWriter::new(new_count);
        if self.spilled.is_some() {
            places.iter().for_each(|place| writer.patch(*place, None, &self.committed[place]));
            return Ok(writer.finish());
        }
        places.retain(|&place| place < old_count.min(new_count));
        let mut old = [0; PAGE_BYTES];
        for place in places {
            self.base.read(place, &mut old)?;
            writer.patch(place, Some(&old), &self.committed[&place]);
        }
        for place in old_count..new_count {
            writer.patch(place, None, self.committed.get(&place).map_or(&[0; PAGE_BYTES], |p| p));
        }
        Ok(writer.finish())
    }

    /// SQLite counts commits in each file's first page, for other processes' sake. There are none,
    /// so holding the count still keeps that page out of most deltas. And with the schema cookie
    /// taken from the fingerprint, a shared connection finds the cookie that it expects.
    pub fn settle_file_headers(&mut self) {
        for file in [File::Main, File::Side] {
            if self.header.pages_in(file) == 0 {
                continue;
            }
            let Some(page) = self.committed.get_mut(&self.header.locate(file, 0)) else { continue };
            for field in CHANGE_COUNTERS {
                page[field..field + 4].copy_from_slice(&1u32.to_be_bytes());
            }
            if file == File::Main {
                page[SCHEMA_COOKIE..][..4].copy_from_slice(&self.header.fingerprint[..4]);
                // SQLite counts it up as a signed number.
                page[SCHEMA_COOKIE] &= 0x3f;
            }
        }
    }
}
