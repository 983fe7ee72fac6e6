//! What server processes have used, from `/proc`.

/// User and system time of a process and all its descendants, running or ended.
pub fn tree_seconds(pid: u32) -> f64 {
    let ticks: u64 = tree(pid).iter().map(|(_, ticks)| ticks).sum();
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}

/// What the same processes have read from disks, and not from the kernel's cache.
pub fn tree_device_bytes(pid: u32) -> u64 {
    let bytes = |pid| {
        let counts = read(pid, "io");
        counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<u64>().ok())
    };
    tree(pid).into_iter().filter_map(|(pid, _)| bytes(pid)).sum()
}

pub fn resident_bytes(pid: u32) -> u64 {
    let pages = read(pid, "statm").split(' ').nth(1).and_then(|it| it.parse::<u64>().ok());
    pages.unwrap_or(0) * rustix::param::page_size() as u64
}

fn read(pid: u32, file: &str) -> String {
    std::fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default()
}

/// A process and its running descendants, each with its clock ticks and its ended children's.
fn tree(pid: u32) -> Vec<(u32, u64)> {
    // After the name come the state and the parent, and ten fields on, the four times.
    let fields = |pid: u32| -> Vec<u64> {
        let stat = read(pid, "stat");
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        after_name.split_whitespace().map(|field| field.parse().unwrap_or(0)).take(15).collect()
    };
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let processes: Vec<_> =
        pids.map(|pid| (pid, fields(pid))).filter(|p| p.1.len() == 15).collect();

    let (mut found, mut waiting) = (Vec::new(), vec![pid]);
    while let Some(next) = waiting.pop() {
        for (pid, fields) in &processes {
            if *pid == next {
                found.push((next, fields[11..].iter().sum()));
            } else if fields[1] == u64::from(next) {
                waiting.push(*pid);
            }
        }
    }
    found
}
