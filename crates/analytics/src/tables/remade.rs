//! A release can give a table's or a column's name to another. No change in the feed says so, and a
//! consumer that went on by name would keep what the old one held.

use tidewater_lake::{App, Cut, Lake, Rows, Scan};
use tidewater_model::schema::Table;
use tidewater_model::{Code, Result};

/// Refuses a scan of the changes since a snapshot at which a name that it reads meant another thing.
pub async fn check_names(lake: &Lake, app: &App, table: &Table, scan: &Scan) -> Result<()> {
    let Rows::Changes { after_snapshot: Some(after), .. } = scan.rows else { return Ok(()) };
    if after.0 == 0 || after >= scan.cut.snapshot {
        return Ok(());
    }
    let Some(then) = lake.app(&app.version.app_name, Cut::at(after)).await? else { return Ok(()) };
    let Some(old) = then.version.schema.table_named(&table.name) else { return Ok(()) };
    let mut read = table.columns.iter().filter(|it| scan.shreds.iter().any(|s| s.column == it.id));
    let remade = match (then.version.app, old.id) == (app.version.app, table.id) {
        false => Some(format!("the table {}", table.name)),
        true => read.find_map(|new| {
            let old = old.columns.iter().find(|old| old.name.eq_ignore_ascii_case(&new.name))?;
            (old.id != new.id).then(|| format!("the column {} of {}", new.name, table.name))
        }),
    };
    remade.map_or(Ok(()), |what| {
        Err(Code::PastRetention.error(format!(
            "a release has replaced {what} since snapshot {after}, and no change says so: read \
             the whole table again, and follow its changes from the snapshot of that reply"
        )))
    })
}
