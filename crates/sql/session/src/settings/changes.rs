//! Changing a setting, and passing its effect on to the rest of the session.

use std::rc::Rc;

use tidepool_catalog::SearchPath;
use tidepool_query::Confinement;
use tidepool_types::{Encoding, Result, SqlState, TimeZone, bail};

use super::definitions::{self, CONFINE_CODE, Definition};
use super::{Layers, Settings, Values, isolation_named};
use crate::Session;
use crate::block::Modes;

/// What must be worked out again after a change. Applications set names of their own in every transaction, and
/// functions their search path in every call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Nothing,
    Names,
    Anything,
}

impl Reach {
    fn of(key: &str) -> Reach {
        match definitions::find(key) {
            Ok(None) => Reach::Nothing,
            _ if key == "search_path" => Reach::Names,
            _ => Reach::Anything,
        }
    }

    fn between(old: &Rc<Values>, new: &Rc<Values>) -> Reach {
        if Rc::ptr_eq(old, new) {
            return Reach::Nothing;
        }
        let changed = old.keys().chain(new.keys()).filter(|&key| old.get(key) != new.get(key));
        changed.map(|key| Reach::of(key)).max().unwrap_or(Reach::Nothing)
    }
}

impl Session {
    /// Whether the attempt may go on past a change of this setting. A second run gets back the value of any. But some say how
    /// locks are taken or for how long, and a lock that was put off must be taken on the terms of its own statement.
    pub(crate) fn may_set_within_attempt(&self, name: &str) -> bool {
        let is = |other: &str| name.eq_ignore_ascii_case(other);
        if is("lock_timeout") {
            // No lock has been put off, and nothing will bring back the old limit before the transaction ends.
            return self.transaction.as_ref().is_none_or(|it| !it.is_unverified())
                && self.subtransactions.is_empty()
                && !self.calls.is_restricted();
        }
        // The connection has decoded input that a second run would not decode again.
        !["statement_timeout", "transaction_timeout", "client_encoding"].into_iter().any(is)
            && !name.split_once('.').is_some_and(|(prefix, _)| definitions::is_ours(prefix))
    }

