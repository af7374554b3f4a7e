//! MERGE: the source, outer-joined to the target, and a list of what to do with each row.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, CmdType, MergeMatchKind};
use tidepool_catalog::Privileges;
use tidepool_types::{Result, SqlError, bail};

use super::syntax::{self, each};
use super::{Binder, Clause, Query};
use crate::node::{Action, JoinKind, Merge, MergeClause, TableSlots};

impl Binder<'_> {
    pub(super) fn merge(&mut self, merge: &ast::MergeStmt) -> Result<Query> {
        if merge.with_clause.as_ref().is_some_and(|with| with.recursive) {
            bail!(SYNTAX_ERROR, "WITH RECURSIVE is not supported for MERGE statement");
        }
        self.with(merge.with_clause.as_ref(), |binder| {
            let of = binder.target_table(merge.relation.as_ref(), Privileges::NONE)?;
            let target = binder.scan_of_target(of.clone())?;
            let source = merge.source_relation.as_deref().ok_or_else(syntax::malformed)?;
            let source = binder.seeing_from(1, |it| it.from(std::slice::from_ref(source), None))?;
            let on = binder.conditions(&merge.join_condition, Clause::Plain("JOIN conditions"))?;
            let mut clauses = Vec::new();
            let mut is_closed = [false; 2];
            for when in each!(merge.merge_when_clauses, MergeWhenClause) {
                let clause = match when.match_kind() {
                    MergeMatchKind::MergeWhenMatched => binder.merge_clause(when, &of, true)?,
                    MergeMatchKind::MergeWhenNotMatchedByTarget => {
                        binder.seeing_from(1, |binder| binder.merge_clause(when, &of, false))?
                    }
                    _ => return Err(SqlError::unsupported("WHEN NOT MATCHED BY SOURCE")),
                };
                if std::mem::replace(
                    &mut is_closed[usize::from(clause.matched)],
                    when.condition.is_none(),
                ) {
                    bail!(
                        SYNTAX_ERROR,
                        "unreachable WHEN clause specified after unconditional WHEN clause"
                    );
                }
                clauses.push(clause);
            }
            if clauses.iter().any(|clause| clause.action.is_none()) {
                binder.require(of.table.id, Privileges::SELECT)?;
            }
            let joined = source.joined(JoinKind::Left, target, on.clone());
            let returning = binder.returning(merge.returning_clause.as_ref(), &of, true)?;
            binder.finish_write(of, Action::Merge(Merge { on, clauses }), joined, returning)
        })
    }

    fn merge_clause(
        &mut self,
        when: &ast::MergeWhenClause,
        of: &TableSlots,
        matched: bool,
    ) -> Result<MergeClause> {
        let conditions =
            self.conditions(&when.condition, Clause::Plain("MERGE WHEN conditions"))?;
        let mut shared = Vec::new();
        let (privilege, action) = match when.command_type() {
            CmdType::CmdUpdate => (
                Privileges::UPDATE,
                Some(Action::Update(self.assignments(&when.target_list, of, &mut shared)?)),
            ),
            CmdType::CmdDelete => (Privileges::DELETE, Some(Action::Delete)),
            CmdType::CmdInsert => {
                let values = self.insert_values(&as_insert(when), of)?.1;
                (Privileges::INSERT, Some(Action::Insert { values, conflict: None }))
            }
            _ => (Privileges::NONE, None),
        };
        self.require_on_any_column(of.table.id, privilege)?;
        self.note_use(of.table.id, privilege, None);
        Ok(MergeClause { matched, conditions, shared, action })
    }
}

/// The INSERT of one row that the clause amounts to.
fn as_insert(when: &ast::MergeWhenClause) -> ast::InsertStmt {
    let node = |inner| ast::Node { node: Some(inner) };
    let row =
        node(NodeEnum::List(ast::List { items: crate::with_deep_stack(|| when.values.clone()) }));
    let values = ast::SelectStmt { values_lists: vec![row], ..Default::default() };
    ast::InsertStmt {
        cols: when.target_list.clone(),
        select_stmt: (!when.values.is_empty())
            .then(|| node(NodeEnum::SelectStmt(values.into())).into()),
        r#override: when.r#override,
        ..Default::default()
    }
}
