# Build it in an unpacked distribution: docker build --file deploy/Dockerfile --tag kestrel:0.6.0 .
FROM eclipse-temurin:25-jdk

COPY . /opt/kestrel
RUN /opt/kestrel/bin/create-aot-cache
ENV PATH=/opt/kestrel/bin:$PATH

# Any other user works too. Only the replica's directory and /tmp must be writable.
USER 10001:10001
EXPOSE 7100/tcp 7100/udp 7200/tcp 7300/tcp
ENTRYPOINT ["kestrel"]
