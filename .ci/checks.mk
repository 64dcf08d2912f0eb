# The steps of .ci/run. Each prints its output in one piece when it ends.
SHELL := bash
.SHELLFLAGS := -euo pipefail -c
.ONESHELL:
.SILENT:

golangci_lint_version := v2.15.0
ruff_version := 0.16.9

# No test is skipped on a small machine, so a package can exceed the default timeout there.
export KALDEN_TEST_LONG := 1

# Packages that run on one goroutine in the simulation gain little from the race detector, and
# take ten times as long under it. Of those, only the tests that start goroutines run.
race_packages := ./client/... ./evidence/... \
	./internal/{base/eventloop,kv/keyindex,network/transport,replication/storage,server/config}/... \
	./internal/{operations/{audit,cosigning,devcluster,importer,provision},testing/{chaos,workload}}/... \
	$$(go list ./internal/server/gateway/... | grep -v '/admission$$')

# The packages whose tests start clusters of real processes.
list_cluster_packages := go list -tags nodejs -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | grep /devclustertest | cut -d ' ' -f 1

# .ci/run runs these four stages and then known-bugs in sequence, because a process that waits for a processor is
# indistinguishable from a failed one.
# These steps do not depend on elapsed time, so they may saturate the processors.
build_steps := mutations generated-code lint lint-python build build-race build-static format modules debian-packages
# These steps saturate the processors with simulations, and start no cluster.
unit_steps := test race
# These steps run real processes with real timeouts.
cluster_steps := test-cluster race-backup evidence backup-s3 witnesses console load-balancers packages
# These steps assert that no process is degraded, or that a transfer rate is reached.
timing_steps := race-cluster alerts

report_result = trap 'if [ $$? = 0 ]; then echo "=== $@ passed in $$SECONDS s"; else echo "=== $@ FAILED"; fi' EXIT

.PHONY: build-steps unit-steps cluster-steps timing-steps known-bugs download $(build_steps) $(unit_steps) $(cluster_steps) $(timing_steps)
build-steps: $(build_steps)
unit-steps: $(unit_steps)
cluster-steps: $(cluster_steps)
timing-steps: $(timing_steps)
build build-race build-static modules: download
mutations: build
alerts console known-bugs load-balancers packages test: debian-packages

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
	go vet -tags litewitness,loadbalancers,nodejs,promtool,reproductions,s3,xmllint ./...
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
	if ! PATH=$$PATH:bin/tools hash chromium dpkg-parsechangelog xmllint strace systemd-analyze promtool 2>/dev/null; then
		apt-get update -qq
		DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends chromium dpkg-dev libxml2-utils strace systemd >/dev/null
	fi

test:
	$(report_result)
	go test -count=1 -timeout 30m -skip '^TestKnownBug' -tags nodejs,xmllint $$(go list -tags nodejs ./... | grep -vxFf <($(list_cluster_packages)))

test-cluster:
	$(report_result)
	go test -count=1 -timeout 30m -skip '^TestKnownBug' -tags nodejs $$($(list_cluster_packages))

race:
	$(report_result)
	go test -count=1 -timeout 30m -race -skip '^TestKnownBug' $(race_packages)
	go test -count=1 -race -run 'TestConcurrentShards|TestCache|TestPrepareRunsBesideAppend|TestParallelRounds' ./internal/{replication/{multiraft,raftlog},kv/mvcc,domain/sealer}

# GOFLAGS also reaches the build of the node and gateway binary; a race ends the process, which fails the test.
race-cluster:
	$(report_result)
	GOFLAGS=-race GORACE=halt_on_error=1 go test -count=1 -run SIGKILL ./cmd/kalden

race-backup:
	$(report_result)
	go test -count=1 -timeout 30m -race -skip '^TestKnownBug' ./internal/operations/backup ./internal/operations/objectstore ./internal/operations/restore

alerts backup-s3 console evidence generated-code known-bugs load-balancers mutations packages witnesses:
	$(report_result)
	bash .ci/check-$@
