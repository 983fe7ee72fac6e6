//! An edge's checkpoints, ledgers and spool files.

use super::log::{Base, LogId};
use super::model::*;
use super::{Varying, convert, next, take, take_if_any};
use crate::codec::encode;
use serde::{Serialize, de::SeqAccess};
use std::collections::BTreeMap;
use std::ops::Range;

const PACKED_VERSIONS: usize = 64;

frozen! {
    struct Checkpoint { generation: u64, base: Base, state: Bytes, queues: Vec<Queue> }
    struct Queue { confirmed: u64, end: u64, segments: Vec<Segment> }
    struct Segment { queue: u32, first: u64, end: u64, first_time: Time, blocks: Vec<Block> }
    struct Block { db: u64, end: u32, weight: u32 }
    struct Ledger { id: u64, bytes: u64, first_bytes: u64, versions: u64 }
    struct Pack { id: u32, kind: PackKind, serial: u64, bytes: u64 }
    enum PackKind { Images, Links }

    struct State {
        time: Time, term: u64, region: Option<String>, registered: bool, closed: bool,
        retired: bool, databases: Vec<(u64, Database)>, arriving: BTreeMap<u64, Arriving>,
        gone: Vec<(u64, Gone)>, routes: Vec<GroupRoute>, versions: Logged, confirmed_versions: u64,
        staged: BTreeMap<u64, Bytes>, births: u64, trash: Vec<FileId>,
        #[serde(skip_deserializing)] lineage: Lineage,
        #[serde(skip_deserializing)] pending_parts: Vec<PendingPart>,
    }
    struct Database { identity: Identity, position: Position, stored: Stored, sealed_for: Option<u32> }
    /// 0.2.0 stored the first two as `false` and `true`.
    enum Hidden { No, FromClients, FromAll }
    struct Arriving { epoch: u32, stamp: Stamp, stored: Stored, last_heard: Time }
    pub struct Stamp { term: u64, round: u64 }
    struct Stored { born: u64, extent: Extent }
    struct Extent { revision: u64, pages: u32 }
    struct FileId { db: u64, born: u64 }
    struct Gone { epoch: u32, fate: Fate }
    enum Fate { Deleted, MovedTo(u32), RefusedFrom(u32) }
    #[derive(Default)]
    struct Lineage {
        is_inherited: Option<bool>, mark: Time, mark_term: u64, gaps: Vec<Range<Time>>,
        heard: Heard, taken_at: Time, checked_at: Time, reseeded_at: Time, stopped: Option<Rift>,
        is_rejoining: bool, void: Option<Void>,
    }
    struct Void { ends: Vec<u64>, kept: BTreeMap<u64, Time> }
    struct PendingPart { db: u64, key: u128, number: u64 }
    #[derive(Default)]
    struct App { packs: Vec<Bytes>, whole: Vec<AppVersion>, last_change_of_data: u32 }

    enum Frame { Databases(Bytes), Gone(Bytes), Versions(Logged), Heads(Vec<(FileId, u32, Head)>) }
    struct Place { pack: u32, offset: u32 }
    struct Head {
        revision: u64, pages: u8, image: Place, image_pages: u8, edited: u64, links: u8,
        last_link: Place, last_link_bytes: u32, first_link_pack: u32, chain_bytes: u32,
    }
}

#[derive(Serialize)]
pub struct Identity {
    name: String,
    app: Option<u32>,
    version: u32,
    hidden: Hidden,
    revoked_before: Time,
    failure: Option<(u32, String)>,
    written_at: Time,
    changed_at: Time,
}

#[derive(Default, Serialize)]
struct Logged {
    apps: BTreeMap<u32, App>,
    order: Vec<(u32, u32, Time)>,
}

varying!(Identity, Logged);

/// 0.3.1 wrote two empty names first, and both times after the real one. 0.3.0 wrote one of each, and
/// earlier versions none.
impl Varying for Identity {
    fn read<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Self, A::Error> {
        let (mut name, mut empty_names): (String, _) = (next(fields)?, 0);
        while name.is_empty() && empty_names < 2 {
            (name, empty_names) = (next(fields)?, empty_names + 1);
        }
        let written_at = if empty_names > 0 { next(fields)? } else { 0 };
        let changed_at = if empty_names > 1 { next(fields)? } else { written_at };
        let (app, version, hidden, revoked_before, failure) = next(fields)?;
        Ok(Self { name, app, version, hidden, revoked_before, failure, written_at, changed_at })
    }
}

