# docker build --build-arg TIDEMARK_COMMIT=$(git rev-parse --short=12 HEAD) --tag tidemark .

FROM rust:1.95-bookworm AS build
ARG TIDEMARK_COMMIT
WORKDIR /source
COPY . .
RUN cargo build --profile shipped --locked -p tidemark --no-default-features \
    && deploy/container/make-root target/shipped/tidemark /image

FROM scratch
COPY --from=build /image /
USER 65532:65532
ENV TIDEMARK_LISTEN=0.0.0.0:7400 TIDEMARK_DATA=/data TIDEMARK_LOG_FORMAT=json
VOLUME /data
EXPOSE 7400
ENTRYPOINT ["/usr/bin/tidemark"]
