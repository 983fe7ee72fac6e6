//! Shorthand for the times and the random choices that a run is made of.

use rand::Rng;
use rand::seq::IndexedRandom;
use std::time::Duration;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn pick<T: Clone>(rng: &mut impl Rng, options: &[T]) -> T {
    options.choose(rng).expect("there is something to pick").clone()
}
