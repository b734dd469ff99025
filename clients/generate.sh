#!/bin/sh
# Regenerates the Go and Python code of proto/lockstep/v1/{lockstep,feed}.proto. With --check, changes
# nothing, and fails unless the committed code is what it would write.
set -eu
cd "$(dirname "$0")/.."
tools/setup.sh go python

# The newest that Debian 12's Go can build. The first has the version in clients/go/go.mod.
export GOBIN="$PWD/target/go"
(cd clients/go && go install google.golang.org/protobuf/cmd/protoc-gen-go)
[ -x "$GOBIN/protoc-gen-go-grpc" ] || go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.3.0

out=clients
if [ "${1:-}" = --check ]; then
    out=$(mktemp -d)
    trap 'rm -r "$out"' EXIT
    mkdir -p "$out/go" "$out/python/src"
fi
proto=lockstep/v1/lockstep.proto feed=lockstep/v1/feed.proto
go_options="module=lockstep,M$proto=lockstep/internal/pb,M$feed=lockstep/internal/pb"
PATH="$GOBIN:$PATH" target/python/bin/python -m grpc_tools.protoc -I proto $proto $feed \
    --go_out="$go_options:$out/go" --go-grpc_out="$go_options:$out/go" \
    --python_out="$out/python/src" --pyi_out="$out/python/src"

for file in $(cd "$out" && find . -name '*.pb.go' -o -name '*_pb2.py*' ! -name '*.pyc'); do
    cmp -s "$out/$file" "clients/$file" || { echo "$file is out of date: run $0" >&2; exit 1; }
done
