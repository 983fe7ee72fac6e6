//! The commands that talk to a running cluster, through its public HTTP interface alone.
//!
//! Results go to standard output, as a table or with `--json` as JSON. Progress and remarks go to
//! standard error, so that they never mix with results in a pipe.

mod audit;
mod caps;
mod changes;
mod cluster;
mod db;
mod dry_run;
mod erase;
mod fleet;
mod history;
mod hrana;
mod lake;
mod mend;
mod migrations;
mod moment;
mod options;
mod query;
mod region;
mod reindex;
mod remote;
mod rollout;
mod schema;
mod shell;
mod sql;
mod status;
pub mod table;
mod token;
mod top;
mod verify;
mod withdrawn;

pub use options::with_options_last;

use clap::{Args, Subcommand};
use std::process::ExitCode;

#[derive(Subcommand)]
pub enum Command {
    /// Publish an app's schema, and see how far it has got
    Schema(Family<schema::Command>),
    /// Create, inspect, move and delete databases
    Db(Family<db::Command>),
    /// Run SQL on one database, now or as it was. Without SQL, open a shell
    Sql(Single<sql::Command>),
    /// Run SQL across all of an app's databases, at one snapshot. Without SQL, open a shell
    Query(Single<query::Command>),
    /// Print every transaction of an app's databases, as the lake takes it in
    Changes(Single<changes::Changes>),
    /// Evacuate and reopen regions
    Region(Family<region::Command>),
    /// Add, drain and write off nodes
    Cluster(Family<cluster::Command>),
    /// Give the lake more shards, or join its history to the homes' again
    Lake(Family<lake::Command>),
    /// Make and revoke tokens, and rotate the keys that sign them
    Token(Family<token::Command>),
    /// List who read the past, restored, deleted, published or made a token, and when
    Audit(Single<audit::Command>),
    /// Say how the cluster is, what is wrong and what to do. Exits with 1 if anything is
    Status(Single<status::Command>),
    /// List the busiest and slowest databases and statements of the last minute
    Top(Single<top::Command>),
}

/// A command with subcommands, and the cluster that they are for.
#[derive(Args)]
pub struct Family<C: Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    options: options::Options,
}

/// A command, and the cluster that it is for.
#[derive(Args)]
pub struct Single<C: Args> {
    #[command(flatten)]
    command: C,
    #[command(flatten)]
    options: options::Options,
}

/// Blocks, so it must be called outside any async runtime.
pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Schema(it) => schema::run(it.command, &it.options.connect()?)?,
        Command::Db(it) => db::run(it.command, &it.options.connect()?)?,
        Command::Sql(it) => sql::run(it.command, &it.options.connect()?)?,
        Command::Query(it) => query::run(it.command, &it.options.connect()?)?,
        Command::Changes(it) => it.command.run(&it.options.connect()?)?,
        Command::Region(it) => region::run(it.command, &it.options.connect()?)?,
        Command::Cluster(it) => cluster::run(it.command, &it.options.connect()?)?,
        Command::Lake(it) => lake::run(it.command, &it.options.connect()?)?,
        Command::Token(it) => token::run(it.command, &it.options.connect()?)?,
        Command::Audit(it) => audit::run(it.command, &it.options.connect()?)?,
        Command::Top(it) => top::run(it.command, &it.options.connect()?)?,
        Command::Status(it) => return status::run(it.command, &it.options.connect()?),
    }
    Ok(ExitCode::SUCCESS)
}
