//! The databases under test: how popular and large each is, and what it must hold by now.
//!
//! No two writes to one row are ever in flight together, so a row's revision is known exactly, or
//! while a write is out, to within one.

use crate::app;
use crate::rows::{
    COMMON_COLUMNS, Cell, Kind, LISTED_COLUMNS, Place, ROWS_PER_CUSTOMER, Rows, TABLES,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, LogNormal, weighted::WeightedAliasIndex};
use serde::Serialize;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

const ZIPF: f64 = 0.99;
const BUSIEST_SHARE: f64 = 0.01;
const UPDATE_SHARE: f64 = 0.8;
/// The other reads get one row by its id.
const LISTING_SHARE: f64 = 1.0 / 6.0;
const FLOODED_ROWS: usize = 10_000;
/// This share of the app's workspaces is in use. The rest get [`IDLE_TRAFFIC`] of the requests.
const ACTIVE_SHARE: f64 = 0.2;
const IDLE_TRAFFIC: f64 = 0.01;
/// A row's age, as a share of its table, is a random share to this power. So half of the app's
/// requests are about the newest eighth of a table.
const RECENCY: i32 = 3;

pub struct Fleet {
    pub rows: Rows,
    popularity: WeightedAliasIndex<f64>,
    states: Vec<Mutex<Vec<Vec<RowState>>>>,
    app: Option<App>,
}

/// What only `--traffic app` has.
struct App {
    table_popularity: WeightedAliasIndex<f64>,
    newest_version: AtomicU32,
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
    /// The schema version that the client names.
    pub version: Option<u32>,
    /// How many columns a read shows.
    pub columns: usize,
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
    /// The parent of each row of that range.
    Parents(u32),
}

impl Request {
    fn new(kind: Kind, place: Place, span: Span, revisions: Vec<u32>) -> Self {
        let statement = place.table * Kind::ALL.len() + kind as usize;
        let columns = if kind == Kind::List { LISTED_COLUMNS } else { COMMON_COLUMNS };
        Self { kind, place, span, statement, version: None, columns, revisions, partner: None }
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
    /// For the plain traffic's three tables.
    pub fn new(seed: u64, databases: u32, mean_rows: u32) -> Self {
        let weights = shifted_zipf(databases);
        let split = |size: f64| {
            let rows = size.round() as u32;
            vec![rows.div_ceil(3), (rows + 1) / 3, rows / 3]
        };
        let preloaded = sizes(seed, &weights, 0.8, mean_rows).into_iter().map(split).collect();
        Self::of(Rows::new(seed), preloaded, weights, None)
    }

    /// A table's size follows its popularity, which falls with its rank.
    pub fn of_app(seed: u64, databases: u32, mean_rows: u32) -> Self {
        let mut weights = shifted_zipf((f64::from(databases) * ACTIVE_SHARE).ceil() as u32);
        let idle_count = f64::from(databases) - weights.len() as f64;
        let idle_weight = weights.iter().sum::<f64>() * IDLE_TRAFFIC / idle_count;
        weights.resize(databases as usize, idle_weight);

        let mut rows = Rows::new(seed);
        rows.tables = app::tables();
        let shares: Vec<_> = (1..=rows.tables.len()).map(|rank| 1.0 / rank as f64).collect();
        let (total, mut random) = (shares.iter().sum::<f64>(), SmallRng::seed_from_u64(seed));
        let split = |size: f64| {
            shares.iter().map(|it| (size * it / total + random.random::<f64>()) as u32).collect()
        };
        let preloaded = sizes(seed, &weights, 1.2, mean_rows).into_iter().map(split).collect();
        let table_popularity = WeightedAliasIndex::new(shares).expect("positive weights");
        let app = App { table_popularity, newest_version: app::FIRST_VERSION.into() };
        Self::of(rows, preloaded, weights, Some(app))
    }

    fn of(mut rows: Rows, preloaded: Vec<Vec<u32>>, weights: Vec<f64>, app: Option<App>) -> Self {
        let loaded = |count: &u32| vec![RowState { revision: 1, in_doubt: false }; *count as usize];
        let states = preloaded.iter().map(|counts| Mutex::new(counts.iter().map(loaded).collect()));
        let states = states.collect();
        rows.preloaded = preloaded;
        let popularity = WeightedAliasIndex::new(weights).expect("positive weights");
        Self { rows, popularity, states, app }
    }

    pub fn is_app(&self) -> bool {
        self.app.is_some()
    }

    pub fn newest_version(&self) -> u32 {
        self.app.as_ref().map_or(1, |app| app.newest_version.load(Relaxed))
    }

    pub fn set_newest_version(&self, version: u32) {
        self.app.iter().for_each(|app| app.newest_version.store(version, Relaxed));
    }

    pub fn databases(&self) -> u32 {
        self.states.len() as u32
    }

    /// How popular each database is. The first is the most.
    pub fn weights(&self) -> Vec<f64> {
        shifted_zipf(self.databases())
    }

    pub fn preloaded(&self, db: u32, table: usize) -> u32 {
        self.rows.preloaded[db as usize][table]
    }

    pub fn preloaded_rows(&self, db: u32, table: usize) -> impl Iterator<Item = Vec<Cell<'_>>> {
        let ids = 0..self.preloaded(db, table);
        ids.map(move |id| self.rows.parameters(Kind::Insert, Place { db, table, id }, 1))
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
        let db = self.popularity.sample(random) as u32;
        match &self.app {
            Some(app) => (db, app.table_popularity.sample(random)),
            None => (db, random.random_range(0..TABLES.len())),
        }
    }

