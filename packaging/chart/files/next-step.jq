# Given a StatefulSet and the list of its pods, says how to go on bringing them up to date:
# `delete POD UID`, `evict POD UID`, `wait for ...` or `done`.
def is_leaving: .metadata.deletionTimestamp != null;
def is_running: any(.status.containerStatuses[]?; .state.running != null);
def ready_since: first(.status.conditions[]? | select(.type == "Ready" and .status == "True") | .lastTransitionTime | fromdate);
def step($verb): "\($verb) \(.metadata.name) \(.metadata.uid)";

.[0] as $set
| .[1].items as $pods
| [$pods[] | select((is_leaving | not) and ready_since + $set.spec.minReadySeconds <= now) | .metadata.name] as $ready
| ([range($set.spec.replicas) | "\($set.metadata.name)-\(.)"] + [$pods[].metadata.name] - $ready | unique) as $awaited
| [$pods[] | select((is_leaving | not) and .metadata.labels["controller-revision-hash"] != $set.status.updateRevision)] as $old
| if $set.status.observedGeneration != $set.metadata.generation then "wait for \($set.metadata.name)"
  else first(
    ($old[] | select(is_running | not) | step("delete")),  # it is down anyway, and this update may be its cure
    ($old[] | select($awaited - [.metadata.name] == []) | step("evict")),
    if $awaited == [] then "done" else "wait for \($awaited | join(", "))" end)
  end
