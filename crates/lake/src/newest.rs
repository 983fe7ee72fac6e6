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
//! unconfirmed, which is a known issue. `journal/newest-snapshot.md` has the options.

use crate::Lake;
use crate::canvass::{Canvass, LONGEST_GAP, Reign};
use crate::manifest::Head;
use crate::objects::Outcome;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Code, SnapshotId};
use tokio::time::{Instant, sleep};

/// By then each lake node has read a commit, or knows that it has missed some time.
const HEARING_TIME: Duration = LONGEST_GAP.saturating_add(Duration::from_secs(1));
/// It covers a takeover, and the [`HEARING_TIME`] after it.
const PATIENCE: Duration = Duration::from_secs(14);
const ASK_AGAIN: Duration = Duration::from_millis(50);

impl Lake {
    /// A `head` whose id is at least any that a node has given as the newest.
    pub(crate) async fn confirmed_head(&self) -> Outcome<Arc<Head>> {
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
                return Ok(head);
            }
            // A committer that this node can't reach shows that it is well by committing.
            let has_gone_on =
                has_same_reign(&first, &head) && head.snapshot.0 > first.snapshot.0 + 1;
            if (has_gone_on && began.elapsed() >= HEARING_TIME) || canvass.has_failed_to_commit() {
                return Ok(head);
            } else if began.elapsed() >= PATIENCE {
                let message = "the lake node that commits is not answering, and no other has taken over, so \
                               the newest snapshot is not known: try again, or ask for a snapshot or a time";
                return Err(Code::Unavailable.error(message).into());
            }
            sleep(ASK_AGAIN).await;
            head = self.objects.newest().await?;
        }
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
