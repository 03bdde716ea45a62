# Build this in an unpacked release archive:
#   docker build --file deploy/docker/Dockerfile --tag cellfleet .
FROM eclipse-temurin:25-jdk-noble

# The readiness probe uses curl and jq. Ubuntu removes superseded versions, so they are not pinned.
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install --yes --no-install-recommends curl jq \
    && rm -rf /var/lib/apt/lists/* \
    && groupadd --gid 10001 cellfleet \
    && useradd --uid 10001 --gid 10001 --no-log-init --shell /usr/sbin/nologin cellfleet

COPY bin /opt/cellfleet/bin
COPY lib /opt/cellfleet/lib
COPY deploy/kubernetes/check-readiness /opt/cellfleet/deploy/kubernetes/
RUN ["/opt/cellfleet/bin/cellfleet", "aot-cache"]

ENV PATH=/opt/cellfleet/bin:$PATH \
    CELLFLEET_LISTEN=0.0.0.0:8080 \
    CELLFLEET_PEER_LISTEN=0.0.0.0:8180 \
    CELLFLEET_ADMIN_LISTEN=0.0.0.0:8280
EXPOSE 8080 8180 8280

# Kubernetes can verify runAsNonRoot only for a numeric user.
USER 10001:10001
ENTRYPOINT ["/opt/cellfleet/bin/cellfleet"]
CMD ["node"]
