//! An app as it was when one of its versions was the newest.

use crate::pages::Store;
use crate::tables::table_bytes;
use crate::{Shared, failed, wait};
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use std::sync::Arc;
use tidewater_engine::{App, Context, Delta, MemoryPages, PAGE_BYTES};
use tidewater_model::schema::AppVersion;
use tidewater_model::{AppId, Moment, Result, Timestamp, Version};

const FETCHES_AT_ONCE: usize = 64;

type Key = (Option<AppId>, Version);

pub struct Apps(Cache<Key, Arc<Release>, ByBytes>);

impl Apps {
    pub fn new(bytes: u64) -> Self {
        // One shard, because nothing larger than a shard's share can be kept.
        let mut options = quick_cache::OptionsBuilder::new();
        let options = options.shards(1).estimated_items_capacity(256).weight_capacity(bytes);
        let options = options.build().expect("valid cache options");
        Self(Cache::with_options(options, ByBytes, Default::default(), Default::default()))
    }

    /// The most versions of an app that any release has, so that releases share them.
    fn known(&self, app: AppId) -> Vec<Arc<AppVersion>> {
        let releases = self.0.iter().filter(|(key, _)| key.0 == Some(app));
        let newest = releases.max_by_key(|(key, _)| key.1).and_then(|(_, it)| it.app.clone());
        newest.map_or(Vec::new(), |app| app.versions().into())
    }
}

#[derive(Clone)]
struct ByBytes;

impl quick_cache::Weighter<Key, Arc<Release>> for ByBytes {
    /// Errs high: each release is charged for the versions that it shares.
    fn weight(&self, _: &Key, release: &Arc<Release>) -> u64 {
        let versions = release.app.iter().flat_map(App::versions).map(|version| {
            let tables = version.schema.tables.iter().map(table_bytes);
            version.sql.len() + version.plan.len() + tables.sum::<usize>()
        });
        (release.created.page_count() as usize * PAGE_BYTES + versions.sum::<usize>()) as u64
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
        let fetch = || {
            let mut versions = self.apps.known(app);
            versions.truncate(newest.0 as usize);
            // Asking for the last first refuses an unpublished number, however large, in one step.
            let missing = stream::iter((versions.len() as u32 + 1..=newest.0).rev());
            let missing = missing.map(|number| self.lake.version(app, Version(number)));
            let missing = wait(missing.buffered(FETCHES_AT_ONCE).try_collect::<Vec<_>>())?;
            Ok(versions.into_iter().chain(missing.into_iter().rev()).collect())
        };
        fetch().or_else(|_: tidewater_model::Error| {
            // One that was published a moment ago is in the lake once that is complete up to now.
            wait(self.lake.view(Some(Moment::Time(Timestamp::now()))))?;
            fetch()
        })
    }
}
