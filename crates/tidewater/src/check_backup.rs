//! `tidewater check-backup`: whether a copy of the bucket has every object that its `head` leads to.

use anyhow::{Context, Result, ensure};
use std::path::PathBuf;

const MOST_NAMED: usize = 20;

#[derive(clap::Args)]
pub struct CheckBackupCommand {
    /// A cluster's TOML file, whose [store] is the copy
    #[arg(long)]
    config: PathBuf,
    /// The copy's bucket, if only that differs from [store]
    #[arg(long)]
    bucket: Option<String>,
}

pub fn run(CheckBackupCommand { config, bucket }: CheckBackupCommand) -> Result<()> {
    let mut config = tidewater_net::read_config(&config)?;
    config.store.bucket = bucket.unwrap_or(config.store.bucket);
    let check =
        async { anyhow::Ok(tidewater_lake::check_copy(tidewater_store::open(&config)?).await?) };
    let checked = tokio::runtime::Runtime::new()?.block_on(check);
    let bucket = &config.store.bucket;
    let (newest, missing) = checked.with_context(|| format!("can't check the bucket {bucket}"))?;
    let named: Vec<_> = missing.iter().take(MOST_NAMED).map(|path| path.as_ref()).collect();
    ensure!(
        missing.is_empty(),
        "the bucket {bucket} is not whole. Objects that it lacks: {}, such as\n{}",
        missing.len(),
        named.join("\n")
    );
    println!(
        "The bucket {bucket} is whole, up to snapshot {} of {}.",
        newest.snapshot, newest.time
    );
    Ok(())
}
