//! `DECLARE`, `FETCH` and `CLOSE`, with which some tools read a large result. Cursors go forward.

use crate::Answer;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::{CloseCursor, FetchDirection};
use futures::{Stream, TryStreamExt, stream};
use std::collections::HashMap;
use std::sync::Arc;
use tidewater_model::{Code, Result};
use tokio::sync::Mutex;

/// Each is a running query.
const CURSORS_A_CONNECTION: usize = 8;

#[derive(Default)]
pub struct Cursors(HashMap<String, Cursor>);

#[derive(Clone)]
pub struct Cursor {
    pub schema: SchemaRef,
    outlives_transaction: bool,
    unread: Arc<Mutex<Unread>>,
}

struct Unread {
    /// An error stays, so that a later fetch doesn't take it for the end.
    first: Result<Option<RecordBatch>>,
    rest: Answer,
}

impl Cursors {
    pub fn declare(
        &mut self,
        name: String,
        hold: bool,
        run: impl FnOnce() -> Answer,
    ) -> Result<()> {
        if self.0.len() >= CURSORS_A_CONNECTION || self.0.contains_key(&name) {
            return Err(Code::BadRequest.error(format!(
                "close a cursor first: a connection has up to {CURSORS_A_CONNECTION}, each with \
                 its own name"
            )));
        }
        let rest = run();
        let schema = rest.schema.clone();
        let unread = Arc::new(Mutex::new(Unread { first: Ok(None), rest }));
        self.0.insert(name, Cursor { schema, outlives_transaction: hold, unread });
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<Cursor> {
        let cursor = self.0.get(&name.to_ascii_lowercase()).cloned();
        cursor.ok_or_else(|| Code::BadRequest.error(format!("there is no cursor {name:?}")))
    }

    pub fn close(&mut self, which: &CloseCursor) {
        self.0.retain(
            |name, _| matches!(which, CloseCursor::Specific { name: it } if it.value != *name),
        );
    }

    pub fn end_transaction(&mut self) {
        self.0.retain(|_, cursor| cursor.outlives_transaction);
    }
}

impl Cursor {
    pub fn fetch(self, rows: usize) -> impl Stream<Item = Result<RecordBatch>> {
        stream::try_unfold((self.unread, rows), async |(unread, wanted)| {
            let batch = if wanted > 0 { unread.lock().await.take(wanted).await? } else { None };
            Ok(batch
                .map(|batch| (wanted - batch.num_rows(), batch))
                .map(|(left, batch)| (batch, (unread, left))))
        })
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
    rows.ok_or_else(|| Code::BadRequest.error("a cursor only goes forward: FETCH 100 FROM name"))
}
