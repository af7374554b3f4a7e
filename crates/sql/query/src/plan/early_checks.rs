//! Whether a statement's checks of foreign keys may be made before their turn: see `write/agenda.rs`.

use tidepool_catalog::ReferentialAction;

use crate::node::{Action, Kind, Program};

/// Whether it writes a child, and also takes away a parent in a way that leaves no check of the same reference. An action
/// may cause others, so any will do. RESTRICT concerns only its own key.
pub(super) fn may_outdate_checks(program: &Program) -> bool {
    let (mut written, mut restricted, mut has_actions) = (Vec::new(), Vec::new(), false);
    program.for_each(&mut |node| {
        let Kind::Modify(modify) = &node.kind else { return };
        let assigned = modify.assigned();
        let inserts = modify.action.parts().any(|it| matches!(it, Action::Insert { .. }));
        let deletes = modify.action.parts().any(|it| matches!(it, Action::Delete));
        let partitions = modify.layout.partitions.as_ref();
        let moves = partitions.is_some_and(|all| assigned.iter().any(|&it| all.depend_on(it)));
        for layout in modify.layouts() {
            let sets = |columns: &[u16]| columns.iter().any(|&it| layout.is_set(it, &assigned));
            let keys = layout.table.foreign_keys.iter();
            written.extend(
                keys.filter(|key| inserts || moves || sets(&key.columns)).map(|key| key.id),
            );
            for (_, key) in &layout.referenced_by {
                let on_delete = (deletes || moves).then_some(key.on_delete);
                for action in
                    on_delete.into_iter().chain(sets(&key.parent_columns).then_some(key.on_update))
                {
                    match action {
                        ReferentialAction::NoAction => {}
                        ReferentialAction::Restrict => restricted.push(key.id),
                        _ => has_actions = true,
                    }
                }
            }
        }
    });
    written.iter().any(|key| has_actions || restricted.contains(key))
}
