{{- define "lockstep.labels" -}}
app.kubernetes.io/name: lockstep
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "lockstep.lanes" -}}
{{- $partitions := int .Values.partitions -}}
{{- int .Values.lanes | default (ternary 1 (max 3 (div $partitions 20)) (eq $partitions 1)) -}}
{{- end }}

{{/* How many nodes of each role a zone has. */}}
{{- define "lockstep.counts" -}}
seq: {{ include "lockstep.lanes" . }}
rep: {{ int .Values.partitions }}
{{- end }}

{{/* What no upgrade may change. */}}
{{- define "lockstep.head" -}}
id = {{ .Values.id | quote }}
partitions = {{ int .Values.partitions }}
lanes = {{ include "lockstep.lanes" . }}
# The nodes are under {{ .Values.clusterDomain }}, in the zones {{ join ", " .Values.zones }}.
{{- with .Values.founding }}
founding = {{ quote . }}
{{- end }}
{{- end }}
