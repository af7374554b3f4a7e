//! An ambush for a commit's install. It goes to where the row was locked, and from there after the
//! row, whose page has split. That way is slow, so all that goes straight to the row overtakes it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{Change, Field, KeyRange, PageId};
use tidepool_btree::FIRST_LEAF;
use tidepool_txn::{Commit, LockMode, Premise, Reply, Request, RowKey, Scan, WaitPolicy, Write};

use super::Client;
use super::ambush::until;
use super::transaction::{Stop, Transaction};
use crate::network::{Place, Route};
use crate::tasks::TaskId;
use crate::time::millis;

const DELAY: Duration = millis(150);
/// Of half a page each. So many new leaves go to their homes.
const ROWS_FOR_A_SPLIT: usize = 48;

/// What comes before the install.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Overtaker {
    /// These two read at a guess from before the commit. The owner may ask the writer about its lock,
    /// and the answer overtakes the install too.
    Scan,
    Read,
    /// The tree is dropped, so the install may find its way gone.
    Drop,
}

impl Client {
    pub(super) async fn overtake_in_every_way(&mut self) -> Result<(), Stop> {
        for overtaker in [Overtaker::Scan, Overtaker::Read, Overtaker::Drop] {
            self.transact(async |transaction| transaction.be_overtaken(overtaker).await).await;
        }
        Ok(())
    }

    fn read_at_a_guess(
        &self,
        process: usize,
        (row, overtaker): (RowKey, Overtaker),
        is_committed: Rc<Cell<bool>>,
    ) -> TaskId {
        let read = async move |transaction: &mut Transaction| {
            transaction.patient = true;
            let Reply::Guess(snapshot) = transaction.ask(Request::Guess).await? else {
                return Ok(());
            };
            until(&transaction.client.world, |_| is_committed.get()).await;
            let scan = transaction.any_scan(row.tree, KeyRange::only(row.key.clone()), snapshot);
            let request = match overtaker {
                Overtaker::Scan => Request::Scan(Scan { is_guess: true, ..scan }),
                _ => Request::Read { rows: vec![row], snapshot, is_guess: true },
            };
            transaction.ask(request).await.map(drop)
        };
        self.accomplice(process, async move |client| _ = client.transact(read).await)
    }
}

impl Transaction<'_> {
    async fn be_overtaken(&mut self, overtaker: Overtaker) -> Result<(), Stop> {
        self.patient = true;
        let (world, other) = (self.client.world.clone(), self.client.any_other_node()?);
        let tree = self.new_tree()?;
        let row = self.client.workload.key(tree, &[ROWS_FOR_A_SPLIT]);
        let (mode, wait) = (LockMode::Update, WaitPolicy::Wait);
        self.ask(Request::Lock { rows: vec![row.clone()], mode, wait }).await?;
        let first_leaf = PageId { tree, number: FIRST_LEAF };
        let (owner, _) = world.with(|world| world.owner_of(first_leaf)).ok_or(Stop::GaveUp)?;

        let filler = vec![b'#'; world.with(|world| world.shape.node.cache.page_bytes) / 2];
        let Client { workload, random, .. } = &mut *self.client;
        let writes = (0..ROWS_FOR_A_SPLIT).map(|number| Write {
            row: workload.key(tree, &[number]),
            change: Change::Put(workload.row(random, &[Field::Bytes(&filler)])),
            claim: Premise::Any,
        });
        let fill = Request::Commit(Commit { writes: writes.collect(), ..Commit::default() });
        world.join(&[self.client.accomplice_asks(other, fill)]).await;
        world.sleep(DELAY).await;

        let is_committed = Rc::new(Cell::new(false));
        let reader = (overtaker != Overtaker::Drop).then(|| {
            self.client.read_at_a_guess(other, (row.clone(), overtaker), is_committed.clone())
        });
        world.sleep(millis(1)).await;
        let route = Route { from: Place::Node(self.client.process), to: Place::Node(owner) };
        world.with(|world| world.network.set_extra_delay(route, DELAY));
        let change = Change::Put(self.client.workload.row(&mut self.client.random, &[]));
        self.write(row, change, Premise::Held);
        let outcome = self.commit().await;
        is_committed.set(true);
        if overtaker == Overtaker::Drop && outcome.is_ok() {
            world.with(|world| world.drop_tree(tree));
        }
        world.sleep(DELAY).await;
        world.with(|world| world.network.set_extra_delay(route, Duration::ZERO));
        world.join(reader.as_slice()).await;
        outcome
    }
}
