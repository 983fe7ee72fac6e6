//! An app as it was when one of its versions was the newest.

use crate::pages::Store;
use crate::tables::{as_last_named, table_bytes};
use crate::{Shared, failed, wait};
use quick_cache::sync::Cache;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_engine::{App, Context, Delta, MemoryPages, PAGE_BYTES};
use tidewater_model::{AppId, Moment, Result, Version};

type AppKey = (Option<AppId>, Version, Reach);

/// Which of its earlier versions a release has.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Reach {
    Live,
    All,
}

pub struct Apps(Cache<AppKey, Arc<Release>, ByBytes>);

impl Apps {
    pub fn new(bytes: u64) -> Self {
        // One shard, because nothing larger than a shard's share can be kept.
        let mut options = quick_cache::OptionsBuilder::new();
        let options = options.shards(1).estimated_items_capacity(256).weight_capacity(bytes);
        let options = options.build().expect("valid cache options");
        Self(Cache::with_options(options, ByBytes, Default::default(), Default::default()))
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
        let of_app = release.app.as_ref().and_then(|app| {
            let newest = app.version(app.newest())?;
            let decoded =
                newest.plan.len() + newest.schema.tables.iter().map(table_bytes).sum::<usize>();
            let stored: usize = app.stored_from(app.first()).map(|it| it.bytes()).sum();
            Some(stored + decoded * app.stored_from(app.oldest_live()).count())
        });
        (release.created.page_count() as usize * PAGE_BYTES + of_app.unwrap_or_default()) as u64
    }
}

pub struct Release {
    /// It knows of no later version, nor of a later lock or retirement.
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
        self.cached_release((app, version, Reach::All))
    }

    /// Enough to read a database that is at this version, at a cost that doesn't grow with its number.
    /// It must not be asked about versions that were retired by then.
    pub fn live_release(&self, app: Option<AppId>, version: Version) -> Result<Arc<Release>> {
        self.cached_release((app, version, Reach::Live))
    }

    fn cached_release(&self, key @ (app, version, reach): AppKey) -> Result<Arc<Release>> {
        let release = self.apps.0.get_or_insert_with(&key, || match reach {
            Reach::Live => self.fetch_live(app, version).map(Arc::new),
            Reach::All => self.with_all_versions(self.live_release(app, version)?),
        })?;
        release.was_used.store(true, Relaxed);
        Ok(release)
    }

    fn fetch_live(&self, app: Option<AppId>, version: Version) -> Result<Release> {
        let app = app.map(|app| self.fetch_app(app, version)).transpose()?;
        // Every row is replaced, so it doesn't matter which random numbers the image has.
        let created = match app.as_ref().and_then(|app| app.image(version)) {
            Some(image) => Delta(image.pages),
            None => {
                let pages = &mut MemoryPages::default();
                self.engine.create_to_fill(Context::new(pages, app.as_ref()), version)?.commit.delta
            }
        };
        Ok(Release { app, created, was_used: true.into() })
    }

    fn with_all_versions(&self, live: Arc<Release>) -> Result<Arc<Release>> {
        let whole = |app: &App| match app.last().filter(|_| app.first() > Version(1)) {
            Some(last) => self.fetch(last.app, Version(1), last.version),
            None => Ok(app.clone()),
        };
        let (app, created) = (live.app.as_ref().map(whole).transpose()?, live.created.clone());
        Ok(Arc::new(Release { app, created, was_used: true.into() }))
    }

    fn fetch_app(&self, id: AppId, newest: Version) -> Result<App> {
        if newest == Version(0) {
            return Ok(App::default());
        }
        let mut app = self.fetch(id, newest, newest).or_else(|_| {
            // One that was published a moment ago is in the lake once that is complete up to now.
            wait(self.lake.view(Some(Moment::Time(self.lake.now()))))?;
            self.fetch(id, newest, newest)
        })?;
        let needed = app.last().map_or(newest, |last| App::first_needed(last));
        if needed < app.first() {
            app = self.fetch(id, needed, newest)?;
        }
        // A dropped table may keep columns that only long retired versions knew.
        if app.first() > Version(1) && as_last_named(Some(&app), newest).is_err() {
            app = self.fetch(id, Version(1), newest)?;
        }
        Ok(app)
    }

    fn fetch(&self, app: AppId, first: Version, last: Version) -> Result<App> {
        wait(self.lake.stored_versions(app, [first, last])).map(App::from_iter)
    }
}
