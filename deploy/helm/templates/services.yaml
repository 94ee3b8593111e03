{{- $settings := include "vicinal.settings" . | fromJson }}
{{- $node := first $settings.nodes }}
{{- range $number := $settings.numbers }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-n{{ $number }}
  labels: {{- include "vicinal.labels" $ | nindent 4 }}
  annotations: {{- toYaml $.Values.service.annotations | nindent 4 }}
spec:
  type: {{ $.Values.service.type }}
  # A node becomes ready only once its peers can reach it.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-{{ $number }}
  ports:
    - {name: readers, port: {{ $node.port }}}
    - {name: link, port: {{ $node.link_port }}}
    - {name: link-udp, port: {{ $node.link_port }}, protocol: UDP}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vicinal.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "vicinal.labels" . | nindent 4 }}
