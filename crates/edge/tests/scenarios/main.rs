//! Set pieces for whole edges on simulated disks, each steered into one situation.

mod buffer;
mod fleet;
mod founding;
mod large_upgrades;
mod large_writes;
mod moves;
mod packs;
mod planted;
mod serving;
mod storage;
