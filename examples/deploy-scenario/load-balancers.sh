# shellcheck shell=bash
# Each function runs a load balancer in the foreground, on port $1 and for the nodes' ports $2...
# Health checks and retries have their default settings, except where noted.

run_haproxy() {
  run_haproxy_with_option 'option httpchk' "$@"
}

# Two failed checks take at most 500 ms. The declaration spares a stopping node the default of 6.5 s.
run_haproxy_fast() {
  run_haproxy_with_option $'option httpchk GET /readyz?detectionMs=750\n  timeout check 2s\n  default-server inter 250ms fall 2 rise 1' "$@"
}

# This check only connects. By default, HAProxy retries a refused connection 3 times on the same node.
# A redispatch can select another node that restarts, so 3 retries are also too few.
# By default, it uses a restarted node only after 2-4 s, when the next ones can have closed their ports.
run_haproxy_tcp() {
  run_haproxy_with_option $'option redispatch 1\n  retries 30\n  default-server rise 1 downinter 100ms' "$@"
}

run_haproxy_with_option() {
  cat >haproxy.cfg <<CONFIG
global
  tune.bufsize 65536
defaults
  mode http
  timeout connect 5s
  timeout client 50s
  timeout server 50s
listen cellfleet
  bind 127.0.0.1:$2
  balance roundrobin
  $1
$(for port in "${@:3}"; do echo "  server port$port 127.0.0.1:$port check"; done)
CONFIG
  exec haproxy -db -f haproxy.cfg
}

# By default, one refused connection excludes a node for 10 s, which is longer than its restart.
run_nginx() {
  cat >nginx.conf <<CONFIG
daemon off;
user $(id -un) $(id -gn);
master_process off;
pid nginx.pid;
events {}
http {
  access_log off;
  client_max_body_size 2m;
  large_client_header_buffers 4 32k;
  $(printf '%s_temp_path nginx-temp; ' client_body proxy fastcgi scgi uwsgi)
  upstream cellfleet {
    $(printf 'server 127.0.0.1:%s max_fails=0; ' "${@:2}")
    keepalive 32;
  }
  server {
    listen 127.0.0.1:$1;
    location / {
      proxy_pass http://cellfleet;
      proxy_http_version 1.1;
      proxy_set_header Connection "";
    }
  }
}
CONFIG
  exec nginx -e stderr -p "$PWD" -c nginx.conf
}
