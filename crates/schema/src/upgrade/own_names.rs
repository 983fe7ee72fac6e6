//! A name that any live version has is the app's, even if an upgrade passes over that version.

use super::{FOR_OLDER_VERSIONS, misfit, unavailable};
use crate::{App, Lens, text};
use tidewater_model::Version;

/// Fails if one of the database's own objects has a name that the upgrade makes the app's. `stored`
/// is the lens of the version that it starts from.
pub fn check(
    rows: &[text::Row],
    app: &App,
    stored: &Lens,
    versions: [Version; 2],
) -> rusqlite::Result<()> {
    let mut own = Vec::from_iter(text::others(rows, &stored.entries));
    own.retain(|row| !stored.owns(&row.name) && !row.name.starts_with("sqlite_"));
    if own.is_empty() {
        return Ok(());
    }
    let [had, has] = versions.map(|it| app.past_lens(it, it).map_err(|e| unavailable(e.message)));
    let (had, has) = (had?, has?);
    let Some(row) = own.iter().find(|row| has.owns(&row.name) && !had.owns(&row.name)) else {
        return Ok(());
    };
    Err(match has.has(&row.name) {
        true => taken(&row.name),
        false => misfit(format!(
            "the database has made its own {}, and {FOR_OLDER_VERSIONS}use that name: rename or drop it",
            row.name
        )),
    })
}

pub fn taken(name: &str) -> rusqlite::Error {
    misfit(format!(
        "the database has made its own {name}, and the app now needs that name: rename or drop it"
    ))
}
