//! The lake's side of `tests/analysts/bench.py`.
//!
//! - `queries fill FOLDER CHANGES DATABASES` makes a lake, and the same changes as plain Parquet.
//! - `queries serve FOLDER CORES…` reads that lake with one process for each list of cores, such as
//!   `0-3`. It prints a line of JSON when they are ready, and they end with its input.

mod fill;
#[allow(dead_code)]
#[path = "../../tests/sql/lab.rs"]
mod lab;
mod plain;
mod serve;
mod traffic;

use std::path::Path;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[tokio::main]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["fill", folder, changes, databases] => {
            let traffic =
                traffic::Traffic::new(changes.parse().unwrap(), databases.parse().unwrap());
            fill::lake(Path::new(folder), &traffic).await;
            plain::write(Path::new(folder), &traffic);
        }
        ["serve", folder, cores @ ..] => serve::cluster(Path::new(folder), cores),
        ["node", folder, id] => serve::node(Path::new(folder), id.parse().unwrap()).await,
        _ => panic!("see the top of this file"),
    }
}
