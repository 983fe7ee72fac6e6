//! The lake: ingest, commit, compaction, retention, and reading any retained moment.

pub mod layout;
pub mod manifest;
pub mod protocol;
mod read;

pub use read::*;

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::BoxStream;
use object_store::ObjectStore;
use std::sync::Arc;
use tidewater_model::schema::AppVersion;
use tidewater_model::{AppId, Code, DbId, Moment, Result, TableId, Version};

/// A handle on the lake. Clones share their caches.
#[derive(Clone)]
pub struct Lake {
    store: Arc<dyn ObjectStore>,
}

fn unbuilt<T>() -> Result<T> {
    Err(Code::Unavailable.error("the lake can't be read yet"))
}

#[allow(unused_variables)]
impl Lake {
    pub fn store(&self) -> &Arc<dyn ObjectStore> {
        &self.store
    }

    /// `GET /v1/lake` and `POST /v1/lake/compact`.
    pub fn routes(&self) -> axum::Router {
        axum::Router::new()
    }

    /// Resolves a moment for a read across databases. `None` is the newest snapshot.
    /// Waits a few seconds for history to be complete, then fails with `NOT_YET`.
    pub async fn view(&self, moment: Option<Moment>) -> Result<View> {
        unbuilt()
    }

    /// The newest snapshot whose rows are all in shredded files.
    pub async fn shredded_view(&self) -> Result<View> {
        unbuilt()
    }

    /// The names of the apps that have a version at the cut.
    pub async fn apps(&self, cut: Cut) -> Result<Vec<String>> {
        unbuilt()
    }

    /// `None` if the app had no version at the cut.
    pub async fn app(&self, name: &str, cut: Cut) -> Result<Option<App>> {
        unbuilt()
    }

    /// Any version that the lake has now, or `NOT_FOUND`.
    pub async fn version(&self, app: AppId, version: Version) -> Result<Arc<AppVersion>> {
        unbuilt()
    }

    /// Rows in order of database id, key, LSN and sequence. Only the sizes of the batches depend
    /// on the files. If a file is compacted away meanwhile, the scan carries on from the new ones.
    pub fn scan(&self, scan: Scan) -> BoxStream<'static, Result<RecordBatch>> {
        futures::stream::iter([unbuilt()]).boxed()
    }

    /// An upper bound on a scan's rows, from the manifests alone.
    pub async fn estimate_rows(&self, scan: &Scan) -> Result<u64> {
        unbuilt()
    }

    /// Finds a scan's rows from the key columns alone. `envelope` and `shreds` play no part.
    pub async fn pick(&self, scan: &Scan) -> Result<Vec<Picked>> {
        unbuilt()
    }

    /// The picked rows of one row group, in the scan's schema. `None` if the file has been
    /// compacted away: then pick again, and read the whole scan anew.
    pub async fn read_picked(
        &self,
        scan: &Scan,
        picked: &Picked,
        row_group: usize,
    ) -> Result<Option<Vec<RecordBatch>>> {
        unbuilt()
    }

    /// One database at a moment, or `None` if it wasn't yet created. Waits like [`Lake::view`],
    /// but only for this database's history.
    pub async fn database(&self, db: DbId, moment: Option<Moment>) -> Result<Option<Database>> {
        unbuilt()
    }

    /// A table's live rows, in key order.
    pub fn rows(
        &self,
        database: &Database,
        table: TableId,
    ) -> BoxStream<'static, Result<Vec<StoredRow>>> {
        futures::stream::iter([unbuilt()]).boxed()
    }

    /// A table's changes after `from` and up to `to`, in order of key, LSN and sequence.
    pub fn changes(
        &self,
        from: &Database,
        to: &Database,
        table: TableId,
    ) -> BoxStream<'static, Result<Vec<StoredRow>>> {
        futures::stream::iter([unbuilt()]).boxed()
    }

    /// The records after `from`, or all that are retained, up to `to`, in order.
    pub fn records(
        &self,
        from: Option<&Database>,
        to: &Database,
    ) -> BoxStream<'static, Result<Vec<LoggedRecord>>> {
        futures::stream::iter([unbuilt()]).boxed()
    }
}
