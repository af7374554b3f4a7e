//! Dates, times and timestamps, on the Gregorian calendar from 4714 BC to AD 294276.
//!
//! The calendar is computed here, because no library covers PostgreSQL's range. The rules of time
//! zones come from `jiff`.

pub(crate) mod interval;
mod interval_parse;
pub(crate) mod parse;
pub(crate) mod part;
mod styles;
mod zone;

use std::fmt;

pub(crate) use self::interval_parse::Unit;
pub use self::zone::{TimeZone, load_time_zones, time_zones_now};
use crate::{Result, SqlError, Typmod, sql_error};

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

/// The Julian day of 2000-01-01, from which we count. Day 0 is the earliest date.
pub(crate) const JULIAN_2000: i64 = 2_451_545;
pub(crate) const UNIX_EPOCH: i64 = -10_957 * DAY;
const DATES: std::ops::Range<i64> = -JULIAN_2000..2_147_483_494 - JULIAN_2000;
pub(crate) const TIMESTAMPS: std::ops::Range<i64> = -JULIAN_2000 * DAY..9_223_371_331_200_000_000;

pub(crate) const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(crate) const DAY_NAMES: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

pub const fn timestamp_from_unix_micros(micros: i64) -> i64 {
    micros + UNIX_EPOCH
}

/// A day on the calendar. Year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

/// The calendar repeats after 400 years, which have this many days.
const CYCLE_DAYS: i64 = 146_097;

impl Civil {
    /// Years are reckoned from March here, so that the leap day comes last.
    pub fn of(days: i64) -> Civil {
        let since_march_2000 = days - 60;
        let (cycle, day) =
            (since_march_2000.div_euclid(CYCLE_DAYS), since_march_2000.rem_euclid(CYCLE_DAYS));
        let year = (day - day / 1460 + day / 36524 - day / (CYCLE_DAYS - 1)) / 365;
        let day = day - (365 * year + year / 4 - year / 100);
        let month = (5 * day + 2) / 153;
        Civil {
            year: 2000 + 400 * cycle + year + i64::from(month >= 10),
            month: (month + 2) % 12 + 1,
            day: day - (153 * month + 2) / 5 + 1,
        }
    }

    pub fn days(self) -> i64 {
        let year = self.year - 2000 - i64::from(self.month <= 2);
        let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
        60 + 365 * year + leap_days + (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1
    }

    pub fn new_year(year: i64) -> Civil {
        Civil { year, month: 1, day: 1 }
    }

    pub fn days_in_month(self) -> i64 {
        match self.month {
            2 => {
                28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0))
            }
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    pub fn is_valid(self) -> bool {
        (1..=12).contains(&self.month) && (1..=self.days_in_month()).contains(&self.day)
    }

    /// The day stays, or becomes the month's last.
    pub fn plus_months(self, months: i64) -> Civil {
        let months = self.year * 12 + self.month - 1 + months;
        let moved = Civil { year: months.div_euclid(12), month: months.rem_euclid(12) + 1, ..self };
        Civil { day: self.day.min(moved.days_in_month()), ..moved }
    }

    pub fn day_of_year(self) -> i64 {
        self.days() - Civil::new_year(self.year).days() + 1
    }

    /// Sunday is 0.
    pub fn weekday(self) -> i64 {
        (self.days() + 6).rem_euclid(7)
    }

    /// Monday is 1.
    pub fn iso_weekday(self) -> i64 {
        (self.weekday() + 6) % 7 + 1
    }

    /// The year and the week. A week belongs to the year of its Thursday.
    pub fn iso_week(self) -> (i64, i64) {
        let thursday = Civil::of(self.days() + 4 - self.iso_weekday());
        (thursday.year, (thursday.day_of_year() + 6) / 7)
    }

    /// The year as people write it, and its suffix.
    pub fn era(self) -> (i64, &'static str) {
        if self.year > 0 { (self.year, "") } else { (1 - self.year, " BC") }
    }
}

pub use styles::{DateStyle, FieldOrder, IntervalStyle, Styles};

pub(crate) fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

pub(crate) fn is_finite_date(days: i32) -> bool {
    days != i32::MIN && days != i32::MAX
}

pub(crate) fn out_of_range(what: &str) -> SqlError {
    sql_error!(DATETIME_FIELD_OVERFLOW, "{what} out of range")
}

pub(crate) fn checked_date(days: i64) -> Result<i32> {
    if DATES.contains(&days) { Ok(days as i32) } else { Err(out_of_range("date")) }
}

pub(crate) fn checked_timestamp(micros: Option<i64>) -> Result<i64> {
    micros.filter(|micros| TIMESTAMPS.contains(micros)).ok_or_else(|| out_of_range("timestamp"))
}

/// The date and the time of day.
pub(crate) fn split(timestamp: i64) -> (Civil, i64) {
    (Civil::of(timestamp.div_euclid(DAY)), timestamp.rem_euclid(DAY))
}

/// Not yet checked against the range of timestamps, since a zone's offset may bring it back in.
pub(crate) fn join(days: i64, time: i64) -> Result<i64> {
    let micros = days.checked_mul(DAY).and_then(|midnight| midnight.checked_add(time));
    let nearly = TIMESTAMPS.start - DAY..TIMESTAMPS.end + DAY;
    micros.filter(|micros| nearly.contains(micros)).ok_or_else(|| out_of_range("timestamp"))
}

pub(crate) fn date_to_timestamp(days: i32) -> Result<i64> {
    match days {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => checked_timestamp(i64::from(days).checked_mul(DAY)),
    }
}

pub(crate) fn is_past_timestamps(days: i32) -> bool {
    days != i32::MAX && i64::from(days) >= TIMESTAMPS.end / DAY
}

pub(crate) fn timestamp_to_date(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(DAY) as i32,
    }
}

