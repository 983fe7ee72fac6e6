# A parameter that is also compared with a DECIMAL is refused as a whole argument (open)

Found by the tester of the connectors' fixes. Cases: `stop_parameter_beside_a_decimal_is_no_whole_argument`, which is expected to fail.

**How it showed.** With asyncpg, `SELECT left(kind, $1) FROM jobs WHERE cents > $1` was refused for the value 2.

**Cause.** A whole value is bound as a double if its parameter's first use takes fractions, and a function's argument isn't
seen as a use.

**State.** No fix has been tried. The rule stays, as a division was cut to an integer without it.
