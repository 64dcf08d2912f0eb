version: v2
clean: true
inputs:
  - directory: ../../api
    paths: [../../api/kalden]
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    strategy: all
    opt: [forceLong=bigint, importSuffix=.js, outputServices=generic-definitions, useExactTypes=false]
