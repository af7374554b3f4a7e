//! CREATE SEQUENCE and ALTER SEQUENCE.

use tidepool_catalog::{
    Grantable, Object, ObjectId, Sequence, SequencePosition, Table, sequence_position,
};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, SqlError, Type, bail};

use crate::context::Ddl;
use crate::syntax::{self, Name, inner, name_parts, option_boolean, option_integer};
use crate::table::position_of;

impl Ddl<'_> {
    pub async fn create_sequence(&mut self, statement: &ast::CreateSeqStmt) -> Result<()> {
        let name = Name::of(&statement.sequence)?;
        let schema = self.home_for(name).await?;
        if self.take_name(schema, name.name, statement.if_not_exists).await? {
            let sequence =
                self.new_sequence(schema, name.name, Type::Int8, &statement.options).await?;
            let unlogged = syntax::required(&statement.sequence)?.relpersistence == "u";
            if unlogged && schema == ObjectId::TEMPORARY_SCHEMA {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "only temporary relations may be created in temporary schemas"
                );
            }
            self.session.put(Sequence { unlogged, ..sequence });
        }
        Ok(())
    }

    /// Creates the sequence behind a serial or identity column.
    pub async fn create_owned_sequence(
        &mut self,
        table: &Table,
        position: u16,
        options: &[ast::Node],
    ) -> Result<ObjectId> {
        let column = table.column(position);
        let named =
            syntax::options(options)?.into_iter().find(|option| option.defname == "sequence_name");
        let name = match named.and_then(|option| inner(&option.arg)).map(name_parts) {
            Some(parts) => {
                let given @ Name { name, .. } = Name::from_parts(&parts)?;
                if let Some(schema) = given.schema
                    && schema != self.catalog().name_of(table.schema)
                    && self.home_for(given).await? != table.schema
                {
                    // PostgreSQL looks for the table in the sequence's schema.
                    let table = &table.name;
                    let error = tidepool_types::sql_error!(
                        UNDEFINED_TABLE,
                        "relation \"{schema}.{table}\" does not exist"
                    );
                    return Err(error.with_hint(
                        "An identity column's sequence must be in its table's schema.",
                    ));
                }
                self.take_name(table.schema, name, false).await?;
                name.to_owned()
            }
            None => self.invent_name(table, &column.name, "seq").await?,
        };
        let mut sequence =
            self.new_sequence(table.schema, &name, column.data_type.clone(), options).await?;
        sequence.owned_by = Some((table.id, position));
        let says =
            |word| syntax::options(options).map(|all| all.iter().any(|it| it.defname == word));
        sequence.unlogged = says("unlogged")? || table.unlogged && !says("logged")?;
        sequence.access.set_owner(table.access.owner);
        let id = sequence.id;
        self.session.put(sequence);
        Ok(id)
    }

    async fn new_sequence(
        &mut self,
        schema: ObjectId,
        name: &str,
        data_type: Type,
        options: &[ast::Node],
    ) -> Result<Sequence> {
        let mut sequence = Sequence {
            id: self.session.new_id().await?,
            schema,
            name: name.to_owned(),
            tree: self.session.new_tree()?,
            origin: SequencePosition { last_value: 1, is_called: false },
            data_type,
            start: 1,
            increment: 1,
            minimum: 1,
            maximum: i64::MAX,
            cycles: false,
            cache: 1,
            owned_by: None,
            access: self.first_access(self.role, Grantable::Sequence, Some(schema)).await?,
            comment: None,
            unlogged: false,
        };
        self.configure(&mut sequence, options, true).await?;
        Ok(sequence)
    }

    pub async fn alter_sequence(&mut self, statement: &ast::AlterSeqStmt) -> Result<()> {
        let found = self.close_relation(&statement.sequence).await;
        match self.if_exists(statement.missing_ok, found)? {
            Some(found) => self.reconfigure_sequence(found.holder, &statement.options).await,
            None => Ok(()),
        }
    }

    pub async fn reconfigure_sequence(
        &mut self,
        id: ObjectId,
        options: &[ast::Node],
    ) -> Result<()> {
        // As in PostgreSQL these leave the counter alone, so that no rollback takes a draw back.
        let keeps_counter = (syntax::options(options)?.iter())
            .all(|option| matches!(option.defname.as_str(), "owned_by" | "generated"));
        let mut sequence = match keeps_counter {
            true => self.close_sequence(id).await?,
            false => self.reopen_sequence(id).await?,
        };
        self.configure(&mut sequence, options, false).await?;
        self.session.put(sequence);
        Ok(())
    }

    /// The sequence with its counter moved to a new tree, which voids every node's blocks at the
    /// commit and leaves the old counter for a rollback.
    pub async fn reopen_sequence(&self, id: ObjectId) -> Result<Sequence> {
        let old = self.close_sequence(id).await?;
        let origin = sequence_position(self.transaction.engine(), &old).await?;
        Ok(Sequence { tree: self.session.new_tree()?, origin, ..old })
    }

    /// Of a sequence, or of those that a table owns.
    pub async fn declare_sequences_unlogged(&self, id: ObjectId, unlogged: bool) -> Result<()> {
        let catalog = self.catalog();
        let is_meant = |it: &Sequence| it.id == id || it.owned_by.is_some_and(|it| it.0 == id);
        for sequence in catalog.sequences().filter(|it| is_meant(it) && it.unlogged != unlogged) {
            if sequence.schema == ObjectId::TEMPORARY_SCHEMA {
                let name = catalog.name_of(id);
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot change logged status of table \"{name}\" because it is temporary"
                );
            }
            self.session.put(Sequence { unlogged, ..self.close_sequence(sequence.id).await? });
        }
        Ok(())
    }

    async fn close_sequence(&self, id: ObjectId) -> Result<Sequence> {
        match self.close(id).await? {
            Object::Sequence(sequence) => Ok(Sequence::clone(&sequence)),
            other => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", other.name()),
        }
    }

    async fn configure(
        &mut self,
        sequence: &mut Sequence,
        options: &[ast::Node],
        is_new: bool,
    ) -> Result<()> {
        let options = syntax::options(options)?;
        let find = |name: &str| options.iter().copied().find(|option| option.defname == name);
        // The outer `None` is an option left out, and the inner one is NO MINVALUE or RESTART
        // alone.
        let number = |name: &str| {
            find(name)
                .map(|option| option.arg.as_ref().map(|_| option_integer(option)).transpose())
                .transpose()
        };
        let old_range = sequence.data_type.integer_range();
        if let Some(NodeEnum::TypeName(name)) = find("as").and_then(|option| inner(&option.arg)) {
            sequence.data_type = tidepool_query::resolve_type(&self.environment(), name)?;
        }
        let (Some((old_least, old_greatest)), Some((least, greatest))) =
            (old_range, sequence.data_type.integer_range())
        else {
            bail!(INVALID_PARAMETER_VALUE, "sequence type must be smallint, integer, or bigint");
        };
        sequence.increment = number("increment")?.flatten().unwrap_or(sequence.increment);
        let (default_minimum, default_maximum) =
            if sequence.increment > 0 { (1, greatest) } else { (least, -1) };
        sequence.maximum = match number("maxvalue")? {
            Some(given) => given.unwrap_or(default_maximum),
            None if is_new => default_maximum,
            None if sequence.maximum == old_greatest => greatest,
            None => sequence.maximum,
        };
        sequence.minimum = match number("minvalue")? {
            Some(given) => given.unwrap_or(default_minimum),
            None if is_new => default_minimum,
            None if sequence.minimum == old_least => least,
            None => sequence.minimum,
        };
        let first = if sequence.increment > 0 { sequence.minimum } else { sequence.maximum };
        sequence.start =
            number("start")?.flatten().unwrap_or(if is_new { first } else { sequence.start });
        if let Some(restart) = number("restart")?.or(is_new.then_some(None)) {
            sequence.origin = SequencePosition {
                last_value: restart.unwrap_or(sequence.start),
                is_called: false,
            };
        }
        sequence.cache = number("cache")?.flatten().unwrap_or(sequence.cache);
        sequence.cycles = find("cycle").map_or(Ok(sequence.cycles), option_boolean)?;
        if let Some(owner) = find("owned_by").and_then(|option| inner(&option.arg)) {
            sequence.owned_by = self.find_owner(sequence, &name_parts(owner)).await?;
        }
        check(sequence, least, greatest)
    }

    async fn find_owner(
        &self,
        sequence: &Sequence,
        name: &[&str],
    ) -> Result<Option<(ObjectId, u16)>> {
        let catalog = self.catalog();
        if sequence.is_identity(&catalog) {
            return Err(SqlError::unsupported("changing the ownership of an identity sequence"));
        }
        let (column, table) = match name.split_last() {
            Some((&"none", [])) => return Ok(None),
            Some((column, table @ [_, ..])) => (column, Name::from_parts(table)?),
            _ => bail!(SYNTAX_ERROR, "invalid OWNED BY option"),
        };
        let id = catalog.resolve_relation(&self.path, table.schema, table.name)?.id();
        if self.table(id)?.access.owner == sequence.access.owner {
            self.rely_on(&[id]).await?;
        }
        let table = self.table(id)?;
        if table.access.owner != sequence.access.owner {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "sequence must have same owner as table it is linked to"
            );
        }
        if table.schema != sequence.schema {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "sequence must be in same schema as table it is linked to"
            );
        }
        Ok(Some((id, position_of(&table, column)?)))
    }
}

