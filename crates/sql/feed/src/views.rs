//! `pg_replication_slots` and `pg_stat_replication`. Both show the whole cluster, from the slots' rows.

use std::rc::Rc;

use tidepool_catalog::{
    Column, Errand, FeedKey, FeedState, ObjectId, Viewer, VirtualSource, VirtualTable,
};
use tidepool_txn::Engine;
use tidepool_types::{Interval, Network, Result, Type, Value};

use crate::segments::read_all;
use crate::{Lsn, NewSlot, Progress, Slot};

const SLOTS: &str = "slot_name:name plugin:name slot_type:text datoid:oid database:name temporary:bool active:bool \
    active_pid:int4 xmin:xid catalog_xmin:xid restart_lsn:pg_lsn confirmed_flush_lsn:pg_lsn wal_status:text \
    safe_wal_size:int8 two_phase:bool invalidation_reason:text";
const SENDERS: &str = "pid:int4 usesysid:oid usename:name application_name:text client_addr:inet client_hostname:text \
    client_port:int4 backend_start:timestamptz backend_xmin:xid state:text sent_lsn:pg_lsn write_lsn:pg_lsn \
    flush_lsn:pg_lsn replay_lsn:pg_lsn write_lag:interval flush_lag:interval replay_lag:interval sync_priority:int4 \
    sync_state:text reply_time:timestamptz";

/// The slot has a `process_id` only if it is in use. Missing values at the end are null.
type Maker = fn(&Viewer, &Slot, &FeedState) -> Option<Vec<Value>>;

pub fn views(engine: &Rc<dyn Engine>) -> [VirtualSource; 2] {
    let all: [(_, _, _, Maker); 2] = [
        (12257, "pg_replication_slots", SLOTS, slot_row),
        (12227, "pg_stat_replication", SENDERS, sender_row),
    ];
    all.map(|(id, name, columns, maker)| {
        let column = |(name, of): (&str, _)| {
            Column::new(
                name.to_owned(),
                Type::from_name(of).ok().flatten().expect("it is built in"),
            )
        };
        let columns: Vec<_> =
            columns.split(' ').filter_map(|it| it.split_once(':')).map(column).collect();
        let (engine, width, schema) = (engine.clone(), columns.len(), ObjectId::SYSTEM_SCHEMA);
        VirtualTable {
            id: ObjectId(id),
            schema,
            name: name.to_owned(),
            columns,
            shows_catalog: false,
        }
        .with_rows(move |viewer| Box::pin(rows(engine.clone(), viewer, maker, width)))
    })
}

async fn rows(
    engine: Rc<dyn Engine>,
    viewer: Viewer,
    maker: Maker,
    width: usize,
) -> Result<Vec<Vec<Value>>> {
    let (slots, state) = read_slots(&engine).await?;
    let mut rows = Vec::from_iter(slots.iter().filter_map(|slot| maker(&viewer, slot, &state)));
    rows.iter_mut().for_each(|row| row.resize(width, Value::Null));
    Ok(rows)
}

/// How a slot's consumer is doing.
pub struct Standing {
    pub name: String,
    pub is_read: bool,
    /// How long the stream is, and how much of that the consumer has.
    pub length: u64,
    pub confirmed: u64,
}

pub async fn standings(engine: &Rc<dyn Engine>) -> Result<Vec<Standing>> {
    let (slots, state) = read_slots(engine).await?;
    Ok(Vec::from_iter(slots.into_iter().map(|slot| Standing {
        is_read: slot.process_id.is_some() && slot.loss(&state).is_none(),
        length: state.length,
        confirmed: slot.confirmed.length(),
        name: slot.definition.name,
    })))
}

async fn read_slots(engine: &Rc<dyn Engine>) -> Result<(Vec<Slot>, FeedState)> {
    let errand = Errand::begin(engine)?;
    let (snapshot, mut slots) = (errand.snapshot().await?, Vec::new());
    let state = FeedState::decode(errand.read(FeedState::key(), Some(snapshot)).await?)?;
    for mut slot in read_all::<Slot>(&errand, FeedKey::Slot, snapshot).await? {
        if !slot.is_in_use(&errand).await? {
            slot.process_id = None;
        }
        if slot.process_id.is_some() || !slot.ends_with_user() {
            slots.push(slot);
        }
    }
    Ok((slots, state))
}

fn slot_row(viewer: &Viewer, slot: &Slot, state: &FeedState) -> Option<Vec<Value>> {
    let (definition, loss) = (&slot.definition, slot.loss(state));
    let room = definition.limit_bytes as i64 - (state.length - slot.confirmed.length()) as i64;
    let status = match loss {
        Some(_) => "lost",
        None if room < 0 => "unreserved",
        None => "reserved",
    };
    Some(vec![
        definition.name.as_str().into(),
        definition.plugin.name().into(),
        "logical".into(),
        definition.database.into(),
        viewer.catalog.database(definition.database)?.name.as_str().into(),
        definition.is_temporary.into(),
        slot.process_id.is_some().into(),
        slot.process_id.into(),
        Value::Null,
        Value::Null,
        loss.is_none().then_some(slot.confirmed).into(),
        slot.is_ready.then_some(slot.confirmed).into(),
        status.into(),
        (loss.is_none() && definition.limit_bytes != NewSlot::UNLIMITED).then_some(room).into(),
        false.into(),
        loss.into(),
    ])
}

fn sender_row(viewer: &Viewer, slot: &Slot, _: &FeedState) -> Option<Vec<Value>> {
    let (process_id, sender) = slot.process_id.zip(slot.sender.as_ref())?;
    let Progress { has_caught_up, sent, reported, lags, replied } = sender.progress;
    let mut row = vec![
        process_id.into(),
        sender.role.into(),
        viewer.catalog.name_of(sender.role).into(),
        sender.application.as_str().into(),
    ];
    if viewer.may_watch(sender.role) {
        row.extend([
            sender.address.map(|it| Value::Network(Network::host(it.ip()))).into(),
            Value::Null,
            sender.address.map(|it| i32::from(it.port())).into(),
            Value::TimestampTz(sender.connected),
            Value::Null,
            if has_caught_up { "streaming" } else { "catchup" }.into(),
            sent.into(),
        ]);
        row.extend(reported.map(|it| (it != Lsn::default()).then_some(it).into()));
        row.extend(lags.map(|lag| {
            lag.map(|micros| Value::from(Interval { months: 0, days: 0, micros })).into()
        }));
        row.extend([0.into(), "async".into(), replied.map(Value::TimestampTz).into()]);
    }
    Some(row)
}
