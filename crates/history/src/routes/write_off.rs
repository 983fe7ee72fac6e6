//! `POST /v1/lake/write-off`, which needs an admin's token.
//!
//! Gives up on every group whose members have all been declared dead, so that history can be
//! complete again. Their databases are deleted, and their past stays. One that was on its way to
//! them, and whose source still has all that the lake does, is served there again. The reply is
//! `{"groups", "databases", "resumed", "at"}`: a fork at that time has all that reached the lake.

use crate::History;
use axum::Json;
use axum::extract::State;
use serde_json::{Value, json};
use tidewater_model::{DbId, Result};

pub(super) async fn post(State(history): State<History>) -> Result<Json<Value>> {
    let (control, lake) = (&history.0.control, &history.0.lake);
    let lost = control.close_lost_groups().await?;
    let at = lake.settle_without(&lost).await?;
    let mut resumed = Vec::new();
    for (source, sealed) in control.stranded(&lost).await? {
        let decide = |living| lake.give_back(&source, living);
        resumed.extend(control.unseal(source.group, sealed, decide).await?);
    }
    let (mut names, mut after) = (Vec::new(), DbId::default());
    loop {
        let mut page = control.maybe_lost(&lost, after).await?;
        let Some((last, _)) = page.last() else { break };
        after = *last;
        let ids = |page: &[(DbId, _)]| page.iter().map(|(db, _)| *db).collect::<Vec<_>>();
        let living = lake.end_lost(&lost, &ids(&page)).await?;
        page.retain(|(db, _)| living.iter().all(|database| database.db != *db));
        let homes: Vec<_> =
            living.iter().map(|it| (it.db, it.group, it.position().epoch)).collect();
        control.forget_lost(&lost, &ids(&page), &homes).await?;
        names.extend(page.into_iter().filter_map(|(_, name)| name));
    }
    lake.retire_lost(&lost).await?;
    control.retire_lost(&lost).await?;
    Ok(Json(json!({"groups": lost, "databases": names, "resumed": resumed, "at": at.to_string()})))
}
