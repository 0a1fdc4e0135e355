# A second rendering of the chart changed the secrets

Found by: a review (a model).

**How it showed.** Each `helm template` gave another password and another members' secret. Applying it locks clients out, and splits the cluster until every pod has seen the change.

**Cause.** The chart kept the old Secret by `lookup`, which finds nothing when no cluster is asked.

**Fix.** No rendering holds a random value. A Job creates the Secret, and takes "it exists" for success. Its account may create Secrets, but not read or change them.

| also weighed | why not |
| --- | --- |
| Require `existingSecret` | Every install would need a step more |
| Mark the Secret immutable | Every second apply would fail |
| Make it a hook of the install alone | `helm template` prints hooks too |

A Secret that an older chart made is still rendered, as it is found, since Helm deletes what a release no longer has. Against the API server of Kubernetes 1.34 it stayed the same through
an upgrade from 0.5.0, a second upgrade and a rollback, and a new one stayed through two renderings that were applied.

**Cost.** The Secret outlasts `helm uninstall`. A tool that applies renderings and prunes would delete an older chart's Secret, so copy that first, and name the copy in `existingSecret`.

**Test.** `test_a_second_rendering_changes_no_secret`.
