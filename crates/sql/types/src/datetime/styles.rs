//! DateStyle and IntervalStyle: the other ways in which dates and intervals can be written.

use std::fmt::{self, Write};

use serde::{Deserialize, Serialize};

use super::{
    Civil, DAY, DAY_NAMES, HOUR, MINUTE, MONTH_NAMES, SECOND, Style, TimeZone, is_finite,
    is_finite_date, split, write_time,
};
use crate::Interval;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Styles {
    pub date: DateStyle,
    pub order: FieldOrder,
    pub interval: IntervalStyle,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DateStyle {
    #[default]
    Iso,
    Sql,
    Postgres,
    German,
}

/// How `01/02/03` is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldOrder {
    #[default]
    Mdy,
    Dmy,
    Ymd,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum IntervalStyle {
    #[default]
    Postgres,
    PostgresVerbose,
    SqlStandard,
    Iso8601,
}

impl Styles {
    /// These, changed by a value of DateStyle. `None` if it is not one, or contradicts itself.
    pub fn with_date_style(self, value: &str) -> Option<Styles> {
        let (mut date, mut order) = (None, None);
        for word in value.split(',').map(|word| word.trim().to_ascii_lowercase()) {
            let is_consistent = match word.as_str() {
                "iso" => agrees(&mut date, DateStyle::Iso),
                "sql" => agrees(&mut date, DateStyle::Sql),
                "postgres" => agrees(&mut date, DateStyle::Postgres),
                "german" => agrees(&mut date, DateStyle::German),
                "ymd" => agrees(&mut order, FieldOrder::Ymd),
                "dmy" | "euro" | "european" => agrees(&mut order, FieldOrder::Dmy),
                "mdy" | "us" | "noneuro" | "noneuropean" => agrees(&mut order, FieldOrder::Mdy),
                "default" => {
                    (date, order) =
                        (date.or(Some(DateStyle::Iso)), order.or(Some(FieldOrder::Mdy)));
                    true
                }
                _ => false,
            };
            is_consistent.then_some(())?;
        }
        let order = order.or((date == Some(DateStyle::German)).then_some(FieldOrder::Dmy));
        Some(Styles { date: date.unwrap_or(self.date), order: order.unwrap_or(self.order), ..self })
    }

    /// As SHOW gives it.
    pub fn date_style(self) -> String {
        let date = ["ISO", "SQL", "Postgres", "German"][self.date as usize];
        format!("{date}, {}", ["MDY", "DMY", "YMD"][self.order as usize])
    }

    pub(crate) fn write_date(self, output: &mut dyn Write, days: i32) -> fmt::Result {
        if self.date == DateStyle::Iso || !is_finite_date(days) {
            return super::write_date(output, days);
        }
        let date = Civil::of(days.into());
        self.write_numbers(output, date)?;
        output.write_str(date.era().1)
    }

    fn write_numbers(self, output: &mut dyn Write, date: Civil) -> fmt::Result {
        let mark = ['-', '/', '-', '.'][self.date as usize];
        let is_day_first = self.date == DateStyle::German || self.order == FieldOrder::Dmy;
        let (first, second) =
            if is_day_first { (date.day, date.month) } else { (date.month, date.day) };
        write!(output, "{first:02}{mark}{second:02}{mark}{:04}", date.era().0)
    }

    pub(crate) fn write_timestamp(
        self,
        output: &mut dyn Write,
        timestamp: i64,
        zone: Option<&TimeZone>,
    ) -> fmt::Result {
        if self.date == DateStyle::Iso || !is_finite(timestamp) {
            return super::write_timestamp(output, timestamp, zone, Style::Sql);
        }
        let local = timestamp.saturating_add(zone.map_or(0, |zone| zone.offset_at(timestamp)));
        let (date, time) = split(local);
        if self.date == DateStyle::Postgres {
            // 2000 began on a Saturday.
            let weekday = &DAY_NAMES[(local.div_euclid(DAY) + 6).rem_euclid(7) as usize][..3];
            let (month, day) = (&MONTH_NAMES[date.month as usize - 1][..3], date.day);
            match self.order {
                FieldOrder::Dmy => write!(output, "{weekday} {day:02} {month} ")?,
                _ => write!(output, "{weekday} {month} {day:02} ")?,
            }
            write_time(output, time as u64)?;
            write!(output, " {:04}", date.era().0)?;
        } else {
            self.write_numbers(output, date)?;
            output.write_char(' ')?;
            write_time(output, time as u64)?;
        }
        if let Some(zone) = zone {
            write!(output, " {}", zone.abbreviation_at(timestamp))?;
        }
        output.write_str(date.era().1)
    }
}

fn agrees<T: Copy + PartialEq>(chosen: &mut Option<T>, choice: T) -> bool {
    *chosen.get_or_insert(choice) == choice
}

impl IntervalStyle {
    pub const NAMES: &[&str] = &["postgres", "postgres_verbose", "sql_standard", "iso_8601"];

    pub fn named(name: &str) -> IntervalStyle {
        match name {
            "postgres_verbose" => IntervalStyle::PostgresVerbose,
            "sql_standard" => IntervalStyle::SqlStandard,
            "iso_8601" => IntervalStyle::Iso8601,
            _ => IntervalStyle::Postgres,
        }
    }

    pub(crate) fn write(self, output: &mut dyn Write, interval: Interval) -> fmt::Result {
        let Interval { months, days, micros } = interval;
        // Years, months, days, hours, minutes, and the seconds in microseconds.
        let fields = [
            (months / 12).into(),
            (months % 12).into(),
            days.into(),
            micros / HOUR,
            micros % HOUR / MINUTE,
            micros % MINUTE,
        ];
        match self {
            IntervalStyle::Postgres => write!(output, "{interval}"),
            IntervalStyle::PostgresVerbose => write_verbose(output, fields),
            IntervalStyle::SqlStandard => write_standard(output, fields),
            IntervalStyle::Iso8601 => write_iso(output, fields),
        }
    }
}

fn seconds(micros: i64) -> String {
    let sign = if micros < 0 { "-" } else { "" };
    let text = format!("{sign}{}.{:06}", micros.abs() / SECOND, micros.abs() % SECOND);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// `P1Y2M3DT4H5M6.5S`.
fn write_iso(output: &mut dyn Write, fields: [i64; 6]) -> fmt::Result {
    if fields == [0; 6] {
        return output.write_str("PT0S");
    }
    output.write_char('P')?;
    for (at, (count, unit)) in fields.into_iter().zip("YMDHMS".chars()).enumerate() {
        if at == 3 && fields[3..] != [0; 3] {
            output.write_char('T')?;
        }
        match (count, unit) {
            (0, _) => {}
            (_, 'S') => write!(output, "{}S", seconds(count))?,
            _ => write!(output, "{count}{unit}")?,
        }
    }
    Ok(())
}

/// `@ 1 year 2 mons ago`. The first field's sign is the whole's.
fn write_verbose(output: &mut dyn Write, fields: [i64; 6]) -> fmt::Result {
    let Some(sign) = fields.iter().find(|count| **count != 0).map(|first| first.signum()) else {
        return output.write_str("@ 0");
    };
    output.write_char('@')?;
    for (count, unit) in fields
        .map(|count| count * sign)
        .into_iter()
        .zip(["year", "mon", "day", "hour", "min", "sec"])
    {
        match (count, unit) {
            (0, _) => {}
            (_, "sec") => write!(
                output,
                " {} sec{}",
                seconds(count),
                if count.abs() == SECOND { "" } else { "s" }
            )?,
            _ => write!(output, " {count} {unit}{}", if count == 1 { "" } else { "s" })?,
        }
    }
    output.write_str(if sign < 0 { " ago" } else { "" })
}

/// `1-2` or `3 4:05:06`. What the standard has no form for gets a sign on each of three parts.
fn write_standard(output: &mut dyn Write, fields: [i64; 6]) -> fmt::Result {
    let [years, months, days, hours, minutes, micros] = fields.map(i64::abs);
    let clock = format!(
        "{hours}:{minutes:02}:{}{}",
        if micros < 10 * SECOND { "0" } else { "" },
        seconds(micros)
    );
    let is_negative = |part: &[i64]| part.iter().any(|count| *count < 0);
    let (has_months, has_days_or_time) = (fields[..2] != [0; 2], fields[2..] != [0; 4]);
    if (has_months && has_days_or_time)
        || (is_negative(&fields) && fields.iter().any(|count| *count > 0))
    {
        let [first, second, third] = [&fields[..2], &fields[2..3], &fields[3..]]
            .map(|part| if is_negative(part) { '-' } else { '+' });
        return write!(output, "{first}{years}-{months} {second}{days} {third}{clock}");
    }
    let sign = if is_negative(&fields) { "-" } else { "" };
    match (has_months, has_days_or_time, days) {
        (false, false, _) => output.write_char('0'),
        (true, ..) => write!(output, "{sign}{years}-{months}"),
        (.., 0) => write!(output, "{sign}{clock}"),
        _ => write!(output, "{sign}{days} {clock}"),
    }
}
