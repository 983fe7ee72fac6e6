//! The catalog's tables, and the steps that bring an older catalog up to date.
//!
//! Rows of apps, groups and databases are never removed.

use crate::{Router, Sql, Timeouts};
use tidewater_model::home::{GroupCall, NewDatabase};
use tidewater_model::{Code, DbId, GroupId, Result};

/// Entry N takes the catalog from format N to format N + 1. Published entries never change.
const UPGRADES: &[&str] = &[
    include_str!("format-1.sql"),
    include_str!("format-2.sql"),
    include_str!("format-3.sql"),
    include_str!("format-4.sql"),
    include_str!("format-5.sql"),
];

/// Makes the catalog or upgrades it. `first_rows` are written along with a new one's tables.
/// Any number of nodes may do this at once: all but one fail, and succeed when they try again.
pub async fn prepare(router: &Router, first_rows: Vec<Sql>) -> Result<()> {
    let database = NewDatabase {
        db: DbId::CATALOG,
        name: "tidewater.catalog".into(),
        app: None,
        hidden: false,
    };
    router
        .call_group(GroupId::CATALOG, GroupCall::Create(vec![database]), Timeouts::COMMIT)
        .await?;
    let format = stored_format(router).await?;
    let Some(upgrades) = UPGRADES.get(format..) else {
        return Err(Code::Unavailable.error(format!(
            "the catalog has format {format}, and this build knows up to {}: upgrade this node",
            UPGRADES.len()
        )));
    };
    if upgrades.is_empty() {
        return Ok(());
    }
    let mut statements: Vec<_> =
        upgrades.iter().flat_map(|upgrade| upgrade.split_terminator(";\n")).map(Sql::new).collect();
    // The primary key turns away a second node that makes the same step.
    statements.push(Sql::new("INSERT INTO formats VALUES (?)").bind(UPGRADES.len()));
    if format == 0 {
        statements.extend(first_rows);
    }
    router.catalog().write_all(statements).await.map(drop)
}

async fn stored_format(router: &Router) -> Result<usize> {
    let exists = Sql::new("SELECT 1 FROM sqlite_schema WHERE name = 'formats'");
    if router.catalog().read(exists, |_| ()).await?.is_empty() {
        return Ok(0);
    }
    let newest = Sql::new("SELECT max(format) FROM formats");
    Ok(router.catalog().read(newest, |row| row.get()).await?[0])
}
