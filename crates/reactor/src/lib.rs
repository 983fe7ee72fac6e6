//! What the parts of an edge's loop share. A thread waits for all the sockets of its loops at
//! once, and then runs whatever has arrived to its end.

mod front;
mod poller;
mod wire;

pub use front::{Front, FrontCall, HomeCall, Outcome, Ticket};
pub use poller::{Bell, Mail, Mailbox, Owner, Poller, Ready, Sockets};
pub use wire::{Received, Wire};
