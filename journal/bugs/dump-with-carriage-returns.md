# A dump with bare carriage returns was imported as an empty database

Found by the tester of the operator's tools. Cases: `past/loss_dump_with_carriage_returns_imports_as_empty`.

**How it showed.** The command succeeded.

**Cause.** A carriage return doesn't end a `--` comment, so the first one hid the whole file.

**Fix.** A dump in which such a comment goes on past a carriage return is refused. Converting the endings would also
change those inside its strings, which are data.

**Data.** Nothing stored changes.

**Cost.** None.

**Tests.** The case, and `a_dump_is_run_whole_or_refused`.
