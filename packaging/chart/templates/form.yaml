{{- /* An upgrade forms a cluster only in place of a Job that has not: empty replicas may also mean a lost log. */}}
{{- $due := .Release.IsInstall }}
{{- range (lookup "batch/v1" "Job" .Release.Namespace "").items }}
{{- if and (regexMatch (printf "^%s-form(-[0-9]+)?$" $.Release.Name) .metadata.name) (not .status.succeeded) }}
{{- $due = true }}
{{- end }}
{{- end }}
{{- if $due }}
# No hook, since `helm install --wait` runs those only once the members are ready, which they need this for.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-form{{ if not .Release.IsInstall }}-{{ .Release.Revision }}{{ end }}
spec:
  template:
    spec:
      {{- include "lockstep.pod-with-secret" . | nindent 6 }}
      automountServiceAccountToken: false
      {{- include "lockstep.job-placement" . | nindent 6 }}
      containers:
        - name: form
          {{- include "lockstep.container-with-secret" . | nindent 10 }}
          command: [sh, /etc/lockstep/config/member.sh, form]
{{- end }}
