# The epoch log has members in several lanes, so all sequencers share one budget.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-seq
  labels: {{- include "lockstep.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "lockstep.labels" . | nindent 6 }}
      app.kubernetes.io/component: seq
{{- range $partition := until (int .Values.partitions) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-rep-{{ $partition }}
  labels: {{- include "lockstep.labels" $ | nindent 4 }}
spec:
  # `maxUnavailable` would count from all the pods of the three StatefulSets, and never allow an eviction.
  minAvailable: 2
  selector:
    matchLabels: {{- include "lockstep.labels" $ | nindent 6 }}
      app.kubernetes.io/component: rep
      apps.kubernetes.io/pod-index: {{ quote $partition }}
{{- end }}
