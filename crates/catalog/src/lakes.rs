//! Sends a read of one database to a lake node.
//!
//! A database's reads go to the same node while it lives, which has them cached. They change
//! nothing, so a node that fails or falls silent is simply passed over.

use crate::Router;
use serde::{Serialize, de::DeserializeOwned};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;
use tidewater_model::config::Role;
use tidewater_model::{Code, Error, NodeId, Result};
use tidewater_net::Service;

/// Building the copy of a large database takes a while. A lost node is noticed much sooner.
const ANSWER_TIME: Duration = Duration::from_secs(600);
/// How long a node may ignore the network beyond a round trip, in each round of tries.
const SILENCE_LIMITS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];

impl Router {
    pub async fn call_lake<Reply: DeserializeOwned + Send + 'static>(
        &self,
        database: &str,
        service: Service,
        call: &impl Serialize,
    ) -> Result<Reply> {
        let net = self.net();
        let mut nodes: Vec<_> = net.config().with_role(Role::Lake).map(|node| node.id).collect();
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        nodes.sort_by_key(|node| hasher.hash_one((database, node)));
        for limit in SILENCE_LIMITS {
            // A node that has lost the store still answers, and another may do better.
            let mut refusal = None;
            for &node in &nodes {
                let answer: Result<Result<Reply>, _> = tokio::select! {
                    biased;
                    () = self.until_silent(node, limit) => continue,
                    answer = net.call(node, service, call, ANSWER_TIME) => answer,
                };
                match answer {
                    Ok(Err(error)) if error.code == Code::Unavailable => refusal = Some(error),
                    Ok(outcome) => return outcome,
                    Err(_) => {}
                }
            }
            refusal.map_or(Ok(()), Err)?;
        }
        Err(no_lake_node())
    }

    async fn until_silent(&self, node: NodeId, limit: Duration) {
        let net = self.net();
        while net.silence(node) < net.round_trip(node) + limit {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

pub fn no_lake_node() -> Error {
    Code::Unavailable
        .error("no lake node can be reached from here: try again, or see `tidewater status`")
}
