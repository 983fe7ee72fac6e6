//! What erasures would rewrite in the full-size lake.

use crate::shape::{DATABASES, Shape};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use tidewater_lake::manifest::{File, Lane};
use tidewater_model::DbId;

#[derive(clap::Args)]
pub struct Erasures {
    #[command(flatten)]
    shape: Shape,
    /// Databases erased a day
    #[arg(long, default_value_t = 1000.0)]
    daily: f64,
}

impl Erasures {
    pub fn run(self) {
        let lanes = self.shape.simulate();
        // The log has only positions, unless a database has a schema of its own.
        let data = lanes.iter().filter(|(lane, _)| *lane != Lane::Log);
        let files = Vec::from_iter(data.flat_map(|(_, lane)| lane.files.files()));
        let shards = f64::from(self.shape.shards);
        let all = lanes.iter().map(|it| it.1.files.totals().bytes).sum::<u64>() as f64 * shards;
        println!("{} erasures a day, of databases with an even share of the rows:", self.daily);
        println!("erase time  in a batch  TB a batch  of the lake  TB a day  MB/s");
        // A batch gathers for half of the time.
        let times = [1.0, 7.0, 30.0].map(|days| (format!("{days} days"), self.daily * days / 2.0));
        for (time, batch) in [("one by one".into(), 1.0)].into_iter().chain(times) {
            let batch = f64::max(batch, 1.0).round();
            let bytes = self.rewritten(&files, batch as usize);
            let daily = bytes * self.daily / batch;
            println!(
                "{time:>10}{batch:>12}{:>12.2}{:>12.1}%{:>10.1}{:>6.0}",
                bytes / 1e12,
                100.0 * bytes / all,
                daily / 1e12,
                daily / 86_400e6,
            );
        }
    }

    /// The bytes of the files that hold any of so many databases. Each shard has the same `files`.
    fn rewritten(&self, files: &[&File], databases: usize) -> f64 {
        let (mut rng, shards) = (StdRng::seed_from_u64(1), self.shape.shards as usize);
        let mut erased = vec![BTreeSet::new(); shards];
        for _ in 0..databases {
            erased[rng.random_range(0..shards)].insert(DbId(rng.random_range(DATABASES)));
        }
        let expected = |erased: &BTreeSet<DbId>, file: &File| {
            let within = erased.range(file.first_db..=file.last_db).count() as f64;
            let sharers = (file.last_db.0 + 1 - file.first_db.0) as f64 / shards as f64;
            // A small file lacks most of the databases between its first and its last.
            file.bytes as f64 * (1.0 - (-within * file.rows as f64 / sharers).exp())
        };
        erased.iter().flat_map(|erased| files.iter().map(|file| expected(erased, file))).sum()
    }
}
