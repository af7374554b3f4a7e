//! Showing how far long work has got: as a bar on a terminal, and otherwise now and then as a line.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// `template` is indicatif's. `unit` names what is counted, for the lines.
pub fn progress_bar(template: &str, unit: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("a valid template");
    let bar = ProgressBar::no_length().with_style(style);
    let watched = bar.downgrade();
    let write_lines = async move {
        loop {
            tokio::time::sleep(LINE_INTERVAL).await;
            let Some(bar) = watched.upgrade().filter(|bar| !bar.is_finished()) else { return };
            let of = bar.length().map(|length| format!(" of {length}")).unwrap_or_default();
            tracing::info!("{}{of} {unit} so far: {}", bar.position(), bar.message());
        }
    };
    if bar.is_hidden() {
        tokio::spawn(write_lines);
    }
    bar
}
