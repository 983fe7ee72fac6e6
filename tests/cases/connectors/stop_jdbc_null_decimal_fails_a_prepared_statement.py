"""JDBC's `setBigDecimal(1, null)` fails a statement that has run before, and with it the transaction."""

# H4. A NULL numeric is bound as a double, so the result's type differs from the one that the client
# was told: "cached plan must not change result type". PostgreSQL gives NULL. The control binds no NULL.

import shutil
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

from connectors_kit import CONTROL, settle
from harness import SKIPPED, cluster, finish

DRIVER = Path("/usr/share/java/postgresql.jar")
JAVA = """
import java.math.BigDecimal;
import java.sql.*;

class Rates {
  public static void main(String[] words) throws Exception {
    Connection db = DriverManager.getConnection(words[0]);
    db.setAutoCommit(false);
    PreparedStatement query = db.prepareStatement("SELECT hours * ? FROM jobs");
    for (int run = 0; run < 8; run++) {
      query.setBigDecimal(1, run == 7 && words[1].equals("null") ? null : new BigDecimal("2.5"));
      query.executeQuery().close();
    }
  }
}
"""

if not (shutil.which("java") and DRIVER.exists()):
    print("this needs Java and the JDBC driver")
    sys.exit(SKIPPED)

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 3)")
    settle(c, "field")
    source = c.folder / "Rates.java"
    source.write_text(JAVA)
    url = f"jdbc:postgresql://127.0.0.1:{urlsplit(c.layout['postgres_url']).port}/field?user=a"
    words = ["java", "-cp", str(DRIVER), str(source), url, "2.5" if CONTROL else "null"]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    finish(done.returncode == 0, (done.stderr.splitlines() or ["all eight ran"])[0])
