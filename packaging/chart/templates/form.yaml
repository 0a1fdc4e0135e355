{{- if .Release.IsInstall }}
# No hook, since `helm install --wait` runs those only once the members are ready, which they need this for.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-form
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
