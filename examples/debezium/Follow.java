// Prints every row of a database, and then every change, as a line of JSON. It stops when its input ends, and goes on
// from there the next time.
//   PGHOST=... PGPORT=... PGUSER=... PGPASSWORD=... PGDATABASE=... java -cp 'JARS/*' Follow.java offsets.dat

import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.util.Properties;

public class Follow {
    public static void main(String[] arguments) throws Exception {
        var settings = new Properties();
        settings.put("name", "follow");
        settings.put("topic.prefix", "bank");
        settings.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
        settings.put("plugin.name", "pgoutput");
        settings.put("database.hostname", System.getenv("PGHOST"));
        settings.put("database.port", System.getenv("PGPORT"));
        settings.put("database.user", System.getenv("PGUSER"));
        settings.put("database.password", System.getenv("PGPASSWORD"));
        settings.put("database.dbname", System.getenv().getOrDefault("PGDATABASE", "tidepool"));
        settings.put("offset.storage.file.filename", arguments[0]);
        settings.put("offset.flush.interval.ms", "0");
        settings.put("converter.schemas.enable", "false");
        settings.put("decimal.handling.mode", "string");
        settings.put("tombstones.on.delete", "false");

        var builder = DebeziumEngine.create(Json.class).using(settings).notifying(event -> System.out.println(event.value()));
        builder.using((succeeded, message, error) -> {
            if (!succeeded) {
                new Exception(message, error).printStackTrace();
                System.exit(1);
            }
        });
        try (var engine = builder.build()) {
            new Thread(engine).start();
            System.in.readAllBytes();
        }
        System.exit(0);
    }
}
