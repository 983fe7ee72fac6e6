# A parameter that is also compared with a DECIMAL is refused as a whole argument

Found by the tester of the connectors' fixes. Cases: `stop_parameter_beside_a_decimal_is_no_whole_argument`.

**How it showed.** With asyncpg, `SELECT left(kind, $1) FROM jobs WHERE cents > $1` was refused for the value 2.

**Cause.** A whole value is bound as a double if its parameter's first use takes fractions, and a function's argument isn't
seen as a use.

**Fix.** A parameter that is used several times, and would be described as a numeric or a double, is described as a `bigint` if the
statement can be planned only so. PostgreSQL takes such a statement only if the parameter is an integer in all its uses.
No list of functions is needed, and a statement that was taken before is described as before. A comparison of 110 statements with
PostgreSQL also found that the start of `substr` was described as text, and it is now a `bigint`.

**Data.** None is stored. **Cost.** Describing such a statement plans it at least once more.
