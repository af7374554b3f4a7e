//! [`Reading`]: the settings by which a statement's dates and times are read.
//!
//! As in PostgreSQL, a literal such as `'2027-01-01 12:00'` gets its value when its statement is
//! bound. A plan that has one is good only for those who would read it alike.

use std::cell::Cell;

use tidepool_types::{Cast, Context, Result, Styles, TimeZone, Type, Typmod, Value};

const DAY_MICROS: i64 = 86_400_000_000;

#[derive(Clone, Debug)]
pub struct Reading {
    time_zone: TimeZone,
    styles: Styles,
    /// What `'now'` and `'today'` go by. Without it they are read when the statement runs, which
    /// comes to the same if it runs at once, and lets its plan be shared.
    now: Option<i64>,
    was_used: Cell<bool>,
    has_met_clock: Cell<bool>,
}

impl Reading {
    /// For a statement that runs in the transaction that binds it.
    pub fn for_now(context: &Context) -> Reading {
        Reading {
            time_zone: context.time_zone.clone(),
            styles: context.styles,
            now: None,
            was_used: Cell::new(false),
            has_met_clock: Cell::new(false),
        }
    }

    /// For a statement that is kept, to be run later.
    pub fn for_later(context: &Context) -> Reading {
        Reading { now: Some(context.transaction_time), ..Reading::for_now(context) }
    }

    /// For the same statement, by the settings and the time as they are now.
    pub fn renewed(&self, context: &Context) -> Reading {
        Reading { now: self.now.and(Some(context.transaction_time)), ..Reading::for_now(context) }
    }

    /// Whether anything that was bound with it depends on it.
    pub fn was_used(&self) -> bool {
        self.was_used.get()
    }

    /// Whether `other` gives the same values to all the literals that this one has read.
    pub fn agrees_with(&self, other: &Reading) -> bool {
        self.time_zone.name() == other.time_zone.name()
            && self.styles == other.styles
            && (self.now == other.now || !self.has_met_clock.get())
    }

    /// `None` if the literal is left for when the statement runs.
    pub(crate) fn read(&self, literal: &Value, cast: &Cast) -> Result<Option<Value>> {
        let at = |transaction_time| {
            let (time_zone, styles) = (self.time_zone.clone(), self.styles);
            let context = Context { time_zone, styles, transaction_time, ..Context::default() };
            cast.apply(literal.clone(), &context)
        };
        self.was_used.set(true);
        let now = self.now.unwrap_or(0);
        let value = at(now)?;
        // A time of day takes its zone's offset from today's date.
        let follows_clock =
            cast.to.element().unwrap_or(&cast.to).same_as(&Type::TimeTz(Typmod::NONE))
                || at(now + DAY_MICROS * 182 + DAY_MICROS / 7)? != value;
        self.has_met_clock.set(self.has_met_clock.get() || follows_clock);
        Ok((self.now.is_some() || !follows_clock).then_some(value))
    }
}
