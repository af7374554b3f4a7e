//! CREATE, ALTER and DROP PUBLICATION. None of them keeps a table's readers or writers waiting.

use tidepool_catalog::{
    Access, ColumnDefault, Excluded, Listing, Object, ObjectId, Privileges, Publication, Table,
};
use tidepool_query::ast::AlterPublicationAction::{ApDropObjects, ApSetObjects};
use tidepool_query::ast::PublicationObjSpecType::PublicationobjTablesInSchema;
use tidepool_query::{NodeEnum, Purpose, ast};
use tidepool_types::{Result, Type, Volatility, bail, sql_error};

use crate::context::{ANY_RELATION, Ddl};
use crate::syntax::{each, inner, option_boolean, option_text, options, refuse, required, strings};

const ACTIONS: [&str; 4] = ["insert", "update", "delete", "truncate"];

/// What a statement lists. The tables' definitions are locked.
#[derive(Default)]
struct Contents<'statement> {
    tables: Vec<(ObjectId, &'statement ast::PublicationTable)>,
    schemas: Vec<ObjectId>,
}

impl Ddl<'_> {
    pub async fn create_publication(
        &mut self,
        statement: &ast::CreatePublicationStmt,
    ) -> Result<()> {
        let catalog = self.catalog();
        catalog.require(self.role, catalog.own_database(), Privileges::CREATE)?;
        if statement.for_all_tables && !catalog.is_superuser(self.role) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to create FOR ALL TABLES publication");
        }
        self.take_publication_name(&statement.pubname).await?;
        self.rely_on(&[self.role]).await?;
        let mut publication = Publication {
            id: self.session.new_id().await?,
            name: statement.pubname.clone(),
            has_all_tables: statement.for_all_tables,
            schemas: Vec::new(),
            publishes: [true; 4],
            is_via_root: false,
            access: Access { owner: self.role, grants: Vec::new() },
            comment: None,
        };
        set_options(&mut publication, &statement.options)?;
        let contents = self.contents_of(&statement.pubobjects).await?;
        self.add_contents(&mut publication, &contents).await?;
        self.store_publication(publication)
    }

    pub async fn alter_publication(&mut self, statement: &ast::AlterPublicationStmt) -> Result<()> {
        let mut publication = self.close_publication(&statement.pubname).await?;
        if !statement.options.is_empty() {
            set_options(&mut publication, &statement.options)?;
            return self.store_publication(publication);
        }
        if publication.has_all_tables {
            let name = &publication.name;
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "publication \"{name}\" is defined as FOR ALL TABLES"
            );
        }
        let contents = self.contents_of(&statement.pubobjects).await?;
        if statement.action() == ApSetObjects {
            publication.schemas.clear();
            self.unlist_all(publication.id).await?;
        }
        match statement.action() {
            ApDropObjects => self.remove_contents(&mut publication, &contents)?,
            _ => self.add_contents(&mut publication, &contents).await?,
        }
        self.store_publication(publication)
    }

    pub async fn drop_publications(&mut self, statement: &ast::DropStmt) -> Result<()> {
        for name in strings(&statement.objects) {
            let found = self.close_publication(name).await;
            if let Some(publication) = self.if_exists(statement.missing_ok, found)? {
                self.unlist_all(publication.id).await?;
                self.session.remove(publication.id);
            }
        }
        Ok(())
    }

    pub async fn rename_publication(&self, old: &str, new: &str) -> Result<()> {
        let publication = self.close_publication(old).await?;
        self.take_publication_name(new).await?;
        self.session.put(Publication { name: new.to_owned(), ..publication });
        Ok(())
    }

    async fn close_publication(&self, name: &str) -> Result<Publication> {
        let node = NodeEnum::String(ast::String { sval: name.to_owned() });
        self.close_named(ast::ObjectType::ObjectPublication, &node).await?;
        Ok(Publication::clone(self.catalog().publication_named(name)?))
    }

    async fn take_publication_name(&self, name: &str) -> Result<()> {
        if self.close_name(ObjectId::default(), name).await?.publication_named(name).is_ok() {
            bail!(DUPLICATE_OBJECT, "publication \"{name}\" already exists");
        }
        Ok(())
    }

    async fn contents_of<'s>(&self, list: &'s [ast::Node]) -> Result<Contents<'s>> {
        let mut contents = Contents::default();
        for item in each!(list, PublicationObjSpec) {
            let Some(written) = item.pubtable.as_deref() else {
                let schema = match self.catalog().current_schema(&self.path) {
                    _ if item.pubobjtype() == PublicationobjTablesInSchema => {
                        self.schema_for(&item.name, Privileges::NONE)?
                    }
                    Some(current) => current.id,
                    None => {
                        bail!(INVALID_SCHEMA_NAME, "no schema has been selected for CURRENT_SCHEMA")
                    }
                };
                self.rely_on(&[schema]).await?;
                contents.schemas.retain(|&other| other != schema);
                contents.schemas.push(schema);
                continue;
            };
            for id in self.lock_with_children(required(&written.relation)?).await? {
                match contents.tables.iter().find(|it| it.0 == id) {
                    None => contents.tables.push((id, written)),
                    Some((_, earlier)) if is_whole(earlier) && is_whole(written) => {}
                    Some(_) => bail!(
                        DUPLICATE_OBJECT,
                        "conflicting or redundant WHERE clauses or column lists for table \"{}\"",
                        self.catalog().name_of(id)
                    ),
                }
            }
        }
        Ok(contents)
    }

    async fn lock_with_children(&self, relation: &ast::RangeVar) -> Result<Vec<ObjectId>> {
        let name = NodeEnum::RangeVar(relation.clone());
        let is_publishable = |ddl: &Ddl<'_>, found: crate::context::Found| {
            if ddl.catalog().table(found.id).is_some_and(|it| it.may_be_published()) {
                return Ok(());
            }
            let name = &relation.relname;
            Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "cannot add relation \"{name}\" to publication"
            )
            .with_detail(
                "Only a user's table that is neither temporary nor unlogged can be published.",
            ))
        };
        let found = self.lock_if(Excluded::OtherDdl, ANY_RELATION, &name, is_publishable).await?;
        let (mut family, mut next) = (vec![found.id], 0);
        while let Some(&id) = family.get(next).filter(|_| relation.inh) {
            let table = self.lock_table(id, Excluded::OtherDdl).await?;
            family.extend(self.catalog().children_of(&table).map(|child| child.id));
            next += 1;
        }
        Ok(family)
    }

    async fn add_contents(
        &self,
        publication: &mut Publication,
        contents: &Contents<'_>,
    ) -> Result<()> {
        let name = publication.name.clone();
        for &schema in &contents.schemas {
            let catalog = self.catalog();
            let schema_name = catalog.name_of(schema);
            if !catalog.is_superuser(self.role) {
                bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to add or set schemas");
            } else if [ObjectId::SYSTEM_SCHEMA, ObjectId::TEMPORARY_SCHEMA].contains(&schema) {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "cannot add schema \"{schema_name}\" to publication"
                );
            } else if publication.covers_schema(schema) {
                bail!(
                    DUPLICATE_OBJECT,
                    "schema \"{schema_name}\" is already member of publication \"{name}\""
                );
            }
            publication.schemas.push((self.session.new_id().await?, schema));
        }
        for &(id, written) in &contents.tables {
            self.require_owner(crate::context::Found { id, holder: id })?;
            let mut table = Table::clone(&*self.table(id)?);
            if table.listing_in(publication.id).is_some() {
                bail!(
                    DUPLICATE_OBJECT,
                    "relation \"{}\" is already member of publication \"{name}\"",
                    table.name
                );
            }
            let listing = self.listing_of(publication.id, &table, written).await?;
            table.listings.push(listing);
            self.session.put(table);
        }
        Ok(())
    }

    async fn listing_of(
        &self,
        publication: ObjectId,
        table: &Table,
        written: &ast::PublicationTable,
    ) -> Result<Listing> {
        let (id, columns) = (self.session.new_id().await?, column_list(table, &written.columns)?);
        let mut listing = Listing { id, publication, columns, filter: None, reads: Vec::new() };
        let Some(node) = inner(&written.where_clause) else { return Ok(listing) };
        let (bound, text) =
            self.admit_expression(table, node, Purpose::Check, Some(&Type::Bool)).await?;
        // It is evaluated long after the change, when whatever else it relied on could be gone.
        let (catalog, reads) = (self.catalog(), bound.reads());
        let has_defined_type = |&at: &u16| {
            let column = table.column(at);
            column.domain.is_some() || catalog.source_of(&column.data_type).is_some()
        };
        let flaw = if !text.uses.is_empty() || reads.iter().any(has_defined_type) {
            "User-defined functions, types and collations are not allowed."
        } else if bound.needs_host() || bound.volatility() != Volatility::Immutable {
            "User-defined or built-in mutable functions are not allowed."
        } else {
            (listing.filter, listing.reads) = (Some(text), reads);
            return Ok(listing);
        };
        Err(sql_error!(FEATURE_NOT_SUPPORTED, "invalid publication WHERE expression")
            .with_detail(flaw))
    }

    fn remove_contents(
        &self,
        publication: &mut Publication,
        contents: &Contents<'_>,
    ) -> Result<()> {
        let catalog = self.catalog();
        for &(id, written) in &contents.tables {
            if !is_whole(written) {
                bail!(
                    SYNTAX_ERROR,
                    "cannot use a WHERE clause or a column list when removing a table from a publication"
                );
            } else if !self.unlist(id, publication.id)? {
                bail!(
                    UNDEFINED_OBJECT,
                    "relation \"{}\" is not part of the publication",
                    catalog.name_of(id)
                );
            }
        }
        for &schema in &contents.schemas {
            if !publication.covers_schema(schema) {
                bail!(
                    UNDEFINED_OBJECT,
                    "tables from schema \"{}\" are not part of the publication",
                    catalog.name_of(schema)
                );
            }
            publication.schemas.retain(|it| it.1 != schema);
        }
        Ok(())
    }

    async fn unlist_all(&self, publication: ObjectId) -> Result<()> {
        for table in self.catalog().tables().filter(|it| it.listing_in(publication).is_some()) {
            let now = self.session.lock(&self.transaction, table.id, Excluded::OtherDdl).await?;
            if now.table(table.id).is_some() {
                self.unlist(table.id, publication)?;
            }
        }
        Ok(())
    }

    /// Says whether the table was listed.
    fn unlist(&self, table: ObjectId, publication: ObjectId) -> Result<bool> {
        let mut table = Table::clone(&*self.table(table)?);
        let was_listed =
            table.listings.extract_if(.., |it| it.publication == publication).count() > 0;
        self.session.put(table);
        Ok(was_listed)
    }

    /// Checks the rules that are about several of its parts together.
    fn store_publication(&self, publication: Publication) -> Result<()> {
        for table in self.catalog().tables() {
            let Some(listing) = table.listing_in(publication.id) else { continue };
            let what = if listing.columns.is_some() { "column list" } else { "WHERE clause" };
            let is_whole = listing.columns.is_none() && listing.filter.is_none();
            let why = if !is_whole && table.partitioning.is_some() && !publication.is_via_root {
                "A partitioned table can have one only if publish_via_partition_root is true."
            } else if listing.columns.is_some() && !publication.schemas.is_empty() {
                "Column lists cannot be specified in publications containing FOR TABLES IN SCHEMA elements."
            } else {
                continue;
            };
            let error = sql_error!(
                INVALID_PARAMETER_VALUE,
                "cannot use {what} for relation \"{}\" in publication \"{}\"",
                table.name,
                publication.name
            );
            return Err(error.with_detail(why));
        }
        self.session.put(publication);
        Ok(())
    }

    /// One that takes in whatever tables are made is for superusers only.
    pub fn check_publication_owner(&self, object: &Object, owner: ObjectId) -> Result<()> {
        let catalog = self.catalog();
        if let Object::Publication(it) = object
            && (it.has_all_tables || !it.schemas.is_empty())
            && !catalog.is_superuser(owner)
        {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to change owner of publication \"{}\"",
                it.name
            );
        }
        Ok(())
    }
}

