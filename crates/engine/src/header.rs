//! A database's first page, which says where its files lie among the other pages.
//!
//! The main file runs from page 1 on. When the side file needs room, an extent is placed after
//! whatever exists, and the main file later grows on past it. The kept values lie among those two
//! in the same way. No page ever moves.

use crate::kept::Roots;
use crate::sqlite::File;
use crate::{PAGE_BYTES, Page};
use serde::{Deserialize, Serialize};
use tidewater_formats::earlier::UNCHECKED_FIRST_PAGE as UNCHECKED_FORMAT;
use tidewater_model::updates::Since;
use tidewater_model::{Code, Result, Timestamp, Version};

const MAGIC: &[u8] = b"TWDB";
const FORMAT: u8 = 2;

/// A hash of all that a connection remembers about a database between transactions.
pub type Fingerprint = [u8; 16];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub fingerprint: Fingerprint,
    /// The fingerprint may be that of an earlier schema, so nothing can be shared on its word.
    #[serde(skip)]
    pub is_unchecked: bool,
    pub version: Version,
    pub has_own_schema: bool,
    main_pages: u32,
    side_pages: u32,
    /// For each extent, how many pages of the main file come before it.
    extents: Places,
    /// The rest are for the [examination](crate::examination). Earlier versions of Tidewater left
    /// zeros here.
    pub is_examined: bool,
    pub has_logged_defaults: bool,
    /// It was found to have children of a table that was dropped and made again.
    pub has_heirs: bool,
    /// No index is as 0.3.1 or earlier left it. A load makes ordinary ones anew, so it leaves this set.
    pub has_checked_entries: bool,
    kept_pages: u32,
    /// For each extent, how many pages of the other files come before it.
    kept_extents: Places,
    /// When the last of the side file's keys expires, once that is known.
    pub side_keys_until: Option<Timestamp>,
    pub kept_roots: Roots,
    /// It was found to have no children that 0.3.1 or earlier left behind in a dropped table or column.
    pub has_no_orphans: bool,
    /// The version that it had when it was last checked for [stale entries](crate::stale_entries).
    /// 0.4.1 reads past these three, and may zero them.
    pub searches_checked_at: Version,
    pub has_stale_entries: bool,
    pub is_search_check_final: bool,
    /// The digest of its [statistics](crate::statistics), if it has any. 0.4.1 may zero this too.
    pub statistics: Option<crate::statistics::Digest>,
    /// No client has written to the [additions](crate::upgrade::additions) of this release or a later one.
    /// It is `None` if that is unknown.
    pub unwritten_from: Option<Since<5, Version>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Places(Vec<u32>);

impl PartialEq for Places {
    /// Most are empty, and on some CPUs `memcmp` takes 100 ns to find nothing at an address that isn't mapped.
    fn eq(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && self.0.iter().zip(&other.0).all(|(a, b)| a == b)
    }
}

impl Header {
    pub fn decode(page: &Page) -> Result<Self> {
        let header = match page.strip_prefix(MAGIC) {
            Some([format @ (FORMAT | UNCHECKED_FORMAT), fields @ ..]) => {
                let is_unchecked = *format == UNCHECKED_FORMAT;
                postcard::from_bytes(fields).ok().map(|header| Self { is_unchecked, ..header })
            }
            _ => None,
        };
        header.ok_or_else(|| {
            Code::Unavailable.error(format!(
                "the database is not stored in format {UNCHECKED_FORMAT} or {FORMAT}: \
                 run the version of Tidewater that wrote it, or a later one"
            ))
        })
    }

    pub fn encode(&self) -> Page {
        let mut page = [0; PAGE_BYTES];
        page[..MAGIC.len()].copy_from_slice(MAGIC);
        page[MAGIC.len()] = if self.is_unchecked { UNCHECKED_FORMAT } else { FORMAT };
        postcard::to_slice(self, &mut page[MAGIC.len() + 1..])
            .expect("extents grow fast enough for the largest database's to fit");
        page
    }

    /// For the same database with only a main file, of so many pages.
    pub fn with_main_file(&self, main_pages: u32) -> Self {
        let (has_own_schema, side_pages, extents, side_keys_until) = Default::default();
        let (kept_pages, kept_extents, kept_roots) = Default::default();
        Self {
            main_pages,
            has_own_schema,
            side_pages,
            extents,
            side_keys_until,
            kept_pages,
            kept_extents,
            kept_roots,
            statistics: None,
            unwritten_from: None,
            ..self.clone()
        }
    }

    pub fn pages_in(&self, file: File) -> u32 {
        match file {
            File::Main => self.main_pages,
            File::Side => self.side_pages,
            File::Kept => self.kept_pages,
        }
    }

    pub fn resize(&mut self, file: File, pages: u32) {
        match file {
            File::Main => self.main_pages = pages,
            File::Side => self.side_pages = pages,
            File::Kept => self.kept_pages = pages,
        }
        while self.side().room() < self.side_pages {
            self.extents.0.push(self.side().among(self.main_pages));
        }
        while self.kept().room() < self.kept_pages {
            let slack = self.kept().next_extent() / SLACK;
            self.kept_extents.0.push(self.kept().among(self.sqlite_pages()) + slack);
        }
    }

