{{- define "lockstep.labels" -}}
app.kubernetes.io/name: lockstep
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .kind }}
{{- end }}

{{- define "lockstep.domain" -}}
{{ .root.Release.Name }}-{{ .kind }}.{{ .root.Release.Namespace }}.svc
{{- end }}

{{- define "lockstep.secret" -}}
{{ .Values.existingSecret | default .Release.Name }}
{{- end }}

{{- define "lockstep.shared-settings" -}}
{{- $replicas := list }}
{{- range until (int .Values.log.count) }}
{{- $replicas = append $replicas (printf "%s-log-%d.%s:7000" $.Release.Name . (include "lockstep.domain" (dict "root" $ "kind" "log"))) }}
{{- end -}}
log = {{ join "," $replicas }}
secret-file = /etc/lockstep/secret/secret
{{- end }}

{{- define "lockstep.log-settings" -}}
dir = /var/lib/lockstep/log
listen = 0.0.0.0:7000
http-listen = 0.0.0.0:7001
{{- range $name, $value := .Values.log.settings }}
{{ $name }} = {{ $value }}
{{- end }}
{{- end }}

{{- define "lockstep.node-settings" -}}
dir = /var/lib/lockstep/node
listen = 0.0.0.0:6379
strict-listen = 0.0.0.0:6378
sentinel-listen = 0.0.0.0:26379
cluster-listen = 0.0.0.0:6377
peer-listen = 0.0.0.0:7100
http-listen = 0.0.0.0:7101
password-file = /etc/lockstep/secret/passwords
memory = {{ int .Values.node.memoryMb }}mb
disk = {{ div (mul .Values.node.volumeGb 1024 9) 10 }}mb
{{- if .Values.tlsSecret }}
tls-cert-file = /etc/lockstep/secret/tls.crt
tls-key-file = /etc/lockstep/secret/tls.key
{{- end }}
{{- range $name, $value := .Values.node.settings }}
{{ $name }} = {{ $value }}
{{- end }}
{{- end }}

{{/* What every pod has. */}}
{{- define "lockstep.pod" -}}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
volumes:
  - name: config
    configMap: {name: {{ .Release.Name }}}
  - name: secret
    projected:
      defaultMode: 288  # r--r-----
      sources:
        - secret: {name: {{ include "lockstep.secret" . }}}
        {{- with .Values.tlsSecret }}
        - secret: {name: {{ . }}}
        {{- end }}
{{- end }}

{{/* What every container has. It ends in the list of mounts. */}}
{{- define "lockstep.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/lockstep/config}
  - {name: secret, mountPath: /etc/lockstep/secret}
{{- end }}
