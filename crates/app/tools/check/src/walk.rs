//! Walking one tree, depth first, with one chain of right links for each level.

use futures_util::future::join_all;
use indicatif::ProgressBar;
use tidepool_base::{Key, PageId, TreeId};
use tidepool_btree::{Link, Page, ROOT};

use crate::Findings;
use crate::copies::Copies;
use crate::examine::{Examined, read_and_examine};

/// For each reader.
const PAGES_PER_READ: usize = 32;

/// Ends the walk of a tree: it was dropped, or has a problem that hides the rest.
struct Stop;

struct Walk<'a, Stores> {
    tree: TreeId,
    name: &'a str,
    /// They read side by side.
    readers: &'a mut [Stores],
    findings: &'a mut Findings,
    progress: &'a ProgressBar,
    /// By level, where the chain goes on. `None` at its end.
    chains: Vec<Option<Link>>,
    /// By level, the first page, and the last that was visited and was not retired.
    ends: Vec<Option<(u64, u64)>>,
}

pub(crate) async fn check_tree(
    tree: TreeId,
    name: &str,
    readers: &mut [impl Copies],
    findings: &mut Findings,
    progress: &ProgressBar,
) {
    let (chains, ends) = Default::default();
    Walk { tree, name, readers, findings, progress, chains, ends }.run().await.ok();
}

