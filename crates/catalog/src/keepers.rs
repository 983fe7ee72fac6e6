//! In a large region, each name has one edge, its keeper, that knows where its database is.
//!
//! Asking all the edges would cost the square of the region's size. So edges and clients ask only the keeper,
//! which a hash of the name picks. A new database is made in a group that its keeper leads, so a client
//! that knows nothing usually reaches the leader at once. For one that has moved, the keeper asks the
//! others once, and remembers. Its word is a hint like any other.

use crate::group::unless_silent;
use crate::names::Search;
use crate::{Home, Router};
use futures::future::join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_model::updates::Since;
use tidewater_model::{DbId, GroupId, NodeId};
use tidewater_net::Service;

/// In a smaller region, each edge is a member of most groups, and finds most names by itself.
const LEAST_EDGES: usize = 6;
/// The keeper may have to ask all the others.
const ANSWER_TIME: Duration = Duration::from_millis(1500);
const KEEPERS_TRIED: usize = 2;
const CALLS_AT_ONCE: usize = 256;

type Question = Since<4, Vec<String>>;
/// For each name, the database, its group, and that group's members with the leader first.
type Answer = Since<4, Vec<Option<(DbId, GroupId, Vec<NodeId>)>>>;

/// One region's edges, or none if it is small.
pub struct Keepers(Vec<NodeId>);

impl Keepers {
    pub fn among(edges: Vec<NodeId>) -> Self {
        Self(if edges.len() < LEAST_EDGES { Vec::new() } else { edges })
    }

    pub fn of(config: &ClusterConfig, region: &str) -> Self {
        let edges = config.with_role(Role::Edge).filter(|edge| edge.region == region);
        Self::among(edges.map(|edge| edge.id).collect())
    }

    pub fn are_used(&self) -> bool {
        !self.0.is_empty()
    }

    /// The name's keeper, or the next in line if that isn't fit. An edge that comes or goes changes this
    /// only for its own names.
    pub fn first_for(&self, name: &str, is_fit: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let hash = name.bytes().fold(0x811c_9dc5, |hash: u32, byte| {
            (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193)
        });
        self.0.iter().copied().filter(|edge| is_fit(*edge)).max_by_key(|edge| claim(hash, *edge))
    }
}

/// `clients/node/src/keepers.js` computes the same, and docs/direct-protocol.md describes it.
fn claim(hash: u32, edge: NodeId) -> u32 {
    let mixed = hash ^ edge.0.wrapping_mul(0x9e37_79b1);
    let mixed = (mixed ^ mixed >> 16).wrapping_mul(0x85eb_ca6b);
    let mixed = (mixed ^ mixed >> 13).wrapping_mul(0xc2b2_ae35);
    mixed ^ mixed >> 16
}

impl Router {
    /// `None` unless this node asks keepers.
    pub(crate) fn keepers(&self) -> Option<Since<4, Keepers>> {
        let net = self.net();
        net.since(Keepers::of(&net.config(), &net.my_config().region)).filter(|it| it.are_used())
    }

    pub(crate) fn serve_as_keeper(&self) {
        let router = self.clone();
        self.net().answer_while_awaited(
            Service::Names,
            CALLS_AT_ONCE,
            move |_, names: Question| {
                let router = router.clone();
                async move {
                    let homes = router.names_as_keeper(&names).await.into_iter();
                    let told =
                        |home: Home| (home.db, home.group(), home.group.leader_and_members());
                    let answer: Answer = names.map(|_| homes.map(|home| home.map(told)).collect());
                    answer
                }
            },
        );
    }

