//! `tidepool import`.

use std::process::ExitCode;

use tidepool_import::{Imported, Options, Unsupported};

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let list = |Unsupported { object, reason }: &Unsupported| {
        eprintln!("cannot create {object}: {reason}")
    };
    match tidepool_import::import(options, list, |warning| eprintln!("warning: {warning}"))? {
        None => println!("The rehearsal succeeded. Nothing was changed."),
        Some(Imported { tables }) => {
            for (name, rows) in &tables {
                println!("{rows:14} rows  {name}");
            }
            println!(
                "Imported {} tables. Their counts and checksums match the source's.",
                tables.len()
            );
            println!("Roles, owners and privileges are not imported.");
        }
    }
    Ok(ExitCode::SUCCESS)
}
