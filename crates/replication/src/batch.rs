//! All that a node has for one peer after a burst, as bytes: messages of any groups, and then a [`ClockNote`].
//!
//! The first byte names the layout. An append's entries follow it as they lie in the shared log.
//!
//! - [`NUMBERED`] is MessagePack: any number of `Some((group, sender, message))`, then `None` and the note.
//! - [`FIXED`], from cluster version 4, is a series of [`Part`]s in postcard, which names no field. Nearly all
//!   messages are appends and their answers, and those take a fraction of the time in it.

use crate::IncarnationId;
use crate::codec::{Reader, put, put_entries};
use crate::contacts::ClockNote;
use crate::log::Entry;
use crate::message::{Ack, Append, Message, Sender};
use crate::vitals::Vitals;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::GroupId;
use tidewater_model::updates::{ClusterVersion, Since};

const NUMBERED: u8 = 2;
const FIXED: u8 = 3;
/// More than any [`Part`] takes.
const PART_BYTES: usize = 160;

/// Neither this nor what it holds can gain a field. That takes a new variant.
#[derive(Serialize, Deserialize)]
enum Part {
    /// From a sender that needn't tell its history.
    Append(GroupId, IncarnationId, Append),
    Ack(GroupId, IncarnationId, Ack),
    /// A group, a sender and a message follow, in MessagePack.
    Other,
    End(ClockNote),
    /// The sender's [`Vitals`] follow, in MessagePack.
    Vitals(Since<5, ()>),
}

pub(crate) struct Batch {
    bytes: Vec<u8>,
    /// `Some` if its layout is [`FIXED`].
    fixed: Option<Since<4, ()>>,
}

impl Batch {
    pub fn new(in_force: ClusterVersion) -> Self {
        let (mut bytes, fixed) = (Vec::with_capacity(2 * PART_BYTES), Since::new(in_force, ()));
        bytes.push(if fixed.is_some() { FIXED } else { NUMBERED });
        Self { bytes, fixed }
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn add(&mut self, group: GroupId, sender: Sender, message: Message) {
        if self.fixed.is_none() {
            return put(&mut self.bytes, &Some((group, sender, message)));
        }
        match (&sender.history, &message) {
            (None, Message::Append(it)) => self.put(&Part::Append(group, sender.incarnation, *it)),
            (None, Message::Ack(it)) => self.put(&Part::Ack(group, sender.incarnation, *it)),
            _ => {
                self.put(&Part::Other);
                put(&mut self.bytes, &(group, sender, message));
            }
        }
    }

    /// They must follow each append, even if there are none.
    pub fn add_entries<'a>(
        &mut self,
        entries: impl ExactSizeIterator<Item = &'a Entry>,
        size_bytes: u64,
    ) {
        self.bytes.reserve(size_bytes as usize + PART_BYTES);
        put_entries(&mut self.bytes, entries);
    }

    pub fn add_vitals(&mut self, vitals: Since<5, &Vitals>) {
        // The batch may have been begun under an earlier version.
        if self.fixed.is_some() {
            self.put(&Part::Vitals(vitals.map(drop)));
            put(&mut self.bytes, &vitals);
        }
    }

    pub fn seal(mut self, note: ClockNote) -> Bytes {
        if self.fixed.is_some() {
            self.put(&Part::End(note));
        } else {
            put(&mut self.bytes, &None::<Message>);
            put(&mut self.bytes, &note);
        }
        self.bytes.into()
    }

    fn put(&mut self, part: &Part) {
        let mut room = [0; PART_BYTES];
        self.bytes.extend_from_slice(postcard::to_slice(part, &mut room).expect("it is small"));
    }
}

#[expect(clippy::large_enum_variant, reason = "each is taken apart at once")]
pub(crate) enum Read {
    Message(GroupId, Sender, Message, Vec<Entry>),
    Vitals(Box<Vitals>),
    End(ClockNote),
}

/// Every method gives `None` for bytes that are not what it expects.
pub(crate) struct BatchReader<'a> {
    reader: Reader<'a>,
    is_fixed: bool,
}