fn is_whole(written: &ast::PublicationTable) -> bool {
    written.columns.is_empty() && written.where_clause.is_none()
}

fn column_list(table: &Table, names: &[ast::Node]) -> Result<Option<Vec<u16>>> {
    let mut positions = Vec::new();
    for name in strings(names) {
        let Some((position, column)) = table.column_named(name) else {
            bail!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{}\" does not exist",
                table.name
            );
        };
        if matches!(column.default, Some(ColumnDefault::Generated(_))) {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "cannot use generated column \"{name}\" in publication column list"
            );
        } else if positions.contains(&position) {
            bail!(DUPLICATE_OBJECT, "duplicate column \"{name}\" in publication column list");
        }
        positions.push(position);
    }
    positions.sort_unstable();
    Ok(Some(positions).filter(|it| !it.is_empty()))
}

fn set_options(publication: &mut Publication, list: &[ast::Node]) -> Result<()> {
    for option in options(list)? {
        match option.defname.as_str() {
            "publish_via_partition_root" => publication.is_via_root = option_boolean(option)?,
            "publish" => {
                let Some(words) = tidepool_catalog::split_identifiers(&option_text(option)?, ',')
                else {
                    bail!(SYNTAX_ERROR, "invalid list syntax for \"publish\" option");
                };
                if let Some(word) = words.iter().find(|word| !ACTIONS.contains(&word.as_str())) {
                    bail!(SYNTAX_ERROR, "unrecognized \"publish\" value: \"{word}\"");
                }
                publication.publishes = ACTIONS.map(|action| words.iter().any(|it| it == action));
            }
            "publish_generated_columns" => refuse(
                !option_text(option)?.eq_ignore_ascii_case("none"),
                "publish_generated_columns",
            )?,
            other => bail!(SYNTAX_ERROR, "unrecognized publication parameter: \"{other}\""),
        }
    }
    Ok(())
}