    pub(crate) fn pick_row(&self, random: &mut SmallRng, db: u32, table: usize) -> Place {
        let count = self.states[db as usize].lock()[table].len() as u32;
        Place { db, table, id: self.pick_id(random, count) }
    }

    fn pick_id(&self, random: &mut SmallRng, count: u32) -> u32 {
        if !self.is_app() {
            return random.random_range(0..count.max(1));
        }
        let age = random.random::<f64>().powi(RECENCY) * f64::from(count);
        count.saturating_sub(1 + age as u32)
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
        let first = self.pick_id(random, count);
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
            Span::Range(count) | Span::Parents(count) => (place.id - place.id % count, count),
        };
        let mut request = Request::new(kind, Place { id: first, ..place }, span, Vec::new());
        let tables = self.states[place.db as usize].lock();
        let revision = |it: Place| Some(tables[it.table].get(it.id as usize)?.revision);
        let places = (0..count as usize).map(|offset| self.place_at(&request, offset));
        request.revisions = places.map(|it| it.and_then(revision).unwrap_or(0)).collect();
        request
    }

    /// One of the rows that a read is about. A row may have no parent.
    fn place_at(&self, request: &Request, offset: usize) -> Option<Place> {
        let place = Place { id: request.place.id + offset as u32, ..request.place };
        if matches!(request.span, Span::Parents(_)) { self.rows.parent(place) } else { Some(place) }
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
        let columns = request.columns;
        let shows = |request: &Request, offset: usize, row: Option<&[Cell]>| {
            let Some(place) = self.place_at(request, offset) else { return row.is_none() };
            let possible = request.revisions[offset]..=self.highest_revision(place);
            self.revision_shown(place, row, columns).is_some_and(|it| possible.contains(&it))
        };
        let mut rows = answer.rows.iter().peekable();
        let all_fresh = (0..request.revisions.len()).all(|offset| {
            let id = self.rows.key(Place { id: request.place.id + offset as u32, ..request.place });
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
    pub(crate) fn revision_shown(
        &self,
        place: Place,
        row: Option<&[Cell]>,
        columns: usize,
    ) -> Option<u32> {
        let Some(row) = row else { return Some(0) };
        let Cell::Integer(revision) = *row.get(1)? else { return None };
        (row == self.rows.row(place, revision as u32, columns)).then_some(revision as u32)
    }

    /// The last that has been sent.
    pub(crate) fn highest_revision(&self, Place { db, table, id }: Place) -> u32 {
        self.states[db as usize].lock()[table].get(id as usize).map_or(0, |row| row.highest())
    }

    /// Once traffic has stopped, checks every row of a table that differs from the preload, and
    /// the table's count. That also settles the writes in doubt. Returns how many were wrong.
    pub fn audit(&self, db: u32, table: usize, changed: &[Vec<Cell<'_>>], count: i64) -> u64 {
        let mut states = self.states[db as usize].lock();
        let mut changed = changed.iter().peekable();
        let (mut wrong, mut present) = (0, 0);
        let columns = self.rows.tables[table].written_columns().count();
        for (id, state) in (0..).zip(&mut states[table]) {
            let place = Place { db, table, id };
            let shown = match changed.next_if(|row| row.first() == Some(&self.rows.key(place))) {
                None if id < self.preloaded(db, table) => Some(1),
                row => self.revision_shown(place, row.map(Vec::as_slice), columns),
            };
            match shown.filter(|shown| (state.revision..=state.highest()).contains(shown)) {
                Some(revision) => *state = RowState { revision, in_doubt: false },
                None => wrong += 1,
            }
            present += i64::from(state.revision > 0);
        }
        wrong + changed.count() as u64 + u64::from(present != count)
    }

    /// Takes the revisions that an earlier run has left in the rows that differ from the preload.
    pub fn adopt(&self, db: u32, table: usize, changed: &[Vec<Cell<'_>>]) {
        let (states, shape) =
            (&mut self.states[db as usize].lock()[table], &self.rows.tables[table]);
        let number = shape.written_columns().position(|it| it == shape.order()).expect("a column");
        for row in changed {
            if let (Cell::Integer(id), Cell::Integer(revision)) = (&row[number], &row[1]) {
                states.resize(states.len().max(*id as usize + 1), RowState::default());
                states[*id as usize].revision = *revision as u32;
            }
        }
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

    /// How many rows the triggers have put in `activity`: one for each update of their tables.
    pub fn activity(&self, totals: &[Totals]) -> i64 {
        let logged = self.rows.tables.iter().zip(totals).filter(|(table, _)| table.logs_activity);
        logged.map(|(_, totals)| totals.history[0] - totals.live[0]).sum()
    }

    pub fn all_totals(&self) -> Vec<Totals> {
        (0..self.rows.tables.len()).map(|table| self.totals(table)).collect()
    }
}

/// Each database's rows. Busy databases tend to be the large ones.
fn sizes(seed: u64, weights: &[f64], deviation: f64, mean_rows: u32) -> Vec<f64> {
    let mut random = SmallRng::seed_from_u64(!seed);
    let spread = LogNormal::new(0.0, deviation).expect("a valid deviation");
    let sizes: Vec<f64> = weights.iter().map(|w| w.sqrt() * spread.sample(&mut random)).collect();
    let scale = f64::from(mean_rows) * weights.len() as f64 / sizes.iter().sum::<f64>();
    sizes.iter().map(|size| size * scale).collect()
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
        Ok(Answer { rows: vec![fleet.rows.row(place, revision, COMMON_COLUMNS)], affected: 0 })
    }

    #[test]
    fn the_busiest_database_takes_one_percent_and_the_mean_has_100_rows() {
        let weights = shifted_zipf(100_000);
        assert!((weights[0] / weights.iter().sum::<f64>() - 0.01).abs() < 0.0002);
        let rows: u32 = Fleet::new(1, 10_000, 100).rows.preloaded.iter().flatten().sum();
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
    fn the_apps_workspaces_are_heavy_tailed_and_mostly_idle() {
        let fleet = Fleet::of_app(1, 3000, 800);
        let mut sizes: Vec<u32> = fleet.rows.preloaded.iter().map(|it| it.iter().sum()).collect();
        sizes.sort();
        assert!((2_390_000..2_410_000).contains(&sizes.iter().sum::<u32>()));
        assert!(sizes[2999] > 100 * sizes[1500], "{} and {}", sizes[2999], sizes[1500]);
        let mut random = SmallRng::seed_from_u64(1);
        let idle = (0..100_000).filter(|_| fleet.pick_table(&mut random).0 >= 600).count();
        assert!((800..1200).contains(&idle), "{idle}");
    }

    #[test]
    fn a_child_must_be_shown_with_its_own_parent() {
        let fleet = Fleet::of_app(1, 1, 1000);
        let child = Place { db: 0, table: 1, id: 5 };
        let partner = Some(Box::new(fleet.read(Kind::List, child, Span::Parents(1))));
        let join = Request { partner, ..fleet.read(Kind::List, child, Span::Range(1)) };
        let is_right = |id| {
            let row = [child, Place { db: 0, table: 0, id }].map(|it| fleet.rows.row(it, 1, 4));
            fleet.settle(&join, &Ok(Answer { rows: vec![row.concat()], affected: 0 }))
        };
        assert_eq!([1, 2, 5].map(is_right), [false, true, false]);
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
        assert_eq!(fleet.audit(0, table, &[fleet.rows.row(place, 2, COMMON_COLUMNS)], count), 0);
    }
}
