# The command line printed a tenant's escape sequences

Found by the review of 0.3.0. Cases: `access/leak_error_text_drives_the_terminal`.

**How it showed.** An error that quoted a table's name set the terminal's title and cleared it.

**Cause.** Values and the shell's errors were escaped, but not the error that ends a command, nor the keys of an audit
entry's details.

**Fix.** Both go through the same escaping.

**Data.** Nothing stored changes.

**Cost.** None.

**Tests.** The case.
