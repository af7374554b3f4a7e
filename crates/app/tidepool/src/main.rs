//! The `tidepool` command. Each subcommand parses its flags here and does its work in a crate
//! below.

mod backup;
mod environment;
mod import;
mod local;
mod log_writer;
mod operate;
mod processes;
mod shortcuts;
mod whereabouts;
mod workload;

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, Rlimit};
use tidepool_server::{ClusterOptions, InitOptions, NodeOptions, StoreOptions};

use crate::processes::Logged;

#[global_allocator]
static ALLOCATOR: tidepool_server::Allocator = tidepool_server::Allocator;

/// A SQL database in which any node runs any transaction on any row.
#[derive(Parser)]
#[command(name = "tidepool", version = version(), max_term_width = 100)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is only ever one")]
enum Command {
    /// Create or reopen a cluster on this machine, and start whatever of it is not running
    ///
    /// A new cluster's password is TIDEPOOL_PASSWORD. Without that, one is generated and shown.
    Up(local::Up),
    /// Stop a cluster on this machine, keeping its data
    Down(local::Down),
    /// Say whether a cluster is up, how many more failures it can take, and what limits it
    Status(operate::Status),
    /// Print a link that logs in to the web console
    Console(operate::Console),
    /// Run a store, which keeps its share of the logs and pages, in the foreground
    Store(Logged<StoreOptions>),
    /// Create a cluster on stores that are empty, once they all run
    ///
    /// The password is TIDEPOOL_PASSWORD. Without that, one is generated and shown.
    Init(Logged<InitOptions>),
    /// Run a node, which takes SQL, in the foreground
    Node(Logged<NodeOptions>),
    /// Tell the stores when the node that started this has ended
    #[command(hide = true)]
    Watcher(ClusterOptions),
    /// List the shortcuts, or turn some on every running node; for benchmarks and tests
    #[command(hide = true)]
    Shortcuts(shortcuts::Turn),
    /// Have a node hand its pages to the others and exit, which spares them a recovery
    Drain(operate::Drain),
    /// Have every store and node run this program's build, with a short pause; an earlier build's goes back
    Rollout(Logged<operate::Rollout>),
    /// Start to use a new release's format, once every process runs it; there is no way back
    Upgrade(operate::Upgrade),
    /// Wait until all of --stores have joined and have their share, which they get by themselves
    AddStores(Logged<operate::AddStores>),
    /// Move a store's share to the others, and return when it may be stopped for good
    RemoveStore(Logged<operate::RemoveStore>),
    /// Back up a running cluster, and optionally go on archiving its commits
    Backup(Logged<backup::Backup>),
    /// Fill a new cluster from a backup
    Restore(Logged<backup::Restore>),
    /// Fill a new cluster from an archive and keep it up to date, for reading and for promotion
    Standby(Logged<backup::Standby>),
    /// Have a standby stop following and take writes, and say up to when it has the commits
    Promote(Logged<backup::Promote>),
    /// End a paired first site's writes, and leave it a standby once the repository has every commit
    StepDown(Logged<backup::StepDown>),
    /// List the changes that only this paired site has, after another took over without its step-down
    LostCommits(Logged<backup::LostCommits>),
    /// Verify every tree, and the stores' copies against each other, while the cluster runs
    Check(Logged<operate::Check>),
    /// Go on after more stores were lost than a cluster can survive; this may lose commits
    AcceptLoss(operate::AcceptLoss),
    /// Copy a PostgreSQL database into a cluster and verify the copy, or follow it until a cutover
    Import(tidepool_import::Options),
    /// Return to the PostgreSQL database that has followed the cluster since an import with --way-back
    GoBack(tidepool_import::GoBackOptions),
    /// Load, run and audit a bank, on tidepool or on PostgreSQL
    #[command(subcommand)]
    Workload(workload::Workload),
}

impl Command {
    /// To a tool in a terminal, SIGHUP means that the terminal has been closed.
    fn outlives_hangups(&self) -> bool {
        let is_in_terminal = io::stdin().is_terminal() || io::stderr().is_terminal();
        matches!(
            self,
            Self::Store(_) | Self::Node(_) | Self::Watcher(_) | Self::Backup(_) | Self::Standby(_)
        ) || !is_in_terminal
    }
}

