//! A temporary file in memory. It grows by blocks, so it takes no more than its length, and is
//! never copied.

const BLOCK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Blocks {
    blocks: Vec<Box<[u8]>>,
    len: usize,
}

impl Blocks {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whatever it gains is zeros.
    pub fn resize(&mut self, len: usize) {
        self.blocks.resize_with(len.div_ceil(BLOCK_BYTES), || vec![0; BLOCK_BYTES].into());
        if let Some(last) = self.blocks.get_mut(len / BLOCK_BYTES).filter(|_| len < self.len) {
            last[len % BLOCK_BYTES..].fill(0);
        }
        self.len = len;
    }

    /// The range must be within the file.
    pub fn read(&self, mut at: usize, mut out: &mut [u8]) {
        while !out.is_empty() {
            let from = &self.blocks[at / BLOCK_BYTES][at % BLOCK_BYTES..];
            let part;
            (part, out) = out.split_at_mut(from.len().min(out.len()));
            part.copy_from_slice(&from[..part.len()]);
            at += part.len();
        }
    }

    /// The range must be within the file.
    pub fn write(&mut self, mut at: usize, mut new: &[u8]) {
        while !new.is_empty() {
            let to = &mut self.blocks[at / BLOCK_BYTES][at % BLOCK_BYTES..];
            let part;
            (part, new) = new.split_at(to.len().min(new.len()));
            to[..part.len()].copy_from_slice(part);
            at += part.len();
        }
    }
}
