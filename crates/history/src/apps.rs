//! An app as it was when one of its versions was the newest.

use crate::pages::Store;
use crate::{Shared, failed, wait};
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use std::sync::Arc;
use tidewater_engine::{App, Context, Delta, MemoryPages};
use tidewater_model::{AppId, Moment, Result, Timestamp, Version};

const CACHED_VERSIONS: usize = 256;
const FETCHES_AT_ONCE: usize = 64;

pub struct Apps(Cache<(Option<AppId>, Version), Arc<Release>>);

impl Default for Apps {
    fn default() -> Self {
        Self(Cache::new(CACHED_VERSIONS))
    }
}

pub struct Release {
    /// It knows of no later version, nor of a later lock or retirement.
    pub app: Option<App>,
    created: Delta,
}

impl Release {
    /// As a home makes it, with the rows that the migrations insert.
    pub fn new_database(&self, shared: &Shared) -> Result<Store> {
        let mut store = Store::default();
        store.apply(&self.created, &shared.folder).map_err(failed)?;
        Ok(store)
    }
}

impl Shared {
    pub fn release(&self, app: Option<AppId>, version: Version) -> Result<Arc<Release>> {
        self.apps.0.get_or_insert_with(&(app, version), || {
            let app = app.map(|app| self.fetch_app(app, version)).transpose()?;
            let created =
                self.engine.create(Context::new(&mut MemoryPages::default(), app.as_ref()))?;
            Ok(Arc::new(Release { app, created: created.delta }))
        })
    }

    fn fetch_app(&self, app: AppId, newest: Version) -> Result<App> {
        // Asking for the last first refuses an unpublished number, however large, in one step.
        if wait(self.lake.version(app, newest)).is_err() {
            // One that was published a moment ago is in the lake once that is complete up to now.
            wait(self.lake.view(Some(Moment::Time(Timestamp::now()))))?;
            wait(self.lake.version(app, newest))?;
        }
        let versions = stream::iter(1..=newest.0).map(|n| self.lake.version(app, Version(n)));
        Ok(wait(versions.buffered(FETCHES_AT_ONCE).try_collect::<Vec<_>>())?.into_iter().collect())
    }
}
