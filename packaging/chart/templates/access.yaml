apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
{{- $rules := dict "Role" (dict "apiGroups" (list "apps") "resources" (list "statefulsets/scale") "resourceNames" (list (printf "%s-node" .Release.Name))) }}
{{- if .Values.zoneLabel }}
{{- $_ := set $rules "ClusterRole" (dict "apiGroups" (list "") "resources" (list "nodes")) }}
{{- end }}
{{- $name := printf "%s-%s" .Release.Namespace .Release.Name }}
{{- range $kind, $rule := $rules }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata:
  name: {{ $name }}
rules:
  - {{ set $rule "verbs" (list "get") | toJson }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $.Release.Name }}, namespace: {{ $.Release.Namespace | quote }}}
{{- end }}