    /// Changes a setting, or with no value resets it.
    pub(crate) fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        let (key, definition) = (name.to_ascii_lowercase(), definitions::find(name)?);
        self.settings.check_privilege(&key, self.binder.role())?;
        // Resetting the session's user also brings back the role that it logged in with.
        let next_role = value.and(Some("none"));
        let value = match (value, definition) {
            (Some(value), _) => self.settings.normalize(self.context.styles, definition, value)?,
            (None, Some(definition))
                if key.starts_with("transaction_") && key != "transaction_timeout" =>
            {
                self.settings.get(&format!("default_{}", definition.name)).to_owned()
            }
            (None, _) => {
                definition.map_or(Ok(()), Definition::check_changeable)?;
                let default = definition.map_or("", |definition| definition.default);
                self.settings.initial.get(&*key).map_or(default, |value| value).to_owned()
            }
        };
        let modes = self.block.modes;
        match key.as_str() {
            "transaction_isolation" => {
                let (isolation, is_uncommitted) =
                    (isolation_named(&value), value == "read uncommitted");
                return self.change_modes(Modes { isolation, is_uncommitted, ..modes });
            }
            "transaction_read_only" => {
                return self.change_modes(Modes { read_only: value == "on", ..modes });
            }
            "transaction_deferrable" => {
                return self.change_modes(Modes { deferrable: value == "on", ..modes });
            }
            "role" | "session_authorization" | CONFINE_CODE if self.calls.definer.is_some() => {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "cannot set parameter \"{key}\" within security-definer function"
                )
            }
            "session_authorization" => self.set("role", next_role, is_local)?,
            _ => {}
        }
        if definition.is_none() && !self.settings.initial.contains_key(&*key) {
            if self.settings.initial.len() > Settings::MAX_CUSTOM {
                bail!(PROGRAM_LIMIT_EXCEEDED, "too many configuration parameters");
            }
            self.check_room_for(|| key.len())?;
            // As in PostgreSQL, a name that was once set stays known, and empty.
            let name = Rc::<str>::from(key.as_str());
            self.settings.initial.insert(name.clone(), "".into());
            self.settings.recent_names.push(name);
        }
        let (reach, Layers { session, local }) = (Reach::of(&key), self.settings.edit());
        if is_local {
            Rc::make_mut(local).insert(key.into(), value.into());
        } else {
            Rc::make_mut(local).remove(&*key);
            Rc::make_mut(session).insert(key.into(), value.into());
        }
        self.apply(reach);
        Ok(())
    }

    /// What tidepool merely lacks, and a role that is yet to come, are left for the function's calls.
    pub(crate) fn check_clause(&self, name: &str, value: &str) -> Result<()> {
        let key = name.to_ascii_lowercase();
        self.settings.check_privilege_to_store(&key, self.binder.role())?;
        let Ok(definition) = definitions::find(name) else { return Ok(()) };
        match self.settings.normalize(self.context.styles, definition, value) {
            Err(_) if matches!(&*key, "role" | "session_authorization") => Ok(()),
            Err(error) if error.state == SqlState::INVALID_PARAMETER_VALUE => Err(error),
            _ => Ok(()),
        }
    }

    /// RESET ALL, which leaves the role alone, and does not let confined code out.
    pub(crate) fn reset_settings(&mut self) {
        let is_confined = self.calls.definer.is_some();
        let Layers { session, local } = self.settings.edit();
        for values in [session, local] {
            Rc::make_mut(values).retain(|key, _| match &**key {
                "role" | "session_authorization" => true,
                key => key == CONFINE_CODE && is_confined,
            });
        }
        self.apply_settings();
    }

    pub(crate) fn end_settings(&mut self, is_committed: bool) {
        if let Some(before) = self.settings.before.take() {
            let session =
                if is_committed { self.settings.layers.session.clone() } else { before.session };
            self.restore_settings(Layers { session, local: before.local });
        }
    }

    pub(crate) fn restore_settings(&mut self, layers: Layers) {
        let old = std::mem::replace(&mut self.settings.layers, layers);
        let new = &self.settings.layers;
        let reach = Reach::between(&old.session, &new.session);
        self.apply(reach.max(Reach::between(&old.local, &new.local)));
    }

    fn apply(&mut self, reach: Reach) {
        match reach {
            Reach::Nothing => {}
            Reach::Names => self.apply_role(),
            Reach::Anything => self.apply_settings(),
        }
    }

    /// Undoes a function's SET clauses, and any SET LOCAL of the same settings within it. What
    /// it has set for the session stays, and so do its other SET LOCALs.
    pub(crate) fn undo_set_clauses(&mut self, clauses: &[(String, String)], before: Layers) {
        let mut layers = self.settings.layers.clone();
        let mut keys: Vec<_> = clauses.iter().map(|(name, _)| name.to_ascii_lowercase()).collect();
        if keys.iter().any(|key| key == "session_authorization") {
            keys.push("role".to_owned());
        }
        keys.sort_unstable();
        keys.dedup();
        let local = Rc::make_mut(&mut layers.local);
        for key in keys {
            if let (Some(_), Some(old)) = (local.remove(&*key), before.local.get(&*key)) {
                local.insert(key.into(), old.clone());
            }
        }
        self.restore_settings(layers);
    }

    pub(crate) fn apply_role(&mut self) {
        let role = self.calls.definer.unwrap_or(self.settings.outer_role());
        let settings = &self.settings;
        let path = SearchPath::parse(settings.get("search_path")).for_role(role);
        let (accepts_policies, has_standard_intervals) =
            (settings.is_on("row_security"), settings.get("intervalstyle") == "sql_standard");
        let confinement = match settings.confines_code {
            false => Confinement::Off,
            true if self.calls.is_restricted() => Confinement::Everything,
            true => Confinement::StoredCode,
        };
        if let Some(names) =
            self.binder.set_scope(role, path, accepts_policies, has_standard_intervals, confinement)
            && !self.calls.knows_no_names
        {
            self.context.names = Some(names);
        }
    }

    pub(crate) fn apply_settings(&mut self) {
        self.settings.derive();
        let settings = &self.settings;
        let limit = definitions::kilobytes(settings.get("tidepool.temporary_table_limit"));
        self.catalog.set_temporary_limit(limit.filter(|&it| it > 0).map(|it| it << 10));
        self.alarm.lock_timeout.set(settings.timeout("lock_timeout"));
        if self.block.phase != crate::block::Phase::Idle {
            self.alarm.time_transaction(settings.transaction_timeout);
        }
        let interval = tidepool_types::IntervalStyle::named(settings.get("intervalstyle"));
        let styles = tidepool_types::Styles { interval, ..Default::default() };
        self.context.styles = styles.with_date_style(settings.get("datestyle")).unwrap_or(styles);
        if self.context.time_zone.name() != settings.get("timezone") {
            self.context.time_zone = TimeZone::parse(settings.get("timezone")).unwrap_or_default();
        }
        let encoding = settings.chosen("client_encoding").unwrap_or(Encoding::UTF8.name());
        if self.context.client_encoding.name() != encoding {
            self.context.client_encoding =
                Encoding::named(encoding).ok().flatten().unwrap_or_default();
        }
        self.client.configure(self.context.client_encoding, settings.keepalive());
        if let Some(transaction) = &self.transaction {
            transaction.set_memory(settings.transaction_memory_bytes);
            transaction.set_increments(settings.increments);
        }
        self.apply_role();
    }

    /// The setting's proper name and its value, as SHOW gives them.
    pub(crate) fn setting(&self, name: &str) -> Result<(String, String)> {
        self.settings.show(self.shown_modes(), name)
    }

    /// Gives `report` each setting that clients follow, if it has changed since the last call.
    pub fn report_settings(&mut self, report: impl FnMut(&str, &str)) {
        if self.settings.may_have_changed {
            self.activity.lock().application = self.settings.get("application_name").to_owned();
            self.settings.report(self.block.modes, self.can_rerun(), report);
        }
    }
}
