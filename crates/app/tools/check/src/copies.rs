//! Reading each store's own copy of a page. Unlike a node's read, this repairs nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidepool_base::{PageId, StoreId};
use tidepool_net::Link;
use tidepool_server::Operator;
use tidepool_store_client::protocol::{
    self, Call, MapNews, Outcome, PageCopy, Reply, Request, Response, Ticket,
};
use tidepool_store_client::{Lane, StoreMap};
use tokio::time::timeout;

use crate::Findings;

const PATIENCE: Duration = Duration::from_secs(10);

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
        let dial = async |store: StoreId| {
            let mut dialer = self.operator.store_dialer(Operator::visitor(), store, Lane::Page);
            (store, timeout(PATIENCE / 5, dialer.dial()).await)
        };
        let holders =
            self.map.placements(Lane::Page).iter().flat_map(|placement| placement.holders());
        for (store, link) in join_all(holders.filter(|it| self.called.insert(*it)).map(dial)).await
        {
            match link {
                Ok(link) => self.links.push((store, link)),
                Err(_) => findings.problems.push(format!("store {store} does not answer")),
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
            let (map, number) = (self.map.clone(), self.calls);
            let answers = join_all(self.links.iter_mut().map(async |(store, link)| {
                let is_held = |page| {
                    map.placements(Lane::Page)[map.slice_of_page(page)].seat_of(*store).is_some()
                };
                let held = (0..).zip(pages).filter(|(_, page)| is_held(**page));
                let read =
                    |(index, &page)| (Ticket(index), Request::ReadPage { page, with_bytes: true });
                let answer =
                    timeout(PATIENCE, call(link, number, &map, held.map(read).collect())).await;
                (*store, answer.unwrap_or(Err("does not answer".into())))
            }))
            .await;

            let mut copies = vec![Vec::new(); pages.len()];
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
                    Err(why) => {
                        findings.problems.push(format!("store {store} {why}"));
                        self.links.retain(|(other, _)| *other != store);
                    }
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

async fn call(
    link: &mut Link,
    number: u64,
    map: &Arc<StoreMap>,
    requests: Vec<(Ticket, Request)>,
) -> Result<Answer, String> {
    let call = Call { number, map: MapNews::of(map, map.version), requests, ..Call::default() };
    link.sender.send(&protocol::encode(&call, 0));
    link.receiver.receive().await.map_err(|error| format!("does not answer: {error}"))?;
    match protocol::decode(link.receiver.next_frame().expect("a frame has arrived")) {
        Ok(Reply { outcome: Outcome::Served { responses, .. }, map, .. }) => {
            Ok(map.whole.map_or(Answer::Copies(responses), Answer::NewerMap))
        }
        Ok(Reply { outcome: Outcome::Abstained { reason }, .. }) => Err(reason),
        Ok(Reply { outcome: Outcome::Fenced, .. }) => Err("refuses to be read".into()),
        Err(error) => Err(format!("cannot be understood: {error}")),
    }
}
