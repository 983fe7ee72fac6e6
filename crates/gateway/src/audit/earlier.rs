//! What earlier versions left: the file `audit-1`, which 0.3.0 wrote with no checksums, and restores' entries
//! that have their SQL, as up to 0.4.0.

use super::file::{NAME, lines_of};
use serde::de::IgnoredAny;
use serde_json::Value;
use std::{io, path::Path};
use tidewater_catalog::{Router, Sql, json};
use tidewater_net::{FileKind, read_what_is_left, write_file};

pub(super) const EARLIER_NAME: &str = "audit-1";
const PAGE: usize = 2000;

pub(super) fn convert(folder: &Path) -> io::Result<()> {
    if !folder.join(EARLIER_NAME).exists() {
        return Ok(());
    }
    let earlier = read_what_is_left(folder, EARLIER_NAME)?;
    let is_whole = |line: &&str| serde_json::from_str::<IgnoredAny>(line).is_ok();
    let entries = Vec::from_iter(earlier.lines().filter(is_whole).map(String::from));
    let present = read_what_is_left(folder, NAME)?;
    let lines = Vec::from_iter(present.lines().map(String::from).chain(lines_of(&entries)));
    write_file(&folder.join(NAME), lines.join("\n"), FileKind::Secret)?;
    std::fs::remove_file(folder.join(EARLIER_NAME))
}

/// Takes a restore's SQL out of an entry, since it may quote users' data. Says whether there was any.
pub(super) fn drop_sql(entry: &mut String) -> bool {
    let without = || {
        let mut parsed: Value = serde_json::from_str(entry).ok()?;
        parsed.get_mut("details")?.as_object_mut()?.remove("schema")?;
        Some(parsed.to_string())
    };
    entry.contains("\"schema\"").then(without).flatten().map(|it| *entry = it).is_some()
}

/// The same for the catalog's entries. Every node does it as it starts, and so does the last to be updated.
pub(super) async fn drop_stored_sql(router: &Router) -> tidewater_model::Result<()> {
    let mut after = String::new();
    loop {
        let page = Sql::new(
            "SELECT id, instr(entry, '\"schema\"') > 0 FROM audit
             WHERE action = 'restore' AND id > ? ORDER BY id LIMIT ?",
        );
        let page = page.bind(&after).bind(PAGE);
        let page = router.catalog().read(page, |row| (row.get::<String>(), row.flag())).await?;
        let Some((last, _)) = page.last() else { return Ok(()) };
        after.clone_from(last);
        let ids = Vec::from_iter(page.iter().filter(|it| it.1).map(|it| &it.0));
        if !ids.is_empty() {
            let change = Sql::new(
                "UPDATE audit SET entry = json_remove(entry, '$.details.schema')
                 WHERE id IN (SELECT value FROM json_each(?))",
            );
            router.catalog().write([change.bind(json(&ids))]).await?;
        }
    }
}
