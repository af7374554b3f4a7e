//! Time zones. Offsets are microseconds east of Greenwich.

use std::collections::HashMap;
use std::sync::LazyLock;

use jiff::tz::{AmbiguousOffset, Offset};

use super::{
    CYCLE_DAYS, DAY, HOUR, MINUTE, SECOND, Style, UNIX_EPOCH, checked_timestamp, is_finite, split,
    write_offset,
};
use crate::{Result, SqlError, Text, bail};

/// The default is UTC.
#[derive(Clone, Debug)]
pub struct TimeZone {
    name: Text,
    rules: jiff::tz::TimeZone,
}

/// The abbreviations in common use, from those that PostgreSQL knows by default, in minutes.
const ABBREVIATIONS: &[(&str, i64)] = &[
    ("z", 0),
    ("zulu", 0),
    ("ut", 0),
    ("utc", 0),
    ("uct", 0),
    ("gmt", 0),
    ("wet", 0),
    ("bst", 60),
    ("cet", 60),
    ("met", 60),
    ("mez", 60),
    ("wat", 60),
    ("cest", 120),
    ("mest", 120),
    ("mesz", 120),
    ("eet", 120),
    ("sast", 120),
    ("ist", 120),
    ("eest", 180),
    ("eat", 180),
    ("idt", 180),
    ("pkt", 300),
    ("hkt", 480),
    ("awst", 480),
    ("jst", 540),
    ("kst", 540),
    ("acst", 570),
    ("aest", 600),
    ("acdt", 630),
    ("aedt", 660),
    ("nzst", 720),
    ("nzdt", 780),
    ("ndt", -150),
    ("adt", -180),
    ("brt", -180),
    ("nst", -210),
    ("ast", -240),
    ("edt", -240),
    ("est", -300),
    ("cdt", -300),
    ("cst", -360),
    ("mdt", -360),
    ("mst", -420),
    ("pdt", -420),
    ("pst", -480),
    ("akdt", -480),
    ("akst", -540),
    ("hst", -600),
];

/// The system's zones, by their names in lower case. A zone that was read only when it is asked for
/// would seem not to exist whenever the process has no descriptor to spare.
static ZONES: LazyLock<HashMap<String, jiff::tz::TimeZone>> = LazyLock::new(|| {
    let read = |name: &str| Some((name.to_ascii_lowercase(), jiff::tz::TimeZone::get(name).ok()?));
    jiff::tz::db().available().filter_map(|name| read(name.as_str())).collect()
});

/// For a process to call as it starts.
pub fn load_time_zones() {
    LazyLock::force(&ZONES);
}

impl Default for TimeZone {
    fn default() -> TimeZone {
        TimeZone { name: Text::new_static("UTC"), rules: jiff::tz::TimeZone::UTC }
    }
}