impl<'a> BatchReader<'a> {
    pub fn new(batch: &'a [u8]) -> Option<Self> {
        let (layout, rest) = batch.split_first().filter(|it| [NUMBERED, FIXED].contains(it.0))?;
        Some(Self { reader: Reader::new(rest), is_fixed: *layout == FIXED })
    }

    pub fn read(&mut self) -> Option<Read> {
        let (reader, brief) =
            (&mut self.reader, |incarnation| Sender { incarnation, history: None });
        let (group, sender, message) = match self.is_fixed {
            true => match reader.take_fixed::<Since<4, Part>>()?.into_inner() {
                Part::Append(group, of, append) => (group, brief(of), Message::Append(append)),
                Part::Ack(group, of, ack) => (group, brief(of), Message::Ack(ack)),
                Part::Other => reader.take()?,
                Part::Vitals(_) => return reader.take().map(Read::Vitals),
                Part::End(note) => return Some(Read::End(note)),
            },
            false => match reader.take()? {
                Some(addressed) => addressed,
                None => return reader.take().map(Read::End),
            },
        };
        let is_append = matches!(message, Message::Append(_));
        let entries = if is_append { reader.take_entries()? } else { Vec::new() };
        Some(Read::Message(group, sender, message, entries))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::Trust;
    use crate::log::Payload;
    use crate::{LogId, Round};
    use tidewater_model::Term;

    #[test]
    fn golden_bytes_keep_their_meaning() {
        tidewater_golden::fixed::<Since<4, Part>>("raft-part");
    }

    /// Its numbers are the largest, so that each part is as long as it can be.
    fn messages() -> Vec<(Sender, Message, Vec<Entry>)> {
        let (term, most) = (Term(u64::MAX), u64::MAX);
        let (round, incarnation) = (Round(most), IncarnationId(most));
        let previous = LogId { term, index: most, incarnation };
        let trust = Trust { run: u32::MAX, ..Trust::default() };
        let append = Message::Append(Append {
            term,
            previous,
            commit: most,
            everywhere: most,
            round,
            attempt: u32::MAX,
            urgent: true,
            trust,
            heard_run: Some(u32::MAX),
        });
        let ack = Message::Ack(Ack {
            term,
            round,
            synced: most,
            counts: true,
            may_lead: true,
            needs_leader: false,
            trust,
            rejected: Some((u32::MAX, previous)),
        });
        let payloads = [Payload::Data(vec![7; 300].into()), Payload::Members(Box::default())];
        let entries = Vec::from(payloads.map(|payload| Entry { term, payload }));
        let senders = [Sender { incarnation, history: None }, Sender::without_a_log()];
        let kinds = [(append, entries), (ack, vec![]), (Message::WrittenOff, vec![])];
        let of = |sender: Sender| kinds.clone().map(|it| (sender.clone(), it.0, it.1));
        senders.into_iter().flat_map(of).collect()
    }

    fn read_all(bytes: &[u8]) -> Option<Vec<(Sender, Message, Vec<Entry>)>> {
        let (mut reader, mut all) = (BatchReader::new(bytes)?, Vec::new());
        while let Read::Message(group, sender, message, entries) = reader.read()? {
            assert_eq!(group, GroupId(u32::MAX));
            all.push((sender, message, entries));
        }
        Some(all)
    }

    #[test]
    fn each_layout_waits_for_its_version_and_gives_back_all_of_a_whole_batch_only() {
        for (version, layout) in [(3, NUMBERED), (4, FIXED)] {
            let mut batch = Batch::new(ClusterVersion(version));
            for (sender, message, entries) in messages() {
                batch.add(GroupId(u32::MAX), sender, message);
                if !entries.is_empty() {
                    batch.add_entries(entries.iter(), 0);
                }
            }
            let bytes = batch.seal(ClockNote::default());
            assert_eq!(bytes[0], layout);
            assert_eq!(format!("{:?}", read_all(&bytes).unwrap()), format!("{:?}", messages()));
            assert!((0..bytes.len()).all(|length| read_all(&bytes[..length]).is_none()));
        }
    }
}
