//! Walking one tree, depth first, with one chain of right links for each level.

use indicatif::ProgressBar;
use tidepool_base::{Key, PageId, StoreId, TreeId};
use tidepool_btree::{Link, Page, ROOT};
use tidepool_store_client::protocol::PageCopy;

use crate::Findings;
use crate::copies::Stores;

const PAGES_PER_READ: usize = 32;

/// Ends the walk of a tree: it was dropped, or has a problem that hides the rest.
struct Stop;

struct Walk<'a> {
    tree: TreeId,
    name: &'a str,
    stores: &'a mut Stores,
    findings: &'a mut Findings,
    progress: &'a ProgressBar,
    /// By level, where the chain goes on. `None` at its end.
    chains: Vec<Option<Link>>,
}

pub(crate) async fn check_tree(
    tree: TreeId,
    name: &str,
    stores: &mut Stores,
    findings: &mut Findings,
    progress: &ProgressBar,
) {
    Walk { tree, name, stores, findings, progress, chains: Vec::new() }.run().await.ok();
}

impl Walk<'_> {
    async fn run(&mut self) -> Result<(), Stop> {
        let root = self.read(&[ROOT]).await?.remove(0);
        let level = usize::from(root.level());
        self.chains = vec![None; level + 1];
        self.visit(level, Link { start: Key::new(), page: ROOT }, root).await?;
        for level in (0..level).rev() {
            self.follow_chain(level, None).await?;
        }
        Ok(())
    }

    async fn visit(&mut self, level: usize, link: Link, page: Page) -> Result<(), Stop> {
        if let Some(flaw) = page.flaw() {
            return Err(self.report(link.page, flaw));
        } else if usize::from(page.level()) != level || page.range.start != link.start {
            return Err(self.report(link.page, "is not where the link to it says"));
        }
        let right = page.range.end.clone().zip(page.right);
        self.chains[level] = right.map(|(start, page)| Link { start, page });

        let Some(inner) = page.inner() else { return Ok(()) };
        let links = (0..inner.link_count()).map(|index| inner.link(index));
        let links: Vec<_> = links.map(|(start, page)| Link { start: start.into(), page }).collect();
        for links in links.chunks(PAGES_PER_READ) {
            let numbers: Vec<_> = links.iter().map(|link| link.page).collect();
            for (link, child) in links.iter().zip(self.read(&numbers).await?) {
                // If it is still in the chain, it is visited from there.
                if child.retired().is_some() && child.range.start == link.start {
                    continue;
                }
                if !link.start.is_empty() {
                    self.follow_chain(level - 1, Some(&link.start)).await?;
                    if self.chains[level - 1].as_ref().is_none_or(|next| next.page != link.page) {
                        if self.read(&[link.page]).await?[0].retired().is_some() {
                            continue;
                        }
                        return Err(self.report(link.page, "is not reached from its left"));
                    }
                }
                Box::pin(self.visit(level - 1, link.clone(), child)).await?;
            }
        }
        Ok(())
    }

    /// Visits the pages before `until` that the level above has no link to yet.
    async fn follow_chain(&mut self, level: usize, until: Option<&Key>) -> Result<(), Stop> {
        while let Some(next) =
            self.chains[level].take_if(|next| until.is_none_or(|key| next.start < *key))
        {
            let page = self.read(&[next.page]).await?.remove(0);
            Box::pin(self.visit(level, next, page)).await?;
        }
        Ok(())
    }

    async fn read(&mut self, numbers: &[u64]) -> Result<Vec<Page>, Stop> {
        let ids: Vec<_> =
            numbers.iter().map(|&number| PageId { tree: self.tree, number }).collect();
        let mut pages = Vec::new();
        for (&id, mut copies) in ids.iter().zip(self.stores.read(&ids, self.findings).await) {
            // A store leaves out the bytes of what does not fit into its reply.
            if copies.iter().any(|(_, copy)| matches!(copy, PageCopy::Held(_))) {
                copies = self.stores.read(&[id], self.findings).await.remove(0);
            }
            pages.push(self.compare(id.number, &copies)?);
        }
        self.findings.pages += pages.len() as u64;
        self.progress.inc(pages.len() as u64);
        Ok(pages)
    }

    /// The newest of a page's copies.
    fn compare(&mut self, number: u64, copies: &[(StoreId, PageCopy)]) -> Result<Page, Stop> {
        let mut sent = Vec::new();
        for (store, copy) in copies {
            match copy {
                PageCopy::Sent(piece) => sent.push(piece),
                PageCopy::Lost(_) => {
                    _ = self.report(number, &format!("is damaged on store {store}"))
                }
                PageCopy::Dropped => return Err(Stop),
                PageCopy::Absent | PageCopy::Held(_) => {}
            }
        }
        if copies.len() < self.stores.layout.quorum() {
            return Err(self.report(number, "cannot be read from a quorum of stores"));
        }
        sent.sort_by_key(|piece| piece.version);
        if sent
            .windows(2)
            .any(|two| two[0].version == two[1].version && two[0].bytes != two[1].bytes)
        {
            return Err(self.report(number, "has copies of one version that differ"));
        }
        let Some(newest) = sent.last() else {
            return Page::initial(number).ok_or_else(|| self.report(number, "is on no store"));
        };
        let current = sent.iter().filter(|piece| piece.version == newest.version).count();
        self.findings.lagging_copies += (copies.len() - current) as u64;
        Page::from_stored(&newest.bytes)
            .map_err(|why| self.report(number, &format!("cannot be decoded: {why}")))
    }

    fn report(&mut self, number: u64, problem: &str) -> Stop {
        self.findings
            .problems
            .push(format!("{}: page {}/{number} {problem}", self.name, self.tree));
        Stop
    }
}
