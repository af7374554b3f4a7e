//! CREATE DOMAIN and ALTER DOMAIN.

use std::collections::BTreeSet;

use tidepool_catalog::{Check, Domain, Grantable, Object, ObjectId, StoredSql, Table};
use tidepool_query::ast::ConstrType;
use tidepool_query::{NodeEnum, Purpose, ast};
use tidepool_types::{Category, Result, SqlError, Type, Value, bail, sql_error};

use crate::context::{Ddl, compose_name};
use crate::syntax::{Name, each, inner, refuse, required, strings};

impl Ddl<'_> {
    pub async fn create_domain(&mut self, statement: &ast::CreateDomainStmt) -> Result<()> {
        let name = Name::from_parts(&strings(&statement.domainname))?;
        let schema = self.home_for(name).await?;
        self.take_type_name(schema, name.name).await?;
        let (base, other) = self.resolve_type(required(&statement.type_name)?).await?;
        refuse(other.is_some(), "a domain over a domain")?;
        if matches!(base.category(), Category::Pseudo | Category::Unknown) {
            bail!(DATATYPE_MISMATCH, "\"{base}\" is not a valid base type for a domain");
        }
        refuse(
            base.element().unwrap_or(&base).fields().is_some(),
            "a domain over a composite type",
        )?;
        let collation = self.collation_of(&statement.coll_clause, &base).await?;
        let mut domain = Domain {
            id: self.session.new_id().await?,
            schema,
            name: name.name.to_owned(),
            base,
            collation,
            not_null: false,
            default: None,
            checks: Vec::new(),
            access: self.first_access(self.role, Grantable::Type, Some(schema)).await?,
            comment: None,
        };
        let has = |kind| each!(statement.constraints, Constraint).any(|it| it.contype() == kind);
        if has(ConstrType::ConstrNull) && has(ConstrType::ConstrNotnull) {
            bail!(SYNTAX_ERROR, "conflicting NULL/NOT NULL constraints");
        }
        for constraint in each!(statement.constraints, Constraint) {
            match constraint.contype() {
                ConstrType::ConstrNull => {}
                ConstrType::ConstrNotnull => domain.not_null = true,
                ConstrType::ConstrDefault if domain.default.is_some() => {
                    bail!(SYNTAX_ERROR, "multiple default expressions")
                }
                ConstrType::ConstrDefault => {
                    domain.default =
                        self.domain_default(&domain, inner(&constraint.raw_expr)).await?
                }
                _ => _ = self.add_domain_check(&mut domain, constraint).await?,
            }
        }
        self.session.put(domain);
        Ok(())
    }

    pub async fn alter_domain(&mut self, statement: &ast::AlterDomainStmt) -> Result<()> {
        let name = NodeEnum::List(ast::List { items: statement.type_name.clone() });
        let id = self.close_named(ast::ObjectType::ObjectDomain, &name).await?.id;
        let Object::Domain(old) = self.object(id)? else { return Ok(()) };
        let mut domain = Domain::clone(&old);
        match (statement.subtype.as_str(), inner(&statement.def)) {
            ("T", default) => domain.default = self.domain_default(&domain, default).await?,
            ("N", _) => domain.not_null = false,
            ("O", _) => {
                self.validate_domain(&domain, None).await?;
                domain.not_null = true;
            }
            ("C", Some(NodeEnum::Constraint(constraint))) => {
                let check = self.add_domain_check(&mut domain, constraint).await?;
                if check.validated {
                    self.validate_domain(&domain, Some(&check)).await?;
                }
            }
            (action, _) => match domain.checks.iter().position(|it| it.name == statement.name) {
                Some(position) if action == "X" => _ = domain.checks.remove(position),
                Some(position) if !domain.checks[position].validated => {
                    self.validate_domain(&domain, Some(&domain.checks[position])).await?;
                    domain.checks[position].validated = true;
                }
                Some(_) => {}
                None => {
                    let (check, name) = (&statement.name, &domain.name);
                    let error = sql_error!(
                        UNDEFINED_OBJECT,
                        "constraint \"{check}\" of domain \"{name}\" does not exist"
                    );
                    return self.fail_unless(statement.missing_ok, error);
                }
            },
        }
        // Writers may go on with stricter checks, or another default.
        if domain.checks.len() > old.checks.len() {
            self.close_tables_with(id).await?;
        }
        self.session.put(domain);
        Ok(())
    }

    /// A writer enters only its table's locks, and must not go on with the old checks. This
    /// comes as late as it can, so that a statement which fails or changes nothing stops no one.
    ///
    /// While it waits for one table, that may get a partition or a child.
    async fn close_tables_with(&mut self, domain: ObjectId) -> Result<()> {
        let mut closed = BTreeSet::new();
        loop {
            let catalog = self.catalog();
            let users = catalog.tables().filter(|it| columns_of(it, domain).next().is_some());
            let open: Vec<_> = users.map(|it| it.id).filter(|id| closed.insert(*id)).collect();
            if open.is_empty() {
                return Ok(());
            }
            for table in open {
                self.session
                    .lock(&self.transaction, table, tidepool_catalog::Excluded::Writers)
                    .await?;
            }
        }
    }

    async fn domain_default(
        &self,
        domain: &Domain,
        node: Option<&NodeEnum>,
    ) -> Result<Option<StoredSql>> {
        let Some(node) = node else { return Ok(None) };
        let (table, base) = (domain.as_table(), Some(&domain.base));
        let (_, text) = self.admit_expression(&table, node, Purpose::Default, base).await?;
        Ok(Some(text).filter(|text| text.text != "NULL"))
    }

    async fn add_domain_check(
        &self,
        domain: &mut Domain,
        written: &ast::Constraint,
    ) -> Result<Check> {
        match written.contype() {
            ConstrType::ConstrCheck => {}
            ConstrType::ConstrPrimary | ConstrType::ConstrUnique | ConstrType::ConstrForeign => {
                bail!(SYNTAX_ERROR, "key constraints not possible for domains")
            }
            _ => return Err(SqlError::unsupported("this constraint for a domain")),
        }
        let (table, node) = (domain.as_table(), *required(&inner(&written.raw_expr))?);
        let (_, expression) =
            self.admit_expression(&table, node, Purpose::Check, Some(&Type::Bool)).await?;
        let mut invented = (0..).map(|attempt| compose_name(&domain.name, "", "check", attempt));
        let name = match written.conname.as_str() {
            "" => invented.find(|name| !table.has_constraint(name)).unwrap_or_default(),
            name if table.has_constraint(name) => bail!(
                DUPLICATE_OBJECT,
                "constraint \"{name}\" for domain \"{}\" already exists",
                domain.name
            ),
            name => name.to_owned(),
        };
        let id = self.session.new_id().await?;
        let validated = !written.skip_validation;
        let check = Check { id, name, expression, reads: vec![0], validated, comment: None };
        domain.checks.push(check.clone());
        domain.checks.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(check)
    }

    /// Tries a check, or else NOT NULL, on every stored value of the domain.
    async fn validate_domain(&mut self, domain: &Domain, check: Option<&Check>) -> Result<()> {
        self.confining(domain.access.owner, async |ddl| ddl.try_on_values(domain, check).await)
            .await
    }

    async fn try_on_values(&mut self, domain: &Domain, check: Option<&Check>) -> Result<()> {
        self.close_tables_with(domain.id).await?;
        for (id, theirs) in
            self.session.catalogs_resting_on(&self.transaction, &[domain.id]).await?
        {
            if theirs.table(id).is_some_and(|it| columns_of(it, domain.id).next().is_some()) {
                bail!(FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions");
            }
        }
        let not_null = StoredSql::plain("value IS NOT NULL");
        let text = check.map_or(&not_null, |check| &check.expression);
        let test = self.compile_to_run(&domain.as_table(), text, Purpose::Check, &Type::Bool)?;
        for table in self.catalog().tables() {
            for position in columns_of(table, domain.id) {
                self.audit_columns(table, &[position]).await?;
                let mut rows = self.rows_of(table);
                while let Some(values) = rows.next_combination(&[position]).await? {
                    let value = std::slice::from_ref(&values[usize::from(position)]);
                    if test.evaluate(self.host, value).await? != Value::Bool(false) {
                        continue;
                    }
                    let place = format!(
                        "column \"{}\" of table \"{}\"",
                        table.column(position).name,
                        table.name
                    );
                    match check {
                        None => bail!(NOT_NULL_VIOLATION, "{place} contains null values"),
                        _ => bail!(
                            CHECK_VIOLATION,
                            "{place} contains values that violate the new constraint"
                        ),
                    }
                }
            }
        }
        Ok(())
    }
}

fn columns_of(table: &Table, domain: ObjectId) -> impl Iterator<Item = u16> {
    table.live_columns().filter(move |it| it.1.domain == Some(domain)).map(|it| it.0)
}
