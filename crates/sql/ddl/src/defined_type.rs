//! Enums, ranges and composite types. Whatever is of such a type holds a copy of its definition.

use std::sync::Arc;

use tidepool_base::planted;
use tidepool_catalog::{Composite, Enum, Grantable, MAX_NAME_BYTES, Object, ObjectId, Range};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{
    DefinedRange, EnumLabel, EnumType, Function, RecordType, Result, Type, TypeName, bail,
    sql_error,
};

use crate::context::Ddl;
use crate::syntax::{self, Name, each, inner, option_text, refuse, required, strings};

/// Rows store a label's order, so it never changes. This leaves room to add a label at the very
/// same place 20 times over, and keeps the number to a few bytes.
const LABEL_SPACING: i64 = 1 << 20;
const MAX_NESTING: usize = 32;
const MAX_NESTED_FIELDS: usize = 4096;

impl Ddl<'_> {
    pub async fn create_enum(&mut self, statement: &ast::CreateEnumStmt) -> Result<()> {
        let name = Name::from_parts(&strings(&statement.type_name))?;
        let schema = self.home_for(name).await?;
        self.take_type_name(schema, name.name).await?;
        let (mut labels, mut seen) = (Vec::new(), std::collections::BTreeSet::new());
        for (number, label) in (0..).zip(strings(&statement.vals)) {
            check_length(label)?;
            if !seen.insert(label) {
                bail!(UNIQUE_VIOLATION, "enum label \"{label}\" used more than once");
            }
            labels.push(Arc::new(EnumLabel {
                order: number * LABEL_SPACING,
                name: label.into(),
                is_uncommitted: false,
            }));
        }
        let (id, array_id) = (self.session.new_id().await?, self.session.new_id().await?);
        let definition =
            Arc::new(EnumType { oid: id.0, array_oid: array_id.0, name: name.name.into(), labels });
        let access = self.first_access(self.role, Grantable::Type, Some(schema)).await?;
        self.session.put(Enum {
            id,
            schema,
            name: name.name.to_owned(),
            definition,
            access,
            comment: None,
        });
        Ok(())
    }

    pub async fn create_composite(&mut self, statement: &ast::CompositeTypeStmt) -> Result<()> {
        let name = Name::of(&statement.typevar)?;
        let schema = self.home_for(name).await?;
        self.take_type_name(schema, name.name).await?;
        let mut fields: Vec<(tidepool_types::Text, Type)> = Vec::new();
        for field in each!(statement.coldeflist, ColumnDef) {
            let (of, domain) = self.resolve_type(required(&field.type_name)?).await?;
            refuse(domain.is_some(), "a domain in a composite type")?;
            crate::table::check_column_type(&field.colname, &of)?;
            refuse(
                self.collation_of(&field.coll_clause, &of).await?.is_some(),
                "COLLATE in a composite type",
            )?;
            if fields.iter().any(|earlier| earlier.0 == field.colname) {
                bail!(DUPLICATE_COLUMN, "column \"{}\" specified more than once", field.colname);
            }
            fields.push((field.colname.as_str().into(), of));
        }
        let (id, array_id) = (self.session.new_id().await?, self.session.new_id().await?);
        let definition = Arc::new(RecordType::named(id.0, array_id.0, name.name, fields));
        if !planted!(composite_types_copy_their_fields) {
            check_size(&Type::Record(Some(definition.clone())))?;
        }
        let access = self.first_access(self.role, Grantable::Type, Some(schema)).await?;
        self.session.put(Composite {
            id,
            schema,
            name: name.name.to_owned(),
            field_comments: vec![None; definition.fields.len()],
            definition,
            access,
            comment: None,
        });
        Ok(())
    }

    pub async fn create_range(&mut self, statement: &ast::CreateRangeStmt) -> Result<()> {
        let name = Name::from_parts(&strings(&statement.type_name))?;
        let schema = self.home_for(name).await?;
        let (mut subtype, mut difference) = (None, None);
        let mut multirange = match name.name.contains("range") {
            true => name.name.replacen("range", "multirange", 1),
            false => format!("{}_multirange", name.name),
        };
        for option in syntax::options(&statement.params)? {
            let last_word = || {
                Ok::<_, tidepool_types::SqlError>(
                    option_text(option)?.rsplit('.').next().unwrap_or_default().to_owned(),
                )
            };
            match (option.defname.as_str(), inner(&option.arg)) {
                ("subtype", Some(NodeEnum::TypeName(of))) => {
                    subtype = Some(self.resolve_type(of).await?)
                }
                ("subtype_diff", _) => difference = Some(last_word()?),
                ("multirange_type_name", _) => {
                    let written = option_text(option)?;
                    let elsewhere = written
                        .rsplit_once('.')
                        .is_some_and(|it| it.0 != self.catalog().name_of(schema));
                    refuse(elsewhere, "a multirange in another schema than its range")?;
                    multirange = last_word()?
                }
                ("collation", _) => refuse(
                    !["C", "POSIX"].contains(&last_word()?.as_str()),
                    "a range with this collation",
                )?,
                (name @ ("subtype" | "canonical" | "subtype_opclass"), _) => {
                    refuse(true, format_args!("this {name} of a range"))?
                }
                (other, _) => bail!(SYNTAX_ERROR, "type attribute \"{other}\" not recognized"),
            }
        }
        let Some((subtype, domain)) = subtype else {
            bail!(SYNTAX_ERROR, "type attribute \"subtype\" is required");
        };
        let (catalog, element) = (self.catalog(), subtype.element().unwrap_or(&subtype));
        let is_built_in = domain.is_none()
            && Type::from_oid(element.oid()).is_some()
            && element.extension().is_none();
        refuse(!is_built_in || element.is_object_name(), format_args!("a range of this type"))?;
        refuse(
            subtype.is_collatable() && catalog.default_collation().locale().is_some(),
            "a range of text with an ICU collation",
        )?;
        crate::table::check_key_type(&subtype)?;
        if let Some(name) = &difference {
            refuse(
                !catalog.find_functions(&self.path, None, name)?.is_empty(),
                "a subtype_diff that is not built in",
            )?;
            let function = Function::resolve(name, &[subtype.clone(), subtype.clone()])?;
            if !function.arguments[0].same_as(&subtype) {
                bail!(UNDEFINED_FUNCTION, "function {name}({subtype}, {subtype}) does not exist");
            }
            if function.result != Type::Float8 {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "range subtype diff function {name} must return type double precision"
                );
            }
        }
        let take = async |name: &str| {
            self.take_type_name(schema, name).await?;
            let (oid, array_oid) = (self.session.new_id().await?.0, self.session.new_id().await?.0);
            Ok::<_, tidepool_types::SqlError>(TypeName { oid, array_oid, name: name.into() })
        };
        let (range, multirange) = (take(name.name).await?, take(&multirange).await?);
        self.session.put(Range {
            id: ObjectId(range.oid),
            schema,
            name: name.name.to_owned(),
            definition: Arc::new(DefinedRange {
                range,
                multirange,
                subtype: subtype.without_typmod(),
            }),
            difference,
            access: self.first_access(self.role, Grantable::Type, Some(schema)).await?,
            comment: None,
        });
        Ok(())
    }

    /// Each table and view is also a type.
    pub async fn take_type_name(&self, schema: ObjectId, name: &str) -> Result<()> {
        let catalog = self.close_name(schema, name).await?;
        if catalog.type_named_in(schema, name)?.is_some()
            || catalog.relation_in(schema, name).is_some()
        {
            bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        Ok(())
    }

    pub async fn alter_enum(&mut self, statement: &ast::AlterEnumStmt) -> Result<()> {
        let name = NodeEnum::List(ast::List { items: statement.type_name.clone() });
        let id = self.close_named(ast::ObjectType::ObjectType, &name).await?.id;
        let Object::Enum(old) = self.object(id)? else {
            bail!(WRONG_OBJECT_TYPE, "{} is not an enum", self.catalog().name_of(id))
        };
        let mut definition = EnumType::clone(&old.definition);
        let (labels, new) = (&mut definition.labels, statement.new_val.as_str());
        check_length(new)?;
        let position =
            |name: &str| match old.definition.labels.iter().position(|label| label.name == name) {
                Some(position) => Ok(position),
                None => bail!(INVALID_PARAMETER_VALUE, "\"{name}\" is not an existing enum label"),
            };
        if !statement.old_val.is_empty() {
            position(&statement.old_val)?;
        }
        if position(new).is_ok() {
            let error = sql_error!(DUPLICATE_OBJECT, "enum label \"{new}\" already exists");
            return self.fail_unless(statement.skip_if_new_val_exists, error);
        }
        if statement.old_val.is_empty() {
            let at = match statement.new_val_neighbor.as_str() {
                "" => labels.len(),
                neighbor => position(neighbor)? + usize::from(statement.new_val_is_after),
            };
            labels.insert(
                at,
                Arc::new(EnumLabel {
                    order: order_at(labels, at)?,
                    name: new.into(),
                    is_uncommitted: true,
                }),
            );
        } else {
            let at = position(&statement.old_val)?;

            labels[at] = Arc::new(EnumLabel { name: new.into(), ..*labels[at] });
        }
        self.replace_type(Enum { definition: Arc::new(definition), ..Enum::clone(&old) }.into())
            .await
    }

    /// Stores an enum or composite type, and brings every copy of its definition up to date.
    pub async fn replace_type(&self, defined: Object) -> Result<()> {
        let new = required(&defined.data_type())?.clone();
        let labels =
            |of: &Object| if let Object::Enum(it) = of { it.definition.labels.len() } else { 0 };
        let has_new_label = labels(&defined) > labels(&self.object(defined.id())?);
        self.session.put(defined);
        let update = |object: &mut Object| {
            let mut has_changed = false;
            for of in object.types_mut() {
                let updated = of.with_definition(&new);
                has_changed |= std::mem::replace(of, updated) != *of;
            }
            has_changed
        };
        let catalog = self.catalog();
        let users = Vec::from_iter(catalog.objects().filter(|it| update(&mut Object::clone(it))));
        // A statement that is under way may go on with old names, but could not read a new label.
        let tables = users.iter().filter(|it| has_new_label && matches!(it, Object::Table(_)));
        for table in tables.clone() {
            self.session.outwait_long_users(&self.transaction, table.id()).await?;
        }
        for table in tables {
            self.session.close(&self.transaction, table.id()).await?;
        }
        for user in users {
            let catalog = self.session.close_definition(&self.transaction, user.id()).await?;
            let Some(mut object) = catalog.object(user.id()).cloned() else { continue };
            update(&mut object);
            self.session.put(object);
        }
        Ok(())
    }
}

