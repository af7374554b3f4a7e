//! Eviction on agreement: the leader evicts no one until a quorum of the voters has borne it out.
//!
//! By itself a leader can't tell a silent node from a fault of its own links, nor know that it still leads.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Incarnation, Moment, StoreId, planted};

use crate::Electorate;
use crate::message::Charge;

#[derive(Default)]
pub(crate) struct Accusations(BTreeMap<Incarnation, Accusation>);

struct Accusation {
    charge: Charge,
    since: Moment,
    /// The other voters that have agreed.
    witnesses: BTreeSet<StoreId>,
}

impl Accusations {
    pub fn accuse(&mut self, now: Moment, member: Incarnation, charge: Charge) {
        self.0.entry(member).or_insert(Accusation {
            charge,
            since: now,
            witnesses: BTreeSet::new(),
        });
    }

    pub fn withdraw(&mut self, member: Incarnation) {
        self.0.remove(&member);
    }

    pub fn retain(&mut self, stands: impl Fn(Incarnation) -> bool) {
        self.0.retain(|member, _| stands(*member));
    }

    /// `asked` is when the question was sent. An answer to one from before the accusation is about another silence.
    pub fn record(&mut self, witness: StoreId, asked: Moment, member: Incarnation) {
        if let Some(accusation) = self.0.get_mut(&member).filter(|it| asked >= it.since) {
            accusation.witnesses.insert(witness);
        }
    }

    /// Those that a quorum agrees on, and the others.
    pub fn sorted(
        &self,
        me: StoreId,
        electorate: &Electorate,
    ) -> [BTreeMap<Incarnation, Charge>; 2] {
        let [mut agreed, mut open] = [BTreeMap::new(), BTreeMap::new()];
        for (&member, Accusation { charge, witnesses, .. }) in &self.0 {
            let is_agreed = electorate.is_quorum(|store| store == me || witnesses.contains(&store))
                || planted!(deposed_leader_condemns);
            if is_agreed { &mut agreed } else { &mut open }.insert(member, *charge);
        }
        [agreed, open]
    }
}
