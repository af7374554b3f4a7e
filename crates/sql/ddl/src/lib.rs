//! Statements that change the schema, and COPY.
//!
//! DDL is transactional: it closes the table locks of what it changes, and leaves its changes with the
//! connection's [`tidepool_catalog::CatalogSession`] until the commit. README.md says how tables
//! of any size are loaded, indexed and rewritten.

mod aggregate;
mod analyze;
mod audit;
mod bulk;
mod check;
mod checksums;
mod collation;
mod comment;
mod context;
mod copy;
mod database;
mod defaults;
mod defined_type;
mod dependencies;
mod domain;
mod drop;
mod entries;
mod exact_names;
mod extension;
mod extension_names;
mod follow;
mod function;
mod grant;
mod locks;
mod materialized;
mod old_answers;
mod owned;
mod partition;
mod policy;
mod printing;
mod publication;
mod rename;
mod respell;
mod role;
mod schema;
mod sequence;
mod settle;
mod syntax;
mod table;
mod template;
mod temporary;
mod text;
mod tokens;
mod trigger;
mod upgrade;
mod view;

pub use bulk::Loaded;
use context::Ddl;
pub use copy::{CopyIn, CopyOut};
pub use entries::*;
use syntax::kind_name;
use tidepool_catalog::ObjectId;
use tidepool_catalog::system::{CatalogFunction, FUNCTIONS, UNKNOWN_TYPE};
use tidepool_query::{Host, HostFunction, NodeEnum, ast};
use tidepool_types::{Boxed, Result, SqlError, Value, Volatility, bail};
pub use upgrade::{UpgradeStep, upgrade_steps};

const CHECK_TABLE: HostFunction = HostFunction {
    name: "tidepool_check_table",
    signature: "regclass -> text",
    volatility: Volatility::Volatile,
    strict: true,
    author: None,
};

/// Each is given in its newer spelling, and in the older with `bigint`.
pub const ABOUT_TRANSACTIONS: [(&str, &str); 6] = [
    ("pg_current_xact_id", "-> xid8"),
    ("txid_current", "-> int8"),
    ("pg_current_xact_id_if_assigned", "-> xid8"),
    ("txid_current_if_assigned", "-> int8"),
    ("pg_current_snapshot", "-> pg_snapshot"),
    ("txid_current_snapshot", "-> txid_snapshot"),
];

/// The functions that read the catalog, for a connection to offer among its own.
pub fn catalog_functions() -> impl Iterator<Item = HostFunction> {
    let all = FUNCTIONS.iter().map(|it| (it.name, it.signature)).chain(ABOUT_TRANSACTIONS);
    let declare = |(name, signature)| HostFunction {
        name,
        signature,
        volatility: Volatility::Stable,
        strict: false,
        author: None,
    };
    all.map(declare).chain([CHECK_TABLE])
}

fn consult(ddl: Ddl<'_>, function: &CatalogFunction, arguments: &[Value]) -> Result<Value> {
    if function.name == "pg_get_viewdef" {
        return ddl.view_definition(&arguments[0]);
    }
    if !extension_names::PRINTERS.contains(&function.name) {
        return (function.call)(&ddl.environment().viewer, arguments);
    }
    let printed = match ddl.prepare_printing(function.name, arguments)? {
        (viewer, Some(first)) => (function.call)(&viewer, &[&[first], &arguments[1..]].concat()),
        (viewer, None) => (function.call)(&viewer, arguments),
    }?;
    // A function's body may be a string, which is the user's to spell.
    let text = printed.as_str().ok().filter(|_| function.name != "pg_get_functiondef");
    let local =
        text.and_then(|it| tidepool_query::with_local_moments(it, &ddl.host.context().time_zone));
    Ok(local.map_or(printed, Value::from))
}

