//! What an operator should know or do about a group of stores that is not well.

use tidepool_base::StoreId;
use tidepool_store::Condition;

use crate::StoreStatus;

/// `group` has each store's status, or `None` if it does not answer.
pub(crate) fn about_group(group: &[(StoreId, Option<&StoreStatus>)]) -> Option<String> {
    let running = || group.iter().filter_map(|(_, status)| *status);
    let missing: Vec<StoreId> =
        group.iter().filter(|(_, status)| status.is_none()).map(|(store, _)| *store).collect();
    let mut conditions = running().flat_map(|status| status.data.conditions());
    let is_bereft = conditions.any(|it| matches!(it, Condition::Bereft { .. }));
    let waits_for = |store: StoreId, status: &StoreStatus| {
        status.data.conditions().contains(&&Condition::WaitingFor(store))
            || status.control.as_ref().is_some_and(|it| it.waiting_for.is_some())
    };
    let does_without = |store: StoreId, status: &StoreStatus| {
        status.data.stands_in_for() == Some(store)
            && status.control.as_ref().is_none_or(|it| it.does_without == Some(store))
    };
    match missing[..] {
        [] if is_bereft => Some(
            "to end the wait, restart those stores on the directories that they last ran with (is \
             a volume not mounted?). Failing that, restore a backup, or run `tidepool accept-loss \
             --commits-may-be-lost`: it assumes that the remaining disks hold every commit, and \
             drops any that they lack"
                .to_owned(),
        ),
        [dead] if running().all(|status| does_without(dead, status)) => Some(format!(
            "the other two stores hold all that store {dead} acknowledged, so either can restart \
             without it"
        )),
        [dead] if running().any(|status| waits_for(dead, status)) => Some(format!(
            "to end the wait, start store {dead}. If its disk is gone, start it on an empty \
             directory. If it can't be started, run `tidepool accept-loss --without {dead} \
             --commits-may-be-lost`: that loses nothing if the other two have the directories that \
             they last ran with, which they can't prove"
        )),
        _ => None,
    }
}
