# The work that CI refused

The commit `bca66c76` has work that followed `435b3cf9` and never landed: caps, usage, speed work and some fixes. It is merged with `-s ours`, so
it is in history and none of it is in the tree by that merge. Its fixes and their tests were taken one by one. **The entries here describe that
commit, and not today's product.** What they call 0.4.0 is that commit too.

Its CI ended after 182 s in `scripts/test-sanitized`, because the disk was full: the C compiler got "No space left on device". Delete
other build folders before a run.

- [Caps and usage](caps-and-usage.md)
- [Forty regions on one machine](forty-regions.md)
- [A share of the peak on real machines](peak.md)
- [The runs behind its figures](figures-0.4.0.md)
- [What it added to other entries](additions.md)
