//! Signs and verifies tokens with the keys in a folder, and follows changes to that folder.
//!
//! A signature is checked once and remembered, but only until the set of keys changes. Expiry and
//! revocation are checked every time.

use crate::keys::{TokenKey, read_token_keys, reread_token_keys};
use crate::revoked::Revoked;
use crate::{Grant, Revocation, Scope, TokenId};
use jsonwebtoken::{Algorithm, Header};
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use std::io;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tidewater_model::config::ClusterConfig;
use tidewater_model::{Code, DbId, Error, Moment, Result, Timestamp};

/// The longest that a retired key's tokens go on working.
const RESCAN_PERIOD: Duration = Duration::from_secs(1);
/// About 30 MB when full. Past it, the least used tokens have their signature checked again.
const REMEMBERED_TOKENS: usize = 200_000;
const TOKEN_BYTES: usize = 2048;
/// Further than this, no clock that dates tokens is ahead of the cluster's time.
const MOST_AHEAD: Duration = Duration::from_secs(5);
const MICROS_PER_SECOND: i64 = 1_000_000;

/// Cheap to clone.
#[derive(Clone)]
pub struct Authority(Arc<Shared>);

struct Shared {
    /// Gives the folder as it is now.
    folder: Box<dyn Fn() -> PathBuf + Send + Sync>,
    needs_tokens: bool,
    keyring: RwLock<Arc<Keyring>>,
    revoked: RwLock<Revoked>,
    may_lack_revocations: AtomicBool,
    has_lease_ended: AtomicBool,
    has_edge_lease: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    withdrawals: AtomicU64,
    recorder: OnceLock<Box<Recorder>>,
    clock: OnceLock<Box<dyn Fn() -> Timestamp + Send + Sync>>,
}

/// Puts a caller's query of an app, at a moment, in the audit trail.
type Recorder = dyn Fn(&Grant, &str, Option<Moment>) -> Recording + Send + Sync;
type Recording = Pin<Box<dyn Future<Output = Result<()>> + Send>>;

struct Keyring {
    keys: Vec<TokenKey>,
    /// The newest key. If none is left, it is the last that there was, and its tokens are refused.
    signer: TokenKey,
    /// Keyed by hash, so that neither memory nor the time of a lookup gives a token away.
    verified: Cache<blake3::Hash, Grant>,
}

/// What is known of one token, for a connection that keeps it.
#[derive(Default)]
pub struct Recalled {
    /// The grant, and the [`Authority::withdrawals`] before it was last found to be good.
    last: Option<(Grant, u64)>,
}

impl Recalled {
    /// Whether the token has been found to be good.
    pub fn is_known(&self) -> bool {
        self.last.is_some()
    }
}

#[derive(Serialize, Deserialize)]
struct Claims {
    scope: Scope,
    /// Whole seconds are too coarse to order a token against a revocation.
    iat_us: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    exp: Option<i64>,
    /// Tokens of 0.2.0 and earlier have neither of these.
    jti: Option<TokenId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<Arc<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    maker: Option<TokenId>,
    /// The maker's own makers. Tokens of 0.3.0 and earlier name no admin's token as a maker.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_makers: Vec<TokenId>,
    /// Its database's last revocation, or zero. Tokens of 0.3.1 and earlier name none.
    #[serde(skip_serializing_if = "Option::is_none")]
    follows: Option<Timestamp>,
}

impl Authority {
    /// For a node. It rereads the folder in the background for as long as it lives.
    pub fn open(config: &ClusterConfig) -> io::Result<Self> {
        let started_with = config.clone();
        let folder = move || tidewater_net::keys_folder(&started_with);
        let authority = Self::read(folder, config.needs_tokens())?;
        if config.needs_tokens() {
            let shared = Arc::downgrade(&authority.0);
            std::thread::Builder::new().name("token-keys".into()).spawn(move || {
                while let Some(authority) = shared.upgrade().map(Self) {
                    authority.rescan();
                    drop(authority);
                    std::thread::sleep(RESCAN_PERIOD);
                }
            })?;
        }
        Ok(authority)
    }

