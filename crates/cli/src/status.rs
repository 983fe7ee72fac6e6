//! `tidewater status`.

use crate::remote::Remote;
use crate::table::{self, field, list};
use anyhow::Result;
use serde_json::Value;
use std::process::ExitCode;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Command {
    /// Wait up to this many seconds for all to be well, as between the steps of a rolling restart
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "300")]
    wait: Option<u32>,
    /// List every group too
    #[arg(long)]
    groups: bool,
}

pub fn run(command: Command, remote: &Remote) -> Result<ExitCode> {
    let deadline = Instant::now() + Duration::from_secs(command.wait.unwrap_or_default().into());
    let status = loop {
        let status = remote.get("/v1/status");
        if status.as_ref().is_ok_and(|status| status["healthy"] == true)
            || Instant::now() > deadline
        {
            break status?;
        }
        std::thread::sleep(POLL);
    };
    remote.show(&status, |status| report(status, command.groups))?;
    Ok(if status["healthy"] == true { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

const LOAD: [(&str, &str); 4] = [
    ("Databases", "databases"),
    ("Size", "size_bytes"),
    ("Requests/s", "requests_per_second"),
    ("Lag", "lag_seconds"),
];

const NODES: [(&str, &str); 14] = [
    ("Node", "name"),
    ("Role", "role"),
    ("Region", "region"),
    ("Zone", "zone"),
    ("Up", "up"),
    ("Version", "version"),
    ("State", "state"),
    ("Groups", "groups"),
    ("Leads", "leading"),
    ("Buffer", "buffer_bytes"),
    ("Disk free", "disk_free_bytes"),
    ("Lease", "lease_seconds"),
    ("May stop", "safe_to_stop"),
    ("URL", "url"),
];

/// The verdict comes last, where it stays in sight however many nodes there are.
fn report(status: &Value, with_groups: bool) -> String {
    let regions = [&[("Region", "name"), ("State", "state")][..], &LOAD].concat();
    let mut parts = vec![
        table::records(&regions, &status["regions"]),
        table::records(&NODES, &status["nodes"]),
    ];
    if with_groups {
        let group = [("Group", "id"), ("Region", "region"), ("State", "state")];
        let columns = [
            &group[..],
            &[("Leader", "leader"), ("Since", "leader_since"), ("Members", "members")],
            &LOAD,
        ]
        .concat();
        parts.push(table::records(&columns, &status["groups"]));
    }
    let [snapshot, oldest, lag, files] =
        ["snapshot", "oldest_snapshot", "lag_seconds", "files"].map(|k| field(&status["lake"], k));
    let scrubbing = match status["lake"]["scrub_lag_seconds"].as_u64().unwrap_or(0) / 3600 {
        0 => "on schedule".into(),
        hours => format!("{hours} h late"),
    };
    parts.push(match status["lake"] {
        Value::Null => "The lake didn't answer.".into(),
        _ => format!(
            "Lake: snapshots {oldest} to {snapshot}, {files} files, {lag} behind. \
             Scrubbing is {scrubbing}."
        ),
    });
    parts.push(match status["time_uncertainty_seconds"].as_f64() {
        None => "Time: some edge can't measure the cluster's, and goes by its own clock.".into(),
        Some(0.0) => "Time: writes to different databases keep their order.".into(),
        Some(seconds) => format!(
            "Time: writes to different databases keep their order if they are {} ms apart.",
            (seconds * 1000.0).ceil()
        ),
    });
    parts.extend(status["version"].as_u64().map(|it| format!("The cluster is at version {it}.")));
    let evacuating =
        list(&status["regions"]).iter().filter(|region| region["state"] == "evacuating");
    parts.extend(evacuating.map(crate::region::progress));
    for (label, key) in [("Warning", "warnings"), ("Problem", "problems")] {
        parts.extend(list(&status[key]).iter().map(|it| {
            format!("{label}: {}.\n  To do: {}.", field(it, "what"), field(it, "remedy"))
        }));
    }
    if status["healthy"] == true {
        parts.push("All is well.".into());
    }
    parts.join("\n\n")
}
