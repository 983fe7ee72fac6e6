//! Turns clients' requests into commands, with stored SQL written out in full.
//!
//! A short request can name a long text many times, so what it expands to has a limit of its own.

use crate::read::{self, CondKind, RequestKind, in_use, malformed, required};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::limits::{REQUEST_BYTES, SQL_BYTES};
use tidewater_model::sql::{Command, Condition, Statement, Step};
use tidewater_model::{Code, Result};

const STORED_TEXTS: usize = 100_000;
pub(crate) const STATEMENTS: usize = 250_000;

/// The texts that a stream (over HTTP) or a connection (over a WebSocket) has stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredSql {
    texts: BTreeMap<i32, String>,
    bytes: usize,
}

impl StoredSql {
    pub fn bytes(&self) -> usize {
        self.bytes + self.texts.len() * size_of::<(i32, String)>()
    }

    pub fn has(&self, id: i32) -> bool {
        self.texts.contains_key(&id)
    }

    pub fn store(&mut self, request: read::Request) -> Result<()> {
        let (id, sql) = (required(request.sql_id, "sql_id")?, required(request.sql, "sql")?);
        if self.has(id) {
            return Err(in_use("sql_id", id));
        }
        if self.texts.len() >= STORED_TEXTS || self.bytes + sql.len() > SQL_BYTES {
            return Err(Code::TooLarge.error(format!(
                "stored SQL is limited to {STORED_TEXTS} texts and {} MiB: close some first",
                SQL_BYTES >> 20
            )));
        }
        self.bytes += sql.len();
        self.texts.insert(id, sql);
        Ok(())
    }

    pub fn close(&mut self, request: &read::Request) -> Result<()> {
        let closed = self.texts.remove(&required(request.sql_id, "sql_id")?);
        self.bytes -= closed.map_or(0, |sql| sql.len());
        Ok(())
    }
}

/// Counts what one HTTP request or one WebSocket message expands to.
#[derive(Default)]
pub(crate) struct Expansion {
    pub sql_bytes: usize,
    /// The part of that which is copies of stored SQL.
    pub copied_bytes: usize,
    statements: usize,
    pub arguments: usize,
    /// Past this, stored SQL is only measured, and the commands are of no use.
    pub most_copied_bytes: Option<usize>,
}

impl Expansion {
    pub fn is_only_measured(&self) -> bool {
        self.most_copied_bytes.is_some_and(|most| self.copied_bytes > most)
    }

    pub fn command(&mut self, request: read::Request, stored: &StoredSql) -> Result<Command> {
        let read::Request { kind, stmt, batch, sql, sql_id, .. } = request;
        Ok(match kind {
            RequestKind::Execute => {
                Command::Execute(self.statement(required(stmt, "stmt")?, stored)?)
            }
            RequestKind::Batch => self.batch(required(batch, "batch")?, stored)?,
            RequestKind::Sequence => Command::Sequence(self.sql(sql, sql_id, stored)?),
            RequestKind::Describe => Command::Describe(self.sql(sql, sql_id, stored)?),
            RequestKind::GetAutocommit => Command::GetAutocommit,
            _ => return Err(malformed("this type of request belongs to Hrana's other transport")),
        })
    }

    pub fn batch(&mut self, batch: read::Batch, stored: &StoredSql) -> Result<Command> {
        let steps = batch.steps.into_iter().enumerate().map(|(index, step)| {
            let condition = step.condition.map(|cond| condition(*cond, index)).transpose()?;
            Ok(Step { condition, statement: self.statement(step.stmt, stored)? })
        });
        steps.collect::<Result<_>>().map(Command::Batch)
    }

    pub fn statement(&mut self, stmt: read::Stmt, stored: &StoredSql) -> Result<Statement> {
        let (args, named) = (stmt.args.unwrap_or_default(), stmt.named_args.unwrap_or_default());
        self.arguments += args.len() + 2 * named.len();
        Ok(Statement {
            sql: self.sql(stmt.sql, stmt.sql_id, stored)?,
            args: args.into_iter().map(|arg| arg.0).collect(),
            named_args: named.into_iter().map(|arg| (arg.name, arg.value.0)).collect(),
            want_rows: stmt.want_rows.unwrap_or(true),
        })
    }

    fn sql(&mut self, sql: Option<String>, id: Option<i32>, stored: &StoredSql) -> Result<String> {
        let stored = match (sql, id) {
            (Some(sql), None) => return self.count(&sql, false).map(|()| sql),
            (None, Some(id)) => stored.texts.get(&id).ok_or_else(|| {
                malformed(format_args!("no SQL is stored as sql_id {id}: send store_sql first"))
            })?,
            _ => return Err(malformed("give exactly one of `sql` and `sql_id`")),
        };
        match self.is_only_measured() {
            true => self.add(stored.len(), true).map(|()| String::new()),
            false => self.count(stored, true).map(|()| stored.clone()),
        }
    }

    /// Checks a statement's text, which may be a copy of one that was stored.
    pub fn count(&mut self, sql: &str, is_copy: bool) -> Result<()> {
        // SQLite would stop reading there, and run `DELETE FROM t` without its `WHERE`.
        if sql.contains('\0') {
            let message =
                "the SQL holds a NUL character: remove it, or pass that text as an argument";
            return Err(Code::BadRequest.error(message));
        }
        self.add(sql.len(), is_copy)
    }

    fn add(&mut self, bytes: usize, is_copy: bool) -> Result<()> {
        self.sql_bytes += bytes;
        self.copied_bytes += if is_copy { bytes } else { 0 };
        self.statements += 1;
        if self.sql_bytes > REQUEST_BYTES || self.statements > STATEMENTS {
            return Err(Code::TooLarge.error(format!(
                "a request is limited to {STATEMENTS} statements and {} MiB of SQL, counting \
                 stored SQL at each use: split it, or use an interactive transaction",
                REQUEST_BYTES >> 20
            )));
        }
        Ok(())
    }
}

/// The JSON parser has bounded the depth.
fn condition(cond: read::Cond, own_step: usize) -> Result<Condition> {
    let earlier = |step| match required(step, "step")? {
        step if (step as usize) < own_step => Ok(step),
        step => Err(malformed(format_args!(
            "the condition of step {own_step} names step {step}, which doesn't come before it"
        ))),
    };
    let all = |conds: Option<Vec<read::Cond>>| -> Result<Vec<Condition>> {
        required(conds, "conds")?.into_iter().map(|cond| condition(cond, own_step)).collect()
    };
    Ok(match cond.kind {
        CondKind::Ok => Condition::Ok(earlier(cond.step)?),
        CondKind::Error => Condition::Error(earlier(cond.step)?),
        CondKind::Not => {
            Condition::Not(Box::new(condition(*required(cond.cond, "cond")?, own_step)?))
        }
        CondKind::And => Condition::And(all(cond.conds)?),
        CondKind::Or => Condition::Or(all(cond.conds)?),
        CondKind::IsAutocommit => Condition::IsAutocommit,
    })
}

#[test]
fn stored_sql_is_only_measured_past_the_limit() {
    let stored = StoredSql { texts: [(1, "x".repeat(60))].into(), bytes: 60 };
    let mut expansion = Expansion { most_copied_bytes: Some(100), ..Expansion::default() };
    let copies = [(); 4].map(|()| expansion.sql(None, Some(1), &stored).unwrap().len());
    assert_eq!((copies, expansion.copied_bytes), ([60, 60, 0, 0], 240));
    assert!(expansion.is_only_measured());
}
