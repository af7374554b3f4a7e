//! What a page's copies show by themselves, without its neighbours.

use tidepool_base::{PageId, StoreId};
use tidepool_btree::Page;
use tidepool_store_client::protocol::PageCopy;

use crate::Findings;
use crate::copies::Copies;

#[derive(Default)]
pub(crate) struct Examined {
    /// The newest copy, without its rows. There is none if the tree was dropped, or a fault hides the page.
    pub page: Option<Page>,
    pub is_dropped: bool,
    pub faults: Vec<String>,
    pub lagging_copies: u64,
}

/// With the problems that it has had with stores.
pub(crate) async fn read_and_examine(
    stores: &mut impl Copies,
    ids: &[PageId],
) -> (Vec<Examined>, Vec<String>) {
    let (mut findings, quorum) = (Findings::default(), stores.quorum());
    let mut all = stores.read(ids, &mut findings).await;
    for (&id, copies) in ids.iter().zip(&mut all) {
        // A store leaves out the bytes of what does not fit into its reply.
        if copies.iter().any(|(_, copy)| matches!(copy, PageCopy::Held(_))) {
            *copies = stores.read(&[id], &mut findings).await.remove(0);
        }
    }
    let all = Vec::from_iter(ids.iter().map(|id| id.number).zip(all));
    let work =
        move || all.iter().map(|(number, copies)| examine(*number, copies, quorum)).collect();
    match ids {
        [_] | [_, _] => (work(), findings.problems),
        _ => {
            (tokio::task::spawn_blocking(work).await.expect("it does not panic"), findings.problems)
        }
    }
}

fn examine(number: u64, copies: &[(StoreId, PageCopy)], quorum: usize) -> Examined {
    let (mut examined, mut sent) = (Examined::default(), Vec::new());
    for (store, copy) in copies {
        match copy {
            PageCopy::Sent(piece) => sent.push(piece),
            PageCopy::Lost(_) => examined.faults.push(format!("is damaged on store {store}")),
            PageCopy::Dropped => return Examined { is_dropped: true, ..examined },
            PageCopy::Absent | PageCopy::Held(_) => {}
        }
    }
    sent.sort_by_key(|piece| piece.version);
    let differ =
        sent.windows(2).any(|two| two[0].version == two[1].version && two[0].bytes != two[1].bytes);
    let newest = match sent.last() {
        _ if copies.len() < quorum => Err("cannot be read from a quorum of stores".into()),
        _ if differ => Err("has copies of one version that differ".into()),
        None => Page::initial(number).ok_or_else(|| "is on no store".into()),
        Some(newest) => {
            let current = sent.iter().filter(|piece| piece.version == newest.version).count();
            examined.lagging_copies = (copies.len() - current) as u64;
            Page::from_stored(&newest.bytes).map_err(|why| format!("cannot be decoded: {why}"))
        }
    };
    match newest.and_then(|page| page.flaw().map_or(Ok(page), |flaw| Err(flaw.into()))) {
        Ok(mut page) => {
            page.leaf_mut().map(std::mem::take);
            examined.page = Some(page);
        }
        Err(fault) => examined.faults.push(fault),
    }
    examined
}
