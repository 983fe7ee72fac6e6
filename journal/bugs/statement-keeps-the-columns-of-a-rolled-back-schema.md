# A statement kept the columns of a rolled-back schema

**Found by** an independent tester, a model. **Case:** `statements/wrong_statement_keeps_the_columns_of_a_rolled_back_schema`,
which is also the test.

**Cause.** A running statement is out of the cache, so it missed the reload that emptied that, and was put back.

**Fix.** It is put back only if there was no reload meanwhile. It costs nothing.
