//! Records the rowid that the home gives each pushed row of a table with no primary key.
//!
//! The client knows its new row by another rowid until it pulls. If the row is then not found by its
//! values, this record shows where another writer may have changed it.
//!
//! A record is a row in the table of cursors, which no copy gets. In a generation's place it has a rowid,
//! and in a change's the digests of the rows from that one on.

use super::changes::{Changes, row_name};
use crate::cursor::TRAIL_PREFIX;
use crate::pushed::Verb;
use tidewater_model::Value;
use tidewater_model::schema::SYNC_CURSORS;
use tidewater_model::sql::Statement;
use tidewater_schema::sql::literal;

/// A file keeps its latest, from its present generation and the one before.
const MOST_RECORDS: usize = 256;
/// A record has the last of a longer run.
const MOST_ROWS: usize = 1024;
/// That of a digest and the space that follows it if its row was inserted.
const WIDTH: usize = 10;

/// The records of one file, as one of its batches reads and writes them.
#[derive(Clone, Debug, PartialEq)]
pub struct Placed {
    prefix: String,
    generation: i64,
    batch: i64,
}

impl Placed {
    pub fn new(client: &str, generation: i64, batch: i64) -> Self {
        let file = crate::digest(client.as_bytes());
        Self { prefix: format!("{TRAIL_PREFIX}rows/{file:016x}/"), generation, batch }
    }

    fn key(&self, place: usize) -> Value {
        let Self { prefix, generation, batch } = self;
        format!("{prefix}{generation:016x}/{batch:016x}/{place:08x}").as_str().into()
    }

    fn bounds(&self) -> [String; 2] {
        ["", "~"].map(|end| literal(&format!("{}{end}", self.prefix)))
    }

    /// SQL for the rowid of the row with this [name](row_name), whose digest `args` gain. It is 0 if a
    /// later row of the file has taken that rowid, and NULL if there is no record.
    pub(super) fn rowid(&self, row: &str, args: &mut Vec<Value>) -> String {
        args.push(digest(row).as_str().into());
        let ([first, last], found) =
            (self.bounds(), format!("instr(p.change_id, ?{})", args.len()));
        let rowid = format!("p.pull_gen + {found} / {WIDTH}");
        format!(
            "(SELECT iif(EXISTS (SELECT 1 FROM {SYNC_CURSORS} l \
               WHERE l.client_id > p.client_id AND l.client_id < {last} \
               AND {rowid} - l.pull_gen BETWEEN 0 AND length(l.change_id) / {WIDTH} - 1), 0, {rowid}) \
             FROM {SYNC_CURSORS} p WHERE p.client_id BETWEEN {first} AND {last} AND {found} \
             ORDER BY p.client_id DESC LIMIT 1)"
        )
    }

    pub(super) fn record_update(&self, changes: &mut Changes<'_>, at: usize, rows: &[String; 2]) {
        let mut args = vec![self.key(changes.in_push(at)), digest(&rows[1]).as_str().into()];
        let sql = format!(
            "REPLACE INTO {SYNC_CURSORS} SELECT ?1, it, ?2 FROM (SELECT {} it) WHERE it NOTNULL",
            self.rowid(&rows[0], &mut args)
        );
        changes.follow(at, Statement::new(sql, args));
    }

    /// A run's record stays only if its rowids run on too, which a trigger may prevent.
    pub(super) fn record_inserts(&self, changes: &mut Changes<'_>) {
        let inserts = Vec::from_iter(changes.places().filter_map(|at| {
            Some((at, changes.form(at).filter(|it| it.verb == Verb::Insert && it.key.is_empty())?))
        }));
        let add =
            format!("REPLACE INTO {SYNC_CURSORS} SELECT ?, last_insert_rowid(), ? WHERE changes()");
        let check = format!(
            "DELETE FROM {SYNC_CURSORS} WHERE client_id = ? AND pull_gen + ? != last_insert_rowid()"
        );
        for run in inserts.chunk_by(|one, next| one.0 + 1 == next.0 && one.1.table == next.1.table)
        {
            let run = &run[run.len().saturating_sub(MOST_ROWS)..];
            let rows = run.iter().map(|(at, it)| row_name(&it.table, changes.args(*at)));
            let digests = String::from_iter(rows.map(|it| digest(&it) + " "));
            let (first, others) = (run[0].0, run.len() - 1);
            let key = self.key(changes.in_push(first));
            changes.follow(first, Statement::new(&add, vec![key.clone(), digests.as_str().into()]));
            if others > 0 {
                let args = vec![key, Value::Integer(others as i64)];
                changes.follow(first + others, Statement::new(&check, args));
            }
        }
    }

    /// Keeps a batch's statements, and the records that they leave, within bounds.
    pub(super) fn bound(&self, recording: &mut Vec<(usize, Statement)>) {
        recording.sort_by_key(|it| it.0);
        recording.drain(..recording.len().saturating_sub(MOST_RECORDS));
        let ([first, last], Self { prefix, generation, .. }) = (self.bounds(), self);
        let forget = format!(
            "DELETE FROM {SYNC_CURSORS} WHERE client_id BETWEEN {first} AND max(?, coalesce( \
             (SELECT client_id FROM {SYNC_CURSORS} WHERE client_id BETWEEN {first} AND {last} \
              ORDER BY 1 DESC LIMIT 1 OFFSET {MOST_RECORDS}), ''))"
        );
        let kept = format!("{prefix}{:016x}", generation.max(&1) - 1).as_str().into();
        let end = recording.last().map(|it| it.0);
        recording.extend(end.map(|end| (end, Statement::new(forget, vec![kept]))));
    }
}

fn digest(row: &str) -> String {
    format!("#{:08x}", crate::digest(row.as_bytes()) as u32)
}
