//! `DECLARE`, `FETCH` and `CLOSE`, with which some tools read a large result. Cursors go forward.

use crate::erasures::Scanned;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::FetchDirection;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_model::{Code, Result, SnapshotId};
use tokio::sync::Mutex;

/// Each is a running query.
const CURSORS_A_CONNECTION: usize = 8;

#[derive(Default)]
pub struct Cursors(HashMap<String, (Cursor, Life)>);

#[derive(PartialEq)]
enum Life {
    Transaction,
    /// `WITH HOLD`, in a transaction that may yet be rolled back.
    IfCommitted,
    Connection,
}

/// The rows that a statement has yet to send. Clones share them.
#[derive(Clone)]
pub struct Cursor {
    /// The command that the client is told has completed.
    pub tag: &'static str,
    pub schema: SchemaRef,
    pub is_binary: bool,
    unread: Arc<Mutex<Unread>>,
    scanned: Option<Arc<Scanned>>,
    /// Whether rows may have been taken and not sent.
    has_failed: Arc<AtomicBool>,
}

struct Unread {
    /// An error stays, so that a later fetch doesn't take it for the end.
    first: Result<Option<RecordBatch>>,
    rest: BoxStream<'static, Result<RecordBatch>>,
}

impl Cursors {
    pub fn declare(
        &mut self,
        name: String,
        hold: bool,
        is_binary: bool,
        run: impl FnOnce() -> Cursor,
    ) -> Result<()> {
        if self.0.len() >= CURSORS_A_CONNECTION || self.0.contains_key(&name) {
            return Err(Code::BadRequest.error(format!(
                "close a cursor first: a connection has up to {CURSORS_A_CONNECTION}, each with \
                 its own name"
            )));
        }
        let life = if hold { Life::IfCommitted } else { Life::Transaction };
        self.0.insert(name, (Cursor { is_binary, ..run() }, life));
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<Cursor> {
        let cursor = self.0.get(&name.to_ascii_lowercase()).map(|it| it.0.clone());
        cursor.ok_or_else(|| Code::BadRequest.error(format!("there is no cursor {name:?}")))
    }

    pub fn close(&mut self, chosen: impl Fn(&str) -> bool) {
        self.0.retain(|name, _| !chosen(name));
    }

    pub fn end_transaction(&mut self, committed: bool) {
        self.0.retain(|_, (_, life)| {
            if committed && *life == Life::IfCommitted {
                *life = Life::Connection;
            }
            *life == Life::Connection
        });
    }
}

impl Cursor {
    pub fn new(
        tag: &'static str,
        schema: SchemaRef,
        batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
    ) -> Self {
        let unread = Unread { first: Ok(None), rest: batches.fuse().boxed() };
        Self {
            tag,
            schema,
            is_binary: false,
            unread: Arc::new(Mutex::new(unread)),
            scanned: None,
            has_failed: Arc::default(),
        }
    }

    /// For the rows of a query.
    pub fn of(self, scanned: Arc<Scanned>) -> Self {
        Self { scanned: Some(scanned), ..self }
    }

    /// The rows of one `FETCH`. If it fails, so does this cursor.
    pub fn part(&self, rows: usize) -> Self {
        let part = Self::new("FETCH", self.schema.clone(), self.fetch(rows));
        Self { has_failed: self.has_failed.clone(), ..part }
    }

    pub fn fail(&self) {
        self.has_failed.store(true, Relaxed);
    }

    pub fn check_not_failed(&self) -> Result<()> {
        match self.has_failed.load(Relaxed) {
            true => {
                Err(Code::BadRequest.error("a fetch from this cursor has failed: declare it again"))
            }
            false => Ok(()),
        }
    }

    pub fn fetch(&self, rows: usize) -> impl Stream<Item = Result<RecordBatch>> + use<> {
        stream::try_unfold((self.clone(), rows, None), async |(cursor, wanted, mut erased_to)| {
            let batch = if wanted > 0 { cursor.take(wanted, &mut erased_to).await? } else { None };
            Ok(batch
                .map(|batch| (wanted - batch.num_rows(), batch))
                .map(|(left, batch)| (batch, (cursor, left, erased_to))))
        })
    }

    /// `erased_to` is set as a fetch begins.
    async fn take(
        &self,
        wanted: usize,
        erased_to: &mut Option<SnapshotId>,
    ) -> Result<Option<RecordBatch>> {
        let mut unread = self.unread.lock().await;
        let Some(scanned) = &self.scanned else { return unread.take(wanted).await };
        let erased_to = match *erased_to {
            Some(known) => known,
            None => *erased_to.insert(scanned.erased_by_now().await?),
        };
        let Some(batch) = unread.take(wanted).await? else { return Ok(None) };
        scanned.check(erased_to).await.inspect_err(|error| unread.first = Err(error.clone()))?;
        Ok(Some(batch))
    }
}

impl Unread {
    async fn take(&mut self, wanted: usize) -> Result<Option<RecordBatch>> {
        if matches!(self.first, Ok(None)) {
            self.first = self.rest.try_next().await;
        }
        let Some(batch) = self.first.clone()? else { return Ok(None) };
        let taken = wanted.min(batch.num_rows());
        let left = batch.num_rows() - taken;
        self.first = Ok((left > 0).then(|| batch.slice(taken, left)));
        Ok(Some(batch.slice(0, taken)))
    }
}

pub fn rows_to_fetch(direction: &FetchDirection) -> Result<usize> {
    use FetchDirection::*;
    let rows = match direction {
        Next | Forward { limit: None } => Some(1),
        All | ForwardAll => Some(usize::MAX),
        Count { limit } | Forward { limit: Some(limit) } => limit.to_string().parse().ok(),
        _ => None,
    };
    // A count of zero asks for the last row again.
    rows.filter(|rows| *rows > 0)
        .ok_or_else(|| Code::BadRequest.error("a cursor only goes forward: FETCH 100 FROM name"))
}
