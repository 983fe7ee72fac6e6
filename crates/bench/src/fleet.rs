//! The databases under test: how popular and large each is, and what it must hold by now.
//!
//! No two writes to one row are ever in flight together, so a row's revision is known exactly, or
//! while a write is out, to within one.

use crate::rows::{Cell, Kind, LISTED_COLUMNS, Place, ROWS_PER_CUSTOMER, Rows, TABLES};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, LogNormal, weighted::WeightedAliasIndex};
use serde::Serialize;

const ZIPF: f64 = 0.99;
const BUSIEST_SHARE: f64 = 0.01;
const UPDATE_SHARE: f64 = 0.8;
/// The other reads get one row by its id.
const LISTING_SHARE: f64 = 1.0 / 6.0;
const FLOODED_ROWS: usize = 10_000;
const ALL_COLUMNS: usize = 10;

pub struct Fleet {
    pub rows: Rows,
    popularity: WeightedAliasIndex<f64>,
    preloaded: Vec<[u32; 3]>,
    states: Vec<Mutex<[Vec<RowState>; 3]>>,
}

#[derive(Clone, Copy, Default)]
struct RowState {
    /// The last acknowledged revision. Zero while the row doesn't exist.
    revision: u32,
    /// A write is in flight, or its outcome was never learnt.
    in_doubt: bool,
}

impl RowState {
    fn highest(self) -> u32 {
        self.revision + u32::from(self.in_doubt)
    }
}

pub struct Request {
    pub kind: Kind,
    pub place: Place,
    pub span: Span,
    /// Its place in [`Traffic::statements`](crate::traffic::Traffic::statements).
    pub statement: usize,
    /// For a write, the revision that it makes. For a read, those acknowledged before it began.
    pub revisions: Vec<u32>,
    /// For a write, another in the same transaction. For a read, the rows that it joins by id.
    pub partner: Option<Box<Request>>,
}

/// The rows that a request is about, from its place on.
#[derive(Clone, Copy, PartialEq)]
pub enum Span {
    Row,
    Customer,
    Range(u32),
}

impl Request {
    fn new(kind: Kind, place: Place, span: Span, revisions: Vec<u32>) -> Self {
        let statement = place.table * Kind::ALL.len() + kind as usize;
        Self { kind, place, span, statement, revisions, partner: None }
    }

    pub fn is_write(&self) -> bool {
        !matches!(self.kind, Kind::Get | Kind::List)
    }

    /// One request for each statement to send. Several make a transaction.
    pub fn steps(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.partner.as_deref().filter(|_| self.is_write()))
    }
}

/// A write's answer is no rows, and how many it changed.
#[derive(Debug, Default)]
pub struct Answer<'a> {
    pub rows: Vec<Vec<Cell<'a>>>,
    pub affected: u64,
}

#[derive(Debug)]
pub enum Failure {
    Refused(String),
    Unknown(String),
}

/// What SQL across all databases must say of one table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Totals {
    pub live: [i64; 3],
    pub history: [i64; 3],
}

impl Totals {
    pub const SQL: &str = "count(*), sum(revision), sum(updated % 1000003)";

    fn add(sums: &mut [i64; 3], revision: u32, updated: i64) {
        *sums = [sums[0] + 1, sums[1] + i64::from(revision), sums[2] + updated % 1_000_003];
    }
}

impl Fleet {
    /// Busy databases tend to be the large ones.
    pub fn new(seed: u64, databases: u32, mean_rows: u32) -> Self {
        let weights = shifted_zipf(databases);
        let mut random = SmallRng::seed_from_u64(!seed);
        let spread = LogNormal::new(0.0, 0.8).expect("a valid deviation");
        let sizes: Vec<f64> =
            weights.iter().map(|w| w.sqrt() * spread.sample(&mut random)).collect();
        let scale = f64::from(mean_rows) * f64::from(databases) / sizes.iter().sum::<f64>();
        let split = |size: &f64| {
            let rows = (size * scale).round() as u32;
            [rows.div_ceil(3), (rows + 1) / 3, rows / 3]
        };
        let preloaded: Vec<_> = sizes.iter().map(split).collect();
        let loaded = |count| vec![RowState { revision: 1, in_doubt: false }; count as usize];
        Self {
            rows: Rows::new(seed),
            popularity: WeightedAliasIndex::new(weights).expect("positive weights"),
            states: preloaded.iter().map(|counts| counts.map(loaded).into()).collect(),
            preloaded,
        }
    }

