//! The CPU time of server processes, from `/proc`.

/// User and system time of a process and all its descendants, running or ended.
pub fn tree_seconds(pid: u32) -> f64 {
    let read = |file: &str| std::fs::read_to_string(format!("/proc/{file}")).unwrap_or_default();
    // After the name come the state and the parent, and ten fields on, the four times.
    let fields = |pid: u32| -> Vec<u64> {
        let stat = read(&format!("{pid}/stat"));
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        after_name.split_whitespace().map(|field| field.parse().unwrap_or(0)).take(15).collect()
    };
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let processes: Vec<_> =
        pids.map(|pid| (pid, fields(pid))).filter(|p| p.1.len() == 15).collect();

    let (mut ticks, mut waiting) = (0, vec![pid]);
    while let Some(next) = waiting.pop() {
        for (pid, fields) in &processes {
            if *pid == next {
                ticks += fields[11..].iter().sum::<u64>();
            } else if fields[1] == u64::from(next) {
                waiting.push(*pid);
            }
        }
    }
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}
