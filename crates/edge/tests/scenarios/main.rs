//! Set pieces for whole edges on simulated disks, each steered into one situation.

mod backlog;
mod buffer;
mod fleet;
mod founding;
mod large_upgrades;
mod large_writes;
mod memory;
mod moves;
mod packs;
mod planted;
mod serving;
mod storage;
