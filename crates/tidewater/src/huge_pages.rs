//! Keeps a busy edge's heap in huge pages.
//!
//! A request touches hundreds of scattered pages, and finding a small one in the page tables can take longer
//! than reading it. The heap starts out in huge pages, but each piece that the allocator gives back splits one,
//! and the kernel joins only about 100 MB a minute. See journal/request-pages.md.

use rustix::time::ClockId::{ProcessCPUTime, ThreadCPUTime};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

const HUGE_BYTES: usize = 2 << 20;
const SMALL_BYTES: usize = 4 << 10;
/// A stretch is joined once this many of its 512 pages are in use. The rest then take memory too.
const LEAST_PAGES: usize = 384;

const PASS_EVERY: Duration = Duration::from_secs(3);
/// There is a pass only if the process has used this share of a core since the last.
const BUSY_CORES: f32 = 0.3;
/// A pause is at least this many times as long as the pass before it, up to a minute.
const PAUSE_FACTOR: u32 = 200;
/// The process's other threads may wait while a stretch is copied, so they get up to this long between two.
const BETWEEN_JOINS: Duration = Duration::from_millis(2);

/// `MADV_COLLAPSE`, since Linux 6.1.
const COLLAPSE: libc::c_int = 25;

/// It does nothing where huge pages are turned off, or have another size.
pub fn start() -> io::Result<()> {
    let setting = |name| fs::read_to_string(format!("/sys/kernel/mm/transparent_hugepage/{name}"));
    let is_on = setting("enabled").is_ok_and(|it| !it.contains("[never]"));
    let has_size = setting("hpage_pmd_size").is_ok_and(|it| it.trim().parse() == Ok(HUGE_BYTES));
    if !is_on || !has_size || rustix::param::page_size() != SMALL_BYTES {
        return Ok(());
    }
    let run = || {
        let Err(error) = keep_joining();
        tracing::debug!(%error, "huge pages are left to the kernel");
    };
    std::thread::Builder::new().name("huge-pages".into()).spawn(run).map(drop)
}

fn keep_joining() -> io::Result<std::convert::Infallible> {
    let cpu = |clock| Duration::try_from(rustix::time::clock_gettime(clock)).unwrap_or_default();
    // An older kernel refuses even an empty range.
    join(0..0)?;
    let (page_map, mut pause) = (File::open("/proc/self/pagemap")?, PASS_EVERY);
    loop {
        let (slept, used) = (Instant::now(), cpu(ProcessCPUTime));
        std::thread::sleep(pause);
        if cpu(ProcessCPUTime) - used < slept.elapsed().mul_f32(BUSY_CORES) {
            continue;
        }
        let (before, mut wanted) = (cpu(ThreadCPUTime), Vec::new());
        for mapping in split_mappings(&fs::read_to_string("/proc/self/smaps")?) {
            wanted.extend(stretches_in_use(mapping, &page_map)?);
        }
        for stretch in wanted {
            let began = Instant::now();
            // The kernel may have no huge page to spare.
            _ = join(stretch);
            std::thread::sleep((began.elapsed() * 4).min(BETWEEN_JOINS));
        }
        pause = ((cpu(ThreadCPUTime) - before) * PAUSE_FACTOR).clamp(PASS_EVERY, 20 * PASS_EVERY);
    }
}

/// Those that the allocator has asked huge pages for, and that have enough in small ones to make one.
fn split_mappings(smaps: &str) -> Vec<Range<usize>> {
    let (mut found, mut mapping, mut small_kib) = (Vec::new(), 0..0, 0);
    for line in smaps.lines() {
        let mut words = line.split_ascii_whitespace();
        let address = |text| usize::from_str_radix(text, 16).unwrap_or(0);
        let first = words.next().unwrap_or_default();
        let mut kib = || words.next().and_then(|it| it.parse().ok()).unwrap_or(0);
        match (first, first.split_once('-')) {
            (_, Some((start, end))) => mapping = address(start)..address(end),
            ("Rss:", _) => small_kib = kib(),
            ("AnonHugePages:", _) => small_kib = usize::saturating_sub(small_kib, kib()),
            ("VmFlags:", _)
                if line.contains(" hg") && small_kib << 10 >= LEAST_PAGES * SMALL_BYTES =>
            {
                found.push(mapping.clone())
            }
            _ => {}
        }
    }
    found
}

fn stretches_in_use(mapping: Range<usize>, page_map: &File) -> io::Result<Vec<Range<usize>>> {
    let (mut entries, mut found) = ([[0; 8]; HUGE_BYTES / SMALL_BYTES], Vec::new());
    for number in mapping.start.div_ceil(HUGE_BYTES)..mapping.end / HUGE_BYTES {
        let offset = number * size_of_val(&entries);
        page_map.read_exact_at(entries.as_flattened_mut(), offset as u64)?;
        let present = entries.iter().filter(|it| u64::from_ne_bytes(**it) >> 63 == 1);
        if present.count() >= LEAST_PAGES {
            found.push(number * HUGE_BYTES..(number + 1) * HUGE_BYTES);
        }
    }
    Ok(found)
}

#[expect(unsafe_code, reason = "no library has a safe call for this advice")]
fn join(stretch: Range<usize>) -> io::Result<()> {
    let start = std::ptr::without_provenance_mut(stretch.start);
    // SAFETY: this advice changes no byte that the process can read, whatever is at that address by now.
    match unsafe { libc::madvise(start, stretch.len(), COLLAPSE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allocators_mappings_with_small_pages_are_looked_at() {
        let smaps = "\
1000-5000 r-xp 00000000 fe:00 12 /bin/tidewater\nRss: 9000 kB\nAnonHugePages: 0 kB\nVmFlags: rd ex
5000-6000 rw-p 00000000 00:00 0 \nRss: 4096 kB\nAnonHugePages: 4096 kB\nVmFlags: rd wr hg
7000-9000 rw-p 00000000 00:00 0 \nRss: 4000 kB\nAnonHugePages: 2048 kB\nVmFlags: rd wr hg
a000-b000 rw-p 00000000 00:00 0 [stack]\nRss: 4000 kB\nAnonHugePages: 0 kB\nVmFlags: rd wr gd";
        assert_eq!(split_mappings(smaps), Vec::from_iter(Some(0x7000..0x9000)));
    }
}
