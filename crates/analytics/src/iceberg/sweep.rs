//! Deletes old publications. A reader that outlasts its own gets an error.
//!
//! A team may keep a warehouse of its own under the same folder, so an object is deleted only if its
//! whole path is one that [`super::publish`] or [`series`] makes.

use super::publish::{INDEX_FILE, MANIFEST_LIST, ROOT};
use super::series;
use futures::{StreamExt, TryStreamExt, future::ready};
use object_store::ObjectStore;
use object_store::path::Path;
use std::time::Duration;
use tidewater_lake::Lake;
use tidewater_model::{SnapshotId, Timestamp, check_name};

pub(super) const KEPT_TIME: Duration = Duration::from_secs(3600);

pub async fn sweep(lake: Lake) {
    loop {
        tokio::time::sleep(KEPT_TIME / 4).await;
        delete_before(&**lake.store(), lake.now().minus(KEPT_TIME)).await;
    }
}

async fn delete_before(store: &dyn ObjectStore, oldest_kept: Timestamp) {
    let old = store.list(Some(&ROOT.into())).try_filter(move |object| {
        ready(object.last_modified.timestamp_micros() < oldest_kept.0 && is_ours(&object.location))
    });
    let outcomes = store.delete_stream(old.map_ok(|object| object.location).boxed());
    if let Some(error) = outcomes.fold(None, |first, it| ready(first.or(it.err()))).await {
        tracing::warn!(%error, "some old Iceberg manifests will be swept next time");
    }
}

/// Whether a publication's own file of this name has users' rows.
pub(super) fn has_rows(name: &str) -> bool {
    name.starts_with("rows-")
}

pub(super) fn has_rows_from_before(path: &Path, snapshot: SnapshotId) -> bool {
    let published = || path.as_ref().split('/').nth(2)?.split_once('-')?.0.parse().ok();
    is_ours(path)
        && path.filename().is_some_and(has_rows)
        && published().is_some_and(|published| SnapshotId(published) < snapshot)
}

fn is_ours(path: &Path) -> bool {
    let parts: Vec<_> = path.as_ref().split('/').collect();
    let [ROOT, app, publication, file] = parts[..] else { return false };
    let is_number = |text: &str| text.parse::<u64>().is_ok_and(|number| number.to_string() == text);
    let is_nonce =
        |text| u64::from_str_radix(text, 16).is_ok_and(|it| format!("{it:016x}") == text);
    let number = ["deletes-", "rows-"]
        .into_iter()
        .find_map(|it| file.strip_prefix(it)?.strip_suffix(".parquet"));
    let named = [INDEX_FILE, "data.avro", "deletes.avro", MANIFEST_LIST, "table.metadata.json"];
    let is_published =
        publication.split_once('-').is_some_and(|(at, nonce)| is_number(at) && is_nonce(nonce))
            && (named.contains(&file) || number.is_some_and(is_number));
    let is_series = publication == series::FOLDER && is_number(file);
    check_name("app", app).is_ok() && (is_published || is_series)
}

#[cfg(test)]
mod tests {
    use super::*;
    use object_store::{ObjectStoreExt, memory::InMemory};

    #[tokio::test]
    async fn only_old_publications_are_deleted() {
        let ours = [
            "files",
            "snapshot.avro",
            "table.metadata.json",
            "deletes-12.parquet",
            "rows-0.parquet",
        ];
        let ours = ours.map(|file| format!("iceberg/crm/41-00c0ffee00c0ffee/{file}"));
        let theirs = [
            "iceberg/crm/2026-01/data.avro",
            "iceberg/crm/41-00c0ffee00c0ffee/notes.txt",
            "iceberg/crm/41-00c0ffee00c0ffee/x/files",
            "iceberg/other/iceberg/crm/41-00c0ffee00c0ffee/files",
            "iceberg/sales/orders/metadata/v1.metadata.json",
        ];
        let store = InMemory::new();
        for key in ours.iter().map(String::as_str).chain(theirs) {
            store.put(&key.into(), "".into()).await.unwrap();
        }
        let left = || store.list(None).map(|it| it.unwrap().location.to_string());
        delete_before(&store, Timestamp::now().minus(KEPT_TIME)).await;
        assert_eq!(left().count().await, ours.len() + theirs.len());
        delete_before(&store, Timestamp::now().plus(KEPT_TIME)).await;
        assert_eq!(left().collect::<Vec<_>>().await, theirs);
    }
}
