//! One read of the device, which the core asks for and is later told the end of.

use crate::home::ReadId;
use bytes::Bytes;
use std::{io, sync::Arc};
use tidewater_model::GroupId;
use tidewater_replication::File;

/// A read that some requests wait for. Reads may end in any order.
pub struct Read {
    pub(crate) id: ReadId,
    pub(crate) file: Arc<dyn File>,
    /// Whether it had better go past the kernel's cache.
    pub(crate) is_direct: bool,
}

/// What a [`Read`] hands back to [`Core::finish_read`](crate::Core::finish_read).
pub struct FinishedRead {
    pub(crate) id: ReadId,
    pub(crate) bytes: io::Result<Bytes>,
}

impl FinishedRead {
    pub(crate) fn group(&self) -> GroupId {
        self.id.group()
    }
}

impl Read {
    pub(crate) fn offset(&self) -> u64 {
        self.id.span.offset.into()
    }

    pub(crate) fn length(&self) -> usize {
        self.id.span.bytes as usize
    }

    /// Carries it out on a thread that may block.
    pub fn run(self) -> FinishedRead {
        let mut bytes = vec![0; self.length()];
        match self.file.read_at(&mut bytes, self.offset()) {
            Ok(read) if read == bytes.len() => self.succeed(bytes.into()),
            Ok(_) => self.fail(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => self.fail(error),
        }
    }

    pub(crate) fn succeed(self, bytes: Bytes) -> FinishedRead {
        FinishedRead { id: self.id, bytes: Ok(bytes) }
    }

    pub fn fail(self, error: io::Error) -> FinishedRead {
        FinishedRead { id: self.id, bytes: Err(error) }
    }
}