    /// For a command that signs with the keys at hand.
    pub fn from_folder(folder: &Path) -> io::Result<Self> {
        let folder = folder.to_owned();
        Self::read(move || folder.clone(), true)
    }

    fn read(
        folder: impl Fn() -> PathBuf + Send + Sync + 'static,
        needs_tokens: bool,
    ) -> io::Result<Self> {
        let keys = read_token_keys(&folder())?;
        let signer = keys.last().expect("there is a key, or an error").clone();
        Ok(Self(Arc::new(Shared {
            folder: Box::new(folder),
            needs_tokens,
            keyring: RwLock::new(Keyring::new(keys, signer)),
            revoked: RwLock::default(),
            may_lack_revocations: AtomicBool::new(false),
            has_lease_ended: AtomicBool::new(false),
            has_edge_lease: OnceLock::new(),
            withdrawals: AtomicU64::new(0),
            recorder: OnceLock::new(),
            clock: OnceLock::new(),
        })))
    }

    pub fn needs_tokens(&self) -> bool {
        self.0.needs_tokens
    }

    /// Signs a token. Without a `life` it never expires.
    pub fn issue(&self, scope: Scope, life: Option<Duration>) -> (String, Grant) {
        self.issue_for(&Grant::UNCHECKED, None, scope, life)
    }

    /// Signs a token that `caller` has asked for. The name should have passed [`Grant::check_name`],
    /// and the caller [`Grant::check_may_make`].
    pub fn issue_for(
        &self,
        caller: &Grant,
        name: Option<&str>,
        scope: Scope,
        life: Option<Duration>,
    ) -> (String, Grant) {
        self.issue_at(self.now(), caller, name, scope, life)
    }

    /// The same, by another clock than this node's.
    pub fn issue_at(
        &self,
        now: Timestamp,
        caller: &Grant,
        name: Option<&str>,
        scope: Scope,
        life: Option<Duration>,
    ) -> (String, Grant) {
        let exp = life.map(|life| (now.plus(life).0 / MICROS_PER_SECOND).saturating_add(1));
        let claims = Claims {
            follows: scope.database().map(|db| self.last_revocation(db)),
            scope,
            iat_us: now,
            exp,
            jti: Some(TokenId::new(rand::random(), exp.map(time_of)).made_by(caller.only_app())),
            name: name.map(Arc::from),
            maker: caller.id,
            earlier_makers: caller.makers().to_vec(),
        };
        let key = &self.rescan().signer;
        let header = Header { kid: Some(key.id.clone()), ..Header::new(Algorithm::EdDSA) };
        let token = jsonwebtoken::encode(&header, &claims, &key.signing);
        (token.expect("the key was checked when it was read"), claims.into())
    }

    /// Refuses these tokens from now on. Says whether that is news.
    pub fn revoke(&self, revocation: Revocation) -> bool {
        // The count rises under the lock, or a second caller could return before the first had raised it.
        let mut revoked = self.0.revoked.write();
        let is_news = revoked.add(revocation);
        self.0.withdrawals.fetch_add(is_news.into(), SeqCst);
        is_news
    }

    /// It rises whenever a token may have been revoked, or have lost its key.
    pub fn withdrawals(&self) -> u64 {
        self.0.withdrawals.load(SeqCst)
    }

    /// The latest revocation of a database's tokens that this node knows of, or zero. A new token names
    /// it, and any later one voids that token, so whoever makes one must first have learnt the last.
    pub fn last_revocation(&self, db: DbId) -> Timestamp {
        self.0.revoked.read().last_of(db)
    }

    /// Whether its token had expired by `time`, or a later revocation had replaced it.
    pub fn is_needless(&self, revocation: Revocation, time: Timestamp) -> bool {
        self.0.revoked.read().is_needless(revocation, time)
    }

    /// While this is set, every token gets `UNAVAILABLE`.
    pub fn set_may_lack_revocations(&self, may_lack: bool) {
        self.0.may_lack_revocations.store(may_lack, Relaxed);
    }

    /// The same, for a lake node that has long been cut off.
    pub fn set_has_lease_ended(&self, has_ended: bool) {
        self.0.has_lease_ended.store(has_ended, Relaxed);
    }

