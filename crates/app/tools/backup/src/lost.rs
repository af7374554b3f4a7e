//! Listing the commits that only a deposed site has. Its spool has kept them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::{Map, Value as Json, json};
use tidepool_base::{Amount, Change, Edit, Field, KeyRange, Timestamp, TreeId};
use tidepool_catalog::{DATABASE, OBJECTS, Object, ObjectId, Table, object_in};
use tidepool_server::{ClusterOptions, Sighting, take_sightings};
use tidepool_txn::RowKey;
use tidepool_txn::prepared::Heading;
use tidepool_types::{Context, KeyOrder, Type, Value};

use crate::Error;
use crate::archive::Origin;
use crate::large::Outcomes;
use crate::patience::Patience;
use crate::shipping::{merge, read_commits};
use crate::target::{Stage, State, Target};

type Write = (Timestamp, RowKey, Change);

/// Calls `print` with each change, in the order of the log.
pub async fn lost_commits(
    cluster: ClusterOptions,
    mut print: impl FnMut(Json) -> std::io::Result<()>,
) -> Result<(), Error> {
    let target = &Target::open(cluster, Patience::default()).await?;
    let Some(State { stage: Stage::Deposed { series, through: Some(after) }, .. }) =
        target.state().await?
    else {
        return Err(Error::NotDeposed);
    };
    let tag = Origin::of(&series).and_then(|it| it.tag).ok_or(Error::NotKept)?.0;
    // If it stored no segment after its own takeover, its cursor starts later than the series ends.
    let spool = target.patience.persist(async || Ok(target.operator.spool().await?)).await?;
    let after = after.max(spool.cursors.get(&tag).ok_or(Error::NotKept)?.stored);
    let (end, names) = (target.snapshot().await?, Names::read(target).await?);
    let (mut outcomes, mut sightings) = (Outcomes::default(), Vec::new());
    for_each_batch(target, tag, after, end, |mut writes| {
        sightings.append(&mut take_sightings(&mut writes));
        writes.iter().for_each(|(timestamp, row, change)| outcomes.follow(*timestamp, row, change));
        Ok(())
    })
    .await?;
    sightings.sort_by_key(|it: &Sighting| (it.snapshot, it.asked));
    for_each_batch(target, tag, after, end, |writes| {
        for (logged, row, change) in writes {
            let decoded = outcomes.decode(logged, change).filter(|it| it.0 != Timestamp::MAX);
            if let Some((commit, change)) = decoded
                && let Some(mut line) = names.describe(&row, &change).map_err(Error::of_catalog)?
            {
                let next = sightings.get(sightings.partition_point(|it| it.snapshot < commit));
                let before =
                    next.and_then(|it| jiff::Timestamp::from_microsecond(it.answered).ok());
                (line["commit"], line["before"]) = (commit.0.to_string().into(), json!(before));
                print(line).map_err(Error::Output)?;
            }
        }
        Ok(())
    })
    .await
}

async fn for_each_batch(
    target: &Target,
    tag: u32,
    mut after: Timestamp,
    end: Timestamp,
    mut visit: impl FnMut(Vec<Write>) -> Result<(), Error>,
) -> Result<(), Error> {
    let operator = &*target.operator;
    while after < end {
        let reading = async || {
            let before = operator.spool().await?;
            let read = read_commits(operator, &before, after, &operator.mark().await?).await?;
            let spool = operator.spool().await?;
            let is_kept = spool.unbroken().any(|it| it.0 == tag && it.1.stored <= after);
            let read = read.filter(|_| is_kept).ok_or(Error::NotKept)?;
            // The logs may have gone into the spool as they were read.
            Ok((after < before.through || spool.through <= after).then_some(read))
        };
        if let Some((logs, through)) = target.patience.persist(reading).await? {
            visit(merge(logs).await?)?;
            after = through;
        }
    }
    Ok(())
}

/// By the site's last definitions.
#[derive(Default)]
struct Names {
    /// With the ids of their databases.
    tables: BTreeMap<TreeId, (ObjectId, Arc<Table>)>,
    /// Of indexes and sequences, whose changes only follow from others.
    derived: BTreeSet<TreeId>,
    /// Of databases and schemas, by the id of the database that they are in.
    spaces: BTreeMap<(ObjectId, ObjectId), String>,
}

