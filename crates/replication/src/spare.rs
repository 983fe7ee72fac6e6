//! Memory for large entries, which another thread has already touched.
//!
//! An entry is kept until a checkpoint, so a stream of large ones lands in memory that is new to the
//! process. The kernel finds and clears each page at its first touch, which takes ten times as long
//! as the copy, and far longer in a virtual machine. Requests must not wait behind that.

use bytes::{Bytes, BytesMut};
use std::ops::RangeInclusive;
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{LazyLock, Mutex};

/// A slab is freed with the last of its entries, and entries go in about the order they came.
const SLAB_BYTES: usize = 2 << 20;
const SLABS_READY: usize = 8;
const ENTRY_BYTES: RangeInclusive<usize> = 32 << 10..=SLAB_BYTES / 2;

struct Slabs {
    current: BytesMut,
    ready: Receiver<BytesMut>,
}

/// Its thread starts with the first large entry.
static SLABS: LazyLock<Mutex<Slabs>> = LazyLock::new(|| {
    let (sender, ready) = sync_channel(SLABS_READY);
    let touch = move || {
        let slab = || BytesMut::from(Bytes::from(vec![1; SLAB_BYTES]));
        while sender.send(slab()).is_ok() {}
    };
    // Without the thread, large entries are merely slower.
    #[allow(clippy::disallowed_methods, reason = "no result depends on the thread")]
    let _ = std::thread::Builder::new().name("spare".into()).spawn(touch);
    Mutex::new(Slabs { current: BytesMut::new(), ready })
});

fn take(size: usize) -> Option<BytesMut> {
    let mut slabs = SLABS.lock().ok()?;
    if slabs.current.len() < size {
        slabs.current = slabs.ready.try_recv().ok()?;
    }
    Some(slabs.current.split_to(size))
}

/// Joins the parts of an entry. The result is the same with spare memory or without.
pub fn concat(parts: &[&[u8]]) -> Bytes {
    let size = parts.iter().map(|part| part.len()).sum();
    let Some(mut buffer) = ENTRY_BYTES.contains(&size).then(|| take(size)).flatten() else {
        return parts.concat().into();
    };
    buffer.clear();
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    buffer.freeze()
}
