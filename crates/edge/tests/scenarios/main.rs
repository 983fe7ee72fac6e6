//! Set pieces for whole edges on simulated disks, each steered into one situation.

mod backlog;
mod batches;
mod buffer;
mod cold_data;
mod cold_reads;
mod copies;
#[path = "../../../control/src/counting.rs"]
mod counting;
mod earlier;
mod examinations;
mod fleet;
mod forks;
mod founding;
mod handovers;
mod hung_disks;
mod large_upgrades;
mod large_writes;
mod leases;
mod memory;
mod moves;
#[path = "../../../tidewater/tests/cluster/open_bug.rs"]
mod open_bug;
mod overload;
mod packs;
mod planted;
mod previews;
mod reseeds;
mod residency;
mod restarts;
mod serving;
mod sick_disks;
mod stops;
mod storage;
mod sweeps;
mod turns;
