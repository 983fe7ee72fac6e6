//! Has an edge stand aside while it alone loses packets. This feeds the [`Judge`], and probes for it.

mod judge;
#[cfg(test)]
mod tests;

use crate::Control;
use judge::Judge;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::config::Role;
use tidewater_net::Service;
use tokio::time::{Instant, sleep, sleep_until};

const ROUND: Duration = Duration::from_millis(200);
/// Each is a packet of its own. An idle link has too few to tell 5% from none within seconds.
const PROBE_EVERY: Duration = Duration::from_millis(3);
/// One probe in each round fills a packet of any usual MTU.
const LARGE_PROBE_BYTES: usize = 10_000;
/// On each side, in the ring of a region's edges. Some of them may be gone for good.
const NEIGHBOURS: usize = 4;

impl Control {
    /// Calls `stand_aside` several times a second for as long as this edge is at fault.
    pub fn watch_for_lost_packets(&self, stand_aside: impl Fn() + Send + 'static) {
        let (control, net) = (self.clone(), self.net().clone());
        let (mut notes, mut judge) = (net.serve(Service::LossNotes), Judge::default());
        tokio::spawn(async move {
            loop {
                while let Ok(note) = notes.try_recv() {
                    note.decode().into_iter().for_each(|it| judge.hear(note.from, it));
                }
                let neighbours = control.neighbours();
                judge.end_round(neighbours.iter().map(|id| (*id, net.take_segments(*id))));
                let is_at_fault = judge.is_at_fault();
                let was_at_fault = control.0.readiness.loses_packets.swap(is_at_fault, Relaxed);
                if is_at_fault {
                    if !was_at_fault {
                        tracing::warn!("this node loses packets, and its neighbours don't");
                    }
                    stand_aside();
                }
                let is_ready = control.check_node_is_ready().is_ok();
                for neighbour in neighbours {
                    net.send(neighbour, Service::LossNotes, &judge.note_for(neighbour, is_ready));
                }
                control.probe_for_a_round(&judge.to_probe()).await;
            }
        });
    }

    fn neighbours(&self) -> Vec<NodeId> {
        let (config, me) = (self.net().config(), self.net().my_config());
        let ring =
            config.with_role(Role::Edge).filter(|it| it.region == me.region && it.id != me.id);
        let mut ring = Vec::from_iter(ring.map(|edge| edge.id));
        ring.sort_by_key(|id| (*id < me.id, *id));
        if ring.len() > 2 * NEIGHBOURS {
            ring.drain(NEIGHBOURS..ring.len() - NEIGHBOURS);
        }
        ring
    }

    /// Nothing serves the probes, since only the kernels' acknowledgements matter.
    async fn probe_for_a_round(&self, nodes: &[NodeId]) {
        let (end, mut bytes) = (Instant::now() + ROUND, LARGE_PROBE_BYTES);
        while !nodes.is_empty() && Instant::now() < end {
            let probe = " ".repeat(std::mem::take(&mut bytes));
            nodes.iter().for_each(|node| self.net().send(*node, Service::Probe, &probe));
            sleep(PROBE_EVERY).await;
        }
        sleep_until(end).await;
    }
}
