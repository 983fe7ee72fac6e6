//! The one app, and the SQL that clients send to it.
//!
//! Every write puts its own token into the two rows that it changes, so that any reply and any
//! record shows exactly which writes it holds.

use rand::Rng;
use std::sync::{Arc, LazyLock};
use tidewater_engine::{App, Engine};
use tidewater_model::sql::Statement;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Value, Version};
use tidewater_schema::Migration;

pub const APP: AppId = AppId(1);
pub const TABLE: &str = "CREATE TABLE IF NOT EXISTS items \
    (id INTEGER PRIMARY KEY, token INTEGER NOT NULL, amount INTEGER, body BLOB)";
/// The version that locks the app, and the one that retires version 1.
pub const LOCKED_IN: Version = Version(3);
pub const RETIRED_IN: Version = Version(4);
/// The version that copies each row's token into its note.
pub const BACKFILLED_IN: Version = Version(4);
/// The next version fails on some databases, which stay on this one until a write mends them.
pub const ALWAYS_REACHED: Version = Version(4);
const KEYS: i64 = 6;

pub static VERSIONS: LazyLock<Vec<Arc<StoredVersion>>> = LazyLock::new(|| {
    let migrations = [
        format!("{TABLE}; CREATE INDEX by_token ON items (token)"),
        "ALTER TABLE items RENAME COLUMN body TO data".into(),
        "ALTER TABLE items ADD COLUMN note TEXT".into(),
        "CREATE TABLE kinds (name TEXT); INSERT INTO kinds VALUES ('first'); \
         UPDATE items SET note = token"
            .into(),
        "CREATE UNIQUE INDEX by_size ON items (length(data)) WHERE length(data) > 1000".into(),
    ];
    let mut app = App::default();
    for (sql, version) in migrations.into_iter().zip((1..).map(Version)) {
        let migration = Migration {
            app: APP,
            app_name: "app".into(),
            sql,
            locked: Some(version >= LOCKED_IN),
            retire_before: (version == RETIRED_IN).then_some(Version(2)),
            published_at: crate::world::START,
            ..Migration::default()
        };
        app = Engine::new().publish(&app, &migration).expect("the migrations are sound");
    }
    app.stored_from(Version(1)).cloned().collect()
});

/// The id, token, amount and body.
pub type Row = [Value; 4];

#[derive(Clone, Debug)]
pub struct Write {
    pub token: i64,
    pub rows: [Row; 2],
}

impl Write {
    /// One that `breaks_the_lock` has text in its second row's integer column.
    pub fn new(token: i64, breaks_the_lock: bool, rng: &mut impl Rng) -> Self {
        let first = rng.random_range(0..KEYS);
        let second = (first + rng.random_range(1..KEYS)) % KEYS;
        let mut row = |id: i64, amount| {
            let size = crate::choices::pick(rng, &[0, 20, 20, 200, 200, 200, 1500, 5000]);
            let mut body = vec![0; size];
            rng.fill(&mut body[..]);
            [id.into(), token.into(), amount, Value::Blob(body)]
        };
        // A lock refuses only values that change, so no two writes have the same text.
        let amount =
            if breaks_the_lock { format!("no. {token}").as_str().into() } else { 7.into() };
        Self { token, rows: [row(first, Value::Null), row(second, amount)] }
    }

    pub fn breaks_the_lock(&self) -> bool {
        matches!(self.rows[1][2], Value::Text(_))
    }
}

fn body_in(version: Option<Version>) -> &'static str {
    if version >= Some(Version(2)) { "data" } else { "body" }
}

pub fn upsert(rows: &[Row], version: Option<Version>) -> Statement {
    let (body, values) = (body_in(version), vec!["(?, ?, ?, ?)"; rows.len()].join(", "));
    let sql = format!(
        "INSERT INTO items (id, token, amount, {body}) VALUES {values} ON CONFLICT (id) DO UPDATE \
         SET token = excluded.token, amount = excluded.amount, {body} = excluded.{body}"
    );
    Statement::new(sql, rows.concat())
}

/// One that is `slow` outruns the edge's own thread, and so is run again on another.
pub fn select_all(version: Option<Version>, slow: bool) -> Statement {
    let filter = "WHERE (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000) \
                  SELECT count(*) FROM n) > 0";
    let (body, filter) = (body_in(version), if slow { filter } else { "" });
    Statement::new(
        format!("SELECT id, token, amount, {body} FROM items {filter} ORDER BY id"),
        vec![],
    )
}
