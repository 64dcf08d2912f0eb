# The steps of .ci/run. Each prints its output in one piece when it ends.
SHELL := bash
.SHELLFLAGS := -euo pipefail -c
.ONESHELL:
.SILENT:

golangci_lint_version := v2.15.0
ruff_version := 0.16.9

# Packages that run on one goroutine in the simulation gain little from the race detector, and
# take ten times as long under it. Of those, only the tests that start goroutines run.
race_packages := ./client/... ./evidence/... \
	./internal/{base/eventloop,kv/keyindex,network/transport,replication/storage,server/config}/... \
	./internal/{operations/{audit,backup,cosigning,devcluster,importer,objectstore,provision,restore},testing/{chaos,workload}}/... \
	$$(go list ./internal/server/gateway/... | grep -v '/admission$$')

# .ci/run runs these four stages and then known-bugs in sequence, because a process that waits for a processor is
# indistinguishable from a failed one.
# These steps do not depend on elapsed time, so they may saturate the processors.
build_steps := mutations test-long generated-code lint lint-python build build-race build-static format modules debian-packages earlier-releases
# These steps saturate the processors with simulations. Their only cluster is that of `kalden demo`.
unit_steps := test race race-shards test-schema
# These steps run real processes with real timeouts.
cluster_steps := test-cluster race-backup evidence backup-s3 witnesses console load-balancers packages
# These steps assert that no process is degraded, or that a transfer rate or a latency is reached.
timing_steps := race-cluster alerts clients test-timing

report_result = trap 'if [ $$? = 0 ]; then echo "=== $@ passed in $$SECONDS s"; else echo "=== $@ FAILED"; fi' EXIT

.PHONY: build-steps unit-steps cluster-steps timing-steps known-bugs download $(build_steps) $(unit_steps) $(cluster_steps) $(timing_steps)
build-steps: $(build_steps)
unit-steps: $(unit_steps)
cluster-steps: $(cluster_steps)
timing-steps: $(timing_steps)
build build-race build-static modules: download
mutations test-long: build
alerts clients console known-bugs load-balancers packages test-schema: debian-packages
known-bugs: earlier-releases

download:
	$(report_result)
	go mod download

format:
	$(report_result)
	diff /dev/null <(git ls-files -z '*.go' | xargs -0 gofmt -l) || { echo "run gofmt -w on the files above"; exit 1; }

modules:
	$(report_result)
	go mod tidy -diff

build:
	$(report_result)
	go vet -tags clients,cluster,knownbugs,litewitness,loadbalancers,long,nodejs,promtool,reproductions,s3,timing,xmllint ./...
	go build ./...

build-race:
	$(report_result)
	go build -race ./...

build-static:
	$(report_result)
	CGO_ENABLED=0 go build -trimpath ./...

lint:
	$(report_result)
	GOBIN=$$PWD/bin/tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(golangci_lint_version)
	bin/tools/golangci-lint run ./...

lint-python:
	$(report_result)
	PATH=$$PATH:$$PWD/bin/ruff/bin
	hash ruff 2>/dev/null || micromamba create --yes --quiet --prefix "$$PWD/bin/ruff" --override-channels --channel conda-forge ruff=$(ruff_version)
	ruff check --no-cache

debian-packages:
	$(report_result)
	if ! PATH=$$PATH:bin/tools hash checkstyle grpc_java_plugin chromium dpkg-parsechangelog xmllint strace systemd-analyze promtool 2>/dev/null; then
		apt-get update -qq
		DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends $$(cat clients/java/debian-packages) checkstyle chromium dpkg-dev libxml2-utils strace systemd >/dev/null
	fi

earlier-releases:
	$(report_result)
	KALDEN_SOURCE=$$PWD python3 internal/testing/reproductions/testdata/previous_release.py

# This is the README's command. GOFLAGS only keeps it from reusing cached results.
test:
	$(report_result)
	GOFLAGS=-count=1 go test ./...

test-long:
	$(report_result)
	bash .ci/test-tags long .

test-schema:
	$(report_result)
	bash .ci/test-tags xmllint .

test-cluster:
	$(report_result)
	bash .ci/test-tags cluster,nodejs .

test-timing:
	$(report_result)
	bash .ci/test-tags timing .

race:
	$(report_result)
	go test -count=1 -timeout 30m -race -tags long $(race_packages)

race-shards:
	$(report_result)
	go test -count=1 -race -run 'TestConcurrentShards|TestCache|TestPrepareRunsBesideAppend|TestParallelRounds' ./internal/{replication/{multiraft,raftlog},kv/mvcc,domain/sealer,testing/simulation}

# GOFLAGS also reaches the build of the node and gateway binary; a race ends the process, which fails the test.
race-cluster:
	$(report_result)
	GOFLAGS=-race GORACE=halt_on_error=1 go test -count=1 -tags cluster -run SIGKILL ./cmd/kalden

race-backup:
	$(report_result)
	bash .ci/test-tags cluster internal/operations -race

alerts backup-s3 clients console evidence generated-code known-bugs load-balancers mutations packages witnesses:
	$(report_result)
	bash .ci/check-$@
