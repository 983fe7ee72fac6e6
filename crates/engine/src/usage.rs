//! Says what a request has used.

use crate::host::Host;
use crate::{Commit, PAGE_BYTES};
use tidewater_model::TableId;
use tidewater_model::record::Cause;
use tidewater_model::sql::SqlRequest;
use tidewater_model::usage::{Counts, Used};

impl Host<'_> {
    /// `None` for a database that has no app, as no analyst could ask about it.
    pub fn used(&self, request: &SqlRequest, commit: Option<&Commit>) -> Option<Used> {
        let (app, pages) = (self.app?, self.draft.borrow().header.page_count());
        let mut counts =
            Counts { stored_bytes: u64::from(pages) * PAGE_BYTES as u64, ..Counts::default() };
        if request.access.cause() == Cause::Write && !request.is_internal {
            let changes = commit.into_iter().flat_map(|it| it.changes.iter());
            counts.rows_written = changes.filter(|it| it.table != TableId::SEQUENCE).count() as u64;
            (counts.requests, counts.rows_read) = (1, self.rows_read.get());
        }
        Some(Used { app, db: self.db, counts })
    }
}
