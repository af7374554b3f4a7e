//! Cancelling a statement or ending a session from outside it, whichever node it is on.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tidepool_catalog::{Catalog, ObjectId};
use tidepool_txn::EngineError;

use crate::{Courier, NodeSessions, ThreadSessions};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signal {
    process_id: i32,
    terminates: bool,
    authority: Authority,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Authority {
    /// The session's own, which it was given at login.
    Secret(Vec<u8>),
    Superuser,
    /// Over the sessions of these roles.
    Over(Vec<ObjectId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    NoSuchSession,
    Forbidden,
    Done,
}

impl Signal {
    /// With whatever authority `role` has.
    pub(crate) fn by(
        catalog: &Catalog,
        role: ObjectId,
        process_id: i32,
        terminates: bool,
    ) -> Signal {
        let authority = if catalog.is_superuser(role) {
            Authority::Superuser
        } else {
            let is_over_all = catalog.acts_as(role, ObjectId::SIGNAL_BACKEND);
            let is_subject = |&it: &ObjectId| {
                (is_over_all || catalog.acts_as(role, it)) && !catalog.is_superuser(it)
            };
            Authority::Over(catalog.roles().map(|it| it.id).filter(is_subject).collect())
        };
        Signal { process_id, terminates, authority }
    }

    /// It has no authority, and so only asks whether the session is there.
    pub(crate) fn probe(process_id: i32) -> Signal {
        Signal { process_id, terminates: false, authority: Authority::Over(Vec::new()) }
    }
}

impl NodeSessions {
    /// To a session of this node.
    pub fn deliver(&self, signal: &Signal) -> Delivery {
        let Some(target) = self.find(signal.process_id) else { return Delivery::NoSuchSession };
        let is_allowed = match &signal.authority {
            Authority::Secret(secret) => secret.ct_eq(&target.cancel_secret).into(),
            Authority::Superuser => true,
            Authority::Over(roles) => roles.contains(&target.role),
        };
        if !is_allowed {
            return Delivery::Forbidden;
        }
        let reason =
            if signal.terminates { EngineError::Terminated } else { EngineError::Cancelled };
        target.interrupt.raise(reason);
        Delivery::Done
    }

    /// The protocol's cancel request, which a load balancer may have sent to any node.
    pub async fn cancel(&self, process_id: i32, secret: &[u8], courier: Option<&dyn Courier>) {
        let authority = Authority::Secret(secret.to_vec());
        self.send(Signal { process_id, terminates: false, authority }, courier).await;
    }

    async fn send(&self, signal: Signal, courier: Option<&dyn Courier>) -> Delivery {
        match (self.deliver(&signal), courier) {
            (Delivery::NoSuchSession, Some(courier)) => {
                // Anyone can send cancel requests, and each costs a link to every node.
                let _turn = self.signals_in_flight.acquire().await;
                courier.signal(signal).await
            }
            (delivery, _) => delivery,
        }
    }
}

impl ThreadSessions {
    pub(crate) async fn send(&self, signal: Signal) -> Delivery {
        self.node.send(signal, self.courier.as_deref()).await
    }
}
