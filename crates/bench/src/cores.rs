//! Divides the machine's cores between the servers and the load generator.

use anyhow::{Context, Result, ensure};
use std::ffi::OsStr;
use std::process::{Command, Stdio};

/// The servers get half of the cores by default, up to this many.
const USUAL_MOST: usize = 12;

/// The cores that servers may run on. By default that is any.
#[derive(Clone, Default)]
pub struct Cores(Vec<usize>);

impl Cores {
    /// Keeps this process off `count` of its cores, and gives those. A lone core is shared.
    pub fn set_aside(count: Option<usize>) -> Result<Self> {
        let all = allowed(&std::fs::read_to_string("/proc/self/status")?).context("no cores")?;
        let count = count.unwrap_or((all.len() / 2).min(USUAL_MOST));
        ensure!(count < all.len(), "leave one of the {} cores to the load generator", all.len());
        let (servers, own) = all.split_at(count);
        let mut pin = Command::new("taskset");
        pin.args([
            "--all-tasks",
            "--pid",
            "--cpu-list",
            &list(own),
            &std::process::id().to_string(),
        ]);
        ensure!(pin.stdout(Stdio::null()).status().context("can't run taskset")?.success());
        Ok(Self(servers.into()))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// A command for a server.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        if self.0.is_empty() {
            return Command::new(program);
        }
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &list(&self.0)]).arg(program);
        command
    }
}

fn list(cores: &[usize]) -> String {
    cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
}

fn allowed(status: &str) -> Option<Vec<usize>> {
    let ranges = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    let mut cores = Vec::new();
    for range in ranges.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<usize>().ok()?..=last.parse().ok()?);
    }
    Some(cores)
}

#[cfg(test)]
mod tests {
    #[test]
    fn ranges_and_single_cores_are_read() {
        let status = "Cpus_allowed:\t8e\nCpus_allowed_list:\t1-3,7\n";
        assert_eq!(super::allowed(status).unwrap(), [1, 2, 3, 7]);
    }
}
