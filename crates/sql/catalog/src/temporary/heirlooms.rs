//! REASSIGN OWNED can't change another connection's temporary object, so it lists that in the heir's definition.
//!
//! **Invariant.** At most one role lists an object, and that one is its owner, whatever the object and the register say.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::TreeId;
use tidepool_txn::Transaction;
use tidepool_types::{Result, bail};

use super::register::entries;
use crate::{Catalog, CatalogSession, ObjectId, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heirloom {
    /// Tells its connection from others, as in the register.
    pub(super) registrant: TreeId,
    pub(super) object: ObjectId,
}

impl Catalog {
    pub(super) fn heirlooms(&self) -> impl Iterator<Item = (Heirloom, ObjectId)> {
        self.roles().flat_map(|role| role.heirlooms.iter().map(|&it| (it, role.id)))
    }

    pub(super) fn heir_of(&self, heirloom: Heirloom) -> Option<ObjectId> {
        self.heirlooms().find(|it| it.0 == heirloom).map(|it| it.1)
    }
}

impl CatalogSession {
    /// Gives `heir` the temporary objects that these roles own in other connections to this database.
    pub async fn reassign_others(
        &self,
        transaction: &Transaction,
        roles: &[ObjectId],
        heir: ObjectId,
    ) -> Result<()> {
        let own = self.temporary.borrow().registrant;
        let mut has_closed = false;
        // Once the definitions are closed, no one else passes these objects on.
        let (all, given) = loop {
            let all = entries(&self.cache.engine).await?;
            let catalog = self.current().await?;
            let given = all.iter().filter(|it| {
                it.database == self.cache.database
                    && Some(it.heirloom().registrant) != own
                    && roles.iter().any(|&role| it.is_owned_by(&catalog, role))
            });
            let given = Vec::from_iter(given.map(|it| it.heirloom()));
            if given.is_empty() {
                return Ok(());
            } else if std::mem::replace(&mut has_closed, true) {
                break (Vec::from_iter(all.iter().map(|it| it.heirloom())), given);
            }
            for &role in roles.iter().chain([&heir]) {
                self.close_definition(transaction, role).await?;
            }
        };
        if self.last_seen().role(heir).is_none() {
            bail!(UNDEFINED_OBJECT, "role {} was concurrently dropped", heir.0);
        }
        for &role in roles.iter().chain([&heir]) {
            self.change_heirlooms(role, |listed| {
                listed.retain(|it| all.contains(it) && !given.contains(it))
            });
        }
        self.change_heirlooms(heir, |listed| listed.extend(given));
        Ok(())
    }

    /// Comes before the connection gives one of its own objects another owner.
    pub async fn forget_heir(&self, transaction: &Transaction, object: ObjectId) -> Result<()> {
        let Some(registrant) = self.temporary.borrow().registrant else { return Ok(()) };
        let heirloom = Heirloom { registrant, object };
        while let Some(heir) = self.last_seen().heir_of(heirloom) {
            self.close_definition(transaction, heir).await?;
            self.change_heirlooms(heir, |listed| listed.retain(|it| *it != heirloom));
        }
        Ok(())
    }

    fn change_heirlooms(&self, role: ObjectId, change: impl FnOnce(&mut Vec<Heirloom>)) {
        let Some(old) = self.last_seen().role(role).map(Arc::clone) else { return };
        let mut new = Role::clone(&old);
        change(&mut new.heirlooms);
        if new != *old {
            self.put(new);
        }
    }
}
