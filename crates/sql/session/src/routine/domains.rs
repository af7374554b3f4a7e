//! The domains of a table's columns, for a routine's values of the table's row type.
//!
//! Types don't know their domains, so a value is checked when it is made such a row. As in
//! PostgreSQL, a field that comes straight from a column of that domain is not checked again.

use std::collections::btree_map::{BTreeMap, Entry};

use tidepool_catalog::ObjectId;
use tidepool_query::{Expression, Host};
use tidepool_types::{RecordType, Result, Type, Value};

use super::frame::{Frame, convert};
use crate::Session;

impl Frame<'_> {
    fn domains_of(&self, of: &Type) -> Vec<Option<ObjectId>> {
        let Type::Record(Some(row)) = of else { return Vec::new() };
        let catalog = self.session.catalog.last_seen();
        let present = catalog.domains_of_row(ObjectId(row.oid));
        if present.is_empty() || row.origins.is_empty() {
            return present;
        }
        // The type may be from before the table was altered.
        let of = |(table, at): (u32, u16)| catalog.domain_of_column((ObjectId(table), at));
        row.origins.iter().map(|origin| origin.and_then(of)).collect()
    }

    pub fn has_domains(&self, of: &Type) -> bool {
        !self.domains_of(of).is_empty()
    }

    /// [`convert`], and the checks if that makes a table's row of another, or an array of them.
    pub async fn convert(&mut self, value: Value, from: &Type, to: &Type) -> Result<Value> {
        let origins = match (&value, to) {
            (Value::Record(record), Type::Record(Some(row))) if record.of.oid != row.oid => {
                Some(record.of.clone())
            }
            _ => None,
        };
        let is_new = origins.is_some() || !matches!(value, Value::Record(_));
        let value = convert(value, from, to, &self.session.context)?;
        if is_new {
            self.check_fields(&value, &self.domains_of(to), origins.as_deref()).await?;
        }
        if let (Value::Array(rows), Some(row)) = (&value, to.element())
            && self.has_domains(row)
            && !from.same_as(to)
        {
            for element in &rows.elements {
                self.check_fields(element, &self.domains_of(row), None).await?;
            }
        }
        Ok(value)
    }

    /// Checks a row that has been made of one of the shape `source`.
    pub async fn check_fields(
        &mut self,
        row: &Value,
        domains: &[Option<ObjectId>],
        source: Option<&RecordType>,
    ) -> Result<()> {
        let Value::Record(record) = row else { return Ok(()) };
        for (index, domain) in domains.iter().enumerate() {
            let had = self.domain_in(source, index);
            if let Some(domain) = domain.filter(|_| had != *domain) {
                Box::pin(self.check(domain, &record.of.fields[index].1, &record.values[index]))
                    .await?;
            }
        }
        Ok(())
    }

    /// Checks what the routine returns, which may be the only column of a row of the shape `source`.
    pub async fn check_result(&mut self, value: &Value, source: Option<&RecordType>) -> Result<()> {
        if let Some((domain, check)) = &self.routine.result_domain
            && self.domain_in(source, 0) != Some(*domain)
            && !self.is_passed_through(value, *domain)
        {
            Box::pin(check.evaluate(self.session, std::slice::from_ref(value))).await?;
        }
        Ok(())
    }

    /// A polymorphic function may give back what it was given, even the NULL of an outer join.
    fn is_passed_through(&self, value: &Value, domain: ObjectId) -> bool {
        let was_given = |&slot: &usize| {
            self.routine.variables[slot].domain == Some(domain) && self.values[slot] == *value
        };
        self.routine.is_instance && self.routine.inputs.iter().any(was_given)
    }

    /// That of the column from which a field comes straight.
    fn domain_in(&self, source: Option<&RecordType>, index: usize) -> Option<ObjectId> {
        let (table, at) = (*source?.origins.get(index)?)?;
        self.session.catalog.last_seen().domain_of_column((ObjectId(table), at))
    }

    /// Before `value` is assigned to one field of a `row`.
    pub async fn check_field(
        &mut self,
        row: &Type,
        name: &str,
        value: &Value,
        from: &Type,
    ) -> Result<()> {
        let mut domains = self.domains_of(row);
        // A record has the domains of the columns that it was read from.
        if let (Type::Record(Some(shape)), true) = (row, domains.is_empty()) {
            let catalog = self.session.catalog.last_seen();
            let of = |(table, at): (u32, u16)| catalog.domain_of_column((ObjectId(table), at));
            domains.extend(shape.origins.iter().map(|origin| origin.and_then(of)));
        }
        let mut fields = row.fields().unwrap_or_default().iter().zip(domains);
        if let Some(((_, to), Some(domain))) = fields.find(|(field, _)| field.0 == name) {
            let value = convert(value.clone(), from, to, &self.session.context)?;
            Box::pin(self.check(domain, to, &value)).await?;
        }
        Ok(())
    }

    async fn check(&mut self, domain: ObjectId, base: &Type, value: &Value) -> Result<()> {
        let check = Expression::for_domain(&self.session.environment(), base, domain)?;
        check.evaluate(self.session, std::slice::from_ref(value)).await.map(drop)
    }
}

impl Session {
    /// Checks the fields of all tables' rows in a value that a client has sent.
    pub(crate) async fn check_rows_in(&mut self, value: &Value, of: &Type) -> Result<()> {
        let (environment, mut checks) = (self.environment(), BTreeMap::new());
        let mut waiting = vec![(value, of)];
        while let Some((value, of)) = waiting.pop() {
            match (value, of) {
                (Value::Array(array), Type::Array(of)) if of.has_rows_of_relation() => {
                    waiting.extend(array.elements.iter().rev().map(|element| (element, &**of)));
                }
                (Value::Record(record), Type::Record(Some(row))) => {
                    let fields = record.values.iter().zip(row.fields.iter().map(|it| &it.1));
                    waiting.extend(fields.clone());
                    let domains = environment.viewer.catalog.domains_of_row(ObjectId(row.oid));
                    for ((field, base), domain) in fields.zip(domains) {
                        let Some(domain) = domain else { continue };
                        let check = match checks.entry(domain) {
                            Entry::Occupied(known) => known.into_mut(),
                            Entry::Vacant(place) => {
                                place.insert(Expression::for_domain(&environment, base, domain)?)
                            }
                        };
                        check.evaluate(self, std::slice::from_ref(field)).await?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
