//! A worker's run of a fragment.
//!
//! The input of an exchange is a *stage*. All workers run the stages in one order, each to its end, and begin the next
//! when they have had all the rows of the last.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidepool_types::{Result, SqlError};

use super::outbox::Outbox;
use super::{Brief, PROFILE_STREAM, Station};
use crate::Host;
use crate::bloom::{self, BloomFilter};
use crate::execute::explain::Profile;
use crate::execute::operator::Cursor;
use crate::execute::run::Run;
use crate::node::{Exchange, KeyFilter, Kind, Node, Program, Route, Threshold};
use crate::parse::with_room;
use crate::workers::Team;

/// The job of a query's worker.
pub async fn run_fragment(host: &mut dyn Host, team: &Rc<Team>, brief: &[u8]) -> Result<()> {
    let Brief { fragment, parameters, mut filter_ids, is_profiled } =
        crate::workers::decode_brief(brief)?;
    host.catalog_session().current().await?;
    let mut stages = Stages { program: &fragment, seen: BTreeSet::new(), order: Vec::new() };
    stages.add(&fragment.root, None);

    let mut run = Run::new(&fragment, host);
    run.parameters = parameters.into_owned();
    run.profile = is_profiled.then(Profile::default);
    run.station = Some(Box::new(Station::new(team.clone(), run.reservation())));
    run.begin(host.transaction().view(), host);
    let _current = run.view().make_current();
    let mut tallies = BTreeMap::new();
    for (node, exchange, condition) in stages.order {
        if condition.is_some_and(|it| tallies.get(&it.tally) < Some(&it.rows)) {
            continue;
        }
        let is_void = run_stage(node, exchange, &mut run, host).await?;
        if let Some(tally) = exchange.tally {
            let counts = run.station_mut().take_bytes(tally).await?.concat();
            tallies
                .insert(tally, counts.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).sum());
        }
        for (filter, is_void) in exchange.filters.iter().zip(is_void) {
            let id = filter_ids.pop().ok_or_else(|| SqlError::internal("a filter has no id"))?;
            make_filter(filter, id, is_void, &mut run).await?;
        }
        let is_receiver = match exchange.route {
            Route::Leader => false,
            Route::First => team.me() == 0,
            Route::Hash(_) | Route::Everyone | Route::InTurn => true,
        };
        if is_receiver {
            run.station_mut().wait_for_end(exchange.stream).await?;
        }
    }
    if let Some(profile) = &mut run.profile {
        let mut counts = Vec::new();
        fragment.for_each(&mut |node| counts.push(*profile.of(node)));
        let report = postcard::to_stdvec(&counts).map_err(SqlError::internal)?;
        [report, Vec::new()]
            .into_iter()
            .for_each(|it| team.send(team.leader(), PROFILE_STREAM, it));
    }
    Ok(())
}

/// Returns [`Outbox::is_void`].
async fn run_stage<'p>(
    node: &'p Node,
    exchange: &'p Exchange,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Vec<bool>> {
    let team = run.station().team.clone();
    let (mut outbox, mut input) = (Outbox::new(node, exchange, &team), Cursor::below(node));
    with_room(|| input.open(run));
    loop {
        let step = with_room(|| outbox.pump(&mut input, &team, run, host));
        match run.ended(step).transpose()? {
            Some(true) => {}
            Some(false) => break,
            None => run.wait(host).await?,
        }
        let station = run.station_mut();
        station.take_in().await?;
        while team.is_congested() {
            station.wait().await?;
        }
        host.transaction().courtesy().give_way().await;
    }
    outbox.finish(&team).map(|()| outbox.is_void)
}

/// Each worker makes one part, of the keys that it was sent, and sends that to all. A part of nothing calls it off.
async fn make_filter(filter: &KeyFilter, id: u64, is_void: bool, run: &mut Run<'_>) -> Result<()> {
    let station = run.station_mut();
    let part = bloom::part_of(&station.take_bytes(filter.stream).await?.concat());
    for worker in 0..station.team.size() {
        let packets = (!is_void).then(|| part.clone()).into_iter().chain([Vec::new()]);
        packets.for_each(|bytes| station.team.send(worker, filter.stream + 1, bytes));
    }
    let parts = station.take_bytes(filter.stream + 1).await?;
    if parts.iter().any(Vec::is_empty) {
        return Ok(());
    }
    let whole = Rc::new(BloomFilter::of_parts(id, &parts));
    let attachment = postcard::to_stdvec(&*whole).map_err(SqlError::internal)?;
    run.view().transaction().attach(attachment).await?;
    run.program.for_each(&mut |node| {
        if matches!(&node.kind, Kind::Scan(scan) if scan.key_filters.contains(&filter.stream)) {
            run.keep_filter(node, filter.slot, whole.clone());
        }
    });
    Ok(())
}

/// Puts each exchange after those that it reads, and after those that filter its scans.
struct Stages<'p> {
    program: &'p Program,
    /// The trees of subqueries and CTEs.
    seen: BTreeSet<*const Node>,
    order: Vec<(&'p Node, &'p Exchange, Option<Threshold>)>,
}

impl<'p> Stages<'p> {
    fn add(&mut self, node: &'p Node, mut condition: Option<Threshold>) {
        if let Kind::Exchange(exchange) = &node.kind {
            condition = condition.or(exchange.condition);
        }
        let informs_others = |it: &Node| matches!(&it.kind, Kind::Exchange(it) if !it.filters.is_empty() || it.tally.is_some());
        let mut inputs = Vec::from_iter(&node.inputs);
        if !inputs.first().is_some_and(|first| informs_others(first)) {
            inputs.reverse();
        }
        inputs.into_iter().for_each(|input| with_room(|| self.add(input, condition)));
        let program = self.program;
        let mut trees =
            Vec::from_iter(node.kind.subqueries().iter().map(|id| &program.subqueries[*id].node));
        if let Kind::ReadCte { id, .. } = node.kind {
            trees.push(&program.ctes[id].node);
        }
        for tree in trees {
            if self.seen.insert(tree) {
                with_room(|| self.add(tree, None));
            }
        }
        if let Kind::Exchange(exchange) = &node.kind {
            self.order.push((node, exchange, condition));
        }
    }
}
