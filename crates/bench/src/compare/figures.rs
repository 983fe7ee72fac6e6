//! A variant's figures, and how far it differs from the first.

use super::turns::Turn;
use crate::costs::Costs;
use crate::measure::{Measurement, summarise};
use crate::traffic::Tally;
use serde::Serialize;
use std::fmt::{self, Display};
use std::time::Duration;

/// A variant whose median read takes this long answers many of its requests in the next turn.
const BEHIND_MS: f64 = 25.0;

#[derive(Serialize)]
pub struct Figures {
    variant: String,
    /// The servers' microseconds for each request, in the variant's own turns.
    micros_a_request: f64,
    /// What its servers did while another cluster had the traffic: their idle cost, and work that
    /// they had put off. It is counted for as long as the variant's own turns took.
    micros_between_turns: Option<f64>,
    against_the_first: Option<Difference>,
    #[serde(flatten)]
    run: Measurement,
}

/// Of the cost of a request, over the rounds.
#[derive(Debug, Serialize)]
struct Difference {
    percent: f64,
    standard_error: f64,
}

impl Figures {
    /// `is_apart` says whether an entrant has another cluster than this one.
    pub fn of(
        variant: &str,
        entrant: usize,
        (turns, length): (&[Turn], Duration),
        is_apart: impl Fn(usize) -> bool,
    ) -> Self {
        let turns_of = |entrant| turns.iter().filter(move |turn| turn.entrant == entrant);
        let (mut tally, mut costs) = (Tally::default(), Costs::default());
        for turn in turns_of(entrant) {
            tally.add(&turn.tally);
            costs.add(&turn.costs[entrant]);
        }
        let rounds = turns_of(entrant).count() as f64;
        let mut run = summarise(&tally, rounds * length.as_secs_f64());
        run.costs = costs.for_each_of(tally.answered());
        let others = turns.iter().filter(|turn| is_apart(turn.entrant));
        let between: Vec<f64> = others.map(|turn| turn.costs[entrant].of_servers()).collect();
        let a_request = rounds / tally.answered().max(1) as f64;
        let costs_of = |entrant: usize| {
            let cost =
                |it: &Turn| it.costs[entrant].of_servers() / it.tally.answered().max(1) as f64;
            Vec::from_iter(turns_of(entrant).map(cost))
        };
        Self {
            variant: variant.into(),
            micros_a_request: run.costs.of_servers(),
            micros_between_turns: (!between.is_empty()).then(|| mean(&between) * a_request),
            against_the_first: (entrant > 0).then(|| difference(&costs_of(0), &costs_of(entrant))),
            run,
        }
    }
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

/// The two costs of one round are paired, so whatever slows both in that round cancels out.
fn difference(first: &[f64], other: &[f64]) -> Difference {
    let (ratio, rounds) = (mean(other) / mean(first), first.len() as f64);
    let squares = first.iter().zip(other).map(|(first, other)| (other - ratio * first).powi(2));
    let error = (squares.sum::<f64>() / (rounds - 1.0) / rounds).sqrt() / mean(first);
    Difference { percent: 100.0 * (ratio - 1.0), standard_error: 100.0 * error }
}

impl Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {:.1} µs a request", self.variant, self.micros_a_request)?;
        if let Some(Difference { percent, standard_error }) = self.against_the_first {
            write!(f, ", {percent:+.1}% ± {standard_error:.1} against the first")?;
        }
        if let Some(micros) = self.micros_between_turns {
            write!(f, ", and {micros:.1} between its turns")?;
        }
        write!(f, "\n    {}\n{}", self.run, self.run.costs)?;
        if self.run.read_p50_ms > BEHIND_MS {
            writeln!(f, "    It fell behind, so its turns overlap others'. Lower the rate.")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn noise_that_hits_both_variants_is_no_error_and_noise_that_hits_one_is() {
        let shared = difference(&[100.0, 200.0, 150.0], &[90.0, 180.0, 135.0]);
        assert!((shared.percent + 10.0).abs() < 1e-9 && shared.standard_error < 1e-9, "{shared:?}");
        let own = difference(&[100.0, 100.0], &[80.0, 100.0]);
        assert!((own.percent + 10.0).abs() + (own.standard_error - 10.0).abs() < 1e-9, "{own:?}");
    }
}
