//! Large tables that are read in part, so that a question costs what it reads.
//!
//! Such a table's b-tree is made up, and laid over its copy's pages. It has the rows that have been
//! fetched, and holes for the rest. A statement that reads a hole is stopped, the hole is fetched,
//! and the statement runs again. An index is made up whole, from its own columns alone. SQLite only
//! ever sees well-formed pages with the right rows, so its answers are those of the whole table. What
//! is fetched along with a hole is a guess, which can cost time but never a right answer.
//!
//! Whatever this doesn't suit has the table loaded whole: a long scan, an index that SQLite must
//! compute, or a check of the file's integrity.

mod btree;
mod index;
mod layout;
mod overlay;
mod record;
mod rows;
mod source;

pub use layout::Layout;
pub use overlay::Overlay;
pub use source::Source;

use crate::Shared;
use index::Index;
use rows::Rows;
use source::Rowids;
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use tidewater_model::Result;

/// Each takes a range of page numbers.
const MOST_TREES: usize = 256;
/// A request that reads more of one table than this is better served by all of it.
const REQUEST_BYTES: usize = 48 << 20;
/// Each costs a wait for the store, and a run of the request.
const MOST_FETCHES: usize = 64;
/// How much further a request is taken to go, each time that it goes on in the same way.
const GROWTH: usize = 8;
/// How many of an index's neighbouring entries have their rows fetched together.
const REACH: RangeInclusive<usize> = 512..=32_768;

/// What a statement was stopped for. `table` is a place among its copy's tables.
#[derive(Clone, Debug)]
pub enum Need {
    /// The b-tree whose root is at this place among the pages.
    Root {
        table: usize,
        place: u32,
    },
    /// With the index and the leaf of it that were read last, if any.
    Hole {
        table: usize,
        rowids: Rowids,
        through: Option<(usize, usize)>,
    },
    Whole {
        table: usize,
    },
}

impl Need {
    pub fn table(&self) -> usize {
        let (Self::Root { table, .. } | Self::Hole { table, .. } | Self::Whole { table }) = self;
        *table
    }
}

/// A copy's tables that are read in part.
#[derive(Default)]
pub struct Partials {
    /// By place among the copy's tables.
    tables: BTreeMap<usize, Partial>,
    /// By tree number: its table, and which of that one's indexes it is.
    trees: Vec<(usize, Option<usize>)>,
    /// The numbers of the trees that have been made, by the places of their roots.
    roots: HashMap<u32, usize>,
}

struct Partial {
    source: Source,
    /// Its roots are places.
    layout: Layout,
    rows: Rows,
    indexes: BTreeMap<usize, Index>,
}

/// What one request has had fetched of each table, to guess from.
#[derive(Default)]
pub struct Progress(HashMap<usize, Guess>);

#[derive(Default)]
struct Guess {
    fetches: usize,
    /// The holes that were fetched last, and how many they were.
    last: Option<(Rowids, usize)>,
    /// How far from an index's leaf to fetch rows next time.
    reach: Option<usize>,
}

impl Partials {
    pub fn has(&self, table: usize) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn bytes(&self) -> usize {
        let indexes = |it: &Partial| it.indexes.values().map(Index::bytes).sum::<usize>();
        self.tables.values().map(|it| it.rows.bytes() + indexes(it)).sum()
    }

    /// `place_of` turns SQLite's page numbers into places.
    pub fn add(
        &mut self,
        table: usize,
        source: Source,
        mut layout: Layout,
        place_of: impl Fn(u32) -> u32,
    ) {
        if self.trees.len() + layout.indexes.len() >= MOST_TREES {
            return;
        }
        layout.root = place_of(layout.root);
        layout.indexes.iter_mut().for_each(|index| index.root = place_of(index.root));
        let rows = Rows::new(self.trees.len(), &source);
        self.roots.insert(layout.root, self.trees.len());
        self.trees.push((table, None));
        self.trees.extend((0..layout.indexes.len()).map(|index| (table, Some(index))));
        self.tables.insert(table, Partial { source, layout, rows, indexes: BTreeMap::new() });
    }

