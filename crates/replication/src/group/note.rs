//! The note that a stopping member leaves with one peer, while the group's third member is away.
//!
//! It says where the member's log ended. A later run that gets it back, and finds its log to match, has
//! forgotten nothing, and so needs no [floor](super::floor) from the third. That holds only if no run
//! came between the two. Any such run had to ask the peer before it could count, unless the other two
//! had changed the members. So the peer keeps the note in memory, gives it to the first run that asks,
//! and drops it once it hears from another run or another node.

use super::RaftGroup;
use crate::context::Context;
use crate::message::Message;
use crate::steps::count;
use crate::{LogId, Members};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tidewater_model::planted::planted;
use tidewater_model::updates::Since;
use tidewater_model::{NodeId, Term};

/// Its member has voted in no later term, and acknowledged no later entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    pub term: Term,
    pub last: LogId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum AboutNote {
    Offer,
    /// Only a run that was there when this was drawn can know it. So a note that comes late is not taken.
    Welcome {
        challenge: u64,
    },
    Leave {
        challenge: u64,
        note: Note,
    },
    /// It comes just before the floor with this nonce.
    Return {
        nonce: u64,
        note: Note,
    },
}

#[derive(Default)]
pub(super) struct Notes {
    offered_to: Option<NodeId>,
    /// Once it has left its own, the member takes no further part.
    pub has_left: bool,
    held: Option<Held>,
}

struct Held {
    of: NodeId,
    challenge: u64,
    note: Option<Since<4, Note>>,
    /// The nonce of the run that has asked for it.
    claimed_by: Option<u64>,
}

impl Notes {
    /// For every message, whether or not it is then acted on.
    pub fn hear(&mut self, from: NodeId, message: &Message) {
        let is_stale = |held: &mut Held| match *message {
            _ if from != held.of => true,
            Message::AskFloor { nonce } => {
                *held.claimed_by.get_or_insert(nonce) != nonce || held.note.is_none()
            }
            _ => false,
        };
        self.held.take_if(|held| is_stale(held) && !planted("keep-a-stale-note"));
    }
}

impl RaftGroup {
    /// The other two voters, if this one has its floor, and no change of members is in doubt.
    fn fellows(&self, cx: &Context) -> Option<[NodeId; 2]> {
        let voters = &self.log.members().voters;
        let is_same = |it: &Members| it.voters == *voters && it.swap.is_none();
        let is_settled = self.coming_back.is_none()
            && !self.is_written_off()
            && voters.len() == 3
            && self.log.members_from(self.commit).all(is_same)
            && !voters.iter().any(|voter| cx.dead.contains(voter));
        let others = voters.iter().copied().filter(|voter| *voter != cx.config.me);
        Vec::from_iter(others).try_into().ok().filter(|_| is_settled)
    }

    /// For a member that is about to stop. Returns whether it should wait, and call this again.
    pub fn offer_note(&mut self, cx: &mut Context) -> bool {
        let is_heard = |node: &NodeId| cx.peers.contacts.condition(*node).is_some();
        let holder = self.fellows(cx).and_then(|[one, other]| {
            (is_heard(&one) != is_heard(&other)).then(|| if is_heard(&one) { one } else { other })
        });
        let offer = Since::new(cx.peers.cluster_version, AboutNote::Offer);
        let Some((holder, offer)) = holder.zip(offer).filter(|_| !self.notes.has_left) else {
            return false;
        };
        self.notes.offered_to = Some(holder);
        self.send(holder, Message::Note(offer), cx);
        true
    }

    pub(super) fn on_note(&mut self, from: NodeId, about: Since<4, AboutNote>, cx: &mut Context) {
        let is_fellow = self.fellows(cx).is_some_and(|them| them.contains(&from));
        let answer = match *about {
            AboutNote::Offer if is_fellow => {
                self.notes.held.take_if(|held| held.claimed_by.is_some() || held.of != from);
                let challenge = cx.rng.random();
                let new = Held { of: from, challenge, note: None, claimed_by: None };
                AboutNote::Welcome { challenge: self.notes.held.get_or_insert(new).challenge }
            }
            AboutNote::Welcome { challenge }
                if is_fellow && self.notes.offered_to == Some(from) =>
            {
                count("note_left");
                self.stand_down(self.term, cx);
                (self.notes.has_left, self.promised) = (true, None);
                let last = self.log.id_at(self.synced.index).unwrap_or(self.log.last());
                AboutNote::Leave { challenge, note: Note { term: self.term, last } }
            }
            AboutNote::Leave { challenge, note } => {
                if let Some(held) = self.notes.held.as_mut().filter(|it| it.challenge == challenge)
                {
                    held.note.get_or_insert(about.map(|_| note));
                }
                return;
            }
            AboutNote::Return { nonce, note } => return self.take_note(from, nonce, note, cx),
            AboutNote::Offer | AboutNote::Welcome { .. } => return,
        };
        self.send(from, Message::Note(about.map(|_| answer)), cx);
    }

    /// For a member that asks for the floor, and has been [heard](Notes::hear).
    pub(super) fn return_note(&self, to: NodeId, nonce: u64, cx: &mut Context) {
        if let Some(note) = self.notes.held.as_ref().filter(|it| it.of == to).and_then(|it| it.note)
        {
            self.send(to, Message::Note(note.map(|note| AboutNote::Return { nonce, note })), cx);
        }
    }
}