/// Up to 0.2.0 it is a list of whole versions. Since then 2^64 − 1 stands where the length was.
impl Varying for Logged {
    fn read<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Self, A::Error> {
        let mut logged = Self::default();
        match next(fields)? {
            u64::MAX => {
                (logged.apps, logged.order) = next(fields)?;
                let repack = |pack: &mut Bytes| {
                    *pack = compress(&versions(&zstd::decode_all(&pack[..]).ok()?)?)?;
                    Some(())
                };
                logged.apps.values_mut().flat_map(|app| &mut app.packs).try_for_each(repack)
            }
            count => {
                let all: Result<Vec<_>, _> = (0..count).map(|_| next(fields)).collect();
                all?.into_iter().try_for_each(|(version, time)| logged.add(version, time))
            }
        }
        .ok_or_else(|| serde::de::Error::custom("a pack of versions is malformed"))?;
        Ok(logged)
    }
}

impl Logged {
    fn add(&mut self, version: AppVersion, time: Time) -> Option<()> {
        self.order.push((version.app, version.version, time));
        let (app, oldest_live) = (self.apps.entry(version.app).or_default(), version.oldest_live);
        // This byte of a plan says whether the migration uses rows.
        if version.plan.get(5) != Some(&0) {
            app.last_change_of_data = version.version;
        }
        app.whole.push(version);
        while (app.packs.len() + 1) * PACKED_VERSIONS < oldest_live as usize {
            let retired: Vec<_> = app.whole.drain(..PACKED_VERSIONS).collect();
            app.packs.push(compress(&encode(&retired))?);
        }
        Some(())
    }
}

fn compress(versions: &[u8]) -> Option<Bytes> {
    zstd::bulk::compress(versions, 3).ok().map(Bytes::from)
}

/// Format 1 has the whole state, and neither a ledger nor packs.
pub fn checkpoint(version: u8, mut body: &[u8]) -> Option<Vec<u8>> {
    let (mut checkpoint, ledger, packs): (_, Option<Ledger>, Vec<Pack>) = if version == 1 {
        let (generation, base, _, state, queues): (_, _, LogId, _, _) = take(&mut body)?;
        (Checkpoint { generation, base, state, queues }, None, Vec::new())
    } else {
        (take(&mut body)?, Some(take(&mut body)?), take(&mut body)?)
    };
    checkpoint.state = state(&checkpoint.state)?.into();
    Some(encode(&(checkpoint, ledger, packs)))
}

fn state(mut bytes: &[u8]) -> Option<Vec<u8>> {
    let mut state: State = take(&mut bytes)?;
    let term_ends: Vec<LogId> = take_if_any(&mut bytes)?;
    state.lineage = take_if_any(&mut bytes)?;
    state.pending_parts = take_if_any(&mut bytes)?;
    Some(encode(&(state, term_ends)))
}

pub fn ledger(_: u8, mut body: &[u8]) -> Option<Vec<u8>> {
    Some(encode(&match take(&mut body)? {
        Frame::Databases(lot) => Frame::Databases(rows(&lot, convert::<Option<Database>>)?),
        Frame::Gone(lot) => Frame::Gone(rows(&lot, convert::<Option<Gone>>)?),
        other => other,
    }))
}

/// A row is a database's id in 8 bytes, the length of its value in 4, and that value.
fn rows(mut lot: &[u8], convert: fn(&[u8]) -> Option<Vec<u8>>) -> Option<Bytes> {
    let mut out = Vec::new();
    while let Some(db) = lot.split_off(..8) {
        let length = u32::from_le_bytes(lot.split_off(..4)?.try_into().ok()?);
        let value = convert(lot.split_off(..length as usize)?)?;
        out.extend([db, &(value.len() as u32).to_le_bytes(), &value].concat());
    }
    Some(out.into())
}

pub fn spool(_: u8, body: &[u8]) -> Option<Vec<u8>> {
    convert::<Vec<(u64, Record)>>(body)
}
