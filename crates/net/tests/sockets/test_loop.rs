//! A loop that only drives its links, and does with them what a test asks.

use std::time::{Duration, Instant};
use tidewater_net::{Incoming, Lane, Links, Net, Service};
use tidewater_reactor::{FrontCall, Mail, Outcome, Owner, Poller, Ticket};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

pub struct TestLoop {
    pub calls: Mail<FrontCall>,
    pub outcomes: UnboundedReceiver<(Ticket, Outcome)>,
    pub arrived: UnboundedReceiver<Incoming>,
}

impl TestLoop {
    /// Its turns run on the test's thread, so that what a test queues in one go is one turn's, as a
    /// real loop's replies are.
    pub fn start(net: &Net, services: &[Service]) -> Self {
        let mut poller = Poller::new().unwrap();
        let parts = (poller.sockets(Owner::Links), poller.bell());
        let mut links = Links::open(net, vec![parts], services).remove(0);
        let (calls, mailbox) = poller.bell().mailbox();
        let ((tell_outcome, outcomes), (pass_on, arrived)) =
            (unbounded_channel(), unbounded_channel());
        tokio::spawn(async move {
            let (mut longest, mut arrived) = (Duration::ZERO, Vec::new());
            loop {
                let wait = move || (Vec::from_iter(poller.wait(longest).unwrap()), poller);
                let Ok((news, waited)) = tokio::task::spawn_blocking(wait).await else { return };
                poller = waited;
                news.into_iter().for_each(|ready| links.note(ready));
                let now = Instant::now();
                links.receive(now, &mut arrived);
                arrived.drain(..).for_each(|it| drop(pass_on.send(it)));
                while let Some(call) = mailbox.take() {
                    match call {
                        FrontCall::Call(call) => links.forward(Lane::default(), &call, now),
                        FrontCall::Abandon(ticket) => _ = links.abandon(ticket),
                    }
                }
                links.take_outcomes().for_each(|it| drop(tell_outcome.send(it)));
                let due = links.flush(now).unwrap_or(now + Duration::from_millis(100));
                longest = due.saturating_duration_since(Instant::now());
            }
        });
        Self { calls, outcomes, arrived }
    }
}
