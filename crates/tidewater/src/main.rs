//! The `tidewater` binary: every role of a node, and every command.

mod check_backup;
mod demo;
mod earlier;
mod huge_pages;
mod init;
mod kernel;
mod leases;
mod logging;
mod memory;
mod node;
mod revoked_in_store;
mod stop;

use clap::{CommandFactory, Parser};
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: memory::Measured = memory::Measured;

/// SQLite databases at the edge, with their whole history in one lake.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Start a cluster, put it through a day's work, and check every answer
    Demo,
    /// Run a whole cluster on this machine
    Dev(tidewater_dev::DevCommand),
    #[command(flatten)]
    Remote(tidewater_cli::Command),
    /// Write the configuration and keys of a cluster of real machines, or add nodes to one
    Init(init::InitCommand),
    /// Run one node of a cluster
    Node(node::NodeCommand),
    /// Check that a copy of the bucket can be restored
    CheckBackup(check_backup::CheckBackupCommand),
    /// Measure writes for each core under realistic traffic, and check every answer
    Bench(tidewater_bench::Options),
    /// Print a shell's completions
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    run(Command::parse_from(tidewater_cli::with_options_last(std::env::args_os()))).unwrap_or_else(
        |error| {
            eprintln!("error: {}", tidewater_cli::table::escape(&format!("{error:#}")));
            ExitCode::FAILURE
        },
    )
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    allow_many_open_files();
    match command {
        Command::Demo => demo::run()?,
        Command::Bench(options) => return tidewater_bench::run(&options),
        Command::Dev(command) => tidewater_dev::run(command)?,
        Command::Remote(command) => return tidewater_cli::run(command),
        Command::Init(command) => init::run(command)?,
        Command::CheckBackup(command) => check_backup::run(command)?,
        Command::Node(command) => tidewater_engine::with_full_depth(|| node::run(command))?,
        Command::Completions { shell } => {
            let mut out = std::io::stdout();
            clap_complete::generate(shell, &mut Command::command(), "tidewater", &mut out);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The usual soft limit of 1,024 is less than a node's limit on connections. The kernel's table of
/// them is also grown now: once there are threads, each doubling stops one for tens of milliseconds.
fn allow_many_open_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let connections = tidewater_model::limits::CONNECTIONS as u64;
    let highest = maximum.unwrap_or(u64::MAX).min(2 * connections) - 1;
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32);
}