    /// How many pages the database has in all.
    pub fn page_count(&self) -> u32 {
        let (kept, others) = (self.kept(), self.sqlite_pages());
        let room = match self.kept_extents.0.split_last() {
            Some((before, earlier)) if others <= *before => {
                let start = Extents { before: earlier, ..kept }.room();
                let filled = self.kept_pages.saturating_sub(start).saturating_mul(FILL);
                start + filled.min(kept.room() - start)
            }
            _ => kept.room(),
        };
        1 + kept.among(others) + room
    }

    /// Where a page of one of the files lies among the database's pages.
    pub fn locate(&self, file: File, number: u32) -> u32 {
        1 + match file {
            File::Main => self.kept().locate_other(self.side().locate_other(number)),
            File::Side => self.kept().locate_other(self.side().locate(number)),
            File::Kept => self.kept().locate(number),
        }
    }

    fn sqlite_pages(&self) -> u32 {
        self.side().among(self.main_pages) + self.side().room()
    }

    fn side(&self) -> Extents<'_> {
        Extents { before: &self.extents.0, rooms: &SIDE_ROOMS }
    }

    fn kept(&self) -> Extents<'_> {
        Extents { before: &self.kept_extents.0, rooms: &KEPT_ROOMS }
    }
}

/// A file's room with each number of extents. They grow fast enough for the header to hold them all.
const SIDE_ROOMS: [u32; 201] = rooms(12);
const KEPT_ROOMS: [u32; 64] = rooms(3);

/// An extent of kept values can be too large to add in one record. So the database gains `FILL` of its
/// pages for each that is used. Meanwhile the other files grow into a gap before it, of a `SLACK`th its size.
const FILL: u32 = 256;
const SLACK: u32 = 64;

const fn rooms<const N: usize>(share: u32) -> [u32; N] {
    let (mut rooms, mut at) = ([0; N], 1);
    while at < N {
        rooms[at] = rooms[at - 1] + 2 + rooms[at - 1] / share;
        at += 1;
    }
    rooms
}

/// A file that lies among other pages.
#[derive(Clone, Copy)]
struct Extents<'a> {
    /// For each extent, how many of the others come before it.
    before: &'a [u32],
    rooms: &'a [u32],
}

impl Extents<'_> {
    fn room(self) -> u32 {
        self.rooms[self.before.len()]
    }

    fn next_extent(self) -> u32 {
        self.rooms[self.before.len() + 1] - self.room()
    }

    /// The room that so many other pages take.
    fn among(self, others: u32) -> u32 {
        others.max(self.before.last().copied().unwrap_or(0))
    }

    fn locate(self, number: u32) -> u32 {
        number + self.before[self.rooms[1..].partition_point(|room| *room <= number)]
    }

    fn locate_other(self, number: u32) -> u32 {
        number + self.rooms[self.before.partition_point(|before| *before <= number)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_never_move_or_overlap_as_the_files_grow_in_turn() {
        let mut header = Header::default();
        let mut owners = std::collections::BTreeMap::new();
        for round in 0..800 {
            let file = [File::Side, File::Main, File::Kept, File::Kept][round as usize % 4];
            header.resize(file, header.pages_in(file) + round % 5);
            for file in [File::Main, File::Side, File::Kept] {
                for number in 0..header.pages_in(file) {
                    let place = header.locate(file, number);
                    assert!((1..header.page_count()).contains(&place));
                    assert_eq!(*owners.entry(place).or_insert((file, number)), (file, number));
                }
            }
            assert_eq!(
                owners.len() as u32,
                header.main_pages + header.side_pages + header.kept_pages
            );
        }
    }

    #[test]
    fn the_largest_database_has_room_for_its_extents() {
        let pages = (tidewater_model::limits::DATABASE_BYTES / PAGE_BYTES as u64) as u32;
        let mut header = Header::default();
        header.resize(File::Main, pages);
        header.resize(File::Side, 2 * pages);
        header.resize(File::Kept, crate::kept::MOST_PAGES);
        (header.side_keys_until, header.statistics) = (Some(Timestamp(i64::MAX)), Some([255; 16]));
        assert_eq!(Header::decode(&header.encode()), Ok(header));
    }

    #[test]
    fn a_large_extent_of_kept_values_comes_in_small_steps() {
        let mut header = Header::default();
        for pages in 1..=500_000 {
            let before = header.page_count();
            header.resize(File::Main, 3 * pages);
            header.resize(File::Kept, pages);
            assert!(header.page_count() - before < 3000, "at {pages}");
        }
    }

    #[test]
    fn an_unknown_format_is_refused() {
        let mut page = Header::default().encode();
        page[MAGIC.len()] += 1;
        assert!(Header::decode(&page).unwrap_err().message.contains("format 1"));
    }

    #[test]
    fn golden_bytes_keep_their_meaning() {
        let encode = |header: &Header| header.encode().to_vec();
        let decode =
            |_, page: &[u8]| Header::decode(page.try_into().unwrap()).map_err(|it| it.message);
        tidewater_golden::Golden {
            name: "page-0",
            version: FORMAT,
            encode: &encode,
            decode: &|version, page| decode(version, page),
        }
        .check();
    }
}
