# Members on three hosts

## The problem

A write is acknowledged once two members have it. Placement took three edges that were neighbours in
the configuration, and knew nothing of hosts. With three edges on each of three hosts, every group
but the catalog's could have two or three members on one, so one machine's crash lost acknowledged writes.

## When a host is down

The easy part is to prefer an edge on an unused host. The question is what to do when there is none,
as when one of three hosts is down and the other two have spare edges.

| Option | Against |
| --- | --- |
| Seat a spare beside a surviving member | Those two then acknowledge writes alone, on one machine. The group looks whole and breaks P1 |
| Borrow a member from another region | Copies a region's data abroad because of a long reboot |
| **Keep the lost member until a third host is up** | The group can't lose another member meanwhile, which was true anyway: it has two hosts |

So once a cluster has had three hosts, sharing is never chosen, and a drain or an evacuation that
would need it is refused. Dead nodes count towards "has had", or declaring a host dead would switch
the rule off just when it matters. A region that is laid out with under three hosts borrows members, as
one with under three edges always did. Existing groups needed no special step: a group that shares a
host is no longer sound, so the function that replaces members moves it apart.

Evening out had to change too. It moved a seat from the busiest edge to the idlest, but an edge that
is alone on its host is in every group, and can give nothing. It now tries pairs from the widest gap
down, and takes the first that loses no host.

## What is a host

Names are compared without case or a closing dot, and are not looked up. Debian resolves a machine's
own name to 127.0.1.1, so a lookup would take a real node for a trial, and make it listen on loopback
alone. The price is that two names for one machine pass for two hosts.