impl TimeZone {
    /// The value of the `TimeZone` setting: a name, or hours east. Fails with 22023.
    pub fn parse(name: &str) -> Result<TimeZone> {
        let zone = match name.parse::<f64>() {
            Ok(hours) if hours.is_finite() => {
                TimeZone::fixed(((hours * 3600.0) as i64).saturating_mul(SECOND))
            }
            _ => TimeZone::named(name),
        };
        let Some(zone) = zone else {
            bail!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"TimeZone\": \"{name}\"");
        };
        Ok(zone)
    }

    /// As SHOW prints it.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether it has always agreed with UTC.
    pub fn is_utc(&self) -> bool {
        let start = jiff::Timestamp::MIN;
        self.rules.to_offset(start).is_zero() && self.rules.following(start).next().is_none()
    }

    /// What `AT TIME ZONE` takes: an abbreviation or a name.
    pub(crate) fn find(name: &str) -> Result<TimeZone> {
        match TimeZone::abbreviated(name).or_else(|| TimeZone::named(name)) {
            Some(zone) => Ok(zone),
            None if TimeZone::could_be_abbreviation(name) || name.contains(char::is_numeric) => {
                Err(SqlError::unsupported(format_args!("time zone \"{name}\"")))
            }
            None => bail!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized"),
        }
    }

    pub(crate) fn abbreviated(name: &str) -> Option<TimeZone> {
        let (_, minutes) =
            ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name))?;
        TimeZone::fixed(minutes * MINUTE)
    }

    /// Whether it looks like one of the rarer abbreviations, which we don't know.
    pub(crate) fn could_be_abbreviation(name: &str) -> bool {
        (3..=6).contains(&name.len())
            && name.bytes().all(|byte| byte.is_ascii_alphabetic())
            && name.ends_with(['t', 'T', 'k', 'K', 'd', 'D'])
    }

    /// From the tz database, or in POSIX's notation, where `UTC+3` lies to the west.
    pub(crate) fn named(name: &str) -> Option<TimeZone> {
        if name.eq_ignore_ascii_case("utc") {
            return Some(TimeZone::default());
        }
        if let Some(rules) = ZONES.get(&name.to_ascii_lowercase()).cloned() {
            return Some(TimeZone { name: rules.iana_name().unwrap_or(name).into(), rules });
        }
        let name = name.to_ascii_uppercase();
        let rules = jiff::tz::TimeZone::posix(&name).ok().or_else(|| {
            // Our own names of fixed zones, such as `<-03:30>+03:30`, must read back.
            let quoted = name.strip_prefix('<').and_then(|rest| rest.split_once('>'));
            let offset =
                quoted.map_or(name.trim_start_matches(char::is_alphabetic), |(_, offset)| offset);
            let (negative, clock) = crate::integer::split_sign(offset);
            let mut west = 0;
            for (index, part) in clock.split(':').enumerate() {
                west += [HOUR, MINUTE, SECOND].get(index)? * i64::from(part.parse::<u8>().ok()?);
            }
            TimeZone::fixed(if negative { west } else { -west }).map(|zone| zone.rules)
        })?;
        Some(TimeZone { name: name.into(), rules })
    }

    pub(crate) fn fixed(offset: i64) -> Option<TimeZone> {
        let rules = Offset::from_seconds((offset / SECOND).try_into().ok()?).ok()?.to_time_zone();
        let mut east = String::new();
        write_offset(&mut east, offset, Style::Sql).ok()?;
        let west = if offset < 0 { '+' } else { '-' };
        Some(TimeZone { name: format!("<{east}>{west}{}", &east[1..]).into(), rules })
    }

    pub(crate) fn offset_at(&self, instant: i64) -> i64 {
        i64::from(self.rules.to_offset(to_jiff(instant)).seconds()) * SECOND
    }

    pub(crate) fn abbreviation_at(&self, instant: i64) -> String {
        self.rules.to_offset_info(to_jiff(instant)).abbreviation().into()
    }

    /// What clocks show here at an instant.
    pub(crate) fn to_local(&self, instant: i64) -> Result<i64> {
        if !is_finite(instant) {
            return Ok(instant);
        }
        checked_timestamp(instant.checked_add(self.offset_at(instant)))
    }

    /// When clocks here show `local`. A time that they skip or repeat is taken as the later of
    /// the two instants that it could mean.
    pub(crate) fn to_instant(&self, local: i64) -> Result<i64> {
        if !is_finite(local) {
            return Ok(local);
        }
        let (date, time) = split(within_jiff(local));
        let midnight = jiff::civil::date(date.year as i16, date.month as i8, date.day as i8);
        let seconds = time / SECOND;
        let clock =
            midnight.at((seconds / 3600) as i8, (seconds / 60 % 60) as i8, (seconds % 60) as i8, 0);
        let offset = match self.rules.to_ambiguous_timestamp(clock).offset() {
            AmbiguousOffset::Unambiguous { offset } => offset,
            AmbiguousOffset::Gap { before, after } | AmbiguousOffset::Fold { before, after } => {
                before.min(after)
            }
        };
        checked_timestamp(local.checked_sub(i64::from(offset.seconds()) * SECOND))
    }
}

/// `jiff` ends with the year 9999. By then every zone just repeats with the calendar.
fn within_jiff(micros: i64) -> i64 {
    const CYCLE: i64 = CYCLE_DAYS * DAY;
    if micros > 2 * CYCLE { CYCLE + micros % CYCLE } else { micros.max(-20 * CYCLE) }
}

fn to_jiff(instant: i64) -> jiff::Timestamp {
    let seconds = (within_jiff(instant) - UNIX_EPOCH).div_euclid(SECOND);
    jiff::Timestamp::from_second(seconds).unwrap_or_default()
}

/// The rows of `pg_timezone_names`.
pub fn time_zones_now() -> Vec<Vec<crate::Value>> {
    let (zones, now) = (jiff::tz::db(), jiff::Timestamp::now());
    let describe = |name: jiff::tz::TimeZoneName<'_>| {
        let zone = zones.get(name.as_str()).ok()?;
        let now = zone.to_offset_info(now);
        let offset = crate::Interval {
            months: 0,
            days: 0,
            micros: i64::from(now.offset().seconds()) * 1_000_000,
        };
        Some(vec![
            name.as_str().into(),
            now.abbreviation().into(),
            crate::Value::Interval(offset),
            now.dst().is_dst().into(),
        ])
    };
    zones.available().filter_map(describe).collect()
}
