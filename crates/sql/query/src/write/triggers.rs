//! Which triggers fire, and with what.

use tidepool_catalog::{DueWork, Firing, ObjectId, Table, Trigger};
use tidepool_types::{Result, Value, sql_error};

use super::foresight::{Foreseer, LEAST_CALLS, Rows};
use super::{TableLayout, evaluate_for};
use crate::execute::out_of_memory;
use crate::{Event, Host, TriggerCall};

/// What a statement does to one row, or with no rows, the statement itself.
#[derive(Clone, Copy)]
pub(super) struct Occasion<'a> {
    pub event: Event,
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
    /// The columns that an UPDATE sets.
    pub assigned: &'a [u16],
}

/// An AFTER trigger that waits for the end of the statement.
pub(super) struct Queued {
    trigger: usize,
    event: Event,
    old: Value,
    new: Value,
}

impl Occasion<'_> {
    fn concerns(&self, trigger: &Trigger, layout: &TableLayout) -> bool {
        trigger.for_each_row == (self.old.is_some() || self.new.is_some())
            && self.is_event_of(trigger, layout)
    }

    fn is_event_of(&self, trigger: &Trigger, layout: &TableLayout) -> bool {
        let sets_one = || {
            trigger
                .update_columns
                .iter()
                .any(|&at| self.assigned.contains(&at) || layout.is_set(at, self.assigned))
        };
        match self.event {
            Event::Insert => trigger.on_insert,
            Event::Update => trigger.on_update && (trigger.update_columns.is_empty() || sets_one()),
            Event::Delete => trigger.on_delete,
            Event::Truncate => trigger.on_truncate,
        }
    }
}

impl Queued {
    /// A statement's trigger that asks for them gets arrays of the rows, in place of one row.
    /// Returns whether this one does.
    pub fn add_transition_tables(&mut self, table: &Table, written: &[(Value, Value)]) -> bool {
        let asks = table.transition(table.triggers[self.trigger].id).is_some();
        if asks {
            let gather = |rows: &mut dyn Iterator<Item = &Value>| {
                Value::array(rows.filter(|it| !it.is_null()).cloned().collect())
            };
            self.old = gather(&mut written.iter().map(|it| &it.0));
            self.new = gather(&mut written.iter().map(|it| &it.1));
        }
        asks
    }

    /// A row's triggers fire in the order of their names, and PostgreSQL enforces foreign keys by
    /// triggers whose names start like this.
    pub fn precedes_foreign_keys(&self, table: &Table) -> bool {
        table.triggers[self.trigger].name.as_str() < "RI_ConstraintTrigger"
    }

    pub fn is_deferred(&self, table: &Table, host: &dyn Host) -> bool {
        let trigger = &table.triggers[self.trigger];
        host.catalog_session().defers(trigger.id, trigger.deferrable)
    }

    pub fn rows(&self) -> Rows {
        [self.old.clone(), self.new.clone()]
    }

    /// Which of its table's triggers it calls, and for what.
    pub fn kind(&self) -> (usize, Event) {
        (self.trigger, self.event)
    }

    pub fn size_bytes(&self) -> usize {
        self.old.size_bytes() + self.new.size_bytes()
    }
}

impl TableLayout {
    /// Whether any trigger, of a row or of the statement, may fire for such a write.
    pub(crate) fn may_fire_for(&self, event: Event, assigned: &[u16]) -> bool {
        self.table.triggers.iter().any(|it| it.may_fire() && self.is_event_of(it, event, assigned))
    }

    pub(crate) fn is_event_of(&self, trigger: &Trigger, event: Event, assigned: &[u16]) -> bool {
        Occasion { event, old: None, new: None, assigned }.is_event_of(trigger, self)
    }

    /// Fires the BEFORE triggers, each of which may change `new`. Returns whether to go on.
    pub(super) async fn fire_before(
        &self,
        host: &mut dyn Host,
        occasion: Occasion<'_>,
        mut new: Option<&mut [Value]>,
    ) -> Result<bool> {
        if let Some(new) = new.as_deref() {
            // A trigger gets only valid values too, but the generated ones are still to come.
            let is_given = |at| {
                (occasion.old.is_none() || occasion.assigned.contains(&at))
                    && self.generated.iter().all(|it| it.0 != at)
            };
            self.check_domains(host, new, &is_given).await?;
        }
        for index in 0..self.table.triggers.len() {
            let so_far = Occasion { new: new.as_deref(), ..occasion };
            let Some(mut call) = self.prepare(host, index, true, so_far).await? else { continue };
            // An update's function sees no generated values, which are all computed later. Its WHEN has seen the old ones.
            if let (Some(new), Some(_), [_, ..]) = (&mut new, occasion.old, &self.generated[..]) {
                self.generated.iter().for_each(|it| new[usize::from(it.0)] = Value::Null);
                call.new = self.record(Some(new));
            }
            let is_for_row = self.table.triggers[index].for_each_row;
            match (self.fire(host, call).await?, &mut new) {
                (Value::Null, _) if is_for_row => return Ok(false),
                (Value::Record(record), Some(new))
                    if record.values.len() == self.row_type.fields.len() =>
                {
                    let fields = record.of.fields.iter().zip(&self.row_type.fields);
                    if !fields.into_iter().all(|(given, own)| given.1.same_as(&own.1)) {
                        return Err(wrong_structure());
                    }
                    for ((position, _), value) in self.table.live_columns().zip(&record.values) {
                        new[usize::from(position)] = value.clone();
                    }
                }
                (_, Some(_)) => return Err(wrong_structure()),
                (_, None) => {}
            }
        }
        Ok(true)
    }

