# Defaults at 256 GB and 3 TB

Every size constant was read against the customer's machines. Most bound one message or one turn, and should not grow. These did not fit.
The figures are arithmetic; nothing was run at that size.

| what | was | now | at 256 GB and 3 TB |
| --- | --- | --- | --- |
| An audit's range | at most 16 MB each 10 s: 21 days a cycle | at least a day's 8,640th | 364 MB, or 36 MB/s of background reads |
| The log | 2 GB: three minutes at 50,000 writes a second | a fifth of the smallest `--disk`, from 2 to 20 GB | half an hour |
| Connections | 16,384 | one for each 256 KB | 131,072, the cap |
| Other nodes' blocked clients | 4 MB | a sixth of the client buffers | 2.7 GB |

Client buffers already followed `--memory`. The cache of compiled scripts stays at 6 MB.

An audit also compares cached records with the disk, and walks those on the loop. Over the longer range that would be about 100,000 records
at once, so it still takes 16 MB's worth, from a place that differs each time.

The log's default could have followed the replica's own disk alone, but then a small trial cluster on a large disk would keep tens of
gigabytes three times over. Following the nodes' `--disk` keeps 2 GB at the default of 10. The cap is there because a replica
reads its whole log when it starts.
