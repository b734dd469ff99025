{{- $name := printf "%s-founding" .Release.Name }}
{{- $fixed := include "lockstep.fixed" . }}
{{- $was := dig "data" "values" $fixed (lookup "v1" "ConfigMap" .Release.Namespace $name) }}
{{- if ne $was $fixed }}
{{- fail (printf "The cluster is founded, so these values must stay as the ConfigMap %s has them:\n%s" $name $was) }}
{{- end }}
{{- $shape := include "lockstep.shape" . }}
{{- $installed := dig "metadata" "annotations" "lockstep/shape" $shape (lookup "v1" "ConfigMap" .Release.Namespace .Release.Name) }}
{{- if ne $installed $shape }}
{{- fail (printf "The volumes are made for these values. To change them, uninstall the chart and delete its claims:\n%s" $installed) }}
{{- end }}
# What the volumes belong to. It stays for as long as they do.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- include "lockstep.labels" . | nindent 4 }}
{{- if .Values.founding }}
  annotations:
    helm.sh/resource-policy: keep
immutable: true
data:
  values: {{ quote $fixed }}
{{- else }}
  # A rollback renders nothing, so the check above cannot stop it. This stops one to this revision, by clashing with the real ConfigMap.
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-delete-policy: hook-succeeded
data:
  rollback: This revision has no founding.
{{- end }}