impl<Stores: Copies> Walk<'_, Stores> {
    async fn run(&mut self) -> Result<(), Stop> {
        let root = self.read(&[ROOT]).await?.remove(0);
        let level = usize::from(root.level());
        (self.chains, self.ends) = (vec![None; level + 1], vec![None; level + 1]);
        self.visit(level, Link { start: Key::new(), page: ROOT }, root).await?;
        for level in (0..level).rev() {
            self.follow_chain(level, None).await?;
        }
        Ok(())
    }

    async fn visit(&mut self, level: usize, link: Link, page: Page) -> Result<(), Stop> {
        if usize::from(page.level()) != level || page.range.start != link.start {
            return Err(self.report(link.page, "is not where the link to it says"));
        }
        let right = page.range.end.clone().zip(page.right);
        self.chains[level] = right.map(|(start, page)| Link { start, page });
        if page.retired().is_none() {
            self.ends[level].get_or_insert((link.page, link.page)).1 = link.page;
        }

        let Some(inner) = page.inner() else { return Ok(()) };
        let links = (0..inner.link_count()).map(|index| inner.link(index));
        let links: Vec<_> = links.map(|(start, page)| Link { start: start.into(), page }).collect();
        for links in links.chunks(PAGES_PER_READ * self.readers.len()) {
            let numbers: Vec<_> = links.iter().map(|link| link.page).collect();
            for (link, child) in links.iter().zip(self.read(&numbers).await?) {
                // If it is still in the chain, it is visited from there.
                if child.retired().is_some() && child.range.start == link.start {
                    continue;
                }
                if !link.start.is_empty() {
                    self.follow_chain(level - 1, Some(&link.start)).await?;
                    if self.chains[level - 1].as_ref().is_none_or(|next| next.page != link.page)
                        && !self.is_reached_now(level - 1, link).await?
                    {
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

    /// Reads the chain again, from a page that is still in it.
    async fn is_reached_now(&mut self, level: usize, link: &Link) -> Result<bool, Stop> {
        let Some((first, last)) = self.ends[level] else { return Ok(false) };
        let mut page = self.read(&[last]).await?.remove(0);
        if page.retired().is_some() {
            page = self.read(&[first]).await?.remove(0);
        }
        while let Some((end, right)) = page.range.end.take().zip(page.right) {
            if end >= link.start || end <= page.range.start {
                return Ok(right == link.page);
            }
            page = self.read(&[right]).await?.remove(0);
            if page.range.start != end {
                break;
            }
        }
        Ok(false)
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
        let shares = self.readers.iter_mut().zip(ids.chunks(PAGES_PER_READ));
        let (all, problems): (Vec<_>, Vec<_>) =
            join_all(shares.map(|(reader, ids)| read_and_examine(reader, ids)))
                .await
                .into_iter()
                .unzip();
        self.findings.problems.extend(problems.into_iter().flatten());
        let mut pages = Vec::new();
        for (&number, Examined { page, is_dropped, faults, lagging_copies }) in
            numbers.iter().zip(all.into_iter().flatten())
        {
            faults.iter().for_each(|fault| _ = self.report(number, fault));
            self.findings.lagging_copies += lagging_copies;
            self.findings.dropped.extend(is_dropped.then_some(self.tree));
            pages.push(page.ok_or(Stop)?);
        }
        self.findings.pages += pages.len() as u64;
        self.progress.inc(pages.len() as u64);
        Ok(pages)
    }

    fn report(&mut self, number: u64, problem: &str) -> Stop {
        self.findings
            .problems
            .push(format!("{}: page {}/{number} {problem}", self.name, self.tree));
        Stop
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use futures_util::FutureExt;
    use tidepool_base::storage::{PageVersion, PageWrite};
    use tidepool_base::{Epoch, KeyRange, StoreId};
    use tidepool_btree::FIRST_LEAF;
    use tidepool_store_client::protocol::{PageCopy, Piece};

    use super::*;

    /// Each read of a page finds its next version, if it has one.
    struct Changing(BTreeMap<u64, Vec<Page>>);

    impl Copies for Changing {
        fn quorum(&self) -> usize {
            1
        }

        async fn read(
            &mut self,
            ids: &[PageId],
            _: &mut Findings,
        ) -> Vec<Vec<(StoreId, PageCopy)>> {
            let read = |id: &PageId| {
                let versions = self.0.get_mut(&id.number).unwrap();
                let mut page =
                    if versions.len() > 1 { versions.remove(0) } else { versions[0].clone() };
                let version = PageVersion { epoch: Epoch(1), counter: 1 };
                let piece = Piece::of(version, PageWrite::Image(page.take_image().into()));
                vec![(StoreId(0), PageCopy::Sent(piece))]
            };
            ids.iter().map(read).collect()
        }
    }

    fn link(start: &str, page: u64) -> Link {
        Link { start: start.as_bytes().into(), page }
    }

    fn between(page: Page, start: &str, right: Option<Link>) -> Page {
        let (end, right) = right.map(|link| (link.start, link.page)).unzip();
        Page { range: KeyRange { start: start.as_bytes().into(), end }, right, ..page }
    }

    /// The second parent links to the leaf 21. The first leaf has these right links, one for each read.
    fn problems(rights: &[Link]) -> Vec<String> {
        let leaf = |start, right| between(Page::initial(FIRST_LEAF).unwrap(), start, right);
        let parent =
            |start, page, right| between(Page::root(1, &[link(start, page)]), start, right);
        let stores = Changing(BTreeMap::from([
            (ROOT, vec![Page::root(2, &[link("", 10), link("m", 11)])]),
            (10, vec![parent("", FIRST_LEAF, Some(link("m", 11)))]),
            (11, vec![parent("m", 21, None)]),
            (FIRST_LEAF, rights.iter().map(|right| leaf("", Some(right.clone()))).collect()),
            (21, vec![leaf("m", Some(link("t", 22)))]),
            (22, vec![leaf("t", None)]),
        ]));
        let (mut findings, progress) = (Findings::default(), ProgressBar::hidden());
        check_tree(TreeId(2000), "t", &mut [stores], &mut findings, &progress)
            .now_or_never()
            .unwrap();
        findings.problems
    }

    #[test]
    fn a_leaf_that_splits_between_two_reads_is_no_break() {
        assert_eq!(problems(&[link("t", 22), link("m", 21)]), [""; 0]);
        assert_eq!(problems(&[link("t", 22)]), ["t: page 2000/21 is not reached from its left"]);
    }
}
