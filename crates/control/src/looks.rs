//! A bucket or a disk that is put back has an erased database's bytes again, and the catalog hears of that only from a
//! *look* by the committer's node. So nobody is told that an erasure is complete without a new one.

use crate::Control;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tidewater_model::DbId;
use tidewater_model::config::Role;
use tidewater_model::updates::Since;
use tokio::sync::{Notify, watch};

/// For the look that is under way and the next, each of which may wait for a silent edge.
pub(crate) const LOOKS_TIME: Duration = Duration::from_secs(10);
pub(crate) const UNSEEN: &str = "its bytes had gone, but no lake node can check just now that none has \
                                 been put back: see `tidewater status`";

/// The databases whose old files a look must search the bucket for.
#[derive(Default)]
pub struct Asked {
    pub databases: BTreeSet<DbId>,
    /// A caller can't name its databases until cluster version 4.
    pub is_for_all: bool,
}

#[derive(Default)]
pub(crate) struct Looks {
    wanted: Notify,
    asked: Mutex<Asked>,
    /// When this node's last began, and whether it saw to everything.
    last: watch::Sender<Option<(Instant, bool)>>,
}

impl Control {
    pub async fn look_at_erasures_is_wanted(&self) {
        self.0.erasure_looks.wanted.notified().await;
    }

    /// When a look begins, and what has been asked of it.
    pub fn begin_look_at_erasures(&self) -> (Instant, Asked) {
        let mut asked = self.0.erasure_looks.asked.lock();
        (Instant::now(), std::mem::take(&mut asked))
    }

    pub fn note_look_at_erasures(&self, began: Instant, is_whole: bool) {
        self.0.erasure_looks.last.send_replace(Some((began, is_whole)));
    }

    /// Says whether this node has taken a whole look since the call began. Callers that wait together share one.
    pub(crate) async fn look_at_erasures_here(&self, databases: Option<Vec<DbId>>) -> bool {
        let looks = &self.0.erasure_looks;
        let mut last = looks.last.subscribe();
        let asked = {
            let mut asked = looks.asked.lock();
            asked.is_for_all |= databases.is_none();
            asked.databases.extend(databases.into_iter().flatten());
            Instant::now()
        };
        looks.wanted.notify_one();
        let next = last.wait_for(|it| it.is_some_and(|(began, _)| began >= asked));
        let next = tokio::time::timeout(LOOKS_TIME, next).await;
        matches!(next, Ok(Ok(look)) if look.is_some_and(|(_, is_whole)| is_whole))
    }

    /// The same for any lake node.
    pub(crate) async fn look_at_erasures(&self, databases: Vec<DbId>) -> bool {
        let Ok(version) = self.cluster_version().await else { return false };
        let databases = Since::new(version, databases);
        let config = self.net().config();
        let asks = config
            .with_role(Role::Lake)
            .map(|it| self.look_at_erasures_on(it.id, databases.clone()));
        FuturesUnordered::from_iter(asks).any(std::future::ready).await
    }
}
