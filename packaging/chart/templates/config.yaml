apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  lockstep.conf: |
    {{- include "lockstep.shared-settings" . | nindent 4 }}
    [log]
    {{- include "lockstep.log-settings" . | nindent 4 }}
    [node]
    {{- include "lockstep.node-settings" . | nindent 4 }}
  member.sh: |
    {{- .Files.Get "files/member.sh" | nindent 4 }}
{{- if not .Values.existingSecret }}
{{- $old := (lookup "v1" "Secret" .Release.Namespace .Release.Name).data | default dict }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}
data:
  secret: {{ $old.secret | default (randBytes 32 | sha256sum | b64enc) }}
  passwords: {{ $old.passwords | default (printf "default admin %s" (randAlphaNum 32) | b64enc) }}
{{- end }}
