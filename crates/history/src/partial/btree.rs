//! Writes b-trees in SQLite's file format, bottom up, for reading only.
//!
//! See <https://sqlite.org/fileformat2.html#b_tree_pages>. Their pages are numbered far beyond the
//! end of any real file, each tree in three zones of its own.

use super::record::{push_varint, varint_bytes};
use std::ops::Range;
use tidewater_engine::{PAGE_BYTES, Page};

/// Databases have incremental vacuum, so one page in this many is taken to describe the others.
const MAP_PERIOD: u32 = PAGE_BYTES as u32 / 5 + 1;
const ZONE_PAGES: u32 = 8192 * MAP_PERIOD;
/// One of those pages. It lies past 16 GiB, and so past SQLite's lock page too.
pub const FIRST_PAGE: u32 = 2 + 10 * ZONE_PAGES;
/// Cells of this many bytes fit a zone, since pages are over half full.
pub const MOST_BYTES: usize = 768 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Zone {
    Nodes,
    Overflow,
    /// Leaves that are not there.
    Holes,
}

pub enum Address {
    /// The nth page of one tree's zone.
    Page {
        tree: usize,
        zone: Zone,
        nth: usize,
    },
    PointerMap(Zone),
}

pub fn page_number(tree: usize, zone: Zone, nth: usize) -> u32 {
    let within = u32::try_from(1 + nth + nth / (MAP_PERIOD as usize - 1)).ok();
    let within = within.filter(|it| *it < ZONE_PAGES).expect("a tree is bounded by its bytes");
    FIRST_PAGE + (3 * tree as u32 + zone as u32) * ZONE_PAGES + within
}

/// How many pages the file has, with this many trees.
pub fn file_pages(trees: usize) -> u32 {
    FIRST_PAGE + 3 * trees as u32 * ZONE_PAGES - 1
}

pub fn address(page: u32) -> Option<Address> {
    let beyond = page.checked_sub(FIRST_PAGE)?;
    let (zones, within) = ((beyond / ZONE_PAGES) as usize, beyond % ZONE_PAGES);
    let zone = [Zone::Nodes, Zone::Overflow, Zone::Holes][zones % 3];
    Some(match within % MAP_PERIOD {
        0 => Address::PointerMap(zone),
        _ => {
            let nth = (within - 1 - within / MAP_PERIOD) as usize;
            Address::Page { tree: zones / 3, zone, nth }
        }
    })
}

/// A page's first byte.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    IndexInterior = 2,
    TableInterior = 5,
    IndexLeaf = 10,
    TableLeaf = 13,
}

impl Kind {
    fn header_bytes(self) -> usize {
        if matches!(self, Self::IndexLeaf | Self::TableLeaf) { 8 } else { 12 }
    }

    /// How much of a payload stays in its cell.
    fn local_bytes(self, payload: usize) -> usize {
        let least = (PAGE_BYTES - 12) * 32 / 255 - 23;
        let most = match self {
            Self::TableLeaf => PAGE_BYTES - 35,
            _ => (PAGE_BYTES - 12) * 64 / 255 - 23,
        };
        if payload <= most {
            return payload;
        }
        Some(least + (payload - least) % (PAGE_BYTES - 4)).filter(|it| *it <= most).unwrap_or(least)
    }

    /// With its place in the page's list of cells.
    fn cell_bytes(self, cell: Cell<'_>) -> usize {
        let (whole, local) = (cell.payload.len(), self.local_bytes(cell.payload.len()));
        let payload = varint_bytes(whole as u64) + local + if local < whole { 4 } else { 0 };
        2 + match self {
            Self::TableInterior => 4 + varint_bytes(cell.rowid as u64),
            Self::TableLeaf => payload + varint_bytes(cell.rowid as u64),
            Self::IndexInterior => 4 + payload,
            Self::IndexLeaf => payload,
        }
    }
}

/// About how many bytes of pages an index's entry takes, with any page that it overflows to.
pub fn room_in_index(payload: usize) -> usize {
    8 + payload + if Kind::IndexLeaf.local_bytes(payload) < payload { PAGE_BYTES } else { 0 }
}

/// A table's row, a bound between a table's pages, or an index's entry.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub rowid: i64,
    pub payload: &'a [u8],
}

pub struct Tree {
    /// Among its copy's trees.
    number: usize,
    /// An index's leaves come first, in order. The root is last.
    pub nodes: Vec<Page>,
    pub overflow: Vec<Page>,
}

impl Tree {
    pub fn new(number: usize) -> Self {
        Self { number, nodes: Vec::new(), overflow: Vec::new() }
    }

    pub fn bytes(&self) -> usize {
        (self.nodes.len() + self.overflow.len()) * PAGE_BYTES
    }

    pub fn root(&self) -> &Page {
        self.nodes.last().expect("a finished tree")
    }

