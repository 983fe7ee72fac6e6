//! What the clients asked and were told.
//!
//! The lake's log puts a database's writes in one order, and every reply names its place in that
//! order. So the history is linearizable if each reply shows the rows as they were at its place, and
//! no place is earlier than one that had been reported when its request was sent. No search is needed.

use super::Ledger;
use crate::app::{self, Row, Write};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::changes::{Change, Key};
use tidewater_model::record::{Event, Record};
use tidewater_model::{DbId, Lsn, Position, Value, Version};

/// What a reply showed.
#[derive(Clone, Debug, PartialEq)]
pub struct Seen {
    pub position: Position,
    pub rows: Vec<Vec<Value>>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Fate {
    Done(Seen),
    /// Refused, failed or rolled back.
    NotApplied,
    Unknown,
}

/// What had been promised by the time that a request was first sent.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub db: DbId,
    pub version: Option<Version>,
    sent_at: Duration,
    reported: Lsn,
    published: Version,
    was_deleted: bool,
}

#[derive(Default)]
pub struct History {
    /// The newest version whose publish has returned.
    pub published: Version,
    /// The databases that a delete was sent for, and whether it has returned.
    pub deleted: BTreeMap<DbId, bool>,
    /// The highest LSN in any reply.
    pub reported: BTreeMap<DbId, Lsn>,
    writes: BTreeMap<i64, (Attempt, Write, Fate)>,
    reads: Vec<(Attempt, Seen)>,
}

impl History {
    pub fn begin(&self, db: DbId, version: Option<Version>, now: Duration) -> Attempt {
        Attempt {
            db,
            version,
            sent_at: now,
            reported: self.reported.get(&db).copied().unwrap_or_default(),
            published: self.published,
            was_deleted: self.deleted.get(&db) == Some(&true),
        }
    }

    pub fn send_write(&mut self, attempt: &Attempt, write: &Write) {
        self.writes.insert(write.token, (attempt.clone(), write.clone(), Fate::Unknown));
    }

    /// Whatever came of them.
    pub fn sent_to(&self, db: DbId) -> impl Iterator<Item = &Write> {
        self.writes.values().filter(move |it| it.0.db == db).map(|it| &it.1)
    }

    /// A lock is checked at commit, so it binds a transaction that was open when it returned.
    pub fn send_commit(&mut self, token: i64) {
        self.writes.get_mut(&token).expect("it was sent").0.published = self.published;
    }

    pub fn end_write(&mut self, token: i64, fate: Fate) {
        let (attempt, _, known) = self.writes.get_mut(&token).expect("it was sent");
        tracing::debug!("write {token} to {}: {}", attempt.db, describe(&fate));
        if let Fate::Done(seen) = &fate {
            assert!(
                !matches!(known, Fate::Done(first) if first != seen),
                "P2: write {token} was sent again with its key, and got another reply"
            );
            attempt.check_fresh(seen, attempt.reported.next(), &mut self.reported);
        }
        if *known == Fate::Unknown {
            *known = fate;
        }
    }

    pub fn end_read(&mut self, attempt: Attempt, seen: Seen) {
        tracing::debug!("read of {} at {}", attempt.db, seen.position);
        attempt.check_fresh(&seen, attempt.reported, &mut self.reported);
        self.reads.push((attempt, seen));
    }

    /// The lake must have caught up with every reply.
    pub fn check_against(&self, ledger: &Ledger) {
        let mut landed = BTreeMap::new();
        let mut states = BTreeMap::new();
        for (&db, log) in &ledger.logs {
            let (mut rows, mut version) = (BTreeMap::new(), None);
            for record in &log.records {
                if let Some(before) = version.replace(record.version) {
                    check_backfill(record, before, &rows);
                }
                if let Some(write) = self.write_in(record) {
                    let twice = landed.insert(write.token, record.lsn).is_some();
                    assert!(!twice, "P2: write {} is in the lake twice", write.token);
                    rows.extend(write.rows.iter().map(|row| (id_of(row), row)));
                }
                states.insert((db, record.lsn), (record.epoch, rows.clone()));
            }
        }
        let check = |attempt: &Attempt, lsn: Lsn, seen: &Seen| {
            let is_right = states
                .get(&(attempt.db, lsn))
                .is_some_and(|(_, rows)| rows.values().map(|row| &row[..]).eq(&seen.rows));
            assert!(is_right, "P3: the rows seen at {lsn} are not the log's: {attempt:?}");
            let epoch = states.get(&(attempt.db, seen.position.lsn)).map(|(epoch, _)| *epoch);
            assert!(epoch == Some(seen.position.epoch), "P3: the log has no {}", seen.position);
        };
        for (token, (attempt, _, fate)) in &self.writes {
            let Fate::Done(seen) = fate else { continue };
            let told = seen.position.lsn;
            let found = landed.get(token).filter(|&&lsn| lsn == told);
            let Some(&lsn) = found else {
                panic!("P1: write {token} was acknowledged as {told}, and is not there")
            };
            check(attempt, lsn, seen);
        }
        self.reads.iter().for_each(|(attempt, seen)| check(attempt, seen.position.lsn, seen));
    }

