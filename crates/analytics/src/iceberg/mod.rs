//! A read-only Iceberg REST catalog over the lake's own Parquet files, with a namespace for each app.
//!
//! A table is shown at the newest snapshot that is fully shredded. Loading it *publishes* that
//! snapshot: manifests and position deletes are written to the store, where any lake node can serve
//! them. Clients never get the store's keys. They read through [`files`], with their own token.

mod appendices;
mod copies;
mod editions;
mod erasures;
mod files;
mod manifests;
mod publish;
mod rest;
mod schema;
mod series;
mod shown;
mod sweep;
mod typed;
mod writes;

use crate::Engine;
use axum::routing::get;
use moka::future::Cache;
use object_store::ObjectStore;
use publish::Published;
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::View;
use tidewater_model::{AppId, Error, Moment, SnapshotId, TableId};
use tokio::time::Instant;

/// How long a publication is handed out. The lake keeps replaced files for well over this, so a
/// reader has time to finish.
const OFFERED_TIME: Duration = Duration::from_secs(120);
/// DuckDB asks for a table as it was when its statement began, and a new client has no earlier
/// snapshot to go by. An idle lake's newest is always shredded, and may be younger than that.
const LEAST_AGE: Duration = Duration::from_secs(1);
/// More than the lake commits in that time.
const MOST_STEPS_BACK: usize = 16;
/// After an erasure or an outage the lake shreds at once, which takes a second or two.
const SHREDDING_TIME: Duration = Duration::from_secs(10);
const POLL_TIME: Duration = Duration::from_millis(100);
const CACHED_PUBLICATIONS: u64 = 256;

#[derive(Clone)]
struct Catalog {
    engine: Engine,
    /// `http` or `https`.
    scheme: &'static str,
    /// By their snapshots, and those up to which they heed erasures.
    published: Cache<(AppId, TableId, [SnapshotId; 2]), Arc<Published>>,
    editions: editions::Editions,
    appendices: appendices::Appendices,
}

impl Catalog {
    fn store(&self) -> &Arc<dyn ObjectStore> {
        self.engine.reader().lake.store()
    }

    /// Fails if [`Self::view`] would be too old to pass for the present.
    async fn await_the_present(&self) -> Result<(), Error> {
        let give_up = Instant::now() + SHREDDING_TIME;
        loop {
            match self.engine.reader().lake.shredding_delay().await? {
                None => return Ok(()),
                Some(error) if Instant::now() >= give_up => return Err(error),
                Some(_) => tokio::time::sleep(POLL_TIME).await,
            }
        }
    }

    /// The newest snapshot that is fully shredded, and [`LEAST_AGE`] older than the newest of all.
    /// No node's own clock comes into it, so no node shows an earlier one than another has shown.
    /// It also gives the last erasure's, which it is older than only if shredding is stuck.
    async fn view(&self) -> Result<(View, SnapshotId), Error> {
        let lake = &self.engine.reader().lake;
        lake.commit_erasures().await?;
        let newest_shown = lake.view(None).await?.time.minus(LEAST_AGE);
        let erasure = lake.erased_to();
        let mut view = self.shredded_past(erasure).await?;
        for _ in 0..MOST_STEPS_BACK {
            if view.time <= newest_shown || view.cut.snapshot <= erasure {
                break;
            }
            let Some(earlier) = lake.view_before(&view).await? else { break };
            view = earlier;
        }
        Ok((view, erasure))
    }

    /// Stands in for [`Self::view`] in a lake that has no newest snapshot to give, as one whose store was
    /// put back. `None` if the store may not have this one shredded. It fails if the store lacks an erasure.
    async fn kept_view(&self, snapshot: SnapshotId) -> Result<Option<(View, SnapshotId)>, Error> {
        let lake = &self.engine.reader().lake;
        if snapshot > lake.last_seen_head().shredded_snapshot() {
            return Ok(None);
        }
        lake.commit_erasures().await?;
        Ok(Some((lake.view(Some(Moment::Snapshot(snapshot))).await?, lake.erased_to())))
    }
}

/// Also starts the sweep of old publications.
pub fn routes(engine: Engine, has_tls: bool) -> axum::Router {
    let published = Cache::builder().max_capacity(CACHED_PUBLICATIONS).time_to_live(OFFERED_TIME);
    let catalog = Catalog {
        engine,
        scheme: if has_tls { "https" } else { "http" },
        published: published.build(),
        editions: editions::cache(),
        appendices: <_>::default(),
    };
    catalog.engine.reader().lake.purge_copies_in(publish::ROOT, sweep::has_rows_from_before);
    tokio::spawn(sweep::sweep(catalog.engine.reader().lake.clone()));
    let of_client = axum::Router::new()
        .route("/namespaces", get(rest::namespaces))
        .route("/namespaces/{app}", get(rest::namespace).head(rest::namespace_exists))
        .route("/namespaces/{app}/tables", get(rest::tables))
        .route("/namespaces/{app}/tables/{table}", get(rest::table).head(rest::table_exists));
    let routes = axum::Router::new()
        .route("/v1/config", get(rest::config))
        .nest("/v1", of_client.clone())
        .nest("/v1/{client}", of_client)
        .route("/files/{app}/{publication}/{file}", get(files::read))
        .fallback(rest::unsupported)
        .method_not_allowed_fallback(rest::unsupported);
    axum::Router::new().nest("/iceberg", routes.with_state(catalog))
}
