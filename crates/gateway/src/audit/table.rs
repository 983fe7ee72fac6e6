//! The catalog's table of audit entries, and `GET /v1/audit`.

use super::{Audit, CATALOG_TIME, first_id_at};
use axum::Json;
use axum::extract::{Query, State};
use axum::routing::get;
use futures::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;
use tidewater_catalog::{Router, Sql};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::{Code, GroupId, Moment, Result, check_name};
use tidewater_net::Service;

const TRIM_TIME: Duration = Duration::from_secs(60);
const TRIMMED_AT_ONCE: usize = 2000;
const MOST_LISTED: u32 = 1000;

/// Entries may come again, and an entry's outcome may come with it or after it.
pub async fn insert(router: &Router, entries: &[String]) -> Result<()> {
    let list = format!("[{}]", entries.join(","));
    let insert = Sql::new(
        "INSERT INTO audit (id, action, db, copy, entry)
         SELECT value->>'id', value->>'action', value->>'db',
            iif(value->>'action' = 'fork', value->>'$.details.name', NULL), value
         FROM json_each(?) WHERE true
         ON CONFLICT DO UPDATE SET entry = excluded.entry WHERE entry->>'outcome' = 'unknown'",
    );
    let take_back = Sql::new(
        "DELETE FROM audit WHERE id IN (
            SELECT value->>'id' FROM json_each(?) WHERE value->>'outcome' = 'refused')",
    );
    router.catalog().write([insert.bind(&list), take_back.bind(&list)]).await.map(drop)
}

pub async fn keep_trimming(router: Router) {
    loop {
        tokio::time::sleep(TRIM_TIME).await;
        if router.leads(GroupId::CATALOG)
            && let Err(error) = trim(&router).await
        {
            tracing::warn!(%error, "old audit entries will be removed later");
        }
    }
}

async fn trim(router: &Router) -> Result<()> {
    let over = Sql::new(
        "SELECT action, (SELECT id FROM audit WHERE action = every.action
                         ORDER BY id DESC LIMIT 1 OFFSET ?1)
         FROM audit every GROUP BY action HAVING count(*) > ?1",
    );
    let kept = router.net().config().audit_entries.get();
    let over: Vec<(String, String)> =
        router.catalog().read(over.bind(kept), |row| (row.get(), row.get())).await?;
    for (action, last) in over {
        let delete = Sql::new(
            "DELETE FROM audit WHERE id IN (SELECT id FROM audit WHERE action = ? AND id <= ? LIMIT ?)
             RETURNING 1",
        );
        let delete = delete.bind(action).bind(last).bind(TRIMMED_AT_ONCE);
        while router.catalog().write([delete.clone()]).await?[0].len() == TRIMMED_AT_ONCE {}
    }
    Ok(())
}

impl Audit {
    pub fn routes(&self) -> axum::Router {
        axum::Router::new().route("/v1/audit", get(list)).with_state(self.clone())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Filter {
    db: Option<String>,
    action: Option<String>,
    since: Option<String>,
    before: Option<String>,
    limit: Option<u32>,
}

async fn list(State(audit): State<Audit>, Query(filter): Query<Filter>) -> Result<Json<Value>> {
    let limit = filter.limit.unwrap_or(100);
    if !(1..=MOST_LISTED).contains(&limit) {
        return Err(Code::BadRequest.error(format!("give a limit from 1 to {MOST_LISTED}")));
    }
    filter.db.iter().try_for_each(|name| check_name("database", name))?;
    let since = match filter.since.map(|text| text.parse()).transpose()? {
        None => String::new(),
        Some(Moment::Time(time)) => first_id_at(time),
        Some(_) => return Err(Code::BadRequest.error("`since` must be an RFC 3339 time")),
    };
    let (router, config) = (&audit.0.router, audit.0.router.net().config());
    let collect = async |node: &NodeConfig| {
        let time = CATALOG_TIME + 4 * router.net().round_trip(node.id);
        let done = router.net().call(node.id, Service::Audit, &(), time).await;
        (done != Ok(true)).then(|| node.name.clone())
    };
    let nodes = config.nodes.iter().filter(|node| node.role != Role::Store);
    let unheard = join_all(nodes.map(&collect).collect::<Vec<_>>()).await;

    // A condition that is left out must not be in the text, or no index would serve the others.
    let of_db = if filter.db.is_some() { "(db = ?1 OR copy = ?1)" } else { "?1 IS NULL" };
    let of_action = match (&filter.action, &filter.db) {
        (None, _) => "?2 IS NULL",
        (Some(_), None) => "action = ?2",
        (Some(_), Some(_)) => "+action = ?2",
    };
    let sql = Sql::new(format!(
        "SELECT entry FROM audit WHERE {of_db} AND {of_action} AND id >= ?3 AND id < ?4
         ORDER BY id DESC LIMIT ?5"
    ));
    let sql = sql.bind(filter.db).bind(filter.action).bind(since);
    let sql = sql.bind(filter.before.unwrap_or("g".into())).bind(limit);
    let entries = router.catalog().read(sql, |row| row.json::<Value>()).await?;
    let next = entries.last().filter(|_| entries.len() == limit as usize).map(|it| &it["id"]);
    let unheard: Vec<_> = unheard.into_iter().flatten().collect();
    Ok(Json(json!({"entries": entries, "next": next, "unheard": unheard})))
}
