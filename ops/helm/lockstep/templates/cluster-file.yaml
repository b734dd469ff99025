apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "lockstep.labels" . | nindent 4 }}
  annotations:
    lockstep/shape: {{ include "lockstep.shape" . | quote }}
data:
  cluster.toml: |
    {{- include "lockstep.head" . | nindent 4 }}

    [settings]
    {{- range $name, $value := .Values.settings }}
    {{ $name }} = {{ kindIs "bool" $value | ternary $value (int64 $value) }}
    {{- end }}
    {{- range $role, $count := include "lockstep.counts" . | fromYaml }}
    {{- range $index := until (int $count) }}
    {{- range $zone := until 3 }}
    {{- $host := printf "%s-%s-%d-%d.%s-nodes.%s.svc.%s" $.Release.Name $role $zone $index $.Release.Name $.Release.Namespace $.Values.clusterDomain }}

    [[node]]
    name = "{{ $role }}-{{ $index }}-{{ $zone }}"
    api = "{{ $host }}:7400"
    peer = "{{ $host }}:7401"
    {{- end }}
    {{- end }}
    {{- end }}
