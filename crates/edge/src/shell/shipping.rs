//! Carries a shipment to a lake node, and its receipt back to the core.

use super::{Inbox, Input};
use crate::ShipmentId;
use std::time::Duration;
use tidewater_model::shipping::{LONGEST_WAIT, Receipt, Shipment};
use tidewater_model::{Code, NodeId, Result};
use tidewater_net::{Net, Service};
use tidewater_threads::workers::{self, Priority};

/// From when a shipment last made progress. It covers what the network's buffers still hold, and
/// the time within which a lake node answers.
const SHIP_TIMEOUT: Duration = LONGEST_WAIT.saturating_add(Duration::from_secs(16));
/// A lake node that has been mute for this long is not waited for.
const LAKE_SILENCE: Duration = Duration::from_secs(2);
/// Encoding more than this would hold up the tasks that share its thread.
const LARGE_SHIPMENT_BYTES: usize = 8 << 20;

pub fn start(net: Net, inbox: Inbox, id: ShipmentId, to: NodeId, shipment: Shipment) {
    let records = shipment.records.iter().chain(shipment.part.iter().map(|part| &part.record));
    let bytes: usize = records.map(|record| record.changes.0.len()).sum();
    let shipping = async move {
        let answer = ship(&net, to, shipment).await;
        inbox.send(Input::for_core(move |core| match answer {
            Some(Err(error)) if error.code == Code::NotYet => core.lake_is_busy(id),
            answer => core.receipt(id, answer.and_then(Result::ok)),
        }));
    };
    if bytes < LARGE_SHIPMENT_BYTES {
        tokio::spawn(shipping);
    } else {
        let runtime = tokio::runtime::Handle::current();
        workers::spawn(Priority::Node, move || runtime.block_on(shipping));
    }
}

async fn ship(net: &Net, to: NodeId, shipment: Shipment) -> Option<Result<Receipt>> {
    let call = net.call_patiently::<_, Result<Receipt>>(to, Service::Ship, &shipment, SHIP_TIMEOUT);
    let silence = async {
        loop {
            tokio::time::sleep(LAKE_SILENCE).await;
            if net.silence(to) > LAKE_SILENCE {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        reply = call => Some(reply.ok()?.inspect_err(|error| tracing::debug!(%error, "shipping failed"))),
        () = silence => None,
    }
}
