//! The parts of dates, times and intervals: `extract`, `date_part` and `date_trunc`.

use super::{
    Civil, DAY, HOUR, JULIAN_2000, MINUTE, SECOND, TimeZone, UNIX_EPOCH, Unit, checked_timestamp,
    date_to_timestamp, is_finite, is_finite_date, join, split,
};
use crate::{Context, Interval, Numeric, Result, SqlError, Type, Value, sql_error};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Unit(Unit),
    Epoch,
    Julian,
    IsoYear,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    /// The zone's offset in this unit.
    Offset(Unit),
}

impl Part {
    fn parse(name: &str, source: &Value) -> Result<Part> {
        let name = name.to_ascii_lowercase();
        Ok(match name.as_str() {
            "epoch" => Part::Epoch,
            "julian" | "j" | "jd" => Part::Julian,
            "isoyear" => Part::IsoYear,
            "dow" => Part::DayOfWeek,
            "isodow" => Part::IsoDayOfWeek,
            "doy" => Part::DayOfYear,
            "timezone" => Part::Offset(Unit::Second),
            "timezone_minute" | "timezone_m" => Part::Offset(Unit::Minute),
            "timezone_hour" | "timezone_h" => Part::Offset(Unit::Hour),
            _ => Part::Unit(Unit::parse(&name).ok_or_else(|| unrecognized(&name, source))?),
        })
    }

    /// Whether it keeps growing with time, and so is infinite at infinity.
    fn is_monotonic(self) -> bool {
        matches!(self, Part::Epoch | Part::Julian | Part::IsoYear)
            || matches!(self, Part::Unit(unit) if unit >= Unit::Year)
    }

    fn of_date(self, date: Civil) -> Option<i64> {
        // There is no year 0, and so no century 0.
        let counted = |year: i64, length: i64| {
            if year > 0 { (year + length - 1) / length } else { -((length - year) / length) }
        };
        Some(match self {
            Part::Unit(Unit::Day) => date.day,
            Part::Unit(Unit::Week) => date.iso_week().1,
            Part::Unit(Unit::Month) => date.month,
            Part::Unit(Unit::Quarter) => (date.month + 2) / 3,
            Part::Unit(Unit::Decade) => date.year.div_euclid(10),
            Part::Unit(unit) if unit >= Unit::Year => counted(date.year, unit.size() / 12),
            Part::IsoYear => counted(date.iso_week().0, 1),
            Part::DayOfWeek => date.weekday(),
            Part::IsoDayOfWeek => date.iso_weekday(),
            Part::DayOfYear => date.day_of_year(),
            Part::Julian => date.days() + JULIAN_2000,
            Part::Epoch => (date.days() - UNIX_EPOCH / DAY) * 86400,
            Part::Unit(_) | Part::Offset(_) => return None,
        })
    }

    fn of_clock(self, micros: i64) -> Option<Numeric> {
        let within_minute = i128::from(micros % MINUTE);
        Some(match self {
            Part::Unit(Unit::Microsecond) => Numeric::new(within_minute, 0),
            Part::Unit(Unit::Millisecond) => Numeric::new(within_minute, 3),
            Part::Unit(Unit::Second) => Numeric::new(within_minute, 6),
            Part::Unit(Unit::Minute) => (micros / MINUTE % 60).into(),
            Part::Unit(Unit::Hour) => (micros / HOUR).into(),
            Part::Epoch => Numeric::new(micros.into(), 6),
            _ => return None,
        })
    }

    fn of_interval(self, interval: Interval) -> Option<Numeric> {
        let months = i64::from(interval.months);
        let whole = match self {
            Part::Epoch => return Some(Numeric::new(interval.epoch(), 6)),
            Part::Unit(Unit::Day) => interval.days.into(),
            Part::Unit(Unit::Month) => months % 12,
            Part::Unit(Unit::Quarter) => months % 12 / 3 + 1,
            Part::Unit(unit) if unit >= Unit::Year => months / unit.size(),
            _ => return self.of_clock(interval.micros),
        };
        Some(whole.into())
    }

    fn of_timestamp(self, timestamp: i64, offset: Option<i64>) -> Option<Numeric> {
        let (date, time) = split(timestamp + offset.unwrap_or(0));
        match self {
            Part::Epoch => Some(Numeric::new(i128::from(timestamp) - i128::from(UNIX_EPOCH), 6)),
            Part::Julian => {
                Numeric::from(time).divide(&DAY.into()).ok()?.add(&self.of_date(date)?.into()).ok()
            }
            Part::Offset(Unit::Minute) => Some((offset? / MINUTE % 60).into()),
            Part::Offset(unit) => Some((offset? / unit.size()).into()),
            _ => self.of_clock(time).or_else(|| self.of_date(date).map(Numeric::from)),
        }
    }
}

fn type_of(source: &Value) -> Type {
    match source {
        Value::Date(_) => Type::Date,
        Value::Time(_) => Type::TIME,
        Value::Timestamp(_) => Type::TIMESTAMP,
        Value::TimestampTz(_) => Type::TIMESTAMPTZ,
        _ => Type::INTERVAL,
    }
}

