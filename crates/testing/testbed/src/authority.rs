//! Certificates and lists of revoked ones, as OpenSSL makes them.

use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::succeed;

const KEY: &str = "-nodes -newkey ec -pkeyopt ec_paramgen_curve:prime256v1";

/// A directory with `ca.crt`, and `NAME.crt` and `NAME.key` for all that it has issued.
pub struct Authority(TempDir);

impl Default for Authority {
    fn default() -> Authority {
        let it = Authority(tempfile::tempdir().expect("a temporary directory"));
        it.openssl(&format!("req -x509 {KEY} -keyout ca.key -out ca.crt -subj /CN=bank"));
        let section = "database=index\ndefault_md=sha256\ndefault_crl_days=30\n";
        it.write(
            "ca.cnf",
            &format!("[ca]\ndefault_ca=v2\n[v2]\n{section}crlnumber=number\n[v1]\n{section}"),
        );
        it.write("index", "");
        it.write("number", "FF\n");
        it.write("extensions", "basicConstraints=CA:false\nsubjectAltName=DNS:localhost\n");
        it
    }
}

impl Authority {
    /// For [`Authority::issue`]. Without any, a certificate may be of version 1.
    pub const EXTENSIONS: &str = "-extfile extensions";

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).expect("a file of the authority's")
    }

    pub fn write(&self, name: &str, text: &str) {
        std::fs::write(self.path(name), text).expect("a file of the authority's");
    }

    pub fn openssl(&self, line: &str) -> String {
        succeed(Command::new("openssl").args(line.split_whitespace()).current_dir(self.0.path()))
    }

    /// `how` are further arguments for `openssl x509`.
    pub fn issue(&self, name: &str, how: &str) {
        self.openssl(&format!("req -new {KEY} -keyout {name}.key -out request -subj /CN={name}"));
        self.openssl(&format!(
            "x509 -req -in request -CA ca.crt -CAkey ca.key -out {name}.crt {how}"
        ));
    }

    pub fn ca(&self, line: &str) -> String {
        self.openssl(&format!("ca -config ca.cnf -cert ca.crt -keyfile ca.key {line}"))
    }
}