    /// Its own groups come before its cache, as a name that is used again is made in one of them.
    async fn names_as_keeper(&self, names: &[String]) -> Vec<Option<Home>> {
        let mut search = Search::new(self, names);
        search.ask_this_node().await;
        let find = async |name: String| {
            let home = match self.cached_home(&name, None).filter(|it| !it.is_written_off()) {
                Some(home) => home,
                None => self.find_nearby(&name).await.ok()??,
            };
            self.remember(&name, home.clone());
            Some((name, home))
        };
        let found = join_all(Vec::from_iter(search.wanted().into_iter().map(&find))).await;
        found.into_iter().flatten().for_each(|(name, home)| search.note(name, Some(home)));
        search.homes_of(names)
    }

    /// Asks this node, then the keepers of the names that are left. It asks all its neighbours about those
    /// that it keeps itself, or for which neither the keeper nor the next in line answers.
    pub(crate) async fn names_by_keepers(&self, names: Vec<String>) -> Vec<Option<Home>> {
        let (net, mut search) = (self.net(), Search::new(self, &names));
        search.ask_this_node().await;
        if let Some(keepers) = self.keepers() {
            let mut silent =
                Vec::from_iter(keepers.0.iter().copied().filter(|it| net.is_silent(*it)));
            for _ in 0..KEEPERS_TRIED {
                let mut questions = BTreeMap::<NodeId, Vec<String>>::new();
                for name in search.wanted() {
                    let keeper = keepers.first_for(&name, |edge| !silent.contains(&edge));
                    if let Some(keeper) = keeper.filter(|keeper| *keeper != net.me()) {
                        questions.entry(keeper).or_default().push(name);
                    }
                }
                let asks = questions.iter().map(|(keeper, names)| self.ask_keeper(*keeper, names));
                let answers = join_all(Vec::from_iter(asks)).await;
                for ((keeper, names), homes) in questions.into_iter().zip(answers) {
                    silent.extend(homes.is_none().then_some(keeper));
                    let told = names.into_iter().zip(homes.unwrap_or_default());
                    told.for_each(|(name, home)| search.note(name, home));
                }
            }
        }
        search.ask_neighbours().await;
        metrics::counter!("tidewater_name_lookups_total", "in" => "region")
            .increment(names.len() as u64);
        search.homes_of(&names)
    }

    async fn ask_keeper(&self, keeper: NodeId, names: &[String]) -> Option<Vec<Option<Home>>> {
        metrics::counter!("tidewater_name_questions_total").increment(names.len() as u64);
        let (net, question): (_, Question) = (self.net(), self.net().since(names.into())?);
        let answer = net.call::<_, Answer>(keeper, Service::Names, &question, ANSWER_TIME);
        let answer = unless_silent(net, keeper, answer).await?.ok()?.into_inner();
        let home = |(db, id, members): (_, _, Vec<_>)| Home { db, group: self.group(id, &members) };
        Some(answer.into_iter().map(|told| told.map(home)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keepers(edges: u32) -> Keepers {
        Keepers::among((1..=edges).map(NodeId).collect())
    }

    #[test]
    fn names_are_shared_evenly_and_a_lost_edge_gives_up_only_its_own() {
        let (all, mut counts) = (keepers(16), [0; 16]);
        for name in (0..16_000).map(|number| format!("workspace-{number}")) {
            let first = all.first_for(&name, |_| true).unwrap();
            let without = all.first_for(&name, |edge| edge != NodeId(3)).unwrap();
            assert_eq!(without == first, first != NodeId(3));
            counts[first.0 as usize - 1] += 1;
        }
        assert!(counts.iter().all(|count| (900..1100).contains(count)), "{counts:?}");
        assert_eq!(keepers(5).first_for("acme", |_| true), None);
    }

    /// The Node package's tests have the same.
    #[test]
    fn clients_can_rely_on_the_hash() {
        let first = |name| keepers(48).first_for(name, |_| true).unwrap().0;
        assert_eq!(["acme", "workspace-1", "workspace-2"].map(first), [8, 1, 20]);
    }

    #[test]
    fn golden_bytes_keep_their_meaning() {
        tidewater_golden::message::<Question>("names-question");
        tidewater_golden::message::<Answer>("names-answer");
    }
}
