# Zones, and which region is nearest

## The problem

Members were kept on three hosts, of which two could be in one zone. "Nearest" came from the injected latency, which is zero on real machines.

## Zones are a preference

| Option | Why, or why not |
| --- | --- |
| Never seat two members in a zone, as for hosts | While one of three zones is down, no group would get its third member back |
| Rank edges by their zone, and take that order for the members | With two zones it reorders the followers, which balancing would undo for ever |
| **Zones choose the members, and the members keep their order** | Chosen |

Balancing refuses a step that puts more pairs of members in one zone. So a zone with few edges has more groups on each. A zone that is down for over
a minute has its seats copied to the others, and back when it returns.

## Distances

The driver has one edge of each region time its round trips to one edge of each other, twice, and keeps the least in steps of 5 ms. It does so only when a plan
seats an edge outside its group's region, and keeps the figures for ten minutes. That delays such a plan by about ten of the longest round trips. A seat outranks
a distance, so noise moves no member.
