//! An app as it was when one of its versions was the newest.

use crate::pages::Store;
use crate::tables::table_bytes;
use crate::{Shared, failed, wait};
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_engine::{App, Context, Delta, MemoryPages, PAGE_BYTES};
use tidewater_model::{AppId, Moment, Result, Version};

const FETCHES_AT_ONCE: usize = 64;

type AppKey = (Option<AppId>, Version);

pub struct Apps(Cache<AppKey, Arc<Release>, ByBytes>);

impl Apps {
    pub fn new(bytes: u64) -> Self {
        // One shard, because nothing larger than a shard's share can be kept.
        let mut options = quick_cache::OptionsBuilder::new();
        let options = options.shards(1).estimated_items_capacity(256).weight_capacity(bytes);
        let options = options.build().expect("valid cache options");
        Self(Cache::with_options(options, ByBytes, Default::default(), Default::default()))
    }

    /// An app under the nearest release before a version, and under the nearest from it on.
    fn around(&self, app: AppId, version: Version) -> (App, App) {
        let releases = self.0.iter().filter(|(key, _)| key.0 == Some(app));
        let apps = releases.filter_map(|(_, release)| release.app.clone());
        let (earlier, later): (Vec<_>, Vec<_>) = apps.partition(|app| app.newest() < version);
        let before = earlier.into_iter().max_by_key(App::newest);
        (before.unwrap_or_default(), later.into_iter().min_by_key(App::newest).unwrap_or_default())
    }

    pub fn clear(&self) {
        self.0.clear();
    }

    /// Drops the releases that no copy has, and that nobody has asked for since the last call.
    pub fn drop_unused(&self) {
        self.0.retain(|_, it| it.was_used.swap(false, Relaxed) || Arc::strong_count(it) > 1);
    }
}

#[derive(Clone)]
struct ByBytes;

impl quick_cache::Weighter<AppKey, Arc<Release>> for ByBytes {
    /// Errs high: each release is charged for the versions that it shares.
    fn weight(&self, _: &AppKey, release: &Arc<Release>) -> u64 {
        let versions = release.app.iter().flat_map(App::versions).map(|version| {
            let tables = version.schema.tables.iter().map(table_bytes);
            version.sql.len() + version.plan.len() + tables.sum::<usize>()
        });
        (release.created.page_count() as usize * PAGE_BYTES + versions.sum::<usize>()) as u64
    }
}

pub struct Release {
    /// It knows of no later version, nor of a later lock or retirement. Old versions are packed.
    pub app: Option<App>,
    created: Delta,
    was_used: AtomicBool,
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
        let release = self.apps.0.get_or_insert_with(&(app, version), || -> Result<_> {
            let app = app.map(|app| self.fetch_app(app, version)).transpose()?;
            let pages = &mut MemoryPages::default();
            let created =
                self.engine.create_to_fill(Context::new(pages, app.as_ref()), version)?.commit;
            Ok(Arc::new(Release { app, created: created.delta, was_used: true.into() }))
        })?;
        release.was_used.store(true, Relaxed);
        Ok(release)
    }

    fn fetch_app(&self, app: AppId, newest: Version) -> Result<App> {
        let fetch = || {
            // Building on an earlier release shares its versions, and a later one saves fetching.
            let (mut built, later) = self.apps.around(app, newest);
            let first = built.newest().next();
            let later = &later.unpacked_from(first);
            let get = async |version| match later.version(version) {
                Some(known) => Ok(known.clone()),
                None => self.lake.version(app, version).await,
            };
            // Asking for the last first refuses an unpublished number, however large, in one step.
            let missing = stream::iter((first.0..=newest.0).rev().map(Version)).map(get);
            let missing = wait(missing.buffered(FETCHES_AT_ONCE).try_collect::<Vec<_>>())?;
            missing.into_iter().rev().for_each(|version| built.keep(version));
            Ok(built)
        };
        fetch().or_else(|_: tidewater_model::Error| {
            // One that was published a moment ago is in the lake once that is complete up to now.
            wait(self.lake.view(Some(Moment::Time(self.lake.now()))))?;
            fetch()
        })
    }
}
