//! What the engine remembers about a database, where no client's SQL can see it. It lies within the
//! database's pages, so it commits, replicates and moves with them.
//!
//! The replies to requests that had idempotency keys, and a mark for each interactive transaction that
//! committed, are [kept values](crate::kept). The ids of own tables, statistics, the count of a copy's batches, and
//! what a recovery notes, are in the side file: a second SQLite file, which most databases lack.
//! Up to 0.3.1 that had the replies and marks too.

use crate::host::Host;
use crate::kept::{Kept, Name};
use crate::meter::Stop;
use crate::shape::{Own, short_hash};
use crate::sqlite::{File, Handle, Host as _};
use crate::{Done, PAGE_BYTES};
use parking_lot::Mutex;
use rusqlite::OptionalExtension;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_formats::Unreadable;
use tidewater_formats::stored::{OWN, REPLY};
use tidewater_model::changes::UsedKey;
use tidewater_model::sql::{
    Access, Output, Session, SqlError, SqlRequest, TransactionId, batch_key,
};
use tidewater_model::updates::Since;
use tidewater_model::{Code, Epoch, Error, Position, Timestamp, limits};

const OWN_SCHEMA_KEY: &[u8] = b"";
/// It holds the epoch of the last recovery, which lost the marks of earlier transactions.
const RECOVERY_KEY: &[u8] = b"r";
/// Until it expires, a key that is unknown may be one that a recovery lost.
const LOST_KEYS_KEY: &[u8] = b"k";
const STATISTICS_KEY: &[u8] = b"s";
/// It holds how many batches of an import or a fork have been applied.
const BATCHES_KEY: &[u8] = b"b";
/// Marks a transaction that changed nothing, though the request that ended it did.
const LATER_WRITES: &[u8] = b"l";

/// How the keys of restores and loads begin. No recovery leaves one of those under way.
const OWN_KEYS: &str = "tidewater ";

/// The last byte of a [`Name`].
const IDEMPOTENCY_KEY: u8 = b'k';
const TRANSACTION: u8 = b't';

pub struct Side {
    /// As many as there have been calls at once.
    idle: Mutex<Vec<Handle>>,
    key_life: Duration,
}

impl Default for Side {
    fn default() -> Self {
        Self::new(limits::IDEMPOTENCY_KEY_LIFE)
    }
}

pub type Results = Vec<Result<Output, SqlError>>;

#[derive(Serialize, Deserialize)]
struct Remembered<R, S> {
    #[serde(with = "serde_bytes")]
    request: [u8; 16],
    results: R,
    session: S,
    position: Position,
    /// Up to 0.2.0 there was none, but every key lasted a day.
    made: Option<Timestamp>,
}

impl Side {
    pub fn new(key_life: Duration) -> Self {
        Self { idle: Mutex::default(), key_life }
    }

    pub fn own(&self, host: &Host<'_>) -> Result<Own, Stop> {
        if !host.draft.borrow().header.has_own_schema {
            return Ok(Own::default());
        }
        let (own, _) = self.get(host, OWN_SCHEMA_KEY)?.ok_or_else(damaged)?;
        OWN.decode(&own).map_err(|_| damaged())
    }

    pub fn set_own(&self, host: &Host<'_>, own: &Own) -> Result<(), Stop> {
        host.draft.borrow_mut().header.has_own_schema = true;
        self.put(host, OWN_SCHEMA_KEY, i64::MAX, &OWN.encode(own))
    }

    pub fn statistics(&self, host: &Host<'_>) -> Result<Option<Vec<u8>>, Stop> {
        Ok(self.get(host, STATISTICS_KEY)?.map(|(value, _)| value))
    }

    pub fn set_statistics(&self, host: &Host<'_>, value: &[u8]) -> Result<(), Stop> {
        self.put(host, STATISTICS_KEY, i64::MAX, value)
    }

