# Scrapes every central node. Copy ca.pem and a reader token from the site's folder to the paths below.
# If the site has a reader_certificate, trust that certificate's authority in place of ca.pem.
rule_files:
  - rules.yml

scrape_configs:
  - job_name: vicinal
    scrape_interval: 10s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/vicinal/ca.pem
    authorization:
      credentials_file: /etc/prometheus/vicinal/reader.token
    static_configs:
      - targets: ["central1.example.org:8400", "central2.example.org:8400", "central3.example.org:8400"]

  # For a site with hubs. Their metrics need no token, and their port has the certificate that devices see.
  # - job_name: vicinal-hubs
  #   scheme: https
  #   static_configs:
  #     - targets: ["HUB1:PORT", "HUB2:PORT"]
