//! A copy's pages as a statement reads them, with the made-up b-trees laid over them.
//!
//! It stops the statement at a hole, and at the root page of any b-tree that is neither loaded nor
//! made up. So a statement can't see a missing table as empty, whether it gets there through a view,
//! a virtual table or a pragma.

use super::btree::{Address, FIRST_PAGE, Tree, Zone, address, file_pages};
use super::{Need, Partials};
use crate::pages::Reader;
use std::collections::HashMap;
use tidewater_engine::{Page, PageFault, Pages, Placement};
use tidewater_model::Result;

/// Fields of SQLite's file header: its number of pages, its first free page, and how many are free.
const PAGE_COUNT: usize = 28;
const FREE_LIST: usize = 32;
const FREE_COUNT: usize = 36;
/// A pointer map's entry for a page of a b-tree, which says nothing of any overflow chain.
const NOT_OVERFLOW: u8 = 5;

pub struct Overlay<'a> {
    stored: Reader<'a>,
    /// The roots of the tables that aren't loaded, each with its table.
    missing: &'a HashMap<u32, usize>,
    partials: &'a Partials,
    /// Only if anything is made up.
    placement: Option<Placement>,
    /// The table, the index and the leaf that were read last.
    through: Option<(usize, usize, usize)>,
    pub need: Option<Need>,
}

impl<'a> Overlay<'a> {
    pub fn new(
        stored: Reader<'a>,
        missing: &'a HashMap<u32, usize>,
        partials: &'a Partials,
    ) -> Result<Self> {
        let placement = (!partials.tables.is_empty()).then(|| stored.placement()).transpose()?;
        Ok(Self { stored, missing, partials, placement, through: None, need: None })
    }

    fn tree(&self, number: usize) -> &'a Tree {
        let (table, index) = self.partials.trees[number];
        let partial = &self.partials.tables[&table];
        index.map_or(&partial.rows.tree, |index| &partial.indexes[&index].tree)
    }

    fn made_up(&mut self, number: u32, page: &mut Page) -> Result<(), Need> {
        match address(number) {
            Some(Address::Page { tree, zone, nth }) => {
                let (table, index) = self.partials.trees[tree];
                let partial = &self.partials.tables[&table];
                if let (Zone::Holes, Some(index)) = (zone, index) {
                    let gap = partial.windows[&index].holes[nth].clone();
                    return Err(Need::Entries { table, index, gap });
                }
                if zone == Zone::Holes {
                    let through = self.through.filter(|(of, ..)| *of == table);
                    let through = through.map(|(_, index, leaf)| (index, leaf));
                    return Err(Need::Hole {
                        table,
                        rowids: partial.rows.holes[nth].clone(),
                        through,
                    });
                }
                let is_leaf = |index: &usize| partial.indexes[index].is_leaf(nth);
                if let Some(index) = index.filter(is_leaf).filter(|_| zone == Zone::Nodes) {
                    self.through = Some((table, index, nth));
                }
                let tree = self.tree(tree);
                *page = if zone == Zone::Nodes { tree.nodes[nth] } else { tree.overflow[nth] };
            }
            // SQLite looks here for a short cut along an overflow chain, and does without.
            Some(Address::PointerMap(Zone::Overflow)) => page.fill(NOT_OVERFLOW),
            // Only a check of integrity reads the free list, or the map of a b-tree's pages.
            _ => {
                let table = self.partials.tables.keys().next().expect("something is made up");
                return Err(Need::Whole { table: *table });
            }
        }
        Ok(())
    }

    fn stop(&mut self, need: Need) -> PageFault {
        self.need.get_or_insert(need);
        PageFault::WouldBlock
    }
}

impl Pages for Overlay<'_> {
    fn count(&self) -> u32 {
        let last = file_pages(self.partials.trees.len());
        self.placement.as_ref().map_or(self.stored.count(), |it| it.place_of(last) + 1)
    }

    fn are_rebuilt(&self) -> bool {
        true
    }

    fn read(&mut self, place: u32, page: &mut Page) -> Result<(), PageFault> {
        if let Some(tree) = self.partials.roots.get(&place) {
            *page = *self.tree(*tree).root();
            return Ok(());
        }
        if let Some(&table) = self.missing.get(&place) {
            return Err(self.stop(Need::Root { table, place }));
        }
        let Some(placement) = &self.placement else { return self.stored.read(place, page) };
        let pages = file_pages(self.partials.trees.len());
        if place == 0 {
            *page = placement.grown_to(pages);
        } else if place >= self.stored.count() {
            let number = place - (placement.place_of(FIRST_PAGE) - FIRST_PAGE);
            self.made_up(number, page).map_err(|need| self.stop(need))?;
        } else {
            self.stored.read(place, page)?;
            let fields = [(PAGE_COUNT, pages), (FREE_LIST, FIRST_PAGE), (FREE_COUNT, 1)];
            for (at, value) in fields.into_iter().filter(|_| place == placement.place_of(1)) {
                page[at..at + 4].copy_from_slice(&value.to_be_bytes());
            }
        }
        Ok(())
    }
}
