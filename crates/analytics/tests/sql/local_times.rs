//! A quoted time's offset counts beside a table's times, and is dropped beside local ones wherever they were computed.

use crate::PLENTY;
use crate::lab::Lab;
use serde_json::json;
use tidewater_model::updates::Spoken;

const LOCAL: &str = "at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Athens'";
/// This is the job's time on both clocks, so each query finds the job only if it takes the right one.
const TIME: &str = "'2027-01-05T11:00:00+02:00'";

#[tokio::test(flavor = "multi_thread")]
async fn a_local_time_stays_one_on_its_way_through_a_query() {
    let mut lab = Lab::migrated(1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, at DATETIME)").await;
    lab.commit().await;
    lab.nodes[0].1.finalize(Spoken::BUILT.newest).await.unwrap();
    lab.insert(1, "jobs", &[vec![1.into(), "2027-01-05 09:00:00".into()]]);
    lab.commit().await;
    let sql = lab.analyst(0, 2, PLENTY, false);
    let spelled = |query: &str| query.replace("LOCAL", LOCAL).replace("QUOTED", TIME);
    for rest in [
        "FROM (SELECT LOCAL AS t FROM jobs) j WHERE t = QUOTED",
        "FROM (SELECT LOCAL AS t FROM jobs) WHERE t BETWEEN QUOTED AND QUOTED",
        "FROM (SELECT LOCAL AS at FROM jobs WHERE at = QUOTED) j WHERE at IN (QUOTED)",
        "FROM (SELECT LOCAL AS t, at FROM jobs) j(a, b) WHERE a = QUOTED AND b = QUOTED",
        "FROM (SELECT max(t) m FROM (SELECT LOCAL AS t FROM jobs) j) k WHERE m = QUOTED",
        "FROM (SELECT date_trunc('hour', LOCAL) t FROM jobs GROUP BY 1) j WHERE t = QUOTED",
        "FROM (SELECT LOCAL AS t FROM jobs) j HAVING min(t) = QUOTED",
        "FROM (SELECT min(LOCAL) OVER () t FROM jobs) j WHERE coalesce(t, t) = QUOTED",
        "FROM (SELECT min(at) OVER (ORDER BY LOCAL) t FROM jobs) j WHERE t = QUOTED",
        "FROM (SELECT LOCAL AS t FROM jobs UNION SELECT LOCAL FROM jobs) j WHERE t = QUOTED",
        "FROM (SELECT (SELECT max(LOCAL) FROM jobs) t) j WHERE t = QUOTED",
        "FROM jobs WHERE (SELECT max(LOCAL) FROM jobs) = QUOTED",
        "FROM jobs WHERE QUOTED IN (SELECT LOCAL FROM jobs)",
        "FROM (SELECT LOCAL AS t FROM jobs) j WHERE EXISTS (SELECT 1 FROM jobs WHERE j.t = QUOTED)",
        "FROM (SELECT LOCAL AS t FROM jobs) j WHERE t - QUOTED = interval '0 s'",
        "FROM (WITH l AS (SELECT LOCAL AS t FROM jobs) SELECT * FROM l JOIN jobs ON t = QUOTED) j",
    ] {
        let query = spelled(&format!("SELECT count(*) {rest}"));
        assert_eq!(sql.rows(&query).await, json!([[1]]), "{rest}");
    }
    let either =
        "SELECT 1 FROM (SELECT LOCAL AS t FROM jobs UNION SELECT at FROM jobs) j WHERE t = QUOTED";
    sql.refuses(&spelled(either), "BAD_REQUEST", "local times or times in UTC").await;
}
