//! Notices a sweep that is losing ground, so that idle databases stay ever further behind their app.

use super::Problem;
use crate::Control;
use crate::survey::Survey;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts};
use tidewater_model::home::AppStatus;
use tidewater_model::{Timestamp, Version};
use tidewater_schema::App;

/// A database may lack this many releases that change its rows.
const MOST_BEHIND: usize = 3;
/// A sweep has this long for releases that come all at once.
const SWEEP_TIME: Duration = Duration::from_secs(300);

impl Control {
    /// It says nothing of an app whose versions can't be had in time.
    pub(super) async fn slow_sweeps(&self, survey: &Survey) -> Vec<Problem> {
        let mut suspects = BTreeMap::<_, Vec<_>>::new();
        for status in survey.groups.values().flat_map(|led| &led.status.apps) {
            let is_far = |it: &(Version, u64)| it.0.0 + (MOST_BEHIND as u32) < status.newest.0;
            if status.databases_by_version.iter().any(is_far) {
                suspects.entry(status.app).or_default().push(status);
            }
        }
        let check = async |(app, statuses): (_, Vec<&AppStatus>)| {
            let name = Sql::new("SELECT name FROM apps WHERE id = ?").bind(app);
            let name: String = self.catalog().read(name, |row| row.get()).await.ok()?.pop()?;
            let versions = self.versions(&name).await.ok()?;
            let behind: u64 = statuses.iter().map(|it| far_behind(&versions, it, self.now())).sum();
            (behind > 0).then(|| Problem {
                what: format!(
                    "upgrades of {name} are losing ground: {behind} of its databases lack over \
                     {MOST_BEHIND} releases that change rows, so analysts see their older rows, and \
                     their next requests are slow"
                ),
                remedy: "publish such releases less often, or add edges. An edge that is busy or \
                         short of disk upgrades more slowly"
                    .into(),
            })
        };
        let checks =
            suspects.into_iter().map(|it| tokio::time::timeout(Timeouts::STATUS.answer, check(it)));
        futures::future::join_all(Vec::from_iter(checks))
            .await
            .into_iter()
            .flatten()
            .flatten()
            .collect()
    }
}

/// How many of a group's databases are too far behind, and are not held back, spared or failing.
fn far_behind(app: &App, status: &AppStatus, now: Timestamp) -> u64 {
    if app.rollout().is_some_and(|it| it.halt.is_some()) {
        return 0;
    }
    let is_overdue = |version: &Version| {
        app.stored(*version).is_some_and(|it| {
            (it.changes_rows || !it.restated.is_empty()) && now.since(it.published_at) > SWEEP_TIME
        })
    };
    let released =
        Version(app.newest().0 - u32::from(app.rollout().is_some_and(|it| it.is_staged())));
    let is_far = |from| app.path(from, released).filter(is_overdue).nth(MOST_BEHIND).is_some();
    let far = status.databases_by_version.iter().filter(|it| is_far(it.0));
    let unswept = far.map(|it| it.1 - status.spared_at(it.0));
    unswept.sum::<u64>().saturating_sub(status.failures_by_version.values().sum())
}

#[test]
fn only_databases_that_have_long_lacked_several_backfills_are_far_behind() {
    use tidewater_model::updates::{ClusterVersion, Since};
    use tidewater_schema::{Migration, publish};
    let mut app = App::default();
    let (backfill, view) =
        ("UPDATE t SET a = 1", "DROP VIEW IF EXISTS v; CREATE VIEW v AS SELECT 1");
    for sql in ["CREATE TABLE t(a)", backfill, backfill, view, backfill, backfill, view] {
        let next = publish(&app, &Migration { sql: sql.into(), ..Migration::default() }).unwrap();
        app.push(next.into());
    }
    let databases_by_version = vec![(Version(1), 5), (Version(2), 70), (Version(7), 900)];
    let mut status = AppStatus { databases_by_version, ..AppStatus::default() };
    let after = |seconds: i64| Timestamp(seconds * 1_000_000);
    assert_eq!([60, 600].map(|it| far_behind(&app, &status, after(it))), [0, 5]);
    status.spared = Since::new(ClusterVersion(4), [(Version(1), 2)].into());
    assert_eq!(far_behind(&app, &status, after(600)), 3);
    status.failures_by_version.insert(Version(2), 3);
    assert_eq!(far_behind(&app, &status, after(600)), 0);
}
