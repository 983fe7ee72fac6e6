//! A digest of the keys of a user's rows in one table, which tells what has joined or left them.
//!
//! A record has no old values, so it doesn't say whose a changed row was. Sending its key to every
//! user as a removal would show them each other's keys. A cursor carries these digests instead.

/// The XOR of the rows' hashes. Those are keyed with a secret, so nobody can choose keys that cancel.
pub type Digest = u128;

/// With this many, a wrong choice of suspects gives the right digest once in 2⁶⁴ times.
const MOST_SUSPECTS: usize = 64;

/// Which of the `suspects` have joined or left, if some choice of them makes up the whole `difference`.
/// It is found by Gaussian elimination over single bits.
pub fn explain(difference: Digest, suspects: &[Digest]) -> Option<Vec<bool>> {
    if difference == 0 || suspects.len() > MOST_SUSPECTS {
        return (difference == 0).then(|| vec![false; suspects.len()]);
    }
    // Each is a sum of suspects, with a bit for each of those. None has the lowest bit of an earlier one.
    let mut sums: Vec<(Digest, u64)> = Vec::new();
    let reduce = |sums: &[(Digest, u64)], start: (Digest, u64)| {
        sums.iter().fold(start, |(rest, members), (sum, of)| {
            match rest >> sum.trailing_zeros() & 1 {
                1 => (rest ^ sum, members ^ of),
                _ => (rest, members),
            }
        })
    };
    for (place, suspect) in suspects.iter().enumerate() {
        sums.push(Some(reduce(&sums, (*suspect, 1 << place))).filter(|it| it.0 != 0)?);
    }
    let (rest, members) = reduce(&sums, (difference, 0));
    (rest == 0).then(|| (0..suspects.len()).map(|place| members >> place & 1 == 1).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_just_those_that_changed_unless_another_did_too() {
        for count in [0, 1, 5, MOST_SUSPECTS] {
            let suspects = Vec::from_iter((0..count).map(|_| rand::random::<Digest>()));
            let changed = Vec::from_iter((0..count).map(|_| rand::random::<bool>()));
            let of_changed = suspects.iter().zip(&changed).filter(|it| *it.1);
            let difference = of_changed.fold(0, |sum, it| sum ^ it.0);
            assert_eq!(explain(difference, &suspects), Some(changed));
            assert_eq!(explain(difference ^ rand::random::<Digest>(), &suspects), None);
        }
    }
}
