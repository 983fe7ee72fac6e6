//! The batch that a loop is gathering for each peer, and its copy of the node's [`Contacts`].

use crate::batch::Batch;
use crate::contacts::Contacts;
use crate::log::Entry;
use crate::message::{Append, Message, Sender};
use crate::watch::Watch;
use crate::{Now, timing};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{GroupId, NodeId};

#[derive(Default)]
struct Peer {
    batch: Option<Batch>,
    sent_at: Duration,
    /// A group for which it has lately been asked for a floor, or given one.
    floor_of: Option<GroupId>,
}

pub(crate) struct Peers {
    pub contacts: Contacts,
    peers: BTreeMap<NodeId, Peer>,
    /// Those with a batch.
    addressed: Vec<NodeId>,
    /// The last whose answer confirmed a round of any group.
    pub quickest: Option<NodeId>,
    /// It decides the layout of new batches.
    pub cluster_version: ClusterVersion,
}

impl std::ops::Deref for Peers {
    type Target = Contacts;

    fn deref(&self) -> &Contacts {
        &self.contacts
    }
}

impl Peers {
    pub fn new(contacts: Contacts) -> Self {
        Self {
            contacts,
            peers: BTreeMap::new(),
            addressed: Vec::new(),
            quickest: None,
            cluster_version: ClusterVersion::default(),
        }
    }

    fn batch(&mut self, to: NodeId) -> &mut Batch {
        self.peers.entry(to).or_default().batch.get_or_insert_with(|| {
            self.addressed.push(to);
            Batch::new(self.cluster_version)
        })
    }

    pub fn send(&mut self, to: NodeId, group: GroupId, sender: Sender, message: Message) {
        if matches!(message, Message::AskFloor { .. } | Message::Floor(_)) {
            self.peers.entry(to).or_default().floor_of = Some(group);
        }
        self.batch(to).add(group, sender, message);
    }

    pub fn take_group_of_floor(&mut self, node: NodeId) -> Option<GroupId> {
        self.peers.get_mut(&node)?.floor_of.take()
    }

    pub fn send_append<'a>(
        &mut self,
        to: NodeId,
        group: GroupId,
        sender: Sender,
        append: Append,
        entries: impl ExactSizeIterator<Item = &'a Entry>,
        size_bytes: u64,
    ) {
        let batch = self.batch(to);
        batch.add(group, sender, Message::Append(append));
        batch.add_entries(entries, size_bytes);
    }

    pub fn batch_bytes(&self, to: NodeId) -> usize {
        self.peers.get(&to).and_then(|peer| peer.batch.as_ref()).map_or(0, Batch::size_bytes)
    }

    /// Sends a bare note if nothing else has gone lately, so that followers compare clocks too.
    pub fn keep_in_touch(&mut self, to: NodeId, now: Now) {
        if self.peers.get(&to).is_none_or(|peer| now.steady >= peer.sent_at + timing::CLOCK_NOTE) {
            self.batch(to);
        }
    }

    pub fn take_batches(&mut self, watch: &Watch, now: Now) -> Vec<(NodeId, Bytes)> {
        let seal = |to| {
            let peer = self.peers.entry(to).or_default();
            let mut batch = peer.batch.take().expect("it is addressed");
            let contacts = &mut watch.lock().contacts;
            let vitals = contacts.vitals_if_due(to, now);
            if let Some(vitals) = vitals.and_then(|it| Since::new(self.cluster_version, it)) {
                batch.add_vitals(vitals);
            }
            peer.sent_at = now.steady;
            (to, batch.seal(contacts.note_for(to, now)))
        };
        self.addressed.drain(..).map(seal).collect()
    }
}
