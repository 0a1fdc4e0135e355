{{- define "lockstep.grant" }}
{{- $name := printf "%s-%s" .root.Release.Namespace .account }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ .kind }}Binding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ .kind }}, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ .account }}, namespace: {{ .root.Release.Namespace | quote }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ .kind }}
metadata:
  name: {{ $name }}
{{- end -}}

# For member.sh.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
{{- include "lockstep.grant" (dict "root" . "account" .Release.Name "kind" "Role") }}
rules:
  - {apiGroups: [apps], resources: [statefulsets/scale], resourceNames: [{{ .Release.Name }}-node], verbs: [get]}
{{- if .Values.zoneLabel }}
{{- include "lockstep.grant" (dict "root" . "account" .Release.Name "kind" "ClusterRole") }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
{{- end }}
---
# For release.sh.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-tasks
{{- include "lockstep.grant" (dict "root" . "account" (printf "%s-tasks" .Release.Name) "kind" "Role") }}
rules:
  - apiGroups: [apps]
    resources: [statefulsets]
    resourceNames: [{{ .Release.Name }}-log, {{ .Release.Name }}-node]
    verbs: [get]
  - {apiGroups: [""], resources: [pods], verbs: [list, delete]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
  {{- if not .Values.existingSecret }}
  - {apiGroups: [""], resources: [secrets], verbs: [create]}
  {{- end }}
