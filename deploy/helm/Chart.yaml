apiVersion: v2
name: vicinal
description: The central nodes of one Vicinal site
version: 0.1.0
kubeVersion: ">=1.31.0-0"