    pub(super) fn has_before_update_trigger(&self) -> bool {
        self.table.triggers.iter().any(|it| it.before && it.for_each_row && it.on_update)
    }

    pub(super) async fn after_triggers(
        &self,
        host: &mut dyn Host,
        occasion: Occasion<'_>,
    ) -> Result<Vec<Queued>> {
        let mut calls = Vec::new();
        for index in 0..self.table.triggers.len() {
            calls.extend(self.prepare(host, index, false, occasion).await?);
        }
        Ok(calls)
    }

    pub(super) async fn fire(&self, host: &mut dyn Host, call: Queued) -> Result<Value> {
        let (table, Queued { trigger, event, old, new }) = (&self.table, call);
        let (trigger, session) = (&table.triggers[trigger], host.catalog_session());
        if !session.defers(trigger.id, trigger.deferrable) {
            return host.fire_trigger(TriggerCall { table, trigger, event, old, new }).await;
        }
        host.require_unrestricted("fire deferred trigger")?;
        let firing = Firing { table: table.id, trigger: trigger.id, event, old, new };
        if session.defer_firing(firing) > host.memory_limit_bytes() {
            return Err(out_of_memory(host.memory_limit_bytes()));
        }
        Ok(Value::Null)
    }

    pub(crate) fn record(&self, row: Option<&[Value]>) -> Value {
        row.map(|row| Value::record(self.row_type.clone(), self.live(row).cloned().collect()))
            .into()
    }

    async fn prepare(
        &self,
        host: &mut dyn Host,
        index: usize,
        before: bool,
        occasion: Occasion<'_>,
    ) -> Result<Option<Queued>> {
        let trigger = &self.table.triggers[index];
        if trigger.before != before
            || !occasion.concerns(trigger, self)
            || !trigger.fires(host.is_replica())
        {
            return Ok(None);
        }
        if trigger.condition.is_some() {
            let absent = vec![Value::Null; self.table.columns.len()];
            let both = [occasion.old.unwrap_or(&absent), occasion.new.unwrap_or(&absent)].concat();
            let condition = &self.trigger_conditions[index];
            let unnamed =
                if trigger.is_owners_condition { self.owner() } else { ObjectId::EVERYONE };
            let author = trigger.author.unwrap_or(unnamed);
            if !evaluate_for(author, condition, &both, host).await?.is_true() {
                return Ok(None);
            }
        }
        let (old, new) = (self.record(occasion.old), self.record(occasion.new));
        Ok(Some(Queued { trigger: index, event: occasion.event, old, new }))
    }
}

/// Fires the triggers and makes the checks that have been put off, and what those put off in turn.
/// Unless the transaction `is_ending`, it leaves those that are still deferred.
pub async fn work_off_deferred(host: &mut dyn Host, is_ending: bool) -> Result<()> {
    let session = host.catalog_session().clone();
    while let Some(mut claim) = session.claim_deferred(is_ending) {
        let is_many = session.has_firings() && claim.remaining() >= LEAST_CALLS;
        let mut foreseer = is_many.then(|| Foreseer::begin(host.transaction())).flatten();
        while let Some(work) = session.take_due(&mut claim) {
            host.transaction().breathe().await?;
            match work {
                DueWork::Checks(checks) => {
                    Box::pin(session.check_references(host.transaction(), &checks, host.context()))
                        .await?
                }
                DueWork::Firing(Firing { table, trigger, event, old, new }) => {
                    let catalog = session.last_seen();
                    let Some(table) = catalog.table(table) else { continue };
                    let Some(trigger) = table.triggers.iter().find(|it| it.id == trigger) else {
                        continue;
                    };
                    let rows = [old.clone(), new.clone()];
                    foreseer.iter_mut().for_each(Foreseer::start_call);
                    host.fire_trigger(TriggerCall { table, trigger, event, old, new }).await?;
                    if let Some(foreseer) = &mut foreseer {
                        let upcoming = |most| session.rows_due(&claim, (trigger.id, event), most);
                        Box::pin(foreseer.end_call(&rows, upcoming)).await?;
                    }
                }
            }
        }
    }
    Ok(())
}

fn wrong_structure() -> tidepool_types::SqlError {
    sql_error!(
        DATATYPE_MISMATCH,
        "returned row structure does not match the structure of the triggering table"
    )
}
