# Giving a leader's state to parts

## The problem

`Home` was one struct with methods in over twenty files, and any of them could set any field. The
database's lock was written in six files, and each had to remember to note the database as watched, or
as freed. A reader could not learn what keeps a queue moving without reading them all.

## Options

| Option | |
| --- | --- |
| Parts that send each other messages | A write touches the lock, the log, the cache and the held replies in one step, and its safety rests on that. Messages would hide the order |
| Parts that are handed `Home` | Fields become private, but every part can still call every other |
| **Parts that know nothing of `Home`, and hand work back when it is due** | `Home` keeps the flows, such as running a request, so the order of a write is still in one function |

The first two were only sketched. The hard part of the third was work that waits: a held reply or a staged
item carries a closure over `Home`. So `Held` and `Staging` are generic over what they hold. Splitting the
held replies from the log then let the shipper and the rifts log items without knowing of any waiter.

One hash map still holds a database's lock, its latest position and its count of requests. Three parts
would have meant three lookups for each request, each likely to miss the CPU's cache.

## The check

The simulation's trace prints every fault, request and commit with its time. The traces of 300 seeds
were the same before and after, byte for byte.

## Banning clocks

`clippy.toml` lists what a state machine may not call. Clippy reads one such file for a whole crate, with
its tests and examples, and the lake's protocol is only a module. So the lints are off in the workspace,
and each state machine denies them. Calls to the clock, a file and the system's generator were planted
in turn, and clippy failed in all four places. It can't see a call made through another crate: the
engine reads the clock to stop a slow statement.

It found one real case. A dry run's job read the system's clock for its time limit, which the core now keeps.

## What stays circular

The core, its environment, a group and `Home` import each other, because a job ends in a closure over
the state that started it. An enum of every kind of finished job would break that, and would put each
flow's second half far from its first. Moves are still methods of `Home` in a folder of their own, with
their state in `Moves`.
