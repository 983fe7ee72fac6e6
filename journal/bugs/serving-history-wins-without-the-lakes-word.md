# A history that serves wins without the lake's word (open)

- **Found by:** A model, by reading `History::is_later`.
- **How it shows:** A group is put back to before writes of which the lake never heard, is vouched for, and serves. A folder that has those writes
  then returns, and is set aside whole in `parted/`.
- **Weighed, and not tried:** The history that serves has acknowledged writes of its own, so it can't give way either. A dispute would bring no write back, and would
  keep out every member that returns from a history which was rightly given up, where the manual promises that it catches up.
- **Test:** `a_history_that_serves_does_not_oust_writes_of_which_the_lake_never_heard`, which is expected to fail.
