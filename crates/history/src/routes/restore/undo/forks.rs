//! Finds the forks that were made with a version's changes to rows. They have no record of those
//! changes, so an undo can only name them.

use super::Upgrade;
use crate::Shared;
use tidewater_control::ForkSource;
use tidewater_model::{Code, DbId, Result, Version};

/// The name of a database's source, if its rows may have gone through the version before it got them.
pub async fn inherited_from(
    shared: &Shared,
    mut db: DbId,
    app: &str,
    version: Version,
) -> Result<Option<String>> {
    let mut nearest = None;
    while let Some(ForkSource { db: source, name, path }) =
        shared.control.source_of_fork(db).await?
    {
        nearest.get_or_insert(name);
        match path {
            Some(path) if path.ran.contains(&version) => return Ok(nearest),
            Some(path) if path.from < version => break,
            _ if may_have_run(shared, source, app, version).await? => return Ok(nearest),
            _ => db = source,
        }
    }
    Ok(None)
}

/// One whose history is gone may have.
async fn may_have_run(shared: &Shared, db: DbId, app: &str, version: Version) -> Result<bool> {
    let has_run = async {
        let Some(newest) = shared.lake.database(db, None).await? else { return Ok(true) };
        Upgrade::that_ran(shared, &newest, app, version).await.map(|it| it.is_some())
    };
    match has_run.await {
        Err(error)
            if matches!(error.code, Code::PastRetention | Code::NotFound | Code::Conflict) =>
        {
            Ok(true)
        }
        outcome => outcome,
    }
}
