# UNTESTED: this has never been run. One member's node, from an unpacked release:
#
#   TALLY_CONFIG=/path/to/folder docker compose -f deploy/compose.yaml up -d
#
# That folder holds roster.json, the keys (owned by user 7100) and a node.json with
#   "data": "/var/lib/tallystick/data", "markFolder": "/var/lib/tallystick-mark",
#   "peerListen": "0.0.0.0:7100", "clientListen": "0.0.0.0:7200"
# For several groups, publish the further ports too.
# The folder is mounted read-only, so the first start stops, and says how to put its permit in the volume "mark".
name: tallystick
services:
  node:
    build:
      context: ..
      dockerfile: deploy/Dockerfile
    image: tallystick
    restart: unless-stopped
    # Longer than "handOverSeconds". The default of 10 s is not.
    stop_grace_period: 60s
    environment:
      TALLY_JAVA_OPTS: ${TALLY_JAVA_OPTS:-}
    ports:
      - "${TALLY_PEER_PORT:-7100}:7100"
      - "${TALLY_CLIENT_PORT:-7200}:7200"
    volumes:
      - ${TALLY_CONFIG:?the folder that holds node.json}:/etc/tallystick:ro
      - data:/var/lib/tallystick
      # Never back this one up. It shows the node that the other has been restored.
      - mark:/var/lib/tallystick-mark
    ulimits:
      nofile: 131072
    cap_drop: [ALL]
volumes:
  data:
  mark:
