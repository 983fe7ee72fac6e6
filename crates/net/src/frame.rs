//! What goes over a connection: a length, a kind, a service, a call number and a body.

use bytes::{Buf, Bytes, BytesMut};
use serde::de::value::U32Deserializer;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io::{self, Write};
use tidewater_formats::codec;
use tidewater_model::NodeId;

/// A record is at most [`tidewater_model::limits::TRANSACTION_BYTES`], and is shipped whole.
const MAX_FRAME_BYTES: usize = 2 * tidewater_model::limits::TRANSACTION_BYTES;

/// Who a message is for. The order is part of the wire format: add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    /// Raft messages between the members of groups.
    Raft,
    /// Calls to a group's leader.
    Group,
    /// Calls to one edge.
    Node,
    /// Small messages between edges.
    Edge,
    /// Pages and records, for moves and lagging members.
    Copy,
    /// Records on their way to the lake.
    Ship,
    /// Between lake nodes: liveness, offers and commits.
    Lake,
    /// Reads of one database's past.
    Past,
    /// Parts of a query, between lake nodes.
    Query,
    /// Between the control planes of nodes.
    Control,
    /// Revoked tokens, between all nodes that check tokens.
    Revocations,
    /// Asks a node to hand its audit entries to the catalog.
    Audit,
    /// Asks a node for its busiest and slowest databases and statements.
    Top,
    /// Asks a lake node or an edge for the leases that it knows.
    Lease,
    /// Asks a node what its own clock reads.
    Clock,
    /// Packets that are sent only to see how many are lost.
    Probe,
    /// What an edge tells its neighbours of lost packets.
    LossNotes,
    /// Asks a node of any role for its versions, and may bind it to the cluster's.
    Version,
    /// Reads of one database's records in the lake, for its followers.
    Recall,
    /// Reads of the copies that sync clients download.
    Sync,
    /// The same calls to several groups that one edge leads. This and those below wait for cluster version 4.
    Groups,
    /// Asks the edge that keeps some names where their databases are.
    Names,
    /// The shipments of several groups, for one lake node.
    Shipments,
    /// Has a node read again who takes Python's libsql. It waits for cluster version 5.
    PythonSetting,
}

/// Large transfers get connections of their own, so that they never queue ahead of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Traffic {
    Fast,
    Bulk,
    /// As `Bulk`, and its bytes are moved by a thread that serves no requests.
    Copy,
    /// As `Fast`, for one of an edge's further serving threads: see [`Lane`](crate::Lane).
    Thread(u16),
    /// As `Copy`, for the clients' requests and replies that their own connection has no room for.
    Overflow,
    /// For the calls that take a [detour](crate::detours) through this node.
    Through(NodeId),
    /// Apart, so that the probes that are lost hold up no commit.
    Probe,
    /// Only small packets, which get through where large ones don't.
    LossNotes,
    /// As `Through`, for what would go by `Copy`. Only the end that dials tells the two apart.
    #[serde(skip)]
    CopyThrough(NodeId),
}

impl Traffic {
    /// The node that passes its bytes on, if it takes a detour.
    pub fn go_between(self) -> Option<NodeId> {
        match self {
            Self::Through(node) | Self::CopyThrough(node) => Some(node),
            _ => None,
        }
    }
}

impl Service {
    /// Whether clients decide how large its calls and replies are. Such calls keep no order.
    pub(crate) fn may_overflow(self) -> bool {
        matches!(self, Self::Group | Self::Groups | Self::Past | Self::Recall | Self::Sync)
    }

