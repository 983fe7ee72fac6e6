//! A tuned PostgreSQL primary, two synchronous standbys and a logical decoding consumer.

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tidewater_net::loopback::Ports;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;
pub const USER: &str = "bench";
pub const SLOT: &str = "lake";

/// The data fits in shared buffers, and checkpoints are rare. Durability stays on. New segments of
/// the log aren't filled with zeros, which would stop commits for 100 ms at a time.
const SETTINGS: &str = "
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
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

pub struct Servers {
    pub port: u16,
    ports: Ports,
    /// Each with its role.
    pub processes: Vec<(&'static str, Child)>,
    folder: tempfile::TempDir,
}

impl Servers {
    pub fn start_primary() -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("tidewater-postgres-").tempdir()?;
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::chown(folder.path(), Some(NOBODY), Some(NOBODY))?;
        }
        let mut ports = Ports::for_folder(folder.path());
        let mut servers = Self { port: ports.take()?, ports, processes: Vec::new(), folder };
        let init = ["-D", "primary", "-U", USER, "-A", "trust", "--locale=C", "-E", "UTF8"];
        run(servers.command("initdb").args(init))?;
        let settings = servers.path("primary/postgresql.conf");
        std::fs::write(&settings, std::fs::read_to_string(&settings)? + SETTINGS)?;
        servers.start("primary", "primary", servers.port)?;
        Ok(servers)
    }

    pub fn version(&self) -> Result<String> {
        run(self.command("postgres").arg("--version"))
    }

    pub fn start_standbys_and_consumer(&mut self) -> Result<()> {
        for name in ["standby1", "standby2"] {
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
        let mut command = Command::new(program);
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

fn run(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| {
        format!("can't run {program}: put PostgreSQL's bin folder on PATH, readable by all")
    })?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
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
