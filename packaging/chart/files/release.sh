#!/bin/sh
# What the chart's Jobs do through Kubernetes: `release.sh secret` or `release.sh roll`.
set -eu
. /etc/lockstep/config/api.sh
core=/api/v1/namespaces/$NAMESPACE

random_hex() { od -An -v -tx1 -N"$1" /dev/urandom | tr -d ' \n'; }

get() { api "$1" --retry 9 --retry-connrefused; }

next_step() {  # log|node
  label=app.kubernetes.io
  owner=$(get "/apis/apps/v1/namespaces/$NAMESPACE/statefulsets/$RELEASE-$1") &&
    pods=$(get "$core/pods?labelSelector=$label/name=lockstep,$label/instance=$RELEASE,$label/component=$1") &&
    printf '%s\n' "$owner" "$pods" | jq -rs -f /etc/lockstep/config/next-step.jq
}

take() {  # STEP POD UID
  options="{\"preconditions\": {\"uid\": \"${3-}\"}}"
  case $1 in
    delete) api "$core/pods/$2" -X DELETE --json "$options" ;;
    # Unlike a deletion, this keeps within the disruption budget, also beside a drain.
    evict) api "$core/pods/$2/eviction" --json \
      "{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\", \"metadata\": {\"name\": \"$2\"}, \"deleteOptions\": $options}" ;;
  esac
}

case $1 in
  secret)
    status=$(printf '{"metadata": {"name": "%s"}, "stringData": {"secret": "%s", "passwords": "default admin %s"}}' \
      "$RELEASE" "$(random_hex 32)" "$(random_hex 16)" | api "$core/secrets" --json @- -o /dev/null -w '%{http_code}') ||
      [ "$status" = 409 ]  # there is one already
    ;;
  roll)
    said=
    while :; do
      replicas=$(next_step log)
      nodes=$(next_step node)
      # Replicas go first. But after a stop of all, they may need a node that cannot start as it is.
      case $replicas/$nodes in
        done/done) exit ;;
        done/* | */delete*) step=$nodes ;;
        *) step=$replicas ;;
      esac
      [ "$step" = "$said" ] || echo "$step"
      said=$step
      take $step >/dev/null || true  # the next look shows what became of it
      sleep 1
    done
    ;;
esac
