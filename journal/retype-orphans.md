# One judge of a retype's orphans

**Problem.** Two judges worked after the fact: a count of orphans at homes, and a lookup of today's values by the old types, which was all that a
replay had. The count was off whenever another release turned keys off. The lookup missed converted values and generated keys, and blamed
the retype for what a later release did. [Five cases](bugs/retyped-child-is-orphaned.md) were left.

**Chosen.** Record the fact when it is known. As an upgrade passes an `ALTER COLUMN`, it looks each child up by the storages on either side, and
notes the keys that are about to lose their parent (`upgrade/partings.rs`). The rows may be in any earlier shape, since values stay as written and
a generated key is worked out from its formula (`upgrade/lookups.rs`). At the end, an orphan with a noted key fails the upgrade. A replay hands the
same notes to each of its stops, and a restore of one table asks only about that table's keys.

**Keys, and not rows.** A rebuild numbers rows anew, and a temporary table would not outlive a replay's stop. So the notes are hashes, in memory,
of each key as written and as converted. Past 2^20 of them for one foreign key, any orphan of that key counts.

**Cost.** The retype reads the children once and their parents twice. The end reads them again only if something was noted. An older orphan with the
very key of a parted child is taken for it.
