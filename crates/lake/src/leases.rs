//! The lake's part in leases: it grants them, and knows which edges it has granted nothing lately.
//!
//! An object says that of one edge, since the time at which the store took it. A grant deletes
//! that object before it reads the fences in `head`, and a write-off fences before it looks for it, so
//! one of the two sees the other. In the same way, a grant first leaves an object that names its length.

use crate::Lake;
use crate::manifest::HEAD_PATH;
use crate::objects::Outcome;
use futures::try_join;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::lease::Renewal;
use tidewater_model::{Code, GroupId, NodeId, Result, Timestamp};

/// Stores give an object's time in whole seconds.
const STORE_TICK: Duration = Duration::from_secs(1);
const LOST_EARLIER: &str = "leases/lost-earlier";

fn silence_path(edge: NodeId) -> Path {
    format!("silent/{}", edge.0).into()
}

fn lengths_folder(edge: NodeId) -> String {
    format!("leases/{}", edge.0)
}

/// A note's name is this number, and perhaps a random one after it.
fn number_in(path: &Path) -> Option<u64> {
    let name = path.filename()?;
    let number: u64 = name.split('-').next()?.parse().ok()?;
    let spelled = match name.split_once('-') {
        Some((_, random)) => format!("{number}-{:016x}", u64::from_str_radix(random, 16).ok()?),
        None => number.to_string(),
    };
    (name == spelled).then_some(number)
}

impl Lake {
    /// It leaves out what others keep in the bucket.
    async fn notes_in(&self, folder: &str) -> Outcome<Vec<Path>> {
        let mut notes = self.objects.list(folder).await?;
        let depth = folder.split('/').count() + 1;
        notes.retain(|path| path.parts().count() == depth && number_in(path).is_some());
        Ok(notes)
    }

    /// It counts from when this was called. The request may be from before the edge's last restart, so notes
    /// of other lengths go only if the edge says, after this one was noted, that it `is_current`.
    ///
    /// That delete may land after the edge has gone back to such a length. So a grant that finds another
    /// length also notes its own under a new name, which no earlier delete can have.
    pub async fn lease_for(
        &self,
        edge: NodeId,
        length: Duration,
        is_current: impl Future<Output = bool>,
    ) -> Result<Renewal> {
        let (silence, folder) = (silence_path(edge), lengths_folder(edge));
        let noted = Path::from(format!("{folder}/{}", length.as_millis()));
        let (missing, notes) =
            try_join!(self.objects.missing(vec![silence.clone()]), self.notes_in(&folder))?;
        let (alike, others): (Vec<_>, Vec<_>) =
            notes.into_iter().partition(|path| number_in(path) == number_in(&noted));
        let mut new = Vec::from_iter((!alike.contains(&noted)).then(|| noted.clone()));
        let mut stale = Vec::from_iter(missing.is_empty().then_some(silence));
        if !others.is_empty() {
            new.push(format!("{noted}-{:016x}", rand::random::<u64>()).into());
            stale.extend(alike.into_iter().filter(|path| *path != noted));
        }
        if !new.is_empty() || !stale.is_empty() {
            // The bucket may be another cluster's.
            self.head().await?;
            for path in new {
                self.objects.put(&path, Default::default()).await?;
            }
            if !others.is_empty() && is_current.await {
                stale.extend(others);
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
        let noted = self.notes_in(&lengths_folder(edge)).await?;
        Ok(Duration::from_millis(noted.iter().filter_map(number_in).max().unwrap_or(0)))
    }

    /// Notes that others have been added to the write-off of these groups. Returns all of which that is so.
    pub async fn note_lost_earlier(&self, groups: &[GroupId]) -> Result<Vec<GroupId>> {
        for group in groups {
            self.objects.put(&format!("{LOST_EARLIER}/{group}").into(), Default::default()).await?;
        }
        let noted = self.notes_in(LOST_EARLIER).await?;
        Ok(noted.iter().filter_map(|it| number_in(it)?.try_into().ok().map(GroupId)).collect())
    }

    pub async fn note_silence(&self, edges: &BTreeSet<NodeId>) -> Result<()> {
        self.head().await?;
        let paths = edges.iter().copied().map(silence_path).collect();
        for path in self.objects.missing(paths).await? {
            self.objects.put(&path, self.now().0.to_string().into_bytes().into()).await?;
        }
        Ok(())
    }

    /// For how long, at least, the lake had granted this edge nothing when it last committed. A clock may
    /// have been set since, so that must hold by the store's and by the cluster's.
    pub async fn silent_for(&self, edge: NodeId) -> Option<Duration> {
        let stored_at = |it: &ObjectMeta| Timestamp(it.last_modified.timestamp_micros());
        let committed = stored_at(&self.store().head(&HEAD_PATH.into()).await.ok()?);
        let note = self.store().get(&silence_path(edge)).await.ok()?;
        let silent_for = committed.since(stored_at(&note.meta)).saturating_sub(STORE_TICK);
        // 0.4.0 left it empty.
        let noted = str::from_utf8(&note.bytes().await.ok()?).ok()?.parse().unwrap_or(0);
        // A store that was put back may have a note that a grant had deleted.
        let head = self.head().await.ok()?;
        Some(silent_for.min(head.stamp().time.since(head.reseeded_at().max(Timestamp(noted)))))
    }
}
