//! Keeps one watch on each group in which this node follows a database, and hands out its news.
//!
//! An idle follower so costs no message and no timer. If the group's leader changes, one call tells
//! the new one of every database.

use crate::inbox::{Heard, Inbox};
use crate::pages::Page;
use crate::{Live, followed};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::{Home, Timeouts};
use tidewater_model::follow::{Follow, Followed, News, WatchId};
use tidewater_model::home::GroupCall;
use tidewater_model::{DbId, GroupId, Lsn};
use tokio::sync::Notify;

/// Before a watch that was lost is made again.
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Watches(Mutex<FxHashMap<GroupId, Watch>>);

#[derive(Default)]
struct Watch {
    databases: FxHashMap<DbId, Watched>,
    /// Those that have come or gone since the leader was last told.
    edited: FxHashSet<DbId>,
    was_edited: Arc<Notify>,
}

struct Watched {
    name: Arc<str>,
    heard: Heard,
    /// By their addresses.
    inboxes: FxHashMap<usize, Arc<Inbox>>,
}

/// Gets a database's news until it is dropped.
pub(crate) struct Subscription {
    live: Live,
    group: GroupId,
    db: DbId,
    pub inbox: Arc<Inbox>,
}

enum Ended {
    /// The leader doesn't have the watch.
    Lost,
    Unreachable,
    /// It had no followers left, and is gone.
    Unused,
}

impl Live {
    /// The news begins after `last` at the latest, or else says that the database has passed that.
    pub(crate) fn subscribe(&self, name: &Arc<str>, home: &Home, last: Lsn) -> Subscription {
        let (group, db, inbox) = (home.group(), home.db, Arc::new(Inbox::default()));
        let mut watches = self.0.watches.0.lock();
        let Watch { databases, edited, was_edited } = watches.entry(group).or_insert_with(|| {
            self.0.runtime.spawn(Watcher { live: self.clone(), group }.run());
            Watch::default()
        });
        let watched = databases.entry(db).or_insert_with(|| {
            edited.insert(db);
            was_edited.notify_one();
            let heard = Heard { last, ..Heard::default() };
            Watched { name: name.clone(), heard, inboxes: FxHashMap::default() }
        });
        inbox.add(None, watched.heard);
        watched.inboxes.insert(Arc::as_ptr(&inbox).addr(), inbox.clone());
        Subscription { live: self.clone(), group, db, inbox }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        if let Some(watch) = self.live.0.watches.0.lock().get_mut(&self.group)
            && let Some(watched) = watch.databases.get_mut(&self.db)
            && watched.inboxes.remove(&Arc::as_ptr(&self.inbox).addr()).is_some()
            && watched.inboxes.is_empty()
        {
            watch.databases.remove(&self.db);
            watch.edited.insert(self.db);
            watch.was_edited.notify_one();
        }
    }
}

impl Watched {
    fn tell(&mut self, page: Option<Arc<Page>>, heard: Heard) {
        self.heard = heard;
        self.inboxes.values().for_each(|inbox| inbox.add(page.as_ref(), heard));
    }
}

struct Watcher {
    live: Live,
    group: GroupId,
}

impl Watcher {
    async fn run(self) {
        loop {
            match self.keep_watch().await {
                Err(Ended::Lost) => tokio::time::sleep(PAUSE).await,
                Err(Ended::Unused) => return,
                Err(Ended::Unreachable) => break,
            }
        }
        let watch = self.live.0.watches.0.lock().remove(&self.group);
        for mut watched in watch.into_iter().flat_map(|it| it.databases.into_values()) {
            watched.tell(None, Heard { has_ended: true, ..watched.heard });
        }
    }

    async fn keep_watch(&self) -> Result<Infallible, Ended> {
        let Followed::Watching(id) = self.call(Follow::Watch).await? else {
            unreachable!("a watch was asked for")
        };
        self.with(|watch| watch.edited = watch.databases.keys().copied().collect());
        tokio::select! {
            ended = self.send_edits(id) => ended,
            ended = self.take_news(id) => ended,
        }
    }

    async fn send_edits(&self, watch: WatchId) -> Result<Infallible, Ended> {
        let (was_edited, mut number) = (self.with(|watch| watch.was_edited.clone()), 0);
        loop {
            let databases = self.with(|Watch { databases, edited, .. }| {
                edited.drain().map(|db| (db, databases.get(&db).map(|it| it.heard.last))).collect()
            });
            self.call(Follow::Edit { watch, number, databases }).await?;
            number += 1;
            was_edited.notified().await;
        }
    }

    async fn take_news(&self, watch: WatchId) -> Result<Infallible, Ended> {
        for number in 0.. {
            let Followed::News(news) = self.call(Follow::Wait { watch, number }).await? else {
                unreachable!("news was asked for")
            };
            self.with(|watch| news.into_iter().for_each(|it| watch.hand_out(it)));
            let mut watches = self.live.0.watches.0.lock();
            if watches[&self.group].databases.is_empty() {
                watches.remove(&self.group);
                break;
            }
        }
        Err(Ended::Unused)
    }

    async fn call(&self, call: Follow) -> Result<Followed, Ended> {
        let (router, call) = (&self.live.0.router, GroupCall::Follow(call));
        match router.call_group(self.group, call, Timeouts::COMMIT).await.map(|it| followed(it.0)) {
            Ok(Followed::Lost) => Err(Ended::Lost),
            Ok(reply) => Ok(reply),
            Err(_) => Err(Ended::Unreachable),
        }
    }

    fn with<T>(&self, act: impl FnOnce(&mut Watch) -> T) -> T {
        act(self.live.0.watches.0.lock().get_mut(&self.group).expect("only its watcher ends it"))
    }
}

impl Watch {
    fn hand_out(&mut self, News { db, records, last, oldest_live, withdrawn }: News) {
        let Some(watched) = self.databases.get_mut(&db) else { return };
        metrics::counter!("tidewater_watched_records_total").increment(records.len() as u64);
        let page = (!records.is_empty()).then(|| Page::new(&watched.name, records));
        let (has_ended, last) = (last.is_none(), watched.heard.last.max(last.unwrap_or_default()));
        watched.tell(page, Heard { last, oldest_live, withdrawn, has_ended });
        if has_ended {
            self.databases.remove(&db);
            self.edited.insert(db);
        }
    }
}