fn main() -> ExitCode {
    if let Err(error) = environment::check(&Arguments::command()).and_then(|()| shortcuts::set()) {
        eprintln!("error: {error}");
        return ExitCode::FAILURE;
    }
    let Arguments { command } = Arguments::parse();
    allow_many_connections();
    if command.outlives_hangups()
        && let Err(error) = tidepool_server::reload_secrets_on_hangup()
    {
        eprintln!("error: could not catch SIGHUP: {error}");
        return ExitCode::FAILURE;
    }
    if matches!(
        command,
        Command::Store(_) | Command::Backup(_) | Command::Standby(_) | Command::Promote(_)
    ) {
        // Their files hold every row.
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
    }
    let outcome = match command {
        Command::Up(up) => up.run(),
        Command::Down(down) => down.run(),
        Command::Store(store) => processes::store(store),
        Command::Init(init) => processes::init(init),
        Command::Node(node) => processes::node(node),
        Command::Watcher(options) => processes::watcher(options),
        Command::Status(status) => status.run(),
        Command::Console(console) => console.run(),
        Command::Shortcuts(turn) => turn.run(),
        Command::Drain(drain) => drain.run(),
        Command::Rollout(rollout) => rollout.start_logging().and_then(operate::Rollout::run),
        Command::Upgrade(upgrade) => upgrade.run(),
        Command::AddStores(add) => add.start_logging().and_then(operate::AddStores::run),
        Command::RemoveStore(remove) => remove.start_logging().and_then(operate::RemoveStore::run),
        Command::Backup(backup) => backup.start_logging().and_then(backup::Backup::run),
        Command::Restore(restore) => restore.start_logging().and_then(backup::Restore::run),
        Command::Standby(standby) => standby.start_logging().and_then(backup::Standby::run),
        Command::Promote(promote) => promote.start_logging().and_then(backup::Promote::run),
        Command::StepDown(step) => step.start_logging().and_then(backup::StepDown::run),
        Command::LostCommits(list) => list.start_logging().and_then(backup::LostCommits::run),
        Command::Check(check) => check.start_logging().and_then(operate::Check::run),
        Command::AcceptLoss(accept_loss) => accept_loss.run(),
        Command::Import(options) => import::run(&options),
        Command::GoBack(options) => import::go_back(&options),
        Command::Workload(workload) => workload.run(),
    };
    outcome.unwrap_or_else(|error| {
        log_writer::say_last(&format!("error: {}", with_causes(&error)));
        ExitCode::FAILURE
    })
}

/// A process asks this of the program that it is to become.
fn version() -> &'static str {
    let (format, build) = (tidepool_base::Format::NEWEST, tidepool_server::this_build());
    format!("{} (format {format}, build {build})", env!("CARGO_PKG_VERSION")).leak()
}

/// Some errors quote their cause, and some leave that to whoever prints them.
fn with_causes(error: &anyhow::Error) -> String {
    error.chain().skip(1).map(ToString::to_string).fold(error.to_string(), |text, cause| {
        if text.contains(&cause) { text } else { format!("{text}: {cause}") }
    })
}

fn exit_code(success: bool) -> ExitCode {
    if success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// The usual soft limit of 1,024 open files is far below what a node or a workload needs.
fn allow_many_connections() {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
    tidepool_server::reserve_descriptors();
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn every_flag_has_help_and_an_environment_variable() {
        super::Arguments::command().debug_assert();
        let mut commands = vec![super::Arguments::command()];
        while let Some(command) = commands.pop() {
            for flag in command.get_arguments() {
                let name = format!("{} {}", command.get_name(), flag.get_id());
                assert!(flag.get_help().is_some(), "{name} has no help");
                assert!(flag.get_env().is_some(), "{name} has no environment variable");
            }
            commands.extend(command.get_subcommands().cloned());
        }
    }
}
