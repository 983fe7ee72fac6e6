//! Carries shipments to the lake's nodes, and their receipts back to the cores.
//!
//! A thread's groups ship in the same turn, and what they have for one lake node goes in one call.

use super::{Inbox, Input};
use crate::ShipmentId;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::shipping::{GroupNews, LONGEST_WAIT, Receipt, Shipment};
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
/// A shipment that is larger gains nothing by company.
const SMALL_SHIPMENT_BYTES: usize = 128 << 10;

/// One turn's shipments that can go together, by lake node.
#[derive(Default)]
pub struct Shipping(BTreeMap<NodeId, (Vec<Sent>, Vec<Shipment>)>);

/// With the loop that gets its receipt.
type Sent = (ShipmentId, Inbox);

impl Shipping {
    pub fn add(
        &mut self,
        net: &Net,
        inbox: &Inbox,
        id: ShipmentId,
        to: NodeId,
        shipment: Shipment,
    ) {
        let records = shipment.records.iter().chain(shipment.part.iter().map(|part| &part.record));
        let bytes: usize = records.map(|record| record.changes.0.len()).sum();
        if bytes < SMALL_SHIPMENT_BYTES && is_routine(&shipment) && net.since::<4, _>(()).is_some()
        {
            let (ids, shipments) = self.0.entry(to).or_default();
            ids.push((id, inbox.clone()));
            return shipments.push(shipment);
        }
        let shipping = ship(net.clone(), to, (vec![(id, inbox.clone())], vec![shipment]));
        if bytes < LARGE_SHIPMENT_BYTES {
            tokio::spawn(shipping);
        } else {
            let runtime = tokio::runtime::Handle::current();
            workers::spawn(Priority::Node, move || runtime.block_on(shipping));
        }
    }

    pub fn flush(&mut self, net: &Net) {
        while let Some((to, load)) = self.0.pop_first() {
            tokio::spawn(ship(net.clone(), to, load));
        }
    }
}

/// Whether its receipt waits for the lake's next commit anyway, so that others don't hold it up.
fn is_routine(shipment: &Shipment) -> bool {
    let closes_time = shipment.groups.iter().any(|(_, it)| matches!(it, GroupNews::CompleteTo(_)));
    (closes_time || !shipment.records.is_empty()) && shipment.versions.is_empty()
}

async fn ship(net: Net, to: NodeId, (ids, load): (Vec<Sent>, Vec<Shipment>)) {
    metrics::counter!("tidewater_shipping_calls_total").increment(1);
    let call = async {
        match &load[..] {
            [one] => net
                .call_patiently(to, Service::Ship, one, SHIP_TIMEOUT)
                .await
                .map(|it| vec![Some(it)]),
            all => net.call_together(to, Service::Shipments, all, SHIP_TIMEOUT).await,
        }
    };
    let silence = async {
        loop {
            tokio::time::sleep(LAKE_SILENCE).await;
            if net.silence(to) > LAKE_SILENCE {
                break;
            }
        }
    };
    let answers: Vec<Option<Result<Receipt>>> = tokio::select! {
        biased;
        answers = call => answers.unwrap_or_default(),
        () = silence => Vec::new(),
    };
    let mut answers = answers.into_iter();
    for (id, inbox) in ids {
        let answer = answers.next().flatten();
        inbox.send(Input::for_core(move |core| match answer {
            Some(Err(error)) if error.code == Code::NotYet => core.lake_is_busy(id),
            Some(Err(error)) => {
                tracing::debug!(%error, "shipping failed");
                core.receipt(id, None);
            }
            answer => core.receipt(id, answer.and_then(Result::ok)),
        }));
    }
}
