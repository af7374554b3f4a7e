import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.common.recoveryPropertyManager;
import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.internal.jta.recovery.arjunacore.XARecoveryModule;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.arjuna.ats.jta.recovery.XAResourceRecoveryHelper;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.postgresql.xa.PGXADataSource;

/**
 * Moves money between the ledgers at DATABASE_URL and OTHER_DATABASE_URL, with Narayana as the transaction manager.
 *
 * <pre>
 * java Transfer.java FROM TO AMOUNT [prepare|commit]   the last word makes it crash before that call to the second ledger
 * java Transfer.java recover                           finishes whatever a crash has left prepared
 * </pre>
 */
public class Transfer {
    static XAConnection connect(String variable) throws SQLException {
        var source = new PGXADataSource();
        source.setUrl("jdbc:" + System.getenv(variable));
        return source.getXAConnection(System.getenv("PGUSER"), System.getenv("PGPASSWORD"));
    }

    static void add(XAConnection ledger, String account, BigDecimal amount) throws SQLException {
        try (var update = ledger.getConnection().prepareStatement("UPDATE accounts SET balance = balance + ? WHERE id = ?")) {
            update.setBigDecimal(1, amount);
            update.setLong(2, Long.parseLong(account));
            if (update.executeUpdate() != 1) throw new SQLException("there is no account " + account);
        }
    }

    /** Ends the process just before one of the two phases reaches a resource. */
    record CrashingBefore(String phase, XAResource resource) implements XAResource {
        XAResource reach(String next) {
            if (next.equals(phase)) Runtime.getRuntime().halt(1);
            return resource;
        }

        public int prepare(Xid xid) throws XAException { return reach("prepare").prepare(xid); }
        public void commit(Xid xid, boolean onePhase) throws XAException { reach("commit").commit(xid, onePhase); }
        public void start(Xid xid, int flags) throws XAException { resource.start(xid, flags); }
        public void end(Xid xid, int flags) throws XAException { resource.end(xid, flags); }
        public void rollback(Xid xid) throws XAException { resource.rollback(xid); }
        public void forget(Xid xid) throws XAException { resource.forget(xid); }
        public Xid[] recover(int flags) throws XAException { return resource.recover(flags); }
        public boolean isSameRM(XAResource other) { return other == this; }
        public int getTransactionTimeout() { return 0; }
        public boolean setTransactionTimeout(int seconds) { return false; }
    }

    static void recover(XAResource... resources) {
        // A server would scan in the background, and first give a running transaction some time to finish.
        recoveryPropertyManager.getRecoveryEnvironmentBean().setRecoveryBackoffPeriod(1);
        jtaPropertyManager.getJTAEnvironmentBean().setOrphanSafetyInterval(0);
        jtaPropertyManager.getJTAEnvironmentBean().setXaRecoveryNodes(List.of("teller"));
        var recovery = RecoveryManager.manager(RecoveryManager.DIRECT_MANAGEMENT);
        XARecoveryModule.getRegisteredXARecoveryModule().addXAResourceRecoveryHelper(new XAResourceRecoveryHelper() {
            public boolean initialise(String unused) { return true; }
            public XAResource[] getXAResources() { return resources; }
        });
        recovery.scan();
        recovery.terminate();
    }

    public static void main(String[] arguments) throws Exception {
        arjPropertyManager.getCoreEnvironmentBean().setNodeIdentifier("teller");
        XAConnection first = connect("DATABASE_URL"), second = connect("OTHER_DATABASE_URL");
        if (arguments[0].equals("recover")) {
            recover(first.getXAResource(), second.getXAResource());
            return;
        }
        var manager = com.arjuna.ats.jta.TransactionManager.transactionManager();
        var amount = new BigDecimal(arguments[2]).setScale(2);
        manager.begin();
        manager.getTransaction().enlistResource(first.getXAResource());
        manager.getTransaction().enlistResource(
                arguments.length > 3 ? new CrashingBefore(arguments[3], second.getXAResource()) : second.getXAResource());
        add(first, arguments[0], amount.negate());
        add(second, arguments[1], amount);
        manager.commit();
        System.out.println("moved " + amount);
    }
}
