# Bugs

Each file tells how one bug showed, its cause, and its fix. The [design decisions](../README.md) are one folder up.

## Backups, imports, exports and skipping

- [A dump that was given up kept reading](abandoned-dump-keeps-its-snapshot.md)
- [An append-only file was imported without its commands](append-only-file-loses-its-commands.md)
- [With every node dead, a backup stopped short and gave the wrong advice](backup-stops-short-without-nodes.md)
- [Clusters from one restored directory shared an id](clusters-from-one-restore-mix.md)
- [Redis refused an export with a large library that uses `server`](export-passes-the-limits-of-lua.md)
- [An export replaced a pipe or a link](export-replaces-a-pipe.md)
- [Redis refused an export with a library that uses `server`](export-with-server-is-refused.md)
- [A following import stored other members than its source](following-import-breaks-ties-otherwise.md)
- [After a purge, an import took an undone transaction for done](import-takes-a-purged-refusal-for-success.md)
- [A following import once ended without a word at its cut-over (open)](import-ends-silently-at-a-cut-over.md)
- [A following import dropped late writes, or built on stale keys](import-drops-late-writes.md)
- [An import into small nodes failed after it had emptied the cluster](import-fails-late-on-small-nodes.md)
- [An import kept the old value of a key that was empty at its source](import-keeps-value-of-an-empty-key.md)
- [An import from a lagging replica lost a key](import-loses-key-hidden-by-replica.md)
- [A following import showed half of a transaction that flushes or swaps](import-parts-a-transaction-at-a-flush.md)
- [Readers saw half of a source's transaction](import-splits-transactions.md)
- [An import that ran out of room did not say what it had left](import-stops-on-a-full-cluster.md)
- [A write of an interrupted import took effect after the next import](interrupted-import-writes-late.md)
- [A killed export left its files](killed-export-leaves-its-files.md)
- [A new backup followed a rebuilt log into another history](new-backup-follows-a-rebuilt-log.md)
- [Under a node's `--skip`, an empty pop takes an element (open)](node-skip-and-empty-pops.md)
- [A node's `--skip` lost or doubled other writes](node-skip-loses-other-writes.md)
- [Small payloads and small sets that took a node's memory](payloads-that-grow-in-memory.md)
- [`redis-cli --rdb` took a node past its memory](rdb-file-of-many-pending-entries.md)
- [A backup could not be restored onto the disk that its node ran on](restore-outgrows-the-disk.md)
- [`restore --skip` gave effect to writes that had had none](restore-skip-guesses-fates.md)
- [`restore --skip` lost or doubled other writes](restore-skip-loses-other-writes.md)
- [One shard's import deleted the other shards' keys](shard-import-deletes-other-shards.md)
- [`--skip` changed which later writes found room](skip-changes-which-writes-find-room.md)
- [`--skip` lost or doubled transactions that watched other keys](skip-decides-watches-anew.md)
- [`--find` did not show that a skip would drop a whole transaction](skip-drops-a-whole-transaction.md)
- [`--skip` applied one blocking pop twice](skip-repeats-a-blocking-pop.md)
- [`restore --skip` dropped a write that now passed the work limit](skip-takes-a-write-past-the-work-limit.md)
- [In `restore --skip`, a pop of several keys took from one that it had found empty](skip-takes-from-a-key-that-was-empty.md)
- [Skipping an `EVAL` lost every later call of its script](skipped-eval-loses-later-calls.md)
- [Skipping a `FUNCTION FLUSH` ran refused calls, and lost acknowledged ones](skipped-function-flush-repeats-calls.md)
- [`backup`, `export` and `restore` never ended on a full disk](tools-hang-on-a-full-disk.md)
- [A useless backup or export passed for a good one](useless-backup-passes-for-good.md)
- [Valkey 9.1's payloads and files were refused for an element of 16,378 bytes](valkey-91-packs-three-sizes-differently.md)
- [A following backup lacked the last writes of nodes that died](backup-lacks-the-last-write.md)
- [A backup went by a deposed leader](backup-trusts-a-deposed-leader.md)
- [`changes` could not resume after a time of only messages](changes-cannot-resume-after-messages.md)
- [`changes` dropped pending entries of a restored stream](changes-drop-pending-entries.md)
- [`changes --from` skipped writes after a rebuild](changes-skip-writes-after-a-rebuild.md)
- [A node's automatic drop counted as its consent to a skip](drop-counts-as-consent-to-skip.md)
- [An import that was still checking flushed a later one](earlier-import-flushes-a-later-one.md)
- [An import whose keys had been flushed said "has every write"](ended-import-claims-success.md)
- [An export deleted what it then had to send again](export-deletes-before-it-replaces.md)
- [An export said "has every write" after a command had failed](export-forgets-a-failed-command.md)
- [An export could not reach a TLS Redis on its default settings](export-lacks-a-client-certificate.md)
- [An export made values too large for a standby of the same size](export-makes-values-larger.md)
- [An export said "has every write" of a target that had evicted keys](export-overlooks-evictions.md)
- [An export sent a standby the same hopeless transaction for a minute](export-repeats-a-costly-transaction.md)
- [One legal state of a stream stopped every export](export-stops-at-a-stream-set-back.md)
- [An export to its own cluster deleted every write](export-to-its-own-cluster.md)
- [One silent node of a standby stopped the export for a minute](export-waits-for-a-silent-node.md)
- [One failed append spoiled a new backup for good](failed-append-spoils-a-backup.md)
- [A standby in another region fell behind without bound](far-standby-falls-behind.md)
- [A follower could not resume at a position that the log still had](follower-counts-positions.md)
- [A follower's directory grew far past a node's disk](followers-store-never-merges.md)
- [A following backup reported success, and could not be restored](following-backup-passes-though-damaged.md)
- [A standby was stuck for good once the cluster had been full](full-standby-is-stuck.md)
- [An import guessed whether a file was a shard's](import-guesses-at-shards.md)
- [An import through a cluster port flushed, and then imported nothing](import-stops-at-moved.md)
- [An import took an error for an empty cluster](import-takes-an-error-for-no-keys.md)
- [A late write left a target's field without its deadline](late-field-loses-its-deadline.md)
- [Quick imports were refused with a false cause](quick-imports-use-up-their-numbers.md)
- [`import --replace` checked the room as if the cluster were empty](replace-counts-on-an-empty-cluster.md)
- [After a skip, later writes did something else, and the restore exited with 0](skip-changes-later-writes-in-silence.md)
- [A restore lost an EVALSHA in a very large transaction](skip-loses-evalsha-in-parts.md)
- [Skipping a CONFIG SET took databases away, and flushed the wrong one](skip-takes-databases-away.md)
- [A standby got other text than was loaded](standby-gets-rewritten-libraries.md)
- [After a password's rotation, a following tool ended at its next connection](tools-keep-an-old-password.md)
- [Tools repeated passwords in their errors](tools-repeat-secrets.md)
- [The directory of an interrupted restore joined the old cluster](unfinished-restore-joins-the-old-cluster.md)
- [A second rendering of the chart changed the secrets](chart-changes-its-secrets.md)
- [Going back from a standby was refused as a loop](export-back-passes-for-a-loop.md)
- [A restart of the target hid its evictions](export-forgets-evictions.md)
- [An export refused to resume, and spoke of a rebuild that never was](export-imagines-a-rebuild.md)
- [After a skip, a script wrote to another field, and the restore exited with 0](skip-overlooks-other-fields.md)
- [One kill of an export stopped the standby for as long as a leaderboard took to copy](standby-stalls-after-a-kill.md)
- [`--flush` with a shard's file deleted a shard of which there was no sample](shard-guard-misses-unrecorded-keys.md)
- [`changes --from` resumed in a restored cluster's other history](changes-resume-after-a-restore.md)
- [A following backup reported itself fresh with a damaged file](damaged-backup-reports-itself-fresh.md)
- [The steps for lost nodes failed while a replica was down](empty-node-frees-no-writes.md)
- [With `--replace`, a key that had expired in the file deleted the live one](expired-key-replaces-a-live-one.md)
- [An export guessed which commands had failed when their reply was lost](export-guesses-what-failed.md)
- [An export kept the effect of an operation that the nodes skipped](export-resumes-past-a-skip.md)
- [An export said "has every write" of a target that lacked keys](export-trusts-a-restarted-target.md)
- [Getting back a few keys also brought back old functions](few-keys-roll-back-functions.md)
- [A following import wrote on after another's `--flush`](follower-writes-after-a-flush.md)
- [An import flushed the cluster for a file that could never fit](import-asks-a-loading-node.md)
- [`--flush` still deleted a small shard that 0.5.0 or `--follow` had brought in](shard-guard-misses-small-shards.md)
- [Shards that were imported side by side ended each other](shards-end-each-other.md)
- [After a skip, a script wrote another value, and the restore exited with 0](skip-overlooks-other-values.md)
- [A source's flush deleted a key that was no longer the source's](sources-flush-deletes-a-reused-name.md)
- [Tools repeated secrets that were given in other forms](tools-repeat-secrets-in-other-forms.md)
- [A following backup ended at one bad read](backup-ends-at-one-bad-read.md)
- [An export missed that its target's counts were reset](export-misses-a-reset-of-counts.md)
- [An import that was run again left half of an expired key](import-keeps-half-a-key.md)
- [`restore --time` refused a time after the last write](restore-refuses-an-idle-time.md)
- [`changes --from` took a position of another history after a skip or a restore](changes-resume-past-a-skip-or-restore.md)
- [An export said "has every write" of a target that another client had changed](export-overlooks-other-writers.md)
- [Following Redis 6.2 dropped pending entries whose items were deleted](import-drops-claims-of-redis-6.md)
- [An import dropped live keys if a machine's clock was wrong](import-goes-by-wrong-clocks.md)
- [An import from an export's target made writes go round](import-loops-with-an-export.md)
- [An import went on in another cluster, or another history](import-outlives-its-cluster.md)
- [Readers saw a wrong value until an import had fetched it, which behind a busy source was never](import-shows-wrong-values.md)
- [`--flush` took an import that it had no record of for no import](shard-guard-trusts-its-list.md)
- [`restore --skip` gave later scripts another `TIME`](skip-shifts-time.md)
- [Errors repeated a secret that was given as a host, a number or a file](tools-repeat-values-that-they-refuse.md)
- [An export that resumed one of 0.5.0 said that a sound library differed](export-condemns-a-rewritten-library.md)
- [An export's last comparison took a large stream whole](export-dumps-a-large-stream.md)
- [An export said "has every write" of a standby that had lost a library](export-overlooks-a-removal-in-a-standby.md)
- [Killed runs of an export hid that its target's counts had been reset](export-forgets-a-reset.md)
- [A follower with less memory than the nodes passes it in a large write](follower-passes-its-memory.md)
- [Readers saw what an import's late write had made of an expired key](import-foresees-an-expiry.md)
- [`--flush` deleted an unrecorded shard of any size, if the cluster had one key in the file's slots](shard-guard-goes-by-common-slots.md)
- [One source's flush deleted the keys of another import, which claimed success](sources-flush-empties-another-import.md)
- [A lagging import lost a key whose deadline had been put off, and claimed success](import-takes-an-expiry-for-an-emptying.md)
- [An import said that it had every write after another client's flush](import-overlooks-a-flush.md)

## Client libraries and cluster mode

- [A client in cluster mode missed its own write](cluster-mode-misses-own-write.md)
- [In cluster mode, FUNCTION LOAD reported success and loaded nothing](function-load-succeeds-without-loading.md)
- [ioredis stayed with the one node that had survived](ioredis-stays-with-one-node.md)
- [node-redis stayed broken after a rolling restart](node-redis-broken-after-restart.md)
- [node-redis lost a live node for good, after a refusal and a redirect on one connection](node-redis-loses-a-refused-connection.md)
- [A plain client got MOVED for reading numbered keys](plain-client-gets-moved.md)
- [Pub/sub failed libraries in cluster mode in three ways](pubsub-in-cluster-mode.md)
- [One node's CLUSTERDOWN made redis-py run other nodes' writes three times](redis-py-resends-a-pipeline-to-all-nodes.md)
- [redis-py ran writes three times after it had taken a new map](redis-py-resends-after-a-new-map.md)
- [LOADING from a node that had just started made redis-py 8 run writes twice](redis-py-resends-after-loading.md)
- [A node that was removed closed its connections in place of answering](removed-node-closes-in-place-of-answers.md)
- [A removed node came back by itself](removed-node-returns.md)
- [`status` showed a removed replica as a follower](removed-replica-shown-as-follower.md)
- [A removed user's pipeline was closed unanswered](removed-user-pipeline-unanswered.md)
- [SSUBSCRIBE was judged by key rules](shard-channel-judged-as-a-key.md)
- [Waiters, watchers and transactions of node commands took all of a node's memory](waiters-and-watchers-take-all-memory.md)
- [A watch at another node was forgotten after a minute](watch-forgotten-after-a-minute.md)
- [EXEC ran unguarded at another node than its WATCH](watch-left-at-another-node.md)
- [A new deal between WATCH and EXEC made ioredis's transactions unguarded](watch-lost-at-a-new-deal.md)
- [GLIDE, node-redis 4 and threads of redis-py lost their watches](watch-lost-by-other-libraries.md)
- [A transaction ran without its watch, after the node had closed the connection](watch-lost-with-a-closed-connection.md)
- [A node that had just restarted ran an EXEC whose watch was elsewhere](watch-missed-by-a-restarted-node.md)
- [WATCH missed the expiry of a hash's field until it was swept](watch-misses-an-expired-field.md)
- [WATCH missed changes that left a tree's root alone](watch-misses-changes-in-pages.md)
- [The Python wrapper raised an error for mget()](wrapper-fails-on-no-keys.md)
- [The Python wrapper reused numbers in a forked child](wrapper-reuses-numbers-after-fork.md)
- [The wrappers gave up, or were refused, though the cluster was well](wrappers-give-up-needlessly.md)
- [The wrappers wrote something else than they were asked to](wrappers-misplace-writes.md)
- [The wrappers waited for ever on a silent node](wrappers-wait-on-a-silent-node.md)
- [The bench failed its own operations for want of connections](bench-starves-its-watched-trades.md)
- [A jump of a node's clock ended a watch](clock-jump-ends-a-watch.md)
- [A close that came before the reply ended a watch](close-before-the-reply-ends-a-watch.md)
- [An outage of a node in an idle cluster left no watch behind](idle-outage-leaves-no-watch.md)
- [A long write left healthy watches behind](long-write-leaves-watches-behind.md)
- [A pipelined WATCH ended the guard of an unread nil](next-watch-ends-the-guard.md)
- [An EXEC that only read ended its watch at once](read-only-exec-ends-its-watch.md)
- [A refused WATCH tied a client to a node that was cut off](refused-watch-ties-client-to-its-node.md)
- [A script in a transaction got TRYAGAIN without end beside many watchers](script-bounces-beside-watchers.md)
- [The strict port had no guard during an upgrade from 0.4.0](strict-port-unguarded-in-upgrade.md)
- [A watched EXEC that got OOM passed for one that had run](undone-exec-passes-for-run.md)
- [A watch began before a write that its client had seen](watch-begins-before-a-seen-write.md)
- [A watch could be left behind only once](watch-left-behind-only-once.md)
- [A watch left behind did not guard the keys that a script made up](watch-misses-keys-of-a-script.md)
- [A watch ends only on evidence](watches-end-on-evidence.md)
- [An option of ioredis ended the program](wrapper-dies-of-auto-pipelining.md)
- [The Node.js wrapper gave up in a burst, and retried out of order](wrapper-gives-up-in-a-burst.md)
- [A read of no keys made the Python wrapper lose sight of its own write](wrapper-reads-no-keys.md)
- [The wrappers reported an error for a write that had run](wrapper-reports-an-error-for-a-write-that-ran.md)
- [The Python wrapper reused a dead ancestor's numbers](wrapper-shares-numbers-with-forks.md)
- [A watched transaction ran twice when its reply died with a proxy](reply-dies-with-the-proxy.md)
- [A resent script was not known for the same transaction](resent-script-has-other-bytes.md)
- [A shutdown with a reply unread passed for a clean close](shutdown-passes-for-a-clean-close.md)
- [After a node's return, redis-py scanned every key twice](cluster-client-scans-two-masters.md)
- [After one MOVED, a node refused that address's DBSIZE for good](one-moved-refuses-every-dbsize.md)
- [Between far regions, sentinels were late to name another node](sentinel-is-late-between-regions.md)
- [A clean close left its finished watch behind](clean-close-leaves-a-watch.md)
- [Watches that had only read filled the table, and another address lost its transactions](finished-reads-fill-the-watch-table.md)
- [A finished watch lapsed after an upgrade from 0.4.0](finished-watch-lapses-after-an-upgrade.md)
- [A write of the Node.js wrapper overtakes those that were refused (open)](node-wrapper-is-overtaken.md)
- [A node closed a watching connection, and its EXEC ran unguarded](watching-connection-is-closed.md)
- [A malformed transaction left its watch behind](malformed-transaction-leaves-its-watch.md)
- [A WATCH that succeeded made up for another that was refused](later-watch-hides-a-refused-one.md)
- [An outage of the log left live watches behind](log-outage-leaves-watches-behind.md)
- [Other keys' removals discarded a watch of an absent key](other-removals-discard-a-watch.md)
- [Programs at one address used up each other's warning after MOVED](programs-use-up-each-others-warning.md)
- [Sentinels and the slot map gave TRYAGAIN beside a large job](sentinels-wait-behind-a-long-write.md)
- [The Python wrapper's pipeline lacked redis-py's attributes](wrappers-pipeline-lacks-attributes.md)
- [The wrappers retried a script's own error](wrappers-retry-a-scripts-error.md)
- [Vouching could end in the middle of an inquiry](vouching-ends-amid-an-inquiry.md)
- [A forgotten watch tied a worker to a node that was cut off](watch-ties-a-worker-to-its-node.md)
- [Other keys' removals spoiled a watch that was left behind on an absent key](absent-key-under-a-watch-left-behind.md)
- [A stall of the log could discard a transaction though no connection broke](log-stall-silences-a-watchs-holder.md)
- [A client stayed with a node that was cut off, whether or not it sent UNWATCH](unwatch-ties-a-client-to-its-node.md)
- [A retried second `WATCH` lost an update beside a node of 0.4.0](further-watch-during-an-upgrade.md)
- [A transaction that watched an absent key ran into cold data unprepared](absent-watch-stalls-a-cold-transaction.md)
- [A clean stop can double the writes of a busy client in Sentinel mode](clean-stop-doubles-a-sentinel-clients-writes.md)
- [A wrapper's watch guarded nothing after a restore or a rebuild](watch-token-outlives-a-rebuild.md)
- [The wrappers never finished a read of over 6 s](wrappers-give-up-on-a-long-read.md)
- [A node that the map listed as a replica said that it was a master](listed-replica-says-it-is-master.md)
- [A cluster client's scans were refused for a minute after its master had changed](scans-of-a-writer-at-a-former-master.md)

## Upgrades

- [`--skip` ran writes that an older release had refused](old-log-hides-its-refusals.md)
- [A rebuild during an upgrade switched the behaviour, and ended the old nodes](rebuild-upgrades-past-old-nodes.md)
- [During an upgrade, replies passed their bound, and a read between writes failed](replies-during-an-upgrade.md)
- [A scan past a low work limit still made copies drift during an upgrade](scan-drifts-during-an-upgrade.md)
- [A small node that joined was killed for memory](small-node-killed-by-old-work.md)
- [An upgrade from 0.2.0 made large values unreadable on small nodes](upgrade-makes-values-unreadable.md)
- [A rule that named a new command made copies differ in an upgrade](rule-names-a-new-command.md)
- [The chart's way to grow a volume kept every member from starting](chart-sets-a-setting-twice.md)
- [`helm upgrade` could take down a majority of the replicas](chart-upgrade-takes-down-a-majority.md)
- [The chart wrote numbers as floats](chart-writes-numbers-as-floats.md)
- [A node of 0.4.0 that missed the upgrade waited for ever](old-node-waits-for-ever.md)
- [A node that was catching up refused `ONCE UNTIL` for good](once-until-refused-for-good-by-a-loading-node.md)

## Scripts

- [Replacing a cold library and calling a function that it had](cold-library-replaced-and-called.md)
- [Compiling was free once programs outgrew their cache](compiling-for-free.md)
- [Connections took the descriptors that the store needed](connections-take-the-stores-descriptors.md)
- [A random draw was made again when its result was costly](costly-draws-are-drawn-again.md)
- [Equal scripts drew equal random numbers](equal-scripts-draw-alike.md)
- [A fiber paused with state that belongs to it still on the thread](fiber-pauses-with-thread-state.md)
- [INFO in a script of a user with rules ended every node](info-in-script-under-rules-crashes.md)
- [A replay held other scripts than the first run, and lost or doubled their calls](replay-holds-other-scripts.md)
- [A script walked a cold chain while all writes waited](script-leaves-its-surveyed-path.md)
- [A script's -0 was no integer](script-passes-minus-zero.md)
- [A script that chooses many cold keys by a time to live is always refused](script-that-goes-by-a-time-to-live.md)
- [A script's TIME can be earlier than the time by which its keys expire](script-time-behind-expiry.md)
- [Scripts that each went on from the last held up all other writes](scripts-that-follow-each-other.md)
- [Scripts that took far longer than they were charged](scripts-that-outrun-their-charge.md)
- [Many scripts that scan cold keys stopped all writes](scripts-that-scan-cold-keys.md)

## The log, its members and its clocks

- [An absent majority was dropped in steps](absent-majority-goes-in-steps.md)
- [An absent majority was dropped, and two disks of five held all the data](absent-majority-is-dropped.md)
- [A node on a slow disk was slower the further it was behind](backlog-is-read-one-record-at-a-time.md)
- [Two bad blocks ended a replica at every start](bad-ballot-passes-for-a-dead-disk.md)
- [One unreadable block ended a replica at every start](bad-block-ends-a-replica.md)
- [After its clock jumped, a node closed refused connections just after writes that had run](clock-jump-closes-refused-connections.md)
- [A replica that had just died kept a slow clock from being passed over](dead-replica-shields-a-slow-clock.md)
- [A dropped node forgot where the replicas had moved](dropped-node-forgets-the-replicas.md)
- [Empty replicas began the log anew](empty-replicas-begin-the-log-anew.md)
- [Two far followers cut off the nodes beside the leader](far-followers-cut-off-all-nodes.md)
- [A leader that had become far from all others stayed in office](far-leader-stays.md)
- [A node 150 ms away never served](far-node-never-serves.md)
- [Two far replicas split every vote, and a slow one won the recovery that was to pass it over](far-or-slow-replicas-spoil-elections.md)
- [Replicas far apart never connected](far-replicas-never-connect.md)
- [One replica with bad paths left the log without a useful leader](faulty-paths-leave-no-useful-leader.md)
- [The first nodes never joined while a replica was down](first-nodes-never-join.md)
- [Removed replicas took up the log again](former-set-takes-up-the-log.md)
- [Four replicas, two of them in doubt, found no leader](four-replicas-find-no-leader.md)
- [A leader that stood still with its node stamped writes with the old time](frozen-leader-stamps-old-time.md)
- [A full cluster refused removals, and FLUSHALL could be too much work](full-cluster-refuses-removals.md)
- [A full log kept the only node with the data from giving it](full-log-keeps-its-only-donor-waiting.md)
- [A full log never dropped absent nodes](full-log-never-drops-absent-nodes.md)
- [One hung disk stopped the log](hung-disk-stops-the-log.md)
- [A node that was joining blocked a recovery](joining-node-blocks-recovery.md)
- [A leader stayed in office with nobody to trust](leader-stays-without-a-trusted-majority.md)
- [A leader that nobody could call stayed leader](leader-with-blocked-port-stays.md)
- [On small data, a long log delays a replica's vote (open)](long-log-delays-a-replicas-vote.md)
- [A misrouted call outlasted the mistake](misrouted-calls-outlast-the-mistake.md)
- [A node never heard of followers that were 100 to 150 ms away](node-never-hears-far-followers.md)
- [A node stayed with a follower that had become far](node-stays-with-a-far-follower.md)
- [Nodes served under a log that lacked their entries](nodes-serve-under-an-older-log.md)
- [One node's directory counted as two](one-directory-counts-twice.md)
- [One wrong clock expired every key with a deadline](one-wrong-clock-expires-keys.md)
- [`rebuild` said that nothing could be lost, and gave up acknowledged writes](rebuild-gives-false-assurance.md)
- [`rebuild` kept the first node to call](rebuild-keeps-the-first-node-to-call.md)
- [After a rebuild, one node acknowledged writes as the only copy](rebuild-leaves-one-copy.md)
- [A rebuild on the lone survivor left no leader](rebuild-on-the-lone-survivor-has-no-leader.md)
- [With every node lost and the replicas restarted, a backup could not get the last writes](rebuild-refuses-when-all-nodes-are-lost.md)
- [A rebuild from a node's data stamped its entry with an old time](rebuild-stamps-an-old-time.md)
- [`rebuild` waited for a node that had no copy](rebuild-waits-for-a-node-without-a-copy.md)
- [Recovery on small data took a minute](recovery-is-slow-on-cold-data.md)
- [After a change of replicas, a power loss could leave the log without a leader for good](recovery-waits-for-ever-after-a-change.md)
- [A write's refusal waited behind a logged read](refusal-waits-behind-logged-read.md)
- [`remove-node` counted a node that had just died](removal-counts-a-dead-node.md)
- [One replica counted twice, and a replaced one still voted](replica-counts-twice.md)
- [Disks smaller than `--retain` ended every replica](replicas-end-on-small-disks.md)
- [A request that was in the log was decided anew](request-in-the-log-decided-anew.md)
- [One slow disk held up recovery, or stopped it for good](slow-disk-holds-up-recovery.md)
- [A slow follower's memory grew with every broken connection](slow-follower-outgrows-its-memory.md)
- [`status` and `remove-node` misled while there was no leader](status-misleads-without-a-leader.md)
- [One stray address joined a node to another cluster](stray-address-joins-another-cluster.md)
- [With one replica down and another's clock slow, keys expired late, and then early](two-clocks-that-disagree.md)
- [A damaged list of the crew passed for an empty one](damaged-crew-file.md)
- [The simulator blamed a deposed leader for an entry that was committed after it](deposed-leader-lacks-an-inherited-entry.md)
- [Half of a list was enough to join another cluster](half-of-the-list-is-a-stranger.md)
- [A node whose writes were given up went back in silence](node-with-given-up-writes-goes-back.md)
- [A replica that ran 0.4.0 at `recover` let in a node with given-up writes](older-replica-forgets-the-order.md)
- [One directory was a majority for trimming](one-disk-is-a-majority.md)
- [A returning replica overwrote the log that had gone on](order-reuses-forgotten-epochs.md)
- [`replica add` said OK and added nothing, and `remove-node` never ended](orders-misreport-or-never-end.md)
- [`recover` did not admit nodes that had been dropped](recover-does-not-admit-dropped-nodes.md)
- [`recover` gave up writes that a running node had](recover-overlooks-a-running-node.md)
- [With few seats left, the log trimmed on a minority](removal-ignores-dropped-nodes.md)
- [A replica trimmed by the checkpoints of a history that was given up](returning-replica-trims-unsaved-writes.md)
- [After a power loss, one replica's small disk kept the cluster down](small-replica-keeps-nodes-out.md)
- [An order of which no node had heard overwrote later writes](unseen-order-outranks-later-writes.md)
- [Which disks count](which-disks-count.md)
- [Clean stops left the only copies with a minority](clean-stops-shrink-the-cluster.md)
- [One sync took the error of another, whose frame was then acknowledged](later-sync-takes-the-error.md)
- [Abandoned seats filled the log](moved-nodes-stop-the-trimming.md)
- [A node that was dropped, and then removed, joined again](removed-node-returns-after-a-drop.md)
- [After a failed sync, a restarted replica took its page cache for its disk](restart-trusts-unwritten-pages.md)
- [SENTINEL MASTERS named a node that was long dead](numbered-name-of-a-dead-node.md)
- [A script's TIME ran ahead of the time by which its keys expire](script-time-runs-ahead.md)
- [A step back of the boot clock stopped the timers](step-back-stops-the-timers.md)
- [Moves left addresses in the crew that had no disk](moves-leave-phantoms.md)
- [An old directory took another node out of the crew](old-directory-evicts-another-node.md)
- [A rebuild from a node's copy forgot removals and earlier orders](rebuild-forgets-removals.md)
- [After going back and upgrading again, a member was told that it had been removed](member-is-told-it-was-removed.md)
- [A recovery waited for ever for addresses that a node had just left](recovery-awaits-addresses-just-left.md)
- [SENTINEL MASTERS failed while the log took no writes](list-of-masters-waits-for-the-log.md)
- [Two clocks that were wrong in turn made a majority](clocks-wrong-in-turn-make-a-majority.md)
- [A long standstill of one replica's clocks passed for a jump of the other's](long-standstill-passes-for-a-jump.md)
- [A node that looked for a nearer replica lost its lease](node-dials-its-own-parent.md)
- [A rebuild's entry was earlier than a barrier](rebuild-goes-back-on-a-barrier.md)
- [`recover` gave up during a campaign that could not be won](recover-gives-up-during-a-campaign.md)
- [Keys expired early when a writer's machine stood still with the leader's](witness-stands-still-with-the-leader.md)
- [Two clocks that were wrong in turn within an election made a majority](clocks-wrong-in-turn-in-an-election.md)
- [A copy of a stopped node's directory took that node's place](copy-takes-a-stopped-nodes-place.md)
- [A replica ended when it could not remove a trimmed segment](failed-unlink-ends-a-replica.md)
- [Replicas that had lost power could not go back to 0.4.0](going-back-after-a-power-loss.md)
- [A leader whose trimming hung went on leading](leader-with-a-hung-trim.md)
- [A long log used up a replica's descriptors](long-log-uses-up-the-descriptors.md)
- [Look-ups of one lost name kept members from dialling any](lost-name-server-blocks-all-dialling.md)
- [A node kept a misrouted call that looked like one to an alias](misrouted-call-passes-for-an-alias.md)
- [A missing list of the crew passed for an empty one](missing-crew-file.md)
- [A replica of 0.4.0 that missed a `recover` could never make a majority](older-replica-never-catches-up.md)
- [A replica of 0.4.0 that returned after `recover` let in a node with given-up writes](older-replica-returns-after-the-order.md)
- [A node forgot its label or origin after one failed call](origin-ignores-disk-errors.md)
- [A read error of 300 ms ended a replica](passing-read-error-stops-a-replica.md)
- [Quick moves left a phantom member, or kept a recovery waiting](quick-moves-lose-the-trail.md)
- [A rebuild revived a removal](rebuild-revives-a-removal.md)
- [`recover` left no sound way out of a silent zone](recover-has-no-way-out.md)
- [`recover` took a node's silence for evidence](recover-takes-silence-for-evidence.md)
- [A recovery waited for a witness at an address that it had left](recovery-awaits-a-witness-that-has-moved.md)
- [Far replicas split the vote twice](refused-vote-looks-like-a-dead-line.md)
- [Between regions, a replica's clean restart gave clients errors](restart-of-a-far-replica-gives-errors.md)
- [Losing the restored node during the first copy lost the writes since](restored-node-is-the-only-copy.md)
- [A small replica kept out rebooted nodes that had also moved](small-replica-keeps-moved-nodes-out.md)
- [A replica's own `--log` made another cluster's replicas pass for its former ones](strangers-own-list-vouches-for-it.md)
- [A write that waited for room took the reserve, and the replica ended](waiting-write-takes-the-reserve.md)
- [A change of leader delays the dropping of a lost zone's nodes](new-leader-delays-the-drop.md)
- [A replica's removal that had long finished counts as unseen](replica-removal-counts-as-unseen.md)
- [A replica's directory passed its bound](log-passes-its-bound.md)
- [`recover` asked for no evidence after a forced removal, and believed any refusal](recover-after-a-forced-removal.md)
- [Many slow zones got a replica killed for memory](slow-zones-pass-a-replicas-memory.md)
- [A replica that began late hid entries that the others had](short-replica-hides-the-log.md)
- [The users' reserves of `ONCE` ids took all the room of known ids](once-reserves-stop-known-ids.md)
- [A leader that only small packets reached stopped the cluster](leader-behind-an-mtu-hole.md)
- [The only node moved, and was never admitted](moved-node-waits-for-a-witness.md)
- [Between regions, a new leader cut off the nodes that it had fed](new-leader-drops-far-nodes.md)
- [A node of an older release leaves its old address counted when it moves](older-node-moves-without-its-place.md)
- [`recover` said that the cluster goes on, when its nodes had just died](recover-takes-dead-nodes-for-serving.md)
- [Frozen nodes outvoted one that had run through the standstill](running-node-is-outvoted-on-the-time.md)
- [A node that restarted served under a leader that a duplicate replica had deposed](node-joins-a-deposed-leader.md)
- [A file system took `O_DIRECT` and ignored it, so the guards against failed syncs were off](ignored-direct-io-hides-lost-pages.md)
- [A node that slept through two rebuilds served writes that the first had given up](node-sleeps-through-two-rebuilds.md)

## Users and settings

- [A key that the rules allow got NOPERM](allowed-key-denied-by-costly-pattern.md)
- [Broadcast tracking named keys that its user may not read](broadcast-tracking-names-denied-keys.md)
- [CONFIG GET showed old settings of the cluster](config-get-shows-old-settings.md)
- [A demoted administrator's queued commands still ran](demoted-user-keeps-queued-commands.md)
- [A denied command could be had under another name](denied-commands-under-other-names.md)
- [Commands behind a denied MULTI ran singly](denied-multi-lets-commands-run-singly.md)
- [A member with mistaken flags was restarted for ever](mistaken-flags-restart-for-ever.md)
- [A line that was no password let people in](note-taken-for-a-password.md)
- [Any user could use, block and read any ONCE id](once-ids-open-to-every-user.md)
- [A pool of TLS clients was turned away](tls-pool-is-turned-away.md)
- [ONCE took a weak hash for an identity](once-takes-a-weak-hash-for-an-identity.md)
- [A user got NOPERM for a channel, and went on hearing it](revoked-subscriber-keeps-listening.md)
- [MONITOR showed the password in a SENTINEL command](monitor-shows-sentinel-password.md)
- [A certificate file that was cut short came into force](half-a-certificate-chain.md)

## Subscribers and client caches

- [After a mass expiry, a client's cache kept an expired key for 6 s](cache-keeps-expired-keys.md)
- [A transaction changed what it had read, and no invalidation followed](cache-misses-a-transactions-own-change.md)
- [A caching client missed its own acknowledged write](cache-misses-own-write.md)
- [PUBLISH counted a subscriber that did not get the message](counted-subscriber-misses-the-message.md)
- [The keyspace event `new` came at the wrong times](new-event-at-the-wrong-times.md)
- [A node that had just copied a peer counted no subscribers](no-subscribers-counted-after-copy.md)
- [One message closed subscribers that were reading](one-message-closes-reading-subscribers.md)
- [A SET with a deadline long past emptied all client-side caches](past-deadline-empties-caches.md)
- [A lagging subscriber got messages with holes](subscriber-gets-messages-with-holes.md)
- [Subscribers were deaf for good after an outage, or their process ended](subscriber-is-deaf-after-an-outage.md)
- [A subscriber missed a message whose match was long](subscriber-misses-long-match.md)
- [A tracking client was never told of a change to what it had read between two writes](tracked-read-between-writes.md)
- [One wide write stalled a node with many broadcast caches](wide-write-stalls-a-node-with-many-caches.md)
- [A tracking client was not told of the changes that its node had skipped](broadcast-misses-a-gap.md)
- [A broadcast invalidation overtook an older reply](broadcast-overtakes-an-old-reply.md)
- [UNSUBSCRIBE dropped messages that had been counted for the subscriber](unsubscribe-drops-messages.md)
- [One subscriber's patterns got every PUBLISH refused](huge-patterns-stop-publishing.md)
- [A restarted node's subscribers were counted twice](restarted-nodes-subscribers-count-twice.md)
- [PUBLISH miscounted after an empty restart, a pause, or a new subscription](publish-miscounts-around-changes.md)
- [A node that had been cut off counted a dead node's subscribers](returning-node-counts-dead-subscribers.md)

## Pipelines, refusals and blocking commands

- [The writes of a bulk load are answered later than 2 s](bulk-load-is-answered-late.md)
- [A bulk load of costly writes is refused](bulk-load-of-costly-writes-is-refused.md)
- [A close threw away replies that the kernel still held](close-discards-replies.md)
- [Three more places closed a connection in place of answering a write](closed-in-place-of-an-answer.md)
- [Commands for the connection took effect after their transaction](connection-commands-take-effect-after-transaction.md)
- [A crowd of middling uploads took a node past its memory](crowd-of-uploads-passes-the-memory.md)
- [`cjson.encode` refused a table with large numbers as keys](json-refuses-large-keys.md)
- [Four large transactions at once hung for 10 s](large-transactions-at-once-hang.md)
- [A wrapper ran a write twice after `NOSCRIPT` or `OOM`](late-attempt-runs-after-a-refusal.md)
- [A blocking command of over 32 KB got TRYAGAIN on an idle cluster](long-blocking-request-refused.md)
- [A long read was cut off, or refused for good, when writes overtook it](long-reply-cut-off.md)
- [A new cluster refused its newest commands](new-cluster-refuses-new-commands.md)
- [A refusal under WATCH was NOTRUN, with no write ahead of it](notrun-with-no-write-ahead.md)
- [`ONCE` repeated a refusal that the log did not show](once-repeats-a-refusal-without-notice.md)
- [One failed read of the spool lost the replies in it](one-failed-read-loses-spooled-replies.md)
- [With two nodes, a returning one still applied all the history](one-of-two-replays-all-history.md)
- [`CLIENT PAUSE` closed connections in place of answering their writes](pause-closes-in-place-of-an-answer.md)
- [The end of a pipeline of 5 MB was refused, though one of 8 MB was not](pipeline-of-five-megabytes-refused.md)
- [A refusal could leave before its notice](refusal-leaves-before-its-notice.md)
- [A refused EXEC left the transaction open](refused-exec-leaves-transaction-open.md)
- [Three rejections left a connection in the wrong state](rejected-requests-leave-old-state.md)
- [A repeat under ONCE gave another reply, or did not select its database](repeated-once-differs.md)
- [A replaced node vouched for a log that lacked its successor's write](replaced-node-testifies.md)
- [A node that returned under heavy writes hardly closed in on the log](returning-node-never-closes-in.md)
- [A returning node applied all the history that the log still had](returning-node-replays-all-history.md)
- [A short pipeline was answered after 3 s when the log stalled](short-pipeline-taken-for-a-bulk-load.md)
- [A pipeline on a slow link was closed in its middle, and ran twice](slow-pipeline-closed-in-its-middle.md)
- [A client that did read was closed while its reply waited for the spool](slow-spool-closes-a-reader.md)
- [A pipeline of surveyed writes went one for each round of the log](surveyed-pipeline-goes-one-by-one.md)
- [A waiting pop got WRONGTYPE](waiter-gets-wrongtype.md)
- [Waiters slept beside elements](waiters-sleep-beside-elements.md)
- [BLPOP timed out while its list held elements](waiters-time-out-beside-elements.md)
- [A write behind reads was answered after 3 to 12 s](write-behind-reads-is-late.md)
- [Writes ran, and their replies were thrown away](write-replies-thrown-away.md)
- [A large ZADD beside many cold keys ran again for ever](write-runs-again-for-ever.md)
- [A write was answered late behind a crowd of costly connections](write-waits-behind-other-clients.md)
- [A client that wrote and never read hung one that read late](writers-that-never-read-hang-others.md)
- [Writes were refused in silence under `CLIENT REPLY OFF`](writes-vanish-with-replies-off.md)
- [A waiter on a distant node was passed by a younger one](far-waiter-is-passed.md)
- [A flush of another database discarded a transaction](flush-elsewhere-touches-a-stream.md)
- [A node that was catching up rejected a large command for good](large-write-at-a-new-node.md)
- [A client that wrote large values never left a node that was cut off](large-writes-tie-client-to-its-node.md)
- [A short CLIENT PAUSE refused a deep pipeline](pause-refuses-a-deep-pipeline.md)
- [A slow pipeline whose packets all ended with a command was closed, and ran twice](pipeline-in-whole-commands-is-closed.md)
- [A removal that was pipelined behind a push took a waiter's element](pipelined-removal-passes-a-waiter.md)
- [A pipelined read saw writes that were sent after it](read-sees-later-writes.md)
- [A busy connection was refused for good after a short outage](refusals-outlast-their-cause.md)
- [A lone pop under ONCE got NOTRUN in place of a close](resent-pop-gets-notrun.md)
- [After a node's restart, its waiters passed older ones](restarted-node-knows-no-waiters.md)
- [A long line of waiters timed out beside its elements](long-line-times-out-beside-elements.md)
- [A dead node's waiter slowed its key for good](dead-nodes-waiter-slows-its-key.md)
- [A slow pipeline of large values was closed in its middle](pipeline-of-large-values-is-closed.md)
- [An outage of over 8 s closed a pipeline of large values](long-outage-closes-a-pipeline.md)
- [Stuck clients that a node had closed kept their places](closed-clients-keep-their-places.md)
- [Sharing the window among costly pipelines: tried, and not kept](costly-pipelines-share-the-window.md)
- [A crowd of large replies crawled through the spool](crowd-crawls-through-the-spool.md)
- [A crowd of INFO took up to 18 s beside busy threads](crowd-of-info-holds-the-threads.md)
- [A crowd of one wide script was refused if it drew](crowd-that-draws-is-refused.md)
- [A long write stopped all reads if its node died](dead-sender-of-a-long-write.md)
- [A node whose store could not write closed on running writes](failed-store-closes-on-writes.md)
- [A hung disk held back replies that were still in memory](hung-spool-holds-replies.md)
- [Pipelined large writes were refused one at a time](large-writes-are-refused-one-by-one.md)
- [Writes were answered after 2 s at the end of a large job, and on a slow node](late-replies-on-a-busy-loop.md)
- [A pipeline that paused, or had a packet for each command, was closed in its middle](paused-pipeline-is-closed.md)
- [A node that was paused amid a large write put others' writes in doubt](paused-sender-holds-the-turn.md)
- [SET, RENAME or FLUSHDB behind a push took a waiter's element](replacing-a-key-passes-a-waiter.md)
- [Reruns of reads held up all writes](reruns-of-reads-hold-up-writes.md)
- [A job that was sent again began anew each time](resent-job-begins-anew.md)
- [A node that stopped dropped replies that were still being read](stopping-node-drops-a-slow-reader.md)
- [A blocked XREAD missed an entry that was deleted at once](stream-reader-misses-a-deleted-entry.md)
- [A watching connection was closed at a blocking pop, or at a repeated WATCH](watching-connection-is-closed-at-a-pop.md)
- [A pipeline was closed in its middle if an outage first met one of its strict reads](pipeline-is-closed-after-a-read-times-out.md)
- [A stopping node took a steady reader for a stuck one](steady-reader-looks-paused.md)
- [Idle waiters slowed pipelines of writes to other keys](waiters-slow-other-pipelines.md)
- [A waiter under a watch got an error when its node stopped](watching-waiter-gets-an-error-at-a-stop.md)
- [A waiter was passed while its claim queued behind long pipelines](busy-nodes-waiter-is-passed.md)
- [Waiters missed what a script, a transaction, MOVE or SWAPDB pushed, and slowed pipelines that took nothing](hidden-push-passes-a-waiter.md)
- [A backup or follower gave up on entries that another replica still had](reader-believes-one-trimmed-replica.md)
- [Each try of a large job ended its own preflight](resent-job-ends-its-own-preflight.md)
- [A slow reader is still closed when its node needs the room](slow-reader-or-the-nodes-return.md)
- [A node that stopped closed a slow pipeline between two packets](stop-closes-a-slow-pipeline.md)
- [Waking a crowd of stream readers took uncharged memory](stream-readers-keep-too-many-states.md)
- [A waiter under a watch got an error in an outage, and a second outage closed a transaction at once](watching-waiter-gets-an-error-in-an-outage.md)
- [A large read starved beside writers that never read](large-read-starves-behind-the-spool.md)
- [Why a node cannot always keep a library from sending a pipeline twice](no-end-of-a-pipeline-can-be-seen.md)
- [A script behind a script took a waiter's element](script-behind-a-script-passes-a-waiter.md)
- [One costly pipeline, or a bulk load, outruns a node at 0.7 of the speed](lone-pipeline-outruns-a-slower-node.md)
- [A large job put a restarted node out of service](large-job-stops-a-restarted-node.md)
- [One write could stop all others for many minutes](one-write-stops-all-for-minutes.md)

## Copies, disks and catching up

- [An audit took every sound copy for wrong](audit-takes-sound-copies-for-wrong.md)
- [A tied audit replaced the right copy](audit-tie-drops-the-right-copy.md)
- [A bad sector in a small file ended a node at every start](bad-sector-ends-a-node-at-every-start.md)
- [Catching up took up to a minute on a busy disk](catch-up-is-slow-on-a-busy-disk.md)
- [A node never caught up in a fairly full cluster under writes](catch-up-never-ends-when-nearly-full.md)
- [An empty node did not take the chosen copy while the log had its start](chosen-copy-is-not-copied.md)
- [Using a copy of a cold collection crashed every node](cold-copy-crashes-nodes.md)
- [A sweep of cold keys held up the nodes that read a little slower](cold-sweep-outruns-other-nodes.md)
- [A node whose disk was too small for the data passed `--disk` before it gave up](copy-passes-a-small-disk.md)
- [A digest held disk space until writes stopped](digest-holds-disk-space.md)
- [A digest of a few megabytes took a minute on a slow disk](digest-is-slow-on-large-values.md)
- [A node passed its `--disk` while it caught up](disk-limit-passed-while-catching-up.md)
- [Donors died of large values, and of names that share a hash](donors-die-of-large-chunks.md)
- [A node on an earlier directory ignored the operator's choice](earlier-directory-ignores-the-choice.md)
- [A loop of flushes killed or stalled nodes](flush-loops-kill-nodes.md)
- [A node that was frozen with its clocks gave stale reads](frozen-node-gives-stale-reads.md)
- [A node answered nothing for 3 s while it installed a copy](node-waits-for-its-disk-on-the-loop.md)
- [One passing read error condemned a node's copy](passing-read-error-condemns-a-copy.md)
- [Scans of cold keys killed nodes for memory](scans-of-cold-keys-kill-nodes.md)
- [Pipelined copies of 28 KB cost every lease](small-copies-cost-the-leases.md)
- [A node with a small disk joined, and all writes got `OOM`](small-disk-fills-the-cluster.md)
- [STRICT was ignored before the node's own commands](strict-ignored-by-node-commands.md)
- [WAIT never counted a node that was away when it began](wait-never-counts-a-returning-node.md)
- [A half copy from before `recover` was brought up to date by difference](copy-of-another-history-is-built-on.md)
- [A catch-up across a flush left the flushed tables on the disk](flushed-tables-stay-after-a-catch-up.md)
- [A node with a hung disk stopped everyone's writes, 5 s at a time](hung-receiver-brakes-all-writes.md)
- [A small node that was killed escaped its size check](killed-node-escapes-its-size-check.md)
- [A table that could not be opened ended its node at every start](table-that-cannot-be-opened.md)
- [A lease of a few milliseconds kept a returning node out for good](brief-lease-ends-a-comeback.md)
- [A node "repaired" its old cluster's copy in the restored cluster](copy-of-another-cluster-is-repaired.md)
- [One damaged disk destroyed both sound copies](missing-file-passes-for-a-choice.md)
- [After a restore, nodes with too small a disk were let in](small-disks-pass-after-a-restore.md)
- [A donor held its index twice, and passed `--memory`](snapshot-holds-the-index-twice.md)
- [In a full and busy cluster, no node would be a donor](busy-donors-all-decline.md)
- [One slow node made a large job stop all writes for three times as long](slow-node-holds-commits.md)
- [An outgrown node ended because its donors were busy](busy-donors-end-an-outgrown-node.md)
- [A node came back cold after a crash, or after two restarts](crash-forgets-hot-keys.md)
- [A disputed directory brought back a tie that had been settled](disputed-directory-revives-a-tie.md)
- [Any file that could not be opened ended its member at every start](file-that-cannot-be-opened.md)
- [A node copied everything because its only neighbour was new](new-node-in-zone-forces-whole-copy.md)
- [A salvage deleted sound tables after one failed call](salvage-deletes-sound-tables.md)
- [A copy that was both disputed and damaged never took the chosen one](damaged-disputed-copy-stays-halted.md)
- [A node whose disk was smaller than `--disk` ended at each start](disk-smaller-than-its-flag.md)
- [Hung donors delayed a returning node](hung-donors-delay-a-return.md)
- [A node that stopped before it had joined said that it had diverged](new-node-doubts-its-empty-copy.md)
- [One slow donor kept a returning node out for minutes](slow-donor-holds-a-return.md)
- [Nodes on file systems smaller than `--disk` all ended together](file-system-smaller-than-the-flag.md)

## Commands, cold data and memory

- [Aborting a stuck node did not always name the operation](abort-between-slices-names-no-operation.md)
- [A pipeline that trimmed a cold list in batches stopped every node for seconds](batches-off-a-cold-queue-stall-apply.md)
- [Writes that work off a cold queue waited for the disk one by one](cold-queues-wait-one-by-one.md)
- [Commands that took memory or time without being charged](commands-that-forget-to-charge.md)
- [Writes wait only for a large share of the nodes](slow-nodes.md)
- [A crowd of costly writes outran a node that was a little slower](crowd-outruns-a-slower-node.md)
- [A hash outlived its last field](emptied-hash-lingers.md)
- [`KEYS`, `SCAN`, `RANDOMKEY` and `DBSIZE` brought an expired key back](expired-key-is-listed-again.md)
- [A script that spread a new stream id over many sets was refused on an idle cluster](fan-out-never-runs.md)
- [`restore --find` did not know `FUNCTION FLUSH`](find-misses-subcommands.md)
- [`restore --find` showed the wrong database](find-shows-the-wrong-database.md)
- [Floods of short-lived data outran the sweeps](floods-outrun-the-sweeps.md)
- [Deleting a cold list of very large elements took a small node past its memory](freeing-large-elements-passes-the-memory.md)
- [The history run with `--full` was never full](full-history-run-was-not-full.md)
- [Apply waited for a read that nobody had started](glance-waits-for-ever.md)
- [Large cold elements held up every node](huge-cold-elements-stall-apply.md)
- [Clients that did not read kept every other long read out](idle-readers-keep-the-turns.md)
- [A healthy cluster left writes in doubt](in-doubt-in-a-costly-crowd.md)
- [The store's index could outgrow the memory](index-outgrows-the-memory.md)
- [SINTERSTORE of half a million keys killed nodes](intersection-of-very-many-keys.md)
- [ZINCRBY of a long member on a huge board crashed nodes](long-member-crashes-scouting.md)
- [One long write stopped all reads](long-operation-costs-every-lease.md)
- [A long read was cut off by a key's deadline, or by its own size](long-read-meets-a-deadline.md)
- [A long read that a flush had overtaken went on, and gave wrong answers](long-read-misses-a-flush.md)
- [A string could be built that GET could not read](long-string-cannot-be-read.md)
- [Keys that expired together took a restarted node out of service](mass-expiry-stops-a-cold-node.md)
- [A pipeline that took dozens of members at a time from a cold sorted set ended in doubt](pops-of-many-cold-members-end-in-doubt.md)
- [A raised work limit let one write stop the cluster](raised-work-limit-stops-the-cluster.md)
- [Large jobs](large-jobs.md)
- [HRANDFIELD was too much work after many fields had expired](reads-of-mostly-expired-hash.md)
- [A scan that passed a lowered work limit made copies drift, and lost writes](scan-past-the-limit-drifts.md)
- [A search of tiny radius missed a place at longitude 180](search-misses-a-place-at-longitude-180.md)
- [A short read counted as huge, and the write behind it was late](short-read-counts-as-huge.md)
- [Short reads of many clients cost the node its lease](short-reads-cost-the-lease.md)
- [TIME was the same for a whole entry](time-stands-still-in-an-entry.md)
- [TLS connections took a node past its memory](tls-connections-pass-the-memory.md)
- [A ZADD of many members hid some of them](zadd-batch-loses-members.md)
- [A change that came back from disk was overrun](restored-change-overruns.md)
- [The end of a very large write froze its node](eviction-circles-pinned-items.md)
- [A transaction in parts got its node killed](parts-pass-the-memory.md)
- [KEYS saw half of a script that deleted many cold keys](keys-sees-half-a-script.md)
- [Large jobs from several clients took a small node past its memory](large-jobs-side-by-side.md)
- [Cold jobs side by side pinned twice what a small node has room for](holds-add-up.md)
- [Holes in pinned slabs took a node past its memory](holes-in-pinned-slabs.md)
- [A few `KEYS` beside a bulk load took a small node past its memory](scans-take-unreserved-memory.md)
- [A script that restored damaged streams held up writes for 1.4 s](damaged-stream-takes-longer-than-charged.md)
- [A simulated purge removed one file at a time](purge-of-tiny-tables.md)
- [A large reply under `ONCE` was held three times](large-reply-under-once.md)
- [A large transaction on a client thread got its node killed](large-transaction-on-a-thread.md)
- [A node crashed when its lease ended while it was sending queued writes](lease-ends-between-two-looks.md)
- [A long write put a healthy node out of service](long-write-costs-a-lease.md)
- [A long read that writes had overtaken got the work limit of another node](overtaken-read-has-another-work-limit.md)
- [One window of writes for the whole cluster](write-window.md)
- [Writes behind a long one were late, or in doubt](writes-behind-a-long-one.md)
- [A script that overwrote what it had written killed every node](erased-copies-keep-their-room.md)
- [On an idle cluster, a heavy write was refused because the last one had been slow](lone-heavy-write-is-refused.md)
- [A slower node waited 0.7 s for nodes that had committed already](slower-node-waits-for-nodes-that-have-committed.md)
- [One `ZUNIONSTORE` took its node past its memory](results-held-several-times.md)
- [The promised union of a million members was too much work](union-of-a-million-is-refused.md)
- [A node whose tables were all damaged went out of service twice](wide-damage-takes-two-repairs.md)
- [Chains of scripts left a slower node behind](chains-leave-a-slow-node-behind.md)
- [A pipelined DBSIZE got INDOUBT as keys expired](dbsize-in-doubt-as-keys-expire.md)
- [Endless scripts of flushes or searches ran for too long](flushes-and-searches-cost-too-little.md)
- [A slow MATCH held up its node](long-match-holds-up-the-node.md)
- [A script on a huge board bounced for ever](preflight-is-charged-more-than-its-write.md)
- [Scans passed absent keys for nothing](scans-pass-absent-keys.md)
- [A read's snapshot was revoked before it could be read](snapshot-is-revoked-before-it-is-read.md)
- [Quick scripts over large hot keys took turns](hot-bulky-scripts-take-turns.md)
- [A waiter missed an element that RENAME or SORT brought](rename-is-no-push.md)
- [A scan paid for keys erased in other databases](scan-pays-for-other-spaces.md)
- [A flush or a transaction behind BLMOVE took a waiter's element](answered-push-is-forgotten.md)
- [Four cases that fail beside other load](cases-that-fail-beside-other-load.md)
- [The chart never formed a cluster after a failed install](chart-never-forms-after-a-failed-install.md)
- [With a replica down, a reboot of all nodes needed an operator](clean-reboot-needs-an-order.md)
- [A pipeline on a client thread was invited to resend as an outage began](client-thread-refuses-without-listening.md)
- [Commands held copies that nobody was charged for](commands-copy-huge-arguments-uncharged.md)
- [A pipelined DBSIZE still got INDOUBT on a small node](dbsize-waits-for-the-sweep.md)
- [After a denied command, a subscriber's next reply could pass its messages](denied-command-leaves-its-place-among-messages.md)
- [A doubted copy was erased while no peer would give one](doubted-copy-is-erased-for-the-log.md)
- [DUMP copied a long string twice, and passed the node's memory](dump-copies-a-long-string-twice.md)
- [A fast node outran two slower ones, whose writes ended in doubt](fast-node-outruns-slower-ones.md)
- [Still open: a heavy write's first attempt leaves others in doubt](first-attempt-leaves-others-in-doubt.md)
- [A stream group with an empty name was never woken](group-without-a-name-sleeps.md)
- [ioredis 5 repeated writes six seconds after a clean restart](ioredis-breaks-its-next-connection.md)
- [A cold job with some other keys in each try never ran](job-whose-keys-differ-in-each-try.md)
- [`KEYS` got `TRYAGAIN` for ever among long names](keys-fails-on-long-names.md)
- [One user could take the room for `ONCE` ids from all others](one-user-takes-all-once-ids.md)
- [Overwriting very many small keys is too much work](overwrites-reach-the-work-limit.md)
- [Listing pending entries copied the consumer's name for each, and killed nodes](pending-entries-copy-their-consumers-name.md)
- [Idle Celery workers ended when their node was cut off](polling-worker-dies-in-an-outage.md)
- [A `DUMP` that could only be refused passed the node's memory](refused-dump-passes-the-memory.md)
- [A replica's restart just after a zone was lost needs an operator](restart-before-the-drop.md)
- [A job that held much from its start never runs if each try has a new argument](retry-with-a-new-argument-ends-its-forerunner.md)
- [A mistaken export from a standby ended the export to it](reverse-export-ends-the-right-one.md)
- [A script's arguments were copied with no charge, and killed every node](script-arguments-are-copied-uncharged.md)
- [A slow node left writes in doubt, and kept its clients](slow-node-keeps-its-clients.md)
- [A spare copy of a chosen directory settled the next tie](stale-choice-settles-the-next-tie.md)
- [After a minute of a mass expiry, a slow node lost the sweeps](sweeps-leave-the-slow-node-after-a-minute.md)
- [Client threads filled a user's cached right to ONCE without a lock](threads-share-a-users-cached-right.md)
- [`TIME` ran ahead after 50,000 scripts in a millisecond of the log](time-outruns-a-standing-log.md)
- [A half copy could keep writes that the second of two quick orders gave up](two-quick-orders-fool-a-half-copy.md)
- [A write of about a second put two healthy nodes out of service](write-of-a-second-costs-leases.md)
- [A crowd of cold `GET`s read one piece at a time](evicted-read-ahead.md)
- [A long read waits behind a hundred that nobody reads: still open](long-read-behind-unread-ones.md)
- [A rebuild during an upgrade ended running nodes of the older release](stand-in-ends-its-member.md)
- [After a restore, `status` gave the advice for lost nodes](status-after-a-restore.md)
- [An intact chosen copy was erased for the log after read errors](chosen-copy-is-erased-for-the-log.md)
- [After a tie, a copy that nobody chose can serve](early-copy-serves-beside-an-unread-one.md)
- [An operator's second choice of a copy was not logged](second-choice-is-not-logged.md)
- [A node on a disk smaller than its flag ends in a fetch](small-disk-ends-in-a-fetch.md)
- [A script's error with a very long name killed every node](long-name-in-a-lua-error.md)
- [A node passes `--memory` if every use peaks at once](all-uses-of-memory-at-once.md)
- [A choice was undone when every copy was in doubt](choice-is-undone-by-the-log.md)
- [`DBSIZE` in a script fails in a mass expiry](dbsize-in-a-script-in-a-mass-expiry.md)
- [A digest fails under overwrites when the index is nearly full](digest-gives-way-too-soon.md)
- [A node took back a copy with writes that `recover` had given up](given-up-copy-is-taken-back.md)
- [A returning node read a whole cache of records that nobody had asked for](hot-list-is-full-of-loaded-keys.md)
- [A write that is too large for one transaction reaches a standby in parts](large-write-arrives-in-parts.md)
- [A standby showed a value that the cluster never had, until a late write's key was sent again](late-write-builds-on-nothing.md)
- [Release 0.5.0 would have resumed an export in the middle of a write, at the wrong command](older-export-resumes-half-a-write.md)
- [A firewall's refusal passed for an ended node](refusal-passes-for-an-ended-node.md)
- [A node that joined again seemed to have no copy, and a peer served unchosen data](rejoining-node-reports-no-copy.md)
- [Removing a node that still serves puts its writes in doubt](removal-puts-writes-in-doubt.md)
- [A starved node answered writes late, since it timed them from when it read them](request-ages-in-its-socket.md)
- [A very far node lost its lease as it took its shortcut](shortcut-voids-barriers.md)
- [A node at 0.7 of the others' speed dropped out under costly writes](slightly-slower-node-drops-out.md)
- [A volume's snapshot on the same machine passed for the original, and its writes were lost](snapshot-passes-for-its-volume.md)
- [A node that stopped refused a client that kept its link almost full](stop-refuses-a-client-that-fills-its-link.md)
- [A node that waited to be admitted counted as having no copy](unadmitted-node-counts-as-empty.md)
- [A write waits behind a range read that follows a pop: still open](write-waits-behind-a-range-read.md)
- [Writes are in doubt behind a heavy write's first attempt](writes-behind-a-slow-first-attempt.md)
- [`XADD` held five copies of a large entry](xadd-copies-its-entry-five-times.md)
- [A full disk ends its node, and waiting for room was worse](full-disk-ends-a-node.md)
- [A full standby has no room for a key that is sent again: still open](full-standby-has-no-room-to-stage.md)
- [A following import kept an old value where the source had an empty hash](empty-hash-keeps-an-old-value.md)
- [A lookup of a huge member in a large set killed every node](set-lookup-copies-a-huge-member.md)
- [A node at 0.3 of the speed gets the others' costly writes refused](slow-node-gets-others-refused.md)
- [Clients that did not read held hundreds of megabytes outside `--memory`](sockets-hold-memory-outside-the-budget.md)
- [A crowd that connected over TLS stopped the node](crowd-connects-over-tls.md)
- [`status` said that all was well while the cluster had little room](status-misses-a-small-node.md)
- [Pipelines that made headway on slow cores were refused](bulk-load-on-slow-cores.md)
