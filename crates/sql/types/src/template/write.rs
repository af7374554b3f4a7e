//! `to_char` for timestamps and intervals.

use super::{Field, Item, in_case_of, ordinal_suffix, parse};
use crate::datetime::{
    Civil, DAY_NAMES, HOUR, JULIAN_2000, MINUTE, MONTH_NAMES, SECOND, is_finite, split,
};
use crate::{Context, Interval, Result, SqlError, Value};

const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

pub(crate) fn write_datetime(
    source: &Value,
    template: &str,
    context: &Context,
) -> Result<Option<String>> {
    let zone = &context.time_zone;
    let (micros, offset, abbreviation) = match *source {
        _ if template.is_empty() => return Ok(None),
        Value::Interval(interval) => return render(template, |field| of_interval(field, interval)),
        Value::TimestampTz(instant) if is_finite(instant) => {
            (instant, zone.offset_at(instant), zone.abbreviation_at(instant))
        }
        Value::Timestamp(local) if is_finite(local) => (local, 0, String::new()),
        _ => return Ok(None),
    };
    let (date, time) = split(micros + offset);
    render(template, |field| {
        let text = of_clock(field, time)
            .or_else(|| of_date(field, date))
            .or_else(|| of_zone(field, offset, &abbreviation));
        Ok(text.unwrap_or_default())
    })
}

fn render(template: &str, write: impl Fn(Field<'_>) -> Result<String>) -> Result<Option<String>> {
    let mut text = String::with_capacity(2 * template.len());
    for item in parse(template)? {
        match item {
            Item::Literal(character, _) => text.push(character),
            Item::Field(field) => text += &write(field)?,
        }
    }
    Ok(Some(text))
}

impl Field<'_> {
    fn number(self, number: i64, width: usize) -> String {
        let width = if self.is_tight { 0 } else { width + usize::from(number < 0) };
        let digits = format!("{number:0width$}");
        let suffix = self.ordinal.map(|like| ordinal_suffix(&digits, like));
        digits + &suffix.unwrap_or_default()
    }

    fn word(self, word: &str, width: usize) -> String {
        format!("{:1$}", in_case_of(word, self.written), if self.is_tight { 0 } else { width })
    }

    /// `YYYY` and `IYYY` in full, and the shorter forms by their last digits.
    fn year(self, year: i64) -> String {
        let width = self.keyword.len();
        self.number(if width == 4 { year } else { year % 10_i64.pow(width as u32) }, width)
    }
}

fn of_clock(field: Field<'_>, time: i64) -> Option<String> {
    let hours = time / HOUR;
    let fraction = |digits: u32| {
        Field { is_tight: false, ..field }
            .number(time % SECOND / 10_i64.pow(6 - digits), digits as usize)
    };
    Some(match field.keyword {
        "HH24" => field.number(hours, 2),
        "HH" | "HH12" => field.number(if hours % 12 == 0 { 12 } else { hours % 12 }, 2),
        "MI" => field.number(time / MINUTE % 60, 2),
        "SS" => field.number(time / SECOND % 60, 2),
        "SSSS" | "SSSSS" => field.number(time / SECOND, 0),
        "MS" => fraction(3),
        "US" => fraction(6),
        "AM" | "PM" => field.word(if hours % 24 < 12 { "AM" } else { "PM" }, 0),
        "A.M." | "P.M." => field.word(if hours % 24 < 12 { "A.M." } else { "P.M." }, 0),
        keyword => fraction(keyword.strip_prefix("FF")?.parse().ok()?),
    })
}

fn of_date(field: Field<'_>, date: Civil) -> Option<String> {
    let (month, day) = (date.month as usize - 1, DAY_NAMES[date.weekday() as usize]);
    let (year, _) = date.era();
    Some(match field.keyword {
        "YYYY" | "YYY" | "YY" | "Y" => field.year(year),
        "IYYY" | "IYY" | "IY" | "I" => field.year(Civil::new_year(date.iso_week().0).era().0),
        "Y,YYY" => {
            format!("{},{}", year / 1000, Field { is_tight: false, ..field }.number(year % 1000, 3))
        }
        "CC" => field.number((year + 99) / 100 * if date.year > 0 { 1 } else { -1 }, 2),
        "AD" | "BC" => field.word(if date.year > 0 { "AD" } else { "BC" }, 0),
        "A.D." | "B.C." => field.word(if date.year > 0 { "A.D." } else { "B.C." }, 0),
        "Q" => field.number((date.month + 2) / 3, 1),
        "MM" => field.number(date.month, 2),
        "MONTH" => field.word(MONTH_NAMES[month], 9),
        "MON" => field.word(&MONTH_NAMES[month][..3], 0),
        "RM" => field.word(ROMAN_MONTHS[month], 4),
        "WW" => field.number((date.day_of_year() + 6) / 7, 2),
        "IW" => field.number(date.iso_week().1, 2),
        "W" => field.number((date.day + 6) / 7, 1),
        "DDD" => field.number(date.day_of_year(), 3),
        "IDDD" => field.number((date.iso_week().1 - 1) * 7 + date.iso_weekday(), 3),
        "DD" => field.number(date.day, 2),
        "D" => field.number(date.weekday() + 1, 1),
        "ID" => field.number(date.iso_weekday(), 1),
        "DAY" => field.word(day, 9),
        "DY" => field.word(&day[..3], 0),
        "J" => field.number(date.days() + JULIAN_2000, 0),
        _ => return None,
    })
}

fn of_zone(field: Field<'_>, offset: i64, abbreviation: &str) -> Option<String> {
    let (sign, hours, minutes) =
        (if offset < 0 { '-' } else { '+' }, offset.abs() / HOUR, offset.abs() / MINUTE % 60);
    let width = if field.is_tight { 0 } else { 2 };
    Some(match field.keyword {
        "TZ" if field.written == "tz" => abbreviation.to_ascii_lowercase(),
        "TZ" => abbreviation.into(),
        "TZH" => format!("{sign}{hours:02}"),
        "TZM" => format!("{minutes:02}"),
        "OF" if offset % HOUR == 0 => format!("{sign}{hours:0width$}"),
        "OF" => format!("{sign}{hours:0width$}:{minutes:02}"),
        _ => return None,
    })
}

fn of_interval(field: Field<'_>, interval: Interval) -> Result<String> {
    let Interval { months, days, micros } = interval;
    let text = match field.keyword {
        _ if months < 0 || days < 0 || micros < 0 => {
            return Err(SqlError::unsupported("to_char of a negative interval"));
        }
        "YYYY" | "YYY" | "YY" | "Y" => Some(field.year((months / 12).into())),
        "MM" => Some(field.number((months % 12).into(), 2)),
        "DD" => Some(field.number(days.into(), 2)),
        _ => of_clock(field, micros),
    };
    text.ok_or_else(|| {
        SqlError::unsupported(format_args!("\"{}\" in the template for an interval", field.written))
    })
}
