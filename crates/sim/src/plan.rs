//! What a seed decides before the run: the cluster's shape and sizes, and which faults it meets.
//!
//! Each run has only some kinds of fault, and sizes far below the real ones. Rare paths are reached
//! more often that way than with everything at once.

use crate::choices::{ms, pick};
use crate::faults::Fault;
use rand::Rng;
use std::time::Duration;
use tidewater_edge::Config;
use tidewater_model::NodeId;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Story {
    /// Faults, moves, publishes and changes of members, all at random.
    Storm,
    /// The same, while a region is evacuated. It is destroyed the moment that it is empty.
    Evacuation,
    /// Only the store fails, for long enough to fill the buffers.
    Outage,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub story: Story,
    /// Each region's edges.
    pub regions: Vec<Vec<NodeId>>,
    pub lakes: Vec<NodeId>,
    pub shards: u32,
    pub one_way_between_regions: Duration,
    /// In microseconds, there and back. With `None`, edges go by their own clocks.
    pub path_to_voters: Option<(u64, u64)>,
    pub storms: u32,
    pub storm_time: Duration,
    /// Stretches the storm and all in it, so that the longest timeouts are reached.
    pub slowness: u32,
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    /// The chance of each of loss, doubling and long delay.
    pub message_faults: f64,
    /// The one node that may lose what it has synced in this storm. A group survives no more than that.
    pub victim: NodeId,
    pub databases: u64,
    pub clients: u32,
    pub think_time: Duration,
    pub operator_gap: Duration,
    /// In a storm, how long an edge that has calls is busy after each burst.
    pub burst_time: Duration,
    pub edge: Config,
}

impl Plan {
    pub fn new(rng: &mut impl Rng) -> Self {
        let story = match rng.random_range(0..20) {
            0 => Story::Outage,
            1..4 => Story::Evacuation,
            _ => Story::Storm,
        };
        let ids = |range: std::ops::RangeInclusive<u32>| range.map(NodeId).collect::<Vec<_>>();
        let regions = match story == Story::Evacuation || rng.random_bool(0.3) {
            true => vec![ids(1..=4), ids(5..=7)],
            false => vec![ids(1..=4)],
        };
        let lakes = ids(101..=rng.random_range(101..=103));
        let share = if story == Story::Outage { 0.0 } else { pick(rng, &[0.2, 0.5, 0.8]) };
        Self {
            story,
            victim: pick(rng, &regions[0]),
            regions,
            shards: rng.random_range(1..=3),
            one_way_between_regions: ms(rng.random_range(30..=100)),
            path_to_voters: rng.random_bool(0.5).then(|| pick(rng, &crate::clocks::PATHS_MICROS)),
            storms: if story == Story::Storm && rng.random_bool(0.15) { 2 } else { 1 },
            slowness: if rng.random_bool(0.04) { 12 } else { 1 },
            storm_time: ms(pick(rng, &[4000, 8000, 12_000])),
            faults: Fault::ALL.iter().copied().filter(|_| rng.random_bool(share)).collect(),
            fault_gap: ms(pick(rng, &[200, 600, 1500])),
            message_faults: if share == 0.0 { 0.0 } else { pick(rng, &[0.0, 0.01, 0.06]) },
            databases: rng.random_range(1..=4),
            clients: rng.random_range(2..=5),
            think_time: ms(pick(rng, &[100, 200, 500])),
            operator_gap: ms(pick(rng, &[300, 1000, 4000])),
            burst_time: Duration::ZERO,
            edge: edge_config(rng, story, lakes.clone()),
            lakes,
        }
    }

    pub fn edges(&self) -> Vec<NodeId> {
        self.regions.concat()
    }

    pub fn region_of(&self, node: NodeId) -> Option<usize> {
        self.regions.iter().position(|region| region.contains(&node))
    }
}

fn edge_config(rng: &mut impl Rng, story: Story, lakes: Vec<NodeId>) -> Config {
    let mut config = Config::new(NodeId(0), "", 0);
    config.raft.segment_bytes = pick(rng, &[4 << 10, 32 << 10]);
    config.raft.retain_bytes = pick(rng, &[0, 32 << 10, 1 << 20]);
    config.raft.window_bytes = pick(rng, &[8 << 10, 1 << 20]);
    let buffers =
        if story == Story::Outage { &[16 << 10][..] } else { &[48 << 10, 1 << 20, 1 << 20] };
    let buffer_bytes = pick(rng, buffers);
    let config = Config {
        lakes,
        lease: Some(crate::leases::LENGTH),
        buffer_bytes,
        catch_up_bytes_per_second: buffer_bytes / 4,
        page_cache_bytes: pick(rng, &[8 << 10, 1 << 20]),
        burst_calls: pick(rng, &[1, 48]),
        disk_reserve_bytes: 256 << 10,
        checkpoint_bytes: pick(rng, &[8 << 10, 64 << 10]),
        checkpoint_every: ms(pick(rng, &[1000, 4000, 60_000])),
        held_log_bytes: pick(rng, &[16 << 10, 1 << 20]),
        chunk_bytes: pick(rng, &[2 << 10, 64 << 10]),
        upgrade_bytes: pick(rng, &[2 << 10, 8 << 10, 1 << 20]),
        parcel_bytes: pick(rng, &[4 << 10, 64 << 10]),
        ..config
    };
    // An edge with short bursts also has few cores, so that its slow requests wait in line.
    Config { cores: config.burst_calls, ..config }
}