fn unrecognized(name: &str, source: &Value) -> SqlError {
    sql_error!(
        INVALID_PARAMETER_VALUE,
        "unit \"{name}\" not recognized for type {}",
        type_of(source)
    )
}

fn unsupported(name: &str, source: &Value) -> SqlError {
    sql_error!(FEATURE_NOT_SUPPORTED, "unit \"{name}\" not supported for type {}", type_of(source))
}

pub(crate) fn extract(name: &str, source: &Value, context: &Context) -> Result<Option<Numeric>> {
    let part = Part::parse(name, source)?;
    let at_infinity = |positive: bool| {
        Ok(part.is_monotonic().then_some(if positive {
            Numeric::INFINITY
        } else {
            Numeric::NEGATIVE_INFINITY
        }))
    };
    let number = match *source {
        Value::Date(days) => match part.of_date(Civil::of(days.into())) {
            Some(_) if !is_finite_date(days) => return at_infinity(days > 0),
            number => number.map(Numeric::from),
        },
        Value::Time(micros) => part.of_clock(micros),
        Value::Timestamp(micros) | Value::TimestampTz(micros) if !is_finite(micros) => {
            return at_infinity(micros > 0);
        }
        Value::Timestamp(local) => part.of_timestamp(local, None),
        Value::TimestampTz(instant) => {
            part.of_timestamp(instant, Some(context.time_zone.offset_at(instant)))
        }
        _ => part.of_interval(source.as_interval()?),
    };
    number.map(Some).ok_or_else(|| unsupported(name, source))
}

/// `extract` in floats, with the rounding errors that PostgreSQL's order of operations gives.
pub(crate) fn date_part(name: &str, source: &Value, context: &Context) -> Result<Option<f64>> {
    if let Value::Date(days) = source {
        return date_part(name, &Value::Timestamp(date_to_timestamp(*days)?), context);
    }
    let Some(exact) = extract(name, source, context)? else { return Ok(None) };
    let Some((digits, scale)) = exact.to_parts() else { return Ok(Some(exact.to_f64())) };
    let divisor = 10_f64.powi(scale.into());
    Ok(Some(match (Part::parse(name, source)?, source) {
        (Part::Unit(_), _) if scale > 0 => {
            let fraction = digits % i128::from(SECOND);
            (digits - fraction) as f64 / divisor + fraction as f64 / divisor
        }
        (Part::Epoch, Value::Interval(Interval { months, days, micros })) => {
            let seconds = |count: i32, days: f64| f64::from(count) * (days * 86400.0);
            *micros as f64 / 1e6
                + seconds(months / 12, 365.25)
                + seconds(months % 12, 30.0)
                + seconds(*days, 1.0)
        }
        (Part::Epoch, _) => digits as f64 / divisor,
        _ => exact.to_f64(),
    }))
}

pub(crate) fn truncate(name: &str, source: &Value, zone: &TimeZone) -> Result<Value> {
    if source.as_micros().is_ok_and(|micros| !is_finite(micros)) {
        return Ok(source.clone());
    }
    let unit = match Part::parse(name, source)? {
        Part::Unit(unit) => unit,
        Part::Offset(_) => return Err(unsupported(name, source)),
        _ => return Err(unrecognized(name, source)),
    };
    Ok(match *source {
        Value::Timestamp(local) => {
            Value::Timestamp(checked_timestamp(Some(start_of(unit, local)?))?)
        }
        Value::TimestampTz(instant) => {
            let offset = zone.offset_at(instant);
            let local = start_of(unit, instant + offset)?;
            Value::TimestampTz(if unit >= Unit::Day {
                zone.to_instant(local)?
            } else {
                local - offset
            })
        }
        _ => {
            let Interval { months, days, micros } = source.as_interval()?;
            Value::Interval(match unit {
                Unit::Week => return Err(unsupported(name, source)),
                Unit::Day => Interval { months, days, micros: 0 },
                _ if unit < Unit::Day => {
                    Interval { months, days, micros: micros - micros % unit.size() }
                }
                _ => Interval { months: months - months % unit.size() as i32, days: 0, micros: 0 },
            })
        }
    })
}

fn start_of(unit: Unit, local: i64) -> Result<i64> {
    let (date, _) = split(local);
    let first = match unit {
        _ if unit < Unit::Day => return Ok(local - local.rem_euclid(unit.size())),
        Unit::Day => date,
        Unit::Week => Civil::of(date.days() + 1 - date.iso_weekday()),
        // Centuries and millennia start with their year 1, and decades with their year 0.
        Unit::Century | Unit::Millennium => {
            Civil::new_year(date.year - (date.year - 1).rem_euclid(unit.size() / 12))
        }
        _ => Civil { day: 1, ..date }
            .plus_months(-(date.year * 12 + date.month - 1).rem_euclid(unit.size())),
    };
    join(first.days(), 0)
}
