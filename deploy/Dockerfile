# UNTESTED: this has never been built or run. Build it in an unpacked release:
#
#   docker build -f deploy/Dockerfile -t tallystick .
FROM eclipse-temurin:25-jre
RUN useradd --uid 7100 --no-create-home tallystick \
    && install -d -o tallystick -m 0700 /var/lib/tallystick /var/lib/tallystick-mark
COPY bin /opt/tallystick/bin
COPY lib /opt/tallystick/lib
ENV PATH=/opt/tallystick/bin:$PATH
RUN tally cache
USER tallystick
VOLUME /var/lib/tallystick /var/lib/tallystick-mark
EXPOSE 7100 7200
# The launcher makes way for Java, so SIGTERM reaches the node.
ENTRYPOINT ["tally"]
CMD ["node", "/etc/tallystick/node.json"]
