//! Passes batches of usage to the lake, through the catalog.

use crate::Control;
use std::time::Duration;
use tidewater_catalog::{Sql, json};
use tidewater_model::usage::Batch;
use tidewater_model::{Code, GroupId, Result};

/// While the lake is further behind than this, the catalog's buffer is kept for what can't wait.
const MOST_LAG: Duration = Duration::from_secs(15);

impl Control {
    pub async fn write_usage(&self, batches: &[Batch]) -> Result<()> {
        let waiting = self.status_of(GroupId::CATALOG).await?.oldest_unconfirmed;
        if waiting.is_some_and(|since| self.now().since(since) > MOST_LAG) {
            return Err(Code::Unavailable.error("the lake is behind the catalog"));
        }
        let (mut bytes, mut places) = (Vec::new(), Vec::new());
        for batch in batches {
            let encoded = batch.encode();
            places.push((batch.hour.rowid(batch.app), bytes.len() + 1, encoded.len()));
            bytes.extend(encoded);
        }
        let insert = Sql::new(
            "REPLACE INTO usage SELECT value->>0, substr(?2, value->>1, value->>2) FROM json_each(?1)",
        );
        let insert = insert.bind(json(&places)).bind_blob(bytes);
        self.catalog().write([insert, Sql::new("DELETE FROM usage")]).await.map(drop)
    }
}
