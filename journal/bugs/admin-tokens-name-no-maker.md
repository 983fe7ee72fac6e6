# A stolen admin's token outlived its revocation through tokens that it had made

Found by the tester of the manual's caveats. Cases: `access/leak_revoked_admin_keeps_a_token_that_no_entry_names`.

**How it showed.** The thief made a token, and pushed its entry out of the audit trail, which was the only way to find
it.

**Cause.** Only an app's token was named as a maker.

**Fix.** A token names its whole chain of makers, with at most 8 before an admin's, and revoking any of them voids it.
No revocation is dropped any more, since an expired token of 0.3.0 may have made lasting ones. `--keep-made` voids one
token alone. Without it, revoking a maker of the caller's own token is refused, so that 0.3.0's way of replacing a token
can't sign everybody out.

**Data.** Tokens that an admin made before the upgrade name no maker. Retiring the key voids them.

**Cost.** Tokens grow by about 45 bytes for each maker. Revocations of expired tokens stay in memory.

**Tests.** The case, `revoking_a_token_voids_all_that_were_made_through_it_unless_it_goes_alone`, which replaces a test
that expected an admin's tokens to survive, and
`an_admin_replaces_their_token_and_keeps_those_that_it_made_only_by_saying_so`.
