//! Sums of sampled requests by name, for the names that matter most.

use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::Arc;

/// A table that reaches this many names is cut back to those that are first in some order.
const NAMES: usize = 512;
pub const MOST_LISTED: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sums {
    pub requests: f64,
    pub seconds: f64,
    pub longest_seconds: f64,
    /// Where the longest request ran.
    pub longest_in: Arc<str>,
}

#[derive(Clone, Copy)]
pub enum Order {
    Requests,
    MeanTime,
    /// Keeps what is fairly busy and fairly slow from being forgotten.
    TotalTime,
}

impl Order {
    fn of(self, sums: &Sums) -> f64 {
        match self {
            Self::Requests => sums.requests,
            Self::MeanTime => sums.seconds / sums.requests,
            Self::TotalTime => sums.seconds,
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Table(HashMap<Arc<str>, Sums>);

impl Table {
    pub fn add(&mut self, name: Arc<str>, more: &Sums) {
        self.sum(name, more, 1.0);
        if self.0.len() >= NAMES {
            self.cut_back();
        }
    }

    /// Adds all of another table, with its sums multiplied. It forgets no name.
    pub fn merge(&mut self, other: &Self, factor: f64) {
        other.0.iter().for_each(|(name, sums)| self.sum(name.clone(), sums, factor));
    }

    fn sum(&mut self, name: Arc<str>, more: &Sums, factor: f64) {
        let empty = || Sums { requests: 0.0, seconds: 0.0, ..more.clone() };
        let sums = self.0.entry(name).or_insert_with(empty);
        sums.requests += more.requests * factor;
        sums.seconds += more.seconds * factor;
        if more.longest_seconds > sums.longest_seconds {
            (sums.longest_seconds, sums.longest_in) =
                (more.longest_seconds, more.longest_in.clone());
        }
    }

    pub fn cut_back(&mut self) {
        let orders = [Order::Requests, Order::MeanTime, Order::TotalTime];
        let kept = orders.into_iter().flat_map(|order| self.first(order, MOST_LISTED));
        self.0 = kept.map(|(name, sums)| (name.clone(), sums.clone())).collect();
    }

    pub fn first(&self, order: Order, count: usize) -> Vec<(&Arc<str>, &Sums)> {
        let mut all: Vec<_> = self.0.iter().collect();
        all.sort_unstable_by(|a, b| order.of(b.1).total_cmp(&order.of(a.1)));
        all.truncate(count);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_and_the_slowest_outlast_any_number_of_others() {
        let mut table = Table::default();
        let mut add = |name: &str, seconds| {
            let sums =
                Sums { requests: 1.0, seconds, longest_seconds: seconds, longest_in: name.into() };
            table.add(name.into(), &sums);
            assert!(table.0.len() < NAMES);
        };
        add("slow", 2.0);
        for other in 0..20_000 {
            add(&other.to_string(), 0.001);
            if other % 100 == 0 {
                add("busy", 0.0001);
            }
        }
        let (busiest, slowest) =
            (table.first(Order::Requests, 1)[0], table.first(Order::MeanTime, 1)[0]);
        assert_eq!((&**busiest.0, busiest.1.requests), ("busy", 200.0));
        assert_eq!((&**slowest.0, slowest.1.longest_seconds), ("slow", 2.0));
    }
}
