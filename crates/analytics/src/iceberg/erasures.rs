//! Keeps erased databases out of Iceberg's tables.
//!
//! A table that is loaded after an erasure has position deletes for its rows. One that was loaded
//! before loses its manifests, so that no new scan of it begins. Data files are served whole until the
//! lake has rewritten them.

use super::publish::{Index, live_rows};
use super::{Catalog, POLL_TIME, SHREDDING_TIME};
use crate::sql::AppAt;
use tidewater_lake::{Focus, Scan, View};
use tidewater_model::schema::Table;
use tidewater_model::{Code, Result, SnapshotId};
use tokio::time::Instant;

impl Catalog {
    /// The newest shredded snapshot, once that has reached an erasure's or has had its time to.
    pub(super) async fn shredded_past(&self, erasure: SnapshotId) -> Result<View> {
        let (lake, give_up) = (&self.engine.reader().lake, Instant::now() + SHREDDING_TIME);
        loop {
            let view = lake.shredded_view().await?;
            if view.cut.snapshot >= erasure || Instant::now() >= give_up {
                return Ok(view);
            }
            tokio::time::sleep(POLL_TIME).await;
        }
    }

    pub(super) async fn check_erased(&self, app: &AppAt, table: &Table) -> Result<()> {
        let scan = live_rows(app, table, Vec::new());
        app.erased.check(&self.engine.reader().lake, &scan, app.view).await
    }

    /// Fails if a publication shows a database that has been erased since.
    pub(super) async fn check_still_current(&self, index: &Index) -> Result<()> {
        let (lake, Some((scan, shards))) = (&self.engine.reader().lake, &index.scan) else {
            return Ok(());
        };
        lake.commit_erasures().await?;
        let (heeded, focus) = (scan.focus.erased_to.unwrap_or_default(), Focus::default());
        let checked = lake.check_erased(&Scan { focus, ..scan.clone() }, *shards, heeded).await;
        checked.map_err(|error| match error.code {
            Code::Erased => {
                Code::Erased.error("a database of this table has been erased: load it again")
            }
            _ => error,
        })
    }
}
