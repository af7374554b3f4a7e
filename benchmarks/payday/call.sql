SELECT transfer(:src, :dst, :amount, :fee, :fee_account, :branch);