    /// Writes neighbouring rows as leaves, and gives each one's page and last rowid.
    pub fn table_leaves(&mut self, rows: &[Cell<'_>]) -> Vec<(u32, i64)> {
        let leaves = fill(Kind::TableLeaf, rows).into_iter();
        leaves
            .map(|it| (self.node(Kind::TableLeaf, &rows[it.clone()], &[]), rows[it.end - 1].rowid))
            .collect()
    }

    /// Finishes a table, from at least two leaves in order, each with the last rowid that it covers.
    pub fn table_over(&mut self, leaves: &[(u32, i64)]) {
        let bounds = leaves[..leaves.len() - 1].iter();
        let bounds = bounds.map(|&(_, rowid)| Cell { rowid, payload: &[] }).collect();
        self.rise(Kind::TableInterior, bounds, leaves.iter().map(|(page, _)| *page).collect());
    }

    /// Writes neighbouring entries as leaves, and gives the place of each one's first. Their pages
    /// are added to `children`, and the entries that are left between them to `bounds`.
    pub fn index_leaves<'a>(
        &mut self,
        entries: &[Cell<'a>],
        bounds: &mut Vec<Cell<'a>>,
        children: &mut Vec<u32>,
    ) -> Vec<usize> {
        let leaves = fill(Kind::IndexLeaf, entries);
        children
            .extend(leaves.iter().map(|it| self.node(Kind::IndexLeaf, &entries[it.clone()], &[])));
        bounds.extend(between(&leaves, entries));
        leaves.into_iter().map(|leaf| leaf.start).collect()
    }

    /// Finishes an index.
    pub fn index_over(&mut self, bounds: Vec<Cell<'_>>, children: Vec<u32>) {
        assert_eq!(bounds.len(), children.len().saturating_sub(1));
        self.rise(Kind::IndexInterior, bounds, children);
    }

    /// There is one more child than there are cells, which lie between them.
    fn rise(&mut self, kind: Kind, mut cells: Vec<Cell<'_>>, mut children: Vec<u32>) {
        while children.len() > 1 {
            let nodes = fill(kind, &cells);
            let write = |it: &Range<usize>| {
                self.node(kind, &cells[it.clone()], &children[it.start..=it.end])
            };
            children = nodes.iter().map(write).collect();
            cells = between(&nodes, &cells);
        }
    }

    fn node(&mut self, kind: Kind, cells: &[Cell<'_>], children: &[u32]) -> u32 {
        let (mut page, mut end) = ([0; PAGE_BYTES], PAGE_BYTES);
        let mut bytes = Vec::with_capacity(PAGE_BYTES);
        for (place, cell) in cells.iter().enumerate() {
            bytes.clear();
            bytes.extend(children.get(place).into_iter().flat_map(|child| child.to_be_bytes()));
            if kind != Kind::TableInterior {
                push_varint(&mut bytes, cell.payload.len() as u64);
            }
            if matches!(kind, Kind::TableInterior | Kind::TableLeaf) {
                push_varint(&mut bytes, cell.rowid as u64);
            }
            let (local, rest) = cell.payload.split_at(kind.local_bytes(cell.payload.len()));
            bytes.extend_from_slice(local);
            if !rest.is_empty() {
                bytes.extend(self.spill(rest).to_be_bytes());
            }
            end -= bytes.len();
            page[end..][..bytes.len()].copy_from_slice(&bytes);
            page[kind.header_bytes() + 2 * place..][..2]
                .copy_from_slice(&(end as u16).to_be_bytes());
        }
        page[0] = kind as u8;
        page[3..5].copy_from_slice(&(cells.len() as u16).to_be_bytes());
        page[5..7].copy_from_slice(&(end as u16).to_be_bytes());
        if let Some(last) = children.last() {
            page[8..12].copy_from_slice(&last.to_be_bytes());
        }
        self.nodes.push(page);
        page_number(self.number, Zone::Nodes, self.nodes.len() - 1)
    }

    /// Writes a chain of overflow pages, and gives the first.
    fn spill(&mut self, bytes: &[u8]) -> u32 {
        let (first, mut pieces) = (self.overflow.len(), bytes.chunks(PAGE_BYTES - 4));
        while let Some(piece) = pieces.next() {
            let mut page = [0; PAGE_BYTES];
            if pieces.len() > 0 {
                let next = page_number(self.number, Zone::Overflow, self.overflow.len() + 1);
                page[..4].copy_from_slice(&next.to_be_bytes());
            }
            page[4..][..piece.len()].copy_from_slice(piece);
            self.overflow.push(page);
        }
        page_number(self.number, Zone::Overflow, first)
    }
}

/// Shares cells out among pages, none of which is empty. Except among a table's leaves, one cell is
/// left out between each two, for their parent.
fn fill(kind: Kind, cells: &[Cell<'_>]) -> Vec<Range<usize>> {
    let (mut pages, mut start, gap) = (Vec::new(), 0, usize::from(kind != Kind::TableLeaf));
    while start < cells.len() {
        let mut room = PAGE_BYTES - kind.header_bytes();
        let fits = |cell: &&Cell<'_>| {
            room.checked_sub(kind.cell_bytes(**cell)).map(|left| room = left).is_some()
        };
        let mut end = start + cells[start..].iter().take_while(fits).count();
        // At least four such cells fit a page, so one can be spared for the last page.
        end -= usize::from(gap == 1 && end + 1 == cells.len());
        pages.push(start..end);
        start = end + gap;
    }
    pages
}

fn between<'a>(pages: &[Range<usize>], cells: &[Cell<'a>]) -> Vec<Cell<'a>> {
    pages.iter().filter_map(|page| cells.get(page.end).copied()).collect()
}
