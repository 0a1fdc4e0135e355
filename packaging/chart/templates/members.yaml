{{- $ports := dict "log" (dict "members" 7000 "http" 7001) "node" (dict "plain" 6379 "strict" 6378 "sentinel" 26379 "cluster" 6377 "members" 7100 "http" 7101) }}
{{- with (lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-log" .Release.Name)).spec }}
{{- if and .replicas (ne (int .replicas) (int $.Values.log.count)) }}
{{- fail (printf "log.count cannot be changed after the install: set it to %d" (int .replicas)) }}
{{- end }}
{{- end }}
{{- range $kind := list "log" "node" }}
{{- $values := index $.Values $kind }}
{{- $name := printf "%s-%s" $.Release.Name $kind }}
{{- $member := dict "root" $ "kind" $kind }}
{{- $labels := include "lockstep.labels" $member | fromYaml | toJson }}
---
# Gives each pod the name that is its identity as a member. Members must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    {{- range $use, $port := index $ports $kind }}
    - {name: {{ $use }}, port: {{ $port }}}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $name }}
  replicas: {{ int $values.count }}
  # After a stop of all, none is ready until the others run.
  podManagementPolicy: Parallel
  # Under that policy Kubernetes would restart a pod while one with a lower number is down. So roll.yaml does it.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  minReadySeconds: 10
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        checksum/settings: {{ include "lockstep.settings" $member | sha256sum }}
        prometheus.io/scrape: "true"
        prometheus.io/port: {{ index $ports $kind "http" | quote }}
    spec:
      {{- include "lockstep.pod-with-secret" $ | nindent 6 }}
      serviceAccountName: {{ $.Release.Name }}
      terminationGracePeriodSeconds: 120
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      affinity:
        podAntiAffinity:
          # Where there are enough machines, one reboot restarts a replica or a node, and not both.
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{ include "lockstep.labels" (dict "root" $ "kind" (ternary "node" "log" (eq $kind "log"))) | fromYaml | toJson }}
          {{- if $values.onePerMachine }}
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
          {{- end }}
      {{- with $.Values.zoneLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{ $labels }}
      {{- end }}
      containers:
        - name: {{ $kind }}
          {{- include "lockstep.container-with-secret" $ | nindent 10 }}
            - {name: data, mountPath: /var/lib/lockstep}
          command: [sh, /etc/lockstep/config/member.sh, start, {{ $kind }}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: NAMESPACE, value: {{ $.Release.Namespace | quote }}}
            - {name: DOMAIN, value: {{ include "lockstep.domain" $member }}}
            - {name: ZONE_LABEL, value: {{ $.Values.zoneLabel | quote }}}
          ports:
            {{- range $use, $port := index $ports $kind }}
            - {name: {{ $use }}, containerPort: {{ $port }}}
            {{- end }}
          resources:
            limits: {cpu: {{ $values.cpu | quote }}, memory: {{ int $values.memoryMb }}Mi}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 1
            failureThreshold: 2
          # A member that is not ready mends by itself, so only one that hangs is restarted.
          startupProbe:
            httpGet: {path: /metrics, port: http}
            periodSeconds: 1
            failureThreshold: 3600
          livenessProbe:
            httpGet: {path: /metrics, port: http}
            timeoutSeconds: 10
            failureThreshold: 6
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ int $values.volumeGb }}Gi}
{{- end }}
