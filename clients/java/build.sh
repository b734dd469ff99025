#!/bin/sh
# Usage: clients/java/build.sh JAR
# Compiles the client, with every warning as an error, and packs it.
set -eu
source=$(dirname "$0")
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT
javac --release 17 -encoding UTF-8 -g -Xlint:all -Xdoclint:all,-missing -Werror -d "$classes" "$source"/src/module-info.java "$source"/src/lockstep/client/*.java
install -D -m 644 -t "$classes/META-INF/maven/lockstep/lockstep-client" "$source/pom.xml"
install -m 644 "$source/../../LICENSE" "$classes/META-INF"
jar --create --file "$1" -C "$classes" .
