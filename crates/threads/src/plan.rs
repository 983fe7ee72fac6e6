//! Decides how many threads should be awake, and which should give work to which. It does no I/O.
//!
//! A load is the share that a thread has used of the time that it could have used.

/// Past this mean load, waits grow quickly, and more threads wake.
const FULL: f32 = 0.92;
/// The second thread adds the most to a request's cost, so the first is filled further. It also has
/// no neighbour that may be fuller than the mean.
const FULL_ALONE: f32 = 0.97;
/// Enough wake to bring the mean down to this. One goes to sleep if the rest would stay under it.
const COMFORTABLE: f32 = 0.85;
/// What a further thread spends on its own waking and sending. That is saved when it sleeps.
const OVERHEAD: f32 = 0.3;
/// How many measurements in a row must say that a thread can sleep.
const CALM_WINDOWS: u32 = 20;
/// Loads that are closer than this are left alone.
const TOLERANCE: f32 = 0.1;

#[derive(Default)]
pub struct Planner {
    /// The total load, smoothed over a few measurements.
    total: f32,
    calm_windows: u32,
}

/// One thread should give this share of its connections to another.
#[derive(Debug, PartialEq)]
pub struct Transfer {
    pub from: usize,
    pub to: usize,
    pub share: f32,
}

impl Planner {
    /// Takes the load of each awake thread.
    pub fn awake(&mut self, loads: &[f32]) -> usize {
        self.total += (loads.iter().sum::<f32>() - self.total) / 2.0;
        let awake = loads.len();
        let suffices = |threads: &usize| {
            self.total - OVERHEAD * (awake - threads) as f32 <= COMFORTABLE * *threads as f32
        };
        let fewer = (awake.div_ceil(2)..awake).find(suffices);
        self.calm_windows = fewer.map_or(0, |_| self.calm_windows + 1);
        let full = if awake == 1 { FULL_ALONE } else { FULL * awake as f32 };
        match fewer {
            Some(fewer) if self.calm_windows >= CALM_WINDOWS => {
                self.calm_windows = 0;
                self.total -= OVERHEAD * (awake - fewer) as f32;
                fewer
            }
            _ if self.total > full => (self.total / COMFORTABLE).ceil() as usize,
            _ => awake,
        }
    }
}

/// Pairs the busiest with the idlest. Each gives less than would level them, since the connections
/// that move are those that send most.
pub fn transfers(loads: &[f32]) -> Vec<Transfer> {
    let mut order: Vec<_> = (0..loads.len()).collect();
    order.sort_by(|a, b| loads[*b].total_cmp(&loads[*a]));
    let pairs = order.iter().zip(order.iter().rev()).take(loads.len() / 2);
    let transfer = |(&from, &to): (&usize, &usize)| {
        let gap = loads[from] - loads[to];
        (gap > TOLERANCE).then(|| Transfer { from, to, share: gap / loads[from] / 5.0 })
    };
    pairs.filter_map(transfer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are awake after each measurement, under a load that spreads evenly.
    fn follow(
        planner: &mut Planner,
        awake: &mut usize,
        offered: f32,
        windows: usize,
    ) -> Vec<usize> {
        let step = |_| {
            let total = offered + OVERHEAD * (*awake - 1) as f32;
            *awake = planner.awake(&vec![(total / *awake as f32).min(1.0); *awake]);
            *awake
        };
        (0..windows).map(step).collect()
    }

    #[test]
    fn a_thread_wakes_only_when_the_others_are_nearly_full() {
        let (mut planner, mut awake) = (Planner::default(), 1);
        assert_eq!(follow(&mut planner, &mut awake, 0.95, 100), [1; 100]);
        assert_eq!(follow(&mut planner, &mut awake, 1.0, 100)[1..], [2; 99]);
        assert_eq!(follow(&mut planner, &mut awake, 1.5, 100), [2; 100]);
        let surge = follow(&mut planner, &mut awake, 4.0, 100);
        assert!(surge[20..].iter().all(|awake| (6..=7).contains(awake)), "{surge:?}");
    }

    #[test]
    fn threads_sleep_again_but_not_for_a_short_lull() {
        let (mut planner, mut awake) = (Planner::default(), 1);
        let busy = *follow(&mut planner, &mut awake, 3.0, 100).last().unwrap();
        assert_eq!(follow(&mut planner, &mut awake, 0.1, 10), [busy; 10]);
        assert_eq!(follow(&mut planner, &mut awake, 0.1, 100).last(), Some(&1));
    }

    #[test]
    fn a_thread_that_a_spike_woke_goes_back_to_sleep() {
        let (mut planner, mut awake) = (Planner::default(), 1);
        assert_eq!(follow(&mut planner, &mut awake, 1.0, 10).last(), Some(&2));
        assert_eq!(follow(&mut planner, &mut awake, 0.83, 30).last(), Some(&1));
    }

    #[test]
    fn the_busiest_gives_to_the_idlest() {
        assert_eq!(transfers(&[0.7, 0.0, 1.0, 0.65]), [Transfer { from: 2, to: 1, share: 0.2 }]);
        assert_eq!(transfers(&[0.9]), []);
    }
}
