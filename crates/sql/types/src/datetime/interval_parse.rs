//! Reading intervals: `1 day 02:03`, `@ 3 mons ago`, `1-2`, `P1Y2M3DT4H`.

use super::interval::last_field;
use super::parse::{Failure, Token, fraction_micros, tokenize};
use super::{HOUR, MINUTE, SECOND};
use crate::integer::split_sign;
use crate::{Interval, Result, Typmod, sql_error};

/// What an interval counts, and what `extract` and `date_trunc` name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
}

impl Unit {
    /// From a word in lower case. As in PostgreSQL, only ten letters count.
    pub fn parse(word: &str) -> Option<Unit> {
        Some(match word.get(..10).unwrap_or(word) {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecon" => Unit::Microsecond,
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecon" => Unit::Millisecond,
            "s" | "sec" | "secs" | "second" | "seconds" => Unit::Second,
            "m" | "min" | "mins" | "minute" | "minutes" => Unit::Minute,
            "h" | "hr" | "hrs" | "hour" | "hours" => Unit::Hour,
            "d" | "day" | "days" => Unit::Day,
            "w" | "week" | "weeks" => Unit::Week,
            "mon" | "mons" | "month" | "months" => Unit::Month,
            "qtr" | "quarter" => Unit::Quarter,
            "y" | "yr" | "yrs" | "year" | "years" => Unit::Year,
            "dec" | "decs" | "decade" | "decades" => Unit::Decade,
            "c" | "cent" | "century" | "centuries" => Unit::Century,
            "mil" | "mils" | "millennia" | "millennium" => Unit::Millennium,
            _ => return None,
        })
    }

    /// Its length in microseconds up to an hour, in days up to a week, and in months beyond.
    pub fn size(self) -> i64 {
        [1, 1000, SECOND, MINUTE, HOUR, 1, 7, 1, 3, 12, 120, 1200, 12000][self as usize]
    }
}

#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    /// How many of the months were given as whole years, which PostgreSQL adds last.
    in_years: i128,
    /// A bit for each unit that has been given.
    units: u16,
}

impl Interval {
    /// The modifier tells what a bare number counts, as in `interval '3' day`.
    pub(crate) fn parse(text: &str, typmod: Typmod) -> Result<Interval> {
        let sum = match text.strip_prefix('P') {
            Some(designators) => read_iso_8601(designators),
            None => read_words(&text.to_ascii_lowercase(), typmod),
        };
        let overflow =
            || sql_error!(INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"{text}\"");
        match sum {
            Ok(sum)
                if i32::try_from(sum.months).is_err()
                    && i32::try_from(sum.months / 12).is_ok()
                    && i32::try_from(sum.months - sum.in_years).is_ok() =>
            {
                Err(super::out_of_range("interval"))
            }
            Ok(sum) => Ok(Interval::checked(sum.months, sum.days, sum.micros)
                .map_err(|_| overflow())?
                .fitted(typmod)),
            Err(Failure::Overflow) => Err(overflow()),
            Err(failure) => Err(failure.into_error("interval", text)),
        }
    }
}

/// Reads from the right, where each number's unit is.
fn read_words(text: &str, typmod: Typmod) -> Result<Sum, Failure> {
    let mut tokens = tokenize(text)?;
    let ago = tokens.pop_if(|last| *last == Token::Word("ago")).is_some();
    let mut sum = Sum::default();
    let mut unit = Unit::parse(last_field(typmod)).ok_or(Failure::Syntax)?;
    let mut unit_is_unused = false;
    for token in tokens.into_iter().rev() {
        let number = match token {
            Token::Word(word) => {
                unit = Unit::parse(word)
                    .filter(|unit| *unit != Unit::Quarter && !unit_is_unused)
                    .ok_or(Failure::Syntax)?;
                unit_is_unused = true;
                continue;
            }
            Token::Time(number)
            | Token::Offset(number)
            | Token::Date(number)
            | Token::Number(number) => number.replace(' ', ""),
        };
        unit_is_unused = false;
        let (negative, digits) = split_sign(&number);
        let sign = if negative { -1 } else { 1 };
        if digits.contains(':') {
            sum.claim(&[
                Unit::Hour,
                Unit::Minute,
                Unit::Second,
                Unit::Millisecond,
                Unit::Microsecond,
            ])?;
            let minute_to_second = typmod.0 >> 16 == 0b11 << 11;
            sum.micros = sign * read_clock(digits, minute_to_second)?;
            unit = Unit::Day;
        } else if let Some((years, months)) = digits.split_once('-') {
            let months =
                Some(whole(months)?).filter(|months| *months < 12).ok_or(Failure::Overflow)?;
            sum.claim(&[Unit::Month])?;
            sum.months += sign * (whole(years)? * 12 + months);
            unit = Unit::Month;
        } else {
            let (count, fraction) = digits.split_at(digits.find('.').unwrap_or(digits.len()));
            let fraction: f64 = format!("0{fraction}").parse().map_err(|_| Failure::Syntax)?;
            let count = if count.is_empty() { 0 } else { whole(count)? };
            sum.claim(&[unit])?;
            if unit == Unit::Second && fraction != 0.0 {
                sum.claim(&[Unit::Millisecond, Unit::Microsecond])?;
            }
            sum.add(unit, sign * count, sign as f64 * fraction);
            if unit == Unit::Hour {
                unit = Unit::Day;
            }
        }
    }
    if sum.units == 0 || unit_is_unused {
        return Err(Failure::Syntax);
    }
    Ok(if ago {
        Sum {
            months: -sum.months,
            in_years: -sum.in_years,
            days: -sum.days,
            micros: -sum.micros,
            ..sum
        }
    } else {
        sum
    })
}

