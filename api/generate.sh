#!/usr/bin/env bash
# Regenerates the Go code and the OpenAPI document from kalden/v1/*.proto. Needs only Go.
# `--output DIRECTORY` writes them there instead.
set -euo pipefail
cd "$(dirname "$0")"
output_directory=${2:-.}

tools=(
	github.com/bufbuild/buf/cmd/buf@v1.75.0
	github.com/grpc-ecosystem/grpc-gateway/v2/protoc-gen-grpc-gateway@v2.34.0
	github.com/grpc-ecosystem/grpc-gateway/v2/protoc-gen-openapiv2@v2.34.0
	github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.1-0.20240319094008-0393e58bdf10
	google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
	google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
)
export GOBIN="$PWD/../bin/tools"
printf '%s\n' "${tools[@]}" | xargs -n 1 -P 0 go install
for template in buf.gen.yaml buf.gen.ledger.yaml; do
	PATH="$GOBIN:$PATH" buf generate --template "$template" --output "$output_directory"
done
go run ./internal/refineopenapi "$output_directory/kalden.swagger.json"
