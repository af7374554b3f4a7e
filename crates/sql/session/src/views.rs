//! Views of `pg_catalog` that describe the session which reads them.

use tidepool_catalog::{Column, ObjectId, VirtualSource, VirtualTable};
use tidepool_types::{Type, Value};

use crate::Session;
use crate::prepared::Named;

const SETTINGS: ObjectId = ObjectId(15900);
const PREPARED_STATEMENTS: ObjectId = ObjectId(15901);
const CURSORS: ObjectId = ObjectId(15902);

/// Their rows come from [`Session::view_rows`].
pub(crate) fn declare() -> [VirtualSource; 3] {
    let view = |id, name: &str, columns: &[(&str, Type)]| {
        VirtualTable {
            id,
            schema: ObjectId::SYSTEM_SCHEMA,
            shows_catalog: false,
            name: name.to_owned(),
            columns: columns
                .iter()
                .map(|(name, of)| Column::new((*name).to_owned(), of.clone()))
                .collect(),
        }
        .with_rows(|_| Box::pin(async { Ok(Vec::new()) }))
    };
    let settings = [
        ("name", Type::Text),
        ("setting", Type::Text),
        ("unit", Type::Text),
        ("category", Type::Text),
        ("short_desc", Type::Text),
        ("extra_desc", Type::Text),
        ("context", Type::Text),
        ("vartype", Type::Text),
        ("source", Type::Text),
        ("min_val", Type::Text),
        ("max_val", Type::Text),
        ("enumvals", Type::Text.array()),
        ("boot_val", Type::Text),
        ("reset_val", Type::Text),
        ("sourcefile", Type::Text),
        ("sourceline", Type::Int4),
        ("pending_restart", Type::Bool),
    ];
    let cursors = [
        ("name", Type::Text),
        ("statement", Type::Text),
        ("is_holdable", Type::Bool),
        ("is_binary", Type::Bool),
        ("is_scrollable", Type::Bool),
        ("creation_time", Type::TIMESTAMPTZ),
    ];
    let statements = [
        ("name", Type::Text),
        ("statement", Type::Text),
        ("prepare_time", Type::TIMESTAMPTZ),
        ("parameter_types", Type::RegType.array()),
        ("from_sql", Type::Bool),
        ("generic_plans", Type::Int8),
        ("custom_plans", Type::Int8),
    ];
    [
        view(SETTINGS, "pg_settings", &settings),
        view(PREPARED_STATEMENTS, "pg_prepared_statements", &statements),
        view(CURSORS, "pg_cursors", &cursors),
    ]
}

impl Session {
    pub(crate) fn view_rows(&self, view: ObjectId) -> Option<Vec<Vec<Value>>> {
        Some(match view {
            SETTINGS => self.settings.rows(self.shown_modes()),
            PREPARED_STATEMENTS => {
                let name_of = |of: &Type| Value::object(of.oid(), of.to_string());
                let all = std::collections::BTreeMap::from_iter(self.statements.named());
                let rows =
                    all.into_iter().map(|(name, Named { prepared, prepared_at, is_from_sql })| {
                        let types = prepared.parameters().iter().map(name_of).collect();
                        let name = &**name;
                        vec![
                            name.into(),
                            prepared.text().into(),
                            Value::TimestampTz(*prepared_at),
                            Value::array(types),
                            (*is_from_sql).into(),
                            Value::Null,
                            Value::Null,
                        ]
                    });
                rows.collect()
            }
            CURSORS => self.portals.named().iter().map(|(name, it)| it.row_of_view(name)).collect(),
            _ => return None,
        })
    }
}
