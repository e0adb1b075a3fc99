# shellcheck shell=bash disable=SC2034,SC2154
# Sourced by the scripts in bin/, which set $distribution. Each process that this starts delays
# every command by a few milliseconds.

java_home=$(source "$distribution/bin/find-jdk")

# A version that is unpacked over another leaves both on the class path, in no defined order.
cli_jars=("$distribution"/lib/kestrel-cli-*.jar)
if ((${#cli_jars[@]} > 1)); then
  echo "error: $distribution/lib has ${cli_jars[*]##*/}, expected one version;" \
    "unpack the distribution into an empty directory" >&2
  exit 2
fi

# A cache is valid for one JDK build and one class path. JDK 25.0.3 does not check the jars itself
# (JDK-8377932), and would run the cached classes of the previous version.
checksum=$(cksum "$java_home/release" "$distribution"/lib/*.jar | cksum)
server_cache=$distribution/lib/kestrel-${checksum%% *}.aot
client_cache=$distribution/lib/kestrel-${checksum%% *}-client.aot