    /// The first reply to this request, if it is a repeat.
    ///
    /// A kept reply is a piece of the past, so a token that may not read that far back is refused.
    /// A read-only request keeps no reply, and so has none to get.
    pub fn recall(&self, host: &Host<'_>, request: &SqlRequest) -> Result<Option<Done>, Stop> {
        let key = request.idempotency_key.as_ref().filter(|_| request.access != Access::ReadOnly);
        let Some(key) = key else { return Ok(None) };
        let look_up = |key: &str| self.kept(host, &key_name(short_hash(key.as_bytes())));
        // Before cluster version 4, a quoted key is kept with its quotes.
        let kept = match (look_up(key)?, unquoted(key)) {
            (None, Some(bare)) => look_up(&bare)?,
            (kept, _) => kept,
        };
        let Some((value, expires)) = kept else {
            return request.batch().map_or(Ok(None), |number| self.recall_batch(host, number));
        };
        if value.is_empty() {
            let message = "a request with this Idempotency-Key has run already, and doesn't run \
                           again. Its reply was lost with the database's home: read to find out \
                           what it did";
            return Err(Code::OutcomeUnknown.error(message).into());
        }
        let (first, made) = decode_reply(&value, expires).map_err(|_| damaged())?;
        // This comes first, or the two refusals would tell whether a guess at the request is right.
        if request.token_earliest.is_some_and(|earliest| made < earliest) {
            let message = "a request with this Idempotency-Key has run already, before this token \
                           was made, and doesn't run again: get its reply with the token that sent \
                           it, or with one made with --history";
            return Err(Code::Forbidden.error(message).into());
        }
        if first.request != digest(request) {
            return Err(Error::reused_key().into());
        }
        let Remembered { results, session, position, .. } = first;
        Ok(Some(Done {
            results,
            session,
            commit: None,
            rewrite: None,
            transaction: None,
            repeats: Some(position),
        }))
    }

    /// Lets a batch whose key is unknown run only if it is the next. Its key may have expired, or the
    /// batches before it may have been lost with disks that were put back.
    fn recall_batch(&self, host: &Host<'_>, number: u64) -> Result<Option<Done>, Stop> {
        let counted = self.get(host, BATCHES_KEY)?.map(|(it, _)| postcard::from_bytes::<u64>(&it));
        let before = number.saturating_sub(1);
        let is_next = match counted.transpose().map_err(|_| damaged())? {
            Some(applied) if number <= applied => {
                let (results, session, commit, rewrite, transaction, repeats) = Default::default();
                return Ok(Some(Done { results, session, commit, rewrite, transaction, repeats }));
            }
            Some(applied) => applied == before,
            // They are not counted before cluster version 5.
            None => {
                let name = key_name(short_hash(batch_key(before).as_bytes()));
                before == 0 || self.kept(host, &name)?.is_some()
            }
        };
        let lost = "the database's home lacks rows that were sent earlier, so nothing of the copy \
                    is kept: make it again";
        if is_next { Ok(None) } else { Err(Code::Conflict.error(lost).into()) }
    }

    fn count_batch(&self, host: &Host<'_>, number: u64, results: &Results) -> Result<(), Stop> {
        // Its last step is the `COMMIT`.
        let has_ended = |result: &Result<_, _>| match result {
            Ok(Output::Batch(steps)) => matches!(steps.last(), Some(Some(Ok(_)))),
            _ => false,
        };
        match Since::<5, _>::new(host.cluster_version, number) {
            Some(number) if results.iter().all(has_ended) => {
                self.put(host, BATCHES_KEY, i64::MAX, &encode(&*number))
            }
            _ => Ok(()),
        }
    }

    pub fn remember(
        &self,
        host: &Host<'_>,
        request: &SqlRequest,
        results: &Results,
        session: &Session,
    ) -> Result<(), Stop> {
        let Some(key) = &request.idempotency_key else { return Ok(()) };
        // A transaction that is open began after the recovery.
        if request.session.transaction.is_none()
            && !key.starts_with(OWN_KEYS)
            && host.has_committed()
            && has_side_keys(host)
            && let Some((_, until)) = self.get(host, LOST_KEYS_KEY)?
        {
            return Err(lost_keys(until));
        }
        if let Some(number) = request.batch() {
            self.count_batch(host, number, results)?;
        }
        // The token may come from a node whose clock is ahead, and must still get its own reply.
        let made = Some(host.now().max(request.token_earliest.unwrap_or_default()));
        let first =
            Remembered { request: digest(request), results, session, position: host.next, made };
        let (value, expires) = (REPLY.encode(&first), host.now().plus(self.key_life));
        let bare = unquoted(key).filter(|_| Since::<4, _>::new(host.cluster_version, ()).is_some());
        let hash = short_hash(bare.as_ref().unwrap_or(key).as_bytes());
        host.capture.borrow_mut().used_key = Some(UsedKey { hash, expires });
        self.keep(host, &key_name(hash), expires, &value)
    }