    /// For an edge, whose lease brings it the revocations.
    pub fn tell_lease_with(&self, has_lease: impl Fn() -> bool + Send + Sync + 'static) {
        self.0.has_edge_lease.get_or_init(|| Box::new(has_lease));
    }

    /// Whether this is an edge with no lease, so that a token which it takes may have been revoked long ago.
    pub fn lacks_edge_lease(&self) -> bool {
        self.0.needs_tokens && self.0.has_edge_lease.get().is_some_and(|has_lease| !has_lease())
    }

    pub fn check_has_revocations(&self) -> Result<()> {
        if self.0.has_lease_ended.load(Relaxed) {
            return Err(Code::Unavailable.error(
                "this node has reached neither the store nor the catalog within its lease, so it \
                 can't tell which tokens are revoked: use another node",
            ));
        }
        if !self.0.may_lack_revocations.load(Relaxed) {
            return Ok(());
        }
        Err(Code::Unavailable.error(
            "this node has reached no other since it started, so it can't tell which tokens are \
             revoked: use another node",
        ))
    }

    /// Gives it the cluster's time, by which tokens are dated and expire.
    pub fn tell_time_with(&self, clock: impl Fn() -> Timestamp + Send + Sync + 'static) {
        self.0.clock.get_or_init(|| Box::new(clock));
    }

    /// The cluster's time, or this machine's in a command that signs with the keys at hand.
    pub fn now(&self) -> Timestamp {
        // Own clock: such a command has no other.
        self.0.clock.get().map_or_else(Timestamp::now, |clock| clock())
    }

    fn check_expiry(&self, grant: &Grant) -> Result<()> {
        match grant.expires_at.filter(|end| *end <= self.now()) {
            Some(end) => Err(refused(&format!("this token expired at {end}"))),
            None => Ok(()),
        }
    }

    /// Up to 0.3.1 a database's tokens were revoked by their dates, which one that is dated ahead outlives.
    fn check_date(&self, grant: &Grant) -> Result<()> {
        let goes_by_date = grant.scope.database().is_some() && grant.follows.is_none();
        if goes_by_date && grant.issued_at > self.now().plus(MOST_AHEAD) {
            return Err(refused(&format!("this token is dated ahead, at {}", grant.issued_at)));
        }
        Ok(())
    }

    pub fn record_queries_with(
        &self,
        recorder: impl Fn(&Grant, &str, Option<Moment>) -> Recording + Send + Sync + 'static,
    ) {
        self.0.recorder.get_or_init(|| Box::new(recorder));
    }

    /// For a door other than the gateway, which records its own calls.
    pub async fn record_query(&self, caller: &Grant, app: &str, at: Option<Moment>) -> Result<()> {
        let starting = || Code::Unavailable.error("this node is starting: try again");
        self.0.recorder.get().ok_or_else(starting)?(caller, app, at).await
    }

    /// Says who bears `token`, or refuses with `UNAUTHORIZED`. On a cluster that needs no tokens,
    /// everyone is an admin.
    pub fn verify(&self, token: Option<&str>) -> Result<Grant> {
        let grant = self.grant_of(token, |token, hash| self.check_signature(token, hash).map(Some));
        self.check_standing(grant?.expect("its signature has been checked"))
    }

