//! What `ANALYZE` has found out about one database, for the planner.
//!
//! A table `sqlite_stat1` would be part of the schema, and its numbers would stay in the connection for the next
//! tenant. So they lie in the side file, and are lent to the planner for each statement. They are rounded, and a
//! prepared statement is shared by all databases that agree in those which it was planned by. See
//! journal/statistics.md.

use crate::connection::open_handle;
use crate::engine::Shared;
use crate::host::Host;
use crate::meter::Stop;
use crate::shape::short_hash;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_sqlite::estimates::Estimates;

/// About this many entries of each index are read.
const SAMPLED_ROWS: u32 = 1000;
/// Any plan does for smaller tables, so a database with no other has no statistics.
const LARGE_ROWS: u64 = 1000;
/// Counts of rows are rounded to powers of four, and of rows with one value to powers of two.
const ROWS_STEP: f64 = 2.0;
const MATCHES_STEP: f64 = 1.0;
/// Past this much, all are forgotten.
const KNOWN_BYTES: usize = 32 << 20;
const BYTES_OF_AN_ENTRY: usize = 80;

pub type Digest = [u8; 16];
/// The hash of a table's or an index's name, in lower case.
pub type Name = [u8; 8];

/// As [`Estimates`] gives them.
type Numbers = BTreeMap<Name, Vec<i16>>;

/// Those that have been read lately, by their digests, and the memory that they take.
#[derive(Default)]
pub struct KnownStatistics(Mutex<(FxHashMap<Digest, Arc<Numbers>>, usize)>);

/// A database's statistics, lent to the planner for one statement.
pub struct Planning {
    numbers: Arc<Numbers>,
    /// What the planner has asked about.
    asked: RefCell<Vec<Name>>,
}

fn name_of(name: &[u8]) -> Name {
    *short_hash(&name.to_ascii_lowercase()).first_chunk().expect("a hash is longer")
}

impl Estimates for Planning {
    fn of(&self, name: &[u8]) -> Option<&[i16]> {
        let name = name_of(name);
        self.asked.borrow_mut().push(name);
        self.numbers.get(&name).map(Vec::as_slice)
    }
}

impl Planning {
    pub fn take_asked(&self) -> Box<[Name]> {
        let mut asked = self.asked.take();
        asked.sort_unstable();
        asked.dedup();
        asked.into()
    }

    /// Sums up all that a plan can rest on, if the planner asks about these. `None` if that is nothing.
    pub fn basis(&self, names: &[Name]) -> Option<Digest> {
        let known = Vec::from_iter(names.iter().filter_map(|it| self.numbers.get_key_value(it)));
        (!known.is_empty()).then(|| short_hash(&encode(&known)))
    }
}

impl Shared {
    /// `None` for a database that has no statistics.
    pub fn planning(&self, host: &Host<'_>) -> Result<Option<Planning>, Stop> {
        let Some(digest) = host.draft.borrow().header.statistics else { return Ok(None) };
        let known = self.statistics.0.lock().0.get(&digest).cloned();
        let numbers = match known {
            Some(known) => Some(known),
            None => self.read_statistics(host, digest)?,
        };
        Ok(numbers.map(|numbers| Planning { numbers, asked: RefCell::default() }))
    }

    fn read_statistics(
        &self,
        host: &Host<'_>,
        digest: Digest,
    ) -> Result<Option<Arc<Numbers>>, Stop> {
        let stored = self.side.statistics(host)?.filter(|it| short_hash(it) == digest);
        let Some(numbers) = stored.and_then(|it| postcard::from_bytes::<Numbers>(&it).ok()) else {
            return Ok(None);
        };
        let (known, bytes) = &mut *self.statistics.0.lock();
        *bytes += BYTES_OF_AN_ENTRY * (1 + numbers.len());
        if *bytes > KNOWN_BYTES {
            (*known, *bytes) = Default::default();
        }
        Ok(Some(known.entry(digest).or_insert(numbers.into()).clone()))
    }

    /// Renews a database's statistics. No transaction may be open.
    pub fn analyze(&self, host: &Host<'_>, has_lock: bool) -> Result<(), Stop> {
        // It loads the whole schema.
        if host.meter.is_inline() {
            return Err(Stop::OverBudget);
        }
        // These pages are never kept, so even a full database has room for them.
        let most_bytes = host.most_database_bytes.replace(u64::MAX);
        let found = sample(host);
        host.most_database_bytes.set(most_bytes);
        host.draft.borrow_mut().roll_back();
        host.meter.carry_on(0)?;
        let stored = Some(rounded(&found?)).filter(|it| !it.is_empty()).map(|it| encode(&it));
        let digest = stored.as_deref().map(short_hash);
        if digest != host.draft.borrow().header.statistics {
            has_lock.then_some(()).ok_or(Stop::MustWait)?;
            self.side.set_statistics(host, &stored.unwrap_or_default())?;
            host.draft.borrow_mut().header.statistics = digest;
        }
        Ok(())
    }
}

/// A row of `sqlite_stat1`.
struct Found {
    table: String,
    index: Option<String>,
    counts: Vec<u64>,
}

/// Runs SQLite's own `ANALYZE` on a connection of its own, which is closed without a commit.
fn sample(host: &Host<'_>) -> rusqlite::Result<Vec<Found>> {
    let handle = open_handle(host)?;
    handle
        .execute_batch(&format!("PRAGMA analysis_limit = {SAMPLED_ROWS}; BEGIN; ANALYZE main"))?;
    let mut select = handle.prepare("SELECT tbl, idx, stat FROM main.sqlite_stat1")?;
    let found = select.query_map([], |row| {
        let counts: String = row.get(2)?;
        let counts = counts.split(' ').map_while(|it| it.parse().ok()).collect();
        Ok(Found { table: row.get(0)?, index: row.get(1)?, counts })
    })?;
    found.collect()
}

fn rounded(found: &[Found]) -> Numbers {
    let round = |count: u64, step: f64| {
        (((count.max(1) as f64).log2() / step).round() * step * 10.0) as i16
    };
    let mut rows_of = BTreeMap::<&str, u64>::new();
    for Found { table, counts, .. } in found {
        let rows = rows_of.entry(table).or_default();
        *rows = counts.first().map_or(*rows, |count| *count.max(rows));
    }
    if rows_of.values().all(|rows| *rows < LARGE_ROWS) {
        return Numbers::new();
    }
    let of_table =
        |(table, rows): (&&str, &u64)| (name_of(table.as_bytes()), vec![round(*rows, ROWS_STEP)]);
    let mut numbers = Numbers::from_iter(rows_of.iter().map(of_table));
    for Found { index, counts, .. } in found {
        if let (Some(index), [rows, matches @ ..]) = (index, &counts[..]) {
            let rows = round(*rows, ROWS_STEP);
            let matches = matches.iter().map(|it| round(*it, MATCHES_STEP).min(rows));
            numbers.insert(name_of(index.as_bytes()), [rows].into_iter().chain(matches).collect());
        }
    }
    numbers
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory can't fail")
}
