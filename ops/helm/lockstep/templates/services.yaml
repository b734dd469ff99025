# The endpoint. A client finds the nodes there, and then calls them at their own names.
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "lockstep.labels" . | nindent 4 }}
spec:
  selector: {{- include "lockstep.labels" . | nindent 4 }}
    app.kubernetes.io/component: seq
  ports:
    - {name: api, port: 7400, targetPort: api}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "lockstep.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node is ready only once its peers have dialled its name.
  publishNotReadyAddresses: true
  selector: {{- include "lockstep.labels" . | nindent 4 }}
  ports:
    - {name: api, port: 7400, targetPort: api}
    - {name: peer, port: 7401, targetPort: peer}
