//! Large tables that are read in part, so that a question costs what it reads.
//!
//! Such a table's b-tree is made up, and laid over its copy's pages. It has the rows that have been
//! fetched, and holes for the rest. A statement that reads a hole is stopped, the hole is fetched,
//! and the statement runs again. An index is made up from its own columns alone, and
//! has holes only if it is too large for memory. SQLite only
//! ever sees well-formed pages with the right rows, so its answers are those of the whole table. What
//! is fetched along with a hole is a guess, which can cost time but never a right answer.
//!
//! Whatever this doesn't suit has the table loaded whole: a long scan, an index that SQLite must
//! compute, or a check of the file's integrity.

mod btree;
mod gap;
mod index;
mod layout;
mod overlay;
mod record;
mod rows;
mod source;
mod window;

pub use layout::Layout;
pub use overlay::Overlay;
pub use source::TableSource;

use crate::Shared;
use gap::Gap;
use index::Index;
use rows::RowTree;
use source::Rowids;
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tidewater_lake::Database;
use tidewater_model::Result;
use window::Window;

/// Each takes a range of page numbers.
const MOST_TREES: usize = 256;
/// A request that reads more of one table than this is better served by all of it.
const REQUEST_BYTES: usize = 48 << 20;
/// Parts may take this much, however small the cache is.
const LEAST_ROOM: usize = 64 << 20;
/// Each costs a wait for the store, and a run of the request.
const MOST_FETCHES: usize = 64;
/// Each reads an index's columns for all rows, which is still far less than loading the table.
const MOST_INDEX_SCANS: u32 = 8;
/// How much further a request is taken to go, each time that it goes on in the same way.
const GROWTH: usize = 8;
/// How many of an index's neighbouring entries have their rows fetched together.
const REACH: RangeInclusive<usize> = 64..=32_768;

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
    /// A hole in one of the table's indexes.
    Entries {
        table: usize,
        index: usize,
        gap: Gap,
    },
    Whole {
        table: usize,
    },
}

impl Need {
    pub fn table(&self) -> usize {
        let (Self::Root { table, .. }
        | Self::Hole { table, .. }
        | Self::Entries { table, .. }
        | Self::Whole { table }) = self;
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
    counted: Counted,
}

/// The bytes of all copies' parts. The cache doesn't know of those that it evicted while in use.
static ALL_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One copy's share of [`ALL_BYTES`].
#[derive(Default)]
struct Counted(usize);

impl Counted {
    fn set(&mut self, bytes: usize) {
        ALL_BYTES.fetch_add(bytes, Relaxed);
        ALL_BYTES.fetch_sub(std::mem::replace(&mut self.0, bytes), Relaxed);
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.set(0);
    }
}

struct Partial {
    source: TableSource,
    /// Its roots are places.
    layout: Layout,
    rows: RowTree,
    indexes: BTreeMap<usize, Index>,
    /// For those of the indexes that have holes.
    windows: BTreeMap<usize, Window>,
}

/// What one request has had fetched of each table, to guess from.
#[derive(Default)]
pub struct Progress(HashMap<usize, Guess>);

#[derive(Default)]
struct Guess {
    needs: usize,
    fetches: usize,
    index_scans: u32,
    /// The holes that were fetched last, and how many they were.
    last: Option<(Rowids, usize)>,
    /// How far from an index's leaf to fetch rows next time.
    reach: Option<usize>,
}

impl Partials {
    pub fn has(&self, table: usize) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn read_at(&mut self, database: &Arc<Database>) {
        self.tables.values_mut().for_each(|it| it.source.database = database.clone());
    }

    pub fn bytes(&self) -> usize {
        let indexes = |it: &Partial| it.indexes.values().map(Index::bytes).sum::<usize>();
        let windows = |it: &Partial| it.windows.values().map(Window::bytes).sum::<usize>();
        self.tables.values().map(|it| it.rows.bytes() + indexes(it) + windows(it)).sum()
    }

