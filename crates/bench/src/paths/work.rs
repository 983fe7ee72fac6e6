//! What each path sends, and the answers that it must get.

use crate::fleet::Answer;
use crate::rows::{COLUMNS, Cell, Kind, Place, Rows, TABLES};
use std::ops::Range;

/// Reads and updates use the loaded table, and batches add to the other.
const LOADED: usize = 0;
const GROWING: usize = 1;
const ALL_COLUMNS: usize = 10;
const ROWS_PER_LOAD: u32 = 1000;

/// A statement, with the rows that it must return and the number that it must change.
pub struct Step {
    pub sql: String,
    pub args: Vec<Cell<'static>>,
    rows: Vec<Vec<Cell<'static>>>,
    affected: u64,
}

impl Step {
    fn bare(sql: &str) -> Self {
        Self { sql: sql.into(), args: Vec::new(), rows: Vec::new(), affected: 0 }
    }

    pub fn is_answered_by(&self, answer: &Answer<'_>) -> bool {
        answer.rows == self.rows && answer.affected == self.affected
    }
}

/// The statements of one round trip.
pub type Trip = Vec<Step>;

#[derive(Clone, Copy)]
pub enum Work {
    /// Comes first.
    Load,
    Read,
    Write,
    /// This many statements between `BEGIN` and `COMMIT`, each in a round trip of its own. They
    /// read a row and update it, by turns.
    Transaction(u32),
    /// Inserts this many rows in one transaction and one round trip.
    Batch(u32),
    /// Reads this many rows.
    Result(u32),
    /// Reads every row that this client has written.
    Audit,
}

/// One database, which one client uses at a time, and all that it must hold.
pub struct Workspace {
    pub db: u32,
    revisions: Vec<u32>,
    inserted: u32,
}

impl Workspace {
    pub fn new(db: u32, loaded_rows: u32) -> Self {
        Self { db, revisions: vec![1; loaded_rows as usize], inserted: 0 }
    }

    pub fn name(&self) -> String {
        format!("w{}", self.db)
    }

    pub fn load(&self, rows: &Rows) -> Vec<Trip> {
        let end = self.revisions.len() as u32;
        let batch = |first| self.insert(rows, LOADED, first..end.min(first + ROWS_PER_LOAD));
        (0..end).step_by(ROWS_PER_LOAD as usize).map(batch).collect()
    }

    /// The next operation. It must then be run, as its changes are taken to be made.
    pub fn next(&mut self, rows: &Rows, work: Work) -> Vec<Trip> {
        let loaded = self.revisions.len() as u32;
        let any = || rand::random_range(0..loaded);
        match work {
            Work::Load => self.load(rows),
            Work::Read => vec![vec![self.get(rows, any())]],
            Work::Write => vec![vec![self.update(rows, any())]],
            Work::Transaction(statements) => {
                let mut steps = vec![Step::bare("BEGIN")];
                for id in (0..statements / 2).map(|_| any()) {
                    steps.extend([self.get(rows, id), self.update(rows, id)]);
                }
                steps.push(Step::bare("COMMIT"));
                steps.into_iter().map(|step| vec![step]).collect()
            }
            Work::Batch(count) => {
                self.inserted += count;
                vec![self.insert(rows, GROWING, self.inserted - count..self.inserted)]
            }
            Work::Result(count) => {
                let first = rand::random_range(0..=loaded - count);
                vec![vec![self.range(rows, LOADED, first..first + count)]]
            }
            Work::Audit => {
                let pieces = |table, end: u32| {
                    let firsts = (0..end).step_by(ROWS_PER_LOAD as usize);
                    firsts.map(move |first| (table, first..end.min(first + ROWS_PER_LOAD)))
                };
                let pieces = pieces(LOADED, loaded).chain(pieces(GROWING, self.inserted));
                pieces.map(|(table, ids)| vec![self.range(rows, table, ids)]).collect()
            }
        }
    }

    fn row(&self, rows: &Rows, table: usize, id: u32) -> Vec<Cell<'static>> {
        let revision = if table == LOADED { self.revisions[id as usize] } else { 1 };
        rows.row(Place { db: self.db, table, id }, revision, ALL_COLUMNS)
    }

    fn step(&self, rows: &Rows, kind: Kind, (table, id): (usize, u32), revision: u32) -> Step {
        let args = rows.parameters(kind, Place { db: self.db, table, id }, revision);
        let affected = u64::from(kind != Kind::Get);
        Step { sql: kind.sql(TABLES[table]), args, rows: Vec::new(), affected }
    }

    fn get(&self, rows: &Rows, id: u32) -> Step {
        let step = self.step(rows, Kind::Get, (LOADED, id), 0);
        Step { rows: vec![self.row(rows, LOADED, id)], ..step }
    }

    fn update(&mut self, rows: &Rows, id: u32) -> Step {
        self.revisions[id as usize] += 1;
        let revision = self.revisions[id as usize];
        self.step(rows, Kind::reaching(revision), (LOADED, id), revision)
    }

    fn insert(&self, rows: &Rows, table: usize, ids: Range<u32>) -> Trip {
        let inserts = ids.map(|id| self.step(rows, Kind::Insert, (table, id), 1));
        [Step::bare("BEGIN")].into_iter().chain(inserts).chain([Step::bare("COMMIT")]).collect()
    }

    fn range(&self, rows: &Rows, table: usize, ids: Range<u32>) -> Step {
        let name = TABLES[table];
        Step {
            sql: format!("SELECT {COLUMNS} FROM {name} WHERE id >= ?1 AND id < ?2 ORDER BY id"),
            args: [ids.start, ids.end].map(|id| Cell::Integer(id.into())).into(),
            rows: ids.map(|id| self.row(rows, table, id)).collect(),
            affected: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_row_and_a_lost_write_are_wrong() {
        let (rows, mut workspace) = (Rows::new(1), Workspace::new(0, 1));
        let before = Answer { rows: vec![workspace.row(&rows, LOADED, 0)], affected: 0 };
        assert!(workspace.next(&rows, Work::Read)[0][0].is_answered_by(&before));
        assert!(!workspace.next(&rows, Work::Write)[0][0].is_answered_by(&Answer::default()));
        for work in [Work::Read, Work::Result(1), Work::Audit] {
            assert!(!workspace.next(&rows, work)[0][0].is_answered_by(&before));
        }
    }
}
