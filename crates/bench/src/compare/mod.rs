//! `tidewater bench --variant`: compares builds, settings and kinds of client within one run.
//!
//! One build's cost drifts by a fifth between runs. So the variants' clusters stay up side by side,
//! on the same cores and with the same rows, and get the traffic in short turns. No release is shipped.

mod figures;
mod turns;
mod variant;

use crate::app::surroundings::keep_files_cold;
use crate::cores::Cores;
use crate::fleet::Fleet;
use crate::tidewater::Tidewater;
use crate::traffic::{Stop, Tally, Traffic};
use crate::{Options, measure};
use anyhow::{Result, ensure};
use clap::value_parser;
use figures::Figures;
use serde_json::json;
use std::process::ExitCode;
use std::time::Duration;
use turns::{Entrant, Turn};
use variant::{Servers, Variant};

/// Each variant gets this much traffic that isn't measured, in which the app servers find the leaders.
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Choice {
    /// Compare this with the other variants, in short turns of the app's traffic. It is `this`, or a
    /// list such as FILE,stock,edge.threads=2,NAME=VALUE: a build, a kind of client, settings, environment
    #[arg(long = "variant", value_name = "WORD,WORD", requires = "rate")]
    #[arg(conflicts_with_all = ["url", "against", "scenario", "evacuate", "release_every"])]
    pub variants: Vec<Variant>,
    /// The length of a variant's turn. It gets --seconds of traffic in all
    #[arg(long, value_name = "MS", default_value_t = 500, value_parser = value_parser!(u64).range(50..=60_000))]
    turn: u64,
}

/// A loaded cluster, and what its databases must hold.
type Loaded = (Tidewater, &'static Fleet);

pub fn run(options: &Options, seed: u64) -> Result<ExitCode> {
    let Choice { variants, turn } = &options.compare;
    let (turn, rounds) = (Duration::from_millis(*turn), (options.seconds * 1000 / turn) as usize);
    ensure!(options.traffic() == Traffic::App, "--variant goes with --traffic app");
    ensure!(rounds > 1, "--seconds must hold at least two turns");
    let mut kinds = Vec::new();
    for variant in variants {
        if !kinds.contains(&&variant.servers) {
            kinds.push(&variant.servers);
        }
    }
    let cores = options.set_cores_aside()?;
    let clusters = side_by_side(&kinds, |servers| start(options, &cores, servers, seed))?;
    let place = |it: &Variant| kinds.iter().position(|kind| **kind == it.servers).expect("listed");
    let entrant = |variant: &Variant| {
        let (cluster, fleet) = &clusters[place(variant)];
        Entrant { cluster, fleet, clients: variant.clients.unwrap_or(options.clients()) }
    };
    let entrants: Vec<_> = variants.iter().map(entrant).collect();

    let (mut wrong, mut results) = (0, Vec::new());
    for &rate in &options.rate {
        let turns = measure(options, &clusters, &entrants, rate, (rounds, turn))?;
        let mut total = Tally::default();
        turns.iter().for_each(|turn| total.add(&turn.tally));
        total.print_failures();
        wrong += total.wrong;
        let measured = &turns[turns.len() - rounds * entrants.len()..];
        println!("At {rate} writes a second, in {rounds} turns of {turn:?} each:");
        for (number, variant) in variants.iter().enumerate() {
            let is_apart = |other: usize| place(&variants[other]) != place(variant);
            results.push(Figures::of(&variant.name, number, (measured, turn), is_apart));
            print!("  {}", results[results.len() - 1]);
        }
    }
    wrong += side_by_side(&clusters, |it| audit(options, it))?.iter().sum::<u64>();
    println!("{wrong} wrong");
    if options.json {
        println!("{}", json!({"seed": seed, "wrong": wrong, "variants": results}));
    }
    Ok(if wrong == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn side_by_side<T: Sync, U: Send>(
    all: &[T],
    work: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = all.iter().map(|each| scope.spawn(|| work(each))).collect();
        threads.into_iter().map(|it| it.join().expect("a cluster's thread")).collect()
    })
}

fn start(options: &Options, cores: &Cores, servers: &Servers, seed: u64) -> Result<Loaded> {
    let mut setup = options.secure_setup(cores);
    setup.program = servers.program.clone().or(setup.program);
    setup.environment.clone_from(&servers.environment);
    setup.edge.extend(servers.edge.clone());
    let (cluster, fleet) = (Tidewater::start(options, setup, seed)?, options.fleet(seed));
    options.load(&cluster, fleet, seed)?;
    measure::settle(&cluster)?;
    cluster.set_store_slow(true);
    Ok((cluster, fleet))
}

/// The turns of the warm-up come first.
fn measure(
    options: &Options,
    clusters: &[Loaded],
    entrants: &[Entrant],
    rate: u32,
    (rounds, turn): (usize, Duration),
) -> Result<Vec<Turn>> {
    let (stop, warming) = (&Stop::default(), WARM_UP.div_duration_f64(turn).ceil() as usize);
    let load = options.load_at(rate.into());
    std::thread::scope(|scope| {
        for (cluster, _) in clusters {
            scope.spawn(move || keep_files_cold(cluster, load, stop));
        }
        let turns = turns::play(entrants, load, warming + rounds, turn);
        stop.now();
        turns
    })
}

fn audit(options: &Options, (cluster, fleet): &Loaded) -> Result<u64> {
    cluster.set_store_slow(false);
    let wrong = cluster.audit_homes(fleet, options.threads())?;
    Ok(wrong + if options.no_lake_audit { 0 } else { cluster.audit_lake(fleet)? })
}
