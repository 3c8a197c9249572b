# From the repository's root:
#
#   docker build -f deploy/Dockerfile --build-arg MERIDIAN_COMMIT=$(git rev-parse --short=8 HEAD) -t meridian .
#   docker run --network host -v /etc/meridian:/etc/meridian:ro -v meridian:/data meridian \
#     start --json --cluster /etc/meridian/cluster.toml --node east-1 --dir /data
#
# A node listens on the addresses in the cluster file, so it needs the host's network. It runs as
# user 10001, who must be able to read its secrets. For an orchestrator's probes, see docs/operations/operations.md.

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
ARG MERIDIAN_COMMIT
RUN cargo build --profile dist --locked && strip --strip-debug target/dist/meridian

FROM debian:bookworm-slim
# The roots are for S3 and PostgreSQL, and OpenSSL is for PostgreSQL.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates libssl3 \
 && rm -r /var/lib/apt/lists/* \
 && install -d -o 10001 -g 10001 /data
COPY --from=build /src/target/dist/meridian /usr/local/bin/
USER 10001:10001
WORKDIR /data
VOLUME /data
ENTRYPOINT ["meridian"]
CMD ["--help"]
