//! A connection that a loop owns, with or without TLS. None of its calls waits.

use crate::{Ready, Sockets};
use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use std::io::{self, BufRead, ErrorKind, Read, Write};

/// What one read has left in the socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Received {
    /// Nothing, until the poller has news of it.
    All,
    /// There may be more, and the poller won't say so again.
    Some,
    /// The peer will send no more. [`Wire::input`] may still have its last bytes.
    End,
}

pub struct Wire {
    socket: TcpStream,
    tls: Option<rustls::Connection>,
    /// What has arrived, and its owner has not taken yet.
    pub input: BytesMut,
    /// What the next [`Wire::flush`] sends.
    pub output: BytesMut,
    is_readable: bool,
    is_writable: bool,
    has_ended: bool,
}

impl Wire {
    /// Takes over an open connection. `unread` is what its last owner had decrypted and not used.
    pub fn adopt(
        socket: std::net::TcpStream,
        tls: Option<rustls::Connection>,
        unread: &[u8],
        (sockets, slot): (&Sockets, usize),
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let mut wire = Self {
            socket: TcpStream::from_std(socket),
            tls,
            input: unread.into(),
            output: BytesMut::new(),
            is_readable: true,
            is_writable: true,
            has_ended: false,
        };
        sockets.add(&mut wire.socket, slot)?;
        if let Some(tls) = &mut wire.tls {
            tls.set_buffer_limit(None);
            wire.has_ended = decrypt(tls, &mut wire.input)?;
        }
        Ok(wire)
    }

    /// Gives the connection away, with its [`Wire::input`]. Flush it first.
    pub fn release(
        mut self,
        sockets: &Sockets,
    ) -> io::Result<(std::net::TcpStream, Option<rustls::Connection>, BytesMut)> {
        assert!(self.output.is_empty(), "a wire is flushed before it is given away");
        sockets.remove(&mut self.socket)?;
        Ok((self.socket.into(), self.tls, self.input))
    }

    /// Has another poller watch it. If that fails, the connection ends, and this gives the news of that.
    pub fn move_between(&mut self, from: &Sockets, to: &Sockets, slot: usize) -> Option<Ready> {
        from.remove(&mut self.socket).and_then(|()| to.add(&mut self.socket, slot)).err()?;
        let _ = self.socket.shutdown(std::net::Shutdown::Both);
        Some(to.failure(slot))
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    pub fn note(&mut self, ready: Ready) {
        self.is_readable |= ready.is_readable || ready.has_ended;
        self.is_writable |= ready.is_writable || ready.has_ended;
        self.has_ended |= ready.has_ended;
    }

    /// Reads the socket once, through `scratch`, and adds to [`Wire::input`].
    pub fn receive(&mut self, scratch: &mut [u8]) -> io::Result<Received> {
        if !self.is_readable {
            return Ok(Received::All);
        }
        let mut arrived = match self.socket.read(scratch) {
            Ok(0) => return Ok(Received::End),
            Ok(count) => &scratch[..count],
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(Received::Some),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_readable = false;
                return Ok(if self.has_ended { Received::End } else { Received::All });
            }
            Err(error) => return Err(error),
        };
        // A short read has emptied the socket, but only another read shows its end.
        self.is_readable = arrived.len() == scratch.len() || self.has_ended;
        match &mut self.tls {
            None => self.input.extend_from_slice(arrived),
            Some(tls) => {
                while !arrived.is_empty() {
                    tls.read_tls(&mut arrived)?;
                    if decrypt(tls, &mut self.input)? {
                        return Ok(Received::End);
                    }
                }
            }
        }
        Ok(if self.is_readable { Received::Some } else { Received::All })
    }

    /// Sends as much as the socket takes, and returns how many bytes that was. Call it again when the
    /// poller has news, unless [`Wire::is_flushed`].
    pub fn flush(&mut self) -> io::Result<usize> {
        /// So much is encrypted ahead of the socket. The rest stays in `output`, where it is counted.
        const AHEAD_BYTES: usize = 256 << 10;
        let mut sent = 0;
        while self.is_writable && !self.is_flushed() {
            let written = match &mut self.tls {
                None => self.socket.write(&self.output).inspect(|it| self.output.advance(*it)),
                Some(tls) => {
                    if !tls.wants_write() {
                        let count = self.output.len().min(AHEAD_BYTES);
                        tls.writer().write_all(&self.output[..count])?;
                        self.output.advance(count);
                    }
                    tls.write_tls(&mut self.socket)
                }
            };
            match written {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(count) => sent += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(sent)
    }

    /// Has the next [`Wire::flush`] try the socket, which takes some bytes long before the poller says so.
    pub fn retry_writing(&mut self) {
        self.is_writable = true;
    }

    pub fn is_flushed(&self) -> bool {
        self.output.is_empty() && !self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Ends the connection. If all has been sent, TLS says that nothing was cut off.
    pub fn close(mut self) {
        if self.is_flushed()
            && let Some(tls) = &mut self.tls
        {
            tls.send_close_notify();
            let _ = tls.write_tls(&mut self.socket);
        }
    }
}

/// Moves what TLS has received to `input`, and says whether the peer has closed the session.
fn decrypt(tls: &mut rustls::Connection, input: &mut BytesMut) -> io::Result<bool> {
    let state = tls.process_new_packets().map_err(io::Error::other)?;
    let (mut left, mut reader) = (state.plaintext_bytes_to_read(), tls.reader());
    while left > 0 {
        let chunk = reader.fill_buf()?;
        input.extend_from_slice(chunk);
        let count = chunk.len();
        reader.consume(count);
        left -= count;
    }
    Ok(state.peer_has_closed())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Owner, Poller};
    use std::net::TcpListener;
    use std::time::Duration;

    #[test]
    fn more_than_a_socket_holds_arrives_whole_and_then_its_end() {
        let (mut poller, listener) = (Poller::new().unwrap(), TcpListener::bind("127.0.0.1:0"));
        let (listener, sockets) = (listener.unwrap(), poller.sockets(Owner::Links));
        let dialled = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut sender = Some(Wire::adopt(dialled, None, &[], (&sockets, 0)).unwrap());
        let accepted = listener.accept().unwrap().0;
        let mut receiver = Wire::adopt(accepted, None, &[255], (&sockets, 1)).unwrap();
        let sent = Vec::from_iter((0..20_000_000_u32).map(|it| (it % 251) as u8));
        sender.as_mut().unwrap().output.extend_from_slice(&sent);

        let (mut scratch, mut received) = (vec![0; 64 << 10], Received::All);
        while received != Received::End {
            sender.iter_mut().for_each(|wire| _ = wire.flush().unwrap());
            sender.take_if(|wire| wire.is_flushed()).into_iter().for_each(Wire::close);
            let patience = Duration::from_secs(if received == Received::All { 60 } else { 0 });
            for ready in poller.wait(patience).unwrap() {
                assert_eq!(ready.owner, Owner::Links);
                match ready.slot {
                    0 => sender.iter_mut().for_each(|wire| wire.note(ready)),
                    _ => receiver.note(ready),
                }
            }
            received = receiver.receive(&mut scratch).unwrap();
        }
        assert!(receiver.input[0] == 255 && receiver.input[1..] == sent);
    }
}
