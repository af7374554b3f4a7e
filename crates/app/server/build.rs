//! Makes a digest of all source that goes into a node, as `TIDEPOOL_BUILD`.
//!
//! A digest of the messages' types would not do: nodes must also agree on what no type shows, such as
//! the home of a page, or what a function that is sent to another one computes.

use std::error::Error;
use std::fs;
use std::path::Path;

use sha2::{Digest, Sha256};
use walkdir::WalkDir;

const LAYERS: [&str; 4] = ["common", "storage", "compute", "sql"];

fn main() -> Result<(), Box<dyn Error>> {
    let root = Path::new("../../..");
    let mut parts = vec![root.join("Cargo.lock"), root.join("crates/app/server/src")];
    for layer in LAYERS {
        for package in fs::read_dir(root.join("crates").join(layer))? {
            parts.extend(Some(package?.path().join("src")).filter(|it| it.is_dir()));
        }
    }
    parts.sort();
    let mut digest = Sha256::new();
    for part in parts {
        println!("cargo::rerun-if-changed={}", part.display());
        for entry in WalkDir::new(part).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() && entry.path().extension().is_some_and(|it| it != "md")
            {
                digest.update(Sha256::digest(entry.path().as_os_str().as_encoded_bytes()));
                digest.update(Sha256::digest(fs::read(entry.path())?));
            }
        }
    }
    println!("cargo::rustc-env=TIDEPOOL_BUILD={:.16x}", digest.finalize());
    Ok(())
}
