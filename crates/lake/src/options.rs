//! What a lake node is told: its configuration, its clock, and the sizes at which compaction acts.

use crate::FindGap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::Timestamp;
use tidewater_model::config::LakeConfig;
use tidewater_model::settings::oldest_retained;
use tidewater_net::Net;

#[derive(Clone)]
pub struct Options {
    pub config: LakeConfig,
    /// The node whose retention and grace are followed as they change, in place of `config`'s.
    pub follows: Option<Net>,
    /// Without it, a group of 0.2.0 or earlier is taken to be in step with the store.
    pub find_gap: Option<FindGap>,
    /// Where the node keeps the highest snapshot id that it knows, across restarts, and its cache on disk.
    pub folder: Option<PathBuf>,
    pub clock: Arc<dyn Fn() -> Timestamp + Send + Sync>,
    /// How long a read waits for history to be complete.
    pub patience: Duration,
    /// Whether compaction, retention and the sweep run by themselves, or only in
    /// [`Lake::maintain`](crate::Lake::maintain).
    pub automatic: bool,
    /// Fewer changes than this aren't worth a base.
    pub base_rows: u64,
    /// A table with fewer new rows than this waits a while for a file of its own.
    pub quiet_rows: u64,
    /// Each shredding writes a layer of such tables again if its rows take no more memory than this.
    pub small_layer_bytes: u64,
    /// No run but a small one spans more, so that a read of some days' changes skips the rest.
    pub longest_run: Duration,
    /// Shredding holds this many rows in memory at most, and streams the tables that have more.
    pub held_rows: u64,
    /// A run goes on in another file at this size.
    pub file_bytes: u64,
    /// The most rows in a row group.
    pub group_rows: usize,
    /// A job over more rows than this runs beside its shard's other work, in steps of this many.
    pub long_job_rows: u64,
    /// A lane whose older runs and bases have this many files lists them in an archive.
    pub archive_runs: usize,
    /// How long a replaced file stays if Iceberg readers, who can't plan again, may have it.
    pub public_grace: Duration,
}

impl Options {
    /// As a node's configuration has them, now and after it is reloaded, and by the cluster's time.
    pub fn following(net: &Net) -> Self {
        let timed = net.clone();
        let clock = Arc::new(move || timed.now());
        let folder = Some(net.my_config().dir.clone());
        Self { follows: Some(net.clone()), folder, clock, ..Self::new(net.config().lake.clone()) }
    }

    pub fn new(config: LakeConfig) -> Self {
        Self {
            config,
            follows: None,
            folder: None,
            find_gap: None,
            // Own clock: a lake that follows no cluster has no other.
            clock: Arc::new(Timestamp::now),
            patience: Duration::from_secs(10),
            automatic: true,
            base_rows: 100_000,
            quiet_rows: 4096,
            small_layer_bytes: 128 << 10,
            longest_run: Duration::from_secs(7 * 24 * 60 * 60),
            held_rows: 1_000_000,
            file_bytes: 64 << 20,
            group_rows: 32_768,
            long_job_rows: 10_000_000,
            archive_runs: 8,
            public_grace: Duration::from_secs(15 * 60),
        }
    }

    pub(crate) fn now(&self) -> Timestamp {
        (self.clock)()
    }

    /// The time by which history expires. The cluster's time may be one region's word, and what expires
    /// can't be brought back, so this node's own clock must have come as far.
    pub(crate) fn certainly_past(&self) -> Timestamp {
        // Own clock: it is the second guard before history expires.
        self.follows.as_ref().map_or_else(|| self.now(), |_| self.now().min(Timestamp::now()))
    }

    /// The retention, as long as it is now.
    pub(crate) fn retention(&self) -> Duration {
        let now = self.now();
        now.since(self.oldest_retained(now))
    }

    /// The configuration, with the retention and the grace that are in force.
    pub(crate) fn in_force(&self) -> LakeConfig {
        self.follows.as_ref().map_or_else(|| self.config.clone(), |net| net.config().lake.clone())
    }

    /// False while some node may have a longer retention than this one knows of.
    pub(crate) fn may_expire(&self) -> bool {
        self.follows.as_ref().is_none_or(Net::has_heard_all_settings)
    }

    pub(crate) fn oldest_retained(&self, now: Timestamp) -> Timestamp {
        oldest_retained(self.in_force().retention, now).max(Timestamp(0))
    }
}
