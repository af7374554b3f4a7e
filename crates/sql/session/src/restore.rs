//! How a session goes back to a rerun point.
//!
//! The session is declared by [`restorable`], which derives one value, its *mark*, from the marks of its parts. So no
//! list of what to put back is kept anywhere. A new field either implements [`Restore`], or is declared as one that a
//! second run may find changed.

use std::rc::Rc;

use tidepool_catalog::CatalogSession;
use tidepool_txn::Transaction;
use tidepool_types::Context;

use crate::Client;

pub(crate) trait Restore {
    type Mark;

    /// Whether it could be brought back to its present state. In midway, a transaction is open and stays so.
    fn can_mark(&self, _is_midway: bool) -> bool {
        true
    }

    /// Replaces any earlier mark.
    fn mark(&mut self) -> Self::Mark;

    /// The mark stays good.
    async fn restore(&mut self, mark: &Self::Mark);

    /// The last mark will not be used again.
    fn unmark(&mut self) {}
}

/// Declares a struct, its mark, and its [`Restore`], which goes through the `restored` fields in their order.
macro_rules! restorable {
    (
        $(#[$doc:meta])*
        pub struct $name:ident, marked by $mark:ident {
            restored { $($(#[$part_doc:meta])* $part:ident: $part_type:ty,)* }
            kept { $($(#[$kept_doc:meta])* $kept:ident: $kept_type:ty,)* }
        }
    ) => {
        $(#[$doc])*
        pub struct $name {
            $($(#[$part_doc])* pub(crate) $part: $part_type,)*
            $($(#[$kept_doc])* pub(crate) $kept: $kept_type,)*
        }

        pub(crate) struct $mark {
            $(pub $part: <$part_type as Restore>::Mark,)*
        }

        impl Restore for $name {
            type Mark = $mark;

            fn can_mark(&self, is_midway: bool) -> bool {
                $(Restore::can_mark(&self.$part, is_midway))&&*
            }

            #[inline]
            fn mark(&mut self) -> $mark {
                $mark { $($part: Restore::mark(&mut self.$part),)* }
            }

            async fn restore(&mut self, mark: &$mark) {
                $(Restore::restore(&mut self.$part, &mark.$part).await;)*
            }

            fn unmark(&mut self) {
                $(Restore::unmark(&mut self.$part);)*
            }
        }
    };
}
pub(crate) use restorable;

/// A stack, of which no attempt pops what was there before it.
impl<T> Restore for Vec<T> {
    type Mark = usize;

    fn mark(&mut self) -> usize {
        self.len()
    }

    async fn restore(&mut self, mark: &usize) {
        self.truncate(*mark);
    }
}

/// The output that is held back.
impl Restore for Rc<dyn Client> {
    type Mark = usize;

    fn mark(&mut self) -> usize {
        self.unsent_bytes()
    }

    async fn restore(&mut self, mark: &usize) {
        self.retract_to(*mark);
    }
}

/// The rest of it follows the settings.
impl Restore for Context {
    /// The second is for the rest of a query string, which a later message may have overtaken. The third makes `random()`
    /// repeat itself, so that a second run comes to the rows whose locks it has inherited.
    type Mark = (i64, i64, u64);

    fn mark(&mut self) -> (i64, i64, u64) {
        (self.transaction_time, self.statement_time, self.random_draws.get())
    }

    async fn restore(&mut self, mark: &(i64, i64, u64)) {
        (self.transaction_time, self.statement_time, *self.random_draws.get_mut()) = *mark;
    }
}

impl Restore for Option<Transaction> {
    /// Whether there was one.
    type Mark = bool;

    fn can_mark(&self, _is_midway: bool) -> bool {
        self.as_ref().is_none_or(Transaction::can_set_rerun_point)
    }

    fn mark(&mut self) -> bool {
        self.as_ref().inspect(|it| it.set_rerun_point()).is_some()
    }

    async fn restore(&mut self, &is_midway: &bool) {
        let Some(transaction) = self else { return };
        transaction.give_back_all_values();
        if is_midway {
            // If this fails the transaction is lost, as its next statement will find.
            _ = transaction.return_to_rerun_point().await;
        } else if !transaction.start_over().await {
            // The next run may try for a lock that this one holds.
            transaction.let_go().await;
            *self = None;
        }
    }

    fn unmark(&mut self) {
        self.iter().for_each(Transaction::end_attempt);
    }
}

impl Restore for Rc<CatalogSession> {
    type Mark = ();

    fn can_mark(&self, is_midway: bool) -> bool {
        !is_midway || self.is_blank()
    }

    fn mark(&mut self) {
        self.start_attempt();
    }

    async fn restore(&mut self, (): &()) {
        self.rollback();
        self.repeat_attempt();
    }

    fn unmark(&mut self) {
        self.end_attempt();
    }
}
