import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** Posts the transfers on standard input ("from to amount"), each exactly once, with JDBC. */
public class Pay {
    static void post(Connection connection, UUID key, long source, long destination, BigDecimal amount)
            throws SQLException {
        try (var record = connection.prepareStatement(
                     "INSERT INTO transfers (key, source, destination, amount) VALUES (?, ?, ?, ?)"
                     + " ON CONFLICT (key) DO NOTHING");
             var update = connection.prepareStatement("UPDATE accounts SET balance = balance + ? WHERE id = ?")) {
            record.setObject(1, key);
            record.setLong(2, source);
            record.setLong(3, destination);
            record.setBigDecimal(4, amount);
            if (record.executeUpdate() == 1) { // or else an earlier try did commit
                // In the order of their ids, so that transfers don't deadlock.
                for (var change : new TreeMap<>(Map.of(source, amount.negate(), destination, amount)).entrySet()) {
                    update.setBigDecimal(1, change.getValue());
                    update.setLong(2, change.getKey());
                    update.addBatch();
                }
                update.executeBatch();
            }
            connection.commit();
        }
    }

    public static void main(String[] arguments) throws Exception {
        var input = new BufferedReader(new InputStreamReader(System.in));
        Connection connection = null;
        for (String line; (line = input.readLine()) != null; ) {
            var words = line.split(" ");
            var key = UUID.randomUUID();
            var deadline = Instant.now().plusSeconds(60);
            while (true) {
                try {
                    if (connection == null) {
                        connection = DriverManager.getConnection("jdbc:" + System.getenv("DATABASE_URL"),
                                System.getenv("PGUSER"), System.getenv("PGPASSWORD"));
                        connection.setAutoCommit(false);
                    }
                    post(connection, key, Long.parseLong(words[0]), Long.parseLong(words[1]), new BigDecimal(words[2]));
                    break;
                } catch (SQLException error) {
                    boolean passing = String.valueOf(error.getSQLState()).matches("(08|40|57P).*");
                    if (!passing || Instant.now().isAfter(deadline)) throw error;
                    if (connection != null) connection.close();
                    connection = null;
                    Thread.sleep(50);
                }
            }
            System.out.println("posted " + key);
        }
    }
}
