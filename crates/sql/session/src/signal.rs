//! Cancelling a statement or ending a session from outside it, whichever node it is on.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidepool_catalog::ObjectId;
use tidepool_txn::EngineError;
use tidepool_types::{Result, Value, bail, sql_error};

use crate::{NodeSessions, Session, Severity, ThreadSessions};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signal {
    process_id: i32,
    terminates: bool,
    authority: Authority,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Authority {
    /// The session's own, which it was given at login.
    Secret([u8; 4]),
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

impl NodeSessions {
    /// To a session of this node.
    pub fn deliver(&self, signal: &Signal) -> Delivery {
        let Some(target) = self.find(signal.process_id) else { return Delivery::NoSuchSession };
        let is_allowed = match &signal.authority {
            Authority::Secret(secret) => *secret == target.cancel_secret,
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
}

impl ThreadSessions {
    /// The protocol's cancel request, which a load balancer may have sent to any node.
    pub async fn cancel(&self, process_id: i32, secret: [u8; 4]) {
        let authority = Authority::Secret(secret);
        self.send(Signal { process_id, terminates: false, authority }).await;
    }

    async fn send(&self, signal: Signal) -> Delivery {
        match (self.node.deliver(&signal), &self.courier) {
            (Delivery::NoSuchSession, Some(courier)) => {
                // Anyone can send cancel requests, and each costs a link to every node.
                let _turn = self.node.signals_in_flight.acquire().await;
                courier.signal(signal).await
            }
            (delivery, _) => delivery,
        }
    }
}

impl Session {
    /// Ends a session, and waits until it has gone.
    pub(crate) async fn terminate_within(
        &mut self,
        process_id: i32,
        milliseconds: i64,
    ) -> Result<Value> {
        let Ok(patience) = u64::try_from(milliseconds).map(Duration::from_millis) else {
            bail!(NUMERIC_VALUE_OUT_OF_RANGE, "\"timeout\" must not be negative");
        };
        let (start, was_found) = (Instant::now(), self.signal(process_id, true).await?);
        // No role has this authority, so it only asks whether the session is there.
        let probe =
            Signal { process_id, terminates: false, authority: Authority::Over(Vec::new()) };
        while milliseconds > 0 && self.thread.send(probe.clone()).await != Delivery::NoSuchSession {
            if start.elapsed() >= patience {
                let warning = sql_error!(
                    WARNING,
                    "backend with PID {process_id} did not terminate within {milliseconds} milliseconds"
                );
                self.notice(Severity::Warning, &warning);
                return Ok(false.into());
            }
            self.sleep(0.01).await?;
        }
        Ok(was_found)
    }

    /// `pg_cancel_backend` and `pg_terminate_backend`.
    pub(crate) async fn signal(&mut self, process_id: i32, terminates: bool) -> Result<Value> {
        self.give_up_rerun().await?;
        let (catalog, role) = (self.catalog.last_seen(), self.scope.role);
        let authority = if catalog.is_superuser(role) {
            Authority::Superuser
        } else {
            let is_over_all = catalog.acts_as(role, ObjectId::SIGNAL_BACKEND);
            let is_subject = |&it: &ObjectId| {
                (is_over_all || catalog.acts_as(role, it)) && !catalog.is_superuser(it)
            };
            Authority::Over(catalog.roles().map(|it| it.id).filter(is_subject).collect())
        };
        let delivery = self.thread.send(Signal { process_id, terminates, authority }).await;
        match delivery {
            Delivery::NoSuchSession => {
                let warning = sql_error!(WARNING, "PID {process_id} is not a backend process");
                self.notice(Severity::Warning, &warning);
            }
            Delivery::Forbidden => bail!(
                INSUFFICIENT_PRIVILEGE,
                "must be a member of the role whose process is being signaled"
            ),
            Delivery::Done => self.interrupt().check()?,
        }
        Ok((delivery == Delivery::Done).into())
    }
}
