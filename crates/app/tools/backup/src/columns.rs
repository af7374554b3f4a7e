//! The largest values of each sequence that its columns take, as far as definitions show.

use std::collections::BTreeMap;

use tidepool_catalog::{Column, ColumnDefault, Object, ObjectId, Table};
use tidepool_types::Type;

use crate::formats::{Draws, Text};

pub(crate) fn limits(objects: &BTreeMap<ObjectId, Object>) -> BTreeMap<ObjectId, Vec<i64>> {
    let table = |id| if let Some(Object::Table(it)) = objects.get(&id) { Some(it) } else { None };
    let mut draws = Draws::of(objects.values());
    // Each column's sequences, and how many digits of them there is room for.
    let mut fed = BTreeMap::<(ObjectId, u16), Vec<(ObjectId, Option<u32>)>>::new();
    for object in objects.values() {
        match object {
            Object::Sequence(sequence) => sequence.owned_by.into_iter().for_each(|column| {
                fed.entry(column).or_default().push((sequence.id, None));
            }),
            Object::Table(table) => {
                for (position, column) in (0..).zip(table.columns.iter()).filter(|it| !it.1.dropped)
                {
                    let found = sequences_of(table, column, objects, &mut draws);
                    fed.entry((table.id, position)).or_default().extend(found);
                }
            }
            _ => {}
        }
    }
    let mut limits = BTreeMap::<_, Vec<_>>::new();
    for table in objects.keys().copied().filter_map(table) {
        let own = (0..table.columns.len() as u16).map(|it| (it, (table.id, it)));
        let copied = table.foreign_keys.iter().flat_map(|key| {
            key.columns.iter().zip(&key.parent_columns).map(|(&it, &from)| (it, (key.parent, from)))
        });
        for (position, source) in own.chain(copied) {
            let column = &table.columns[usize::from(position)];
            for &(sequence, digits) in
                fed.get(&source).into_iter().flatten().filter(|_| !column.dropped)
            {
                let of_sequence = limits.entry(sequence).or_default();
                of_sequence.extend(digits.and_then(largest_with));
                of_sequence.extend(largest_integer_of(&column.data_type));
                of_sequence.extend(checked_limits(table, column, objects));
            }
        }
    }
    limits
}

/// By its default, its domain's, or a trigger.
fn sequences_of(
    table: &Table,
    column: &Column,
    objects: &BTreeMap<ObjectId, Object>,
    draws: &mut Draws<'_>,
) -> Vec<(ObjectId, Option<u32>)> {
    let room = length_of(&column.data_type);
    let mut found = match (&column.default, column.domain.and_then(|it| objects.get(&it))) {
        (Some(ColumnDefault::Expression(sql)), _) => draws.in_text(sql, room),
        (Some(other), _) => Vec::from_iter(other.sequence().map(|it| (it, room))),
        (None, Some(Object::Domain(domain))) => {
            domain.default.as_ref().map_or_else(Vec::new, |sql| draws.in_text(sql, room))
        }
        (None, _) => Vec::new(),
    };
    for trigger in table.triggers.iter().filter(|it| it.before && it.for_each_row) {
        found.extend(draws.in_trigger(trigger.function, &column.name, room));
    }
    found
}

fn checked_limits(
    table: &Table,
    column: &Column,
    objects: &BTreeMap<ObjectId, Object>,
) -> Vec<i64> {
    let of_domain = match column.domain.and_then(|it| objects.get(&it)) {
        Some(Object::Domain(domain)) => &domain.checks[..],
        _ => &[],
    };
    let checks = table.checks.iter().map(|it| (it, column.name.as_str()));
    let checks = checks.chain(of_domain.iter().map(|it| (it, "value")));
    checks.flat_map(|(check, name)| Text::of(&check.expression).upper_bounds(name)).collect()
}

fn length_of(data_type: &Type) -> Option<u32> {
    match data_type {
        Type::Varchar(typmod) | Type::Bpchar(typmod) => typmod.length()?.try_into().ok(),
        _ => None,
    }
}

fn largest_integer_of(data_type: &Type) -> Option<i64> {
    match data_type {
        Type::Int2 => Some(i16::MAX.into()),
        Type::Int4 => Some(i32::MAX.into()),
        Type::Numeric(typmod) => {
            let (precision, scale) = typmod.precision_and_scale()?;
            largest_with(u32::try_from(precision - scale).ok()?)
        }
        _ => largest_with(length_of(data_type)?),
    }
}

fn largest_with(digits: u32) -> Option<i64> {
    Some(10_i64.checked_pow(digits)? - 1)
}
