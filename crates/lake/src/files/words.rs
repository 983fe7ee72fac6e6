//! Text as numbered words, for packed files.
//!
//! A word is what lies between two spaces. One that a file often has takes a code of one or two
//! bytes, which also stands for the space. All other text stays as it is, between two marks.

use rustc_hash::FxHashMap;

/// No UTF-8 has this byte, and no code starts with it.
const MARK: u8 = 0xFF;
/// The first words have codes of one byte.
const SHORT_CODES: usize = 127;
const MOST_WORDS: usize = SHORT_CODES + 256 * (MARK as usize - SHORT_CODES);
/// A word is worth its place in the list once it has come this often.
const SIGHTINGS: u32 = 3;
const LONGEST_WORD: usize = 40;
const MOST_CANDIDATES: usize = 1 << 17;

/// Encodes one file's text, and learns its words on the way.
#[derive(Default)]
pub struct WordWriter {
    numbers: FxHashMap<Box<[u8]>, u16>,
    candidates: FxHashMap<Box<[u8]>, u32>,
    /// Each word, followed by a space.
    list: String,
}

impl WordWriter {
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// Gives the short codes to a sample's commonest words.
    pub fn prime<'a>(&mut self, sample: impl Iterator<Item = &'a str>) {
        let mut counts = FxHashMap::<&str, u32>::default();
        for word in sample.flat_map(|text| text.split(' ')) {
            *counts.entry(word).or_default() += 1;
        }
        counts.retain(|word, count| *count >= SIGHTINGS && word.len() <= LONGEST_WORD);
        let mut ranked = Vec::from_iter(counts);
        ranked.sort_unstable_by_key(|(word, count)| (std::cmp::Reverse(*count), *word));
        ranked.into_iter().take(MOST_WORDS).for_each(|(word, _)| self.admit(word.as_bytes()));
    }

    fn admit(&mut self, word: &[u8]) {
        self.numbers.insert(word.into(), self.numbers.len() as u16);
        self.list.extend([str::from_utf8(word).expect("text split at spaces"), " "]);
    }

    fn notice(&mut self, word: &[u8]) {
        if word.len() > LONGEST_WORD || self.numbers.len() == MOST_WORDS {
            return;
        }
        match self.candidates.get_mut(word) {
            Some(count) if *count + 1 < SIGHTINGS => *count += 1,
            Some(_) => self.admit(word),
            None => {
                if self.candidates.len() == MOST_CANDIDATES {
                    self.candidates.clear();
                }
                self.candidates.insert(word.into(), 1);
            }
        }
    }

    pub fn encode(&mut self, text: &str, out: &mut Vec<u8>) {
        let mut is_marked = false;
        for word in text.as_bytes().split(|byte| *byte == b' ') {
            let Some(number) = self.numbers.get(word).map(|number| usize::from(*number)) else {
                out.push(if std::mem::replace(&mut is_marked, true) { b' ' } else { MARK });
                out.extend_from_slice(word);
                self.notice(word);
                continue;
            };
            if std::mem::take(&mut is_marked) {
                out.push(MARK);
            }
            match number.checked_sub(SHORT_CODES) {
                None => out.push(number as u8),
                Some(rest) => out.extend([(SHORT_CODES + rest / 256) as u8, rest as u8]),
            }
        }
    }

    /// What [`Words::new`] takes.
    pub fn into_list(self) -> String {
        self.list
    }
}

/// One file's words.
pub struct Words {
    list: String,
    starts: Vec<u32>,
}

impl Words {
    pub fn new(list: String) -> Self {
        let ends = (1..).zip(list.bytes()).filter(|(_, byte)| *byte == b' ').map(|(end, _)| end);
        Self { starts: [0].into_iter().chain(ends).collect(), list }
    }

    pub fn memory_bytes(&self) -> usize {
        self.list.len() + size_of_val(&self.starts[..])
    }

    /// Replaces `text`. `None` if the codes are not this file's.
    pub fn decode(&self, mut codes: &[u8], text: &mut String) -> Option<()> {
        text.clear();
        while let Some(first) = codes.split_off_first().copied() {
            if first == MARK {
                let length = codes.iter().position(|byte| *byte == MARK).unwrap_or(codes.len());
                text.extend([str::from_utf8(codes.split_off(..length)?).ok()?, " "]);
                codes.split_off_first();
                continue;
            }
            let number = match usize::from(first).checked_sub(SHORT_CODES) {
                None => first.into(),
                Some(high) => SHORT_CODES + 256 * high + usize::from(*codes.split_off_first()?),
            };
            let [start, end] = *self.starts.get(number..)?.first_chunk()?;
            text.push_str(&self.list[start as usize..end as usize]);
        }
        text.pop().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn any_text_comes_back_exactly_even_past_the_last_code() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut word = || match random.random_range(0..12) {
            0 => ["", "é", "\0", "\n\t", "ÿ\u{10FFFF}"][random.random_range(0..5)].to_owned(),
            1 => "long".repeat(random.random_range(9..13)),
            _ => format!("w{}", random.random_range(0..MOST_WORDS + 5000)),
        };
        let text = |count| (0..count % 9).map(|_| word()).collect::<Vec<_>>().join(" ");
        let texts: Vec<_> = (0..80_000).map(text).collect();

        let mut writer = WordWriter::default();
        writer.prime(texts[..5000].iter().map(String::as_str));
        let mut coded = vec![Vec::new(); texts.len()];
        texts.iter().zip(&mut coded).for_each(|(text, out)| writer.encode(text, out));
        assert_eq!(writer.numbers.len(), MOST_WORDS);
        let (words, mut decoded) = (Words::new(writer.into_list()), String::new());
        for (text, codes) in texts.iter().zip(&coded) {
            words.decode(codes, &mut decoded).unwrap();
            assert_eq!(*text, decoded);
        }
    }

    #[test]
    fn codes_that_no_writer_made_are_refused() {
        let words = Words::new("one two ".into());
        for codes in [&[][..], &[2], &[200], &[200, 0], &[MARK, 0xC3]] {
            assert_eq!(words.decode(codes, &mut String::new()), None, "{codes:?}");
        }
    }
}
