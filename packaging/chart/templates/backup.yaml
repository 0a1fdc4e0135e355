{{- if .Values.backup.volumeGb }}
{{- $labels := include "lockstep.labels" (dict "root" . "kind" "backup") | fromYaml | toJson }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-backup
  labels: {{ $labels }}
spec:
  serviceName: {{ .Release.Name }}-backup
  replicas: 1
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "lockstep.pod-with-secret" . | nindent 6 }}
      automountServiceAccountToken: false
      nodeSelector: {{ toJson .Values.backup.nodeSelector }}
      tolerations: {{ toJson .Values.backup.tolerations }}
      containers:
        - name: backup
          {{- include "lockstep.container-with-secret" . | nindent 10 }}
            - {name: data, mountPath: /var/lib/lockstep}
          command:
            - lockstep
            - backup
            - --config=/etc/lockstep/config/lockstep.conf
            - --dir=/var/lib/lockstep/backup
            - --follow
            - --rotate={{ .Values.backup.rotate }}
            - --keep={{ int .Values.backup.keep }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.backup.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ int .Values.backup.volumeGb }}Gi}
{{- end }}
