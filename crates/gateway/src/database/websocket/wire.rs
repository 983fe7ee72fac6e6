//! A WebSocket's frames, with bounds on what a client can make the node hold or wait for.

use crate::admission::Held;
use crate::encoding::{Encoded, PIECE_BYTES, encode};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tidewater_model::limits::REQUEST_BYTES;
use tidewater_model::{Code, Error};
use tokio::io::{AsyncRead, AsyncWriteExt, Join, ReadBuf, ReadHalf, WriteHalf};
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::error::ProtocolError;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{self, Message};

/// A client has one period to say `hello`. After that it is pinged when it has been quiet for one.
const PERIOD: Duration = Duration::from_secs(15);
const QUIET_PERIODS: u32 = 8;
const BUFFER_BYTES: usize = 8 << 10;
const BYTES_BEFORE_HELLO: usize = 64 << 10;
const CLOSE_TIME: Duration = Duration::from_secs(10);
const CLOSE_REASON_BYTES: usize = 123;

pub enum Ended {
    Gone,
    /// The client is told why.
    Breach(CloseCode, String),
}

impl Ended {
    pub fn stopping(has_unread_cursor: bool) -> Self {
        if has_unread_cursor {
            let reason = "this node is stopping, and a cursor's batch has run but was not read";
            return Self::Breach(CloseCode::Away, reason.into());
        }
        let reason = "this node is stopping, and did not run what it has not answered: reconnect";
        Self::Breach(CloseCode::Restart, reason.into())
    }
}

impl From<Error> for Ended {
    fn from(Error { code, message, .. }: Error) -> Self {
        let code = match code {
            Code::BadRequest => CloseCode::Invalid,
            Code::TooLarge => CloseCode::Size,
            Code::Unavailable => CloseCode::Again,
            _ => CloseCode::Policy,
        };
        Self::Breach(code, message)
    }
}

impl From<tungstenite::Error> for Ended {
    fn from(error: tungstenite::Error) -> Self {
        match error {
            tungstenite::Error::Capacity(_) => crate::body::too_large().into(),
            tungstenite::Error::Io(error) => {
                error.downcast::<Error>().map_or(Self::Gone, Self::from)
            }
            tungstenite::Error::Utf8(_) => Self::Breach(CloseCode::Invalid, error.to_string()),
            tungstenite::Error::Protocol(ProtocolError::ResetWithoutClosingHandshake) => Self::Gone,
            tungstenite::Error::Protocol(_) => Self::Breach(CloseCode::Protocol, error.to_string()),
            _ => Self::Gone,
        }
    }
}

type Io = TokioIo<Upgraded>;

pub struct Wire {
    frames: WebSocketStream<Join<Metered, WriteHalf<Io>>>,
    ticks: Interval,
    quiet_periods: u32,
    /// The numbers of the last ping, of the last that is waited for, and of the last that was answered.
    pinged: u64,
    awaited: u64,
    answered: watch::Sender<u64>,
    /// Of the largest frame in each direction. The buffers never shrink.
    largest: [usize; 2],
}

