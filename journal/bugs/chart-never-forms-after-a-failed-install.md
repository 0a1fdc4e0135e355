# The chart never formed a cluster after a failed install

Found by: a tester of the tools (a model), with Helm and a real API server.

## How it showed

`helm install` failed on a wrong image. The upgrade that corrected it deleted the Job that runs `init`, so no member ever got ready.

## The cause

That Job was rendered only for an install.

## The fix

An upgrade renders it too, under a new name, if the earlier one is there and has not succeeded. Rendering it always was rejected: if all replicas had lost their disks, it would form a new cluster where `rebuild` is needed.

The cost: whoever runs Helm must be allowed to list Jobs.

## Test

`test_an_upgrade_forms_the_cluster_only_if_the_install_has_failed_to`, in which a value stands in for Helm's lookup. The tester's script, with the real API server, holds too.