    /// Keeps a key whose reply is lost, so that its request doesn't run again.
    pub fn bar(&self, host: &Host<'_>, key: &UsedKey) -> Result<(), Stop> {
        self.keep(host, &key_name(key.hash), key.expires, &[])
    }

    /// Refuses each write under an unknown key until then, as it may be a repeat.
    pub fn bar_unknown(&self, host: &Host<'_>, until: Timestamp) -> Result<(), Stop> {
        self.put(host, LOST_KEYS_KEY, until.0, &[])?;
        let last = &mut host.draft.borrow_mut().header.side_keys_until;
        *last = Some(until).max(*last);
        Ok(())
    }

    /// Some may have expired.
    pub fn keys(&self, host: &Host<'_>) -> Result<Vec<UsedKey>, Stop> {
        let names = Kept(host).names()?.into_iter();
        let keys = names.filter_map(|([hash @ .., kind], expires)| {
            (kind == IDEMPOTENCY_KEY).then_some(UsedKey { hash, expires })
        });
        Ok(keys.chain(self.side_keys(host)?).collect())
    }

    fn side_keys(&self, host: &Host<'_>) -> Result<Vec<UsedKey>, Stop> {
        if !has_side_keys(host) {
            return Ok(Vec::new());
        }
        self.with_handle(host, |handle| {
            let sql = "SELECT key, expires FROM kept WHERE length(key) = 16";
            let key = |row: &rusqlite::Row<'_>| {
                Ok(UsedKey { hash: row.get(0)?, expires: Timestamp(row.get(1)?) })
            };
            handle.prepare(sql)?.query_map([], key)?.collect()
        })
    }

    pub fn note_recovery(&self, host: &Host<'_>, epoch: Epoch) -> Result<(), Stop> {
        self.put(host, RECOVERY_KEY, i64::MAX, &encode(&epoch))
    }

    /// Notes that the request has committed writes, if it has: `its_own` if they include those of the
    /// transaction that it names.
    pub fn mark_commit(
        &self,
        host: &Host<'_>,
        request: &SqlRequest,
        its_own: bool,
    ) -> Result<(), Stop> {
        let id = request.session.transaction.filter(|_| request.access == Access::ReadWrite);
        let Some(id) = id.filter(|_| host.has_committed()) else { return Ok(()) };
        let mark = if its_own { &[] } else { LATER_WRITES };
        self.keep(host, &commit_name(id), host.now().plus(self.key_life), mark)
    }

    /// Why a transaction is not open. A client that lost the reply to its `COMMIT` still names it.
    pub fn why_ended(&self, host: &Host<'_>, id: TransactionId) -> Result<Error, Stop> {
        if let Some((recovery, _)) = self.get(host, RECOVERY_KEY)?
            && epoch_of(id) < postcard::from_bytes(&recovery).map_err(|_| damaged())?
        {
            return Ok(Code::OutcomeUnknown.error(
                "the transaction ended when its database was recovered from the lake. If its COMMIT \
                 had been sent, read to find out whether it was applied",
            ));
        }
        Ok(match self.kept(host, &commit_name(id))? {
            Some((mark, _)) if mark == LATER_WRITES => Code::OutcomeUnknown.error(
                "an earlier request ended this transaction with nothing of it applied, and then made \
                 other writes. Its reply was lost: read to find out what they did",
            ),
            Some(_) => Code::OutcomeUnknown.error(
                "an earlier request of this transaction has committed, and its reply was lost: don't \
                 run the transaction again. Any new statement since that COMMIT was not run",
            ),
            None => Code::Conflict.error(
                "the transaction is no longer open, as it idled too long, a reply was lost or its \
                 database's home changed, or it had to give way to another writer: start it again from BEGIN",
            ),
        })
    }

    fn kept(&self, host: &Host<'_>, name: &Name) -> Result<Option<(Vec<u8>, Timestamp)>, Stop> {
        match Kept(host).get(name)? {
            None if has_side_keys(host) => {
                self.get(host, name.strip_suffix(&[IDEMPOTENCY_KEY]).unwrap_or(name))
            }
            found => Ok(found),
        }
    }

    fn keep(
        &self,
        host: &Host<'_>,
        name: &Name,
        until: Timestamp,
        value: &[u8],
    ) -> Result<(), Stop> {
        self.date_side_keys(host);
        Kept(host).put(name, until, value)
    }

    /// The side file gets no more keys, so those that an earlier version left expire within one life.
    fn date_side_keys(&self, host: &Host<'_>) {
        let last = match host.page_count(File::Side) {
            0 => Timestamp::default(),
            _ => host.now().plus(self.key_life.max(limits::IDEMPOTENCY_KEY_LIFE)),
        };
        host.draft.borrow_mut().header.side_keys_until.get_or_insert(last);
    }

    /// A value of the side file that has not expired, and when it will.
    fn get(&self, host: &Host<'_>, key: &[u8]) -> Result<Option<(Vec<u8>, Timestamp)>, Stop> {
        if host.page_count(File::Side) == 0 {
            return Ok(None);
        }
        self.with_handle(host, |handle| {
            let sql = "SELECT value, expires FROM kept WHERE key = ?1 AND expires > ?2";
            let mut statement = handle.prepare_cached(sql)?;
            statement
                .query_row((key, host.now().0), |row| Ok((row.get(0)?, Timestamp(row.get(1)?))))
                .optional()
        })
    }

    fn put(&self, host: &Host<'_>, key: &[u8], expires: i64, value: &[u8]) -> Result<(), Stop> {
        self.date_side_keys(host);
        self.with_handle(host, |handle| {
            let sql = "REPLACE INTO kept VALUES (?1, ?2, ?3)";
            handle.prepare_cached(sql)?.execute((key, expires, value)).map(drop)
        })
    }

    fn with_handle<T>(
        &self,
        host: &Host<'_>,
        work: impl FnOnce(&Handle) -> rusqlite::Result<T>,
    ) -> Result<T, Stop> {
        let exists = host.page_count(File::Side) > 0;
        let idle = self.idle.lock().pop();
        let handle = match idle.filter(|_| exists) {
            Some(handle) => handle,
            None => open(exists)?,
        };
        let result = work(&handle)?;
        if handle.forget_pages() {
            self.idle.lock().push(handle);
        }
        Ok(result)
    }
}

