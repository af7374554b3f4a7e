//! `tidepool import`.

use std::process::ExitCode;

use tidepool_import::{CutOver, Imported, News, Options, Unsupported};

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let rehearsed = "The rehearsal succeeded. Nothing was changed.";
    if options.follow {
        match tidepool_import::follow(options, &tell)? {
            None if options.dry_run => println!("{rehearsed}"),
            None => println!("The cutover is another run's."),
            Some(CutOver { pause, verified, unverified }) => {
                list(&verified);
                let (count, seconds) = (verified.len(), pause.as_secs_f64());
                let tables = count + unverified.len();
                println!(
                    "These {count} of the {tables} tables were compared again at the cutover."
                );
                if !unverified.is_empty() {
                    println!("These were not: {}.", unverified.join(", "));
                }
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
