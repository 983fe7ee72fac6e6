//! `tidewater node`: one process, made of the parts that its role needs.

use crate::stop::Running;
use anyhow::{Context, Result};
use std::fs::File;
use std::path::PathBuf;
use tidewater_auth::{Authority, Revocation};
use tidewater_catalog::Router;
use tidewater_edge::Edge;
use tidewater_gateway::Revocations;
use tidewater_lake::{Lake, Options};
use tidewater_model::config::{ClusterConfig, NodeConfig, Role};
use tidewater_net::{FileKind, Net};
use tokio::runtime::{Builder, Runtime};

/// Ingest and compaction on one lake node. Queries have threads of their own.
const LAKE_THREADS: usize = 8;

#[derive(clap::Args)]
pub struct NodeCommand {
    /// The cluster's TOML file, as written by `tidewater init`
    #[arg(long)]
    config: PathBuf,
    /// Which of the file's nodes this is
    #[arg(long)]
    name: String,
    #[arg(long, hide = true)]
    end_with_parent: bool,
}

pub fn run(command: NodeCommand) -> Result<()> {
    tidewater_engine::bound_statement_memory();
    crate::kernel::check()?;
    let config = tidewater_net::read_config(&command.config)?;
    let me = config.node_named(&command.name).cloned().with_context(|| {
        let names: Vec<_> = config.nodes.iter().map(|node| &*node.name).collect();
        let (file, names) = (command.config.display(), names.join(", "));
        format!("{file} has no node named {:?}: its nodes are {names}", command.name)
    })?;
    // Other users of the machine have no business with the databases.
    let made = tidewater_net::make_folder(&me.dir, FileKind::Secret);
    made.with_context(|| format!("can't make {}", me.dir.display()))?;
    let folder = File::open(&me.dir)?;
    folder.try_lock().with_context(|| format!("another node is using {}", me.dir.display()))?;
    let log = crate::logging::Log::start(config.dev.is_some());
    crate::memory::start_budget(&config, me.role)?;

    let runtime = runtime(&config, &me)?;
    let outcome = runtime.block_on(async {
        let stop = tidewater_dev::stop_signal()?;
        let mut running = None;
        let serving = async {
            let net = Net::start(config, me.id, Some(command.config)).await?;
            running = start(net.clone()).await?;
            tracing::info!(node = me.name, "serving");
            tokio::spawn(log.count_dropped_lines());
            Ok(net.until_misfit().await?)
        };
        let orphaned = async {
            match command.end_with_parent {
                true => tidewater_dev::parent_ended().await,
                false => std::future::pending().await,
            }
        };
        let mut orphaned = std::pin::pin!(orphaned);
        tokio::select! {
            failed = serving => return failed,
            () = &mut orphaned => return Ok(()),
            () = stop => {}
        }
        if let Some(running) = running {
            tokio::select! {
                () = running.stop() => {}
                () = orphaned => {}
                () = tidewater_dev::stop_signal()? => {}
            }
        }
        Ok(())
    });
    // Other threads may still be writing, so the folder stays locked until the process is gone.
    std::mem::forget((runtime, folder));
    outcome
}

