//! Refuses a kernel on which a node can't know that its files are on disk.

use anyhow::{Context, Result, ensure};

/// Before this, some kinds of sync reported success even when writing a file had failed. A checkpoint
/// could then drop the only log that could have repaired the file.
const LEAST: (u32, u32) = (5, 8);
const RELEASE_FILE: &str = "/proc/sys/kernel/osrelease";

pub fn check() -> Result<()> {
    let release = std::fs::read_to_string(RELEASE_FILE);
    check_release(release.with_context(|| format!("can't read {RELEASE_FILE}"))?.trim())
}

fn check_release(release: &str) -> Result<()> {
    let mut numbers = release.split(|sign: char| !sign.is_ascii_digit()).map(str::parse::<u32>);
    let version = numbers.next().and_then(Result::ok).zip(numbers.next().and_then(Result::ok));
    let (major, minor) = LEAST;
    ensure!(
        version.with_context(|| format!("can't tell the kernel's version from {release:?}"))?
            >= LEAST,
        "this kernel is Linux {release}, which doesn't report every failed write to a disk: \
         Tidewater needs {major}.{minor} or later"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_kernels_that_report_failed_syncs_pass() {
        for release in ["5.8.0", "5.10.0-28-amd64", "5.14.0-427.el9.x86_64", "6.1", "10.0-rc1"] {
            check_release(release).unwrap();
        }
        for release in ["5.7.19", "5.4.0-216-generic", "4.18.0-553.el8", "2.6.78", "", "linux"] {
            check_release(release).unwrap_err();
        }
    }
}
