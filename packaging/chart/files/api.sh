# Calls Kubernetes with the pod's account. Both other scripts include this.
account=/var/run/secrets/kubernetes.io/serviceaccount

api() {  # PATH CURL-ARGUMENT...
  path=$1
  shift
  curl -fsS --max-time 5 --cacert "$account/ca.crt" -H "Authorization: Bearer $(cat "$account/token")" "$@" \
    "https://kubernetes.default.svc$path"
}
