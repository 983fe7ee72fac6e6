"""Runs a few lines of Java with PostgreSQL's JDBC driver, against the app `field`."""

import shutil
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

from harness import SKIPPED, Cluster

DRIVER = Path("/usr/share/java/postgresql.jar")


def java(c: Cluster, body: str, zone: str = "UTC") -> str:
    """`db` is the connection. Gives what it printed, or the SQL error."""
    if not (shutil.which("java") and DRIVER.exists()):
        print("this needs Java and the JDBC driver")
        sys.exit(SKIPPED)
    source = c.folder / "Report.java"
    source.write_text(f"""import java.math.*; import java.sql.*; import java.time.*; import java.util.*;
class Report {{
  static List<String> all(PreparedStatement query) throws SQLException {{
    var found = new ArrayList<String>();
    for (var rows = query.executeQuery(); rows.next();) found.add(rows.getString(1));
    return found;
  }}
  public static void main(String[] words) throws Exception {{
    Connection db = DriverManager.getConnection(words[0]);
    try {{ {body} }} catch (SQLException error) {{ System.out.print("refused: " + error.getMessage()); }}
  }}
}}""")
    url = f"jdbc:postgresql://127.0.0.1:{urlsplit(c.layout['postgres_url']).port}/field?user=a"
    words = ["java", f"-Duser.timezone={zone}", "-cp", str(DRIVER), str(source), url]
    return subprocess.run(words, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
