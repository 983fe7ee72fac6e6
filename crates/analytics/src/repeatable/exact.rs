//! Sums with no rounding until the end, so that the order of their terms can't matter.
//!
//! Everyday doubles are whole multiples of 2^-72, and add up in one 128-bit integer. The rest go
//! to a big integer that counts the smallest double, 2^-1074.

use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Serialize};

const FIXED_UNIT: i32 = -72;
const BIG_UNIT: i32 = -1074;
/// The furthest that a 53-bit mantissa can move left within an `i128`.
const MAX_SHIFT: i32 = 73;

/// A sum of integers or of reals, never both.
#[derive(Clone, Debug, Default)]
pub struct ExactSum {
    pub count: i64,
    /// Integers as they are, and reals in units of 2^[`FIXED_UNIT`].
    pub fixed: i128,
    pub rare: Option<Box<Rare>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rare {
    big: BigInt,
    /// Counts, so that a sliding window can take them back. NaN counts as one of each.
    positive_infinities: i64,
    negative_infinities: i64,
}

impl ExactSum {
    /// `sign` is 1 to add the term, and -1 to take it back.
    #[inline]
    pub fn add_integer(&mut self, n: i64, sign: i64) {
        self.count += sign;
        self.fixed += i128::from(n) * i128::from(sign);
    }

    #[inline]
    pub fn add_real(&mut self, x: f64, sign: i64) {
        self.count += sign;
        let (mantissa, exponent) = split(x);
        match exponent - FIXED_UNIT {
            shift @ 0..=MAX_SHIFT => self.add_fixed(i128::from(mantissa * sign) << shift),
            _ if x == 0.0 => {}
            _ => self.add_rare(x, sign),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.add_fixed(other.fixed);
        if let Some(other) = other.rare {
            let rare = self.rare.get_or_insert_default();
            rare.big += other.big;
            rare.positive_infinities += other.positive_infinities;
            rare.negative_infinities += other.negative_infinities;
        }
    }

    /// The double nearest to a sum of reals.
    pub fn to_real(&self) -> f64 {
        let Some(rare) = &self.rare else { return self.fixed as f64 * power_of_two(FIXED_UNIT) };
        match (rare.positive_infinities > 0, rare.negative_infinities > 0) {
            (true, true) => f64::NAN,
            (true, false) => f64::INFINITY,
            (false, true) => f64::NEG_INFINITY,
            (false, false) => nearest(&(&rare.big + fixed_to_big(self.fixed))),
        }
    }

    #[inline]
    fn add_fixed(&mut self, term: i128) {
        match self.fixed.checked_add(term) {
            Some(sum) => self.fixed = sum,
            None => {
                let full = std::mem::replace(&mut self.fixed, term);
                self.rare.get_or_insert_default().big += fixed_to_big(full);
            }
        }
    }

    #[cold]
    fn add_rare(&mut self, x: f64, sign: i64) {
        let rare = self.rare.get_or_insert_default();
        if x.is_finite() {
            let (mantissa, exponent) = split(x);
            rare.big += BigInt::from(mantissa * sign) << (exponent - BIG_UNIT);
        } else {
            rare.positive_infinities += sign * i64::from(x != f64::NEG_INFINITY);
            rare.negative_infinities += sign * i64::from(x != f64::INFINITY);
        }
    }
}

/// A finite `x` is `mantissa * 2^exponent`.
#[inline]
fn split(x: f64) -> (i64, i32) {
    let bits = x.to_bits();
    let biased = (bits >> 52) as i32 & 0x7ff;
    let mantissa = (bits & ((1 << 52) - 1)) as i64 | i64::from(biased != 0) << 52;
    (if x.is_sign_negative() { -mantissa } else { mantissa }, biased.max(1) - 1075)
}

fn fixed_to_big(fixed: i128) -> BigInt {
    BigInt::from(fixed) << (FIXED_UNIT - BIG_UNIT)
}

fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

/// Rounds once: the bits below the top 64 only matter in whether any is set.
fn nearest(big: &BigInt) -> f64 {
    let dropped = big.bits().saturating_sub(64);
    let top = (big.magnitude() >> dropped).iter_u64_digits().next().unwrap_or(0);
    let sticky = big.trailing_zeros().is_some_and(|zeros| zeros < dropped);
    let exponent = dropped as i32 + BIG_UNIT;
    let magnitude = (top | u64::from(sticky)) as f64
        * power_of_two(exponent / 2)
        * power_of_two(exponent - exponent / 2);
    if big.sign() == Sign::Minus { -magnitude } else { magnitude }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(terms: &[f64]) -> ExactSum {
        let mut sum = ExactSum::default();
        terms.iter().for_each(|x| sum.add_real(*x, 1));
        sum
    }

    #[test]
    fn rounds_once_whatever_the_order_or_split() {
        let half_ulp = f64::EPSILON / 2.0;
        let cases: [(&[f64], f64); 8] = [
            (&[0.1; 10], 1.0),
            (&[1e100, 1.0, -1e100], 1.0),
            (&[1.0, half_ulp], 1.0),
            (&[1.0, half_ulp, 5e-324], 1.0 + f64::EPSILON),
            (&[f64::MAX, f64::MAX, -f64::MAX], f64::MAX),
            (&[f64::MAX, f64::MAX], f64::INFINITY),
            (&[-5e-324, -5e-324, 0.0], -1e-323),
            (&[9e15; 16], 144e15),
        ];
        for (terms, expected) in cases {
            for split in 0..terms.len() {
                let mut total = sum(&terms[split..]);
                total.merge(sum(&terms[..split]));
                assert_eq!(total.to_real(), expected, "{terms:?} split at {split}");
            }
        }
    }

    #[test]
    fn a_term_that_is_taken_back_leaves_no_trace() {
        for term in [f64::INFINITY, f64::NAN, 1e300, 0.1] {
            let mut total = sum(&[0.25, term]);
            total.add_real(term, -1);
            assert_eq!((total.to_real(), total.count), (0.25, 1));
        }
    }
}
