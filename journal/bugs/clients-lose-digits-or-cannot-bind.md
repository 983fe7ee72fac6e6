# Clients rounded exact decimals, or couldn't bind or read a value

- **Found by:** testers of 0.5.0, which were models.
- **How it showed:** `tidewater query` and asyncpg's `amount * $1` went through doubles. JDBC's whole `BigDecimal` past 2^53 divided as an integer. asyncpg couldn't bind a list of dates or
  decimals, and JDBC couldn't bind an interval or read an array of times. `ROLLUP((x)::text)` was a syntax error.
- **Cause:** The command parsed the reply into doubles. A numeric parameter was described by a double, and a wide one was made an integer so that comparisons stayed exact. The libraries lack the rest.
- **Fix:** The command keeps the reply's text. A result that is exact for a whole parameter is described as a numeric. A wide numeric becomes an integer only in a comparison. We read and write the others ourselves.
- **Cost:** `--json` prints the reply as it came, so infinity is `9e999` there too. asyncpg must bind dates, and not strings, to a list beside a `DATE`.
- **Tests:** `wrong_query_command_rounds_exact_decimals`, `wrong_exact_decimal_is_rounded_for_a_client_that_binds_a_factor`, `wrong_jdbcs_wide_decimal_divides_as_an_integer`,
  `stop_asyncpg_cannot_bind_dates_or_decimals_to_a_list`, `stop_jdbc_cannot_read_an_array_of_times_or_bind_an_interval`, `a_key_of_a_rollup_may_begin_with_a_bracket`.
