//! The way back: after a cutover the old PostgreSQL subscribes to tidepool, and `tidepool go-back` returns to it.
//!
//! **Invariant.** At most one side is open. PostgreSQL opens in the transaction that drops its subscription, and
//! tidepool is opened again only by a run that holds the lock on PostgreSQL and still sees that subscription.

mod bodies;
pub(crate) mod closing;
mod coverage;
mod definitions;
mod policies;
mod reprint;
mod rights;
mod sequences;
pub(crate) mod setup;
mod subscription;
mod suspension;

use std::time::{Duration, Instant};

use postgres::Client;

use self::subscription::Subscription;
use self::suspension::{Guards, Suspended};
use crate::address::{Address, SILENCE, limit_lock_waits};
use crate::comparison::{self, Comparison, EqualTables, Exemptions};
use crate::interruption::{self, Deferral};
use crate::inventory::objects;
use crate::notes::Note;
use crate::rows::{Table, list_tables};
use crate::{CutOver, Error, News, fence};

/// Of the publication and the subscription. The slot, and a role on each side, have a random word after it.
pub(crate) const NAME: &str = "tidepool_way_back";
/// The advisory lock on PostgreSQL of whoever goes back.
const RETURNER: i64 = 0x7469_6465_0005;
const POLL: Duration = Duration::from_millis(10);
/// Tidepool is closed only when PostgreSQL is at most this far behind.
const MOST_LAG: Duration = Duration::from_secs(1);
const MOST_SILENCE: Duration = Duration::from_secs(120);

#[derive(Clone, clap::Args)]
#[command(
    after_help = "Passwords are best left out of the URLs. PostgreSQL's is then PGPASSWORD, and tidepool's is TIDEPOOL_PASSWORD."
)]
pub struct GoBackOptions {
    /// The database that was imported with --way-back, as postgres://USER@HOST:PORT/DATABASE
    #[arg(env = "TIDEPOOL_IMPORT_FROM", hide_env_values = true)]
    postgres: String,
    /// Where it was imported to
    #[arg(long, env = "TIDEPOOL_IMPORT_TO", hide_env_values = true)]
    #[arg(default_value = "postgres://tidepool@127.0.0.1:5433/tidepool")]
    from: String,
    /// Do without tidepool, which is down for good, and so without the commits that it has not sent
    #[arg(long, env = "TIDEPOOL_GO_BACK_ACCEPT_LOSS")]
    accept_loss: bool,
    /// Without tidepool, what becomes of the triggers' modes, forced row security and owners' revoked privileges that the cutover suspended
    #[arg(long, env = "TIDEPOOL_GO_BACK_SUSPENDED", value_name = "CHOICE")]
    suspended: Option<Suspended>,
    /// Go back though PostgreSQL still has rights, passwords or definitions that were revoked or changed on tidepool
    #[arg(long, env = "TIDEPOOL_GO_BACK_ACCEPT_OLD_RIGHTS")]
    accept_old_rights: bool,
    /// How many pieces to compare at once
    #[arg(long, env = "TIDEPOOL_JOBS", default_value_t = 8)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    #[command(flatten)]
    exemptions: Exemptions,
}

