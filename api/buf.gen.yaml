version: v2
inputs:
  - directory: .
    paths: [kalden]
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-go-grpc
    out: .
    opt: paths=source_relative
  - local: protoc-gen-grpc-gateway
    out: .
    opt: paths=source_relative
  - local: protoc-gen-openapiv2
    out: .
    strategy: all
    opt:
      - allow_merge=true
      - merge_file_name=kalden
      - json_names_for_fields=false
      - openapi_configuration=openapi.yaml