fn open(exists: bool) -> rusqlite::Result<Handle> {
    let handle = Handle::open(File::Side)?;
    handle.pragma_update(None, "page_size", PAGE_BYTES as u32)?;
    handle.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA temp_store = MEMORY")?;
    if !exists {
        handle.execute_batch("CREATE TABLE kept(key PRIMARY KEY, expires, value) WITHOUT ROWID")?;
    }
    Ok(handle)
}

/// A reply, and when it was made.
fn decode_reply(
    value: &[u8],
    expires: Timestamp,
) -> Result<(Remembered<Results, Session>, Timestamp), Unreadable> {
    let reply: Remembered<_, _> = REPLY.decode(value)?;
    let made = reply.made.unwrap_or(expires.minus(Duration::from_hours(24)));
    Ok((reply, made))
}

/// A transaction's id begins with the epoch in which it was given out.
pub fn in_epoch(random: u128, epoch: Epoch) -> TransactionId {
    TransactionId(u128::from(epoch.0) << 96 | random >> 32)
}

/// The epoch that a transaction began in.
pub fn epoch_of(id: TransactionId) -> Epoch {
    Epoch((id.0 >> 96) as u32)
}

fn has_side_keys(host: &Host<'_>) -> bool {
    host.page_count(File::Side) > 0
        && host.draft.borrow().header.side_keys_until.is_none_or(|last| host.now() < last)
}

