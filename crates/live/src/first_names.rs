//! Learns ahead of need which databases are the first of their names, so that their listeners can resume
//! at this node while the catalog is away.

use crate::Live;
use parking_lot::Mutex;
use std::time::Duration;
use tidewater_catalog::Sql;
use tidewater_model::{DbId, Result};

const SURVEY_TIME: Duration = Duration::from_secs(1);
const NEXT_DATABASES: &str = "SELECT id, name FROM databases WHERE id > ? ORDER BY id LIMIT 2000";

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
                tokio::time::sleep(SURVEY_TIME).await;
                after = live.survey_after(after).await.unwrap_or(after);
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
        let [runs, mut last] =
            self.0.router.catalog().read_all([runs.bind(after), last.bind(after)]).await?;
        for mut run in runs {
            self.0.first_names.add(run.get(), run.get());
        }
        Ok(last.pop().map_or(after, |mut row| row.get()))
    }
}
