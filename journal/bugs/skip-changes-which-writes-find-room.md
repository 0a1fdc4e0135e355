# `--skip` changed which later writes found room

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

Fill a cluster, send `FLUSHALL`, write again, and skip the `FLUSHALL`, on the nodes or in a restore. The later writes had been acknowledged, and now got `OOM`. The restore exited with 1, and the nodes logged an error.

Looking for its siblings found three more, all silent:

- Skip the write that had filled the cluster, and 20 `INCR`s that had been answered `OOM` took effect.
- Skip a `SCRIPT FLUSH`, and an `EVALSHA` that had got `NOSCRIPT` ran, as well as the `EVAL` that its client sent next.
- Skip a `FUNCTION FLUSH`, and a later library found no room in the functions' share.

## The cause

A replay decided anew what the first run had decided on other data. The log named the requests that had [bounced](restore-skip-loses-other-writes.md), but not those that had been refused.

## The options

| option | |
| --- | --- |
| waive the capacity, and nothing else | loses nothing, but applies every write that was refused |
| make a refusal a bounce, which has its fence | all that is behind it is sent again, so a pipeline of 1,000 refused writes takes 2,000 rounds |
| put "full" into the log, as a state or in each request | a cluster that hovers at its limit bounces at each change, or must be allowed to overshoot; and the ceiling and the shares are left out |
| log the refusal after answering it | the last ones are missing when all nodes die, which is when one skips |
| **log the refusal, and then answer it** | |

## The fix

When a request is refused whole for lack of room or of its script, its node logs a *notice*, a place that names it, which every release ignores. The reply is withheld until the notice is applied, and so are the later replies of its
connection, though their requests run as usual. So a request without a notice either ran or was never answered. In a replay that skips, one with a notice has no effect, and any other runs with the capacity and the shares waived. The cluster may be
full afterwards. If the data is twice the capacity, nodes end because `--disk` is too little, and go on where they were once it is raised; all 336 keys were there in that trial.

A withheld read could have missed an invalidation, since its keys are tracked again only when it is answered. So the server is told at once that it has run, and gets the reply in a second call.

A review found that withheld replies were in no budget: behind one `NOSCRIPT`, 2,000 replies of 100 KB took a node of 64mb to 94 MB. They may take 1 MB now, and past that their connection's replies leave at once. The notice is still logged.
Holding up apply instead could wait for ever, since a node with a backlog stops taking entries, and so the notice.

Logs of older releases have no notices. A restore *rehearses* them as the cluster applied them, as it did for fences of 0.3.0, and now whenever an old node has logged a request behind the skipped one. Nodes cannot
run the operation. So just before it they add three times the bytes of the requests up to the horizon to what is stored. If that might not fit, or the operation is a `SCRIPT FLUSH`, they exit, with nothing changed, and say what to do. That is why they now confirm a skip only once they have applied all before it.

## What the fix broke

A review found two doubled writes, both from a replay that had a script which the first run had lacked, so that a refused `EVALSHA` ran as well as the `EVAL` sent after it.

- Waiving every share also waived that for `EVAL`'s scripts. Once it was used up, skipping any operation made a counter 9 in place of 5, in an old log or with the call in a transaction. Not waiving it at all
  lost calls behind a skipped `SCRIPT FLUSH`. So it is waived only there, and the catalog notes such a skip, or a node that restarted before the horizon would decide otherwise than the rest.
- Nodes of 0.3.0 do not keep the script of an `EVAL` that they skip, but a restore with the same `--skip` did: 4 in place of 3, and exit 0. Its rehearsal now notes a missing script as it does missing room, and reports the doubt.

## Tests

`tests/test_skipping_and_room.py`, and `withheld_test.cc` for the order of replies.

## Cost

`OOM` and `NOSCRIPT` take two rounds of the log, and some 15 bytes of it. If the log fails in between, the reply is `INDOUBT`. A restore with `--skip` replays an old log twice. Nodes go past a skipped operation up to 100 ms later.

## What stayed

Both patches above are gone again: [a replay's scripts](replay-holds-other-scripts.md) now decide nothing. The early exit of replies had [its own fault](refusal-leaves-before-its-notice.md), and so had the
[guess at what an old log had stored](old-log-hides-its-refusals.md).
