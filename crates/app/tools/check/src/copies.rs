//! Reading each store's own copy of a page. Unlike a node's read, this repairs nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidepool_base::{PageId, StoreId};
use tidepool_net::{Link, NetError};
use tidepool_server::Operator;
use tidepool_store_client::protocol::{
    self, Call, MapNews, Outcome, PageCopy, Reply, Request, Response, Ticket,
};
use tidepool_store_client::{Lane, StoreMap};
use tokio::time::{Instant, sleep, timeout};

use crate::Findings;

const PATIENCE: Duration = Duration::from_secs(10);
/// A store abstains while it syncs the first slices that it has taken over.
const LONGEST_ABSTENTION: Duration = Duration::from_secs(2);

pub(crate) trait Copies {
    fn quorum(&self) -> usize;

    /// For each page, what each holder of its slice says.
    async fn read(
        &mut self,
        pages: &[PageId],
        findings: &mut Findings,
    ) -> Vec<Vec<(StoreId, PageCopy)>>;
}

pub(crate) struct Stores<'a> {
    operator: &'a Operator,
    map: Arc<StoreMap>,
    called: BTreeSet<StoreId>,
    /// A store that fails once is reported once, and left out from then on.
    links: Vec<(StoreId, Link)>,
    calls: u64,
}

enum Answer {
    Copies(Vec<(Ticket, Response)>),
    NewerMap(Arc<StoreMap>),
    Closed(NetError),
}

impl<'a> Stores<'a> {
    pub async fn connect(
        operator: &'a Operator,
        map: Arc<StoreMap>,
        findings: &mut Findings,
    ) -> Stores<'a> {
        let mut stores =
            Stores { operator, map, called: BTreeSet::new(), links: Vec::new(), calls: 0 };
        stores.call_holders(findings).await;
        stores
    }

    async fn call_holders(&mut self, findings: &mut Findings) {
        let dial = async |store: StoreId| (store, dial(self.operator, store).await);
        let holders =
            self.map.placements(Lane::Page).iter().flat_map(|placement| placement.holders());
        for (store, link) in join_all(holders.filter(|it| self.called.insert(*it)).map(dial)).await
        {
            match link {
                Some(link) => self.links.push((store, link)),
                None => findings.problems.push(format!("store {store} does not answer")),
            }
        }
    }
}

impl Copies for Stores<'_> {
    fn quorum(&self) -> usize {
        self.map.placements(Lane::Page)[0].quorum()
    }

    async fn read(
        &mut self,
        pages: &[PageId],
        findings: &mut Findings,
    ) -> Vec<Vec<(StoreId, PageCopy)>> {
        loop {
            self.calls += 1;
            let (map, number, operator) = (self.map.clone(), self.calls, self.operator);
            let answers = join_all(self.links.iter_mut().map(async |(store, link)| {
                let is_held = |page| {
                    map.placements(Lane::Page)[map.slice_of_page(page)].seat_of(*store).is_some()
                };
                let held = (0..).zip(pages).filter(|(_, page)| is_held(**page));
                let read =
                    |(index, &page)| (Ticket(index), Request::ReadPage { page, with_bytes: true });
                let redial = dial(operator, *store);
                let calling =
                    call_or_redial((*store, link), redial, number, &map, held.map(read).collect());
                let answer = timeout(PATIENCE, calling).await;
                (*store, answer.unwrap_or(Err("does not answer".into())))
            }))
            .await;

            let (mut copies, mut failures) = (vec![Vec::new(); pages.len()], Vec::new());
            for (store, answer) in answers {
                match answer {
                    Ok(Answer::Copies(responses)) => {
                        for (Ticket(index), response) in responses {
                            if let (Some(copies), Response::Page(copy)) =
                                (copies.get_mut(index as usize), response)
                            {
                                copies.push((store, copy));
                            }
                        }
                    }
                    Ok(Answer::NewerMap(newer)) if newer.succeeds(&self.map) => self.map = newer,
                    Ok(Answer::NewerMap(_)) => {}
                    Ok(Answer::Closed(error)) => {
                        failures.push((store, format!("does not answer: {error}")))
                    }
                    Err(why) => failures.push((store, why)),
                }
            }
            for (store, why) in failures {
                self.links.retain(|(other, _)| *other != store);
                match self.map.seats_of(Lane::Page, store).next() {
                    Some(_) => findings.problems.push(format!("store {store} {why}")),
                    None => _ = self.called.remove(&store),
                }
            }
            if self.map.version == map.version {
                return copies;
            }
            self.operator.options().book().learn(&self.map);
            self.call_holders(findings).await;
        }
    }
}

