//! Does ahead of a release what its first requests would otherwise wait for.
//!
//! A release changes every database's fingerprint, so no pooled connection and no prepared statement
//! outlasts it. Here one database's upgrade is run and not kept, and connections are opened on its result.

use crate::header::{Fingerprint, Header};
use crate::{
    Allowance, Context, Delta, Engine, PAGE_BYTES, Page, PageFault, Pages, Patch, Upgraded, request,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use tidewater_model::Version;

/// So many of the latest schemas are known to have their connections.
const SCHEMAS: usize = 64;

/// The release waits while they are opened, so further threads get theirs when they first need them.
const MOST_THREADS: usize = 4;

type Warmed = (Fingerprint, Version, Arc<OnceLock<()>>);

#[derive(Default)]
pub struct WarmedSchemas(Mutex<VecDeque<Warmed>>);

impl WarmedSchemas {
    /// Runs `open` for the first caller. The others wait for that, as their release must too.
    fn once(&self, fingerprint: Fingerprint, version: Version, open: impl FnOnce()) {
        let mut known = self.0.lock();
        let found = known.iter().find(|it| (it.0, it.1) == (fingerprint, version));
        let once = found.map(|it| it.2.clone()).unwrap_or_else(|| {
            known.push_front((fingerprint, version, Arc::default()));
            known.truncate(SCHEMAS);
            known[0].2.clone()
        });
        drop(known);
        once.get_or_init(open);
    }
}

impl Engine {
    /// Reads all that the database's upgrade to its app's newest version will read, and opens connections
    /// for the `clients` of those versions. Returns whether it was cheap enough to do for others too.
    pub fn warm_up(
        &self,
        context: Context<'_>,
        allowance: &Allowance,
        clients: &[Version],
    ) -> bool {
        let Some((app, before)) = context.app.zip(header(context.pages)) else { return false };
        let (to, writes) = (app.newest(), &context.writes);
        let mut upgrade = |way: fn(&Self, Context<'_>, Version, &Allowance) -> Upgraded| {
            let (pages, writes) = (&mut *context.pages, writes.clone());
            way(self, Context { pages, writes, ..context }, to, allowance)
        };
        let (upgraded, is_cheap) = match upgrade(Self::upgrade_by_shortcut) {
            Upgraded::OverBudget => (upgrade(Self::upgrade_the_long_way), false),
            upgraded => (upgraded, true),
        };
        let Upgraded::Done { commit: Some(commit), failure: None } = upgraded else { return false };
        let mut pages = Patched::new(context.pages, &commit.delta);
        // Nobody else could use the connections of a database with own tables.
        if let Some(after) = header(&mut pages).filter(|it| !it.has_own_schema) {
            self.0.warmed.once(after.fingerprint, to, || {
                let (settings, texts) = self.0.pool.statements_for(before.fingerprint);
                // One for each thread that serves requests, and one for a worker.
                let count = 1 + self.0.pool.threads_with(before.fingerprint).clamp(1, MOST_THREADS);
                for client in clients {
                    let context = Context { db: context.db, ..Context::new(&mut pages, Some(app)) };
                    // The request that needs such a connection will say what is wrong.
                    _ = request::open_ahead(&self.0, context, (*client, settings), &texts, count);
                }
            });
        }
        is_cheap
    }
}

fn header(pages: &mut dyn Pages) -> Option<Header> {
    let mut page = [0; PAGE_BYTES];
    pages.read(0, &mut page).ok()?;
    Header::decode(&page).ok()
}

/// Pages as a delta would leave them.
struct Patched<'a> {
    base: &'a mut dyn Pages,
    count: u32,
    patches: FxHashMap<u32, Patch<'a>>,
}

impl<'a> Patched<'a> {
    fn new(base: &'a mut dyn Pages, delta: &'a Delta) -> Self {
        let patches = delta.patches().map(|patch| (patch.number, patch)).collect();
        Self { base, count: delta.page_count(), patches }
    }
}

impl Pages for Patched<'_> {
    fn count(&self) -> u32 {
        self.count
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        let patch = self.patches.get(&number);
        if patch.is_none_or(|patch| !patch.fresh) {
            self.base.read(number, page)?;
        }
        patch.inspect(|patch| patch.apply(page));
        Ok(())
    }
}