fn check_size(of: &Type) -> Result<()> {
    if !of.fits(MAX_NESTING, MAX_NESTED_FIELDS) {
        let detail = format!(
            "A composite type may nest {MAX_NESTING} deep, and have {MAX_NESTED_FIELDS} fields with those of its fields."
        );
        return Err(
            sql_error!(PROGRAM_LIMIT_EXCEEDED, "composite type is too complex").with_detail(detail)
        );
    }
    Ok(())
}

/// The order for a label that is inserted at `position`.
fn order_at(labels: &[Arc<EnumLabel>], position: usize) -> Result<i64> {
    match (labels[..position].last(), labels.get(position)) {
        (None, None) => Ok(0),
        (Some(before), None) => Ok(before.order + LABEL_SPACING),
        (None, Some(after)) => Ok(after.order - LABEL_SPACING),
        (Some(before), Some(after)) if after.order - before.order > 1 => {
            Ok(before.order.midpoint(after.order))
        }
        _ => bail!(
            PROGRAM_LIMIT_EXCEEDED,
            "too many enum labels have been added between the same two"
        ),
    }
}

fn check_length(label: &str) -> Result<()> {
    if label.len() > MAX_NAME_BYTES {
        let detail = format!("Labels must be {MAX_NAME_BYTES} bytes or less.");
        return Err(sql_error!(INVALID_NAME, "invalid enum label \"{label}\"").with_detail(detail));
    }
    Ok(())
}