impl Names {
    async fn read(target: &Target) -> Result<Names, Error> {
        let mut names = Names::default();
        for (key, row) in target.read(OBJECTS, KeyRange::default()).await?.iter() {
            let (Some(object), ([database, id], _)) =
                (object_in(row).map_err(Error::of_catalog)?, key.as_chunks())
            else {
                continue;
            };
            let [database, id] = [database, id].map(|it| ObjectId(u32::from_be_bytes(*it)));
            names.derived.extend(object.trees());
            match object {
                Object::Table(table) => _ = names.tables.insert(table.tree, (database, table)),
                Object::Schema(_) | Object::Database(_) => {
                    _ = names.spaces.insert((database, id), object.name().into())
                }
                _ => {}
            }
        }
        Ok(names)
    }

    fn describe(
        &self,
        RowKey { tree, key }: &RowKey,
        change: &Change,
    ) -> tidepool_types::Result<Option<Json>> {
        let Some((database, table)) = self.tables.get(tree) else {
            return Ok(match (*tree, change) {
                (OBJECTS, Change::Put(row)) => {
                    object_in(row)?.map(|it| json!({"defined": it.name()}))
                }
                (OBJECTS, _) => Some(json!({"dropped": hex(key)})),
                (TreeId::PREPARED, _) => Heading::name_in(key).map(|name| {
                    let step = if *change == Change::Delete { "finished" } else { "prepared" };
                    json!({step: String::from_utf8_lossy(name)})
                }),
                (TreeId::OUTCOMES, Change::Put(_)) => Some(json!({"large": hex(key)})),
                _ if *tree < TreeId::FIRST_UNRESERVED || self.derived.contains(tree) => None,
                _ => Some(json!({"table": null, "key": hex(key)})),
            });
        };
        if is_mark(table, key) {
            return Ok(None);
        }
        let space =
            |within, id, built_in| self.spaces.get(&(within, id)).map_or(built_in, String::as_str);
        let mut line = json!({
            "database": space(ObjectId(0), *database, DATABASE),
            "schema": space(*database, table.schema, "public"),
            "table": table.name,
            "key": key_of(table, key).map_or(hex(key).into(), Json::Object),
        });
        match change {
            Change::Delete => line["delete"] = true.into(),
            Change::Put(row) => {
                let mut values = Vec::new();
                table.decode_row(row, &mut values)?;
                let columns = table.live_columns();
                line["put"] = columns
                    .map(|(at, it)| (it.name.clone(), text(&values[usize::from(at)])))
                    .collect();
            }
            Change::Edit(edits) => {
                for edit in edits {
                    let column = table.column(edit.column());
                    let (how, field) = match edit {
                        Edit::Add { amount, .. } => ("add", Some(field_of(*amount))),
                        Edit::Set { value, .. } => ("set", value.fields().next()),
                    };
                    let edit = json!({"column": column.name, how: text(&column.decode(field)?)});
                    match &mut line["edit"] {
                        Json::Array(all) => all.push(edit),
                        none => *none = json!([edit]),
                    }
                }
            }
        }
        Ok(Some(line))
    }
}

/// See [`RowKey::marked`]. A hidden row id has two values.
fn is_mark(table: &Table, mut key: &[u8]) -> bool {
    let values = table.primary_key.as_ref().map_or(2, |it| it.columns.len());
    (0..values).all(|_| Value::skip_key(&mut key, &Type::Int8, KeyOrder::ASCENDING).is_ok())
        && !key.is_empty()
}

/// `None` for a hidden row id, and for a type that can't be read back from a key.
fn key_of(table: &Table, mut key: &[u8]) -> Option<Map<String, Json>> {
    let columns = table.primary_key.as_ref()?.columns.iter().map(|&at| table.column(at));
    let read = |column: &tidepool_catalog::Column| {
        let value = Value::read_key(&mut key, &column.data_type, KeyOrder::ASCENDING).ok()?;
        Some((column.name.clone(), text(&value)))
    };
    columns.map(read).collect()
}

fn field_of(amount: Amount) -> Field<'static> {
    let (scale, one) = (amount.scale(), 10_i128.pow((Amount::MAX_SCALE - amount.scale()).into()));
    let digits = amount.units() / one;
    i64::try_from(digits)
        .ok()
        .filter(|_| scale == 0)
        .map_or(Field::Decimal { digits, scale }, Field::Integer)
}

fn text(value: &Value) -> Json {
    if value.is_null() { Json::Null } else { value.to_text(&Context::default()).into() }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
