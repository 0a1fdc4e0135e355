{{- /* The Secret is made in the cluster, because a rendering may not see the one that is there. */}}
{{- if not .Values.existingSecret }}
{{- $secret := lookup "v1" "Secret" .Release.Namespace .Release.Name }}
{{- if not $secret }}
{{- $pod := include "lockstep.task" (dict "root" . "task" "secret") }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-secret-{{ sha256sum $pod | trunc 5 }}
spec:
  template:
    spec:
      {{- $pod | nindent 6 }}
{{- else if dig "metadata" "annotations" "meta.helm.sh/release-name" "" $secret }}
# A chart before 0.6.0 made it as a part of the release. Helm would delete it if it were left out.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}
data: {{ toJson $secret.data }}
{{- end }}
{{- end }}