/// Can be run again if it fails. Returns `None` if an earlier run has gone back.
pub fn go_back(options: &GoBackOptions, tell: &dyn Fn(News<'_>)) -> Result<Option<CutOver>, Error> {
    let (old, new) = (Address::of_source(&options.postgres)?, Address::of_target(&options.from)?);
    let mut postgres = connect_alone(&old)?;
    let Some(subscription) = Subscription::find(&mut postgres)? else {
        let slot = Note::Returned.read(&mut postgres)?.ok_or(Error::Unfit(
            "this database does not follow tidepool; it must have been cut over with --way-back"
                .into(),
        ))?;
        fence::remove(&mut postgres, tell);
        if !options.accept_loss {
            tidy(&new, &slot, tell);
        }
        return Ok(None);
    };
    if options.accept_loss {
        return accepting_loss(&old, &new, postgres, &subscription, options.suspended, tell)
            .map(Some);
    }
    let mut tidepool = new.connect()?;
    limit_lock_waits(&mut tidepool)?;
    subscription.check_publisher(&mut tidepool)?;
    subscription.check_password(&mut postgres, &new)?;
    closing::reopen(&mut tidepool, &subscription.slot, tell)?;
    let mut run = Return { old: &old, new: &new, options, tell, postgres, tidepool, subscription };
    run.prepare()?;
    let (_deferral, began, slot) =
        (Deferral::begin()?, Instant::now(), run.subscription.slot.clone());
    let comparison = run.switch().inspect_err(|_| recover(&old, &new, tell))?;
    let pause = began.elapsed();
    tidy(&new, &slot, tell);
    Ok(Some(CutOver { pause, comparison }))
}

struct Return<'a> {
    old: &'a Address,
    new: &'a Address,
    options: &'a GoBackOptions,
    tell: &'a dyn Fn(News<'_>),
    /// Holds the [`RETURNER`] lock.
    postgres: Client,
    tidepool: Client,
    subscription: Subscription,
}

impl Return<'_> {
    /// Tries all that can be tried while tidepool is open, so as not to close it in vain.
    fn prepare(&mut self) -> Result<(), Error> {
        let Return { postgres, tidepool, subscription, options, tell, .. } = self;
        subscription.check_health(tidepool)?;
        let left_behind = coverage::check(postgres, tidepool, &options.exemptions)?;
        let old_rights = rights::only_on_postgres(postgres, tidepool)?;
        if !old_rights.is_empty() && !options.accept_old_rights {
            return Err(Error::OldRights(old_rights));
        }
        old_rights.iter().for_each(|it| tell(News::Warning(&format!("PostgreSQL still has {it}"))));
        check_definitions(postgres, tidepool, options)?
            .iter()
            .for_each(|it| tell(News::Warning(it)));
        subscription.await_copies(postgres)?;
        while subscription.catch_up(postgres, tidepool)? > MOST_LAG {
            tell(News::Progress("PostgreSQL is catching up."));
        }
        suspension::rehearse(postgres, &Guards::read(tidepool)?)?;
        sequences::copy(tidepool, postgres, &left_behind)?;
        let all = list_tables(postgres)?;
        let size = comparison::describe_size(&self.tables_to_compare(&all)?);
        (self.tell)(News::Progress(&format!(
            "Closing tidepool, to compare {size}. Ctrl-C opens it again, and --skip-comparison does without that proof."
        )));
        Ok(())
    }

    /// Its connections end with it, and so does the lock.
    fn switch(mut self) -> Result<Comparison, Error> {
        let Return { postgres, tidepool, subscription, tell, .. } = &mut self;
        closing::close(tidepool, &subscription.slot, tell)?;
        subscription.catch_up(postgres, tidepool)?;
        let last_commit = subscription.last_commit(postgres)?;
        let all = list_tables(postgres)?;
        let equal = self.compare(&all)?;

        let Return { postgres, tidepool, subscription, options, tell, .. } = &mut self;
        let left_behind = coverage::check(postgres, tidepool, &options.exemptions)?;
        // A migration may have come since they were first compared.
        check_definitions(postgres, tidepool, options)?;
        sequences::copy(tidepool, postgres, &left_behind)?;
        subscription.catch_up(postgres, tidepool)?;
        if subscription.last_commit(postgres)? != last_commit {
            return Err(Error::Unfit(
                "a superuser has written to tidepool though it was closed; stop it, and go back again".into(),
            ));
        }
        let guards = Guards::read(tidepool)?;
        interruption::check()?;
        open(postgres, subscription, &guards, tell)?;
        let mut comparison = Comparison::of(all, &equal);
        comparison.not_compared.extend(left_behind);
        Ok(comparison)
    }

    fn tables_to_compare<'t>(&mut self, all: &'t [Table]) -> Result<Vec<&'t Table>, Error> {
        let ours = coverage::table_names(&mut self.postgres, &mut self.tidepool)?;
        let is_wanted = |name| ours.contains(name) && !self.options.exemptions.has(name);
        Ok(all.iter().filter(|table| is_wanted(table.quoted_name.as_str())).collect())
    }

    fn compare(&mut self, all: &[Table]) -> Result<EqualTables, Error> {
        let (tables, old, jobs) =
            (self.tables_to_compare(all)?, self.old, self.options.jobs.into());
        let (mut equal, mut different) = (EqualTables::new(), Vec::new());
        for (table, [theirs, ours]) in
            comparison::checksums(&tables, || old.connect(), self.new, jobs)?
        {
            if theirs == ours {
                equal.insert(table.relation, ours.rows);
            } else {
                let name = &table.quoted_name;
                different.push(format!("{name} ({} rows for {})", theirs.rows, ours.rows));
            }
        }
        if different.is_empty() { Ok(equal) } else { Err(Error::Diverged(different)) }
    }
}

