//! Reads apps' versions. One takes a get or two, however many came before it.

use super::Standing;
use crate::Lake;
use crate::cache::CacheKey;
use crate::manifest::{AppIndex, Head, version_path};
use crate::objects::{Fault, Outcome};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use tidewater_formats::codec;
use tidewater_model::schema::AppVersion;
use tidewater_model::versions::{Chain, StoredVersion};
use tidewater_model::{AppId, Code, Result, Version};

const GETS_AT_ONCE: usize = 64;

type Versions = Vec<Arc<StoredVersion>>;

impl Lake {
    /// Any version that the lake has now, or `NOT_FOUND`.
    pub async fn version(&self, app: AppId, version: Version) -> Result<Arc<AppVersion>> {
        let (head, index) = self.index_with(app, version).await?;
        let path = version_path(app, version);
        if version <= index.last_whole() {
            return self.needed(self.objects.get_numbered(&head, path).await);
        }
        let load = async {
            let chain = Chain(self.chained(&head, app, &index, [version, version]).await?);
            let version = chain.version(version).expect("the index names it");
            let bytes = 4 * codec::size(&version);
            Ok((version, bytes))
        };
        let key = CacheKey::Numbered(path, head.reseeded_at());
        self.needed(self.objects.cache.get_or_load(key, load).await)
    }

    /// As far as this node has heard.
    pub async fn standing(&self, app: AppId, version: Version) -> Result<Standing> {
        let (_, index) = self.index_with(app, version).await?;
        Ok(match index.in_stage() {
            Some(staged) if staged == version => Standing::Staged,
            _ if index.withdrawn.contains(&version) => {
                let stands = |it: &u32| !index.withdrawn.contains(&Version(*it));
                let nearest = [(1..version.0).rfind(stands), (version.0..).find(stands)];
                Standing::Withdrawn { between: nearest.map(|it| Version(it.unwrap_or_default())) }
            }
            _ => Standing::Released,
        })
    }

    /// The versions up to `last`, from the checkpoint that `first` is read from.
    pub async fn stored_versions(
        &self,
        app: AppId,
        [first, last]: [Version; 2],
    ) -> Result<Versions> {
        let (head, index) = self.index_with(app, last).await?;
        let whole = async |number| {
            let path = version_path(app, Version(number));
            let version: Arc<AppVersion> = self.objects.get_numbered(&head, path).await?;
            Ok(Arc::new(StoredVersion::alone(&version)))
        };
        let gets = Vec::from_iter((first.0.max(1)..=index.last_whole().min(last).0).map(&whole));
        let whole = stream::iter(gets).buffered(GETS_AT_ONCE).try_collect::<Versions>();
        let both = futures::try_join!(whole, self.chained(&head, app, &index, [first, last]));
        self.needed(both).map(|(whole, chained)| [whole, chained].concat())
    }

    async fn chained(
        &self,
        head: &Head,
        app: AppId,
        index: &AppIndex,
        [first, last]: [Version; 2],
    ) -> Outcome<Versions> {
        let paths = index.packs_for(first, last).iter().map(|pack| pack.path(app));
        let gets = Vec::from_iter(paths.map(|it| self.objects.get_numbered::<Versions>(head, it)));
        let packs: Vec<_> = stream::iter(gets).buffered(GETS_AT_ONCE).try_collect().await?;
        let all = packs.iter().flat_map(|pack| pack.iter()).chain(&index.recent);
        Ok(all.take_while(|it| it.version <= last).cloned().collect())
    }

    /// One that no `head` names may be left from a lost history, and its number be given out again.
    async fn index_with(&self, app: AppId, version: Version) -> Result<(Arc<Head>, Arc<AppIndex>)> {
        let find = async |head: Arc<Head>| {
            let apps = self.objects.apps(&head).await?;
            let names_it = (Version(1)..=apps.newest(app)).contains(&version);
            Outcome::Ok(names_it.then(|| (head, apps.0[&app].clone())))
        };
        if let Ok(Some(found)) = find(self.objects.latest()).await {
            return Ok(found);
        }
        find(self.objects.newest().await?).await?.ok_or_else(|| {
            Code::NotFound.error(format!("this app has no version {version}: publish it first"))
        })
    }

    /// Nothing ever replaces a version's object.
    fn needed<T>(&self, read: Outcome<T>) -> Result<T> {
        match read {
            Err(Fault::Gone(path)) => Err(self.objects.damage.note_missing(&path)),
            found => Ok(found?),
        }
    }
}
