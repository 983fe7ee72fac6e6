//! The sizes and times that an edge works to. A simulation shrinks them to reach rare paths.

use crate::OverloadLimits;
use std::time::Duration;
use tidewater_model::jurisdictions::Jurisdictions;
use tidewater_model::{NodeId, limits};

#[derive(Clone, Debug)]
pub struct Config {
    /// Its seed also seeds the edge's own randomness.
    pub raft: tidewater_replication::Config,
    pub region: String,
    /// How many loops the node's groups are dealt to.
    pub loops: usize,
    /// How many cores the node has at first, which bounds the slow requests that it runs at once.
    pub cores: usize,
    /// The lake nodes to ask who ingests what.
    pub lakes: Vec<NodeId>,
    pub jurisdictions: Jurisdictions,
    /// The cap on records that the lake has not confirmed.
    pub buffer_bytes: u64,
    pub page_cache_bytes: u64,
    pub idempotency_key_life: Duration,
    /// How many calls begin in one burst. Raft's messages and the sockets are served between bursts, and
    /// a write needs about ten, so this sets how long a light database waits on a full edge.
    pub burst_calls: usize,
    pub overload: OverloadLimits,
    /// Writes are refused while less than this is free, so that a checkpoint still fits.
    pub disk_reserve_bytes: u64,
    /// A checkpoint starts once this much has been applied since the last one.
    pub checkpoint_bytes: u64,
    /// Past this, only small writes go on until a checkpoint has ended.
    pub most_unwritten_bytes: u64,
    /// The memory for large writes in the log, which this node promises to its groups' leaders.
    pub large_write_bytes: u64,
    /// A checkpoint also starts once anything has waited this long. It spreads its writes over a part of that.
    pub checkpoint_every: Duration,
    /// The most log that is kept on the disk for members that are catching up. Past it, they need another copy.
    pub held_log_bytes: u64,
    /// Anything larger is logged in chunks of this size, between other traffic.
    pub chunk_bytes: usize,
    /// An upgrade that changes more than this goes through scratch files, and rewrites its database.
    pub upgrade_bytes: usize,
    /// After this long with no write, the sweep may spare a database.
    pub dormant_after: Duration,
    /// The size of one message of a move or a copy, of one shipment, and of one spool file.
    pub parcel_bytes: usize,
    /// What the node's moves may always send. Its groups share that, and send more if it makes no queue.
    pub move_bytes_per_second: u64,
    pub ship_every: Duration,
    /// What a group may have waiting for a lake that works, beyond what that has lately shown it can take.
    pub backlog_floor_bytes: u64,
    /// The node's buffer drains at least this fast, counting the groups that its peers ship.
    pub catch_up_bytes_per_second: u64,
    /// How often an idle group logs that nothing more will be committed up to now.
    pub close_time_every: Duration,
    /// How long a group whose members have restarted waits for the mark that it left.
    pub catalog_wait: Duration,
    /// The length of its lease. With `None` it needs none, as in a test that has nobody to grant one.
    pub lease: Option<Duration>,
}

impl Config {
    pub fn new(me: NodeId, region: impl Into<String>, seed: u64) -> Self {
        Self {
            raft: tidewater_replication::Config::new(me, seed),
            region: region.into(),
            loops: 1,
            cores: 32,
            lakes: Vec::new(),
            jurisdictions: Jurisdictions::default(),
            buffer_bytes: 1 << 30,
            page_cache_bytes: 1 << 30,
            idempotency_key_life: limits::IDEMPOTENCY_KEY_LIFE,
            burst_calls: 48,
            overload: OverloadLimits::default(),
            disk_reserve_bytes: 512 << 20,
            checkpoint_bytes: 256 << 20,
            most_unwritten_bytes: 448 << 20,
            large_write_bytes: 768 << 20,
            checkpoint_every: Duration::from_secs(120),
            held_log_bytes: 16 << 30,
            chunk_bytes: 256 << 10,
            upgrade_bytes: limits::TRANSACTION_BYTES,
            dormant_after: Duration::from_hours(1),
            parcel_bytes: 1 << 20,
            move_bytes_per_second: 64 << 20,
            ship_every: Duration::from_millis(200),
            backlog_floor_bytes: 4 << 20,
            catch_up_bytes_per_second: 8 << 20,
            close_time_every: Duration::from_secs(1),
            catalog_wait: Duration::ZERO,
            lease: None,
        }
    }

    /// The size at which a pack takes no more.
    pub(crate) fn pack_bytes(&self) -> u64 {
        (self.checkpoint_bytes / 8).min(32 << 20)
    }

    /// Gives the log its ballast, and shrinks the reserve and the log to suit a small disk.
    #[must_use]
    pub fn for_disk(mut self, capacity_bytes: u64) -> Self {
        let share = capacity_bytes / 8;
        self.disk_reserve_bytes = self.disk_reserve_bytes.min(share);
        self.checkpoint_bytes = self.checkpoint_bytes.min(share / 2);
        self.raft.retain_bytes = self.raft.retain_bytes.min(share / 2);
        self.raft.segment_bytes = self.raft.segment_bytes.min(share / 8);
        self.raft.ballast_bytes = self.raft.segment_bytes;
        self
    }
}