    pub(crate) fn traffic(self) -> Traffic {
        match self {
            Self::Copy => Traffic::Copy,
            Self::Probe => Traffic::Probe,
            Self::LossNotes => Traffic::LossNotes,
            Self::Ship | Self::Shipments | Self::Query => Traffic::Bulk,
            _ => Traffic::Fast,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Message,
    Call,
    Reply,
    /// The call was not handed to its service.
    Refused,
    /// The service took the call and gave no reply.
    Dropped,
    /// The caller has stopped waiting, so the service may stop working.
    Abandoned,
    /// Asks for a sign of life.
    Ping,
    /// A sign of life.
    Pong,
    /// The sender is stopping, and has not taken any call that it has not answered.
    Goodbye,
    /// A call that brings the number of a call on another connection, and the reply to that.
    Parcel,
    /// The sender's clock for the [lease](crate::lease), in place of a call number.
    Clock,
    /// The same for the least that the receiver's clock reads, from a caller that is waiting.
    Renewal,
    /// Until it is abandoned here, renewals here also count for this call on another connection.
    StandsFor,
    /// A part of the [tunnel](crate::tunnels) with this number. It waits for cluster version 4.
    Piece,
}

impl Kind {
    pub fn wants_sign_of_life(self) -> bool {
        !matches!(self, Self::Pong | Self::Clock | Self::Renewal)
    }
}

/// A frame's kind, service and call number.
pub(crate) type Head = (Kind, Service, u64);

pub(crate) struct Frame {
    pub kind: Kind,
    pub service: Service,
    pub call: u64,
    pub body: Bytes,
}

pub(crate) fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut bytes = Vec::with_capacity(512);
    codec::append(&mut bytes, value);
    bytes.into()
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Option<T> {
    codec::decode(body)
        .inspect_err(|error| {
            tracing::error!(%error, kind = std::any::type_name::<T>(), "unreadable peer message");
        })
        .ok()
}

/// As [`codec::split_pair`], whose general decoder allocates for each frame.
fn split_head(frame: &[u8]) -> Option<(Head, &[u8])> {
    fn variant<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
        let number = rmp::decode::read_int(bytes).ok()?;
        T::deserialize(U32Deserializer::<serde::de::value::Error>::new(number)).ok()
    }
    /// The start of a pair whose first half is a triple.
    const LISTS: [u8; 2] = [0x92, 0x93];
    let rest = &mut frame.strip_prefix(&LISTS)?;
    Some(((variant(rest)?, variant(rest)?, rmp::decode::read_int(rest).ok()?), rest))
}

/// A buffer that refuses to grow past a length.
struct Bounded<'a>(&'a mut Vec<u8>, usize);

impl Write for Bounded<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.0.len() + bytes.len() > self.1 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Frame {
    /// Returns the frame's size. If that would exceed `room`, it stops there and appends nothing.
    pub fn append<T: Serialize + ?Sized>(
        out: &mut Vec<u8>,
        room: usize,
        (kind, service, call): Head,
        body: &T,
    ) -> Option<usize> {
        let start = out.len();
        out.extend_from_slice(&[0; 4]);
        let bounded = Bounded(out, start.saturating_add(room));
        if codec::write(bounded, &((kind, service, call), body)).is_err() {
            out.truncate(start);
            return None;
        }
        let size = out.len() - start;
        out[start..start + 4].copy_from_slice(&(size as u32 - 4).to_le_bytes());
        Some(size)
    }

    /// Takes the first frame from `buffer`, if all of it has come.
    pub fn take(buffer: &mut BytesMut) -> io::Result<Option<Self>> {
        let Some(length) = buffer.first_chunk().map(|bytes| u32::from_le_bytes(*bytes) as usize)
        else {
            return Ok(None);
        };
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other("oversized frame"));
        }
        if buffer.len() < 4 + length {
            buffer.reserve(4 + length - buffer.len());
            return Ok(None);
        }
        buffer.advance(4);
        let frame = buffer.split_to(length).freeze();
        let ((kind, service, call), body) = split_head(&frame)
            .ok_or_else(|| io::Error::other("unknown kind of frame or service"))?;
        Ok(Some(Self { kind, service, call, body: frame.slice_ref(body) }))
    }
}
