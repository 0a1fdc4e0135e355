# Restarts the members that are out of date, and ends when all are ready.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-roll-{{ list .Chart.Version .Values | toJson | sha256sum | trunc 5 }}
  annotations:
    helm.sh/hook: post-install,post-upgrade,post-rollback
  labels: {{ include "lockstep.labels" (dict "root" . "kind" "roll") | fromYaml | toJson }}
spec:
  ttlSecondsAfterFinished: 60
  template:
    metadata:
      labels: {{ include "lockstep.labels" (dict "root" . "kind" "roll") | fromYaml | toJson }}
    spec:
      {{- include "lockstep.task" (dict "root" . "task" "roll") | nindent 6 }}
