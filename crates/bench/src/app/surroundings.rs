//! What goes on beside the app's requests: releases are shipped, and the kernel's cache is emptied.

use super::LAST_VERSION;
use crate::files;
use crate::fleet::Fleet;
use crate::traffic::{Load, Stop, Target, warm_up};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

const FORGET_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Releases {
    None,
    /// A third of the way through a run, and after two thirds.
    Twice,
    Every(Duration),
}

impl Releases {
    /// For a scenario, whose figures would otherwise be a release's too.
    pub fn only_if_asked(self) -> Self {
        if matches!(self, Self::Twice) { Self::None } else { self }
    }
}

/// Gives the milliseconds that each release took. Clients move up a version once it has been shipped.
pub fn ship_releases(
    target: &impl Target,
    fleet: &Fleet,
    load: Load,
    stop: &Stop,
) -> Result<Vec<f64>> {
    let (start, mut times) = (Instant::now() + warm_up(load.time), Vec::new());
    let (gap, count) = match load.releases {
        Releases::None => return Ok(times),
        Releases::Twice => (load.time / 3, 2),
        Releases::Every(gap) => (gap, u32::MAX),
    };
    for due in (1..=count).map(|number| start + gap * number) {
        if stop.comes_within(due.saturating_duration_since(Instant::now())) {
            break;
        }
        let (version, began) = (fleet.newest_version() + 1, Instant::now());
        ensure!(version <= LAST_VERSION, "the app has no more releases");
        target.release(fleet, version)?;
        fleet.set_newest_version(version);
        times.push(began.elapsed().as_millis() as f64);
    }
    Ok(times)
}

/// This machine's memory could hold all the data, which a real server's can't.
pub fn keep_files_cold(target: &impl Target, stop: &Stop) {
    while !stop.comes_within(FORGET_EVERY) {
        target.data_folders().iter().for_each(|folder| files::forget_written(folder));
    }
}
