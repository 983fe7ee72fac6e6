# An undo reverts a cell that a client set to the value that it had

- **Found by:** an independent tester, which was a model
- **The lead:** A release sets a price to 0, a client then sets it to 0, and `--undo-upgrade` puts the old price back.
- **Cause:** History has each changed row whole, and not which columns its statement named. So the undo compares values.
- **Not changed:** Telling the two apart needs the assigned columns in each record. Clients that save every column of a row would then keep
  the harm in each row that they had touched. This was judged from the format of changes, and no case was run.
