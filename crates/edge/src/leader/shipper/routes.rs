//! Which lake nodes a queue's records go to.
//!
//! Nearly always that is one. But a queue from before a resharding has records of several shards, and
//! so may any queue after a reseed. Each node then gets its own records, and their receipts count as one.

use super::cursor::Span;
use crate::env::Env;
use crate::replica::Replica;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::record::Record;
use tidewater_model::{DbId, GroupId, Lsn, NodeId, SnapshotId};

/// An older snapshot's ingesters count again after this long, since the lake may have been put back.
const STALE_FOR: Duration = Duration::from_secs(5);

pub type Watermarks = FxHashMap<DbId, Lsn>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    One(NodeId),
    /// It has every shard's ingester.
    ByShard(Vec<NodeId>),
}

impl Route {
    /// `None` until the lake has said who its ingesters are.
    pub fn of(env: &Env, replica: &Replica, queue: usize) -> Option<Self> {
        if replica.id == GroupId::CATALOG {
            return ingester_of(&env.ingesters, DbId::CATALOG).map(Self::One);
        }
        let shards = replica.buffer.shard_of(queue).among(env.ingesters.len() as u32);
        let mut nodes = shards.map(|shard| env.ingesters[shard.number as usize]);
        let first = nodes.next()?;
        Some(match nodes.all(|node| node == first) {
            true => Self::One(first),
            false => Self::ByShard(env.ingesters.clone()),
        })
    }

    pub fn node_for(&self, db: DbId) -> NodeId {
        match self {
            Self::One(node) => *node,
            Self::ByShard(ingesters) => ingester_of(ingesters, db).expect("there are several"),
        }
    }

    pub fn deal(&self, records: Vec<Record>) -> BTreeMap<NodeId, Vec<Record>> {
        let mut dealt = BTreeMap::<_, Vec<_>>::new();
        records.into_iter().for_each(|it| dealt.entry(self.node_for(it.db)).or_default().push(it));
        dealt
    }
}

/// A slow node's receipts may be from before it lost its shards. Each change of route ships a queue again.
pub fn learn_ingesters(env: &mut Env, ingesters: Vec<NodeId>, as_of: SnapshotId) {
    let (known, named_at) = env.ingesters_as_of;
    if !ingesters.is_empty() && (as_of >= known || env.since(named_at) >= STALE_FOR) {
        (env.ingesters, env.ingesters_as_of) = (ingesters, (as_of, env.now.steady));
    }
}

pub fn ingester_of(ingesters: &[NodeId], db: DbId) -> Option<NodeId> {
    ingesters.get(db.shard(ingesters.len() as u32).number as usize).copied()
}

/// Spans whose records have left in several shipments.
pub struct Dealt {
    pub spans: Vec<Span>,
    pub watermarks: Watermarks,
    pub unanswered: usize,
}
