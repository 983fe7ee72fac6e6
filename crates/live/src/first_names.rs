//! Learns ahead of need which databases are the first of their names, and the namesakes of the others, so
//! that listeners can resume at this node while the catalog is away.

use crate::Live;
use crate::namesakes::Namesake;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_catalog::Sql;
use tidewater_model::{DbId, Result};
use tokio::time::{sleep, timeout};

pub(crate) const SURVEY_TIME: Duration = Duration::from_secs(1);
/// After a survey that a new database has brought forward.
const LEAST_PAUSE: Duration = Duration::from_millis(100);
const NEXT_DATABASES: &str =
    "SELECT id, name, state FROM databases WHERE id > ? ORDER BY id LIMIT 2000";

/// The first and last of each run of their ids, in order.
#[derive(Default)]
pub(crate) struct FirstNames(Mutex<Vec<(DbId, DbId)>>);

impl FirstNames {
    pub fn contains(&self, db: DbId) -> bool {
        let runs = self.0.lock();
        runs.get(runs.partition_point(|it| it.1 < db)).is_some_and(|it| it.0 <= db)
    }

    fn add(&self, first: DbId, last: DbId) {
        let mut runs = self.0.lock();
        match runs.last_mut() {
            Some((_, end)) if end.0 + 1 == first.0 => *end = last,
            _ => runs.push((first, last)),
        }
    }
}

impl Live {
    #[must_use]
    pub fn surveying_names(self) -> Self {
        let (live, mut after) = (self.clone(), DbId(0));
        self.0.runtime.spawn(async move {
            loop {
                let is_early = timeout(SURVEY_TIME, live.0.router.meets_newer_database()).await;
                after = live.survey_after(after).await.unwrap_or(after);
                if is_early.is_ok() {
                    sleep(LEAST_PAUSE).await;
                }
            }
        });
        self
    }

    /// Gives the last database that it has looked at.
    async fn survey_after(&self, after: DbId) -> Result<DbId> {
        let runs = Sql::new(format!(
            "SELECT min(id), max(id) FROM (
                SELECT id, id - row_number() OVER (ORDER BY id) AS run FROM ({NEXT_DATABASES}) d
                WHERE NOT EXISTS (
                    SELECT 1 FROM databases WHERE name = d.name AND id != d.id AND NOT hidden))
             GROUP BY run ORDER BY run"
        ));
        let last = Sql::new(format!("SELECT id FROM ({NEXT_DATABASES}) ORDER BY id DESC LIMIT 1"));
        let reused = Sql::new(format!(
            "SELECT d.id, o.id, o.id IN (SELECT db FROM losses) FROM ({NEXT_DATABASES}) d
             JOIN databases o ON o.name = d.name AND o.id != d.id AND NOT o.hidden
             WHERE d.state != 'deleted'"
        ));
        let reads = [runs, reused, last].map(|it| it.bind(after));
        let [runs, reused, mut last] = self.0.router.catalog().read_all(reads).await?;
        self.counts_namesakes().await?;
        let mut namesakes = BTreeMap::<DbId, Vec<_>>::new();
        for mut row in reused {
            namesakes.entry(row.get()).or_default().push(Namesake::read(&mut row));
        }
        namesakes.into_iter().for_each(|(db, all)| self.0.surveyed_namesakes.insert(db, all));
        for mut run in runs {
            self.0.first_names.add(run.get(), run.get());
        }
        Ok(last.pop().map_or(after, |mut row| row.get()))
    }
}
