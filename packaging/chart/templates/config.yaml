apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  lockstep.conf: |
    {{- include "lockstep.shared-settings" . | nindent 4 }}
    {{- include "lockstep.settings" (dict "root" . "kind" "log") | nindent 4 }}
    {{- include "lockstep.settings" (dict "root" . "kind" "node") | nindent 4 }}
  {{- (.Files.Glob "files/*").AsConfig | nindent 2 }}
