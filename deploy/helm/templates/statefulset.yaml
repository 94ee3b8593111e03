{{- $settings := include "vicinal.settings" . | fromJson }}
{{- $node := first $settings.nodes }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vicinal.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ len $settings.numbers }}
  ordinals: {start: {{ first $settings.numbers }}}
  # No node is ready alone, so they start together. An update still takes one at a time.
  podManagementPolicy: Parallel
  # Time for a node to learn which gateways report, and for those to return to it.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "vicinal.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "vicinal.labels" . | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: 40
      {{- include "vicinal.podSecurity" . | nindent 6 }}
      {{- include "vicinal.spread" (dict "labels" (include "vicinal.labels" .) "zoneLabel" .Values.zoneLabel) | nindent 6 }}
      containers:
        - name: node
          image: {{ required "set image to one that was built from deploy/Containerfile" .Values.image | quote }}
          args: [central, /etc/vicinal, --node, n$(NUMBER), --data, /var/lib/vicinal/node, --bind, $(POD_IP)]
          env:
            - name: NUMBER
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          envFrom: {{- toYaml .Values.envFrom | nindent 12 }}
          ports:
            - {name: readers, containerPort: {{ $node.port }}}
            - {name: link, containerPort: {{ $node.link_port }}}
            - {name: link-udp, containerPort: {{ $node.link_port }}, protocol: UDP}
          # Not /safe-to-stop, which fails on every peer of a node that is down.
          readinessProbe:
            httpGet:
              path: /readyz?rollout=true
              port: readers
              scheme: {{ ternary "HTTPS" "HTTP" (dig "reader_tls" true $settings) }}
            periodSeconds: 5
            timeoutSeconds: 5
          # On the link port, so that no crowd of readers can get a node killed.
          startupProbe:
            tcpSocket: {port: link}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            tcpSocket: {port: link}
            periodSeconds: 20
            timeoutSeconds: 10
            failureThreshold: 15
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: bundle, mountPath: /etc/vicinal, readOnly: true}
            {{- if .Values.plansVolume }}
            - {name: plans, mountPath: /etc/vicinal/plans, readOnly: true}
            {{- end }}
            - {name: data, mountPath: /var/lib/vicinal}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: bundle
          secret:
            secretName: {{ .Release.Name }}-bundle
            defaultMode: 0440
            items:
              {{- range $path, $_ := .Files.Glob "bundle/**" }}
              - {key: {{ include "vicinal.key" $path }}, path: {{ trimPrefix "bundle/" $path | quote }}}
              {{- end }}
        {{- with .Values.plansVolume }}
        - name: plans
          {{- toYaml . | nindent 10 }}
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
          requests: {storage: {{ .Values.storage.size }}}