    pub fn databases(&self) -> u32 {
        self.states.len() as u32
    }

    /// How popular each database is. The first is the most.
    pub fn weights(&self) -> Vec<f64> {
        shifted_zipf(self.databases())
    }

    pub fn preloaded(&self, db: u32, table: usize) -> u32 {
        self.preloaded[db as usize][table]
    }

    pub fn preloaded_rows(&self, db: u32, table: usize) -> impl Iterator<Item = Vec<Cell<'_>>> {
        let ids = 0..self.preloaded(db, table);
        ids.map(move |id| self.rows.row(Place { db, table, id }, 1, ALL_COLUMNS))
    }

    /// Picks the default traffic's next request. Its outcome must be given to [`Fleet::settle`].
    pub fn next(&self, random: &mut SmallRng, is_write: bool) -> Request {
        let (db, table) = self.pick_table(random);
        if is_write {
            return self.write(random, db, table);
        }
        self.next_read(random, db, table)
    }

    /// As [`Fleet::next`], for a database that is flooded. Its tables stop growing at a size that
    /// one request can still audit.
    pub fn next_in(&self, random: &mut SmallRng, db: u32, is_write: bool) -> Request {
        let table = random.random_range(0..TABLES.len());
        if !is_write {
            return self.next_read(random, db, table);
        }
        let is_full = self.states[db as usize].lock()[table].len() >= FLOODED_ROWS;
        self.update_or_insert(random, db, table, if is_full { 1.0 } else { UPDATE_SHARE })
    }

    fn next_read(&self, random: &mut SmallRng, db: u32, table: usize) -> Request {
        let place = self.pick_row(random, db, table);
        match random.random_bool(LISTING_SHARE) {
            true => self.read(Kind::List, place, Span::Customer),
            false => self.read(Kind::Get, place, Span::Row),
        }
    }

    pub(crate) fn pick_table(&self, random: &mut SmallRng) -> (u32, usize) {
        (self.popularity.sample(random) as u32, random.random_range(0..TABLES.len()))
    }

    pub(crate) fn pick_row(&self, random: &mut SmallRng, db: u32, table: usize) -> Place {
        let count = self.states[db as usize].lock()[table].len() as u32;
        Place { db, table, id: random.random_range(0..count.max(1)) }
    }

    pub(crate) fn write(&self, random: &mut SmallRng, db: u32, table: usize) -> Request {
        self.update_or_insert(random, db, table, UPDATE_SHARE)
    }

    fn update_or_insert(
        &self,
        random: &mut SmallRng,
        db: u32,
        table: usize,
        updates: f64,
    ) -> Request {
        let rows = &mut self.states[db as usize].lock()[table];
        let count = rows.len() as u32;
        let first = random.random_range(0..count.max(1));
        let tries = if random.random_bool(updates) { count.min(8) } else { 0 };
        let mut ids = (first..first + tries).map(|id| id % count);
        let id = ids.find(|id| !rows[*id as usize].in_doubt).unwrap_or(count);
        rows.resize(rows.len().max(id as usize + 1), RowState::default());
        rows[id as usize].in_doubt = true;
        let revision = rows[id as usize].highest();
        Request::new(Kind::reaching(revision), Place { db, table, id }, Span::Row, vec![revision])
    }

    pub(crate) fn read(&self, kind: Kind, place: Place, span: Span) -> Request {
        let (first, count) = match span {
            Span::Row => (place.id, 1),
            Span::Customer => (place.id - place.id % ROWS_PER_CUSTOMER, ROWS_PER_CUSTOMER),
            Span::Range(count) => (place.id - place.id % count, count),
        };
        let rows = &self.states[place.db as usize].lock()[place.table];
        let revision = |id| rows.get(id as usize).map_or(0, |row| row.revision);
        let revisions = (first..first + count).map(revision).collect();
        Request::new(kind, Place { id: first, ..place }, span, revisions)
    }

    pub fn parameters(&self, request: &Request) -> Vec<Cell<'static>> {
        let first = request.place.id;
        match request.span {
            Span::Range(count) => [first, first + count].map(|id| Cell::Integer(id.into())).into(),
            _ => self.rows.parameters(request.kind, request.place, request.revisions[0]),
        }
    }

    /// Takes note of an outcome, and says whether it was a possible one.
    pub fn settle(&self, request: &Request, outcome: &Result<Answer<'_>, Failure>) -> bool {
        if !request.is_write() {
            return outcome.as_ref().map_or(true, |answer| self.is_fresh(request, answer));
        }
        for Place { db, table, id } in request.steps().map(|step| step.place) {
            let row = &mut self.states[db as usize].lock()[table][id as usize];
            match outcome {
                Ok(_) => *row = RowState { revision: row.highest(), in_doubt: false },
                Err(Failure::Refused(_)) => row.in_doubt = false,
                Err(Failure::Unknown(_)) => {}
            }
        }
        outcome.as_ref().map_or(true, |answer| answer.affected == request.steps().count() as u64)
    }

    /// A read must show all that was acknowledged before it began, and nothing unsent.
    fn is_fresh(&self, request: &Request, answer: &Answer<'_>) -> bool {
        let columns = if request.kind == Kind::List { LISTED_COLUMNS } else { ALL_COLUMNS };
        let shows = |request: &Request, offset: usize, row: Option<&[Cell]>| {
            let place = Place { id: request.place.id + offset as u32, ..request.place };
            let possible = request.revisions[offset]..=self.state(place).highest();
            self.revision_shown(place, row, columns).is_some_and(|it| possible.contains(&it))
        };
        let mut rows = answer.rows.iter().peekable();
        let all_fresh = (0..request.revisions.len()).all(|offset| {
            let id = Cell::Integer(i64::from(request.place.id) + offset as i64);
            let row = rows.next_if(|row| row.first() == Some(&id)).map(Vec::as_slice);
            match (&request.partner, row.and_then(|row| row.split_at_checked(columns))) {
                (Some(partner), Some((own, joined))) => {
                    let joined = Some(joined).filter(|it| *it != vec![Cell::Null; columns]);
                    shows(request, offset, Some(own)) && shows(partner, offset, joined)
                }
                _ => shows(request, offset, row),
            }
        });
        all_fresh && rows.next().is_none()
    }

    /// `None` if the row isn't what any revision looks like.
    fn revision_shown(&self, place: Place, row: Option<&[Cell]>, columns: usize) -> Option<u32> {
        let Some(row) = row else { return Some(0) };
        let Cell::Integer(revision) = *row.get(1)? else { return None };
        (row == self.rows.row(place, revision as u32, columns)).then_some(revision as u32)
    }

    fn state(&self, Place { db, table, id }: Place) -> RowState {
        self.states[db as usize].lock()[table].get(id as usize).copied().unwrap_or_default()
    }

    /// Once traffic has stopped, checks every row of a table that differs from the preload, and
    /// the table's count. That also settles the writes in doubt. Returns how many were wrong.
    pub fn audit(&self, db: u32, table: usize, changed: &[Vec<Cell<'_>>], count: i64) -> u64 {
        let mut states = self.states[db as usize].lock();
        let mut changed = changed.iter().peekable();
        let (mut wrong, mut present) = (0, 0);
        for (id, state) in (0..).zip(&mut states[table]) {
            let shown = match changed.next_if(|row| row.first() == Some(&Cell::Integer(id.into())))
            {
                None if id < self.preloaded(db, table) => Some(1),
                row => self.revision_shown(
                    Place { db, table, id },
                    row.map(Vec::as_slice),
                    ALL_COLUMNS,
                ),
            };
            match shown.filter(|shown| (state.revision..=state.highest()).contains(shown)) {
                Some(revision) => *state = RowState { revision, in_doubt: false },
                None => wrong += 1,
            }
            present += i64::from(state.revision > 0);
        }
        wrong + changed.count() as u64 + u64::from(present != count)
    }

    pub fn totals(&self, table: usize) -> Totals {
        let mut totals = Totals::default();
        for (db, states) in (0..).zip(&self.states) {
            for (id, state) in (0..).zip(&states.lock()[table]) {
                for revision in 1..=state.revision {
                    let updated = self.rows.updated(Place { db, table, id }, revision);
                    Totals::add(&mut totals.history, revision, updated);
                    if revision == state.revision {
                        Totals::add(&mut totals.live, revision, updated);
                    }
                }
            }
        }
        totals
    }
}