fn check(sequence: &Sequence, least: i64, greatest: i64) -> Result<()> {
    let Sequence { increment, minimum, maximum, cache, data_type, .. } = sequence;
    if *increment == 0 {
        bail!(INVALID_PARAMETER_VALUE, "INCREMENT must not be zero");
    }
    for (name, bound) in [("MAXVALUE", maximum), ("MINVALUE", minimum)] {
        if !(least..=greatest).contains(bound) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "{name} ({bound}) is out of range for sequence data type {data_type}"
            );
        }
    }
    if minimum >= maximum {
        bail!(
            INVALID_PARAMETER_VALUE,
            "MINVALUE ({minimum}) must be less than MAXVALUE ({maximum})"
        );
    }
    for (name, value) in [("START", sequence.start), ("RESTART", sequence.origin.last_value)] {
        if value < *minimum {
            bail!(
                INVALID_PARAMETER_VALUE,
                "{name} value ({value}) cannot be less than MINVALUE ({minimum})"
            );
        }
        if value > *maximum {
            bail!(
                INVALID_PARAMETER_VALUE,
                "{name} value ({value}) cannot be greater than MAXVALUE ({maximum})"
            );
        }
    }
    if *cache < 1 {
        bail!(INVALID_PARAMETER_VALUE, "CACHE ({cache}) must be greater than zero");
    }
    Ok(())
}
