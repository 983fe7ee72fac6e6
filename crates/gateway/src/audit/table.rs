//! The catalog's table of audit entries, and `GET /v1/audit`.

use super::calls::is_shallow;
use super::{Audit, CATALOG_TIME, Call, first_id_at};
use axum::Json;
use axum::extract::{Query, State};
use axum::routing::get;
use futures::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;
use tidewater_catalog::{Router, Row, Sql};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::{Code, GroupId, Moment, Result, Timestamp, check_name};
use tidewater_net::Service;

const TRIM_TIME: Duration = Duration::from_secs(60);
const TRIMMED_AT_ONCE: usize = 2000;
/// Of one action, each time.
const MOST_TRIMMED: usize = 500_000;
const MOST_LISTED: u32 = 1000;

pub async fn insert(router: &Router, entries: &[String]) -> Result<()> {
    router.catalog().write([insertion(entries)]).await.map(drop)
}

/// Entries may come again, and in any order. Of two that are unknown, the one that the handler has
/// checked stands.
fn insertion(entries: &[String]) -> Sql {
    let list = format!("[{}]", entries.join(","));
    let insert = Sql::new(
        "INSERT INTO audit (id, action, db, copy, entry)
         SELECT value->>'id', value->>'action', value->>'db',
            iif(value->>'action' = 'fork', value->>'$.details.name', NULL), value
         FROM json_each(?) WHERE true
         ON CONFLICT DO UPDATE SET entry = excluded.entry, db = excluded.db, copy = excluded.copy
         WHERE entry->>'outcome' = 'unknown' AND excluded.entry->'$.details.asked' IS NULL",
    );
    insert.bind(&list)
}

/// Inserts entries, and returns this node's next stamp. A catalog that lacks the `last` keeps its
/// older one, and so goes on showing that it was put back.
///
/// A stamp's row has no action, and passes for a refused entry, so it is never listed.
pub async fn hand_over(router: &Router, entries: &[String], last: Timestamp) -> Result<Timestamp> {
    let next = router.net().now().max(Timestamp(last.0 + 1));
    let stamp = Sql::new(
        "REPLACE INTO audit (id, action, entry)
         SELECT ?1, '', json_object('outcome', 'refused', 'stamp', ?2)
         WHERE ?3 <= coalesce((SELECT entry->>'stamp' FROM audit WHERE id = ?1), 0)",
    );
    let stamp = stamp.bind(stamp_id(router)).bind(next).bind(last);
    router.catalog().write([insertion(entries), stamp]).await.map(|_| next)
}

/// That of this node's last hand-over which the catalog has, with all before it.
pub async fn stamp(router: &Router) -> Result<Timestamp> {
    let sql = Sql::new("SELECT entry->>'stamp' FROM audit WHERE id = ?").bind(stamp_id(router));
    Ok(router.catalog().read(sql, |row| row.get()).await?.pop().unwrap_or_default())
}

fn stamp_id(router: &Router) -> String {
    format!("node-{}", router.net().me())
}

pub async fn keep_trimming(router: Router) {
    while super::earlier::drop_stored_sql(&router).await.is_err() {
        tokio::time::sleep(CATALOG_TIME).await;
    }
    loop {
        tokio::time::sleep(TRIM_TIME).await;
        if router.leads(GroupId::CATALOG)
            && let Err(error) = trim(&router).await
        {
            tracing::warn!(%error, "old audit entries will be removed later");
        }
    }
}

/// Each kind of token has room of its own for each action, and so have refusals. Among tenants'
/// tokens, those entries go first by which one scope has more than a tenth of that room.
const SURPLUS: &str = "
    WITH scoped AS (
        SELECT id, iif(entry->>'outcome' = 'refused', 'refused', entry->>'$.who.scope') AS scope
        FROM audit WHERE action = ?1
    ), placed AS (
        SELECT id, substr(scope, 1, instr(scope || ' ', ' ') - 1) AS kind,
            instr(scope, ' ') AND row_number() OVER (PARTITION BY scope ORDER BY id DESC) > ?2 / 10
            AS is_past_share
        FROM scoped
    )
    SELECT id FROM (
        SELECT id, row_number() OVER (PARTITION BY kind ORDER BY is_past_share, id DESC) AS place
        FROM placed
    ) WHERE place > ?2 LIMIT ?3";

async fn trim(router: &Router) -> Result<()> {
    let kept = router.net().config().audit_entries.get();
    let over = "SELECT action FROM audit WHERE action <> '' GROUP BY action HAVING count(*) > ?";
    let over = Sql::new(over).bind(kept);
    for action in router.catalog().read(over, |row| row.get::<String>()).await? {
        let surplus = Sql::new(SURPLUS).bind(action).bind(kept).bind(MOST_TRIMMED);
        let surplus = router.catalog().read(surplus, |row| row.get::<String>()).await?;
        for ids in surplus.chunks(TRIMMED_AT_ONCE) {
            let delete = Sql::new("DELETE FROM audit WHERE id IN (SELECT value FROM json_each(?))");
            router.catalog().write([delete.bind(tidewater_catalog::json(&ids))]).await?;
        }
    }
    Ok(())
}

/// 0.3.0 stored details of any depth, which not every reader of JSON can take.
fn readable(row: &mut Row) -> Value {
    let whole = serde_json::from_str(&row.get::<String>());
    let mut entry: Value = whole.unwrap_or_else(|_| row.json());
    if let Some(details) = entry["details"].as_object_mut() {
        details.retain(|_, value| is_shallow(value));
    }
    entry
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
        let done = router.net().call(node.id, Service::Audit, &Call::HandOver, time).await;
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
        "SELECT entry, json_set(entry, '$.details', json_object()) FROM audit
         WHERE {of_db} AND {of_action} AND id >= ?3 AND id < ?4 AND entry->>'outcome' <> 'refused'
         ORDER BY id DESC LIMIT ?5"
    ));
    let sql = sql.bind(filter.db).bind(filter.action).bind(since);
    let sql = sql.bind(filter.before.unwrap_or("g".into())).bind(limit);
    let entries = router.catalog().read(sql, readable).await?;
    let next = entries.last().filter(|_| entries.len() == limit as usize).map(|it| &it["id"]);
    let unheard: Vec<_> = unheard.into_iter().flatten().collect();
    Ok(Json(json!({"entries": entries, "next": next, "unheard": unheard})))
}
