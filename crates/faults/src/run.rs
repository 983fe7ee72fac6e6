//! Puts a run together: on a cluster of its own that it breaks, or on one that someone else does.

use crate::drills::Drill;
use crate::minio::{self, Minio};
use crate::nemesis::{Fault, Nemesis};
use crate::record::{Header, Micros, Note, Recorder, SECOND};
use crate::residency::{Resident, jurisdictions};
use crate::update::Update;
use crate::workload::{Load, SOAK_KEY_LIFE, Tools, Workload};
use crate::{Report, check, erasures, resources};
use anyhow::{Context, Result};
use clap::ValueEnum;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Cluster};
use tidewater_model::config::{ClusterConfig, NodeConfig, Role};

/// Nodes on one machine share a clock, but commit times may run a little ahead of it.
const LOCAL_SKEW: Micros = 1_000;
/// A node whose clock is further from its peers' doesn't lead.
const REMOTE_SKEW: Micros = 500_000;
/// Longer than any fault that leaves an edge without both the lake and the catalog, and short enough
/// for the drill of a write-off to wait for.
const LEASE: &str = "40s";
/// The region that spans, unless options for the cluster are given.
const SPANNING: &str = "eu-west";

/// Loads a cluster while it is broken, and checks every answer against the promises
#[derive(Debug, clap::Parser)]
#[command(group = clap::ArgGroup::new("cluster").required(true))]
pub struct RunOptions {
    /// The `tidewater` program, with which to start a cluster and break it
    #[arg(long, group = "cluster")]
    program: Option<PathBuf>,
    /// Use a running cluster instead, and cause no faults. Others' must end before the run does
    #[arg(long, group = "cluster")]
    url: Option<String>,
    /// An admin token
    #[arg(long, env = "TIDEWATER_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The authority that signed the cluster's certificates
    #[arg(long, env = "TIDEWATER_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Where to write the record
    #[arg(long, default_value = "faults.jsonl", value_name = "FILE")]
    record: PathBuf,
    #[command(flatten)]
    load: Load,
    /// Cause only these faults
    #[arg(long, value_delimiter = ',', conflicts_with = "url")]
    faults: Vec<Fault>,
    /// Afterwards, lose history in these ways and recover. By default all, if no fault or option is given
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["url", "minio"])]
    drills: Vec<Drill>,
    /// Update to this program, roll back, update again and finalize. Only the faults that you name come
    #[arg(long, conflicts_with_all = ["url", "minio"], value_name = "PROGRAM")]
    update_to: Option<PathBuf>,
    /// Require no tokens, and leave out revocations, exports, imports, Postgres and Iceberg
    #[arg(long, conflicts_with = "url")]
    plain: bool,
    /// Erase databases all the while. Their bytes go within seconds, which no Iceberg reader would survive
    #[arg(long, requires = "plain")]
    erase: bool,
    /// Keep the lake in MinIO, which must be on the PATH
    #[arg(long, conflicts_with = "url")]
    minio: bool,
    /// Switch on a planted bug in a debug build
    #[arg(long, conflicts_with = "url", value_name = "BUG")]
    plant: Option<String>,
    /// Options for `tidewater dev`, such as --edges 4
    #[arg(last = true, conflicts_with = "url")]
    dev_options: Vec<String>,
}

pub fn run(run: &RunOptions) -> Result<Report> {
    match &run.program {
        Some(program) => run.on_its_own_cluster(program),
        None => run.on_a_running_cluster(run.url.as_deref().context("give --program or --url")?),
    }
}

fn tools(program: &Path, cluster: &Cluster) -> Result<Tools> {
    let token = cluster.manifest().token.context("the cluster requires tokens")?;
    let config =
        ClusterConfig::parse(&std::fs::read_to_string(cluster.dir().join("cluster.toml"))?)?;
    let address = |lake: &NodeConfig| {
        let mut address = tokio_postgres::Config::new();
        address.host(&lake.host).port(lake.postgres_port?).user("analyst").password(&token);
        Some((lake.name.clone(), address))
    };
    let postgres = config.with_role(Role::Lake).filter_map(address).collect();
    Ok(Tools { program: program.into(), folder: cluster.dir().into(), token, postgres })
}

impl RunOptions {
    fn on_a_running_cluster(&self, url: &str) -> Result<Report> {
        let client = Client::trusting(url.trim_end_matches('/'), self.ca.as_deref())?;
        let client = self.token.iter().fold(client, |client, token| client.with_token(token));
        let workload = self.prepare(&client, REMOTE_SKEW)?;
        eprintln!("recording for {} s", self.load.seconds);
        workload.run(|deadline| std::thread::sleep(deadline - Instant::now()));
        check(&self.record)
    }

