//! Sorts entries of bytes by their keys, through a scratch file once they don't fit in memory.

use bytes::Bytes;
use itertools::Itertools;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

const RUN_BYTES: usize = if cfg!(test) { 4 << 10 } else { 16 << 20 };
const READ_BYTES: usize = 32 << 10;

pub type Key = [u64; 4];
pub type Sorted = Box<dyn Iterator<Item = io::Result<(Key, Bytes)>> + Send>;

#[derive(Default)]
pub struct Sorter {
    entries: Vec<(Key, Range<usize>)>,
    bytes: Vec<u8>,
    file: Option<Arc<File>>,
    /// Where each sorted run starts in the file, and how many entries it has.
    runs: Vec<(u64, usize)>,
    largest_bytes: usize,
    /// Of all that has been added.
    pub total_bytes: usize,
}

impl Sorter {
    pub fn add(
        &mut self,
        folder: &Path,
        key: Key,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> io::Result<()> {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.entries.push((key, start..self.bytes.len()));
        self.largest_bytes = self.largest_bytes.max(self.bytes.len() - start);
        self.total_bytes += size_of::<Key>() + self.bytes.len() - start;
        if self.bytes.len() + size_of_val(&self.entries[..]) >= RUN_BYTES {
            self.spill(folder)?;
        }
        Ok(())
    }

    /// Moves what is in memory to the file. If that fails, it is still in memory.
    pub fn spill(&mut self, folder: &Path) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(folder)?.into()),
        };
        let run = (file.metadata()?.len(), self.entries.len());
        self.entries.sort_unstable_by_key(|entry| entry.0);
        let mut writer = BufWriter::with_capacity(READ_BYTES, &**file);
        for (key, place) in self.entries.iter().cloned() {
            writer.write_all(key.map(u64::to_le_bytes).as_flattened())?;
            writer.write_all(&(place.len() as u64).to_le_bytes())?;
            writer.write_all(&self.bytes[place])?;
        }
        writer.flush()?;
        self.runs.push(run);
        self.entries.clear();
        self.bytes.clear();
        Ok(())
    }

    /// The memory that the sorted entries take, with one in hand.
    pub fn bytes_once_finished(&self) -> usize {
        let runs = self.runs.len() * 2 * READ_BYTES;
        self.bytes.len() + size_of_val(&self.entries[..]) + runs + self.largest_bytes
    }

    pub fn finish(mut self) -> Sorted {
        self.entries.sort_unstable_by_key(|entry| entry.0);
        self.entries.shrink_to_fit();
        let bytes = Bytes::from(self.bytes.into_boxed_slice());
        let last = self.entries.into_iter().map(move |(key, place)| (key, bytes.slice(place)));
        let Some(file) = self.file else { return Box::new(last.map(Ok)) };
        let open = |(offset, entries): (u64, usize)| -> Heads {
            let mut run = BufReader::with_capacity(READ_BYTES, Run { file: file.clone(), offset });
            Box::new((0..entries).map(move |_| read_entry(&mut run)))
        };
        let last: Heads = Box::new(last.map(|(key, bytes)| Ok((key, Body::Read(bytes)))));
        let runs = Vec::from_iter(self.runs.into_iter().map(open).chain([last]));
        // An error has no key, and so comes at once.
        let key = |entry: &io::Result<(Key, Body)>| entry.as_ref().ok().map(|it| it.0);
        let merged = runs.into_iter().kmerge_by(move |a, b| key(a) < key(b));
        Box::new(merged.map(move |entry| match entry? {
            (key, Body::Read(bytes)) => Ok((key, bytes)),
            (key, Body::InFile { offset, length }) => {
                let mut bytes = vec![0; length];
                file.read_exact_at(&mut bytes, offset).map(|()| (key, bytes.into()))
            }
        }))
    }
}

type Heads = Box<dyn Iterator<Item = io::Result<(Key, Body)>> + Send>;

/// The merge holds an entry of each run, so a large one is read only when its turn has come.
enum Body {
    Read(Bytes),
    InFile { offset: u64, length: usize },
}

struct Run {
    file: Arc<File>,
    offset: u64,
}

impl Read for Run {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|read| self.offset += *read as u64)
    }
}

fn read_entry(run: &mut BufReader<Run>) -> io::Result<(Key, Body)> {
    let mut head = [[0; 8]; 5];
    run.read_exact(head.as_flattened_mut())?;
    let [key @ .., length] = head.map(u64::from_le_bytes);
    if length > READ_BYTES as u64 {
        let buffered = run.buffer().len();
        let offset = run.get_ref().offset - buffered as u64;
        run.consume(buffered);
        run.get_mut().offset = offset + length;
        return Ok((key, Body::InFile { offset, length: length as usize }));
    }
    let mut bytes = vec![0; length as usize];
    run.read_exact(&mut bytes).map(|()| (key, Body::Read(bytes.into())))
}

#[test]
fn entries_come_back_in_order_from_many_runs() {
    let (folder, mut sorter) = (tempfile::tempdir().unwrap(), Sorter::default());
    let length = |n: usize| n % 300 + if n % 97 < 2 { READ_BYTES - 100 } else { 0 };
    let entry = |n: u64| ([n % 3, 0, n, 1], Bytes::from(vec![n as u8; length(n as usize)]));
    for (key, bytes) in (0..5000).map(|n| entry(n * 7919 % 5000)) {
        sorter.add(folder.path(), key, |out| out.extend(bytes)).unwrap();
        assert!(sorter.bytes.len() < RUN_BYTES);
    }
    assert!(sorter.finish().map(Result::unwrap).eq((0..5000).map(entry).sorted()));
}
