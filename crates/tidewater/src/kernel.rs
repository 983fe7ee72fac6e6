//! Refuses a kernel on which a node can't know that its files are on disk.

use anyhow::{Context, Result, ensure};

/// Durability rests on `fdatasync` and `fsync` reporting a write that failed in the background. Linux
/// has told every open descriptor since 4.13, and since 4.17 also one that was opened after the failure.
const LEAST: (u32, u32) = (4, 17);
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
        for release in ["4.17.0", "4.18.0-553.el8", "5.4.0-216-generic", "6.1", "10.0-rc1"] {
            check_release(release).unwrap();
        }
        for release in ["4.16.18", "4.9.0-19-amd64", "3.10.0-1160.el7", "2.6.78", "", "linux"] {
            check_release(release).unwrap_err();
        }
    }
}