    /// As [`Authority::verify`], for a caller that can't wait for a signature to be checked or for the keys
    /// to be read. It gives `None` if the token would need that. `recalled` must be kept with this token alone.
    pub fn recall<'a>(
        &self,
        token: Option<&str>,
        recalled: &'a mut Recalled,
    ) -> Result<Option<&'a Grant>> {
        let withdrawals = self.withdrawals();
        match &recalled.last {
            Some((grant, checked)) if *checked == withdrawals => {
                self.check_expiry(grant)?;
                self.check_has_revocations_if_needed()?;
            }
            _ => {
                recalled.last = None;
                let Some(grant) = self.grant_of(token, |_, _| Ok(None))? else { return Ok(None) };
                recalled.last = Some((self.check_standing(grant)?, withdrawals));
            }
        }
        Ok(recalled.last.as_ref().map(|(grant, _)| grant))
    }

    /// The token's remembered grant, or else whatever `read` makes of it.
    fn grant_of(
        &self,
        token: Option<&str>,
        read: impl FnOnce(&str, blake3::Hash) -> Result<Option<Grant>>,
    ) -> Result<Option<Grant>> {
        if !self.0.needs_tokens {
            return Ok(Some(Grant::UNCHECKED));
        }
        let token = token.filter(|token| !token.is_empty());
        let token = token.ok_or_else(|| refused("this request has no token"))?;
        if token.len() > TOKEN_BYTES {
            return Err(malformed());
        }
        let hash = blake3::hash(token.as_bytes());
        let remembered = self.0.keyring.read().verified.get(&hash);
        remembered.map_or_else(|| read(token, hash), |grant| Ok(Some(grant)))
    }

    fn check_standing(&self, grant: Grant) -> Result<Grant> {
        self.check_expiry(&grant)?;
        if self.0.needs_tokens && self.0.revoked.read().voids(&grant) {
            return Err(refused("this token was revoked"));
        }
        self.check_has_revocations_if_needed().map(|()| grant)
    }

    fn check_has_revocations_if_needed(&self) -> Result<()> {
        if self.0.needs_tokens { self.check_has_revocations() } else { Ok(()) }
    }

    fn check_signature(&self, token: &str, hash: blake3::Hash) -> Result<Grant> {
        let id = jsonwebtoken::decode_header(token).ok().and_then(|header| header.kid);
        let id = id.ok_or_else(malformed)?;
        let mut keyring = self.0.keyring.read().clone();
        if keyring.key(&id).is_none() {
            // Another node may have seen a new key first.
            keyring = self.rescan();
        }
        let key = keyring.key(&id).ok_or_else(|| {
            refused("this token's key was retired, is not on this node, or is another cluster's")
        })?;
        let mut grant = Grant::from(key.claims_of::<Claims>(token).ok_or_else(malformed)?);
        self.check_date(&grant)?;
        // Only the signed part counts, so no other spelling of a token has another id.
        let signed = blake3::hash(token.rsplit_once('.').unwrap_or_default().0.as_bytes());
        let unique = u64::from_be_bytes(*signed.as_bytes().first_chunk().expect("32 bytes"));
        grant.id.get_or_insert(TokenId::new(unique, grant.expires_at));
        keyring.verified.insert(hash, grant.clone());
        Ok(grant)
    }

    fn rescan(&self) -> Arc<Keyring> {
        let current = self.0.keyring.read().clone();
        let keys = reread_token_keys(&(self.0.folder)(), &current.keys);
        if keys.iter().map(|key| &key.id).eq(current.keys.iter().map(|key| &key.id)) {
            return current;
        }
        tracing::info!(keys = keys.len(), "the token keys changed");
        let signer = keys.last().unwrap_or(&current.signer).clone();
        let fresh = Keyring::new(keys, signer);
        *self.0.keyring.write() = fresh.clone();
        self.0.withdrawals.fetch_add(1, SeqCst);
        fresh
    }
}

impl Keyring {
    fn new(keys: Vec<TokenKey>, signer: TokenKey) -> Arc<Self> {
        Arc::new(Self { keys, signer, verified: Cache::new(REMEMBERED_TOKENS) })
    }

    fn key(&self, id: &str) -> Option<&TokenKey> {
        self.keys.iter().find(|key| key.id == id)
    }
}

impl From<Claims> for Grant {
    fn from(claims: Claims) -> Self {
        let Claims { scope, iat_us, exp, jti, name, maker, earlier_makers, follows } = claims;
        let makers = maker.map(|maker| earlier_makers.into_iter().chain([maker]).collect());
        Self {
            id: jti,
            makers,
            name,
            scope,
            issued_at: iat_us,
            follows,
            expires_at: exp.map(time_of),
        }
    }
}

fn time_of(seconds: i64) -> Timestamp {
    Timestamp(seconds.saturating_mul(MICROS_PER_SECOND))
}

fn malformed() -> Error {
    refused("this token is damaged, or is not one of Tidewater's")
}

fn refused(cause: &str) -> Error {
    Code::Unauthorized.error(format!(
        "{cause}: make one with `tidewater token create`, and give it to your client \
         or send it as `Authorization: Bearer TOKEN`"
    ))
}
