//! The lake's part in leases: it grants them, and knows which edges it has granted nothing lately.
//!
//! An empty object says that of one edge, since the time at which the store took it. A grant deletes
//! that object before it reads the fences in `head`, and a write-off fences before it looks for it, so
//! one of the two sees the other. In the same way, a grant first leaves an object that names its length.

use crate::Lake;
use crate::manifest::HEAD_PATH;
use futures::try_join;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::lease::Renewal;
use tidewater_model::{Code, NodeId, Result, Timestamp};

/// Stores give an object's time in whole seconds.
const STORE_TICK: Duration = Duration::from_secs(1);

fn silence_path(edge: NodeId) -> Path {
    format!("silent/{}", edge.0).into()
}

fn lengths_folder(edge: NodeId) -> String {
    format!("leases/{}", edge.0)
}

impl Lake {
    /// It counts from when this was called. The request may be from before the edge's last restart, so notes
    /// of other lengths go only if the edge says, after they were listed, that this one `is_current`.
    pub async fn lease_for(
        &self,
        edge: NodeId,
        length: Duration,
        is_current: impl Future<Output = bool>,
    ) -> Result<Renewal> {
        let (silence, folder) = (silence_path(edge), lengths_folder(edge));
        let noted = Path::from(format!("{folder}/{}", length.as_millis()));
        let (missing, mut stale) =
            try_join!(self.objects.missing(vec![silence.clone()]), self.objects.list(&folder))?;
        let is_noted = stale.contains(&noted);
        stale.retain(|path| *path != noted);
        if !stale.is_empty() && !is_current.await {
            stale.clear();
        }
        stale.extend(missing.is_empty().then_some(silence));
        if !is_noted || !stale.is_empty() {
            // The bucket may be another cluster's.
            self.head().await?;
            if !is_noted {
                self.objects.put(&noted, Default::default()).await?;
            }
            if !self.objects.delete(stale).await?.is_empty() {
                return Err(Code::Unavailable.error("the store has refused a delete"));
            }
        }
        let fenced = self.head().await?.lineage.as_ref().map(|lineage| lineage.fenced.clone());
        Ok(Renewal::whole(edge, length, fenced.unwrap_or_default()))
    }

    /// The longest lease from the lake that this edge may hold, or zero if none is noted.
    pub async fn lease_length(&self, edge: NodeId) -> Result<Duration> {
        let noted = self.objects.list(&lengths_folder(edge)).await?;
        let millis = noted.iter().filter_map(|path| path.filename()?.parse().ok());
        Ok(Duration::from_millis(millis.max().unwrap_or(0)))
    }

    pub async fn note_silence(&self, edges: &BTreeSet<NodeId>) -> Result<()> {
        self.head().await?;
        let paths = edges.iter().copied().map(silence_path).collect();
        for path in self.objects.missing(paths).await? {
            self.objects.put(&path, Default::default()).await?;
        }
        Ok(())
    }

    /// For how long, at least, the lake had granted this edge nothing when it last committed. Both ends
    /// are by the store's own clock.
    pub async fn silent_for(&self, edge: NodeId) -> Option<Duration> {
        let stored_at = async |path: Path| {
            Some(Timestamp(self.store().head(&path).await.ok()?.last_modified.timestamp_micros()))
        };
        let committed = stored_at(HEAD_PATH.into()).await?;
        let silent_for = committed.since(stored_at(silence_path(edge)).await?);
        // A store that was put back may have a note that a grant had deleted.
        let head = self.head().await.ok()?;
        Some(silent_for.saturating_sub(STORE_TICK).min(head.stamp().time.since(head.reseeded_at())))
    }
}