    fn on_its_own_cluster(&self, program: &Path) -> Result<Report> {
        let mut minio = self.minio.then(Minio::start).transpose()?;
        let cluster = self.start_cluster(program, minio.as_ref())?;
        eprintln!("the cluster is in {}", cluster.dir().display());
        let store =
            minio.as_ref().map_or_else(|| cluster.dir().join("store"), Minio::bucket_folder);
        let mut workload = self.prepare(&cluster.client(), LOCAL_SKEW)?;
        workload.tools = (!self.plain).then(|| tools(program, &cluster)).transpose()?;
        let faults = if self.faults.is_empty() { Fault::value_variants() } else { &self.faults };
        workload.recorder.note(Note::Jurisdictions(jurisdictions(&cluster)?));
        let resident = Resident::create(&cluster)?;
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while workload.goes_on() {
                    let used = resources::measure(&cluster.nodes(), &store);
                    used.into_iter().for_each(|it| workload.recorder.note(Note::Resources(it)));
                    std::thread::sleep(Duration::from_secs(2));
                }
            });
            if self.erase {
                scope.spawn(|| {
                    let outcome = erasures::under_faults(&cluster, &workload);
                    workload.recorder.note(Note::Erased(outcome.map_err(|it| format!("{it:#}"))));
                });
            }
            if let Some(resident) = &resident {
                scope.spawn(|| {
                    let outcome = resident.under_faults(&workload);
                    workload.recorder.note(Note::Resided(outcome.map_err(|it| format!("{it:#}"))));
                });
            }
            if let Some(new) = &self.update_to {
                let (cluster, workload, faults) = (&cluster, &workload, self.faults.clone());
                return Update { cluster, workload, old: program, new, faults }.run();
            }
            let nemesis = Nemesis::new(&cluster, minio.as_mut(), &workload);
            workload.run(|deadline| nemesis.run(faults, deadline));
        });
        let is_default = self.drills.is_empty()
            && self.faults.is_empty()
            && !self.minio
            && self.update_to.is_none()
            && self.dev_options.is_empty();
        for drill in if is_default { Drill::value_variants() } else { &self.drills } {
            workload
                .recorder
                .note(Note::Fault { kind: format!("{drill:?}"), target: String::new() });
            if let Err(error) = drill.run(&cluster) {
                workload.recorder.note(Note::Trouble(format!("{drill:?}: {error:#}")));
                break;
            }
        }
        // A task or a thread can panic without taking its node down.
        for (log, _) in resources::files_under(&cluster.dir().join("logs")) {
            let text = std::fs::read_to_string(&log)?;
            if let Some(at) = text.find("panicked at") {
                let panic: Vec<_> = text[at..].lines().take(2).collect();
                workload.recorder.note(Note::Trouble(format!("{}: {panic:?}", log.display())));
            }
        }
        let report = check(&self.record)?;
        if !report.violations.is_empty() && self.plant.is_none() {
            eprintln!("the cluster's folder and logs are kept in {}", cluster.keep().display());
        }
        Ok(report)
    }

    fn start_cluster(&self, program: &Path, minio: Option<&Minio>) -> Result<Cluster> {
        let retention = format!("{}s", self.load.retention_seconds);
        let bucket = format!("s3://{}", minio::BUCKET);
        let mut options: Vec<_> = self.dev_options.iter().map(String::as_str).collect();
        for (option, value) in [("--latency", "5-40"), ("--buffer", "16MiB"), ("--lease", LEASE)] {
            if !options.contains(&option) {
                options.extend([option, value]);
            }
        }
        if self.dev_options.is_empty() {
            options.extend(["--spanning", SPANNING]);
        }
        if !self.plain && !options.contains(&"--auth") {
            options.push("--auth");
        }
        // So that replaced files are deleted under the readers, within the run.
        options.extend(["--retention", &retention, "--set", "lake.grace_seconds = 30"]);
        let erase_time = format!("lake.erase_seconds={}", erasures::ERASE_SECONDS);
        options.extend(["--set", &erase_time]);
        let key_life = format!("edge.idempotency_key_seconds={}", SOAK_KEY_LIFE.as_secs());
        if self.load.soak {
            let small = ["edge.page_cache='4 MiB'", "lake.cache='16 MiB'", "audit_entries=1000"];
            options.extend(small.into_iter().chain([&*key_life]).flat_map(|it| ["--set", it]));
        }
        let mut variables = Vec::from_iter(self.plant.as_deref().map(|it| ("TIDEWATER_PLANT", it)));
        if self.faults.is_empty() && !self.load.soak || self.faults.contains(&Fault::InterruptCopy)
        {
            variables.push(("TIDEWATER_HASTY_CHECKPOINTS", "1"));
        }
        // A fault run's load would never move an edge's loops between threads.
        variables.push(("TIDEWATER_LOOP_THREADS", "any"));
        if let Some(minio) = minio {
            options.extend(["--store", &bucket, "--store-endpoint", &minio.url]);
            variables.extend(minio::KEYS);
        }
        let mut cluster = Cluster::prepare(program, &options, &variables)?;
        cluster.start_again()?;
        Ok(cluster)
    }

    fn prepare(&self, client: &Client, skew: Micros) -> Result<Workload> {
        let app = format!("faults-{}-{}", self.load.seed, jiff::Timestamp::now().as_second());
        let databases = (0..self.load.databases).map(|n| format!("{app}-{n}")).collect();
        let retention = self.load.retention_seconds * SECOND;
        let header = Header { app, databases, retention, skew };
        let recorder = Recorder::create(&self.record, &header)?;
        let is_tls = client.url.starts_with("https");
        let tls = is_tls.then(|| {
            let authority = self.ca.as_deref().context("an https URL needs --ca")?;
            anyhow::Ok(tidewater_net::tls::trusting(authority)?)
        });
        Workload::prepare(client, tls.transpose()?, &self.load, header, recorder)
    }
}
