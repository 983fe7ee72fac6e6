//! The catalog's tables, and the steps that bring an older catalog up to date.
//!
//! Rows of apps, groups and databases are never removed.

use crate::{Router, Sql, Timeouts};
use tidewater_model::home::{GroupCall, NewDatabase};
use tidewater_model::updates::{ClusterVersion, OLDEST_SERVED};
use tidewater_model::{Code, DbId, GroupId, Result};

/// Entry N takes the catalog from format N to format N + 1. Those that have come out never change. A later
/// one begins with [`SINCE`] and a number, and is taken when that version is finalized.
const STEPS: &[&str] = &[
    include_str!("format-1.sql"),
    include_str!("format-2.sql"),
    include_str!("format-3.sql"),
    include_str!("format-4.sql"),
    include_str!("format-5.sql"),
    include_str!("format-6.sql"),
    include_str!("format-7.sql"),
    include_str!("format-8.sql"),
    include_str!("format-9.sql"),
    include_str!("format-10.sql"),
];
const SINCE: &str = "-- Since cluster version ";

fn version_of(step: &str) -> ClusterVersion {
    let number = step.strip_prefix(SINCE).and_then(|rest| rest.lines().next());
    number.map(|it| ClusterVersion(it.parse().expect("a number"))).unwrap_or_default()
}

/// Makes the catalog, or converts one from before [`OLDEST_SERVED`]. A new one gets `first_rows`, and starts
/// at the `founding` version. Any number of nodes may do this at once: all but one fail, and succeed when
/// they try again.
pub async fn prepare(
    router: &Router,
    first_rows: Vec<Sql>,
    founding: impl Future<Output = ClusterVersion>,
) -> Result<()> {
    let database = NewDatabase {
        db: DbId::CATALOG,
        name: "tidewater.catalog".into(),
        app: None,
        hidden: false,
        floor: None,
    };
    router
        .call_group(GroupId::CATALOG, GroupCall::Create(vec![database]), Timeouts::COMMIT)
        .await?;
    let format = stored_format(router).await?;
    let version = if format == 0 { founding.await } else { OLDEST_SERVED };
    let mut statements = steps_after(format, version)?;
    if statements.is_empty() {
        return Ok(());
    }
    if format == 0 {
        statements.extend(first_rows);
    }
    statements.push(raise(version));
    router.catalog().write_all(statements).await.map(drop)
}

/// The last step of finalizing. It makes the version's tables in the same transaction.
pub async fn put_in_force(router: &Router, version: ClusterVersion) -> Result<()> {
    let mut statements = steps_after(stored_format(router).await?, version)?;
    statements.push(raise(version));
    router.catalog().write_all(statements).await.map(drop)
}

fn raise(version: ClusterVersion) -> Sql {
    let sql =
        "UPDATE cluster_version SET decided = max(decided, ?1), in_force = ?1 WHERE in_force < ?1";
    Sql::new(sql).bind(version)
}

fn steps_after(format: usize, version: ClusterVersion) -> Result<Vec<Sql>> {
    let Some(steps) = STEPS.get(format..) else {
        return Err(Code::Unavailable.error(format!(
            "the catalog has format {format}, and this build knows up to {}: update this node",
            STEPS.len()
        )));
    };
    let steps = allowed(steps, version);
    let mut statements: Vec<_> =
        steps.iter().flat_map(|step| step.split_terminator(";\n")).map(Sql::new).collect();
    // The primary key turns away a second node that makes the same step.
    let note = Sql::new("INSERT INTO formats VALUES (?)").bind(format + steps.len());
    statements.extend((!steps.is_empty()).then_some(note));
    Ok(statements)
}

fn allowed<'a>(steps: &'a [&'a str], version: ClusterVersion) -> &'a [&'a str] {
    &steps[..steps.iter().take_while(|step| version_of(step) <= version).count()]
}

async fn stored_format(router: &Router) -> Result<usize> {
    let exists = Sql::new("SELECT 1 FROM sqlite_schema WHERE name = 'formats'");
    if router.catalog().read(exists, |_| ()).await?.is_empty() {
        return Ok(0);
    }
    let newest = Sql::new("SELECT max(format) FROM formats");
    Ok(router.catalog().read(newest, |row| row.get()).await?[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_waits_for_its_cluster_version() {
        let steps = ["CREATE TABLE a (x);\n", "-- Since cluster version 2\nCREATE TABLE b (x);\n"];
        assert_eq!([1, 2].map(|it| allowed(&steps, ClusterVersion(it)).len()), [1, 2]);
    }

    #[test]
    fn every_table_has_a_rule_for_recovery() {
        let made = STEPS.iter().flat_map(|step| step.split("CREATE TABLE ").skip(1));
        let mut tables = Vec::from_iter(made.filter_map(|rest| rest.split([' ', '(']).next()));
        tables.sort_unstable();
        assert_eq!(tables, Vec::from_iter(crate::recovery::RULES.iter().map(|it| it.0)));
    }

    #[test]
    fn golden_steps_stay_as_they_came_out() {
        let lines = STEPS.iter().zip(1..).flat_map(|(step, format)| {
            let lines =
                step.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with("--"));
            lines.map(move |line| (format!("{format}: {line}"), version_of(step)))
        });
        tidewater_golden::check_shape("catalog", &lines.collect());
    }
}
