//! Chooses how each of the core's messages to other edges travels.

use super::{Inbox, Input};
use crate::{Core, PeerMessage};
use bytes::Bytes;
use tidewater_model::NodeId;
use tidewater_net::{Lane, Net, Service};

pub fn send_batch((net, lane): (&Net, Lane), core: &mut Core, to: NodeId, batch: &Bytes) {
    match core.env.raft.take_go_betweens(to) {
        Some(members) => net.send_and_follow(to, Service::Raft, batch, |_| members, || ()),
        None => net.send_in(lane, to, Service::Raft, batch),
    }
}

pub fn send_message(net: &Net, inbox: &Inbox, core: &mut Core, to: NodeId, message: &PeerMessage) {
    let service = if message.is_bulk() { Service::Copy } else { Service::Edge };
    let (load, is_of_a_move) = (message.load(), message.is_of_a_move());
    if load.is_none() && !is_of_a_move {
        return net.send(to, service, message);
    }
    load.into_iter().for_each(|load| core.note_on_its_way(load));
    let inbox = inbox.clone();
    let ended = move || {
        if let Some(load) = load {
            inbox.send(Input::for_core(move |core| core.note_carried(load)));
        }
    };
    let go_betweens = move |net: &Net| if is_of_a_move { net.neighbours(to) } else { Vec::new() };
    net.send_and_follow(to, service, message, go_betweens, ended);
}
