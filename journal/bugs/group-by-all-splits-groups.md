# After GROUP BY ALL, a later GROUP BY repeated its groups

Found by the review of 0.3.0. Cases: `analysts/wrong_group_by_all_splits_later_groups`.

**How it showed.** A customer came twice in a result that was grouped by customer.

**Cause.** The hidden key that keeps DataFusion from trusting a group's uniqueness was added only to written keys.

**Fix.** `GROUP BY ALL` is spelled out first. With `*` it is refused.

**Data.** Nothing stored was wrong.

**Cost.** None.

**Tests.** The case.
