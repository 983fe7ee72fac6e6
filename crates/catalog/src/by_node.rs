//! Makes the same calls to many groups, with one message to each edge that leads some.
//!
//! It only saves messages. The edge makes one try at each group, and the caller goes on by itself with
//! any that gave no reply. So the calls must be safe to repeat.

use crate::group::unless_silent;
use crate::{Router, Timeouts};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::home::{GroupCall, GroupReply, Refusal};
use tidewater_model::updates::Since;
use tidewater_model::{GroupId, NodeId};
use tidewater_net::{Net, Service};

const CALLS_AT_ONCE: usize = 256;
/// An edge waits for its groups for this part of the time that a lone call would.
const PATIENCE_PARTS: u32 = 4;

#[derive(Serialize, Deserialize)]
struct Calls {
    groups: Vec<GroupId>,
    calls: Vec<GroupCall>,
    patience: Duration,
}

/// For each group, the last call's reply, if every call had one.
type Replies = Since<4, Vec<Option<GroupReply>>>;

impl Router {
    /// Makes the `calls` to each group in order, and then runs `finish` for it. That is given the last
    /// reply and the leader, or `None` if it must make the calls itself. Outcomes are in no order.
    pub async fn call_groups<Finishing: Future>(
        &self,
        groups: impl IntoIterator<Item = GroupId>,
        (calls, timeouts): (Vec<GroupCall>, Timeouts),
        finish: impl Fn(GroupId, Option<(GroupReply, NodeId)>) -> Finishing,
    ) -> Vec<Finishing::Output> {
        let mut by_leader = BTreeMap::<_, Vec<_>>::new();
        groups.into_iter().for_each(|id| by_leader.entry(self.leader(id)).or_default().push(id));
        let (finish, patience) = (&finish, timeouts.answer / PATIENCE_PARTS);
        let mut asks = Vec::new();
        for (leader, groups) in by_leader {
            let calls = Calls { groups: groups.clone(), calls: calls.clone(), patience };
            asks.push(async move {
                let mut replies =
                    self.ask_edge(leader, calls).await.unwrap_or_default().into_iter();
                let finishing =
                    groups.into_iter().map(|id| finish(id, replies.next().flatten().zip(leader)));
                join_all(Vec::from_iter(finishing)).await
            });
        }
        join_all(asks).await.into_iter().flatten().collect()
    }

    async fn ask_edge(
        &self,
        edge: Option<NodeId>,
        calls: Calls,
    ) -> Option<Vec<Option<GroupReply>>> {
        let net = self.net();
        let edge = edge.filter(|edge| *edge != net.me() && calls.groups.len() > 1)?;
        let (time, calls) =
            (2 * calls.patience + 4 * net.round_trip(edge), net.since::<4, _>(calls)?);
        metrics::counter!("tidewater_joined_group_calls_total")
            .increment(calls.groups.len() as u64);
        let replies = net.call::<_, Replies>(edge, Service::Groups, &calls, time);
        Some(unless_silent(net, edge, replies).await?.ok()?.into_inner())
    }

    pub(crate) fn serve_calls_by_node(&self) {
        let net = self.net().clone();
        let answer = move |_, asked: Since<4, Calls>| {
            let net = net.clone();
            async move {
                let tries = asked.groups.iter().map(|group| try_here(&net, *group, &asked));
                let replies = join_all(Vec::from_iter(tries)).await;
                let replies: Replies = asked.map(|_| replies);
                replies
            }
        };
        self.net().answer_while_awaited(Service::Groups, CALLS_AT_ONCE, answer);
    }
}

async fn try_here(net: &Net, group: GroupId, asked: &Calls) -> Option<GroupReply> {
    let (mut last, deadline) = (None, tokio::time::Instant::now() + asked.patience);
    for call in &asked.calls {
        let (message, left) = ((group, call), deadline - tokio::time::Instant::now());
        let reply = net.call::<_, Result<_, Refusal>>(net.me(), Service::Group, &message, left);
        last = Some(reply.await.ok()?.ok()?);
    }
    last
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Since<4, Calls>>("calls-by-node");
}