async fn call_function(host: &mut dyn Host, name: &str, arguments: &[Value]) -> Result<Value> {
    match FUNCTIONS.iter().find(|function| function.name == name) {
        Some(_) if arguments.first().is_some_and(Value::is_null) => Ok(Value::Null),
        Some(function) => {
            // What the catalog's tables have shown is described as it was then, so that a dump is of one moment.
            if function.describes()
                && let shown @ Some(_) = host.catalog_session().shown_to(host.transaction())?
                && let Ok(value) = consult(Ddl { shown, ..Ddl::new(host) }, function, arguments)
                && !value.is_null()
                && value.as_str().ok() != Some(UNKNOWN_TYPE)
            {
                return Ok(value);
            }
            consult(Ddl::new(host), function, arguments)
        }
        None if ABOUT_TRANSACTIONS.iter().any(|it| it.0 == name) => {
            let (session, transaction) = (host.catalog_session(), host.transaction());
            let id = match name {
                _ if name.ends_with("snapshot") => {
                    return Ok(Boxed::Snapshot(session.current_snapshot(transaction).await?).into());
                }
                _ if name.ends_with("assigned") => {
                    session.assigned_transaction_id(transaction).await?
                }
                _ => Some(session.transaction_id(transaction).await?),
            };
            Ok(if name.starts_with("txid") {
                id.map(|id| id as i64).into()
            } else {
                id.map(Boxed::Xid8).into()
            })
        }
        None if name == CHECK_TABLE.name => {
            let table = ObjectId(arguments[0].as_int()? as u32);
            Ok(Box::pin(Ddl::new(host).check_table(table)).await?.into())
        }
        None => Err(SqlError::internal(format_args!("no one runs the function {name}"))),
    }
}

/// Whether a SELECT is really SELECT INTO, which makes a table.
pub fn handles(statement: &NodeEnum) -> bool {
    matches!(statement, NodeEnum::SelectStmt(select) if leftmost(select).into_clause.is_some())
}

/// The CREATE TABLE AS that a SELECT INTO means.
pub fn as_create_table(select: &ast::SelectStmt) -> ast::CreateTableAsStmt {
    let mut query = Box::new(tidepool_query::with_deep_stack(|| select.clone()));
    let mut first = &mut query;
    while let (None, true) = (&first.into_clause, first.larg.is_some()) {
        first = first.larg.get_or_insert_default();
    }
    ast::CreateTableAsStmt {
        into: first.into_clause.take(),
        query: Some(ast::Node { node: Some(NodeEnum::SelectStmt(query)) }.into()),
        objtype: ast::ObjectType::ObjectTable.into(),
        is_select_into: true,
        ..Default::default()
    }
}

fn leftmost(mut select: &ast::SelectStmt) -> &ast::SelectStmt {
    while let Some(left) = &select.larg {
        select = left;
    }
    select
}

async fn run_statement(
    host: &mut dyn Host,
    statement: &NodeEnum,
    text: &str,
    span: std::ops::Range<usize>,
    is_alone: bool,
    notices: &mut Vec<SqlError>,
) -> Result<String> {
    let mut ddl = Ddl { text, ..Ddl::begin(host).await? };
    let database = ddl.session.last_seen().own_database();
    ddl.transaction.enter(database.table_lock()).await?;
    ddl.session.current().await?;
    let mut outcome = Box::pin(dispatch(&mut ddl, statement, &text[span], is_alone)).await;
    if outcome.is_ok() {
        outcome = Box::pin(ddl.follow()).await.and(outcome);
    }
    let outcome =
        outcome.and_then(|tag| ddl.session.check_nothing_outlasts_temporary().map(|()| tag));
    notices.append(&mut ddl.notices);
    outcome
}

async fn store_query(
    host: &mut dyn Host,
    statement: &ast::CreateTableAsStmt,
    plan: std::sync::Arc<tidepool_query::Plan>,
    inputs: &[Value],
) -> Result<String> {
    let mut ddl = Ddl::begin(host).await?;
    let into = syntax::required(&statement.into)?;
    Box::pin(ddl.fill_new_table(into, Ok(plan), inputs, statement.if_not_exists)).await.map(stored)
}

/// Whether the statement has to be all of its transaction.
pub fn runs_alone(statement: &NodeEnum) -> bool {
    match statement {
        NodeEnum::CreatedbStmt(_) | NodeEnum::DropdbStmt(_) => true,
        NodeEnum::VacuumStmt(it) => it.is_vacuumcmd,
        NodeEnum::IndexStmt(it) => it.concurrent,
        NodeEnum::DropStmt(it) => it.concurrent,
        NodeEnum::ReindexStmt(it) => table::is_concurrent_reindex(it),
        NodeEnum::AlterTableStmt(it) => table::is_concurrent_detach(it),
        _ => false,
    }
}

