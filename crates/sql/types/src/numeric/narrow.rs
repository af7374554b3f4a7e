//! Decimals whose digits fit in 128 bits, as money and rates do. Nothing here allocates.
//!
//! Each operation gives just what [`super::Decimal`]'s would, or `None` if that would not fit.

use super::{Numeric, Rounding, quotient_scale};

/// `digits` × 10^-`scale`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Narrow {
    digits: i128,
    scale: u8,
}

/// Its digits in base 10000, the least first.
pub(super) type Groups = [u16; 10];

impl Narrow {
    pub fn of(number: &Numeric) -> Option<Narrow> {
        let (digits, scale) = number.to_parts().filter(|(digits, _)| *digits != i128::MIN)?;
        Some(Narrow { digits, scale })
    }

    /// Reads up to 18 digits, with at most a point among them.
    pub fn parse(text: &str) -> Option<Narrow> {
        let (mut digits, mut count, mut point) = (0_i64, 0, None);
        for byte in text.bytes() {
            match byte {
                b'0'..=b'9' if count < 18 => {
                    (digits, count) = (digits * 10 + i64::from(byte - b'0'), count + 1);
                }
                b'.' if point.is_none() => point = Some(count),
                _ => return None,
            }
        }
        (count > 0).then(|| Narrow { digits: digits.into(), scale: count - point.unwrap_or(count) })
    }

    /// From digits in base 10000, the greatest first, of which the last stands for 10^-`scale`.
    pub fn from_groups(mut groups: impl Iterator<Item = u16>, scale: i32) -> Option<Narrow> {
        let digits =
            groups.try_fold(0_i128, |sum, it| sum.checked_mul(10000)?.checked_add(it.into()))?;
        Some(Narrow { digits: shifted(digits, -scale)?, scale: scale.max(0).try_into().ok()? })
    }

    pub fn rescaled(self, scale: i32, rounding: Rounding) -> Option<Narrow> {
        let digits = match scale.checked_sub(self.scale.into())? {
            shift @ 0.. => shifted(self.digits, shift)?,
            shift => rounding.divide(&self.digits, &shifted(1, shift.checked_neg()?)?),
        };
        Some(Narrow { digits, scale: scale.try_into().ok()? })
    }

    pub fn plus(self, other: Narrow) -> Option<Narrow> {
        let scale = self.scale.max(other.scale);
        let widen = |it: Narrow| shifted(it.digits, (scale - it.scale).into());
        Some(Narrow { digits: widen(self)?.checked_add(widen(other)?)?, scale })
    }

    pub fn times(self, other: Narrow) -> Option<Narrow> {
        let digits = self.digits.checked_mul(other.digits)?;
        Some(Narrow { digits, scale: self.scale.checked_add(other.scale)? })
    }

    /// With the scale that PostgreSQL gives a quotient.
    pub fn over(self, divisor: Narrow) -> Option<Narrow> {
        let least = self.scale.max(divisor.scale).into();
        let scale = quotient_scale(self.leading_group(), divisor.leading_group(), least);
        let shift = scale + i32::from(divisor.scale) - i32::from(self.scale);
        let dividend = shifted(self.digits, shift).filter(|_| divisor.digits != 0)?;
        let digits = Rounding::Nearest.divide(&dividend, &divisor.digits);
        Some(Narrow { digits, scale: scale.try_into().ok()? })
    }

    /// Its digits in base 10000 without zeros at either end, the least first, and the power of 10000 of the greatest.
    pub fn groups(self, space: &mut Groups) -> Option<(&[u16], i32)> {
        let decimals = i32::from(self.scale.checked_next_multiple_of(4)?);
        let mut rest = shifted(self.digits, decimals - i32::from(self.scale))?.unsigned_abs();
        let mut count = 0;
        while rest > 0 {
            (space[count], rest) = ((rest % 10000) as u16, rest / 10000);
            count += 1;
        }
        Some(match space[..count].iter().position(|&group| group > 0) {
            Some(least) => (&space[least..count], count as i32 - 1 - decimals / 4),
            None => (&[], 0),
        })
    }

    fn leading_group(self) -> (i32, u16) {
        let (digits, scale) = (self.digits.unsigned_abs(), i32::from(self.scale));
        let Some(place) = digits.checked_ilog10() else { return (0, 0) };
        let weight = (place as i32 - scale).div_euclid(4);
        let group = match 4 * weight + scale {
            below @ 0.. => digits / 10_u128.pow(below as u32),
            lacking => digits * 10_u128.pow(lacking.unsigned_abs()),
        };
        (weight, group as u16)
    }
}

impl From<Narrow> for Numeric {
    fn from(number: Narrow) -> Numeric {
        Numeric::new(number.digits, number.scale)
    }
}

/// With so many more zeros, if that is more than none.
fn shifted(digits: i128, zeros: i32) -> Option<i128> {
    digits.checked_mul(10_i128.checked_pow(zeros.max(0) as u32)?)
}

#[cfg(test)]
mod tests {
    use super::super::{Decimal, division_scale};
    use super::*;

    fn samples() -> Vec<Narrow> {
        let near = |power| [-1, 0, 1].map(|step| 10_i128.pow(power) + step);
        let digits = [0, 1, 3, 4, 5, 8, 18, 19, 30, 38].into_iter().flat_map(near);
        let digits = digits.chain([5, 15, 25, 314_159, 1 << 63, i128::MAX / 2 + 1, i128::MAX]);
        let scaled =
            |digits| [0, 1, 2, 4, 7, 18, 37, 38, 255].map(|scale| Narrow { digits, scale });
        digits.flat_map(|it| [it, -it]).flat_map(scaled).collect()
    }

    fn wide(number: Narrow) -> Decimal {
        Decimal::new(number.digits, number.scale.into())
    }

    #[test]
    fn it_computes_what_a_wide_decimal_does() {
        let mut compared = 0;
        let mut check = |narrow: Option<Narrow>, wide: &dyn Fn() -> Decimal| {
            let Some(Narrow { digits, scale }) = narrow else { return };
            let expected = wide();
            assert_eq!((digits.into(), scale.into()), (expected.digits, expected.scale));
            compared += 1;
        };
        for left in samples() {
            let a = wide(left);
            for rounding in [Rounding::Nearest, Rounding::TowardZero, Rounding::Up, Rounding::Down]
            {
                for scale in [i32::MIN, -2, 0, 1, 2, 20, 300] {
                    check(left.rescaled(scale, rounding), &|| a.rescaled(scale, rounding));
                }
            }
            for right in samples() {
                let b = wide(right);
                check(left.plus(right), &|| a.plus(&b));
                check(left.times(right), &|| a.times(&b));
                check(left.over(right), &|| a.over(&b, division_scale(&a, &b), Rounding::Nearest));
            }
        }
        assert!(compared > 300_000, "{compared}");
    }

    #[test]
    fn its_groups_are_a_wide_decimals() {
        for number in samples() {
            assert_eq!(number.leading_group(), wide(number).leading_group());
            if let Some((groups, weight)) = number.groups(&mut Groups::default()) {
                assert_eq!((groups.iter().rev().copied().collect(), weight), wide(number).groups());
            }
            let (number, mut bytes) = (Numeric::from(number), Vec::new());
            number.write_binary(&mut bytes);
            assert_eq!(Numeric::from_binary(&bytes).unwrap().to_string(), number.to_string());
            assert_eq!(Numeric::parse(&number.to_string()).unwrap().to_parts(), number.to_parts());
        }
    }
}
