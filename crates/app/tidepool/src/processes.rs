//! `tidepool store`, `init` and `node`: the commands that make a cluster on any number of machines.

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::{Args, ValueEnum};
use tidepool_local::EXIT_ALREADY_INITIALIZED;
use tidepool_server::{
    ClusterOptions, InitOptions, Initialized, NodeOptions, ServerError, StoreOptions, Successor,
};
use tracing_subscriber::EnvFilter;

use crate::log_writer::{LogWriter, say_last};

/// A long-running command, with its flags for logging.
#[derive(Args)]
pub struct Logged<Options: Args> {
    #[command(flatten)]
    options: Options,
    /// What to log: a level (error, warn, info, debug), or levels by module
    #[arg(long, env = "TIDEPOOL_LOG", value_name = "FILTER", default_value = "info,openraft=off")]
    log: String,
    /// How to write the log, which goes to standard error
    #[arg(long, env = "TIDEPOOL_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl<Options: Args> Logged<Options> {
    pub fn start_logging(self) -> anyhow::Result<Options> {
        let logger = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_new(&self.log)?)
            .with_ansi(std::io::stderr().is_terminal())
            // Complaining that the log's disk is full would panic, and so end the process.
            .log_internal_errors(false)
            .with_writer(LogWriter::start()?);
        match self.log_format {
            LogFormat::Text => logger.with_target(false).init(),
            LogFormat::Json => logger.json().flatten_event(true).init(),
        }
        Ok(self.options)
    }
}

pub fn store(options: Logged<StoreOptions>) -> anyhow::Result<ExitCode> {
    let options = options.start_logging()?;
    let console = tidepool_console::routes(&options.cluster)?;
    let recorder = tidepool_console::recorder(&options.cluster)?;
    go_on_as(tidepool_server::run_store(options, console, recorder)?)
}

pub fn node(options: Logged<NodeOptions>) -> anyhow::Result<ExitCode> {
    let options = options.start_logging()?;
    let console = tidepool_console::routes(&options.cluster)?;
    go_on_as(tidepool_server::run_node(options, console)?)
}

fn go_on_as(successor: Option<Successor>) -> anyhow::Result<ExitCode> {
    let Some(successor) = successor else { return Ok(ExitCode::SUCCESS) };
    let program = successor.program().display().to_string();
    tracing::info!(program, "going on as another program");
    crate::log_writer::flush();
    Err(anyhow::Error::new(successor.run()).context(format!("could not run {program}")))
}

pub fn watcher(options: ClusterOptions) -> anyhow::Result<ExitCode> {
    tidepool_server::run_watcher(options)?;
    Ok(ExitCode::SUCCESS)
}

pub fn init(options: Logged<InitOptions>) -> anyhow::Result<ExitCode> {
    match tidepool_server::init(options.start_logging()?) {
        Ok(Initialized { cluster, generated_password }) => {
            println!("Created cluster {cluster}. The user and the database are both tidepool.");
            println!("To tie a machine to it, set TIDEPOOL_CLUSTER={cluster} there.");
            if let Some(password) = generated_password {
                println!("The password is {password}\nIt is not shown again.");
            }
            Ok(ExitCode::SUCCESS)
        }
        Err(error @ ServerError::AlreadyInitialized(_)) => {
            say_last(&format!("error: {error}"));
            Ok(ExitCode::from(EXIT_ALREADY_INITIALIZED))
        }
        Err(error) => Err(error.into()),
    }
}
