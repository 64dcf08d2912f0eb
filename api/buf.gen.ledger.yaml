# Only the messages of transfers and reads get a generated codec (journal/decisions/api-encoding.md).
version: v2
inputs:
  - directory: .
    paths: [kalden/v1/ledger.proto]
plugins:
  - local: protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+size]
