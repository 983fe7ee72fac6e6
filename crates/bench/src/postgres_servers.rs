//! A tuned PostgreSQL primary, two synchronous standbys and a logical decoding consumer.

use crate::cores::Cores;
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_net::loopback::Ports;
use tidewater_net::tls;
use tokio_rustls::TlsConnector;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;
pub const USER: &str = "bench";
pub const SLOT: &str = "lake";

const STANDBYS: [&str; 2] = ["standby1", "standby2"];

/// By default the data fits in shared buffers, and checkpoints are rare. Durability stays on. New segments of
/// the log aren't filled with zeros, which would stop commits for 100 ms at a time.
const SETTINGS: &str = "
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
max_locks_per_transaction = 256
shared_buffers = 6GB
effective_cache_size = 18GB
maintenance_work_mem = 1GB
wal_level = logical
wal_buffers = 64MB
wal_init_zero = off
wal_compression = lz4
max_wal_size = 8GB
min_wal_size = 2GB
wal_keep_size = 1GB
checkpoint_timeout = 30min
random_page_cost = 1.1
jit = off
plan_cache_mode = force_generic_plan
update_process_title = off
";

#[derive(Default)]
pub struct Setup {
    pub cores: Cores,
    pub has_tls: bool,
    /// An edge's page cache. Each standby gets as much, and the primary, which serves every read,
    /// as much as three edges.
    pub page_cache_bytes: Option<u64>,
}

pub struct Servers {
    pub port: u16,
    pub tls: Option<TlsConnector>,
    setup: Setup,
    ports: Ports,
    /// Each with its role.
    processes: Vec<(&'static str, Child)>,
    folder: tempfile::TempDir,
}

impl Servers {
    pub fn start_primary(setup: Setup) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("tidewater-postgres-").tempdir()?;
        hand_over(folder.path())?;
        let mut ports = Ports::for_folder(folder.path());
        let mut servers =
            Self { port: ports.take()?, tls: None, setup, ports, processes: Vec::new(), folder };
        let init = ["-D", "primary", "-U", USER, "-A", "trust", "--locale=C", "-E", "UTF8"];
        run(servers.command("initdb").args(init))?;
        let settings = servers.path("primary/postgresql.conf");
        let tls = if servers.setup.has_tls { servers.certify()? } else { String::new() };
        std::fs::write(&settings, std::fs::read_to_string(&settings)? + SETTINGS + &tls)?;
        servers.start("primary", "primary", servers.port)?;
        Ok(servers)
    }

    /// Makes a certificate of the kind that an edge has, and gives the settings that use it.
    fn certify(&mut self) -> Result<String> {
        let (keys, role) = (self.path("keys"), ("postgres".into(), Role::Edge, "here"));
        let node = self.ports.node(self.folder.path(), NodeId(1), role)?;
        tls::issue_missing(&ClusterConfig::of_nodes(vec![node], keys.clone(), None))?;
        self.tls = Some(tls::trusting(&keys.join(tls::AUTHORITY_FILE))?.into());
        let (certificate, key) = (keys.join("node-1.pem"), keys.join("node-1.key"));
        hand_over(&key)?;
        Ok(format!(
            "ssl = on\nssl_cert_file = '{}'\nssl_key_file = '{}'\n",
            certificate.display(),
            key.display()
        ))
    }

    /// The role and id of each process whose work counts.
    pub fn counted(&self) -> impl Iterator<Item = (&'static str, u32)> {
        self.processes
            .iter()
            .map(|(role, child)| (*role, child.id()))
            .filter(|it| it.0 != "consumer")
    }

    pub fn folders(&self) -> Vec<PathBuf> {
        STANDBYS.iter().chain(&["primary"]).map(|name| self.path(name)).collect()
    }

    pub fn version(&self) -> Result<String> {
        run(self.command("postgres").arg("--version"))
    }

    pub fn start_standbys_and_consumer(&mut self) -> Result<()> {
        for name in STANDBYS {
            run(self.connecting("pg_basebackup").args(["-D", name, "-R", "-c", "fast"]))?;
            let port = self.ports.take()?;
            self.start("standby", name, port)?;
        }
        let slot = ["-d", "postgres", "-S", SLOT];
        run(self.connecting("pg_recvlogical").args(slot).args([
            "--create-slot",
            "-P",
            "pgoutput",
        ]))?;
        let mut consumer = self.connecting("pg_recvlogical");
        consumer.args(slot).args(["--start", "-f", "-", "-s", "1", "-F", "1"]);
        consumer.args(["-o", "proto_version=1", "-o", "publication_names=lake"]);
        // It stands in for a pipeline that would do far more, so its own time isn't counted.
        self.processes.push(("consumer", consumer.stdout(Stdio::null()).spawn()?));
        Ok(())
    }

    fn start(&mut self, role: &'static str, name: &str, port: u16) -> Result<()> {
        let log = self.path(&format!("{name}.log"));
        let mut server = self.command("postgres");
        server.args(["-D", name, "-p", &port.to_string(), "-c", &format!("cluster_name={name}")]);
        if let Some(bytes) = self.setup.page_cache_bytes {
            let kib = bytes / 1024 * if role == "primary" { 3 } else { 1 };
            server.args(
                ["shared_buffers", "effective_cache_size"].map(|it| format!("--{it}={kib}kB")),
            );
        }
        self.processes.push((role, server.stderr(std::fs::File::create(&log)?).spawn()?));
        let mut probe = self.command("pg_isready");
        probe.args(["-h", "127.0.0.1", "-U", USER, "-d", "postgres", "-p", &port.to_string()]);
        let is_up = (0..600).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            run(&mut probe).is_ok()
        });
        ensure!(is_up, "PostgreSQL didn't start: {}", std::fs::read_to_string(log)?);
        Ok(())
    }

    fn connecting(&self, program: &str) -> Command {
        let mut command = self.command(program);
        command.args(["-h", "127.0.0.1", "-U", USER, "-p", &self.port.to_string()]);
        command
    }

    fn command(&self, program: &str) -> Command {
        let mut command = self.setup.cores.command(program);
        if rustix::process::geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command.current_dir(self.folder.path()).stdin(Stdio::null());
        command
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }
}

fn hand_over(path: &std::path::Path) -> Result<()> {
    if rustix::process::geteuid().is_root() {
        std::os::unix::fs::chown(path, Some(NOBODY), Some(NOBODY))?;
    }
    Ok(())
}

fn run(command: &mut Command) -> Result<String> {
    let advice = "PostgreSQL's bin folder must be on PATH, and readable by all";
    let output = command.output().with_context(|| format!("can't run {command:?}: {advice}"))?;
    ensure!(
        output.status.success(),
        "{command:?}: {}{advice}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}

impl Drop for Servers {
    fn drop(&mut self) {
        for (role, child) in self.processes.iter_mut().rev() {
            let signal = if *role == "consumer" { Signal::KILL } else { Signal::QUIT };
            let _ = kill_process(Pid::from_child(child), signal);
            let _ = child.wait();
        }
    }
}
