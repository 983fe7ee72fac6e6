//! The keys that sign requests to the store. They are looked for on the network only if the
//! operator asks for that. Keys in a file are read again as it changes, since temporary ones expire.

use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use object_store::{CredentialProvider, RetryConfig, StaticCredentialProvider};
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::config::{ClusterConfig, Role};

const FILE: &str = "store.key";
const REREAD_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Keys {
    pub access: String,
    pub secret: String,
    pub session_token: Option<String>,
}

/// Makes the embedded store's secret, unless it exists.
pub fn make_keys(folder: &Path) -> io::Result<()> {
    if folder.join(FILE).exists() {
        return Ok(());
    }
    std::fs::create_dir_all(folder)?;
    let secret = Alphanumeric.sample_string(&mut rand::rng(), 40);
    tidewater_net::write_file(&folder.join(FILE), secret, tidewater_net::FileKind::NewSecret)
}

impl Keys {
    pub fn provider(config: &ClusterConfig) -> io::Result<AwsCredentialProvider> {
        let is_external = config.with_role(Role::Store).next().is_none();
        if let Some(path) = std::env::var_os("AWS_SHARED_CREDENTIALS_FILE").filter(|_| is_external)
        {
            let profile = std::env::var("AWS_PROFILE").unwrap_or("default".into());
            return Ok(Arc::new(KeyFile::open(path.into(), profile)?));
        }
        if config.store.use_role {
            return of_role(config);
        }
        let Self { access, secret, session_token } = Self::load(config)?;
        if session_token.is_some() {
            tracing::warn!(
                "AWS_SESSION_TOKEN will expire, and a process can't be given a new one: \
                 keep the keys in a file, and name it in AWS_SHARED_CREDENTIALS_FILE"
            );
        }
        let keys = AwsCredential { key_id: access, secret_key: secret, token: session_token };
        Ok(Arc::new(StaticCredentialProvider::new(keys)))
    }

    pub fn load(config: &ClusterConfig) -> io::Result<Self> {
        if config.with_role(Role::Store).next().is_some() {
            let file = config.keys.join(FILE);
            let secret = std::fs::read_to_string(&file)
                .map_err(|e| io::Error::other(format!("can't read {}: {e}", file.display())))?;
            return Ok(Self { access: "tidewater".into(), secret, session_token: None });
        }
        let required = |name| {
            std::env::var(name).map_err(|_| {
                io::Error::other(format!("set {name} to reach the S3 store, or `store.use_role`"))
            })
        };
        Ok(Self {
            access: required("AWS_ACCESS_KEY_ID")?,
            secret: required("AWS_SECRET_ACCESS_KEY")?,
            session_token: std::env::var("AWS_SESSION_TOKEN").ok(),
        })
    }
}

/// The S3 library's own search, which renews what it finds. Only the keys are taken from that client,
/// so no variable can send the lake elsewhere.
fn of_role(config: &ClusterConfig) -> io::Result<AwsCredentialProvider> {
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(&config.store.bucket)
        .with_region(&config.store.region)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    Ok(builder.build()?.credentials().clone())
}

/// A credentials file in the AWS tools' format.
#[derive(Debug)]
struct KeyFile {
    path: PathBuf,
    profile: String,
    last_read: Mutex<(Instant, Arc<AwsCredential>)>,
}

impl KeyFile {
    fn open(path: PathBuf, profile: String) -> io::Result<Self> {
        let last_read = Mutex::new((Instant::now(), read_profile(&path, &profile)?));
        Ok(Self { path, profile, last_read })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for KeyFile {
    type Credential = AwsCredential;

    /// Keeps the keys that it has if the file can't be read, as in the middle of a rewrite.
    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (read_at, keys) = &mut *self.last_read.lock();
        if read_at.elapsed() >= REREAD_TIME {
            *read_at = Instant::now();
            match read_profile(&self.path, &self.profile) {
                Ok(fresh) => *keys = fresh,
                Err(error) => {
                    tracing::warn!(%error, "keeping the store's keys that were read before")
                }
            }
        }
        Ok(keys.clone())
    }
}

fn read_profile(path: &Path, profile: &str) -> io::Result<Arc<AwsCredential>> {
    let unusable = |cause| io::Error::other(format!("can't use {}: {cause}", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| unusable(error.to_string()))?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let heading = format!("[{profile}]");
    let section = lines.skip_while(|line| !line.starts_with(&heading)).skip(1);
    let settings =
        section.take_while(|line| !line.starts_with('[')).flat_map(|l| l.split_once('='));
    let get = |name: &str| {
        let (_, value) = settings.clone().find(|(key, _)| key.trim().eq_ignore_ascii_case(name))?;
        Some(value.trim().to_string()).filter(|value| !value.is_empty())
    };
    let need =
        |name| get(name).ok_or_else(|| unusable(format!("it has no {name} under {heading}")));
    Ok(Arc::new(AwsCredential {
        key_id: need("aws_access_key_id")?,
        secret_key: need("aws_secret_access_key")?,
        token: get("aws_session_token"),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn renewed_keys_are_read_and_a_broken_file_keeps_the_last() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let write = |token: &str| {
            let text = format!(
                "\u{feff}[other]\r\naws_session_token = no\r\n[lake]\r\n# aws_session_token = no\r\n\
                 aws_access_key_id=A\r\n AWS_SECRET_ACCESS_KEY = s/+=\r\naws_session_token = {token}"
            );
            std::fs::write(file.path(), text).unwrap();
        };
        write("first==");
        let refusal = KeyFile::open(file.path().into(), "other".into()).unwrap_err().to_string();
        assert!(refusal.contains("no aws_access_key_id under [other]"), "{refusal}");
        let keys = KeyFile::open(file.path().into(), "lake".into()).unwrap();
        let later = async || {
            keys.last_read.lock().0 -= REREAD_TIME;
            keys.get_credential().await.unwrap()
        };
        let first = later().await;
        assert_eq!((&*first.secret_key, first.token.as_deref()), ("s/+=", Some("first==")));
        write("second");
        assert_eq!(later().await.token.as_deref(), Some("second"));
        std::fs::write(file.path(), "[lake]").unwrap();
        assert_eq!(later().await.token.as_deref(), Some("second"));
    }
}
