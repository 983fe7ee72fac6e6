//! Puts audit entries on a second node's disk, which needs neither the catalog nor the store.

use super::Call;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use std::time::Duration;
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::{Code, NodeId, Result};
use tidewater_net::{Net, Service};

const ANSWER_TIME: Duration = Duration::from_secs(5);
/// A peer that hasn't answered by then may be cut off, so the next is asked as well.
const NEXT_PEER_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Copies {
    last_keeper: Mutex<Option<NodeId>>,
}

impl Copies {
    /// Returns once one peer has synced them.
    pub async fn make(&self, net: &Net, entries: Vec<String>) -> Result<()> {
        let call = &Call::Keep(entries);
        let ask = async |peer: NodeId| {
            let kept = net.call(peer, Service::Audit, call, ANSWER_TIME).await;
            (kept == Ok(true)).then_some(peer)
        };
        let (mut peers, mut asking) = (self.peers(net).into_iter(), FuturesUnordered::new());
        loop {
            // Twice as many each time, so that a region that is cut off is soon passed over.
            let more = asking.len().max(1);
            asking.extend(peers.by_ref().take(more).map(ask));
            match tokio::time::timeout(NEXT_PEER_TIME, asking.next()).await {
                Ok(Some(Some(keeper))) => {
                    *self.last_keeper.lock() = Some(keeper);
                    return Ok(());
                }
                Ok(None) => {
                    return Err(Code::Unavailable.error(
                        "this can't be put in the audit trail, as no other node answers to keep a \
                         copy: use another node",
                    ));
                }
                Ok(Some(None)) | Err(_) => {}
            }
        }
    }

    /// The best first: on another machine, known to answer, and near.
    fn peers(&self, net: &Net) -> Vec<NodeId> {
        let (config, me, last) = (net.config(), net.my_config(), *self.last_keeper.lock());
        let is_peer = |node: &&NodeConfig| node.role != Role::Store && node.id != me.id;
        let mut peers: Vec<_> = config.nodes.iter().filter(is_peer).collect();
        peers.sort_by_key(|it| (it.host == me.host, Some(it.id) != last, it.region != me.region));
        peers.into_iter().map(|peer| peer.id).collect()
    }
}
