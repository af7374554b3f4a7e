//! CREATE POLICY, ALTER POLICY, and turning row-level security on and off.

use tidepool_catalog::{ObjectId, Policy, Privileges, Table};
use tidepool_query::ast::AlterTableType;
use tidepool_query::{Purpose, ast};
use tidepool_types::{Result, bail};

use crate::context::Ddl;
use crate::drop::Part;
use crate::syntax::inner;

type Condition = Option<Box<ast::Node>>;

impl Ddl<'_> {
    pub async fn create_policy(&mut self, statement: &ast::CreatePolicyStmt) -> Result<()> {
        let found = self.close_relation(&statement.table).await?;
        let mut table = Table::clone(&*self.plain_table(found.id)?);
        check_name_is_free(&table, &statement.policy_name)?;
        let mut policy = Policy {
            id: self.session.new_id().await?,
            name: statement.policy_name.clone(),
            command: Privileges::named(&statement.cmd_name),
            is_permissive: statement.permissive,
            roles: self.roles_listed(&statement.roles).await?,
            using: None,
            check: None,
            reads: Vec::new(),
            comment: None,
        };
        self.set_conditions(&table, &mut policy, &statement.qual, &statement.with_check).await?;
        table.policies.push(policy);
        table.policies.sort_by(|left, right| left.name.cmp(&right.name));
        self.session.put(table);
        Ok(())
    }

    pub async fn alter_policy(&mut self, statement: &ast::AlterPolicyStmt) -> Result<()> {
        let found = self.close_relation(&statement.table).await?;
        let old = self.plain_table(found.id)?;
        let mut table = Table::clone(&old);
        let policy = &mut table.policies[position_of(&old, &statement.policy_name)?];
        if !statement.roles.is_empty() {
            policy.roles = self.roles_listed(&statement.roles).await?;
        }
        self.set_conditions(&old, policy, &statement.qual, &statement.with_check).await?;
        self.session.put(table);
        Ok(())
    }

    async fn set_conditions(
        &self,
        table: &Table,
        policy: &mut Policy,
        using: &Condition,
        check: &Condition,
    ) -> Result<()> {
        match policy.command {
            Some(Privileges::SELECT | Privileges::DELETE) if check.is_some() => {
                bail!(SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE")
            }
            Some(Privileges::INSERT) if using.is_some() => {
                bail!(SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT")
            }
            _ => {}
        }
        policy.reads.clear();
        for (written, stored) in [(using, &mut policy.using), (check, &mut policy.check)] {
            if let Some(node) = inner(written) {
                *stored = Some(self.admit_expression(table, node, Purpose::Policy, None).await?.1);
            }
            if let Some(stored) = stored {
                policy
                    .reads
                    .extend(self.compile(table, stored, Purpose::Policy, None)?.columns_named());
            }
        }
        Ok(())
    }

    pub fn rename_policy(&self, table: ObjectId, old: &str, new: &str) -> Result<()> {
        let mut table = Table::clone(&*self.table(table)?);
        check_name_is_free(&table, new)?;
        let position = position_of(&table, old)?;
        table.policies[position].name = new.to_owned();
        table.policies.sort_by(|left, right| left.name.cmp(&right.name));
        self.session.put(table);
        Ok(())
    }

    pub async fn close_policy(&self, name: &[&str]) -> Result<Part> {
        let (table, policy) = self.close_table_of(name).await?;
        Ok(Part::Member(table.id, table.policies[position_of(&table, policy)?].id))
    }

    pub fn set_row_security(&self, id: ObjectId, action: AlterTableType) -> Result<()> {
        use AlterTableType::*;
        let mut table = Table::clone(&*self.plain_table(id)?);
        match action {
            AtEnableRowSecurity | AtDisableRowSecurity => {
                table.has_row_security = action == AtEnableRowSecurity
            }
            _ => table.forces_row_security = action == AtForceRowSecurity,
        }
        self.session.put(table);
        Ok(())
    }
}

fn position_of(table: &Table, name: &str) -> Result<usize> {
    match table.policies.iter().position(|policy| policy.name == name) {
        Some(position) => Ok(position),
        None => {
            bail!(UNDEFINED_OBJECT, "policy \"{name}\" for table \"{}\" does not exist", table.name)
        }
    }
}

fn check_name_is_free(table: &Table, name: &str) -> Result<()> {
    if position_of(table, name).is_ok() {
        bail!(DUPLICATE_OBJECT, "policy \"{name}\" for table \"{}\" already exists", table.name);
    }
    Ok(())
}
