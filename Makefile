.PHONY: build test package

build:
	go build ./cmd/kalden

test:
	go test ./...

package:
	bash deploy/package.sh