/// Weights by rank, shifted just enough to hold the busiest to its share.
fn shifted_zipf(count: u32) -> Vec<f64> {
    let weights = |shift: f64| (0..count).map(move |rank| (f64::from(rank) + shift).powf(-ZIPF));
    let (mut low, mut high) = (1.0f64, 1e6f64);
    for _ in 0..16 {
        let shift = (low * high).sqrt();
        let too_busy = shift.powf(-ZIPF) / weights(shift).sum::<f64>() > BUSIEST_SHARE;
        *(if too_busy { &mut low } else { &mut high }) = shift;
    }
    weights(high).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(fleet: &Fleet, place: Place, revision: u32) -> Result<Answer<'static>, Failure> {
        Ok(Answer { rows: vec![fleet.rows.row(place, revision, ALL_COLUMNS)], affected: 0 })
    }

    #[test]
    fn the_busiest_database_takes_one_percent_and_the_mean_has_100_rows() {
        let weights = shifted_zipf(100_000);
        assert!((weights[0] / weights.iter().sum::<f64>() - 0.01).abs() < 0.0002);
        let rows: u32 = Fleet::new(1, 10_000, 100).preloaded.iter().flatten().sum();
        assert!((995_000..1_005_000).contains(&rows));
    }

    #[test]
    fn a_join_must_show_both_of_its_tables() {
        let fleet = Fleet::new(1, 1, 6);
        let place = |table, id| Place { db: 0, table, id };
        let side = |table| fleet.read(Kind::List, place(table, 0), Span::Range(3));
        let join = Request { partner: Some(Box::new(side(1))), ..side(0) };
        let is_right = |joined: &dyn Fn(u32) -> Vec<Cell<'static>>| {
            let row = |id| [fleet.rows.row(place(0, id), 1, LISTED_COLUMNS), joined(id)].concat();
            fleet.settle(&join, &Ok(Answer { rows: vec![row(0), row(1)], affected: 0 }))
        };
        assert!(is_right(&|id| fleet.rows.row(place(1, id), 1, LISTED_COLUMNS)));
        assert!(!is_right(&|id| fleet.rows.row(place(2, id), 1, LISTED_COLUMNS)));
        assert!(!is_right(&|_| vec![Cell::Null; LISTED_COLUMNS]));
    }

    #[test]
    fn stale_lost_and_doubled_writes_are_wrong() {
        let fleet = Fleet::new(1, 1, 30);
        let mut random = SmallRng::seed_from_u64(1);
        let requests = std::iter::repeat_with(|| fleet.next(&mut random, true));
        let write = requests.take(20).find(|request| request.kind != Kind::Insert).unwrap();
        let (place, table) = (write.place, write.place.table);
        let read = |lowest| Request::new(Kind::Get, place, Span::Row, vec![lowest]);
        assert!(fleet.settle(&read(1), &answer(&fleet, place, 1)));
        assert!(fleet.settle(&read(1), &answer(&fleet, place, 2)));
        assert!(fleet.settle(&write, &Ok(Answer { rows: Vec::new(), affected: 1 })));
        assert!(!fleet.settle(&read(2), &answer(&fleet, place, 1)));
        assert!(!fleet.settle(&read(2), &answer(&fleet, place, 3)));
        assert!(!fleet.settle(&read(2), &Ok(Answer::default())));

        let count = fleet.preloaded(0, table).into();
        assert_eq!(fleet.audit(0, table, &[], count), 1);
        assert_eq!(fleet.audit(0, table, &[fleet.rows.row(place, 2, ALL_COLUMNS)], count), 0);
    }
}
