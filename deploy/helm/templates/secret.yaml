apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-bundle
  labels: {{- include "vicinal.labels" . | nindent 4 }}
data:
  {{- $bytes := 0 }}
  {{- range $path, $contents := .Files.Glob "bundle/**" }}
  {{- $bytes = add $bytes (len $contents) }}
  {{ include "vicinal.key" $path }}: {{ $.Files.Get $path | b64enc | quote }}
  {{- end }}
  {{- /* Helm's own Secret of 1 MiB holds the bundle twice, in base64: 2.7 bytes for each, if gzip gains nothing. */}}
  {{- if gt $bytes 375000 }}
  {{- fail "the bundle is too large for Helm to store; see plansVolume in values.yaml" }}
  {{- end }}