fn name(random: [u8; 16], kind: u8) -> Name {
    std::array::from_fn(|at| *random.get(at).unwrap_or(&kind))
}

/// What a key says if it is a quoted string, which is how the IETF's draft has clients write it.
fn unquoted(key: &str) -> Option<String> {
    let (mut inside, mut bare) = (key.strip_prefix('"')?.strip_suffix('"')?.chars(), String::new());
    while let Some(next) = inside.next() {
        bare.push(match next {
            '"' => return None,
            '\\' => inside.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            plain => plain,
        });
    }
    Some(bare)
}

fn key_name(hash: [u8; 16]) -> Name {
    name(hash, IDEMPOTENCY_KEY)
}

fn commit_name(id: TransactionId) -> Name {
    name(id.0.to_le_bytes(), TRANSACTION)
}

/// Leaves out the session, which a client that has lost a reply may have lost too.
fn digest(request: &SqlRequest) -> [u8; 16] {
    short_hash(&encode(&request.commands))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory can't fail")
}

fn lost_keys(until: Timestamp) -> Stop {
    let message = format!(
        "this request did not run now, but may have run before: the database was recovered from the \
         lake, which lacks the Idempotency-Keys that an earlier version of Tidewater took. Until \
         {until}, read to find out, and send writes without a key"
    );
    Code::OutcomeUnknown.error(message).into()
}

fn damaged() -> Stop {
    Code::Unavailable.error("the database's side file is damaged: restore it from history").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_that_an_earlier_tidewater_kept_is_dated_by_its_expiry() {
        // The request's hash, one result of a sequence, a new session, and the position 1.5.
        let value = [&[7; 16][..], &[1, 0, 2], &[0; 5], &[1, 5]].concat();
        let expires = Timestamp(9).plus(Duration::from_hours(24));
        let (reply, made) = decode_reply(&value, expires).unwrap();
        assert_eq!((reply.results, made), (vec![Ok(Output::Sequence)], Timestamp(9)));
        assert_eq!(reply.position.to_string(), "1.5");
    }

    #[test]
    fn the_keys_and_marks_in_an_earlier_side_file_last_their_time() {
        let (side, mut pages) = (Side::default(), crate::MemoryPages::default());
        let (day, id) = (Timestamp::default().plus(side.key_life), TransactionId(7));
        let mut at = |now, work: &dyn Fn(&Host<'_>) -> Result<(), Stop>| {
            let context = crate::Context { now, ..crate::Context::new(&mut pages, None) };
            let delta = Host::serve(context, |host| {
                work(host).and_then(|()| Ok(host.draft.borrow_mut().delta()?))
            });
            pages.apply(&delta.map_err(Stop::into_error).unwrap());
        };
        at(Timestamp(0), &|host| {
            side.put(host, &[1; 16], day.0, b"reply")?;
            side.put(host, &[&id.0.to_le_bytes()[..], b"t"].concat(), day.0, b"")?;
            host.draft.borrow_mut().header.side_keys_until = None;
            Ok(())
        });
        at(Timestamp(1), &|host| side.bar(host, &UsedKey { hash: [2; 16], expires: day }));
        at(Timestamp(day.0 - 1), &|host| {
            assert_eq!(side.kept(host, &key_name([1; 16]))?, Some((b"reply".to_vec(), day)));
            assert_eq!(side.why_ended(host, id)?.code, Code::OutcomeUnknown);
            assert_eq!(side.keys(host)?.len(), 2);
            Ok(())
        });
        at(Timestamp(day.0 + 1), &|host| {
            assert!(!has_side_keys(host));
            Ok(())
        });
    }

    #[test]
    fn golden_bytes_keep_their_meaning() {
        tidewater_golden::stored::<Own>("own", OWN);
        tidewater_golden::stored::<Remembered<Results, Session>>("reply", REPLY);
        tidewater_golden::fixed::<Own>("own-in-fingerprint");
        tidewater_golden::fixed::<tidewater_model::sql::Command>("command-in-digest");
    }
}
