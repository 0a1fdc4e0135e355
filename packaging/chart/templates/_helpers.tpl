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

{{/* One kind's section of the configuration file. The user's settings replace the chart's own. */}}
{{- define "lockstep.settings" -}}
{{- $settings := include (printf "lockstep.%s-defaults" .kind) .root | fromYaml }}
{{- range $name, $value := (index .root.Values .kind).settings }}
{{- if kindIs "float64" $value }}{{/* as is every number in a file of values */}}
{{- if eq $name "skip" }}{{ fail "put the value of settings.skip in quotes: as numbers, 7.10 and 7.1 are the same" }}{{ end }}
{{- $value = toJson $value }}
{{- end }}
{{- if not (kindIs "invalid" $value) }}{{ $_ := set $settings $name $value }}{{ end }}
{{- end -}}
[{{ .kind }}]
{{- range $name, $value := $settings }}
{{ $name }} = {{ $value }}
{{- end }}
{{- end }}

{{- define "lockstep.log-defaults" -}}
dir: /var/lib/lockstep/log
listen: 0.0.0.0:7000
http-listen: 0.0.0.0:7001
{{- end }}

{{- define "lockstep.node-defaults" -}}
dir: /var/lib/lockstep/node
listen: 0.0.0.0:6379
strict-listen: 0.0.0.0:6378
sentinel-listen: 0.0.0.0:26379
cluster-listen: 0.0.0.0:6377
peer-listen: 0.0.0.0:7100
http-listen: 0.0.0.0:7101
password-file: /etc/lockstep/secret/passwords
memory: {{ int .Values.node.memoryMb }}mb
disk: {{ div (mul .Values.node.volumeGb 1024 9) 10 }}mb
{{- if .Values.tlsSecret }}
tls-cert-file: /etc/lockstep/secret/tls.crt
tls-key-file: /etc/lockstep/secret/tls.key
{{- end }}
{{- end }}

{{/* What every pod has. It ends in the list of volumes. */}}
{{- define "lockstep.pod" -}}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  seccompProfile: {{ toJson .Values.seccompProfile }}
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
volumes:
  - name: config
    configMap: {name: {{ .Release.Name }}}
{{- end }}

{{- define "lockstep.pod-with-secret" -}}
{{ include "lockstep.pod" . }}
  - name: secret
    projected:
      defaultMode: 288  # r--r-----
      sources:
        - secret: {name: {{ include "lockstep.secret" . | quote }}}
        {{- with .Values.tlsSecret }}
        - secret: {name: {{ quote . }}}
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
{{- end }}

{{- define "lockstep.container-with-secret" -}}
{{ include "lockstep.container" . }}
  - {name: secret, mountPath: /etc/lockstep/secret}
{{- end }}

{{/* A Job may run wherever a replica may, since there may be no other machines. */}}
{{- define "lockstep.job-placement" -}}
nodeSelector: {{ toJson .Values.log.nodeSelector }}
tolerations: {{ toJson .Values.log.tolerations }}
restartPolicy: OnFailure
{{- end }}

{{/* The pod of a Job that runs one task of release.sh. */}}
{{- define "lockstep.task" -}}
{{ include "lockstep.pod" .root }}
{{ include "lockstep.job-placement" .root }}
serviceAccountName: {{ .root.Release.Name }}-tasks
containers:
  - name: {{ .task }}
    {{- include "lockstep.container" .root | nindent 4 }}
    command: [sh, /etc/lockstep/config/release.sh, {{ .task }}]
    env:
      - {name: NAMESPACE, value: {{ .root.Release.Namespace | quote }}}
      - {name: RELEASE, value: {{ .root.Release.Name | quote }}}
{{- end }}