    /// The write that a record holds, which must be all of it and just as it was sent.
    fn write_in(&self, record: &Record) -> Option<&Write> {
        let mut rows = BTreeMap::new();
        for change in record.changes.iter().filter(|_| record.event == Event::Write) {
            let Key::Rowid(id) = change.key else { panic!("P6: the table has rowids") };
            let fields = change.row.fields().map(|(_, value)| value.to_value());
            rows.insert(id, fields.take(4).collect::<Vec<_>>());
        }
        let Value::Integer(token) = rows.values().next()?[1] else { panic!("P6: a token changed") };
        let (attempt, write, fate) = self.writes.get(&token).expect("P2: nobody sent this write");
        assert!(attempt.db == record.db, "P2: write {token} landed in another database");
        assert!(*fate != Fate::NotApplied, "P2: write {token} was refused, yet is in the lake");
        assert!(record.lsn > attempt.reported, "P3: write {token} is before what preceded it");
        assert!(rows.len() == 2, "P4: the lake has part of write {token}");
        let is_as_sent =
            write.rows.iter().all(|row| rows.get(&id_of(row)).is_some_and(|it| it == row));
        assert!(is_as_sent, "P6: the values or storage classes of write {token} changed");
        if let Some(version) = attempt.version {
            assert!(record.writer == version, "P6: write {token} lost its writer's version");
            let is_barred = write.breaks_the_lock() && attempt.published >= app::LOCKED_IN
                || version == Version(1) && attempt.published >= app::RETIRED_IN;
            assert!(
                !is_barred,
                "P7: write {token} was applied after a lock or retirement barred it"
            );
        }
        Some(write)
    }
}

impl Attempt {
    fn check_fresh(&self, seen: &Seen, least: Lsn, reported: &mut BTreeMap<DbId, Lsn>) {
        let Self { db, sent_at, .. } = *self;
        let lsn = seen.position.lsn;
        assert!(
            lsn >= least,
            "P3: a request sent to {db} at {sent_at:?} ran at {lsn}, before {least}"
        );
        assert!(!self.was_deleted, "P3: database {db} answered after its delete had returned");
        let highest = reported.entry(db).or_default();
        *highest = lsn.max(*highest);
    }
}

/// The record that reaches the backfill's version has every row as it leaves it, and one new kind.
fn check_backfill(record: &Record, before: Version, rows: &BTreeMap<i64, &Row>) {
    if before >= app::BACKFILLED_IN || record.version < app::BACKFILLED_IN {
        return;
    }
    let noted = |row: &&Row| {
        let Value::Integer(token) = row[1] else { unreachable!("tokens are integers") };
        [&row[..], &[token.to_string().as_str().into()]].concat()
    };
    let expected = rows.values().map(noted).chain([vec!["first".into()]]);
    let fields =
        |change: Change<'_>| change.row.fields().map(|it| it.1.to_value()).collect::<Vec<_>>();
    assert!(
        record.changes.iter().map(fields).eq(expected),
        "P4: the upgrade at {} of database {} is not whole",
        record.lsn,
        record.db
    );
}

fn id_of(row: &Row) -> i64 {
    let Value::Integer(id) = row[0] else { unreachable!("ids are integers") };
    id
}

fn describe(fate: &Fate) -> String {
    match fate {
        Fate::Done(seen) => format!("done at {}", seen.position),
        other => format!("{other:?}"),
    }
}
