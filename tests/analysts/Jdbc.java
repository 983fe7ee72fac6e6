import java.sql.*;
import java.util.*;

/** What a BI tool does through PostgreSQL's JDBC driver. Run by test_postgres.py. */
class Jdbc {
    public static void main(String[] arguments) throws SQLException {
        String token = System.getenv("PGPASSWORD");
        try (Connection db = DriverManager.getConnection(arguments[0], "analyst", token)) {
            browse(db.getMetaData());
            prepare(db);
            bindDates(db);
            bindDatesBesideText(db);
            cancel(db, arguments[1]);
            stream(db);
        }
    }

    static void browse(DatabaseMetaData about) throws SQLException {
        assert column(about.getSchemas(), "TABLE_SCHEM").containsAll(List.of("history", "public"));
        var tables = column(about.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME");
        assert tables.equals(List.of("Tags", "jobs", "sizes", "unused")) : tables;
        var names = column(about.getColumns(null, "public", "Tags", "%"), "COLUMN_NAME");
        assert names.subList(0, 3).equals(List.of("Name", "JobId", "_db")) : names;
        var types = column(about.getColumns(null, "public", "jobs", "%"), "TYPE_NAME");
        assert types.subList(0, 5).equals(List.of("int8", "text", "float8", "text", "bytea")) : types;
        assert column(about.getPrimaryKeys(null, "public", "jobs"), "COLUMN_NAME").isEmpty();
        assert column(about.getImportedKeys(null, "public", "jobs"), "FK_NAME").isEmpty();
        assert column(about.getIndexInfo(null, "public", "jobs", false, true), "INDEX_NAME").isEmpty();
    }

    /** After five runs the driver names the statement, and asks for binary results. */
    static void prepare(Connection db) throws SQLException {
        var query = db.prepareStatement("SELECT id, summary, _time FROM jobs WHERE _db = ? AND id = ?");
        assert query.getMetaData().getColumnTypeName(1).equals("int8");
        for (int id = 1; id < 9; id++) {
            query.setString(1, "acme");
            query.setInt(2, id);
            ResultSet rows = query.executeQuery();
            assert rows.next() && rows.getLong(1) == id && rows.getString(2).equals("job " + id);
            assert Math.abs(rows.getTimestamp(3).getTime() - System.currentTimeMillis()) < 600_000;
        }
    }

    /** The driver gives these no type, and adds its zone to both. */
    static void bindDates(Connection db) throws SQLException {
        var query = db.prepareStatement("SELECT count(*) FROM jobs WHERE _time > ? AND _time > ? AND id = 1");
        for (int run = 1; run < 9; run++) {
            query.setDate(1, java.sql.Date.valueOf("2020-01-06"));
            query.setTimestamp(2, Timestamp.valueOf("2020-01-06 10:00:00"));
            assert column(query.executeQuery(), "count").equals(List.of("3"));
        }
    }

    static void bindDatesBesideText(Connection db) throws SQLException {
        var stored = "SELECT '2020-01-06' AS day, '10:00:00' AS clock, '2020-01-06T04:30:00Z' AS at FROM sizes";
        var query = db.prepareStatement(
            "SELECT count(*) FROM (" + stored + ") t WHERE day = ? AND day >= ? AND clock = ? AND at = ?");
        for (int run = 1; run < 9; run++) {
            var zone = java.util.TimeZone.getTimeZone(run % 2 == 0 ? "Asia/Kolkata" : "America/Lima");
            var calendar = java.util.Calendar.getInstance(zone);
            calendar.clear();
            calendar.set(2020, 0, 6, 10, 0);
            long millis = calendar.getTimeInMillis();
            query.setDate(1, new java.sql.Date(millis), calendar);
            query.setDate(2, new java.sql.Date(millis), calendar);
            query.setTime(3, new Time(millis), calendar);
            query.setTimestamp(4, Timestamp.from(java.time.Instant.parse("2020-01-06T04:30:00Z")), calendar);
            assert column(query.executeQuery(), "count").equals(List.of("3")) : run;
        }
    }

    static void cancel(Connection db, String endless) throws SQLException {
        Statement statement = db.createStatement();
        statement.setQueryTimeout(1);
        try {
            statement.executeQuery(endless);
            assert false;
        } catch (SQLException error) {
            assert error.getSQLState().equals("57014") : error;
        }
    }

    static void stream(Connection db) throws SQLException {
        db.setAutoCommit(false);
        db.setReadOnly(true);
        db.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        Statement statement = db.createStatement();
        statement.setFetchSize(100);
        ResultSet rows = statement.executeQuery("SELECT value FROM generate_series(1, 1000000000000)");
        for (int n = 1; n < 1000; n++) {
            assert rows.next() && rows.getLong(1) == n;
        }
        db.commit();
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(name));
        }
        return values;
    }
}