fn read_clock(text: &str, minute_to_second: bool) -> Result<i128, Failure> {
    let (clock, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    let parts = clock.split(':').map(|part| if part.is_empty() { Ok(0) } else { whole(part) });
    let (hours, minutes, seconds) = match parts.collect::<Result<Vec<_>, _>>()?[..] {
        [minutes, seconds] if minute_to_second || !fraction.is_empty() => (0, minutes, seconds),
        [hours, minutes] => (hours, minutes, 0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Failure::Syntax),
    };
    if minutes > 59 || seconds > 60 {
        return Err(Failure::Overflow);
    }
    Ok(((hours * 60 + minutes) * 60 + seconds) * i128::from(SECOND)
        + i128::from(fraction_micros(fraction)?))
}

fn read_iso_8601(mut text: &str) -> Result<Sum, Failure> {
    let mut sum = Sum::default();
    let mut in_time = false;
    if text.is_empty() {
        return Err(Failure::Syntax);
    }
    while !text.is_empty() {
        if let Some(rest) = text.strip_prefix('T') {
            (text, in_time) = (rest, true);
            continue;
        }
        let length = text.find(|letter: char| !letter.is_ascii_digit() && !"-.:".contains(letter));
        let (number, rest) = text.split_at(length.unwrap_or(text.len()));
        let unit = match (rest.as_bytes().first(), in_time) {
            (Some(b'Y'), false) => Unit::Year,
            (Some(b'M'), false) => Unit::Month,
            (Some(b'W'), false) => Unit::Week,
            (Some(b'D'), false) => Unit::Day,
            (Some(b'H'), true) => Unit::Hour,
            (Some(b'M'), true) => Unit::Minute,
            (Some(b'S'), true) => Unit::Second,
            (None | Some(b'T' | b'e' | b'E'), _) => {
                return Err(Failure::unsupported("ISO 8601's alternative format for intervals"));
            }
            _ => return Err(Failure::Syntax),
        };
        let number: f64 = number.parse().map_err(|_| Failure::Syntax)?;
        if number.abs() > 1e15 {
            return Err(Failure::Overflow);
        }
        sum.add(unit, number as i128, number.fract());
        text = &rest[1..];
    }
    Ok(sum)
}

fn whole(digits: &str) -> Result<i128, Failure> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Failure::Syntax);
    }
    digits.parse::<u64>().map(i128::from).map_err(|_| Failure::Overflow)
}

impl Sum {
    fn claim(&mut self, units: &[Unit]) -> Result<(), Failure> {
        let bits = units.iter().fold(0, |bits, unit| bits | 1 << *unit as u16);
        let repeated = self.units & bits != 0;
        self.units |= bits;
        if repeated { Err(Failure::Syntax) } else { Ok(()) }
    }

    /// A fraction spills into smaller fields, except that a year's stops at months.
    fn add(&mut self, unit: Unit, count: i128, fraction: f64) {
        let (count, fraction) = (count * i128::from(unit.size()), fraction * unit.size() as f64);
        match unit {
            Unit::Month => {
                self.months += count;
                self.add(Unit::Day, 0, fraction * 30.0);
            }
            Unit::Day | Unit::Week => {
                self.days += count + fraction as i128;
                self.add(Unit::Microsecond, 0, fraction.fract() * super::DAY as f64);
            }
            _ if unit > Unit::Month => {
                self.months += count + fraction.round_ties_even() as i128;
                self.in_years += count;
            }
            _ => {
                let rest = fraction.fract();
                self.micros +=
                    count + fraction as i128 + i128::from(rest > 0.5) - i128::from(rest < -0.5);
            }
        }
    }
}
