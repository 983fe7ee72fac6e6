//! What goes on beside the app's requests: releases are shipped, and the kernel's cache is emptied.

use super::LAST_VERSION;
use super::releases::has_backfill;
use crate::files;
use crate::fleet::Fleet;
use crate::traffic::{Load, Stop, Target, warm_up};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

const FORGET_EVERY: Duration = Duration::from_secs(1);
pub const FOLLOW_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Releases {
    None,
    /// A third of the way through a run, and after two thirds.
    Twice,
    /// The first backfill that falls due after `stage_after` is rolled out in stages.
    Every {
        gap: Duration,
        stage_after: Option<Duration>,
    },
    /// Another generator ships them.
    Followed,
}

impl Releases {
    /// For a scenario, whose figures would otherwise be a release's too.
    pub fn only_if_asked(self) -> Self {
        if matches!(self, Self::Twice) { Self::None } else { self }
    }
}

/// The milliseconds that each plain release took, and each step of a staged one.
#[derive(Default)]
pub struct ReleaseTimes {
    pub releases: Vec<f64>,
    pub stages: Vec<f64>,
}

/// Clients move up a version once it has been shipped.
pub fn ship_releases(
    target: &impl Target,
    fleet: &Fleet,
    load: Load,
    stop: &Stop,
) -> Result<ReleaseTimes> {
    let (start, mut times) = (Instant::now() + warm_up(load.time), ReleaseTimes::default());
    let (gap, count, mut stage_after) = match load.releases {
        Releases::None => return Ok(times),
        Releases::Followed => return follow_releases(target, fleet, stop).map(|()| times),
        Releases::Twice => (load.time / 3, 2, None),
        Releases::Every { gap, stage_after } => (gap, u32::MAX, stage_after),
    };
    for due in (1..=count).map(|number| start + gap * number) {
        if stop.comes_within(due.saturating_duration_since(Instant::now())) {
            break;
        }
        let (version, began) = (fleet.newest_version() + 1, Instant::now());
        ensure!(version <= LAST_VERSION, "the app has no more releases");
        if stage_after.take_if(|after| due >= start + *after && has_backfill(version)).is_some() {
            times.stages = target.release_in_stages(fleet, version, gap / 4)?;
        } else {
            target.release(fleet, version)?;
            times.releases.push(began.elapsed().as_millis() as f64);
        }
        fleet.set_newest_version(version);
    }
    Ok(times)
}

/// Clients take a version once the next has been published, which shows that it has left any stage.
fn follow_releases(target: &impl Target, fleet: &Fleet, stop: &Stop) -> Result<()> {
    while !stop.comes_within(FOLLOW_EVERY) {
        fleet.set_newest_version(fleet.newest_version().max(target.newest_version()? - 1));
    }
    Ok(())
}

/// This machine's memory could hold all the data, which a real server's can't.
pub fn keep_files_cold(target: &impl Target, load: Load, stop: &Stop) {
    while load.keeps_files_cold && !stop.comes_within(FORGET_EVERY) {
        target.data_folders().iter().for_each(|folder| files::forget_written(folder));
    }
}
