# Jobs of bounded size

## The problem

At 80 TB, one shard's base of a large table takes [an hour or two](lake-scale.md). It was committed at its end, so a restart
lost all of it, and a node that restarted daily might never finish. Only the shard's own node could do it. And a job's memory
was bounded by counts of rows and runs, which a wide table defeated.

## Steps

| Option | Verdict |
| --- | --- |
| Each range of databases replaces its share of the inputs at once | Needs no room for a second copy. But every run would cover only some databases, and so would every rule of the policy, every plan and Iceberg |
| Notes on the node's disk, or in an object of their own | The sweep would have to know of them, and a backup might have the notes without their files |
| **The manifest lists the plan and the finished steps, and no reader looks at them** | Chosen. The sweep, backups and scrubbing see ordinary files. The runs join the lane in one commit, as before |

A step has 10 million rows, or 640 MB if rows are wide. Its bounds come from the manifest alone, which has each file's first and
last database. Cutting only at files' ends would not do: 32 runs of one file each all start at the same database. So a file's rows are taken
to lie evenly over its ids.

The plan names its inputs by the sum of their files' random numbers. Any edit that replaces one of those files drops the plan, and its
finished steps with it. Steps may see different versions of the app and different horizons. A base therefore claims only the defaults that every step
wrote, and its time is the latest of any step's.

The shard's node hands steps to any lake node with room, and commits the results itself. Had each node committed its own, they would have raced
with each other and with shredding for the one manifest. A node that fails at a step is asked for no more, and the step goes back on the list.

It costs a manifest and a short last file for each step. One database's rows are never divided, so a step is as long as its largest database needs.

## Memory

We had blamed the wide table on its batches, and bounded those. What was left was the writer. It keeps an encoder open for each column, and the delta encoder
reserves a megabyte, which huge pages make resident. Now a row group's values are held, and its columns are encoded one after another. The reader
likewise decodes at most 256 columns at a time.

Each run records the size of its largest row group once decoded, so a job's memory follows from the manifest. The policy takes no more runs than fit in
512 MiB, and each of the three pools admits jobs by bytes up to that. A base of more runs than fit is made in several passes.
