# The packages misreport a write, or wait two minutes for a stalled edge

**Found by** testers of 0.5.0, which were models.

- `@tidewater/fetch` gave `SERVER_ERROR` for an applied write if a proxy answered 408, or ended its reply early by closing.
- After `OutcomeUnknownError`, Python's second `commit()` made up a `CONFLICT`, and so told a program to repeat a payment that had committed.
- Behind the shipped balancer, one stalled edge held any Python request, and a Node request of over 96 KiB, for 120 s.
- Python didn't repeat a write that got `BUFFER_FULL`.
- Answers from sound edges paid for repeats at a full one, and nothing bounded the requests that waited for it.

**Cause.** The rule for repeats was written three times, and the copies had drifted. Each trusted some statuses without asking who had sent them.

**Fix.** `tests/clients/repeats.json` states the rule once, and is run against all three packages. Only a body with one of the server's codes, under
a status that fits it, means "not applied". Any other reply leaves the outcome unknown. It is repeated, unless a proxy gave a status such as 403 or 413,
which a repeat would get too.

Python keeps a `COMMIT` that is in doubt, with its key, and `commit()` sends it again. That holds after a `with` block too, until the next statement.
A statement never sends it again: a program that had looked on another connection and run its transaction once more would then pay twice.

A silent try is joined by another after 5 s, and stays open. The first answer counts. A statement within a transaction can't be repeated, so Python sends a
probe that needs the write lock. If the probe gets the lock, the transaction is over, and the statement is given up.

Node has a budget for each leader, which also works behind a balancer. A request waits for its turn on a connection no longer than `retryFor`,
and at most 50,000 wait for one edge. A transaction's upload no longer waits behind others.

**Tried and dropped.**

- Cancelling a slow try and doubling the wait. A sound statement of 25 s would be cancelled at 5 s, 15 s and 35 s, and never finish.
- `BEGIN IMMEDIATE; ROLLBACK` as the probe. The home answers that without the lock. `PRAGMA incremental_vacuum` needs it, and changes nothing.
- Sending the statement itself again as the probe. In a read-only transaction it gets `CONFLICT` at once while the first is still running.
- Joining a silent try only within `retry_for`. Under load behind the shipped balancer, with one edge stalled and a `retry_for` of 0.3 s, one request then waited 75 s.

**Cost.** A statement that takes over 5 s runs up to three times at once, if it is a read and no ping reaches its edge. A write's repeats only wait for its lock.
A proxy's 4xx for a write is now `OUTCOME_UNKNOWN`. In Node, a statement within a transaction that goes by HTTP through a balancer still waits 65 s for a stalled edge,
as the package can't tell whether that transaction holds the lock.

**Tests.** `repeats.test.js` and `test_repeats.py` in `tests/clients`. In `tests/cases/clients`: `wrong_package_takes_a_proxys_408`, `wrong_package_gives_a_plain_error`,
`wrong_python_second_commit`, `promise_python_does_not_repeat`, `stop_python_waits_two_minutes`, `stop_package_waits_two_minutes` and `stop_packages_repeats_multiply`.
