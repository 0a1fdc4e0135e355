# The journal

Each file tells of one design decision or one bug: how the problem showed, what was tried, and why one option won. A file is true of its time, so the [manual](../README.md#manual) is the place for today's behaviour and figures.

## Design decisions

### Speed, and how it is measured

- [Seeing a cluster's faults on one machine](one-machine-benchmark.md)
- [Timing the redesign](redesign-timings.md)
- [Where a node's microseconds go](main-job.md)
- [The baseline](baseline.md)
- [The bench: checking every answer at a million a second](bench.md)
- [What the fixes cost in speed, from 0.3.0 to 0.6.0](cost-of-the-fixes.md)
- [Every command family beside Valkey](families.md)
- [Every other row, against 0.6.0](every-row-against-0.6.0.md)
- [Stalls: the tail belonged to the background](stalls.md)
- [The loop's long turns](long-turns.md)
- [Sockets: sharing system calls, not connections](sockets.md)
- [Client threads](threads.md)
- [The processor's cache](processor-cache.md)
- [The release build](build.md)
- [From 12 nodes to 1,000](scale.md)
- [Hundreds of nodes](hundreds-of-nodes.md)
- [Hundreds of machines](hundreds-of-machines.md)
- [Twelve machines](twelve-machines.md)
- [The main job on a whole cluster](whole-cluster.md)
- [A thousand nodes](a-thousand-nodes.md)
- [Defaults at 256 GB and 3 TB](default-sizes.md)
- [Ten minutes of one node of twelve](ten-minutes.md)
- [Edits in place beside readers on other threads](edits-in-place.md)
- [A path of their own for plain requests](plain-path.md)
- [Where the time goes](where-the-time-goes.md)
- [The closing figures of 0.7.0](closing-figures.md)
- [From 47,000 towards 100,000 pooled requests a second](towards-the-prototype.md)
- [One budget for the background](one-budget-for-the-background.md)
- [Fewer dry runs](fewer-dry-runs.md)
- [Repairs from a backup, rotation, and ONCE UNTIL](repairs-and-rotation.md)
- [Local reads that fail over](local-reads.md)
- [The follower's reading](the-followers-reading.md)
- [What the kernel costs a serving thread](cost-of-a-turn.md)
- [Why a node misses below what it can do, and loans of cores](lending-cores.md)
- [Less background work, and more even](less-and-even-background.md)
- [What stalls a multiplexing node, and fewer bytes in the background](spills-and-merges.md)
- [A plain read from socket to reply](way-of-a-read.md)
- [What a command itself costs](cheaper-commands.md)
- [Sharing the cache, and taking its work off the loop](sharing-the-cache.md)
- [Trying to halve what applying a write costs](halving-apply.md)
- [The pace of a slower node](pace-of-a-slower-node.md)
- [A replay on two cores](replay-on-two-cores.md)
- [What a write waits for](what-a-write-waits-for.md)

### The log

- [What others taught us about replicated logs](log-literature.md)
- [Old and empty disks](recovery.md)
- [A zone is lost, and then one replica restarts](exclusion-of-a-lost-replica.md)
- [Scaling down by a signal](scaling-down-by-a-signal.md)
- [Failover, and the cost of a write](failover.md)
- [Log time](log-time.md)
- [A leader that limps or falls silent](limping.md)
- [When the log may be trimmed](trimming.md)
- [The leader's bytes and packets](leader-traffic.md)
- [The way of a write](way-of-a-write.md)
- [Starting a replica without reading its log](replica-start.md)
- [The leader's place, and replays between zones](leaders-place.md)
- [The relay tree](relay-tree.md)
- [A second way for the stream](detour.md)
- [How members prove the secret](members-secret.md)
- [A new address is a new member](a-new-address-is-a-new-member.md)
- [A jump of any size is a dispute](no-guess-at-a-clock-jump.md)
- [A witness's promise has to outlast its process](promise-of-a-witness.md)

### Applying the log

- [One map of records under everything](state-machine.md)
- [Admission: no client may fill the log with work](admission.md)
- [Overload: the fastest node must not run away](overload.md)
- [What ONCE remembers](once.md)
- [Expiry](expiry.md)
- [Deadlines on hash fields](field-deadlines.md)
- [The slowest node keeps the sweeps, and DBSIZE stops waiting for them](slowest-node-keeps-the-sweeps.md)
- [Scripts that give one result on every node](scripts.md)
- [A script has one time: its entry's, or wholly its survey's](scripts-are-backdated-whole.md)
- [A refused write keeps its draw](refused-writes-keep-their-draws.md)
- [A node skips only what crashes every member](skip-only-what-crashes.md)

### Memory and disk

- [The store: our own sorted runs instead of RocksDB](store.md)
- [Cold keys without stalls](cold-keys.md)
- [Large collections: tree pages, or members as records](collections.md)
- [Long strings in pieces](long-strings.md)
- [Long operations beside short ones](versions.md)
- [A transaction in parts](transaction-parts.md)
- [Snapshots for readers on many threads: a plan](snapshots-design.md)
- [Snapshots that any thread can read](snapshots.md)
- [Preparing writes off the loop](prepare.md)
- [What applying one write costs](cost-of-apply.md)
- [Client threads that own their connections](connections-on-threads.md)
- [A node on busy cores](busy-cores.md)
- [Why two cores cost more than in 0.4.0](two-cores.md)
- [Cold reads on client threads](cold-reads-on-threads.md)
- [What the disk tier costs, and how little of it could go](cost-of-the-disk-tier.md)
- [Huge pages for the cache](huge-pages.md)
- [What a cold record costs, from miss to eviction](cold-records.md)
- [What limits large values](large-values.md)
- [Staying inside 256 MB](memory.md)
- [Keeping within the disk](capacity.md)
- [Trimming and copying a large board](housekeeping.md)
- [Catching up and repairing by difference](catch-up.md)
- [Catching up by what changed](catching-up-by-what-changed.md)
- [A node's recovery as a state machine](recovery-state-machine.md)
- [A returning node reloads its hot records](hot-keys.md)
- [Merges at 3 TB](merges-at-terabytes.md)
- [Failing disks under a data node](failing-disks-under-a-node.md)
- [A stored value can always be read](stored-values-stay-readable.md)

### Clients

- [One node to a client](one-node-to-a-client.md)
- [The cluster map, and a client's own writes](cluster-map.md)
- [WATCH](watch.md)
- [Watches left behind, as replicated state](watches-left-behind.md)
- [Guarding what 0.4.0 guarded](watches-as-0.4.0-guarded-them.md)
- [Small things that applications assume](small-things-applications-assume.md)
- [Pipelines](pipelines.md)
- [A pipeline that makes headway runs whole](headway.md)
- [A read between two writes runs on its own node alone](trials.md)
- [Reads between writes on client threads](trials-on-threads.md)
- [When a read between writes ended in doubt](reads-in-doubt.md)
- [A write's way from a client thread to the log](relaying-writes.md)
- [Reads that ride on writes](riding-reads.md)
- [A read between two writes failed, and the writes behind it ran](reads-between-writes.md)
- [Refusals that hold however the bytes arrive](refusals.md)
- [Splitting the connection](splitting-the-connection.md)
- [Splitting Cache, Node and Pipeline](splitting-three-classes.md)
- [Memory for 10,000 clients](client-memory.md)
- [Blocking pops across nodes](blocking.md)
- [Counting subscribers across nodes, and delivering without stalling apply](subscribers.md)
- [Users with rules](users.md)
- [Compatibility with Redis](compatibility.md)
- [Real libraries, beside Valkey](libraries-beside-valkey.md)
- [A node stops first, and announces it last](stop-first-announce-last.md)

### Upgrades and tools

- [Upgrades](upgrades.md)
- [Rolling upgrades pass through 0.4.0](upgrades-pass-through-one-release.md)
- [Does this release drift from the earlier ones?](drift-between-releases.md)
- [Repairing the sorted sets that 0.3.0 damaged](repairing-sorted-sets.md)
- [Import, export and backup](migration.md)
- [The change feed](change-feed.md)
- [An import's ONCE ids come from its name](imports-have-names.md)
- [An export renames `server` by Lua's rules of scope](export-renames-by-scope.md)
- [What running it as an operator found](operating.md)
- [An export keeps its target in import mode](export-uses-import-mode.md)
- [A copy shows only states that its source had](copies-show-only-whole-states.md)
- [Import mode: a copy that waits for its source's deletions](import-mode.md)
- [A large write is staged on a list, and committed by one command](large-writes-are-committed.md)
- [Replaying one log on both programs](replaying-on-both-programs.md)
- [Rolling upgrades start from the previous release](rolling-only-from-0.6.0.md)
- [An import's transaction is undone if any of its commands fails](imports-undo-what-fails.md)
- [Replay or copy](replay-or-copy.md)
- [Purging deleted values](purge.md)
- [Why is p99 bad?](why-is-p99-bad.md)
- [The dumps of Redis 8.12 and Valkey 9.2](newer-dumps.md)

### Testing

- [Simulating whole clusters](simulation.md)
- [Checking real processes from outside](fault-checks.md)
- [What is newly promised since 0.4.0, and what checks it](new-promises.md)
- [A review of the node](review.md)
- [One meaning for each word](names.md)
- [System tests that failed by chance](tests-that-fail-by-chance.md)
- [Which tests were eased since 0.5.0](changed-tests.md)
- [Leads that nobody has followed, and what held](untried-leads.md)

## Bugs

Each bug has [a file of its own](bugs/README.md).
