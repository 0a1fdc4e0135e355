# One address for clients. Their connections lead to different nodes, so it uses the strict ports.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector:
    {{- include "lockstep.labels" (dict "root" . "kind" "node") | nindent 4 }}
  ports:
    - {name: redis, port: 6379, targetPort: strict}
