//! Replies that their call's connection has no room for. They go by another, as parcels, so that
//! no client's rows ever queue ahead of a heartbeat.

use crate::connection::Connection;
use crate::frame::{Kind, Traffic};
use crate::incoming::counted;
use crate::{Net, Service};
use bytes::Bytes;
use serde::Serialize;
use std::sync::Arc;
use tidewater_formats::codec;
use tidewater_model::NodeId;
use tidewater_model::memory::MEMORY;

impl Net {
    /// Once the parcel has arrived or is lost, the call is ended on its own connection. That tells
    /// a caller who is still waiting that no reply will come.
    pub(crate) fn send_parcel<T: Serialize + ?Sized>(
        &self,
        asked_on: Arc<Connection>,
        service: Service,
        call: u64,
        reply: &T,
    ) {
        let overflow = self.connection(asked_on.peer, Traffic::Overflow);
        let claim = MEMORY.claim_in_transit(codec::size(reply));
        let sent = overflow.call(Kind::Parcel, service, &(call, reply));
        self.0.runtime.spawn(async move {
            if let Ok((_pending, receipt)) = sent {
                let _ = receipt.await;
            }
            drop(claim);
            asked_on.end_call(Kind::Dropped, service, call);
        });
    }

    pub(crate) fn take_parcel(&self, from: NodeId, parcel: &Bytes) {
        let Some((call, reply)) = codec::split_pair(parcel) else { return };
        let connections = self.0.connections.lock();
        let mut to_peer = connections.iter().filter(|connection| connection.peer == from);
        if let Some(waiter) = to_peer.find_map(|connection| connection.take_waiter(call)) {
            waiter.end(Ok(counted(parcel.slice_ref(reply))));
        }
    }
}
