//! `tidepool check`: reads every copy of every stored page, and has the nodes compare every table
//! with its indexes, while the cluster runs.
//!
//! Pages are read at different moments, so only what holds through any split is checked. A page's
//! lower fence never changes, and a new page is on a quorum before any stored page points to it.
//! So each level must read as one chain from the lowest key to the highest, and every link from the
//! level above must lead to a page of that chain, which starts where the link says. Or it leads
//! to a retired page, and a page is retired on a quorum before it leaves the chain. What was read of a
//! chain before the link to a page may lack that page, so a break is reported only if it is read again.

mod copies;
mod examine;
mod prepared;
mod walk;

use std::time::Duration;

use futures_util::future::join;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use tidepool_base::TreeId;
use tidepool_catalog::ObjectId;
use tidepool_server::{ClusterOptions, Operator, ServerError, progress_bar};

use crate::copies::Stores;
use crate::prepared::Patience;

/// Each has links of its own to the stores, and decodes on a thread of its own.
const READERS: usize = 12;
/// One thread makes the handshakes, and with many more the last would pass for stores that don't answer.
const DIALS_AT_ONCE: usize = 256;
/// Between the tries of a query.
const PAUSES: [Duration; 3] = [Duration::ZERO, Duration::from_millis(300), Duration::from_secs(1)];
const DATABASES: &str = "SELECT oid::text, datname::text FROM pg_database";
const TABLES: &str =
    "SELECT oid::text, relname::text FROM pg_class WHERE relkind IN ('r', 'm') AND oid >= 16384";

#[derive(Debug, Default)]
pub struct Findings {
    pub tables: u64,
    pub trees: u64,
    pub pages: u64,
    /// Copies that were older than another, as they may be for a moment after any write.
    pub lagging_copies: u64,
    pub problems: Vec<String>,
    /// The trees that some store has freed.
    dropped: Vec<TreeId>,
}

pub async fn check(cluster: ClusterOptions) -> Result<Findings, ServerError> {
    let operator = Operator::new(cluster)?;
    let map = operator.map().await?;
    let trees = operator.inventory().await?.names;
    let progress = progress_bar("{spinner} {human_pos} pages: {wide_msg}", "pages");
    let (mut findings, mut of_tables) = (Findings::default(), Findings::default());
    let pages = async {
        let connect = async |_| {
            let mut findings = Findings::default();
            (Stores::connect(&operator, map.clone(), &mut findings).await, findings.problems)
        };
        let at_once = (DIALS_AT_ONCE / map.stores.len().max(1)).max(1);
        let (mut readers, problems): (Vec<_>, Vec<_>) =
            stream::iter(0..READERS).map(connect).buffered(at_once).unzip().await;
        findings.problems = problems.concat();
        for (tree, name) in trees {
            progress.set_message(name.clone());
            walk::check_tree(tree, &name, &mut readers, &mut findings, &progress).await;
            findings.trees += 1;
        }
    };
    let tables = async {
        let mut patience = Patience::default();
        for database in
            insist(async || operator.query(DATABASES.into()).await).await?.chunks_exact(2)
        {
            let id = parse_id(&database[0])?;
            check_tables(&operator, id, &database[1], &mut of_tables, &mut patience, &progress)
                .await?;
        }
        Ok::<(), ServerError>(())
    };
    progress.enable_steady_tick(Duration::from_millis(100));
    join(pages, tables).await.1?;
    progress.finish_and_clear();
    if !findings.dropped.is_empty() {
        let present = operator.inventory().await?;
        let lost = findings.dropped.iter().filter_map(|&tree| present.published_name(tree));
        let describe =
            |name| format!("{name}: the stores have freed its pages, though it is in use");
        findings.problems.extend(lost.map(describe));
    }
    // Each reader reports a store that fails.
    let mut seen = std::collections::BTreeSet::new();
    findings.problems.retain(|problem| seen.insert(problem.clone()));
    findings.problems.extend(of_tables.problems);
    Ok(Findings { tables: of_tables.tables, ..findings })
}

fn parse_id(text: &str) -> Result<ObjectId, ServerError> {
    text.parse().map(ObjectId).map_err(|_| ServerError::Refused(format!("{text:?} is no id")))
}

/// A node that fails, or a schema that changes, says nothing about the data. Each try goes to another shard.
async fn insist<T>(ask: impl AsyncFn() -> Result<T, ServerError>) -> Result<T, ServerError> {
    for pause in PAUSES {
        match ask().await {
            Ok(answer) => return Ok(answer),
            Err(_) => tokio::time::sleep(pause).await,
        }
    }
    ask().await
}

async fn check_tables(
    operator: &Operator,
    database: ObjectId,
    database_name: &str,
    findings: &mut Findings,
    patience: &mut Patience,
    progress: &ProgressBar,
) -> Result<(), ServerError> {
    // It may have been dropped since it was listed.
    let query = async |sql: &str| match insist(async || {
        operator.query_in(database, sql.into()).await
    })
    .await
    {
        Err(error) => {
            let listing = format!("{DATABASES} WHERE oid = {}", database.0);
            if operator.query(listing).await?.is_empty() { Ok(Vec::new()) } else { Err(error) }
        }
        texts => texts,
    };
    let place = match database {
        ObjectId::FIRST_DATABASE => String::new(),
        _ => format!("in the database {database_name}, "),
    };
    for table in query(TABLES).await?.chunks_exact(2) {
        let (id, name) = (parse_id(&table[0])?, &table[1]);
        progress.set_message(format!("{place}the indexes of {name}"));
        let comparing = insist(async || match operator.check_table(database, id).await {
            Err(_) if query(&format!("{TABLES} AND oid = {}", id.0)).await?.is_empty() => {
                Ok(Vec::new())
            }
            faults => faults,
        });
        let (faults, is_given_up) = tokio::select! {
            faults = comparing => (faults.map_err(|error| error.to_string()), false),
            why = patience.run_out_on(operator, id) => (Err(why), true),
        };
        if is_given_up {
            prepared::give_up_on(operator, id).await;
        }
        let faults =
            faults.unwrap_or_else(|why| vec![format!("{name} could not be checked: {why}")]);
        findings.problems.extend(faults.into_iter().map(|fault| format!("{place}{fault}")));
        findings.tables += 1;
    }
    Ok(())
}
