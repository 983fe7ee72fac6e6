# JDBC's dates didn't equal dates that are stored as text

- **Found by:** the work on parameters.
- **How it showed:** `day = ?` with `setDate` found nothing. `setTime` and `setTimestamp` did the same.
- **Cause:** The driver sends `2027-01-06 +01` with no type, and beside text that was compared as text.
- **Fix:** On a connection that greets as that driver does, such a parameter beside text is the plain date or time, or else
  the instant. `setString` declares its type, and other drivers' text stays text.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** Such a statement is planned once more.
- **Tests:** `bindDatesBesideText` in `Jdbc.java`.
