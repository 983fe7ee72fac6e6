//! Random migrations and writes from every live version, checked against a model.
//!
//! It runs on the engine alone for many seeds, and on a real cluster for a few.

mod model;
mod moves;

pub use model::Table;

use model::Model;
use moves::Moves;
use rand::prelude::*;
use serde_json::Value;

pub const DATABASES: usize = 3;

/// One app and its databases.
pub trait Subject {
    /// A point in history.
    type Mark;

    fn publish(&mut self, version: usize, sql: &str, retire_before: usize);
    fn sql(&mut self, db: usize, version: usize, sql: &str) -> Value;
    /// Does something that must change no answer, such as a move.
    fn disturb(&mut self, random: &mut StdRng);
    fn mark(&mut self) -> Self::Mark;
    fn past(&mut self, mark: &Self::Mark, db: usize, version: usize, sql: &str) -> Value;
    /// A table of the newest version as the lake has it for one database: its rows in order of
    /// key, and each one's writer.
    fn lake(&mut self, mark: &Self::Mark, db: usize, table: &Table) -> (Value, Vec<usize>);
}

fn select(table: &Table) -> String {
    format!("SELECT * FROM {} ORDER BY id", table.name)
}

/// Returns the first wrong answer, with all that led to it.
pub fn run(subject: &mut impl Subject, seed: u64, steps: usize) -> Result<(), String> {
    let mut run = Run { moves: Moves::new(seed), model: Model::default(), story: Vec::new() };
    run.model.oldest_live = 1;
    run.all(subject, steps).map_err(|wrong| {
        format!("{}\n{wrong}\nreplay it with TIDEWATER_SEED={seed}", run.story.join("\n"))
    })
}

/// The seeds below `count`, or the one in `TIDEWATER_SEED`. `TIDEWATER_SEEDS` sets another count.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let (first, count) = number("TIDEWATER_SEED").map_or((0, count), |seed| (seed, 1));
    first..first + number("TIDEWATER_SEEDS").unwrap_or(count)
}

struct Run {
    moves: Moves,
    model: Model,
    story: Vec<String>,
}

impl Run {
    fn all<S: Subject>(&mut self, subject: &mut S, steps: usize) -> Result<(), String> {
        let mut marks = Vec::new();
        self.publish(subject);
        for step in 1..=steps {
            // Some databases sleep through many versions.
            let db = [0, 0, 0, 0, 0, 1, 1, 1, 1, 2][self.moves.random.random_range(0..10)];
            match self.moves.random.random_range(0..20) {
                0..=2 => self.publish(subject),
                3 => subject.disturb(&mut self.moves.random),
                4 | 5 => {
                    check_views(&self.model, db, |version, sql| subject.sql(db, version, sql))?
                }
                _ => {
                    let version = self
                        .moves
                        .random
                        .random_range(self.model.oldest_live..=self.model.newest());
                    let sql = self.moves.write(&mut self.model, db, version);
                    self.story.push(format!("db {db} as version {version}: {sql}"));
                    subject.sql(db, version, &sql);
                }
            }
            if step % (steps / 4) == 0 {
                for db in 0..DATABASES {
                    check_views(&self.model, db, |version, sql| subject.sql(db, version, sql))?;
                }
                marks.push((subject.mark(), self.model.clone()));
                check_mark(subject, &marks[marks.len() / 2])?;
            }
        }
        marks.iter().try_for_each(|mark| check_mark(subject, mark))
    }

    fn publish(&mut self, subject: &mut impl Subject) {
        let sql = self.moves.migrate(&mut self.model);
        let model = &mut self.model;
        if self.moves.random.random_ratio(1, 4) {
            model.oldest_live = self.moves.random.random_range(model.oldest_live..=model.newest());
        }
        self.story.push(format!("version {}, from {}: {sql}", model.newest(), model.oldest_live));
        subject.publish(model.newest(), &sql, model.oldest_live);
    }
}

/// The newest version goes first, as reading it makes a database upgrade.
fn check_views(
    model: &Model,
    db: usize,
    mut read: impl FnMut(usize, &str) -> Value,
) -> Result<(), String> {
    for version in (model.oldest_live..=model.newest()).rev() {
        for table in model.tables(version) {
            let (found, expected) = (read(version, &select(table)), model.select(db, table));
            if found != expected {
                return Err(format!(
                    "db {db}, version {version}, {}:\n{found}\nshould be\n{expected}",
                    table.name
                ));
            }
        }
    }
    Ok(())
}

fn check_mark<S: Subject>(subject: &mut S, (mark, model): &(S::Mark, Model)) -> Result<(), String> {
    for db in 0..DATABASES {
        check_views(model, db, |version, sql| subject.past(mark, db, version, sql))
            .map_err(|wrong| format!("in the past, {wrong}"))?;
        for table in model.tables(model.newest()) {
            let ((found, writers), expected) =
                (subject.lake(mark, db, table), model.select(db, table));
            let rows = model.rows.iter().filter(|(key, _)| (key.0, key.1) == (table.id, db));
            let wanted: Vec<_> = rows.map(|(_, row)| row.writer).collect();
            if found != expected
                || wanted.iter().zip(&writers).any(|(a, b)| a.is_some_and(|a| a != *b))
            {
                return Err(format!(
                    "in the lake at version {}, db {db}, {}:\n{found} by {writers:?}\nshould be\n{expected} by {wanted:?}",
                    model.newest(),
                    table.name
                ));
            }
        }
    }
    Ok(())
}
