//! Intervals: their arithmetic, and how they print.

use std::fmt;

use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, TimeZone, checked_timestamp, is_finite, join, out_of_range,
    rounded, split, write_time,
};
use crate::types::INTERVAL_FIELDS;
use crate::{Interval, Result, SqlError, Typmod, float};

impl Interval {
    /// From fields that may have overflowed.
    pub(crate) fn checked(months: i128, days: i128, micros: i128) -> Result<Interval> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
            _ => Err(out_of_range("interval")),
        }
    }

    pub(crate) fn from_micros(micros: i64) -> Interval {
        Interval { months: 0, days: 0, micros }
    }

    fn wide(self) -> (i128, i128, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    pub(crate) fn negated(self) -> Result<Interval> {
        let (months, days, micros) = self.wide();
        Interval::checked(-months, -days, -micros)
    }

    pub(crate) fn plus(self, other: Interval) -> Result<Interval> {
        let (left, right) = (self.wide(), other.wide());
        Interval::checked(left.0 + right.0, left.1 + right.1, left.2 + right.2)
    }

    /// The interval that lies `fraction` of the way from this one to `other`.
    pub fn toward(self, other: Interval, fraction: f64) -> Result<Interval> {
        other.plus(self.negated()?)?.scaled(|field| field * fraction)?.plus(self)
    }

    /// Multiplies or divides each field. Fractions of months spill into days, and of days into
    /// time, with PostgreSQL's intermediate rounding to microseconds.
    pub(crate) fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Interval> {
        let to_micros = |number: f64| (number * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilled_days = to_micros(months.fract() * 30.0);
        let seconds = to_micros((days.fract() + spilled_days - spilled_days.trunc()) * 86400.0);
        let whole_days = (seconds / 86400.0).trunc();
        let micros = scale(self.micros as f64) + (seconds - whole_days * 86400.0) * 1e6;
        let days = days.trunc() + whole_days + spilled_days.trunc();
        let micros = float::to_integer(micros).ok_or_else(|| out_of_range("interval"))?;
        Interval::checked(months as i128, days as i128, micros.into())
    }

    /// Turns every 24 hours into a day, and gives days and time one sign.
    pub(crate) fn with_hours_justified(self) -> Result<Interval> {
        let (months, days, micros) = self.wide();
        let total = days * i128::from(DAY) + micros;
        Interval::checked(months, total / i128::from(DAY), total % i128::from(DAY))
    }

    /// Turns every 30 days into a month, and gives months and days one sign.
    pub(crate) fn with_days_justified(self) -> Result<Interval> {
        let (months, days, micros) = self.wide();
        let total = months * 30 + days;
        Interval::checked(total / 30, total % 30, micros)
    }

    pub(crate) fn justified(self) -> Result<Interval> {
        let days = self.span() / i128::from(DAY);
        Interval::checked(days / 30, days % 30, self.span() % i128::from(DAY))
    }

    /// Drops what is below the last field that the modifier names, and rounds the seconds.
    pub(crate) fn fitted(self, typmod: Typmod) -> Interval {
        let Interval { months, days, micros } = self;
        match last_field(typmod) {
            "year" => Interval { months: months / 12 * 12, days: 0, micros: 0 },
            "month" => Interval { months, days: 0, micros: 0 },
            "day" => Interval { months, days, micros: 0 },
            "hour" => Interval { months, days, micros: micros / HOUR * HOUR },
            "minute" => Interval { months, days, micros: micros / MINUTE * MINUTE },
            _ => Interval { months, days, micros: rounded(micros, typmod) },
        }
    }

    /// Months and days move the calendar of the zone, if there is one; then the time elapses.
    pub(crate) fn added_to(self, mut timestamp: i64, zone: Option<&TimeZone>) -> Result<i64> {
        if !is_finite(timestamp) {
            return Ok(timestamp);
        }
        for (months, days) in [(self.months, 0), (0, self.days)] {
            if (months, days) != (0, 0) {
                let (date, time) =
                    split(timestamp + zone.map_or(0, |zone| zone.offset_at(timestamp)));
                let local = join(date.plus_months(months.into()).days() + i64::from(days), time)?;
                timestamp = zone.map_or(Ok(local), |zone| zone.to_instant(local))?;
            }
        }
        checked_timestamp(timestamp.checked_add(self.micros))
    }

    /// `later - earlier`, in days and time.
    pub(crate) fn between(later: i64, earlier: i64) -> Result<Interval> {
        check_finite(later, earlier)?;
        Interval::checked(0, 0, i128::from(later) - i128::from(earlier))?.with_hours_justified()
    }

    /// `age()`: the difference of two readings of a calendar and clock, field by field.
    pub(crate) fn age(later: i64, earlier: i64) -> Result<Interval> {
        check_finite(later, earlier).map_err(|_| SqlError::unsupported("the age of infinity"))?;
        if later < earlier {
            return Interval::age(earlier, later)?.negated();
        }
        let ((to, to_time), (from, from_time)) = (split(later), split(earlier));
        let month_number = |date: Civil| date.year * 12 + date.month;
        let mut months = month_number(to) - month_number(from);
        let mut days = to.day - from.day - i64::from(to_time < from_time);
        if days < 0 {
            (months, days) = (months - 1, days + from.days_in_month());
        }
        Interval::checked(months.into(), days.into(), (to_time - from_time).rem_euclid(DAY).into())
    }

    /// `extract(epoch ...)`, in microseconds. A year has 365.25 days.
    pub(crate) fn epoch(self) -> i128 {
        let (months, days, micros) = self.wide();
        let quarter_days = months / 12 * 1461 + months % 12 * 120 + days * 4;
        quarter_days * i128::from(21_600 * SECOND) + micros
    }
}

fn check_finite(later: i64, earlier: i64) -> Result<()> {
    if is_finite(later) && is_finite(earlier) { Ok(()) } else { Err(out_of_range("timestamp")) }
}

/// The smallest field that an interval with this modifier has.
pub(super) fn last_field(typmod: Typmod) -> &'static str {
    let mut fields = INTERVAL_FIELDS.iter().rev();
    fields.find(|(bit, _)| typmod.0 >> 16 >> bit & 1 == 1).map_or("second", |(_, name)| name)
}

/// In the style `postgres`: `1 year 2 mons -3 days +04:05:06`.
impl fmt::Display for Interval {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut separator = "";
        let mut after_negative = false;
        for (count, unit) in
            [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")]
        {
            if count != 0 {
                let sign = if after_negative && count > 0 { "+" } else { "" };
                let plural = if count == 1 { "" } else { "s" };
                write!(formatter, "{separator}{sign}{count} {unit}{plural}")?;
                (separator, after_negative) = (" ", count < 0);
            }
        }
        if self.micros == 0 && !separator.is_empty() {
            return Ok(());
        }
        let sign = if self.micros < 0 {
            "-"
        } else if after_negative {
            "+"
        } else {
            ""
        };
        write!(formatter, "{separator}{sign}")?;
        write_time(formatter, self.micros.unsigned_abs())
    }
}
