//! `tidepool import`.

use std::process::ExitCode;

use tidepool_import::{Comparison, CutOver, Followed, GoBackOptions, News, Options, Unsupported};

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let rehearsed = "The rehearsal succeeded. Nothing was changed.";
    if options.follow {
        match tidepool_import::follow(options, &tell)? {
            Followed::Rehearsed => println!("{rehearsed}"),
            Followed::Relieved => println!("The cutover is another run's."),
            Followed::CutOverBefore => println!(
                "The cutover was done before, so nothing was copied or compared now. The clients belong on tidepool."
            ),
            Followed::CutOver(done) => {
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
        Some(Comparison { equal, not_compared }) => {
            list(&equal);
            println!(
                "Imported {} tables. Their counts and checksums match the source's.",
                equal.len()
            );
            if !not_compared.is_empty() {
                println!("These were left out: {}.", not_compared.join(", "));
            }
            println!("Roles, owners and privileges are not imported.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub fn go_back(options: &GoBackOptions) -> anyhow::Result<ExitCode> {
    match tidepool_import::go_back(options, &tell)?.as_ref().map(report) {
        Some(seconds) => println!("Went back in {seconds:.1} s. Send the clients to PostgreSQL."),
        None => println!(
            "An earlier run has gone back, so nothing was compared now. The clients belong on PostgreSQL."
        ),
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns the pause in seconds.
fn report(CutOver { pause, comparison: Comparison { equal, not_compared } }: &CutOver) -> f64 {
    list(equal);
    let (count, tables) = (equal.len(), equal.len() + not_compared.len());
    if tables > 0 {
        println!("These {count} of the {tables} tables were compared in full, and are equal.");
    }
    if !not_compared.is_empty() {
        println!("These were not compared: {}.", not_compared.join(", "));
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
