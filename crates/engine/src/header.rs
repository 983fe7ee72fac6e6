//! A database's first page, which says where its two SQLite files lie among the other pages.
//!
//! The main file runs from page 1 on. When the side file needs room, an extent is placed after
//! whatever exists, and the main file later grows on past it. No page ever moves.

use crate::sqlite::File;
use crate::{PAGE_BYTES, Page};
use serde::{Deserialize, Serialize};
use tidewater_model::{Code, Result, Version};

const MAGIC: &[u8] = b"TWDB";
const FORMAT: u8 = 2;
/// It has the same fields. Its writers, up to 0.3.0, could miss a change of schema.
const UNCHECKED_FORMAT: u8 = 1;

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
    extents: Vec<u32>,
    /// The rest are for the [examination](crate::examination). Earlier releases left zeros here.
    pub is_examined: bool,
    pub has_logged_defaults: bool,
    /// It was found to have children of a table that was dropped and made again.
    pub has_heirs: bool,
    /// No index is as 0.3.1 or earlier left it. A load makes ordinary ones anew, so it leaves this set.
    pub has_checked_entries: bool,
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
                 run the release of Tidewater that wrote it, or a later one"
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

    pub fn pages_in(&self, file: File) -> u32 {
        match file {
            File::Main => self.main_pages,
            File::Side => self.side_pages,
        }
    }

    pub fn resize(&mut self, file: File, pages: u32) {
        match file {
            File::Main => self.main_pages = pages,
            File::Side => self.side_pages = pages,
        }
        while self.side_room() < self.side_pages {
            self.extents.push(self.main_room());
        }
    }

    /// How many pages the database has in all.
    pub fn page_count(&self) -> u32 {
        1 + self.main_room() + self.side_room()
    }

    /// Where a page of one of the files lies among the database's pages.
    pub fn locate(&self, file: File, number: u32) -> u32 {
        let mut side_before = 0;
        for (&main_before, side_after) in self.extents.iter().zip(extent_ends()) {
            match file {
                File::Main if number < main_before => break,
                File::Side if number < side_after => return 1 + main_before + number,
                _ => side_before = side_after,
            }
        }
        assert_eq!(file, File::Main, "the side file has no page {number}");
        1 + side_before + number
    }

    fn main_room(&self) -> u32 {
        self.main_pages.max(self.extents.last().copied().unwrap_or(0))
    }

    fn side_room(&self) -> u32 {
        extent_ends().take(self.extents.len()).last().unwrap_or(0)
    }
}

/// The side file's room after each extent. Growing by a twelfth, 200 extents pass 100 GB.
fn extent_ends() -> impl Iterator<Item = u32> {
    std::iter::successors(Some(2u32), |room| room.checked_add(2 + room / 12))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_never_move_or_overlap_as_the_files_grow_in_turn() {
        let mut header = Header::default();
        let mut owners = std::collections::BTreeMap::new();
        for round in 0..300 {
            let file = if round % 3 == 0 { File::Side } else { File::Main };
            header.resize(file, header.pages_in(file) + round % 5);
            for file in [File::Main, File::Side] {
                for number in 0..header.pages_in(file) {
                    let place = header.locate(file, number);
                    assert!((1..header.page_count()).contains(&place));
                    assert_eq!(*owners.entry(place).or_insert((file, number)), (file, number));
                }
            }
            assert_eq!(owners.len() as u32, header.main_pages + header.side_pages);
        }
    }

    #[test]
    fn the_largest_database_has_room_for_its_extents() {
        let pages = (tidewater_model::limits::DATABASE_BYTES / PAGE_BYTES as u64) as u32;
        let mut header = Header::default();
        header.resize(File::Main, pages);
        header.resize(File::Side, 2 * pages);
        assert_eq!(Header::decode(&header.encode()), Ok(header));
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
