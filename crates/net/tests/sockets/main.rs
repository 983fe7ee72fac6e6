//! Nodes that talk over real loopback sockets. What holds of a connection is tested twice: with a
//! task that moves its bytes, and with a loop.

#![expect(clippy::duplicate_mod, reason = "the same tests run with each driver")]

mod forwarding;
mod test_loop;

#[path = "."]
mod on_tasks {
    mod calls;
    mod overflow;
    mod tunnels;

    fn drive(_: &tidewater_net::Net) {}
}

#[path = "."]
mod on_loops {
    mod calls;
    mod overflow;
    mod tunnels;

    fn drive(net: &tidewater_net::Net) {
        crate::test_loop::TestLoop::start(net, &[]);
    }
}
