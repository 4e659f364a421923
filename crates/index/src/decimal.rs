//! Exact sums of decimal numbers, in a sparse superaccumulator.
//!
//! A number is cut into *limbs* of 18 digits, aligned at the point, and limbs are added without
//! carrying. Only the limbs in use are stored. So `1e400` costs as little as `1`, which a decimal
//! type with one scale cannot offer, and adding it with the weights +1 and -1 leaves nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tidemark_api::Totals;

use crate::order::Number;

const LIMB_DIGITS: usize = 18;
const BASE: i128 = 10i128.pow(LIMB_DIGITS as u32);
/// A sum that fits has no limb further from the point than this.
const MAX_PLACE: i64 = Totals::MAX_DIGITS.div_ceil(LIMB_DIGITS) as i64;

/// A sum of numbers, each times its weight.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sum {
    /// The limbs on either side of the point, which are all that most numbers have.
    fraction: i128,
    whole: i128,
    /// The factor of each other power of [`BASE`], unless that is zero.
    limbs: BTreeMap<i64, i128>,
}

impl Sum {
    pub fn add(&mut self, number: &Number<'_>, weight: i64) {
        let weight = if number.is_negative { -weight } else { weight };
        let mut place = number.exponent.div_euclid(LIMB_DIGITS as i64);
        let (mut limb, mut room) = (0i64, number.exponent.rem_euclid(LIMB_DIGITS as i64) as u32);
        for digit in number.digits() {
            if room == 0 {
                self.add_limb(place, i128::from(limb) * i128::from(weight));
                (place, limb, room) = (place - 1, 0, LIMB_DIGITS as u32);
            }
            (limb, room) = (10 * limb + i64::from(digit), room - 1);
        }
        self.add_limb(place, i128::from(limb * 10i64.pow(room)) * i128::from(weight));
    }

    fn add_limb(&mut self, place: i64, value: i128) {
        match place {
            -1 => self.fraction += value,
            0 => self.whole += value,
            _ => self.add_to_map(place, value),
        }
    }

    fn add_to_map(&mut self, place: i64, value: i128) {
        match self.limbs.entry(place) {
            _ if value == 0 => {}
            Entry::Vacant(limb) => _ = limb.insert(value),
            Entry::Occupied(limb) if *limb.get() == -value => _ = limb.remove(),
            Entry::Occupied(mut limb) => *limb.get_mut() += value,
        }
    }

    /// The approximate memory, in bytes.
    pub fn memory(&self) -> usize {
        (self.limbs.len() + 8) * 2 * size_of::<i128>()
    }

    /// The sum as JSON without an exponent, unless that has more than [`Totals::MAX_DIGITS`].
    pub fn into_text(self) -> Option<String> {
        let limbs = self.into_balanced_limbs()?;
        let sign = limbs.last_key_value().map_or(1, |(_, limb)| limb.signum());
        let (mut groups, mut carry) = (Vec::new(), 0);
        for place in -MAX_PLACE..=MAX_PLACE {
            let limb = sign * limbs.get(&place).unwrap_or(&0) + carry;
            groups.push(format!("{:0LIMB_DIGITS$}", limb.rem_euclid(BASE) as u64));
            carry = limb.div_euclid(BASE);
        }
        let digits = String::from_iter(groups.into_iter().rev());
        let (whole, fraction) = digits.split_at((MAX_PLACE as usize + 1) * LIMB_DIGITS);
        let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
        let (sign, point) =
            (if sign < 0 { "-" } else { "" }, if fraction.is_empty() { "" } else { "." });
        (whole.len() + fraction.len() <= Totals::MAX_DIGITS)
            .then(|| format!("{sign}{whole:0>1}{point}{fraction}"))
    }

    /// Carries until no limb is above half of [`BASE`], so that the highest gives the sum's sign and
    /// size. Fails if a limb is left beyond [`MAX_PLACE`].
    fn into_balanced_limbs(mut self) -> Option<BTreeMap<i64, i128>> {
        self.add_to_map(-1, self.fraction);
        self.add_to_map(0, self.whole);
        let mut balanced = BTreeMap::new();
        while let Some((place, limb)) = self.limbs.pop_first() {
            let carry = (limb + BASE / 2).div_euclid(BASE);
            self.add_to_map(place + 1, carry);
            if limb != carry * BASE {
                balanced.insert((place.abs() <= MAX_PLACE).then_some(place)?, limb - carry * BASE);
            }
        }
        Some(balanced)
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigInt;
    use proptest::prelude::*;

    use super::*;
    use crate::encode_number;

    fn sum_of<'a>(terms: impl IntoIterator<Item = (&'a str, i64)>) -> Option<String> {
        let mut sum = Sum::default();
        for (json, weight) in terms {
            let mut encoded = Vec::new();
            encode_number(json, &mut encoded);
            sum.add(&Number::of(&encoded).unwrap(), weight);
        }
        sum.into_text()
    }

    #[test]
    fn a_sum_is_exact_or_too_long() {
        let nines = "9".repeat(100);
        for (terms, expected) in [
            ("", Some("0")),
            ("0.1 0.2", Some("0.3")),
            ("-0 0e9 1.50 -2", Some("-0.5")),
            ("9007199254740993 1e0", Some("9007199254740994")),
            ("1e400 1 -5e399 -5e399", Some("1")),
            ("1e99999999999999999999 1e-99999999999999999999 -1e99999999999999999999", None),
            ("1e-99999999999999999999 7 -1e-99999999999999999999", Some("7")),
            ("1e100 -1", Some(&nines)),
            ("1e100", None),
            ("1e-100", Some(&format!("0.{}1", "0".repeat(99)))),
            ("1e-100 1", None),
            ("1e400", None),
        ] {
            let terms_of_weight_1 = terms.split_whitespace().map(|it| (it, 1));
            assert_eq!(sum_of(terms_of_weight_1).as_deref(), expected, "{terms}");
        }
    }

    proptest! {
        #[test]
        fn a_sum_equals_that_of_big_integers(
            terms in prop::collection::vec((any::<i128>(), 0..127u32, -60..50i32, -3..4i64), 0..12),
        ) {
            let scaled = |digits: BigInt, power: i32| digits * BigInt::from(10).pow((power + 60) as u32);
            let terms = terms.iter().map(|&(digits, shift, power, weight)| (digits >> shift, power, weight));
            let expected: BigInt = terms.clone().map(|(digits, power, weight)| scaled(digits.into(), power) * weight).sum();
            let texts: Vec<_> = terms.map(|(digits, power, weight)| (format!("{digits}e{power}"), weight)).collect();

            let digits = format!("{:060}", expected.magnitude());
            let fraction = &digits[digits.len() - 60..];
            let length = digits.len() - 60 + fraction.trim_end_matches('0').len();
            let found = sum_of(texts.iter().map(|(text, weight)| (&**text, *weight))).map(|text| {
                let decimals = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
                scaled(text.replace('.', "").parse().unwrap(), -(decimals as i32))
            });
            prop_assert_eq!(found, (length <= 100).then_some(expected));
        }
    }
}
