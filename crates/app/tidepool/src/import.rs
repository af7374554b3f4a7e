//! `tidepool import`.

use std::process::ExitCode;

use tidepool_import::{CutOver, GoBackOptions, Imported, News, Options, Unsupported};

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let rehearsed = "The rehearsal succeeded. Nothing was changed.";
    if options.follow {
        match tidepool_import::follow(options, &tell)? {
            None if options.dry_run => println!("{rehearsed}"),
            None => println!("The cutover is another run's."),
            Some(done) => {
                let seconds = report(&done);
                println!(
                    "Cut over in {seconds:.1} s. The source is read-only, and admits only superusers. Send the clients to tidepool."
                );
            }
        }
        return Ok(ExitCode::SUCCESS);
    }
    match tidepool_import::import(options, &tell)? {
        None => println!("{rehearsed}"),
        Some(Imported { tables }) => {
            list(&tables);
            println!(
                "Imported {} tables. Their counts and checksums match the source's.",
                tables.len()
            );
            println!("Roles, owners and privileges are not imported.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub fn go_back(options: &GoBackOptions) -> anyhow::Result<ExitCode> {
    let seconds = report(&tidepool_import::go_back(options, &tell)?);
    println!("Went back in {seconds:.1} s. Send the clients to PostgreSQL.");
    Ok(ExitCode::SUCCESS)
}

/// Returns the pause in seconds.
fn report(CutOver { pause, verified, unverified }: &CutOver) -> f64 {
    list(verified);
    let (count, tables) = (verified.len(), verified.len() + unverified.len());
    if tables > 0 {
        println!("These {count} of the {tables} tables were compared again at the cutover.");
    }
    if !unverified.is_empty() {
        println!("These were not: {}.", unverified.join(", "));
    }
    pause.as_secs_f64()
}

fn tell(news: News<'_>) {
    match news {
        News::Unsupported(Unsupported { object, reason }) => {
            eprintln!("cannot create {object}: {reason}")
        }
        News::Warning(warning) => eprintln!("warning: {warning}"),
        News::Progress(line) => eprintln!("{line}"),
    }
}

fn list(tables: &[(String, u64)]) {
    for (name, rows) in tables {
        println!("{rows:14} rows  {name}");
    }
}
