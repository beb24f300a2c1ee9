# Build from the repository's root: docker build --file packaging/Dockerfile --tag rampart .
# docs/guides/operate.md shows how to run it.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package rampart && strip target/release/rampart

FROM debian:bookworm-slim
RUN apt-get update \
  && apt-get install --yes --no-install-recommends ca-certificates \
  && rm -rf /var/lib/apt/lists/* \
  && useradd --system --uid 10001 --home-dir /var/lib/rampart rampart \
  && install --directory --owner rampart --mode 700 /var/lib/rampart
COPY --from=build /source/target/release/rampart /usr/local/bin/
USER 10001
# The whole home must persist, with its keys and both stamps.
VOLUME /var/lib/rampart
EXPOSE 7100 7101
ENTRYPOINT ["rampart"]
CMD ["run", "--home", "/var/lib/rampart/home"]
