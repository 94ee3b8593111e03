{{- define "vicinal.labels" -}}
app.kubernetes.io/name: vicinal
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The bundle's site.toml, as JSON. Pod number i runs the node ni. */}}
{{- define "vicinal.settings" -}}
{{- $text := .Files.Get "bundle/site.toml" | required "run `vicinal bundle SITE --all-nodes --out CHART/bundle` first" }}
{{- $settings := fromToml $text }}
{{- $first := first $settings.nodes }}
{{- range $place, $node := $settings.nodes }}
{{- if or (ne $node.port $first.port) (ne $node.link_port $first.link_port) (ne $node.name (printf "n%d" (add1 $place))) }}
{{- fail "the nodes in site.toml must be n1, n2, ..., with hosts of their own and the same ports" }}
{{- end }}
{{- end }}
{{- if .Files.Get "bundle/ca.key" }}
{{- fail "bundle/ holds the site's own folder, with ca.key; make it with `vicinal bundle SITE --all-nodes`" }}
{{- end }}
{{- toJson $settings }}
{{- end }}

{{/* The key of a file in the Secret, which has no folders. */}}
{{- define "vicinal.key" -}}
{{ trimPrefix "bundle/" . | replace "/" "_" | quote }}
{{- end }}