/// Rounds to the decimals of a second that a type's modifier allows, halves away from zero.
pub(crate) fn rounded(micros: i64, typmod: Typmod) -> i64 {
    match typmod.fractional_digits() {
        Some(digits) if is_finite(micros) => {
            let unit = 10_i64.pow(6 - digits);
            micros.saturating_add(unit / 2 * micros.signum()) / unit * unit
        }
        _ => micros,
    }
}

pub(crate) fn write_date(output: &mut dyn fmt::Write, days: i32) -> fmt::Result {
    if !is_finite_date(days) {
        return write_infinity(output, days < 0);
    }
    let date = Civil::of(days.into());
    let (year, era) = date.era();
    write!(output, "{year:04}-{:02}-{:02}{era}", date.month, date.day)
}

/// Also for the clock part of an interval, whose hours have no bound.
pub(crate) fn write_time(output: &mut dyn fmt::Write, micros: u64) -> fmt::Result {
    let (seconds, mut fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    write!(output, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    if fraction == 0 {
        return Ok(());
    }
    let mut width = 6;
    while fraction % 10 == 0 {
        (fraction, width) = (fraction / 10, width - 1);
    }
    write!(output, ".{fraction:0width$}")
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Style {
    /// `2027-01-01 12:00:00+01`.
    Sql,
    /// `2027-01-01T12:00:00+01:00`.
    Json,
}

/// With a zone, the timestamp is an instant, shown in that zone.
pub(crate) fn write_timestamp(
    output: &mut dyn fmt::Write,
    timestamp: i64,
    zone: Option<&TimeZone>,
    style: Style,
) -> fmt::Result {
    if !is_finite(timestamp) {
        return write_infinity(output, timestamp < 0);
    }
    let offset = zone.map(|zone| zone.offset_at(timestamp));
    let (date, time) = split(timestamp.saturating_add(offset.unwrap_or(0)));
    let (year, era) = date.era();
    let separator = if style == Style::Json { 'T' } else { ' ' };
    write!(output, "{year:04}-{:02}-{:02}{separator}", date.month, date.day)?;
    write_time(output, time as u64)?;
    if let Some(offset) = offset {
        write_offset(output, offset, style)?;
    }
    output.write_str(era)
}

pub(crate) fn write_offset(output: &mut dyn fmt::Write, offset: i64, style: Style) -> fmt::Result {
    let seconds = offset.abs() / SECOND;
    write!(output, "{}{:02}", if offset < 0 { '-' } else { '+' }, seconds / 3600)?;
    if seconds % 3600 != 0 || style == Style::Json {
        write!(output, ":{:02}", seconds / 60 % 60)?;
    }
    if seconds % 60 != 0 {
        write!(output, ":{:02}", seconds % 60)?;
    }
    Ok(())
}

fn write_infinity(output: &mut dyn fmt::Write, negative: bool) -> fmt::Result {
    output.write_str(if negative { "-infinity" } else { "infinity" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_calendar_counts_every_day_once() {
        let mut date = Civil { year: -4713, month: 11, day: 24 };
        for days in -JULIAN_2000..200_000 {
            assert_eq!((Civil::of(days), date.days()), (date, days));
            date.day += 1;
            if !date.is_valid() {
                date = Civil { day: 1, ..date }.plus_months(1);
            }
        }
    }
}
