//! `tidepool check`: reads every copy of every stored page, and has the nodes compare every table
//! with its indexes, while the cluster runs.
//!
//! Pages are read at different moments, so only what holds through any split is checked. A page's
//! lower fence never changes, and a new page is on a quorum before any stored page points to it.
//! So each level must read as one chain from the lowest key to the highest, and every link from the
//! level above must lead to a page of that chain, which starts where the link says. Or it leads
//! to a retired page, and a page is retired on a quorum before it leaves the chain.

mod copies;
mod walk;

use std::time::Duration;

use tidepool_server::{ClusterOptions, Operator, ServerError, progress_bar};

use crate::copies::Stores;

const TABLES: &str =
    "SELECT oid::text, relname::text FROM pg_class WHERE relkind = 'r' AND oid >= 16384";

#[derive(Debug, Default)]
pub struct Findings {
    pub tables: u64,
    pub trees: u64,
    pub pages: u64,
    /// Copies that were older than another, as they may be for a moment after any write.
    pub lagging_copies: u64,
    pub problems: Vec<String>,
}

pub async fn check(cluster: ClusterOptions) -> Result<Findings, ServerError> {
    let operator = Operator::new(cluster)?;
    let spread = operator.spread().await?;
    if spread.newcomer().is_some() {
        let reason = "pages are moving to new stores; let `tidepool add-stores` finish first";
        return Err(ServerError::Refused(reason.into()));
    }
    let (_, trees) = operator.inventory().await?;
    let progress = progress_bar("{spinner} {human_pos} pages: {wide_msg}", "pages");
    let mut findings = Findings::default();
    let mut stores = Stores::connect(&operator, spread, &mut findings).await;
    for (tree, name) in trees {
        progress.set_message(name.clone());
        walk::check_tree(tree, &name, &mut stores, &mut findings, &progress).await;
        findings.trees += 1;
    }
    progress.enable_steady_tick(Duration::from_millis(100));
    for table in operator.query(TABLES.into()).await?.chunks_exact(2) {
        let (id, name) = (&table[0], &table[1]);
        progress.set_message(format!("the indexes of {name}"));
        let sql = format!("SELECT tidepool_check_table(oid) FROM pg_class WHERE oid = {id}");
        match operator.query(sql).await {
            Ok(faults) => findings.problems.extend(faults),
            Err(error) => findings.problems.push(format!("{name} could not be checked: {error}")),
        }
        findings.tables += 1;
    }
    progress.finish_and_clear();
    Ok(findings)
}
