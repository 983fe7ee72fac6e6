//! Jobs and their customers. Each database has a seed of its own, so that its changes can be made
//! twice: round by round for the lake, and all at once for the plain copy.

use rand::prelude::*;
use tidewater_model::Value;
use tidewater_model::changes::Op;

pub const JOBS: [&str; 7] = ["id", "customer", "state", "price", "minutes", "title", "notes"];
pub const CUSTOMERS: [&str; 3] = ["id", "name", "city"];
pub const CHANGES_A_TRANSACTION: usize = 4;
/// The last rounds are small, and stay in fresh files, as the last seconds of a live lake do.
pub const FRESH_ROUNDS: usize = 20;

const CHANGES_A_ROUND: usize = 500_000;
const CHANGES_A_FRESH_ROUND: usize = 18_000;
const CUSTOMERS_A_DATABASE: i64 = 10;
const WORDS: usize = 5000;
const STATES: [&str; 6] = ["new", "scheduled", "en route", "on site", "done", "invoiced"];

pub type Change = (Op, Vec<Value>);

pub struct Traffic {
    /// About how many changes each round has.
    pub rounds: Vec<usize>,
    pub databases: usize,
    words: Vec<String>,
}

pub struct Workspace<'a> {
    pub number: usize,
    traffic: &'a Traffic,
    random: SmallRng,
    last_job: i64,
}

impl Traffic {
    pub fn new(changes: usize, databases: usize) -> Self {
        let mut random = SmallRng::seed_from_u64(1);
        let word =
            |_| (0..random.random_range(3..10)).map(|_| random.random_range('a'..='z')).collect();
        let mut rounds = vec![CHANGES_A_ROUND; changes.div_ceil(CHANGES_A_ROUND)];
        rounds.extend([CHANGES_A_FRESH_ROUND; FRESH_ROUNDS]);
        Self { rounds, databases, words: (0..WORDS).map(word).collect() }
    }

    pub fn workspace(&self, number: usize) -> Workspace<'_> {
        let random = SmallRng::seed_from_u64(number as u64);
        Workspace { number, traffic: self, random, last_job: 0 }
    }
}

impl Workspace<'_> {
    /// They come before any round.
    pub fn customers(&mut self) -> Vec<Change> {
        let customer = |id: i64| {
            let city = format!("city {}", self.random.random_range(0..200));
            (Op::Insert, vec![id.into(), self.text(2), city.as_str().into()])
        };
        (0..CUSTOMERS_A_DATABASE).map(customer).collect()
    }

    /// Its part of the next round. Busy databases are far busier than quiet ones.
    pub fn round(&mut self, all_changes: usize) -> Vec<Change> {
        let below = |number: usize| (number as f64 / self.traffic.databases as f64).sqrt();
        let share = below(self.number + 1) - below(self.number);
        let mean = share * (all_changes / CHANGES_A_TRANSACTION) as f64;
        let transactions = (mean + self.random.random::<f64>()) as usize;
        (0..transactions * CHANGES_A_TRANSACTION).map(|_| self.change()).collect()
    }

    fn change(&mut self) -> Change {
        let (op, id) = match self.random.random_range(0..100) {
            draw if draw < 22 || self.last_job == 0 => {
                self.last_job += 1;
                (Op::Insert, self.last_job)
            }
            22..24 => {
                self.last_job -= 1;
                return (Op::Delete, vec![(self.last_job + 1).into()]);
            }
            _ => (Op::Update, self.random.random_range(1..=self.last_job)),
        };
        let row = vec![
            id.into(),
            self.random.random_range(0..CUSTOMERS_A_DATABASE).into(),
            (*STATES.choose(&mut self.random).unwrap()).into(),
            Value::Real(f64::from(self.random.random_range(0..200_000)) / 100.0),
            self.random.random_range(0..480i64).into(),
            self.text(4),
            self.text(16),
        ];
        (op, row)
    }

    fn text(&mut self, words: usize) -> Value {
        let all = &self.traffic.words;
        let word = |_| &*all[(self.random.random::<f64>().powi(3) * WORDS as f64) as usize];
        (0..words).map(word).collect::<Vec<_>>().join(" ").as_str().into()
    }
}
