//! `to_char` of a number, by a picture such as `FM9,990.00`.

use super::numerics::{of_real, rounded};
use crate::dialect::kernel::computed;
use crate::dialect::overloads::Overload;
use bigdecimal::{BigDecimal, RoundingMode, Signed};
use datafusion::common::{Result, exec_err};

/// More would show digits that a double doesn't have.
const REAL_DIGITS: usize = 15;

pub fn all() -> Vec<Overload> {
    computed! {
        "to_char"(x: Numeric, picture: Text) -> Text = draw(&x, picture)?;
        "to_char"(x: Double, picture: Text) -> Text = {
            let places = picture.split(['.', 'D', 'd']).nth(1).map_or(0, |it| it.matches(['9', '0']).count());
            if places + format!("{:.0}", x.abs()).len() > REAL_DIGITS {
                return exec_err!("a double has {REAL_DIGITS} digits, and this asks for more: cast it to numeric");
            }
            // It is rounded by its exact value, and keeps its sign if that gives zero.
            let number = of_real(format!("{x:.places$}").parse().unwrap_or(x))?;
            draw_signed(&number, x.is_sign_negative(), picture)?
        };
    }
}

fn draw(x: &BigDecimal, picture: &str) -> Result<String> {
    let places =
        picture.split(['.', 'D', 'd']).nth(1).map_or(0, |it| it.matches(['9', '0']).count());
    draw_signed(x, rounded(x, places as i64, RoundingMode::HalfUp).is_negative(), picture)
}

fn draw_signed(x: &BigDecimal, is_negative: bool, written: &str) -> Result<String> {
    let picture = written.to_ascii_uppercase().replace('D', ".").replace('G', ",");
    let (is_tight, picture) =
        picture.strip_prefix("FM").map_or((false, &*picture), |rest| (true, rest));
    let number = picture.trim_matches(['$', '%', ' ']);
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let is_digit = |it: char| it == '9' || it == '0';
    if !whole.starts_with(is_digit)
        || !whole.chars().all(|it| is_digit(it) || it == ',')
        || !fraction.chars().all(is_digit)
        || number.ends_with(['.', ','])
    {
        return exec_err!(
            "to_char can't draw '{written:.100}': use FM, then 9, 0, a comma and a point, with $ or % around"
        );
    }
    let digits = rounded(&x.abs(), fraction.len() as i64, RoundingMode::HalfUp).to_plain_string();
    let (before, after) = digits.split_once('.').unwrap_or((&digits, ""));
    let before = if before == "0" && !fraction.is_empty() { "" } else { before };
    let sign = if is_negative {
        "-"
    } else if is_tight {
        ""
    } else {
        " "
    };
    let mut left = whole.matches(is_digit).count();
    let drawn = if before.len() > left {
        format!("{sign}{}", number.replace(is_digit, "#"))
    } else {
        let (mut blanks, mut shown) = (String::new(), String::new());
        for place in whole.chars() {
            let digit =
                is_digit(place).then(|| before.len().checked_sub(left).map(|at| &before[at..=at]));
            left -= usize::from(is_digit(place));
            match digit {
                Some(Some(digit)) => shown += digit,
                Some(None) if place == '0' || !shown.is_empty() => shown.push('0'),
                None if !shown.is_empty() => shown.push(','),
                _ if is_tight => {}
                _ => blanks.push(' '),
            }
        }
        let needed =
            fraction.rfind('0').map_or(0, |at| at + 1).max(after.trim_end_matches('0').len());
        let after = if is_tight { after.get(..needed).unwrap_or(after) } else { after };
        let zero = if shown.is_empty() && after.is_empty() { "0" } else { "" };
        format!("{blanks}{sign}{shown}{zero}{}{after}", if fraction.is_empty() { "" } else { "." })
    };
    Ok(picture.replacen(number, &drawn, 1))
}
