{{- if not (regexMatch "^[a-z][-a-z0-9]{0,39}$" .Release.Name) }}
{{- fail "The release's name is part of the pods' names, so it must begin with a letter, and have no dot and at most 40 characters." }}
{{- end }}
{{- range $role, $count := include "lockstep.counts" . | fromYaml }}
{{- $values := eq $role "seq" | ternary $.Values.sequencers $.Values.replicas }}
{{- range $zone, $zoneName := $.Values.zones }}
{{- $labels := printf "%s\napp.kubernetes.io/component: %s\nlockstep/zone: \"%d\"" (include "lockstep.labels" $) $role $zone }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}-{{ $zone }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ int $count }}
  # No node is ready before the others run.
  podManagementPolicy: Parallel
  # Kubernetes would roll the three zones at once. ops/helm/roll takes one at a time.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      nodeSelector:
        {{ $.Values.zoneLabel }}: {{ quote $zoneName }}
      tolerations: {{ toJson $values.tolerations }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: lockstep
          image: {{ quote $.Values.image }}
          args:
            - node
            - --name={{ $role }}-$(INDEX)-{{ $zone }}
            - --cluster=/etc/lockstep/file/cluster.toml
            - --certs=/etc/lockstep/certs
            - --dir=/var/lib/lockstep
            - --listen=0.0.0.0
          env:
            - name: INDEX
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
          envFrom: {{ toJson $values.envFrom }}
          ports:
            - {name: api, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: api}
            periodSeconds: 2
            timeoutSeconds: 2
          # It asks only whether the process answers. A node that waits for its peers must not be restarted.
          livenessProbe:
            httpGet: {path: /healthz, port: api}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # With `subPath`, a running node would see neither the founding nor a renewed certificate.
          volumeMounts:
            - {name: data, mountPath: /var/lib/lockstep}
            - {name: file, mountPath: /etc/lockstep/file, readOnly: true}
            - {name: certs, mountPath: /etc/lockstep/certs, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: file
          configMap: {name: {{ quote $.Release.Name }}}
        - name: certs
          secret: {secretName: {{ $.Release.Name }}-certs-{{ $zone }}, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage }}}
{{- end }}
{{- end }}
