//! The envelope of small stored values: their bytes, and then a little-endian CRC-32 of those.

/// Closes the envelope around what `out` has from `start` on.
pub fn close(out: &mut Vec<u8>, start: usize) {
    let checksum = crc32fast::hash(&out[start..]);
    out.extend_from_slice(&checksum.to_le_bytes());
}

/// The contents, or `None` if they are damaged. Four zeros are not a sound envelope.
pub fn open(bytes: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = bytes.split_last_chunk()?;
    (!contents.is_empty() && crc32fast::hash(contents).to_le_bytes() == *checksum)
        .then_some(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checksum_is_the_standard_one_and_any_damage_is_noticed() {
        let mut sealed = b"123456789".to_vec();
        close(&mut sealed, 0);
        // CRC-32's published check value, for these nine digits, is 0xcbf43926.
        assert_eq!(sealed, b"123456789\x26\x39\xf4\xcb");
        assert_eq!(open(&sealed), Some(&b"123456789"[..]));
        for at in 0..sealed.len() {
            let mut damaged = sealed.clone();
            damaged[at] ^= 1;
            assert_eq!([open(&damaged), open(&sealed[..at]), open(&vec![0; at])], [None; 3]);
        }
    }
}
