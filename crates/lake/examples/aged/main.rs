//! A lake that has taken 18 months of a large app's changes, on one machine.
//!
//! `cargo run --release -p tidewater-lake --example aged -- full` has the real size, real manifests and
//! stamps, and files that are nearly all only names. `-- small` has real files, and few databases.

#[path = "../common/mod.rs"]
mod common;
mod erasures;
mod full;
mod measure;
mod probes;
mod shape;
mod small;
mod young;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
enum Command {
    /// Say what files the policy leaves at full size, and store nothing
    Shape(shape::Shape),
    /// Store that lake, and measure a node on it with the store as slow as S3. It takes 3 GB of TMPDIR
    Full(full::Full),
    /// Take a few databases through all of those months with real files, and count bytes
    Small(small::Small),
    /// Count the puts, files and bytes of the first minutes, with real files
    Young(young::Young),
    /// Say how many bytes erasures would rewrite at full size
    Erasures(erasures::Erasures),
}

fn main() {
    match Command::parse() {
        Command::Shape(shape) => drop(shape.simulate()),
        Command::Full(full) => full.run(),
        Command::Small(small) => small.run(),
        Command::Young(young) => young.run(),
        Command::Erasures(erasures) => erasures.run(),
    }
}
