//! Ends an app's stream at a release that its events can't [express](tidewater_schema::following).

use std::fmt::Display;
use tidewater_lake::{App, Cut, Lake};
use tidewater_model::schema::{AppVersion, Column, Generated, Table};
use tidewater_model::{Code, Error, Result, SnapshotId, Version};
use tidewater_schema::following::{Difference, NewNames, differences, is_same_key};

pub fn load_again(table: &Table, cause: impl Display) -> Error {
    Code::PastRetention.error(format!(
        "{cause}, so {} can't be followed from here: load the tables again, and listen after the \
         snapshot of that reply",
        table.name
    ))
}

/// Fails if a consumer that has read up to a snapshot can't go on to `app`, which is at the next.
pub async fn check(lake: &Lake, read_to: SnapshotId, app: &App) -> Result<()> {
    if read_to == SnapshotId(0) {
        return Ok(());
    }
    let now = &app.version;
    let then = lake.app(&now.app_name, Cut::at(read_to)).await?.map(|it| it.version);
    // An earlier app of this name has had all its databases deleted.
    let Some(then) = then.filter(|it| it.app == now.app && it.version != now.version) else {
        return Ok(());
    };
    let mut newly_named = Vec::new();
    for table in now.schema.tables.iter().filter(|it| it.is_visible()) {
        let is_sent = |it: &&Column| it.generated != Some(Generated::Virtual);
        let mut columns = Vec::new();
        for column in table.columns.iter().filter(is_sent) {
            // The updates that give every row a new column's default replace whatever had its name.
            let is_restated = column.added_in > then.version
                && column.fills_older_rows()
                && then.schema.table_named(&table.name).is_some_and(|it| it.id == table.id)
                && !lake.is_filled_unseen(now.app, table.id, column).await?;
            columns.extend((!is_restated).then_some(column));
        }
        check_table(lake, &then, table, &columns).await?;
        newly_named.extend(NewNames::since(&then, table, &columns));
    }
    if newly_named.is_empty() {
        return Ok(());
    }
    for version in (1..then.version.0).map(Version).filter(|it| !app.never_released.contains(it)) {
        let earlier = lake.version(now.app, version).await?;
        for names in &newly_named {
            let found = names.reused_from(&earlier).or_else(|| names.regained_from(&earlier));
            found.map_or(Ok(()), |it| Err(untold(names.table, it)))?;
        }
    }
    Ok(())
}

async fn check_table(
    lake: &Lake,
    then: &AppVersion,
    table: &Table,
    columns: &[&Column],
) -> Result<()> {
    for difference in differences(then, table, columns) {
        let is_untold = match difference {
            Difference::Replaced(_) | Difference::Back(_) => true,
            Difference::Added(new) => lake.is_filled_unseen(then.app, table.id, new).await?,
            Difference::New => false,
        };
        if is_untold {
            return Err(untold(table, difference));
        }
    }
    match then.schema.table(table.id) {
        Some(old) if !is_same_key(&old.primary_key, &table.primary_key) => {
            Err(load_again(table, "a release has changed a primary key"))
        }
        _ => Ok(()),
    }
}

fn untold(table: &Table, difference: Difference<'_>) -> Error {
    load_again(table, format_args!("a release has {}", difference.describe(table)))
}