    /// Once it is to be loaded whole.
    pub fn remove(&mut self, table: usize) {
        self.tables.remove(&table);
        self.roots.retain(|_, tree| self.trees[*tree].0 != table);
    }

    /// `false` if the table must be loaded whole instead. `user` is charged for memory.
    pub fn meet(
        &mut self,
        shared: &Shared,
        need: &Need,
        (progress, user): (&mut Progress, &str),
    ) -> Result<bool> {
        let table = need.table();
        let Some(partial) = self.tables.get_mut(&table) else { return Ok(false) };
        let first_tree = self.roots[&partial.layout.root];
        match need {
            Need::Whole { .. } => Ok(false),
            Need::Root { place, .. } if self.roots.contains_key(place) => Ok(true),
            Need::Root { place, .. } => {
                let mut indexes = partial.layout.indexes.iter().enumerate();
                let Some((nth, layout)) = indexes.find(|(_, index)| index.root == *place) else {
                    return Ok(false);
                };
                let tree = first_tree + 1 + nth;
                let built = Index::build(shared, (&partial.source, layout), tree, user)?;
                let Some(index) = built else { return Ok(false) };
                metrics::counter!("tidewater_history_parts_total", "of" => "index").increment(1);
                partial.indexes.insert(nth, index);
                self.roots.insert(*place, tree);
                Ok(true)
            }
            Need::Hole { rowids, through, .. } => {
                let guess = progress.0.entry(table).or_default();
                if guess.fetches == 0 && partial.rows.bytes() > REQUEST_BYTES {
                    partial.rows = Rows::new(first_tree, &partial.source);
                }
                guess.fetches += 1;
                let ranges = partial.ranges(rowids, *through, guess);
                let room = (2 * REQUEST_BYTES).saturating_sub(partial.rows.bytes()) / 2;
                let from = (&partial.source, &partial.layout.columns[..]);
                metrics::counter!("tidewater_history_parts_total", "of" => "rows").increment(1);
                Ok(guess.fetches <= MOST_FETCHES
                    && partial.rows.fill(shared, from, &ranges, room)?)
            }
        }
    }
}

impl Partial {
    /// The holes that `wanted` meets now, and what the request seems likely to read next.
    fn ranges(
        &self,
        wanted: &Rowids,
        through: Option<(usize, usize)>,
        guess: &mut Guess,
    ) -> Vec<Rowids> {
        let holes = &self.rows.holes;
        let mut from = self.rows.hole_from(*wanted.start());
        let mut to = holes.partition_point(|hole| hole.start() <= wanted.end());
        // A scan has gone past all that was fetched last time, upwards or downwards.
        if let Some((last, count)) = guess.last.take() {
            let after_last = self.rows.hole_from(*last.end());
            if from == after_last && last.end() < wanted.start() {
                to = to.max(from + count * GROWTH).min(holes.len());
            } else if to == after_last && wanted.end() < last.start() {
                from = from.min(to.saturating_sub(count * GROWTH));
            }
        }
        let mut ranges = holes[from..to].to_vec();
        let Some((first, last)) = ranges.first().zip(ranges.last()) else { return ranges };
        let span = *first.start()..=*last.end();
        // The first row that an index leads to is often the only one.
        let further = guess.reach.map_or(*REACH.start(), |it| *REACH.end().min(&(it * GROWTH)));
        if let Some((index, leaf)) = through
            && let Some(index) = self.indexes.get(&index)
            && let Some(reach) = guess.reach.replace(further)
        {
            let is_missing = |rowid: &&i64| {
                let hole = holes.get(self.rows.hole_from(**rowid));
                !span.contains(rowid) && hole.is_some_and(|hole| hole.contains(rowid))
            };
            let near = index.rowids_around(leaf, reach).iter().filter(is_missing);
            ranges.extend(near.map(|rowid| *rowid..=*rowid));
            ranges.sort_unstable_by_key(|range| *range.start());
        }
        guess.last = Some((span, to - from));
        ranges
    }
}