    /// `place_of` turns SQLite's page numbers into places.
    pub fn add(
        &mut self,
        table: usize,
        source: TableSource,
        mut layout: Layout,
        place_of: impl Fn(u32) -> u32,
    ) {
        if self.trees.len() + layout.indexes.len() >= MOST_TREES {
            return;
        }
        layout.root = place_of(layout.root);
        layout.indexes.iter_mut().for_each(|index| index.root = place_of(index.root));
        let rows = RowTree::new(self.trees.len(), &source);
        self.roots.insert(layout.root, self.trees.len());
        self.trees.push((table, None));
        self.trees.extend((0..layout.indexes.len()).map(|index| (table, Some(index))));
        let (indexes, windows) = Default::default();
        self.tables.insert(table, Partial { source, layout, rows, indexes, windows });
    }

    /// Once it is to be loaded whole.
    pub fn remove(&mut self, table: usize) {
        self.tables.remove(&table);
        self.roots.retain(|_, tree| self.trees[*tree].0 != table);
        self.counted.set(self.bytes());
    }

    /// If parts fill their share of memory, forgets those of the tables that a request hasn't had to
    /// fetch. Says whether there is room for more.
    fn make_room(&mut self, shared: &Shared, progress: &Progress) -> bool {
        let most = LEAST_ROOM.max(shared.copies.memory_bytes() as usize);
        if ALL_BYTES.load(Relaxed) > most {
            let unused = self.tables.iter_mut().filter(|(it, _)| !progress.0.contains_key(it));
            for (table, partial) in unused {
                self.roots
                    .retain(|_, tree| !matches!(self.trees[*tree], (of, Some(_)) if of == *table));
                partial.rows = RowTree::new(self.roots[&partial.layout.root], &partial.source);
                (partial.indexes, partial.windows) = Default::default();
            }
            self.counted.set(self.bytes());
        }
        ALL_BYTES.load(Relaxed) <= most
    }

    /// `false` if the table must be loaded whole instead. `user` is charged for memory.
    pub fn meet(
        &mut self,
        shared: &Shared,
        need: &Need,
        (progress, user): (&mut Progress, &str),
    ) -> Result<bool> {
        // Two requests may each keep taking the other's parts away.
        let needs = &mut progress.0.entry(need.table()).or_default().needs;
        *needs += 1;
        let is_met = *needs <= 2 * MOST_FETCHES
            && self.make_room(shared, progress)
            && self.fetch(shared, need, (progress, user))?;
        self.counted.set(self.bytes());
        Ok(is_met)
    }

    fn fetch(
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
                let mut built = Index::build(shared, (&partial.source, layout), tree, user)?;
                if built.is_none()
                    && let Some(mut window) = Window::sample(shared, (&partial.source, layout))?
                {
                    built = window.build(tree);
                    partial.windows.insert(nth, window);
                }
                let Some(index) = built else { return Ok(false) };
                metrics::counter!("tidewater_history_parts_total", "of" => "index").increment(1);
                partial.indexes.insert(nth, index);
                self.roots.insert(*place, tree);
                Ok(true)
            }
            Need::Entries { index, gap, .. } => {
                let scans = &mut progress.0.entry(table).or_default().index_scans;
                *scans += 1;
                metrics::counter!("tidewater_history_parts_total", "of" => "entries").increment(1);
                let (trees, wanted) = ((*index, first_tree + 1 + index), (gap, GROWTH.pow(*scans)));
                let is_met =
                    *scans <= MOST_INDEX_SCANS && partial.fill_index(shared, trees, wanted)?;
                if !is_met {
                    self.roots.remove(&partial.layout.indexes[*index].root);
                }
                Ok(is_met)
            }
            Need::Hole { rowids, through, .. } => {
                let guess = progress.0.entry(table).or_default();
                if guess.fetches == 0 && partial.rows.bytes() > REQUEST_BYTES {
                    partial.rows = RowTree::new(first_tree, &partial.source);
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
    /// After `false`, the index is of no use.
    fn fill_index(
        &mut self,
        shared: &Shared,
        (index, tree): (usize, usize),
        wanted: (&Gap, usize),
    ) -> Result<bool> {
        let Some(window) = self.windows.get_mut(&index) else { return Ok(false) };
        let of = (&self.source, &self.layout.indexes[index]);
        // What earlier requests fetched makes room for this one's first fetch.
        if wanted.1 == GROWTH
            && window.is_half_full()
            && let Some(sample) = Window::sample(shared, of)?
        {
            *window = sample;
        }
        let is_filled = window.fill(shared, of, wanted)?;
        let built = is_filled.then(|| window.build(tree)).flatten();
        Ok(built.map(|built| self.indexes.insert(index, built)).is_some())
    }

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
