#!/bin/sh
# Regenerates the Go, Python and TypeScript code of proto/lockstep/v1. With --check, changes
# nothing, and fails unless the committed code is what it would write.
set -eu
cd "$(dirname "$0")/.."
tools/setup.sh go python typescript

# The newest that Debian 12's Go can build. The first has the version in clients/go/go.mod.
export GOBIN="$PWD/target/go"
(cd clients/go && go install google.golang.org/protobuf/cmd/protoc-gen-go)
[ -x "$GOBIN/protoc-gen-go-grpc" ] || go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.3.0

out=clients
if [ "${1:-}" = --check ]; then
    out=$(mktemp -d)
    trap 'rm -r "$out"' EXIT
    mkdir -p "$out/go" "$out/python/src" "$out/typescript/src"
fi
proto=lockstep/v1/lockstep.proto feed=lockstep/v1/feed.proto watch=lockstep/v1/watch.proto
module=$(cd clients/go && go list -m)
go_options="module=$module,M$proto=$module/internal/pb,M$feed=$module/internal/pb,M$watch=$module/internal/pb"
PATH="$GOBIN:$PWD/clients/typescript/node_modules/.bin:$PATH"
protoc="target/python/bin/python -m grpc_tools.protoc -I proto $proto $feed $watch"
$protoc --go_out="$go_options:$out/go" --go-grpc_out="$go_options:$out/go" \
    --es_out="target=ts,import_extension=js:$out/typescript/src"
$protoc lockstep/v1/tokens.proto --python_out="$out/python/src" --pyi_out="$out/python/src"

# protoc makes its Python refuse any runtime older than itself, though the code uses nothing newer
# than protobuf 3.20. tests/end-to-end/test_dist.py runs the client on the oldest and the newest.
sed -i -e '/import runtime_version/d' -e '/^_runtime_version.Validate/,/^)/d' "$out"/python/src/lockstep/v1/*_pb2.py

for file in $(cd "$out" && find go python/src typescript/src -name '*.pb.go' -o -name '*_pb.ts' -o -name '*_pb2.py*' ! -name '*.pyc'); do
    cmp -s "$out/$file" "clients/$file" || { echo "$file is out of date: run $0" >&2; exit 1; }
done
