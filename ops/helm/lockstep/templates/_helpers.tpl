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

{{- define "lockstep.head" -}}
id = {{ .Values.id | quote }}
partitions = {{ int .Values.partitions }}
lanes = {{ include "lockstep.lanes" . }}
{{- with .Values.founding }}
founding = {{ quote . }}
{{- end }}
{{- end }}

{{/* What a node writes in its volume when it first starts, founded or not. */}}
{{- define "lockstep.shape" -}}
id: {{ quote .Values.id }}
partitions: {{ int .Values.partitions }}
lanes: {{ include "lockstep.lanes" . }}
settings.request_ttl_s: {{ (.Values.settings | default dict).request_ttl_s | default 600 | int }}
{{- end }}

{{/* All that a founded cluster's volumes depend on. */}}
{{- define "lockstep.fixed" -}}
{{ include "lockstep.shape" . }}
zones: {{ toJson .Values.zones }}
clusterDomain: {{ quote .Values.clusterDomain }}
founding: {{ .Values.founding | default "" | quote }}
{{- end }}