async fn start(net: Net) -> Result<Option<Running>> {
    net.convert_old_folder().await?;
    if net.my_config().role == Role::Store {
        tidewater_store::serve(&net)?;
        return Ok(None);
    }
    tidewater_gateway::install_metrics();
    // That greets the edges, so a node with an empty or an old folder hears the cluster's version.
    net.start_keeping_time().await;
    net.check_version()?;
    let crashes = tidewater_engine::remember_crashes(&net.my_config().dir)?;
    let (authority, timed) = (Authority::open(&net.config())?, net.clone());
    authority.tell_time_with(move || timed.likely_now());
    let timed = net.clone();
    authority.tell_catalogs_time_with(move || timed.now_at_the_catalog());
    let is_edge = net.my_config().role == Role::Edge;
    let edge = is_edge.then(|| tidewater_edge::start(net.clone())).transpose()?;
    let local = edge.as_ref().map(|edge| edge.local.clone()).unwrap_or_default();
    let router = Router::new(net.clone(), local);
    let revocations = Revocations::start(net.clone(), authority.clone()).await?;
    if let Some(edge) = edge.clone().filter(|_| authority.needs_tokens()) {
        tokio::spawn(crate::earlier::take_from_homes(edge, revocations.clone()));
    }
    let pairs = edge.as_ref().map_or(1, |edge| edge.pairs_of_groups(&net));
    let control = tidewater_control::Control::start(router.clone(), pairs);
    let spreading = revocations.clone();
    control.spread_erasures_with(move |db| {
        let revocations = spreading.clone();
        async move { revocations.spread(Revocation::Erased(db)).await }
    });
    if let Some(edge) = edge.clone() {
        let lossy = edge.clone();
        control.watch_for_lost_packets(move || lossy.note_lost_packets());
        crate::leases::start_on_edge(net.clone(), edge, control.clone(), revocations.clone());
    }
    let queries = tidewater_analytics::PostgresQueries::default();
    control.report_crashes(crashes);
    let timed = net.clone();
    let mut routes = control.routes().merge(tidewater_console::routes(move || timed.likely_now()));
    let mut checked_lake = None;
    if net.my_config().role == Role::Lake {
        let store = tidewater_store::connect(&net).await?;
        tidewater_lake::check_head_version(&net, &*store).await?;
        let find_gap = Some(tidewater_history::gap_finder(control.clone()));
        let options = Options { find_gap, ..Options::following(&net) };
        let lake = tidewater_lake::start_with(net.clone(), store, options);
        let revoked = crate::revoked_in_store::take_in(&lake, &revocations).await?;
        lake.check_settings().await?;
        tokio::spawn(crate::revoked_in_store::keep_up(lake.clone(), revocations.clone(), revoked));
        if authority.needs_tokens() {
            tokio::spawn(crate::earlier::take_from_catalog(control.clone(), revocations.clone()));
        }
        crate::leases::start_on_lake(
            net.clone(),
            lake.clone(),
            control.clone(),
            revocations.clone(),
        );
        let checked = lake.clone();
        control.check_lake_with(move || {
            let lake = checked.clone();
            async move { lake.status().await }
        });
        let (read, raised) = (lake.clone(), lake.clone());
        control.finalize_lake_with(
            move || read.head_version(),
            move |version| {
                let lake = raised.clone();
                async move { lake.finalize(version).await }
            },
        );
        let naming = control.clone();
        lake.name_regions_with(move |group| naming.region_of(group));
        checked_lake = Some(lake.clone());
        let yielding = lake.clone();
        control.stand_aside_with(move |stands_aside| yielding.stand_aside(stands_aside));
        routes = routes.merge(lake.routes());
        routes =
            routes.merge(tidewater_history::start(&net, lake.clone(), control.clone())?.routes());
        let queries = queries.clone();
        routes = routes.merge(tidewater_analytics::start(
            net.clone(),
            lake,
            authority.clone(),
            queries,
        )?);
    }
    let (had_homes, checked) = (edge.as_ref().is_some_and(|edge| edge.had_homes), edge.clone());
    control.become_ready(had_homes, move || {
        checked_lake.as_ref().map_or(Ok(()), Lake::check_fitness)?;
        checked.as_ref().map_or(Ok(()), Edge::check_fitness)
    });
    let loop_parts = edge.as_ref().map(Edge::front_parts).unwrap_or_default();
    let (seats, fronts) =
        tidewater_gateway::serve(net.clone(), router, revocations, routes, loop_parts).await?;
    if let Some(edge) = &edge {
        edge.open_fronts(fronts);
    }
    Ok(Some(Running { net, control, seats, queries, edge }))
}

fn runtime(config: &ClusterConfig, me: &NodeConfig) -> Result<Runtime> {
    let cores = std::thread::available_parallelism()?.get();
    let workers = match me.role {
        // Loops have threads of their own, and one of those is always at work.
        Role::Edge => config.edge.threads.map_or(cores, usize::from).max(2) - 1,
        Role::Lake => cores.clamp(2, LAKE_THREADS),
        Role::Store => 2,
    };
    Ok(Builder::new_multi_thread().worker_threads(workers).enable_all().build()?)
}
