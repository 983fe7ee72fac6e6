//! The kernel's count of the packets that it has had to send a neighbour again.
//!
//! Unlike a late answer, that doesn't rise when either process is short of CPU.

use crate::Net;
use crate::frame::Traffic;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use tidewater_model::NodeId;
use tokio::net::TcpStream;

/// With the least timeout of 200 ms, the third in a row comes after 1.4 s.
const TIMEOUTS_WHEN_STUCK: u8 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct Segments {
    pub sent: i64,
    /// It is negative if more turn out to have been repeated needlessly.
    pub lost: i64,
    /// One packet is lost again and again.
    pub is_stuck: bool,
}

impl std::iter::Sum for Segments {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self {
            sent: a.sent + b.sent,
            lost: a.lost + b.lost,
            is_stuck: a.is_stuck || b.is_stuck,
        })
    }
}

/// A second handle on a socket. It keeps that open, so it goes when its connection closes.
pub(crate) struct Meter {
    socket: OwnedFd,
    counted: [u32; 3],
}

impl Meter {
    pub fn of(stream: &TcpStream) -> Option<Self> {
        Some(Self { socket: stream.as_fd().try_clone_to_owned().ok()?, counted: [0; 3] })
    }

    pub fn take(&mut self) -> Segments {
        let info = tcp_info(&self.socket);
        let now = [info.tcpi_data_segs_out, info.tcpi_total_retrans, info.tcpi_dsack_dups];
        let before = std::mem::replace(&mut self.counted, now);
        let [sent, repeated, needless] =
            [0, 1, 2].map(|n| i64::from(now[n].wrapping_sub(before[n])));
        let is_stuck = info.tcpi_retransmits >= TIMEOUTS_WHEN_STUCK;
        Segments { sent, lost: repeated - needless, is_stuck }
    }
}

/// All zeros from a kernel that doesn't tell.
#[expect(unsafe_code, reason = "neither rustix nor socket2 has a safe binding for this")]
fn tcp_info(socket: &OwnedFd) -> libc::tcp_info {
    let (socket, mut length) = (socket.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the struct holds only integers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        info
    }
}

impl Net {
    /// What has been sent to a node of this region since this was last asked.
    pub fn take_segments(&self, peer: NodeId) -> Segments {
        let mut connections = self.0.connections.lock().clone();
        connections.retain(|it| it.peer == peer);
        connections.iter().map(|it| it.take_segments()).sum()
    }

    /// Large transfers are left out, since they speed up until they lose packets.
    pub(crate) fn meters(&self, peer: NodeId, traffic: Traffic) -> bool {
        matches!(traffic, Traffic::Fast | Traffic::Probe | Traffic::LossNotes)
            && self.config().node(peer).is_some_and(|it| it.region == self.my_config().region)
    }
}