impl Wire {
    pub async fn new(upgraded: Upgraded, held: Held<'static>) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(BUFFER_BYTES)
            .write_buffer_size(BUFFER_BYTES)
            .max_message_size(Some(REQUEST_BYTES))
            .max_frame_size(Some(REQUEST_BYTES));
        let (reader, writer) = tokio::io::split(TokioIo::new(upgraded));
        let io = tokio::io::join(Metered { reader, held, trusted: false }, writer);
        let mut ticks = interval_at(Instant::now() + PERIOD, PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let frames = WebSocketStream::from_raw_socket(io, Role::Server, Some(config)).await;
        Self {
            frames,
            ticks,
            quiet_periods: 0,
            pinged: 0,
            awaited: 0,
            answered: watch::Sender::new(0),
            largest: [0; 2],
        }
    }

    /// Lifts the limits on a client that hasn't shown a token.
    pub fn trust(&mut self, database: &str) {
        self.meter().held.database = database.to_owned().into();
        self.meter().trusted = true;
    }

    pub fn buffer_bytes(&self) -> usize {
        self.largest.iter().sum()
    }

    /// The next text message, if one is `wanted`. While it waits it sends what is queued, and
    /// checks that the client is still there. It is safe to cancel.
    pub async fn receive(&mut self, wanted: bool) -> Result<Bytes, Ended> {
        poll_fn(|cx| {
            while wanted && let Poll::Ready(message) = self.frames.poll_next_unpin(cx) {
                if let Some(text) = self.take(message.ok_or(Ended::Gone)??)? {
                    return Poll::Ready(Ok(text));
                }
            }
            loop {
                ready!(self.frames.poll_flush_unpin(cx))?;
                ready!(self.ticks.poll_tick(cx));
                self.quiet_periods += u32::from(wanted);
                if !self.meter().trusted || self.quiet_periods > QUIET_PERIODS {
                    return Poll::Ready(Err(Ended::Gone));
                }
                if self.quiet_periods > 1 {
                    self.ping()?;
                }
            }
        })
        .await
    }

    fn take(&mut self, message: Message) -> Result<Option<Bytes>, Ended> {
        self.quiet_periods = 0;
        match message {
            Message::Text(text) => {
                self.meter().held.release();
                self.largest[0] = self.largest[0].max(text.len());
                Ok(Some(text.into()))
            }
            Message::Binary(_) => Err(Ended::Breach(
                CloseCode::Unsupported,
                "send Hrana's JSON in text frames".into(),
            )),
            Message::Close(_) => Err(Ended::Gone),
            Message::Pong(payload) => {
                if let Ok(number) = payload[..].try_into() {
                    self.answered.send_replace(u64::from_le_bytes(number));
                    self.ping_if_due()?;
                }
                Ok(None)
            }
            _ => Ok(None),
        }
    }

    /// The future ends once all that the client has sent until now has been received.
    pub fn catch_up(&mut self) -> Result<impl Future<Output = ()> + use<>, Ended> {
        self.awaited = self.pinged + 1;
        let (number, mut answered) = (self.awaited, self.answered.subscribe());
        self.ping_if_due()?;
        Ok(async move { drop(answered.wait_for(|it| *it >= number).await) })
    }

    /// One at a time, since Node's client drops a connection on which many are unanswered.
    fn ping_if_due(&mut self) -> Result<(), Ended> {
        let is_due = self.awaited > self.pinged && *self.answered.borrow() >= self.pinged;
        if is_due { self.ping() } else { Ok(()) }
    }

    fn ping(&mut self) -> Result<(), Ended> {
        self.pinged += 1;
        let number = Bytes::copy_from_slice(&self.pinged.to_le_bytes());
        Ok(self.frames.start_send_unpin(Message::Ping(number))?)
    }

    /// Queues a message, and waits only if the client is behind.
    pub async fn send(&mut self, message: tidewater_hrana::socket::Message) -> Result<(), Ended> {
        let frame =
            |bytes, data, last| Message::Frame(Frame::message(bytes, OpCode::Data(data), last));
        let mut data = Data::Text;
        let last = match encode(message, &self.meter().held.database, None) {
            Encoded::Whole(json) => json,
            Encoded::Pieces(mut pieces) => {
                while let Some(piece) = pieces.next().await {
                    self.frames.feed(frame(piece.map_err(|_| Ended::Gone)?, data, false)).await?;
                    data = Data::Continue;
                }
                self.largest[1] = self.largest[1].max(PIECE_BYTES);
                Bytes::new()
            }
        };
        self.largest[1] = self.largest[1].max(last.len());
        Ok(self.frames.feed(frame(last, data, true)).await?)
    }

    pub async fn close(&mut self, ended: Ended) {
        let reason = match ended {
            Ended::Gone => None,
            Ended::Breach(code, message) => Some(CloseFrame {
                code,
                reason: message[..message.floor_char_boundary(CLOSE_REASON_BYTES)].into(),
            }),
        };
        let goodbye = async {
            let _ = self.frames.close(reason).await;
            let _ = self.frames.flush().await;
            self.frames.get_mut().shutdown().await
        };
        if let Ok(Ok(())) = timeout(CLOSE_TIME, goodbye).await {
            crate::parting::hear_out(&mut self.meter().reader, CLOSE_TIME).await;
        }
    }

    fn meter(&mut self) -> &mut Metered {
        self.frames.get_mut().reader_mut()
    }
}

/// Counts the bytes of the message that is coming in against the node's memory.
struct Metered {
    reader: ReadHalf<Io>,
    held: Held<'static>,
    trusted: bool,
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.trusted && self.held.bytes() > BYTES_BEFORE_HELLO {
            return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(cx, buffer))?;
        Poll::Ready(self.held.grow(buffer.filled().len() - before).map_err(io::Error::other))
    }
}
