//! Starts `tidewater dev` as a child process, and does to its nodes what machines do.

use crate::{Client, Manifest, Node, commands};
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// A running cluster. Dropping it stops the cluster and deletes its folder, unless the thread is
/// panicking: then the logs stay for a look.
pub struct Cluster {
    command: Command,
    folder: tempfile::TempDir,
    supervisor: Option<Child>,
}

impl Cluster {
    /// Starts `program dev` with `options`, on free ports and in a new temporary folder.
    pub fn start(program: impl AsRef<Path>, options: &[&str]) -> Result<Self> {
        let mut cluster = Self::prepare(program, options, &[])?;
        cluster.start_again()?;
        Ok(cluster)
    }

    /// As [`Cluster::start`], with variables for every node. Nothing runs until
    /// [`Cluster::start_again`], so the folder can be filled first.
    pub fn prepare(
        program: impl AsRef<Path>,
        options: &[&str],
        variables: &[(&str, &str)],
    ) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("tidewater-").tempdir()?;
        let mut command = Command::new(program.as_ref());
        command.args(["dev", "--port", "0", crate::END_WITH_PARENT, "--dir"]).arg(folder.path());
        command.args(options).envs(variables.iter().copied());
        Ok(Self { command, folder, supervisor: None })
    }

    /// Starts every node of a cluster that is stopped, and waits until it is ready.
    pub fn start_again(&mut self) -> Result<()> {
        let log = self.dir().join("dev.log");
        self.command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(File::create(&log)?);
        let supervisor = self.supervisor.insert(self.command.spawn()?);
        let mut line = String::new();
        BufReader::new(supervisor.stdout.take().context("piped")?).read_line(&mut line)?;
        ensure!(line.starts_with("ready"), "{}", std::fs::read_to_string(log)?.trim());
        Ok(())
    }

    /// Starts a cluster that is stopped, and kills every node after `time`, ready or not.
    pub fn run_for(&mut self, time: std::time::Duration) -> Result<()> {
        self.command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let supervisor = self.command.spawn()?;
        std::thread::sleep(time);
        let ended = supervisor.wait_with_output()?;
        ensure!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr).trim());
        Ok(())
    }

    /// Kills every node at once.
    pub fn stop(&mut self) {
        if let Some(mut supervisor) = self.supervisor.take() {
            // Closes its standard input, which it ends with.
            let _ = supervisor.wait();
        }
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    /// Stops the cluster and leaves its folder.
    pub fn keep(mut self) -> PathBuf {
        self.folder.disable_cleanup(true);
        self.dir().into()
    }

    pub fn manifest(&self) -> Manifest {
        Manifest::read(self.dir()).expect("a started cluster has a manifest")
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.manifest().nodes
    }

    /// A client of the first edge, with the admin token if there is one.
    pub fn client(&self) -> Client {
        let Manifest { url, token, .. } = self.manifest();
        token.iter().fold(Client::new(&url), |client, token| client.with_token(token))
    }

    pub fn client_of(&self, node: &str) -> Result<Client> {
        Ok(self.client().at(&self.manifest().node(node)?.url))
    }

    /// Waits for a database's home to have a leader, and returns it.
    pub fn leader_of(&self, db: &str) -> Result<Node> {
        let client = self.client();
        let leader = (0..300).find_map(|_| {
            self.nodes().into_iter().find(|node| node.leads(&client, db)).or_else(|| {
                std::thread::sleep(crate::supervisor::POLL * 2);
                None
            })
        });
        leader.with_context(|| format!("no node leads {db}"))
    }

    /// Returns once the process is gone.
    pub fn kill(&self, node: &str) -> Result<()> {
        self.signal(node, Signal::KILL)?;
        while self.manifest().node(node)?.pid.is_some() {
            std::thread::sleep(crate::supervisor::POLL / 5);
        }
        Ok(())
    }

    pub fn pause(&self, node: &str) -> Result<()> {
        self.signal(node, Signal::STOP)
    }

    pub fn resume(&self, node: &str) -> Result<()> {
        self.signal(node, Signal::CONT)
    }

    pub fn signal(&self, node: &str, signal: Signal) -> Result<()> {
        let pid = self.manifest().node(node)?.pid.and_then(|pid| Pid::from_raw(pid as i32));
        Ok(kill_process(pid.with_context(|| format!("{node} is down"))?, signal)?)
    }

    pub fn start_node(&self, node: &str) -> Result<()> {
        commands::start(self.dir(), node)
    }

    /// Gives a node another program, from its next start on.
    pub fn install(&self, node: &str, program: &Path) -> Result<()> {
        let folder = self.dir().join(crate::supervisor::PROGRAMS);
        std::fs::create_dir_all(&folder)?;
        let _ = std::fs::remove_file(folder.join(node));
        Ok(std::os::unix::fs::symlink(program.canonicalize()?, folder.join(node))?)
    }

    pub fn add_node(&self, node: &str, region: &str) -> Result<()> {
        commands::add(self.dir(), node, region)
    }

    pub fn cut(&self, a: &str, b: &str) -> Result<()> {
        self.cut_from(a, &[b])
    }

    /// Cuts one side from several at the same instant.
    pub fn cut_from(&self, side: &str, others: &[&str]) -> Result<()> {
        commands::cut(self.dir(), side, others)
    }

    pub fn set_disk_hung(&self, edge: &str, is_hung: bool) -> Result<()> {
        commands::set_disk_hung(self.dir(), edge, is_hung)
    }

    pub fn heal(&self) -> Result<()> {
        commands::heal(self.dir())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the cluster's folder is kept at {}", self.dir().display());
        }
    }
}
