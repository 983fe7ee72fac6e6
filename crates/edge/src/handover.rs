//! Hands busy groups over one at a time, each once its heir has fetched its pages.
//!
//! The old leader serves meanwhile. It waits only so long, and not at all if it is unfit, so none of
//! this decides more than speed.

use crate::core::Core;
use crate::env::Env;
use crate::home::Leader;
use crate::pages::{Hint, first_pages};
use crate::peer::{Body, PeerMessage};
use std::time::Duration;
use tidewater_engine::PAGE_BYTES;
use tidewater_model::updates::Since;
use tidewater_model::{GroupId, NodeId};

/// For an heir to fetch the pages, and then again for the group to go.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);
/// For the new leader's first misses to pass, before the next group follows.
const GAP: Duration = Duration::from_millis(200);
/// A node that is stopping lets go of all its groups after this.
const LONGEST_STOP: Duration = Duration::from_secs(4);
/// A smaller cache fills again unnoticed, unless it is a good part of the node's.
const SMALL_CACHE_BYTES: u64 = 2 << 20;
/// A group that has fewer requests in a second leaves its heir all the time that it needs.
const BUSY_RATE: f32 = 20.0;
/// About what a disk fetches in the longest wait, beside its usual work.
const MOST_PAGES: u64 = 32_768;

#[derive(Default)]
pub struct Handovers {
    /// The groups whose heirs have been asked. All but one of them have been let go.
    asked: Vec<Asked>,
    next_at: Duration,
    stopping_since: Option<Duration>,
}

struct Asked {
    group: GroupId,
    heir: NodeId,
    /// `None` once the group is let go.
    waits_until: Option<Duration>,
}

impl Core {
    /// Call it before Raft abdicates, and at each upkeep.
    pub(crate) fn pace_handovers(&mut self, is_stopping: bool) {
        let (Self { env, groups, handovers, .. }, mut held) = (self, Vec::new());
        let now = env.now.steady;
        if is_stopping {
            handovers.stopping_since.get_or_insert(now);
        }
        let is_overdue = handovers.stopping_since.is_some_and(|at| now >= at + LONGEST_STOP);
        // The gap begins anew once a group has gone, as Raft may have waited for reasons of its own.
        let has_gone = |it: &mut Asked| env.raft.heir(it.group, is_stopping) != Some(it.heir);
        if handovers.asked.extract_if(.., has_gone).count() > 0 {
            handovers.next_at = now + GAP;
        }
        for asked in &mut handovers.asked {
            let is_prepared = groups.get(&asked.group).and_then(|it| it.inheritance.prepared);
            let is_over = |until: &mut _| now >= *until || is_prepared == Some(asked.heir);
            if asked.waits_until.take_if(is_over).is_some() {
                handovers.next_at = now + LONGEST_WAIT;
            }
        }
        for (&id, group) in groups.iter_mut().filter(|_| !is_overdue) {
            let version = Since::new(group.replica.state.cluster_version, ());
            let Some((leader, version)) = group.leader().filter(|it| is_busy(it, env)).zip(version)
            else {
                continue;
            };
            let is_turn = now >= handovers.next_at
                && handovers.asked.iter().all(|it| it.waits_until.is_none());
            let asked = handovers.asked.iter().find(|it| it.group == id);
            let is_held = match (asked, env.raft.heir(id, is_stopping)) {
                (Some(asked), _) => asked.waits_until.is_some(),
                (None, Some(heir)) if is_turn => {
                    let hints = version.map(|()| most_wanted(leader, env));
                    env.send(heir, PeerMessage::new(id, Body::Prepare(hints)));
                    let waits_until = Some(now + LONGEST_WAIT);
                    handovers.asked.push(Asked { group: id, heir, waits_until });
                    group.inheritance.prepared = None;
                    true
                }
                // An heir may turn up, and be handed the group, before the next upkeep.
                (None, heir) => heir.is_some() || !is_stopping,
            };
            held.extend(is_held.then_some(id));
        }
        env.raft.hold_for_heirs(&held);
    }
}

fn is_busy(leader: &Leader, env: &Env) -> bool {
    leader.cache.bytes() > SMALL_CACHE_BYTES.min(env.config.page_cache_bytes / 16)
        && leader.locks.group_requests_per_second(env.now.steady) >= BUSY_RATE
}

/// The pages that the leader keeps using, those of its busiest databases first.
fn most_wanted(leader: &Leader, env: &Env) -> Vec<Hint> {
    let mut rates = Vec::from_iter(leader.locks.rates(env.now.steady));
    rates.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
    let share = env.config.page_cache_bytes / 2 / env.config.loops as u64;
    let hints = rates.into_iter().flat_map(|(db, _)| leader.cache.hints(db, 0));
    first_pages(hints, MOST_PAGES.min(share / PAGE_BYTES as u64))
}