async fn dial(operator: &Operator, store: StoreId) -> Option<Link> {
    let mut dialer = operator.store_dialer(Operator::visitor(), store, Lane::Page);
    timeout(PATIENCE / 5, dialer.dial()).await.ok()
}

/// A link that ends says nothing about the store. A rotation of the secret ends them all.
async fn call_or_redial(
    (store, link): (StoreId, &mut Link),
    redial: impl Future<Output = Option<Link>>,
    number: u64,
    map: &Arc<StoreMap>,
    requests: Vec<(Ticket, Request)>,
) -> Result<Answer, String> {
    let answer = call((store, link), number, map, requests.clone()).await?;
    if matches!(answer, Answer::Closed(_))
        && let Some(fresh) = redial.await
    {
        *link = fresh;
        return call((store, link), number, map, requests).await;
    }
    Ok(answer)
}

async fn call(
    (store, link): (StoreId, &mut Link),
    number: u64,
    map: &Arc<StoreMap>,
    requests: Vec<(Ticket, Request)>,
) -> Result<Answer, String> {
    let call = Call { number, map: MapNews::of(map, map.version), requests, ..Call::default() };
    // A successor need not have its copy yet.
    let placements = map.placements(Lane::Page);
    let settled = map
        .seats_of(Lane::Page, store)
        .filter(|&(slice, seat)| placements[slice].former_in(seat).is_none());
    let (owed, began) = (BTreeSet::from_iter(settled.map(|(slice, _)| slice)), Instant::now());
    loop {
        link.sender.send(&protocol::encode(&call, 0));
        if let Err(error) = link.receiver.receive().await {
            return Ok(Answer::Closed(error));
        }
        let frame = link.receiver.next_frame().expect("a frame has arrived");
        let Reply { outcome, map, .. } =
            protocol::decode(frame).map_err(|error| format!("cannot be understood: {error}"))?;
        let reason = match (map.whole, outcome) {
            (Some(newer), _) => return Ok(Answer::NewerMap(newer)),
            (_, Outcome::Served { seats, responses, .. })
                if owed.is_subset(&seats.iter().map(|(slice, _)| *slice).collect()) =>
            {
                return Ok(Answer::Copies(responses));
            }
            (_, Outcome::Served { .. }) => "has yet to catch up with one of its slices".to_owned(),
            (_, Outcome::Fenced) => return Err("refuses to be read".into()),
            (_, Outcome::Abstained { reason }) => reason,
        };
        if began.elapsed() > LONGEST_ABSTENTION {
            return Err(reason);
        }
        sleep(LONGEST_ABSTENTION / 40).await;
    }
}

#[cfg(test)]
mod tests {
    use tidepool_net::{Greeting, Listener, Secret, Service, connect};
    use tidepool_store_client::map::Placement;

    use super::*;

    #[tokio::test]
    async fn a_store_that_hangs_up_abstains_or_leaves_out_a_slice_for_a_moment_is_asked_again() {
        let slices = Lane::ALL.map(|_| vec![Placement::founded_on([StoreId(0)])]);
        let map = Arc::new(StoreMap { slices, ..StoreMap::default() });
        let secret = Secret::new(&[b'x'; 64]).unwrap();
        let mut listener = Listener::bind("127.0.0.1:0", secret.clone()).await.unwrap();
        let (address, greeting) =
            (listener.address().to_string(), Greeting::anonymous(Service::Admin));
        let (ended, hangs_up) =
            tokio::join!(connect(&address, &secret, greeting), listener.accept());
        drop(hangs_up);
        let (link, store) = tokio::join!(connect(&address, &secret, greeting), listener.accept());
        let served = |seats: &[_], responses| Outcome::Served {
            slice_count: 1,
            seats: seats.into(),
            is_full: false,
            room: None,
            responses,
        };
        for outcome in [
            Outcome::Abstained { reason: "is serving".into() },
            served(&[], Vec::new()),
            served(&[(0, [2; 3])], vec![(Ticket(0), Response::Page(PageCopy::Absent))]),
        ] {
            let (number, oldest_owed, progress) = Default::default();
            let reply = Reply { number, oldest_owed, map: MapNews::of(&map, 0), progress, outcome };
            store.sender.send(&protocol::encode(&reply, 0));
        }
        let (ended, redial) = (&mut ended.unwrap(), async { link.ok() });
        let answer = call_or_redial((StoreId(0), ended), redial, 0, &map, Vec::new()).await;
        assert!(matches!(answer, Ok(Answer::Copies(copies)) if copies.len() == 1));
    }
}
