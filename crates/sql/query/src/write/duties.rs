//! [`Duty`]: what a table asks of whoever writes its rows.
//!
//! [`super::TableWriter`] does it all. Each shorter path names the duties that it does, and is taken only if the table has no
//! other. So a new duty turns all of them off, and a new field does not compile until it is given its duty here, or none.

use tidepool_catalog::{Event, Table};

use super::TableLayout;

/// `changes` says that the write may change the columns concerned, as every INSERT and DELETE does.
#[derive(Clone, Copy, Debug)]
pub enum Duty {
    /// Finding the partition that a row belongs in.
    Routing {
        changes: bool,
    },
    /// Keeping a row within its partition's bounds.
    Bounds {
        changes: bool,
    },
    /// NOT NULL, CHECK and domains.
    Checks,
    GeneratedColumns {
        changes: bool,
    },
    /// The primary key, or an index's entries.
    Key {
        changes: bool,
    },
    /// The same, where a collision may be put off.
    DeferrableKey {
        changes: bool,
    },
    Exclusion {
        changes: bool,
    },
    /// A foreign key of its own. It is plain if it is validated, can't be deferred and has not been disabled.
    Parents {
        changes: bool,
        is_plain: bool,
    },
    /// A foreign key that refers to it.
    Children {
        changes: bool,
    },
    /// A trigger on the event. It `fires` unless it is only for columns that are not set.
    Trigger {
        is_before: bool,
        fires: bool,
    },
    /// Refusing a write that a subscriber could not follow.
    ReplicaIdentity,
    /// Recording the write for the change feed, if that follows the table then.
    FeedEvents,
    /// Staying in the session, which alone has the table or can compute its expressions.
    OwnSession,
}

impl TableLayout {
    /// Whether a path that `does` some duties may make writes of these kinds. An UPDATE names the columns `assigned`.
    /// Its partitions must each be asked too.
    pub fn is_served_by(
        &self,
        events: &[Event],
        assigned: &[u16],
        does: impl Fn(Duty) -> bool,
    ) -> bool {
        let mut is_served = true;
        self.each_duty(events, assigned, &mut |duty| is_served &= does(duty));
        is_served
    }

    fn each_duty(&self, events: &[Event], assigned: &[u16], ask: &mut dyn FnMut(Duty)) {
        let TableLayout {
            table,
            generated,
            indexes: shapes,
            referenced_by,
            partitions,
            // Asked below, always or by a method.
            checks: _,
            proven_checks: _,
            domain_checks: _,
            trigger_conditions: _,
            outlines: _,
            has_stable_trigger: _,
            published: _,
            // These ask nothing of a write.
            stamp: _,
            schema: _,
            row_type: _,
            defaults: _,
            leaves: _,
        } = self;
        let Table {
            primary_key,
            indexes,
            exclusions,
            foreign_keys,
            ignores_foreign_keys,
            triggers,
            partitioning,
            partition,
            // Asked below, as the layout has them.
            columns: _,
            checks: _,
            transitions: _,
            listings: _,
            schema: _,
            annotations: _,
            unlogged: _,
            old_indexes: _,
            answers: _,
            old_calls: _,
            // These depend on the role, so each statement has them in its plan, or refuses them.
            access: _,
            policies: _,
            has_row_security: _,
            forces_row_security: _,
            // These ask nothing of a write.
            id: _,
            name: _,
            tree: _,
            rebuilds: _,
            materialized: _,
            inherits: _,
            children: _,
            on_commit: _,
            options: _,
            comment: _,
            copied_members: _,
            attachments: _,
        } = &**table;

        let is_whole = events.iter().any(|&event| event != Event::Update);
        let changes =
            |columns: &[u16]| is_whole || columns.iter().any(|&it| self.is_set(it, assigned));
        let may_move =
            is_whole || partitions.iter().any(|all| assigned.iter().any(|&it| all.depend_on(it)));
        // A BEFORE trigger has all computed again, but only a user's function could then give another value.
        let regenerates = |(column, expr): &(u16, crate::expr::Expr)| {
            is_whole
                || assigned.contains(column)
                || expr.reads(|slot| assigned.contains(&(slot.0 as u16)))
                || !expr.is_plain() && self.is_set(*column, assigned)
        };
        let lacks_identity = events.iter().any(|&it| self.check_replica_identity(it).is_err());
        for (is_asked, duty) in [
            (true, Duty::Checks),
            (true, Duty::FeedEvents),
            (partitioning.is_some(), Duty::Routing { changes: may_move }),
            (partition.is_some(), Duty::Bounds { changes: may_move }),
            (primary_key.is_some(), Duty::Key { changes: changes(table.key_columns()) }),
            (
                !generated.is_empty(),
                Duty::GeneratedColumns { changes: generated.iter().any(regenerates) },
            ),
            (lacks_identity, Duty::ReplicaIdentity),
            (table.is_temporary() || !self.stores_rows_by_itself(), Duty::OwnSession),
        ] {
            if is_asked {
                ask(duty);
            }
        }
        for (index, shape) in indexes.iter().zip(shapes) {
            // The catalog's list of an index's columns lacks those that it reads as a whole row.
            let mut read = shape.parts.iter().chain(&shape.predicate);
            let changes = is_whole || read.any(|it| it.reads(|slot| changes(&[slot.0 as u16])));
            ask(match index.deferrable {
                _ if exclusions.iter().any(|it| it.index == index.id) => {
                    Duty::Exclusion { changes }
                }
                Some(_) => Duty::DeferrableKey { changes },
                None => Duty::Key { changes },
            });
        }
        for key in foreign_keys {
            let is_plain = key.validated && !key.deferrable && !ignores_foreign_keys;
            ask(Duty::Parents { changes: changes(&key.columns), is_plain });
        }
        // A new row has no children yet.
        if events.iter().any(|&event| event != Event::Insert) {
            for (_, key) in referenced_by {
                ask(Duty::Children { changes: changes(&key.parent_columns) });
            }
        }
        for trigger in triggers.iter().filter(|it| it.may_fire()) {
            for &event in events {
                let fires = self.is_event_of(trigger, event, assigned);
                if fires || event == Event::Update && trigger.on_update {
                    ask(Duty::Trigger { is_before: trigger.before, fires });
                }
            }
        }
    }
}
