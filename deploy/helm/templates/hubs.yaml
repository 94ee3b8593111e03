{{- if .Files.Glob "hub-bundle/hubs/*.json" }}
{{- $name := printf "%s-hub" .Release.Name }}
{{- $labels := include "vicinal.hubLabels" . }}
{{- $hubs := list }}
{{- range $path, $_ := .Files.Glob "hub-bundle/hubs/*.json" }}
{{- $hubs = ($.Files.Get $path | fromJson).hubs }}
{{- end }}
{{- $hub := first $hubs }}
{{- $low := trimPrefix "h" $hub.name | atoi }}
{{- range $at, $each := $hubs }}
{{- if or (ne .name (printf "h%d" (add $low $at))) (ne .port $hub.port) (ne .link_port $hub.link_port) }}
{{- fail "the hubs in site.toml must be numbered without a gap, with hosts of their own and the same ports" }}
{{- end }}
{{- if not ($.Files.Get (printf "hub-bundle/hubs/%s.pem" .name)) }}
{{- fail (printf "hub-bundle/ lacks %s; make it with `vicinal bundle SITE --all-hubs`" .name) }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ .name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{- toYaml $.Values.service.annotations | nindent 4 }}
spec:
  type: {{ $.Values.service.type }}
  # A hub becomes ready only once it has copied what its twin has.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $name }}-{{ add $low $at }}
  ports:
    - {name: devices, port: {{ int $hub.port }}}
    - {name: link, port: {{ int $hub.link_port }}}
{{- end }}
---
# One address for devices, which leads to whichever hubs are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{- toYaml .Values.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: devices, port: {{ int $hub.port }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}-bundle
  labels: {{- $labels | nindent 4 }}
data:
  {{- range $path, $_ := .Files.Glob "hub-bundle/**" }}
  {{ include "vicinal.key" $path }}: {{ $.Files.Get $path | b64enc | quote }}
  {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ len $hubs }}
  ordinals: {start: {{ $low }}}
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "vicinal.podSecurity" . | nindent 6 }}
      {{- include "vicinal.spread" (dict "labels" $labels "zoneLabel" .Values.zoneLabel) | nindent 6 }}
      containers:
        - name: hub
          image: {{ .Values.image | quote }}
          args: [hub, /etc/vicinal, --id, h$(NUMBER), --data, /var/lib/vicinal/hub]
          env:
            - name: NUMBER
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          ports:
            - {name: devices, containerPort: {{ int $hub.port }}}
            - {name: link, containerPort: {{ int $hub.link_port }}}
          readinessProbe:
            httpGet:
              path: /readyz
              port: devices
              scheme: {{ ternary "HTTPS" "HTTP" (not (empty (dig "http" "cert_file" "" (.Files.Get "hub-bundle/inputs.toml" | fromToml)))) }}
            periodSeconds: 2
            timeoutSeconds: 5
          resources: {{- toYaml .Values.hubs.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: bundle, mountPath: /etc/vicinal, readOnly: true}
            - {name: data, mountPath: /var/lib/vicinal}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: bundle
          secret:
            secretName: {{ $name }}-bundle
            defaultMode: 0440
            items:
              {{- range $path, $_ := .Files.Glob "hub-bundle/**" }}
              - {key: {{ include "vicinal.key" $path }}, path: {{ trimPrefix "hub-bundle/" $path | quote }}}
              {{- end }}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.hubs.storageSize }}}
{{- end }}
