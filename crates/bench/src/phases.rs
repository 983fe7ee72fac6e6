//! Says when each phase of a run began and ended, so that several generators' can be laid side by side.

/// `scripts/peak/phases.py` reads the line that this prints.
pub fn timed<T>(phase: &str, work: impl FnOnce() -> T) -> T {
    let began = jiff::Timestamp::now();
    let outcome = work();
    let seconds = jiff::Timestamp::now().duration_since(began).as_secs_f64();
    eprintln!("  {phase} took {seconds:.2} s, from {began:.2}");
    outcome
}
