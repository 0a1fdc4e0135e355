# podman build -t lockstep:0.7.0 .    or    docker build -f Containerfile -t lockstep:0.7.0 .
FROM debian:12-slim AS build
RUN apt-get update && apt-get install -y --no-install-recommends make
WORKDIR /source
COPY . .
RUN make build

FROM debian:12-slim
# The Helm chart asks Kubernetes with these for a pod's zone, and whether it is being scaled away.
RUN apt-get update && apt-get install -y --no-install-recommends curl jq && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --create-home --home-dir /var/lib/lockstep lockstep
COPY --from=build /source/build/lockstep /usr/bin/lockstep
USER 10001:10001
WORKDIR /var/lib/lockstep
ENTRYPOINT ["lockstep"]
CMD ["--help"]
