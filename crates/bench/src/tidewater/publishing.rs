//! Publishes the app's versions on a cluster.

use crate::app::surroundings::FOLLOW_EVERY;
use crate::app::{FIRST_VERSION, releases};
use crate::orm::Dialect;
use crate::table::Table;
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use tidewater_dev::Client;

const STAGE_PERCENTS: [u32; 3] = [5, 50, 100];

/// It is 0 if there is no such app.
pub fn newest_version(admin: &Client, app: &str) -> Result<u32> {
    let apps = admin.persistently(|admin| admin.get("/v1/apps"))?;
    let found = apps["apps"].as_array().into_iter().flatten().find(|it| it["name"] == app);
    Ok(found.and_then(|it| it["newest"].as_u64()).unwrap_or(0) as u32)
}

/// Waits until another generator has published the versions that come before the load.
pub fn wait_for_app(admin: &Client, app: &str) -> Result<()> {
    let deadline = Instant::now() + 2 * super::LONGEST_WAIT;
    while newest_version(admin, app)? < FIRST_VERSION {
        ensure!(
            Instant::now() < deadline,
            "nobody has published {app}: run one generator without --follow-releases"
        );
        std::thread::sleep(FOLLOW_EVERY);
    }
    Ok(())
}

/// Publishes one of the app's versions, and retires those that are too old.
pub fn publish(admin: &Client, app: &str, tables: &[Table], version: u32) -> Result<()> {
    put(admin, app, tables, version, json!({"retire_before": releases::oldest_live(version)}))
}

/// Gives the milliseconds that each step took. A staged version can't retire any, so the next does.
pub fn publish_in_stages(
    admin: &Client,
    app: &str,
    tables: &[Table],
    version: u32,
    pause: Duration,
) -> Result<Vec<f64>> {
    let ([first, later @ ..], began) = (STAGE_PERCENTS, Instant::now());
    put(admin, app, tables, version, json!({"stage": {"percent": first}}))?;
    let mut times = vec![began.elapsed().as_millis() as f64];
    for percent in later {
        std::thread::sleep(pause);
        let (path, began) = (format!("/v1/apps/{app}/rollout"), Instant::now());
        admin.persistently(|admin| admin.post(&path, json!({"percent": percent})))?;
        times.push(began.elapsed().as_millis() as f64);
    }
    Ok(times)
}

fn put(admin: &Client, app: &str, tables: &[Table], version: u32, mut body: Value) -> Result<()> {
    body["sql"] = releases::migration(tables, version, Dialect::Sqlite).join(";\n").into();
    admin.persistently(|it| it.put(&format!("/v1/apps/{app}/versions/{version}"), body.clone()))?;
    Ok(())
}