/// Returns the differences that the operator consents to.
fn check_definitions(
    postgres: &mut Client,
    tidepool: &mut Client,
    options: &GoBackOptions,
) -> Result<Vec<String>, Error> {
    let differences = definitions::that_differ(postgres, tidepool)?;
    match differences.is_empty() || options.accept_old_rights {
        true => Ok(differences),
        false => Err(Error::OtherDefinitions(differences)),
    }
}

/// Once it has the lock, whatever an earlier run sent to PostgreSQL has committed or failed.
fn connect_alone(postgres: &Address) -> Result<Client, Error> {
    let mut client = postgres.connect()?;
    limit_lock_waits(&mut client)?;
    match client.batch_execute(&format!("SELECT pg_advisory_lock({RETURNER})")) {
        Err(error) if error.code() == Some(&postgres::error::SqlState::LOCK_NOT_AVAILABLE) => {
            Err(Error::Unfit(
                "another go-back is at work; if it is gone, end its session on PostgreSQL".into(),
            ))
        }
        outcome => Ok(outcome.map(|()| client)?),
    }
}

/// After a failure with tidepool closed.
fn recover(old: &Address, new: &Address, tell: &dyn Fn(News<'_>)) {
    let outcome =
        connect_alone(old).and_then(|mut postgres| match Subscription::find(&mut postgres)? {
            Some(subscription) => closing::reopen(&mut new.connect()?, &subscription.slot, tell),
            None => Err(Error::Unfit("PostgreSQL no longer follows it".into())),
        });
    if let Err(error) = outcome {
        tell(News::Warning(&format!(
            "tidepool stays closed: {error}. Run go-back again, which opens one of the two"
        )));
    }
}

/// PostgreSQL is open by now, so the return has succeeded whatever happens here.
fn tidy(tidepool: &Address, slot: &str, tell: &dyn Fn(News<'_>)) {
    let outcome = tidepool.connect().and_then(|mut tidepool| {
        if closing::is_closed_for(&mut tidepool, slot)? {
            setup::remove(&mut tidepool)?;
            setup::drop_role(&mut tidepool, slot)?;
            closing::forget(&mut tidepool)?;
        }
        Ok(())
    });
    if let Err(error) = outcome {
        tell(News::Warning(&format!(
            "tidepool may still have the slot and the role {slot}: {error}. Run go-back again to drop them"
        )));
    }
}

/// A tidepool that turns out to be up is closed first.
fn accepting_loss(
    old: &Address,
    new: &Address,
    mut postgres: Client,
    subscription: &Subscription,
    suspended: Option<Suspended>,
    tell: &dyn Fn(News<'_>),
) -> Result<CutOver, Error> {
    let mut reached = reach(old, new, subscription).map_err(|error| error.with_cause());
    // A restored copy has no slot, so a stream is another cluster's.
    let doubt = match &mut reached {
        Ok(tidepool) => subscription.check_publisher(tidepool).err().map(|it| it.with_cause()),
        Err(error) => Some(error.clone()),
    };
    if let Some(doubt) = doubt
        && subscription.has_live_publisher(&mut postgres, reached.is_ok())?
    {
        return Err(Error::Unfit(format!(
            "PostgreSQL still hears from tidepool; stop that, or name it in --from to have it closed ({doubt})"
        )));
    }
    let mut tidepool = match reached {
        Ok(tidepool) => tidepool,
        Err(error) => {
            let guards = Guards::choose(&mut postgres, suspended)?;
            tell(News::Warning(&format!("tidepool is not closed, so keep it down ({error})")));
            return open_unproved(&mut postgres, subscription, &guards, tell);
        }
    };
    let _deferral = Deferral::begin()?;
    let outcome = closing::reopen(&mut tidepool, &subscription.slot, tell).and_then(|()| {
        closing::close(&mut tidepool, &subscription.slot, tell)?;
        let health = subscription
            .check_publisher(&mut tidepool)
            .and_then(|()| subscription.check_health(&mut tidepool));
        if let Err(error) =
            health.and_then(|()| subscription.catch_up(&mut postgres, &mut tidepool))
        {
            tell(News::Warning(&format!("PostgreSQL may lack the last commits: {error}")));
        }
        interruption::check()?;
        open_unproved(&mut postgres, subscription, &Guards::read(&mut tidepool)?, tell)
    });
    drop(postgres);
    outcome
        .inspect(|_| tidy(new, &subscription.slot, tell))
        .inspect_err(|_| recover(old, new, tell))
}

/// A node that is frozen, or has lost its stores, may take a connection and never answer.
fn reach(
    postgres: &Address,
    tidepool: &Address,
    subscription: &Subscription,
) -> Result<Client, Error> {
    let (old, new, subscription) = (postgres.clone(), tidepool.clone(), subscription.clone());
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        _ = sender.send(new.connect().and_then(|mut tidepool| {
            limit_lock_waits(&mut tidepool)?;
            subscription.check_password(&mut old.connect()?, &new)?;
            subscription.check_publisher_or_heir(&mut tidepool).map(|()| tidepool)
        }));
    });
    receiver.recv_timeout(2 * SILENCE).unwrap_or(Err(Error::Unfit("--from does not answer".into())))
}

fn open_unproved(
    postgres: &mut Client,
    subscription: &Subscription,
    guards: &Guards,
    tell: &dyn Fn(News<'_>),
) -> Result<CutOver, Error> {
    let began = Instant::now();
    let (all, followed) = (list_tables(postgres)?, subscription::tables(postgres)?);
    for name in all.iter().map(|it| &it.quoted_name).filter(|&it| followed.get(it) != Some(&true)) {
        tell(News::Warning(&format!("{name} was not followed, so it may lack rows of any age")));
    }
    tell(News::Warning(
        "any right or password that was revoked or changed only on tidepool is valid again, and any constraint or trigger that was added only there is gone",
    ));
    subscription.while_stopped(postgres, |postgres| {
        sequences::derive(postgres, tell)?;
        open(postgres, subscription, guards, tell)
    })?;
    Ok(CutOver { pause: began.elapsed(), comparison: Comparison::of(all, &EqualTables::new()) })
}

fn open(
    postgres: &mut Client,
    subscription: &Subscription,
    guards: &Guards,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    let stale = objects(postgres, "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'm'")?;
    let mut transaction = postgres.transaction()?;
    subscription.remove(&mut transaction)?;
    suspension::restore(&mut transaction, guards, tell)?;
    // A source that had been stopped by hand before its cutover must open too.
    Note::ReadOnly.take(&mut transaction)?;
    if Note::ConnectionLimit.read(&mut transaction)?.is_some_and(|limit| limit == "0") {
        Note::ConnectionLimit.take(&mut transaction)?;
    }
    crate::follow::closing::open(&mut transaction)?;
    Note::Returned.write(&mut transaction, &subscription.slot)?;
    transaction.commit()?;
    fence::remove(postgres, tell);
    if !stale.is_empty() {
        let stale = stale.join(", ");
        tell(News::Warning(&format!("materialized views are as at the cutover: {stale}")));
    }
    Ok(())
}
