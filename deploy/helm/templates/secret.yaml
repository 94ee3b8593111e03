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
  {{- if gt $bytes 700000 }}
  {{- fail "the bundle is too large for a Secret; see plansVolume in values.yaml" }}
  {{- end }}
