# A new cluster was given a port that another's node then took

Found by CI, once, in `recovery/loss_reseed_takes_record_whose_parts_are_gone`.

**How it showed.** `tidewater dev` ended with "Address already in use", on the ninth port of a block.

**Cause.** `loss_power_cut_takes_folders_of_new_edges`, which ran beside it, stopped its supervisor and started the nodes
by hand. So nothing claimed their block. The new cluster claimed it, and took the ports that were free for the moment.

**Fix.** That case keeps its supervisor running. A block with any port in use is passed over.

**Test.** `a_block_in_which_an_unclaimed_node_listens_is_passed_over`.
