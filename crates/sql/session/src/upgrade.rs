//! Brings the tables of an earlier release up to date, before a connection's first statement.

use tidepool_types::Result;

use crate::shared::despite_recovery;
use crate::{Session, Severity};

impl Session {
    /// The first connection to a database does the work, and those that come meanwhile wait for it. If
    /// it fails, as on a full disk, the table works as it did in that release, and the next one tries.
    pub async fn upgrade_tables(&mut self) {
        if self.settings.is_standby {
            return;
        }
        for table in tidepool_ddl::tables_to_upgrade(&self.catalog.last_seen()) {
            self.open_block();
            self.block.modes = Default::default();
            let upgrading = async {
                despite_recovery(async || self.catalog.current().await).await?;
                self.begin(None).await?;
                tidepool_ddl::upgrade(self, table).await?;
                self.commit().await
            };
            let outcome: Result<()> = upgrading.await;
            if let Err(problem) = outcome {
                self.roll_back().await;
                self.notice(Severity::Warning, &problem);
            }
        }
    }
}
