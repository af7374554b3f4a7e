//! Which statements go into the audit trail: pgaudit's settings, and `log_statement`.

use tidepool_catalog::{Catalog, ObjectId};
use tidepool_query::NodeEnum;
use tidepool_query::ast::ObjectType;

use crate::Severity;
use crate::settings::Settings;
use crate::settings::definitions::AUDIT_CONSTANTS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Read,
    Write,
    Function,
    Role,
    Ddl,
    Misc,
    MiscSet,
}

impl Class {
    /// Of a statement that has no plan.
    pub fn of(statement: &NodeEnum) -> Class {
        use NodeEnum::*;
        match statement {
            CopyStmt(copy) if !copy.is_from => Class::Read,
            DeclareCursorStmt(_) => Class::Read,
            CopyStmt(_) | TruncateStmt(_) => Class::Write,
            CallStmt(_) | DoStmt(_) => Class::Function,
            CreateRoleStmt(_) | AlterRoleStmt(_) | AlterRoleSetStmt(_) | DropRoleStmt(_) => {
                Class::Role
            }
            GrantStmt(_) | GrantRoleStmt(_) | AlterDefaultPrivilegesStmt(_) => Class::Role,
            RenameStmt(rename) if rename.rename_type() == ObjectType::ObjectRole => Class::Role,
            VariableSetStmt(_) => Class::MiscSet,
            TransactionStmt(_) | VariableShowStmt(_) | DiscardStmt(_) | LockStmt(_) => Class::Misc,
            PrepareStmt(_) | ExecuteStmt(_) | ExplainStmt(_) | DeallocateStmt(_) => Class::Misc,
            FetchStmt(_) | ClosePortalStmt(_) | VacuumStmt(_) | CheckPointStmt(_) => Class::Misc,
            ListenStmt(_) | UnlistenStmt(_) | NotifyStmt(_) | ConstraintsSetStmt(_) => Class::Misc,
            _ => Class::Ddl,
        }
    }

    pub fn label(self) -> &'static str {
        ["READ", "WRITE", "FUNCTION", "ROLE", "DDL", "MISC", "MISC"][self as usize]
    }

    fn bit(self) -> u8 {
        1 << self as u8
    }
}

/// The value of `pgaudit.log`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Classes(u8);

impl Classes {
    /// Reads a list such as `all, -misc`.
    pub fn parse(list: &str) -> Option<Classes> {
        let apply = |chosen: u8, word: &String| {
            let word = word.to_ascii_lowercase();
            let named = match word.strip_prefix('-').unwrap_or(&word) {
                "none" => 0,
                "all" => u8::MAX,
                "read" => Class::Read.bit(),
                "write" => Class::Write.bit(),
                "function" => Class::Function.bit(),
                "role" => Class::Role.bit(),
                "ddl" => Class::Ddl.bit(),
                "misc" => Class::Misc.bit() | Class::MiscSet.bit(),
                "misc_set" => Class::MiscSet.bit(),
                _ => return None,
            };
            Some(if word.starts_with('-') { chosen & !named } else { chosen | named })
        };
        tidepool_catalog::split_identifiers(list, ',')?.iter().try_fold(0, apply).map(Classes)
    }

    /// A list of all that either list has.
    pub fn union(lists: [&str; 2]) -> String {
        let bits = |list| Classes::parse(list).unwrap_or_default().0;
        let wanted = bits(lists[0]) | bits(lists[1]);
        // In the order of the classes.
        let names = ["read", "write", "function", "role", "ddl", "misc", "misc_set"];
        let chosen = names.into_iter().zip(0..).filter(|(_, bit)| wanted >> bit & 1 == 1);
        // `misc` brings `misc_set` with it.
        let misc = wanted & (Class::Misc.bit() | Class::MiscSet.bit());
        let exception = (misc == Class::Misc.bit()).then_some("-misc_set");
        Vec::from_iter(chosen.map(|it| it.0).chain(exception)).join(", ")
    }

    pub fn covers(list: &str, other: &str) -> bool {
        let bits = |list| Classes::parse(list).unwrap_or_default().0;
        bits(other) & !bits(list) == 0
    }

    pub fn include(self, class: Class) -> bool {
        self.0 & class.bit() != 0
    }

    /// For the value of `log_statement`.
    fn of_level(level: &str) -> Classes {
        let definitions = Class::Ddl.bit() | Class::Role.bit();
        Classes(match level {
            "ddl" => definitions,
            "mod" => definitions | Class::Write.bit(),
            "all" => u8::MAX,
            _ => 0,
        })
    }
}

pub(crate) struct Policy {
    /// Of the client's own statements, for `log_statement`.
    pub statements: Classes,
    pub classes: Classes,
    /// Whatever this role has been granted is audited, whoever does it.
    role: String,
    /// What that name meant when the session took it, since the role may be renamed, and any further auditors.
    known_roles: Vec<ObjectId>,
    pub logs_catalog: bool,
    pub logs_each_relation: bool,
    pub logs_text: bool,
    pub logs_text_once: bool,
    /// Strings are shown, in texts and as parameters, unless they seem to be passwords.
    pub logs_constants: bool,
    /// Of a parameter, if parameters are logged.
    pub parameter_bytes: Option<usize>,
    /// If the client is told too.
    pub notice: Option<Severity>,
}

impl Policy {
    pub fn logs_functions(&self) -> bool {
        self.classes.include(Class::Function)
    }

    pub fn auditors(&self, catalog: &Catalog) -> Vec<ObjectId> {
        let named = catalog.role_named(&self.role).map(|role| role.id);
        let others = self.known_roles.iter().copied().filter(|&known| Some(known) != named);
        named.into_iter().chain(others).collect()
    }

    /// `None` if nothing is audited.
    pub fn of(settings: &Settings) -> Option<Policy> {
        let statements = Classes::of_level(settings.get("log_statement"));
        let classes = match settings.get("pgaudit.log") {
            "none" => Classes(0),
            list => Classes::parse(list).expect("it was checked when it was set"),
        };
        let role = settings.get("pgaudit.role");
        let most_bytes = || settings.get("pgaudit.log_parameter_max_size").parse().ok();
        (statements.0 | classes.0 != 0 || !role.is_empty()).then(|| Policy {
            statements,
            classes,
            role: role.to_owned(),
            known_roles: settings
                .auditors
                .get(role)
                .into_iter()
                .chain(&settings.further_auditors)
                .copied()
                .collect(),
            logs_catalog: settings.is_on("pgaudit.log_catalog"),
            logs_each_relation: settings.is_on("pgaudit.log_relation"),
            logs_text: settings.is_on("pgaudit.log_statement"),
            logs_text_once: settings.is_on("pgaudit.log_statement_once"),
            logs_constants: settings.is_on(AUDIT_CONSTANTS),
            parameter_bytes: (settings.is_on("pgaudit.log_parameter"))
                .then(|| most_bytes().filter(|&it| it > 0).unwrap_or(usize::MAX)),
            notice: Severity::named(settings.get("pgaudit.log_level"))
                .filter(|_| settings.is_on("pgaudit.log_client")),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_union_has_no_class_that_both_lists_lack() {
        let union = Classes::union(["misc, -misc_set", "read"]);
        assert!(Classes::parse(&union) == Classes::parse("read, misc, -misc_set"));
    }
}
