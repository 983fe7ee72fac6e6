//! `tidewater-faults`: makes a fault run, or checks the record of one again.

use clap::Parser;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(Parser)]
enum Command {
    Run(Box<tidewater_faults::RunOptions>),
    /// Check the record of an earlier run
    Check {
        record: PathBuf,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    let report = match Command::parse() {
        Command::Run(run) => tidewater_faults::run(&run)?,
        Command::Check { record } => tidewater_faults::check(&record)?,
    };
    println!("{report}");
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
