//! Reading each store's own copy of a page. Unlike a node's read, this repairs nothing.

use std::time::Duration;

use futures_util::future::join_all;
use tidepool_base::{PageId, StoreId};
use tidepool_net::Link;
use tidepool_server::Operator;
use tidepool_store_client::protocol::{
    self, Call, Outcome, PageCopy, Reply, Request, Response, Ticket,
};
use tidepool_store_client::{Lane, Layout, Spread};
use tokio::time::timeout;

use crate::Findings;

const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) trait Copies {
    fn quorum(&self) -> usize;

    /// For each page, what each store of its group says.
    async fn read(
        &mut self,
        pages: &[PageId],
        findings: &mut Findings,
    ) -> Vec<Vec<(StoreId, PageCopy)>>;
}

pub(crate) struct Stores {
    layout: Layout,
    spread: Spread,
    /// A store that fails once is reported once, and left out from then on.
    links: Vec<(StoreId, Link)>,
    calls: u64,
}

impl Stores {
    pub async fn connect(operator: &Operator, spread: Spread, findings: &mut Findings) -> Stores {
        let (me, layout) = (Operator::visitor(), operator.layout());
        let dial = async |store: StoreId| {
            let address = &operator.options().stores[usize::from(store.0)];
            let mut dialer = operator.store_dialer(me, (store, address), Lane::Page);
            (store, timeout(PATIENCE / 5, dialer.dial()).await)
        };
        let mut links = Vec::new();
        for (store, link) in join_all(layout.stores().take(spread.store_count()).map(dial)).await {
            match link {
                Ok(link) => links.push((store, link)),
                Err(_) => findings.problems.push(format!("store {store} does not answer")),
            }
        }
        Stores { layout, spread, links, calls: 0 }
    }
}

impl Copies for Stores {
    fn quorum(&self) -> usize {
        self.layout.quorum()
    }

    async fn read(
        &mut self,
        pages: &[PageId],
        findings: &mut Findings,
    ) -> Vec<Vec<(StoreId, PageCopy)>> {
        self.calls += 1;
        let (layout, spread, number) = (self.layout, self.spread, self.calls);
        let answers = join_all(self.links.iter_mut().map(async |(store, link)| {
            let (group, _) = layout.place_of(*store);
            let held = (0..).zip(pages).filter(|(_, page)| spread.group_of_page(**page) == group);
            let read =
                |(index, &page)| (Ticket(index), Request::ReadPage { page, with_bytes: true });
            let answer =
                timeout(PATIENCE, call(link, number, spread, held.map(read).collect())).await;
            (*store, answer.unwrap_or(Err("does not answer".into())))
        }))
        .await;

        let mut copies = vec![Vec::new(); pages.len()];
        for (store, answer) in answers {
            match answer {
                Ok(responses) => {
                    for (Ticket(index), response) in responses {
                        if let (Some(copies), Response::Page(copy)) =
                            (copies.get_mut(index as usize), response)
                        {
                            copies.push((store, copy));
                        }
                    }
                }
                Err(why) => {
                    findings.problems.push(format!("store {store} {why}"));
                    self.links.retain(|(other, _)| *other != store);
                }
            }
        }
        copies
    }
}

async fn call(
    link: &mut Link,
    number: u64,
    spread: Spread,
    requests: Vec<(Ticket, Request)>,
) -> Result<Vec<(Ticket, Response)>, String> {
    let call = Call { number, spread: Some(spread), requests, ..Call::default() };
    link.sender.send(&protocol::encode(&call, 0));
    link.receiver.receive().await.map_err(|error| format!("does not answer: {error}"))?;
    match protocol::decode(link.receiver.next_frame().expect("a frame has arrived")) {
        Ok(Reply { outcome: Outcome::Served { spread: theirs, .. }, .. }) if theirs != spread => {
            Err("has begun to move its pages".into())
        }
        Ok(Reply { outcome: Outcome::Served { responses, .. }, .. }) => Ok(responses),
        Ok(Reply { outcome: Outcome::Abstained { reason }, .. }) => Err(reason),
        Ok(Reply { outcome: Outcome::Fenced, .. }) => Err("refuses to be read".into()),
        Err(error) => Err(format!("cannot be understood: {error}")),
    }
}
