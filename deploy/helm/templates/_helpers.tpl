{{- define "vicinal.labels" -}}
app.kubernetes.io/name: vicinal
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/*
The bundle's site.toml, as JSON, with the `numbers` of the pods. Pod number i runs the node ni.
They go from the first node that is listed and not revoked to the last, since a StatefulSet can have no gap.
*/}}
{{- define "vicinal.settings" -}}
{{- $text := .Files.Get "bundle/site.toml" | required "run `vicinal bundle SITE --all-nodes --out CHART/bundle` first" }}
{{- $settings := fromToml $text }}
{{- $nodes := list }}
{{- range $settings.nodes }}
{{- if $.Files.Get (printf "bundle/nodes/%s.pem" .name) }}
{{- $nodes = append $nodes . }}
{{- end }}
{{- end }}
{{- $first := first $nodes }}
{{- $low := trimPrefix "n" $first.name | atoi }}
{{- $high := $low }}
{{- range $nodes }}
{{- if or (ne .port $first.port) (ne .link_port $first.link_port) (not (regexMatch "^n[1-9][0-9]*$" .name)) }}
{{- fail "the nodes in site.toml must be n1, n2, ..., with hosts of their own and the same ports" }}
{{- end }}
{{- $low = min $low (trimPrefix "n" .name | atoi) }}
{{- $high = max $high (trimPrefix "n" .name | atoi) }}
{{- end }}
{{- if and (eq (len $nodes) 1) (gt (len $settings.nodes) 1) }}
{{- fail "bundle/ is one node's; make it with `vicinal bundle SITE --all-nodes`" }}
{{- end }}
{{- $_ := set $settings "nodes" $nodes }}
{{- $_ := set $settings "numbers" (untilStep (int $low) (int (add1 $high)) 1) }}
{{- range $settings.numbers }}
{{- if not ($.Files.Get (printf "bundle/nodes/n%d.pem" .)) }}
{{- fail (printf "n%d is numbered between other nodes, so it keeps a pod even if retired; run `vicinal credentials rotate SITE --node n%d`, and make the bundle again" . .) }}
{{- end }}
{{- end }}
{{- if .Files.Get "bundle/ca.key" }}
{{- fail "bundle/ holds the site's own folder, with ca.key; make it with `vicinal bundle SITE --all-nodes`" }}
{{- end }}
{{- toJson $settings }}
{{- end }}

{{/* The key of a file in the Secret, which has no folders. */}}
{{- define "vicinal.key" -}}
{{ regexReplaceAll "^(hub-)?bundle/" . "" | replace "/" "_" | quote }}
{{- end }}

{{- define "vicinal.hubLabels" -}}
app.kubernetes.io/name: vicinal-hub
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "vicinal.podSecurity" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{- toYaml .Values.imagePullSecrets | nindent 2 }}
securityContext:
  runAsNonRoot: true
  runAsUser: 8400
  fsGroup: 8400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* Takes the `labels` of the pods to keep apart, and the `zoneLabel`. */}}
{{- define "vicinal.spread" -}}
topologySpreadConstraints:
  - topologyKey: {{ .zoneLabel }}
    maxSkew: 1
    whenUnsatisfiable: DoNotSchedule
    labelSelector:
      matchLabels: {{- .labels | nindent 8 }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- .labels | nindent 12 }}
{{- end }}
