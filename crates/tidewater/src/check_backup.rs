//! `tidewater check-backup`: whether a copy of the bucket has, undamaged, all that its `head` leads to.

use anyhow::{Context, Result, ensure};
use std::fmt::Display;
use std::path::PathBuf;
use tidewater_lake::{CheckedCopy, Depth, check_copy};

#[derive(clap::Args)]
pub struct CheckBackupCommand {
    /// A cluster's TOML file, whose [store] is the copy
    #[arg(long)]
    config: PathBuf,
    /// The copy's bucket, if only that differs from [store]
    #[arg(long)]
    bucket: Option<String>,
    /// Check only the size of each Parquet file, and don't download it
    #[arg(long)]
    sizes_only: bool,
}

pub fn run(CheckBackupCommand { config, bucket, sizes_only }: CheckBackupCommand) -> Result<()> {
    let mut config = tidewater_net::read_config(&config)?;
    config.store.bucket = bucket.unwrap_or(config.store.bucket);
    let depth = if sizes_only { Depth::Sizes } else { Depth::Checksums };
    let check = async { anyhow::Ok(check_copy(tidewater_store::open(&config)?, depth).await?) };
    let checked = tokio::runtime::Runtime::new()?.block_on(check);
    let bucket = &config.store.bucket;
    let CheckedCopy { newest, missing, damaged, unreadable } =
        checked.with_context(|| format!("can't check the bucket {bucket}"))?;
    let flaws = describe("that it lacks", &missing)
        + &describe("that are damaged", &damaged)
        + &describe("that the store fails to give", &Vec::from_iter(unreadable.values()));
    ensure!(flaws.is_empty(), "the bucket {bucket} is not whole. {}", flaws.trim_end());
    let caveat =
        if sizes_only { " Its files have the right sizes, and were not read." } else { "" };
    println!(
        "The bucket {bucket} is whole, up to snapshot {} of {}.{caveat}",
        newest.snapshot, newest.time
    );
    Ok(())
}

fn describe(flaw: &str, objects: &[impl Display]) -> String {
    let named: Vec<_> = objects.iter().map(ToString::to_string).collect();
    match objects.len() {
        0 => String::new(),
        count => format!("Objects {flaw}: {count}\n{}\n", named.join("\n")),
    }
}
