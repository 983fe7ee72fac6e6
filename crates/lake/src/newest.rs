//! Keeps the newest snapshot's id from falling, even if the store goes back to an older copy.
//!
//! `head` alone can't show that it is the newest, since the store may have lost later commits. Their committer
//! remembers them. So before a node tells a client the newest snapshot, it asks the committer that `head` names.
//! If that one is gone, the node waits for the next, whose ids jump past any that can have been given out.
//!
//! The store may also have lost a takeover, and name the committer that was ousted. Two rules cover that:
//!
//! - A new committer confirms nothing until the other lake nodes have heard of it, or have had time to.
//! - A committer that has missed some time, and can't then ask all the others, makes its ids jump again.
//!
//! A store that takes no puts allows no jump, and reads must go on there. So a node whose commits fail answers
//! if the other nodes' [testimony](crate::witness) shows that no higher id was given out. `journal/newest-snapshot.md`
//! has the options.

use crate::Lake;
use crate::canvass::{Canvass, LONGEST_GAP, Reign};
use crate::manifest::Head;
use crate::objects::Outcome;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Code, SnapshotId};
use tokio::time::{Instant, sleep};

/// By then each lake node has read a commit, or knows that it has missed some time.
pub(crate) const HEARING_TIME: Duration = LONGEST_GAP.saturating_add(Duration::from_secs(1));
/// It covers a takeover, and the [`HEARING_TIME`] after it.
const PATIENCE: Duration = Duration::from_secs(14);
const ASK_AGAIN: Duration = Duration::from_millis(50);
/// A witness usually answers within this time of a commit.
const WITNESS_TIME: Duration = Duration::from_millis(2);

impl Lake {
    /// A `head` whose id is at least any that a node has given as the newest.
    pub(crate) async fn confirmed_head(&self) -> Outcome<Arc<Head>> {
        let head = self.confirm_head().await?;
        if let Some(canvass) = &self.objects.canvass {
            canvass.keep(head.snapshot).await;
        }
        Ok(head)
    }

    async fn confirm_head(&self) -> Outcome<Arc<Head>> {
        let (first, began) = (self.objects.newest().await?, Instant::now());
        let mut head = first.clone();
        loop {
            let Some(canvass) = self.objects.canvass.as_ref().filter(|_| !head.shards.is_empty())
            else {
                return Ok(head);
            };
            let word = canvass.ask(head.committer).await;
            if let Some(word) = &word {
                let mut heard = self.objects.heard.lock();
                *heard = word.heard.max(*heard);
            }
            if let Some(word) = word.filter(|it| it.confirms(&head)) {
                // The second read fails if the store has lost what the committer remembers.
                if word.heard.snapshot > head.snapshot {
                    self.objects.newest().await?;
                }
                // Any other node is the committer's witness itself.
                if head.committer == self.net.me() {
                    self.await_witness(canvass, &head).await;
                }
                self.volunteer(canvass, &head).await;
                return Ok(head);
            }
            // A committer that this node can't reach shows that it is well by committing.
            let has_gone_on =
                has_same_reign(&first, &head) && head.snapshot.0 > first.snapshot.0 + 1;
            let is_stuck = canvass.has_failed_to_commit();
            if (has_gone_on && began.elapsed() >= HEARING_TIME)
                || (is_stuck && self.none_is_higher(canvass, &head).await)
            {
                return Ok(head);
            } else if began.elapsed() >= PATIENCE {
                let message = match is_stuck {
                    true => {
                        "the store takes no commit, and the lake nodes can't show that it has the newest \
                             snapshot: let it take puts again, start any lake node that is down, or ask for a \
                             snapshot or a time"
                    }
                    false => {
                        "the lake node that commits is not answering, and no other has taken over, so \
                              the newest snapshot is not known: try again, or ask for a snapshot or a time"
                    }
                };
                return Err(Code::Unavailable.error(message).into());
            }
            sleep(ASK_AGAIN).await;
            head = self.objects.newest().await?;
        }
    }

    /// It takes at most [`HEARING_TIME`], which `head` has then been in the store for.
    async fn await_witness(&self, canvass: &Canvass, head: &Head) {
        let began = Instant::now();
        while !self.is_witnessed(canvass, head) && began.elapsed() < HEARING_TIME {
            sleep(began.elapsed().clamp(WITNESS_TIME, ASK_AGAIN)).await;
        }
    }

    pub(crate) fn after_read(&self) {
        let (lake, head) = (self.clone(), self.objects.latest());
        self.spawn(async move {
            let Some(canvass) = &lake.objects.canvass else { return };
            if !head.shards.is_empty() {
                lake.volunteer(canvass, &head).await;
            }
        });
    }

    pub(crate) fn after_commit(&self, head: Arc<Head>) {
        let lake = self.clone();
        self.spawn(async move {
            let Some(canvass) = &lake.objects.canvass else { return };
            lake.announce_commit(canvass, &head).await;
        });
    }

    /// A committer that can't begin its reign may still confirm the id at which the lake is stuck.
    pub(crate) fn after_failed_commit(&self) {
        let (lake, head) = (self.clone(), self.objects.latest());
        self.objects.canvass.iter().for_each(Canvass::failed_to_commit);
        self.spawn(async move {
            let Some(canvass) = &lake.objects.canvass else { return };
            if head.committer == lake.net.me() && lake.none_is_higher(canvass, &head).await {
                // It may have started since that commit, or have failed to announce it.
                lake.announce_commit(canvass, &head).await;
                canvass.note_stuck_at(head.snapshot);
            }
        });
    }

    /// Follows this node's first commit, or one that made the ids jump.
    pub(crate) fn begin_reign(&self, canvass: &Canvass, first: SnapshotId) {
        // Nobody can have committed before the lake was founded.
        if first == SnapshotId(1) {
            return canvass.set_reign(Reign::Known);
        }
        canvass.set_reign(Reign::Since(first));
        let (lake, began) = (self.clone(), Instant::now());
        self.spawn(async move {
            let Some(canvass) = &lake.objects.canvass else { return };
            while began.elapsed() < HEARING_TIME && !canvass.have_all_heard_of(first).await {
                sleep(ASK_AGAIN).await;
            }
            canvass.establish_reign(first);
        });
    }
}

fn has_same_reign(earlier: &Head, later: &Head) -> bool {
    let jumps = |head: &Head| head.lineage.as_ref().map(|it| it.skipped.len());
    earlier.committer == later.committer && jumps(earlier) == jumps(later)
}