fn stored(rows: Option<u64>) -> String {
    rows.map_or("CREATE TABLE AS".to_owned(), |rows| format!("SELECT {rows}"))
}

async fn dispatch(
    ddl: &mut Ddl<'_>,
    statement: &NodeEnum,
    text: &str,
    is_alone: bool,
) -> Result<String> {
    use NodeEnum::*;
    let alter = |kind| format!("ALTER {}", kind_name(kind));
    ddl.excluded = locks::excluded_by(statement);

    let (outcome, tag) = match statement {
        CreateStmt(it) => (ddl.create_table(it).await, "CREATE TABLE"),
        CreateTableAsStmt(it) if it.objtype() == ast::ObjectType::ObjectMatview => {
            match ddl.create_materialized(it).await? {
                None => (Ok(()), "CREATE MATERIALIZED VIEW"),
                rows => return Ok(stored(rows)),
            }
        }
        CreateTableAsStmt(it) => return ddl.create_table_from(it).await.map(stored),
        SelectStmt(select) => {
            return ddl.create_table_from(&as_create_table(select)).await.map(stored);
        }
        AlterTableStmt(it) => {
            return ddl.alter_table(it, is_alone).await.map(|()| alter(it.objtype()));
        }
        TruncateStmt(it) => (ddl.truncate(it).await, "TRUNCATE TABLE"),
        IndexStmt(it) => (ddl.create_index(it, is_alone).await, "CREATE INDEX"),
        ReindexStmt(it) => (ddl.reindex(it, is_alone).await, "REINDEX"),
        CreateSeqStmt(it) => (ddl.create_sequence(it).await, "CREATE SEQUENCE"),
        AlterSeqStmt(it) => (ddl.alter_sequence(it).await, "ALTER SEQUENCE"),
        ViewStmt(it) => (ddl.create_view(it).await, "CREATE VIEW"),
        CreateFunctionStmt(it) if it.is_procedure => {
            (ddl.create_function(it).await, "CREATE PROCEDURE")
        }
        CreateFunctionStmt(it) => (ddl.create_function(it).await, "CREATE FUNCTION"),
        AlterFunctionStmt(it) => return ddl.alter_function(it).await.map(|()| alter(it.objtype())),
        DefineStmt(it) if it.kind() == ast::ObjectType::ObjectAggregate => {
            (ddl.create_aggregate(it).await, "CREATE AGGREGATE")
        }
        DefineStmt(it) if it.kind() == ast::ObjectType::ObjectCollation => {
            (ddl.create_collation(it).await, "CREATE COLLATION")
        }
        CreateRangeStmt(it) => (ddl.create_range(it).await, "CREATE TYPE"),
        CreateTrigStmt(it) => (ddl.create_trigger(it, text).await, "CREATE TRIGGER"),
        CreatePolicyStmt(it) => (ddl.create_policy(it).await, "CREATE POLICY"),
        AlterPolicyStmt(it) => (ddl.alter_policy(it).await, "ALTER POLICY"),
        CreatePublicationStmt(it) => (ddl.create_publication(it).await, "CREATE PUBLICATION"),
        AlterPublicationStmt(it) => (ddl.alter_publication(it).await, "ALTER PUBLICATION"),
        DropStmt(it) if it.remove_type() == ast::ObjectType::ObjectPublication => {
            (ddl.drop_publications(it).await, "DROP PUBLICATION")
        }
        CreateEnumStmt(it) => (ddl.create_enum(it).await, "CREATE TYPE"),
        AlterEnumStmt(it) => (ddl.alter_enum(it).await, "ALTER TYPE"),
        CreateSchemaStmt(it) => (ddl.create_schema(it).await, "CREATE SCHEMA"),
        CreateExtensionStmt(it) => (ddl.create_extension(it).await, "CREATE EXTENSION"),
        CreateDomainStmt(it) => (ddl.create_domain(it).await, "CREATE DOMAIN"),
        AlterDomainStmt(it) => (ddl.alter_domain(it).await, "ALTER DOMAIN"),
        CompositeTypeStmt(it) => (ddl.create_composite(it).await, "CREATE TYPE"),
        RefreshMatViewStmt(it) => (ddl.refresh(it).await, "REFRESH MATERIALIZED VIEW"),
        DropStmt(it) if it.concurrent && !is_alone => {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "DROP INDEX CONCURRENTLY cannot run inside a transaction block"
            )
        }
        DropStmt(it) if it.concurrent => (ddl.drop_index_online(it).await, "DROP INDEX"),
        DropStmt(it) => {
            return ddl
                .drop_objects(it)
                .await
                .map(|()| format!("DROP {}", kind_name(it.remove_type())));
        }
        RenameStmt(it) => {
            let kind = match it.rename_type() {
                ast::ObjectType::ObjectColumn => it.relation_type(),
                ast::ObjectType::ObjectTabconstraint => ast::ObjectType::ObjectTable,
                kind => kind,
            };
            return ddl.rename(it).await.map(|()| alter(kind));
        }
        AlterObjectSchemaStmt(it) => {
            return ddl.set_schema(it).await.map(|()| alter(it.object_type()));
        }
        AlterOwnerStmt(it) => return ddl.alter_owner(it).await.map(|()| alter(it.object_type())),
        CommentStmt(it) => (ddl.comment(it).await, "COMMENT"),
        CreatedbStmt(_) | DropdbStmt(_) if !is_alone => {
            let verb = if matches!(statement, CreatedbStmt(_)) { "CREATE" } else { "DROP" };
            bail!(ACTIVE_SQL_TRANSACTION, "{verb} DATABASE cannot run inside a transaction block")
        }
        CreatedbStmt(it) => (ddl.create_database(it).await, "CREATE DATABASE"),
        DropdbStmt(it) => (ddl.drop_database(it).await, "DROP DATABASE"),
        AlterDatabaseStmt(it) => (ddl.alter_database(it).await, "ALTER DATABASE"),
        CreateRoleStmt(it) => (ddl.create_role(it).await, "CREATE ROLE"),
        AlterRoleStmt(it) => (ddl.alter_role(it).await, "ALTER ROLE"),
        DropRoleStmt(it) => (ddl.drop_roles(it).await, "DROP ROLE"),
        DropOwnedStmt(it) => (ddl.drop_owned(it).await, "DROP OWNED"),
        ReassignOwnedStmt(it) => (ddl.reassign_owned(it).await, "REASSIGN OWNED"),
        GrantStmt(it) => (ddl.grant(it).await, if it.is_grant { "GRANT" } else { "REVOKE" }),
        GrantRoleStmt(it) => {
            (ddl.grant_role(it).await, if it.is_grant { "GRANT ROLE" } else { "REVOKE ROLE" })
        }
        AlterDefaultPrivilegesStmt(it) => {
            (ddl.alter_default_privileges(it).await, "ALTER DEFAULT PRIVILEGES")
        }
        VacuumStmt(it) => {
            (ddl.vacuum(it, is_alone).await, if it.is_vacuumcmd { "VACUUM" } else { "ANALYZE" })
        }
        // Every commit is durable by itself.
        CheckPointStmt(_) if ddl.catalog().is_superuser(ddl.role) => (Ok(()), "CHECKPOINT"),
        ConstraintsSetStmt(it) => (ddl.set_constraints(it).await, "SET CONSTRAINTS"),
        LockStmt(it) => (ddl.lock_tables(it, is_alone).await, "LOCK TABLE"),
        _ => return Err(SqlError::unsupported(command_name(statement, text))),
    };
    outcome.map(|()| tag.to_owned())
}

/// What to call a statement that is not supported: its first keywords.
fn command_name(statement: &NodeEnum, text: &str) -> String {
    let name = match statement {
        NodeEnum::AlterRoleSetStmt(_) => "ALTER ROLE ... SET",
        _ => "",
    };
    if !name.is_empty() {
        return name.to_owned();
    }
    let tokens = pg_query::scan_tokens(text).unwrap_or_default();
    let tokens = tokens
        .iter()
        .filter(|token| !matches!(token.token(), ast::Token::SqlComment | ast::Token::CComment));
    let keywords =
        tokens.take_while(|token| token.keyword_kind() != ast::KeywordKind::NoKeyword).take(4);
    keywords
        .filter_map(|token| text.get(token.start as usize..token.end as usize))
        .collect::<Vec<_>>()
        .join(" ")
        .to_uppercase()
}
