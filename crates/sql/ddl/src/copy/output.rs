//! COPY TO: the rows of a table or query, as bytes.

use tidepool_catalog::Relation;
use tidepool_query::{Execution, Host, NodeEnum, ast};
use tidepool_types::{Context, Result, Type, Value, bail, quote_identifier, sql_error};

use super::copied_columns;
use super::format::{BINARY_SIGNATURE, Format, Header, Syntax};
use crate::context::Ddl;
use crate::syntax::{inner, refuse, required};

pub struct CopyOut {
    execution: Option<Execution>,
    types: Vec<Type>,
    format: Format,
    rows: u64,
    /// The next message, which starts out as the header.
    message: Vec<u8>,
    has_sent: bool,
    scratch: Vec<u8>,
}

impl CopyOut {
    pub async fn start(host: &mut dyn Host, statement: &ast::CopyStmt) -> Result<CopyOut> {
        let ddl = Ddl::begin(host).await?;
        ddl.session.current().await?;
        let plan = match inner(&statement.query) {
            Some(query) => {
                refuse(crate::handles(query), "COPY (SELECT INTO)")?;
                ddl.plan(query).await?
            }
            None => ddl.plan(&query_for(&ddl, statement).await?).await?,
        };
        let Some(columns) = plan.columns() else {
            bail!(FEATURE_NOT_SUPPORTED, "COPY query must have a RETURNING clause")
        };
        let names: Vec<&str> = columns.iter().map(|column| &*column.name).collect();
        let format = Format::new(statement, &names, ddl.host.context().client_encoding)?;
        let mut message = Vec::new();
        if format.syntax == Syntax::Binary {
            message.extend(BINARY_SIGNATURE.iter().chain(&[0; 8]));
        } else if format.header == Header::Present {
            for (position, name) in names.iter().enumerate() {
                format.write_field(position, Some(name.as_bytes()), true, &mut message);
            }
            message.push(b'\n');
            format.encoding.encode_from(0, &mut message)?;
        }
        let types = columns.iter().map(|column| column.data_type.clone()).collect();
        let execution = Some(Execution::new(plan, Vec::new()));
        Ok(CopyOut {
            execution,
            types,
            format,
            rows: 0,
            message,
            has_sent: false,
            scratch: Vec::new(),
        })
    }

    pub fn column_count(&self) -> usize {
        self.types.len()
    }

    pub fn is_binary(&self) -> bool {
        self.format.syntax == Syntax::Binary
    }

    pub fn row_count(&self) -> u64 {
        self.rows
    }

    /// The next message. As from PostgreSQL, each is one row: some drivers rely on that.
    pub async fn next(&mut self, host: &mut dyn Host) -> Result<Option<&[u8]>> {
        if std::mem::replace(&mut self.has_sent, true) {
            self.message.clear();
        } else if self.format.header == Header::Present {
            return Ok(Some(&self.message));
        }
        let Some(execution) = &mut self.execution else { return Ok(None) };
        match (execution.next(host).await?, self.format.syntax) {
            (Some(row), Syntax::Binary) => {
                write_tuple(row, &self.types, host.context(), &mut self.message)?
            }
            (Some(row), _) => {
                write_line(row, &self.format, host.context(), &mut self.scratch, &mut self.message)?
            }
            (None, syntax) => {
                self.execution = None;
                self.message.extend((-1_i16).to_be_bytes());
                return Ok((syntax == Syntax::Binary).then_some(&self.message));
            }
        }
        self.rows += 1;
        Ok(Some(&self.message))
    }
}

async fn query_for(ddl: &Ddl<'_>, statement: &ast::CopyStmt) -> Result<NodeEnum> {
    let id = ddl.enter_relation(&statement.relation, false).await?;
    let (catalog, written) = (ddl.catalog(), required(&statement.relation)?);
    let relation = catalog.relation(id);
    let (schema, columns) = match relation {
        Some(Relation::Table(table))
            if table.materialized.is_none() && table.partitioning.is_none() =>
        {
            (table.schema, &table.columns)
        }
        Some(Relation::Virtual(table)) => (table.schema, &table.columns),
        _ => {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "cannot copy from \"{}\", which is not a table",
                written.relname
            )
            .with_hint("Try the COPY (SELECT ...) TO variant."));
        }
    };
    let copied = copied_columns(statement, &written.relname, columns)?.into_iter();
    let list: Vec<_> =
        copied.map(|position| quote_identifier(&columns[usize::from(position)].name)).collect();
    let (schema, table) =
        (quote_identifier(catalog.name_of(schema)), quote_identifier(&written.relname));

    let mut query =
        tidepool_query::parse(&format!("SELECT {} FROM ONLY {schema}.{table}", list.join(", ")))?;
    Ok(query.swap_remove(0).node)
}

fn write_line(
    row: &[Value],
    format: &Format,
    context: &Context,
    scratch: &mut Vec<u8>,
    line: &mut Vec<u8>,
) -> Result<()> {
    for (position, value) in row.iter().enumerate() {
        scratch.clear();
        value.write_text(scratch, context);
        format.write_field(position, (!value.is_null()).then_some(scratch), false, line);
        Value::check_row_size(line.len())?;
    }
    line.push(b'\n');
    format.encoding.encode_from(0, line)
}

fn write_tuple(
    row: &[Value],
    types: &[Type],
    context: &Context,
    tuple: &mut Vec<u8>,
) -> Result<()> {
    tuple.extend((row.len() as i16).to_be_bytes());
    for (value, of) in row.iter().zip(types) {
        let start = tuple.len();
        tuple.extend((-1_i32).to_be_bytes());
        if !value.is_null() {
            value.write_binary(of, context.client_encoding, tuple)?;
            let length = (tuple.len() - start - 4) as i32;
            tuple[start..start + 4].copy_from_slice(&length.to_be_bytes());
            Value::check_row_size(tuple.len())?;
        }
    }
    Ok(())
}
