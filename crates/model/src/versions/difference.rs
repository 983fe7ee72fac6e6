//! Bytes as their differences from other bytes: a zstd frame that has those others as its prefix.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{self, CCtx, CParameter, DCtx};

const LEVEL: i32 = 6;
/// The largest window that a reader allows unasked.
const WINDOW_LOG: u32 = 27;

/// It is empty for bytes that are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Difference(Bytes);

impl Difference {
    pub fn between(old: &[u8], new: &[u8]) -> Self {
        if new.is_empty() {
            return Self::default();
        }
        let mut frame = Vec::with_capacity(zstd_safe::compress_bound(new.len()));
        let mut compress = || {
            let (mut context, both) = (CCtx::create(), old.len() + new.len());
            context.set_parameter(CParameter::CompressionLevel(LEVEL))?;
            context
                .set_parameter(CParameter::WindowLog((both.ilog2() + 1).clamp(10, WINDOW_LOG)))?;
            context.set_parameter(CParameter::EnableLongDistanceMatching(true))?;
            context.ref_prefix(old)?;
            context.compress2(&mut frame, new)
        };
        compress().expect("there is room for the worst case");
        Self(Bytes::copy_from_slice(&frame))
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// What the last of these stands for. The first differs from nothing.
pub fn apply<'a>(differences: impl IntoIterator<Item = &'a Difference>) -> Vec<u8> {
    let (mut old, mut new) = (Vec::new(), Vec::new());
    for Difference(frame) in differences {
        std::mem::swap(&mut old, &mut new);
        new.clear();
        if !frame.is_empty() {
            decompress(&old, frame, &mut new).expect("checksums guard every version");
        }
    }
    new
}

fn decompress(old: &[u8], frame: &[u8], new: &mut Vec<u8>) -> Option<usize> {
    new.reserve(zstd_safe::get_frame_content_size(frame).ok()?? as usize);
    let mut context = DCtx::create();
    context.ref_prefix(old).ok()?;
    context.decompress(new, frame).ok()
}
