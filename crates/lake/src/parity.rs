//! Lets a file that mixes many databases' rows be read in spite of a little damage.
//!
//! Such a file is followed in its object by the XOR of its eighths, its length and a magic. If a piece
//! fails its checksum, each eighth in turn is rebuilt from the others, until the piece passes. That
//! mends any damage within one eighth. The object stays as it is, and is still listed as damaged.
//! The embedded store refuses a damaged block, so it is asked for the bytes as they are.

use crate::damage::{Extent, Piece};
use crate::objects::{Fault, Objects, Outcome, REFUSED_BY_STORE, get_exactly};
use bytes::Bytes;
use object_store::GetOptions;
use object_store::path::Path;
use std::ops::Range;
use tidewater_model::updates::{ClusterVersion, Since};

const STRIPES: u64 = 8;
const MAGIC: &[u8; 4] = b"TWPX";
const TRAILER_BYTES: u64 = 12;

fn stripe_bytes(file_bytes: u64) -> u64 {
    file_bytes.div_ceil(STRIPES)
}

/// The size of a file together with what follows it.
pub(crate) fn size_with_parity(file_bytes: u64) -> u64 {
    file_bytes + stripe_bytes(file_bytes) + TRAILER_BYTES
}

fn xor_into(sum: &mut [u8], stripe: &[u8]) {
    sum.iter_mut().zip(stripe).for_each(|(sum, byte)| *sum ^= byte);
}

fn parity_of(file: &[u8]) -> Vec<u8> {
    let mut parity = vec![0; stripe_bytes(file.len() as u64) as usize];
    file.chunks(parity.len()).for_each(|stripe| xor_into(&mut parity, stripe));
    parity
}

/// The file alone, until cluster version 4.
pub(crate) fn with_parity(file: Bytes, version: ClusterVersion) -> Bytes {
    if Since::<4, _>::new(version, ()).is_none() {
        return file;
    }
    [&file[..], &parity_of(&file), &(file.len() as u64).to_le_bytes(), MAGIC].concat().into()
}

/// The length of the file, if these bytes end with the trailer of its parity.
pub(crate) fn file_bytes_in(ending: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*ending.strip_suffix(MAGIC)?.last_chunk()?))
}

/// Whether the parity and the trailer that follow a file of so many bytes are right. A file that
/// `may_lack` them may be followed by another instead, and then neither matches.
fn is_sound(stored: &[u8], file_bytes: usize, may_lack: bool) -> bool {
    let (file, ending) = stored.split_at(file_bytes);
    match (ending.starts_with(&parity_of(file)), file_bytes_in(ending) == Some(file_bytes as u64)) {
        (true, true) => true,
        (false, false) => may_lack,
        _ => false,
    }
}

/// `stored` is a file of so many bytes and its parity, and the piece's range is counted from `start`.
fn mend(stored: &[u8], (start, file_bytes): (u64, usize), piece: &Piece) -> Option<Bytes> {
    let (file, parity) = stored.split_at(file_bytes);
    let mut error = parity_of(file);
    xor_into(&mut error, parity);
    let range = (piece.range.start - start) as usize..(piece.range.end - start) as usize;
    // The last try has no stripe to change, and passes if the damage is in another piece.
    (0..=STRIPES as usize).find_map(|stripe| {
        let mut mended = file.to_vec();
        xor_into(mended.get_mut(stripe * error.len()..).unwrap_or_default(), &error);
        piece.check(&mended[range.clone()]).ok()?;
        Some(Bytes::from(mended).slice(range.clone()))
    })
}

impl Objects {
    /// Checks the parity of the file that lies at this range of an object of this size, if it has any.
    pub async fn check_parity(&self, path: &Path, file: Range<u64>, size: u64) -> Outcome<()> {
        let bytes = file.end - file.start;
        let stored = file.start..file.start + size_with_parity(bytes);
        if size < stored.end {
            return Ok(());
        }
        let get = || get_exactly(&*self.store, path, stored.clone());
        let check = |read: Bytes| match is_sound(&read, bytes as usize, stored != (0..size)) {
            true => Ok(read),
            false => Err("its parity doesn't match".into()),
        };
        self.get_checked((path, || Extent::Whole), get, check).await.map(drop)
    }

    /// As [`Objects::pieces`], for the file that lies at this range of the object.
    pub async fn pieces_by_parity(
        &self,
        path: &Path,
        file: Range<u64>,
        pieces: Vec<Piece>,
    ) -> Outcome<Vec<Bytes>> {
        let fault = match self.pieces(path, pieces.clone()).await {
            Err(fault) if fault.is_damage() => fault,
            read => return read,
        };
        let is_refused =
            matches!(&fault, Fault::Failed(it) if it.message.contains(REFUSED_BY_STORE));
        let get = async |range: Range<u64>| {
            let version = is_refused.then(|| tidewater_store::UNCHECKED.into());
            let options =
                GetOptions { range: Some(range.into()), version, ..GetOptions::default() };
            self.store.get_opts(path, options).await.ok()?.bytes().await.ok()
        };
        let mended = async {
            let bytes = file.end - file.start;
            let end = file.start + size_with_parity(bytes);
            let trailer = get(end - TRAILER_BYTES..end).await?;
            (file_bytes_in(&trailer) == Some(bytes)).then_some(())?;
            let stored = get(file.start..end).await?;
            (stored.len() as u64 == end - file.start).then_some(())?;
            pieces
                .iter()
                .map(|piece| mend(&stored, (file.start, bytes as usize), piece))
                .collect::<Option<Vec<_>>>()
        };
        mended.await.ok_or(fault)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_finds_damage_in_parity_and_takes_no_other_file_for_it() {
        let file = Bytes::from_iter((0..1001).map(|at| (at * 37 % 251) as u8));
        let sound = with_parity(file.clone(), ClusterVersion(4));
        assert!(is_sound(&sound, file.len(), false));
        for at in file.len()..sound.len() {
            let mut stored = sound.to_vec();
            stored[at] ^= 1;
            assert!(!is_sound(&stored, file.len(), true), "at {at}");
        }
        let bundle = &file.repeat(2)[..sound.len()];
        assert!(is_sound(bundle, file.len(), true) && !is_sound(bundle, file.len(), false));
    }

    #[test]
    fn damage_within_one_stripe_is_mended_and_any_other_is_refused() {
        for length in [9, 64, 1001] {
            let file = Bytes::from_iter((0..length).map(|at| (at * 37 % 251) as u8));
            let sound = with_parity(file.clone(), ClusterVersion(4));
            assert_eq!(sound.len() as u64, size_with_parity(length as u64));
            let piece =
                Piece { range: 100..100 + length as u64, checksum: Some(crc32fast::hash(&file)) };
            let read = |damaged: &[usize]| {
                let mut stored = sound.to_vec();
                damaged.iter().for_each(|at| stored[*at] ^= 0x55);
                mend(&stored, (100, length), &piece)
            };
            (0..sound.len()).for_each(|at| assert_eq!(read(&[at]), Some(file.clone()), "at {at}"));
            assert_eq!(read(&[0, 1]), Some(file.clone()));
            assert_eq!(read(&[0, length - 1]), None);
        }
    }
}
