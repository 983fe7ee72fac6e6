# Sound values didn't fit their columns

- **Found by:** testers of 0.5.0, which were models.
- **How it showed:** Twenty payments of 19.99 made a total a misfit. So was .NET's greatest time. One JSON number refused `->>` for every workspace.
- **Cause:** A real could be off by only four of its own last bits. A time was rounded into the year 10000. `JSON` had no declared type.
- **Fix:** A real fits within a thousandth of the last place, at any size. Libraries' least and greatest times count as the first and last microsecond. `JSON` and `JSONB` are text, also
  where SQLite holds a number or its binary form.
- **Cost:** 0.000001 now counts as 0.00. Earlier snapshots keep the old rule, since `fits` would otherwise change its answer there.
- **Tests:** `wrong_running_total_of_whole_cents_stops_fitting_its_decimal`, `stop_last_instant_of_9999_with_seven_digits_does_not_fit`,
  `stop_one_json_number_refuses_every_workspaces_json_queries`, `sound_data_fits_under_the_revised_rules`.
